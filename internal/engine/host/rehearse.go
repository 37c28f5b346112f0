package host

import (
	"errors"
	"fmt"
	"io/fs"
	"math"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/runtime/node"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

// WrittenBy gives the design that last wrote to a data folder, or nil if it has no log.
func WrittenBy(data fs.FS) (*schema.Schema, error) {
	folder, err := record.List(data)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(folder.Segments) == 0 {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return folder.Segments[len(folder.Segments)-1].Schema, nil
}

// Examine refuses a disk that does not meet cfg.Needs, whichever design wrote it. It changes no data.
func Examine(cfg Config) error {
	return wal.Examine(wal.Config{Disk: cfg.Disk, Identity: cfg.identity(), Vacant: cfg.Cluster.Vacant(cfg.Host),
		Schema: cfg.Design.Schema, Logger: cfg.Log, Needs: cfg.Needs, Accept: cfg.Accept, Receipt: cfg.Receipt})
}

// Rehearse finds out whether cfg's design can take over a host's data from another design. It writes nothing.
func Rehearse(cfg Config, data fs.FS) error {
	folder, err := record.List(data)
	nodes := cfg.Cluster.Logged(cfg.Host)
	if err != nil || len(folder.Segments) == 0 || len(nodes) == 0 {
		return err
	}
	last := make([]record.CheckpointFile, len(nodes))
	for _, file := range folder.Checkpoints {
		if file.Slot >= 0 && file.Slot < len(last) {
			last[file.Slot] = file
		}
	}
	for _, slot := range cfg.Cluster.Vacant(cfg.Host) {
		last[slot].Position = math.MaxInt64 // none of its events is needed
	}
	if err := requireSettled(folder, last); err != nil {
		return err
	}
	h := &Host{Config: cfg, schema: record.Shared(cfg.Design.Schema)}
	for slot, file := range last {
		if file.Position == 0 || nodes[slot].Host != cfg.Host {
			continue // the node has never recorded anything, or has moved away
		}
		// Each node is dropped before the next is loaded.
		h.bySlot = make([]*member, len(nodes))
		h.bySlot[slot] = newMember(h, slot, nodes[slot])
		if err := h.rehearseNode(data, file); err != nil {
			return fmt.Errorf("node %d: %w", nodes[slot].ID, err)
		}
	}
	return nil
}

// requireSettled refuses a log with events after a node's last checkpoint, since only their own design can replay them.
func requireSettled(folder *record.Folder, last []record.CheckpointFile) error {
	from := last[0].Position
	for _, file := range last {
		from = min(from, file.Position)
	}
	in := folder.Read(from)
	defer in.Close()
	for in.Next() {
		for _, c := range in.Chunks {
			if c.Slot >= len(last) || in.Start >= last[c.Slot].Position {
				return wal.ErrUnsettled
			}
		}
	}
	return in.Err()
}

func (h *Host) rehearseNode(data fs.FS, file record.CheckpointFile) error {
	m := h.bySlot[file.Slot]
	m.Node = node.New(h.Design, m.place.Index, m)
	return record.StreamCheckpoint(data, file, func(c *record.Checkpoint, state *wire.Reader) error { return m.restore(m.Node, data, c, state) })
}
