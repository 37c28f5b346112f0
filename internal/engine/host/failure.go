package host

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"instep/internal/engine/disk/record"
	"instep/runtime/node"
	"instep/runtime/wire"
)

// A node whose step fails is stopped until its host next starts. To its group and its
// clients it looks as if its process had ended. The host's other nodes go on.

// failed begins to stop a node whose step has just failed.
func (m *member) failed(err error) {
	h := m.host
	h.Log.Error("a step failed and had no effect; its node has stopped", "node", m.place.ID, "group", m.place.Group, "self", m.name(), "reason", err)
	h.failing = append(h.failing, m)
}

// closeFailed closes the failed nodes whose earlier steps' outputs have all left.
func (h *Host) closeFailed() {
	h.failing = slices.DeleteFunc(h.failing, func(m *member) bool {
		if m.Held() == 0 {
			m.close()
		}
		return m.closed
	})
}

// close sends a failed node's clients away, tells its group, and asks for its checkpoint.
func (m *member) close() {
	h := m.host
	m.closed = true
	h.log.Hasten(m.slot)
	h.ports = slices.DeleteFunc(h.ports, func(p memberPort) bool { return p.member == m })
	h.flagPorts()
	for _, f := range m.frontends {
		if f != nil {
			f.Shutdown()
		}
	}
	h.takeVitals()
	if h.Failed != nil {
		h.Failed(m.place, m.blame(m.Failure()))
	}
}

// Checkpoint is the node's. A failed node has thrown its variables away, so the thread that writes its
// checkpoint first rebuilds them from the disk. They are then kept, and it takes its turns like any other node.
func (m *member) Checkpoint() (record.Progress, func(*node.Encoder)) {
	progress, snapshot := m.Node.Checkpoint()
	if m.Failure() == nil {
		return progress, snapshot
	}
	events := m.LastChange()
	return progress, func(e *node.Encoder) {
		if m.rebuilt == nil || m.rebuilt.Events() < events {
			var err error
			m.rebuilt = nil
			if m.rebuilt, err = m.rebuild(events); err != nil {
				e.Fail(m.blame(fmt.Errorf("cannot rebuild its state after the failed step: %w", err)))
				return
			}
		}
		m.rebuilt.Machine().Snapshot()(e)
	}
}

// rebuild makes a copy of the node from its last checkpoint and the log, with at least this many of its events. Any thread may call it.
func (m *member) rebuild(events uint64) (*node.Node, error) {
	h := m.host
	folder, err := record.List(h.Disk)
	if err != nil {
		return nil, err
	}
	n := node.New(h.Design, m.place.Index, nil)
	last := record.CheckpointFile{Slot: m.slot}
	for _, file := range folder.Checkpoints {
		if file.Slot == m.slot {
			last = file
		}
	}
	if last.Position > 0 {
		load := func(c *record.Checkpoint, state *wire.Reader) error { return m.restore(n, h.Disk, c, state) }
		if err := record.StreamCheckpoint(h.Disk, last, load); err != nil {
			return nil, err
		}
	}
	if len(folder.Segments) == 0 {
		return nil, fs.ErrNotExist
	}
	in := folder.Read(last.Position)
	defer in.Close()
	for n.Events() < events {
		if !in.Next() {
			return nil, errors.Join(errors.New("the log ends too soon"), in.Err())
		}
		for _, c := range in.Chunks {
			if c.Slot != m.slot || in.Start < last.Position {
				continue
			}
			if err := n.Replay(c.Events); err != nil {
				return nil, err
			}
		}
	}
	return n, nil
}
