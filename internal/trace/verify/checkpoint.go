package verify

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"instep/internal/engine/disk/record"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/trace/feed"
	"instep/internal/trace/parallel"
	"instep/internal/trace/replay"
	"instep/runtime/wire"
)

// place finds where the replay holds the k-th stored variable. It gives nil if the design has none of that name.
func (n *node) place(k int) (*replay.Slot, *value.Value) { return n.locate(k).in(n.state) }

// location is a stored variable's in every state of a member.
type location struct {
	slot int    // -1 if the design has no such variable
	part string // of a slot that has copies
}

// locate gives that of the k-th. A process and its procedures may each have a variable of one name. Those are matched in order.
func (n *node) locate(k int) location {
	v := n.stored.Vars[k]
	name, part, _ := strings.Cut(v.Name, "@")
	nth := 0
	for _, other := range n.stored.Vars[:k+1] {
		if other.Name == name && other.Process == v.Process {
			nth++
		}
	}
	for i, s := range n.state.Slots {
		if (s.Var == nil && name == "pc" || s.Var != nil && s.Var.Short == name) &&
			(s.Process == nil && v.Process == "" || s.Process != nil && s.Process.Name == v.Process) {
			if nth--; nth <= 0 {
				return location{i, part}
			}
		}
	}
	return location{slot: -1}
}

func (l location) in(state *replay.Node) (*replay.Slot, *value.Value) {
	if l.slot < 0 {
		return nil, nil
	}
	s := state.Slots[l.slot]
	switch l.part {
	case "flushing":
		return s, &s.Flushing
	case "flushed":
		return s, &s.Flushed
	}
	return s, &s.Value
}

// accountsFor reports whether a checkpoint has been read, or is of a node that is not checked.
func (h *host) accountsFor(file record.CheckpointFile) bool {
	i := slices.IndexFunc(h.nodes, func(n *node) bool { return n.slot == file.Slot })
	return i < 0 && file.Slot >= 0 && file.Slot < len(h.Nodes) || i >= 0 && slices.Contains(h.nodes[i].opened, file.Position)
}

// judgeCheckpoint notes the error of reading the checkpoint of a moment, and reports whether there was none.
// A host deletes its old ones.
func (n *node) judgeCheckpoint(err error, at moment) bool {
	layer := LayerNode
	switch {
	case err == nil || feed.IsGone(err):
		return err == nil
	case feed.IsBadFile(err):
		layer = LayerLog
	case !errors.Is(err, errMisshapen) && !errors.Is(err, errMisplaced):
		n.err = err
		return false
	}
	f := n.failureAt(layer, at)
	f.Reason = err.Error()
	n.failure = earlier(n.failure, f)
	return false
}

var errMisplaced = errors.New("is not of this point in the recording")

// maxUncompared is how many of a node's checkpoints may wait to be compared.
const maxUncompared = 16

// snapshot is what a checkpoint's file must agree with.
type snapshot struct {
	file         record.CheckpointFile
	at           moment
	model        *model
	chain, nonce uint64
	digests      []uint64 // by stored variable; 0 if the design has none of that name
}

// noteCheckpoint notes what the file of the current checkpoint event must hold. A large file takes longer to compare
// than a round does, and a follower's may not have come yet, so that waits. A node that is traced compares it at once.
func (n *node) noteCheckpoint() {
	file := record.CheckpointFile{Slot: n.slot, Position: n.item.End}
	if !n.host.follows {
		n.opened = append(n.opened, file.Position)
		if n.host.Part.Lacks(file) {
			return
		}
	}
	n.state.PutDeferred()
	s := snapshot{file, n.now(), n.model, n.state.Chain, n.boot.nonce, make([]uint64, len(n.stored.Vars))}
	for k := range s.digests {
		if slot, replayed := n.place(k); slot != nil {
			s.digests[k] = replayed.Digest()
		}
	}
	if n.tracer != nil {
		n.showDifference(file, n.compare(&s))
		return
	}
	if len(n.uncompared) == maxUncompared {
		n.compare(&n.uncompared[0])
		n.uncompared = n.uncompared[1:]
	}
	n.uncompared = append(n.uncompared, s)
}

// compareCheckpoints compares, side by side, the waiting checkpoints whose files or digests are there.
func (r *run) compareCheckpoints() {
	arrivals := make([]func(record.CheckpointFile) bool, len(r.recording.Hosts))
	parallel.For(r.Workers, len(r.hosts), func(_, i int) {
		if h := r.hosts[i]; slices.ContainsFunc(h.nodes, func(n *node) bool { return len(n.uncompared) > 0 }) {
			arrivals[h.id] = h.Part.Arrivals()
		}
	})
	parallel.For(r.Workers, len(r.nodes), func(_, i int) {
		n := r.nodes[i]
		n.uncompared = slices.DeleteFunc(n.uncompared, func(s snapshot) bool {
			hasCome := arrivals[n.host.id](s.file)
			if hasCome {
				n.compare(&s)
			}
			return hasCome
		})
	})
}

// differsFrom gives the first variable of a file that is not the snapshot's, or -1 and perhaps another fault.
func (s *snapshot) differsFrom(d digests, log uint64) (int, error) {
	switch {
	case d.IsDamaged:
		return -1, record.ErrDamaged
	case d.Log != log || d.Design != s.model.schema.Hash || len(d.Variables) > len(s.digests):
		return -1, feed.ErrForeign
	case d.Chain != s.chain || d.Nonce != s.nonce || int64(d.Events) != s.at.event:
		return -1, errMisplaced
	}
	for k, stored := range d.Variables {
		if s.digests[k] != 0 && s.digests[k] != stored {
			return k, nil
		}
	}
	if d.IsMisshapen || len(d.Variables) < len(s.digests) {
		return -1, errMisshapen
	}
	return -1, nil
}

