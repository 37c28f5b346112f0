package verify

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strings"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/disk/record"
	"instep/internal/front/value"
	"instep/internal/trace/replay"
	"instep/runtime/wire"
)

// place finds where the replay holds the k-th stored variable. It gives nil if the design has none of that name.
// A process and its procedures may each have a variable of one name. Those are matched in order.
func (n *node) place(k int) (*replay.Slot, *value.Value) {
	v := n.stored.Vars[k]
	name, part, _ := strings.Cut(v.Name, "@")
	nth := 0
	for _, other := range n.stored.Vars[:k+1] {
		if other.Name == name && other.Process == v.Process {
			nth++
		}
	}
	for _, s := range n.state.Slots {
		if (s.Var == nil && name == "pc" || s.Var != nil && s.Var.Short == name) &&
			(s.Process == nil && v.Process == "" || s.Process != nil && s.Process.Name == v.Process) {
			nth--
			if nth > 0 {
				continue
			}
			switch part {
			case "flushing":
				return s, &s.Flushing
			case "flushed":
				return s, &s.Flushed
			}
			return s, &s.Value
		}
	}
	return nil, nil
}

var errForeign = errors.New("belongs to another log")

func isBadFile(err error) bool {
	return errors.Is(err, record.ErrDamaged) || errors.Is(err, errForeign)
}

// readCheckpoint checks a file and, unless use is nil, lets that read its variables.
// It may be called for several slots at once.
func (l *hostLog) readCheckpoint(file record.CheckpointFile, use func(*record.Checkpoint, *wire.Reader) error) error {
	if i := slices.Index(l.folder.Checkpoints, file); i >= 0 {
		l.opened[i] = true
	}
	return record.ScanCheckpoint(l.Dir, file, func(c *record.Checkpoint, state *wire.Reader) error {
		if c.Log != l.name() {
			return errForeign
		} else if use == nil {
			return nil
		}
		return use(c, state)
	})
}

// strayCheckpoint gives the fault of a checkpoint file that no event has led to, if there is one.
func (l *hostLog) strayCheckpoint() error {
	for i, file := range l.folder.Checkpoints {
		if l.opened[i] || file.Position < l.start {
			continue
		} else if err := l.readCheckpoint(file, nil); isBadFile(err) {
			return err
		}
	}
	return nil
}

// judgeCheckpoint notes the error of reading a checkpoint, and reports whether there was none. A host deletes its old ones.
func (n *node) judgeCheckpoint(err error) bool {
	switch {
	case err == nil || errors.Is(err, fs.ErrNotExist):
	case isBadFile(err):
		n.fail("%v", err).Layer = LayerLog
	case errors.Is(err, errMisshapen) || errors.Is(err, errMisplaced):
		n.fail("%v", err)
	default:
		n.err = err
	}
	return err == nil
}

var errMisplaced = errors.New("is not of this point in the recording")

// compareCheckpoint checks the file of the current checkpoint event, if the host has kept it and answers.
// To begin again for a host that has gone down would give up the state with which its copy can be checked.
func (n *node) compareCheckpoint() {
	file := record.CheckpointFile{Slot: n.slot, Position: n.item.end}
	n.state.PutDeferred()
	differs := -1
	err := n.log.readCheckpoint(file, func(c *record.Checkpoint, state *wire.Reader) error {
		if !record.SameSchema(c.Schema, n.model.schema) {
			return errForeign
		} else if c.Chain != n.state.Chain || c.Nonce != n.boot.nonce || int64(c.Events) != n.events {
			return errMisplaced
		}
		for k, v := range n.stored.Vars {
			stored := readDigest(state, n.state.Arena(), v.Type, n.model.symbols)
			if slot, replayed := n.place(k); slot != nil && !state.Bad() && replayed.Digest() != stored {
				differs = k
				return nil
			}
		}
		return wholeState(state)
	})
	if errors.Is(err, mirror.ErrUnreachable) || !n.judgeCheckpoint(err) {
		return
	} else if n.checkpoints++; differs >= 0 {
		n.failCheckpoint(file, differs)
	}
}

func wholeState(state *wire.Reader) error {
	if state.Bad() || state.Left() > 0 {
		return errMisshapen
	}
	return nil
}

// maxCompared is the most bytes of a checkpoint that are taken into memory to show where it differs.
const maxCompared = 256 << 20

// failCheckpoint says how a checkpoint's k-th variable differs from the replayed one.
func (n *node) failCheckpoint(file record.CheckpointFile, k int) {
	v := n.stored.Vars[k]
	slot, replayed := n.place(k)
	f := n.fail("checkpoint %s has another value of %s than the recorded steps leave", file.Name(), v.Name)
	f.Values = true
	if slot.Var != nil {
		f.Pos = slot.Var.Pos
	}
	// If the file has gone meanwhile, the failure shows no values.
	_ = n.log.readCheckpoint(file, func(_ *record.Checkpoint, state *wire.Reader) error {
		for _, before := range n.stored.Vars[:k] {
			readDigest(state, n.state.Arena(), before.Type, n.model.symbols)
		}
		if state.Left() <= maxCompared {
			stored := readVariable(state, v.Type, n.model.symbols)
			f.Allowed, f.Recorded = value.Difference(v.Name, *replayed, stored, brief)
		}
		return nil
	})
}

