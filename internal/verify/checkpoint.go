package verify

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strings"

	"instep/internal/eval"
	"instep/internal/value"
	"instep/runtime/record"
	"instep/runtime/wire"
)

// place finds where the replay holds the k-th stored variable. It gives nil if the design has none of that name.
// A process and its procedures may each have a variable of one name. Those are matched in order.
func (n *node) place(k int) (*eval.Slot, *value.Value) {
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
			if nth--; nth > 0 {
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

// readCheckpoint may be called for several slots at once.
func (l *hostLog) readCheckpoint(file record.CheckpointFile) (*record.Checkpoint, string, error) {
	if i := slices.Index(l.folder.Checkpoints, file); i >= 0 {
		l.opened[i] = true
	}
	c, state, err := record.ReadCheckpoint(l.Dir, file)
	if err == nil && c.Log != l.folder.Segments[0].Log {
		err = fmt.Errorf("%s %w", file.Name(), errForeign)
	}
	return c, state, err
}

// strayCheckpoint gives the fault of a checkpoint file that no event has led to, if there is one.
func (l *hostLog) strayCheckpoint() error {
	for i, file := range l.folder.Checkpoints {
		if l.opened[i] || file.Position < l.start {
			continue
		} else if _, _, err := l.readCheckpoint(file); isBadFile(err) {
			return err
		}
	}
	return nil
}

// compareCheckpoint checks the file of the current checkpoint event, if the host has kept it.
func (n *node) compareCheckpoint() {
	file := record.CheckpointFile{Slot: n.slot, Position: n.item.end}
	c, state, err := n.log.readCheckpoint(file)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return
	case isBadFile(err):
		n.fail("%v", err).Layer = LayerLog
		return
	case err != nil:
		n.err = err
		return
	case !record.SameSchema(c.Schema, n.model.schema):
		n.fail("%s belongs to another log", file.Name()).Layer = LayerLog
		return
	case c.Chain != n.state.Chain || c.Nonce != n.boot.nonce || int64(c.Events) != n.events:
		n.fail("%s is not of this point in the recording", file.Name())
		return
	}
	n.checkpoints++
	n.state.Settle()
	r := wire.NewReader(state)
	for k, v := range n.stored.Vars {
		before := r
		stored := readDigest(&r, n.state.Arena(), v.Type, n.model.symbols)
		slot, replayed := n.place(k)
		if r.Bad() {
			break
		} else if slot != nil && replayed.Digest() != stored {
			f := n.fail("checkpoint %s has another value of %s than the recorded steps leave", file.Name(), v.Name)
			f.Allowed, f.Recorded = difference(v.Name, *replayed, newDecoder(v.Type, n.model.symbols)(&before, new(value.Arena)))
			if f.Values = true; slot.Var != nil {
				f.Pos = slot.Var.Pos
			}
			return
		}
	}
	if r.Bad() || r.Rest() != "" {
		n.fail("%s does not hold the node's variables", file.Name())
	}
}

// difference shows two values of one name, narrowed to a part in which they differ.
func difference(name string, a, b value.Value) (string, string) {
	if a.IsFunc() && b.IsFunc() {
		a, b = a.Plain(), b.Plain()
		for _, f := range []value.Value{a, b} {
			for i := range f.Len() {
				x, _ := a.Get(f.Key(i))
				if y, _ := b.Get(f.Key(i)); !value.Equal(x, y) {
					return difference(name+"["+f.Key(i).Brief(brief)+"]", x, y)
				}
			}
		}
	}
	return name + " = " + a.Brief(brief), name + " = " + b.Brief(brief)
}

// checkpointFiles lists the node's checkpoints, oldest first.
func (n *node) checkpointFiles() []record.CheckpointFile {
	return slices.DeleteFunc(slices.Clone(n.log.folder.Checkpoints), func(c record.CheckpointFile) bool { return c.Slot != n.slot })
}

// resume starts a node whose log has lost its beginning at its oldest usable checkpoint.
func (n *node) resume() error {
	files := n.checkpointFiles()
	files = slices.DeleteFunc(files, func(c record.CheckpointFile) bool { return c.Position < n.log.start })
	reason := "its older segments were deleted before they were checked"
	if n.log.upgraded {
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
		}
		n.boot.before = n.lost
		return nil
	}
	n.unreplayed = reason + ", and it has no checkpoint to be followed from"
	if n.log.trusted <= n.log.start {
		n.lost = n.gap(false, n.unreplayed)
		return nil
	}
	n.lost = &Gap{} // nothing is missed unless the log goes on after its mark
	n.events = checked
	n.skipped = checked
	n.checkedBefore += checked
	return nil
}

// passOver notes that an item is not replayed, since the node has no state.
func (n *node) passOver() {
	if n.item.end > n.log.trusted && n.item.size > 0 && n.lost.Reason == "" {
		n.lost = n.gap(false, n.unreplayed)
	}
}

// load starts the node at a checkpoint, unless that is gone or comes after the given event.
func (n *node) load(file record.CheckpointFile, last int64) error {
	c, state, err := n.log.readCheckpoint(file)
	var wrote *model
	if err == nil {
		wrote = n.model.lineage.modelOf(c.Schema)
	}
	if errors.Is(err, fs.ErrNotExist) || err == nil && (int64(c.Events) > last || n.log.upgraded && wrote == nil) {
		return nil
	} else if isBadFile(err) {
		n.fail("%v", err).Layer = LayerLog
		return nil
	} else if err != nil {
		return err
	} else if wrote == nil || c.Held > maxUnread<<4 {
		n.fail("%s belongs to another log", file.Name()).Layer = LayerLog
		return nil
	} else if err := n.become(wrote); err != nil {
		return err
	}
	r := wire.NewReader(state)
	for k, v := range n.stored.Vars {
		stored := newDecoder(v.Type, n.model.symbols)(&r, new(value.Arena))
		if _, replayed := n.place(k); replayed != nil && !r.Bad() {
			*replayed = value.Keep(stored)
		}
	}
	if r.Bad() || r.Rest() != "" {
		n.fail("%s does not hold the node's variables", file.Name())
		return nil
	}
	n.started, n.from, n.events, n.skipped = true, file.Position, int64(c.Events), int64(c.Events)
	n.state.Chain, n.state.Dirty, n.begun, n.held = c.Chain, c.Dirty, 0, nil
	if c.Flushing {
		n.begun = 1
	}
	// The recording does not say which flush the oldest held outputs wait for, so they may leave at any time.
	for i := range c.Held {
		if n.held = append(n.held, output{}); i >= c.Covered {
			n.held[i].flush = n.begun + 1
		}
	}
	n.left.partial = true
	if n.stopped = false; c.Failure != "" {
		n.halt(c.Failure)
	}
	n.beginBoot(c.Nonce, value.None)
	for res, sent := range c.Sent[:min(len(c.Sent), len(n.model.schema.Resources))] {
		for i, next := range sent[:min(len(sent), 2*len(n.model.members))] {
			box := &n.boot.outboxes[n.model.stream(res, i/2, record.Lane(i%2))]
			box.origin, box.first, box.left = next, next, next
		}
	}
	return nil
}