// compare fails the node if a checkpoint's file disagrees with a snapshot. It gives the variable that differs, or -1.
func (n *node) compare(s *snapshot) (differs int) {
	vars := s.model.members[n.index].stored.Vars
	d, err := readDigests(n.host.Part.Dir, s.file, n.index)
	if err == nil {
		if differs, err = s.differsFrom(d, n.host.Part.First().Log); err != nil {
			err = fmt.Errorf("%s: %w", s.file.Name(), err)
		}
	}
	if !n.judgeCheckpoint(err, s.at) {
		return -1
	}
	n.checkpoints++
	if differs >= 0 {
		f := n.failureAt(LayerNode, s.at)
		f.Reason = fmt.Sprintf("checkpoint %s has another value of %s than the recorded steps leave",
			s.file.Name(), vars[differs].Name)
		n.failure = earlier(n.failure, f)
	}
	return differs
}

func wholeState(state *wire.Reader) error {
	if state.Bad() || state.Left() > 0 {
		return errMisshapen
	}
	return nil
}

// maxCompared is the most bytes of a checkpoint that are taken into memory to show where it differs.
const maxCompared = 256 << 20

// showDifference adds to the node's failure how a checkpoint's k-th variable differs from the replayed one, if k
// is not -1.
func (n *node) showDifference(file record.CheckpointFile, k int) {
	if k < 0 {
		return
	}
	v := n.stored.Vars[k]
	slot, replayed := n.place(k)
	f := n.failure
	f.Values = true
	if slot.Var != nil {
		f.Pos = slot.Var.Pos
	}
	// If the file has gone meanwhile, the failure shows no values.
	_ = n.host.Part.ReadCheckpoint(file, func(_ *record.Checkpoint, state *wire.Reader) error {
		skipped := newDigester(state, n.model.symbols)
		for _, before := range n.stored.Vars[:k] {
			skipped.compile(before.Type)()
		}
		if state.Left() <= maxCompared {
			stored := readVariable(state, v, n.model.symbols, nil)
			f.Allowed, f.Recorded = value.Difference(v.Name, *replayed, stored, brief)
		}
		return nil
	})
}

// base is a node as a checkpoint has it, be that its host's or a checker's.
type base struct {
	record.Progress
	model  *model
	values []value.Value // by stored variable; None for one that was not saved
	// Only a checker saves a node that has quit, or whose next reads may not name their places.
	hasQuit  bool
	expected []position // in the order of model.ownStreams
}

// load starts the node at a checkpoint, and reports whether it could.
func (n *node) load(file record.CheckpointFile) bool {
	var b base
	var tables *eval.SharedTables
	if n.group != nil {
		tables = &n.group.tables
	}
	p := n.host.Part
	n.opened = append(n.opened, file.Position)
	err := p.ReadCheckpoint(file, func(c *record.Checkpoint, state *wire.Reader) error {
		wrote := c.Schema
		if file.Saved > 0 {
			wrote = p.Folder.Read(file.Position - 1).First().Schema
		}
		b = base{Progress: c.Progress, model: n.model.lineage.modelOf(wrote)}
		if b.model == nil || wrote.Hash != c.Schema.Hash || c.Held > maxUnread<<4 {
			return feed.ErrForeign
		}
		vars := b.model.members[n.index].stored.Vars
		if file.Saved > 0 {
			b.readSaved(state, file.Saved-1, len(c.Cut), vars, tables)
			return wholeState(state)
		}
		for _, v := range vars {
			b.values = append(b.values, readVariable(state, v, b.model.symbols, tables))
		}
		return wholeState(state)
	})
	if !n.judgeCheckpoint(err, n.now()) {
		return false
	}
	if n.err = n.become(b.model); n.err != nil {
		return false
	}
	n.started = true
	n.from = file.Position
	n.savedAt = p.First().Clock
	n.mayBeEarly = p.First().Boot != nil && p.First().Boot.Salvaged && len(n.model.members) > 1
	n.repeating = file.Position <= p.Repeated
	n.resume(&b)
	return true
}

// resume gives a node that is in its initial state that of a base.
func (n *node) resume(b *base) {
	for k, v := range b.values {
		if _, held := n.place(k); held != nil && !v.IsNone() {
			*held = v
		}
	}
	n.events = int64(b.Events)
	n.state.Chain = b.Chain
	n.state.Dirty = b.Dirty
	n.hasQuit = b.hasQuit
	n.published = publication{value: b.Published, isLoaded: true}
	if b.Flushing {
		n.begun = 1
	}
	// A base does not say which flush the oldest held outputs wait for, so they may leave at any time.
	for i := range b.Held {
		n.held = append(n.held, output{})
		if i >= b.Covered {
			n.held[i].flush = n.begun + 1
		}
	}
	n.left.partial = true
	n.wholeRuns = b.WholeRuns
	if b.Failure != "" {
		n.halt(b.Failure)
	}
	n.beginBoot(b.Nonce, value.None)
	n.noteLifetime(false)
	for res, sent := range b.Sent[:min(len(b.Sent), len(n.model.schema.Resources))] {
		for i, next := range sent[:min(len(sent), 2*len(n.model.members))] {
			box := &n.boot.outboxes[n.model.stream(res, i/2, wire.Lane(i%2))]
			box.origin = next
			box.first = next
			box.left = next
		}
	}
	for _, stream := range n.model.ownStreams() {
		if len(b.expected) > 0 {
			n.inboxes[stream].expected, b.expected = b.expected[0], b.expected[1:]
		}
	}
}