// checkpointsIn lists the node's checkpoints, oldest first.
func (n *node) checkpointsIn(folder *record.Folder) []record.CheckpointFile {
	return slices.DeleteFunc(slices.Clone(folder.Checkpoints), func(c record.CheckpointFile) bool { return c.Slot != n.slot })
}

// resume starts a node whose log has lost its beginning at its oldest usable checkpoint.
func (n *node) resume() error {
	files := n.checkpointsIn(n.log.folder)
	files = slices.DeleteFunc(files, func(c record.CheckpointFile) bool { return c.Position < max(n.log.start, n.log.floors[n.slot]) })
	reason := "its older segments were deleted before they were checked"
	if n.log.floors[n.slot] > n.log.trusted {
		reason = skipped
	} else if n.log.upgraded {
		reason = "its older events were recorded by another design"
	}
	var checked int64 // the last event that an earlier check saw
	if m := n.log.prior; m != nil && m.Log == n.log.name() && !n.log.cutBack {
		checked = m.Nodes[n.slot].Events
	}
	for _, file := range files {
		if err := n.load(file, math.MaxInt64); err != nil {
			return err
		} else if !n.started {
			continue
		}
		n.lost = &Gap{} // it has no reason, and is not reported
		if file.Position <= n.log.trusted {
			n.checkedBefore += n.events
		} else {
			checked = min(checked, n.events)
			n.checkedBefore += checked
			n.lost = n.gapAfter(checked, false, fmt.Sprintf("%s, so it is followed from event %d", reason, n.events+1))
			n.missed = n.lost
		}
		n.boot.before = n.lost
		return nil
	}
	n.unreplayed = reason + ", and it has no checkpoint to be followed from"
	if n.log.trusted <= n.log.start {
		n.lost = n.gap(false, n.unreplayed)
		n.missed = n.lost
		return nil
	}
	n.lost = &Gap{} // nothing is missed unless the log goes on after its mark
	n.missed = n.lost
	n.events = checked
	n.skipped = checked
	n.checkedBefore += checked
	return nil
}

// passOver notes that an item is not replayed, since the node has no state.
func (n *node) passOver() {
	if n.item.end > n.log.trusted && n.item.size > 0 && n.lost.Reason == "" {
		n.lost = n.gap(false, n.unreplayed)
		n.missed = n.lost
	}
}

// errUnsuited ends the reading of a checkpoint at which the node is not to start.
var errUnsuited = errors.New("is not the one to start at")

// load starts the node at a checkpoint, unless that is gone or comes after the given event.
func (n *node) load(file record.CheckpointFile, last int64) error {
	var c *record.Checkpoint
	var wrote *model
	var values []value.Value
	err := n.log.readCheckpoint(file, func(described *record.Checkpoint, state *wire.Reader) error {
		c = described
		wrote = n.model.lineage.modelOf(c.Schema)
		if int64(c.Events) > last || n.log.upgraded && wrote == nil {
			return errUnsuited
		} else if wrote == nil || c.Held > maxUnread<<4 {
			return errForeign
		}
		for _, v := range wrote.members[n.index].stored.Vars {
			values = append(values, readVariable(state, v.Type, wrote.symbols))
		}
		return wholeState(state)
	})
	if errors.Is(err, errUnsuited) || !n.judgeCheckpoint(err) {
		return n.err
	} else if err := n.become(wrote); err != nil {
		return err
	}
	for k, stored := range values {
		if _, replayed := n.place(k); replayed != nil {
			*replayed = stored
		}
	}
	n.started = true
	n.from = file.Position
	n.events = int64(c.Events)
	n.skipped = int64(c.Events)
	n.state.Chain = c.Chain
	n.state.Dirty = c.Dirty
	n.begun = 0
	n.held = nil
	if c.Flushing {
		n.begun = 1
	}
	// The recording does not say which flush the oldest held outputs wait for, so they may leave at any time.
	for i := range c.Held {
		n.held = append(n.held, output{})
		if i >= c.Covered {
			n.held[i].flush = n.begun + 1
		}
	}
	n.left.partial = true
	n.stopped = false
	if c.Failure != "" {
		n.halt(c.Failure)
	}
	n.beginBoot(c.Nonce, value.None)
	for res, sent := range c.Sent[:min(len(c.Sent), len(n.model.schema.Resources))] {
		for i, next := range sent[:min(len(sent), 2*len(n.model.members))] {
			box := &n.boot.outboxes[n.model.stream(res, i/2, wire.Lane(i%2))]
			box.origin = next
			box.first = next
			box.left = next
		}
	}
	return nil
}
