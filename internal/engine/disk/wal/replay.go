package wal

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/tune"
)

// readAhead is how much of the log a recovery asks for at a time. It fits in a core's cache.
const readAhead = 256 << 10

// replay is what a recovery has learnt from reading the log.
type replay struct {
	readFrom int64     // the position at which it began
	rebuilt  []rebuilt // by slot
	checks   []uint32  // by slot, of the last chunk that the node's state includes
	steps    *replayer

	reader  *record.Reader // at the end of the log; nil if there is none
	end     record.End
	vouched bool // the log has the witness's block, and all else that is known to have been written
	ours    bool // the segment being read is of this design

	unflushed unflushed
	shadowed  unflushed // the blocks that share a page with a shadow
	flushedTo int64     // the blocks that end here or before are on disk
	tailFrom  int64     // the position of the first block that was read from the tail, or 0
	damaged   []int     // the segments whose damage was stepped over
}

// rebuilt is how far a node has come.
type rebuilt struct {
	from    record.Place // of its checkpoint
	reached bool         // the log has passed that place
	begun   bool         // it has a checkpoint or an event
	// doubted says that a hole may have held a chunk of the node's, and lost that one did.
	// A lost node keeps the state that it has, and its later events are passed over.
	doubted, lost bool
	isVacant      bool // it is then never reached, and never lost
}

func (n *rebuilt) follows() bool { return n.reached && !n.lost }

// replayLog reads the log to its end. It names the checkpoints whose places it did not pass.
func (r *recovery) replayLog() (bad []string, err error) {
	// The blocks of the tail and the shadows must be rewritten even if no node needs them.
	tailStart, err := r.folder.TailStart()
	if err != nil {
		return nil, err
	}
	r.readFrom = min(r.firstNeeded(), tailStart, r.firstAhead())
	in := r.folder.Read(r.readFrom)
	r.steps = newReplayer(r.target, len(r.rebuilt))
	defer func() {
		in.Close()
		err = cmp.Or(r.steps.finish(), err)
	}()
	scratch := make([]byte, readAhead)
	for {
		in.Scratch = scratch
		for in.Next() {
			if err := r.replayBlock(in); err != nil {
				return nil, err
			}
		}
		if in.Err() != nil {
			return nil, in.Err()
		}
		next, err := r.stepOver(in)
		if err != nil {
			return nil, err
		} else if next == nil {
			break
		}
		in.Close()
		in = next
	}
	for slot := range r.rebuilt {
		n := &r.rebuilt[slot]
		n.lost = n.lost || n.doubted
		if !n.reached && !n.lost && !n.isVacant {
			bad = append(bad, record.CheckpointFile{Slot: slot, Position: n.from.Position}.Name())
		}
	}
	r.reader = in
	r.forked = r.forked || len(bad) > 0
	return bad, r.judgeEnd()
}

// firstNeeded is the position of the oldest checkpoint that the log still reaches. The other nodes are lost.
func (r *recovery) firstNeeded() int64 {
	segments := r.folder.Segments
	first := segments[len(segments)-1].Start.Position
	for slot := range r.rebuilt {
		n := &r.rebuilt[slot]
		if n.isVacant {
			continue
		}
		n.lost = n.from.Position < segments[0].Start.Position
		n.reached = n.from.Position == 0
		if !n.lost {
			first = min(first, n.from.Position)
		}
	}
	return first
}

// firstAhead is the start of the first segment that may lack blocks which a shadow has.
func (r *recovery) firstAhead() int64 {
	for _, s := range r.folder.Segments {
		if slices.ContainsFunc(r.view.Of(s.Number), func(s record.Shadow) bool { return s.Ahead > 0 }) {
			return s.Start.Position
		}
	}
	return record.NoTail
}

func (r *recovery) replayBlock(in *record.Reader) error {
	if in.Kind == record.KindHeader {
		r.enterSegment(in.Segment)
	}
	r.compareReceipt(&in.Block)
	if w := r.receipted; w != nil && in.Place == w.Place {
		in.Clock = max(in.Clock, w.Clock) // a hole has taken its blocks' steps of the clock with it
	}
	for _, c := range in.Chunks {
		n := &r.rebuilt[c.Slot]
		if n.doubted {
			n.doubted = false
			n.lost = n.lost || !in.Segment.HasChecks() || !c.Follows(r.checks[c.Slot])
		}
		if err := r.replayChunk(c, in.Segment.Number, in.Start-in.Segment.Start.Position); err != nil {
			return err
		}
	}
	r.pass(in.Segment, in.Place)
	return r.noteUnflushed(in)
}

func (r *recovery) replayChunk(c record.Chunk, segment int, offset int64) error {
	n := &r.rebuilt[c.Slot]
	if !n.follows() {
		return nil
	}
	if !r.ours && !r.skims {
		return fmt.Errorf("%s, offset %d: %w", record.SegmentName(segment), offset, ErrUnsettled)
	}
	n.begun = true
	r.checks[c.Slot] = c.Check
	r.nodes[c.Slot].logged += int64(len(c.Events))
	return r.steps.add(c, segment, offset)
}

func (r *recovery) enterSegment(s *record.Segment) {
	r.ours = record.SameSchema(s.Schema, r.Schema)
	if s.Headless {
		r.ours = s.Schema.Hash == r.Schema.Hash
		r.damaged = append(r.damaged, s.Number)
	}
	r.pass(s, s.Start)
	for slot := range r.rebuilt {
		n := &r.rebuilt[slot]
		if n.doubted && (!s.HasChecks() || s.Checks[slot] != r.checks[slot]) ||
			n.reached && s.Boot != nil && slices.Contains(s.Boot.Lost, slot) {
			n.lost = true
		}
		n.doubted = false
	}
}

// pass notes that the log has a place, which may be a checkpoint's or the witness's.
func (r *recovery) pass(s *record.Segment, p record.Place) {
	for slot := range r.rebuilt {
		if r.rebuilt[slot].from == p && !r.rebuilt[slot].isVacant {
			r.rebuilt[slot].reached = true
		}
	}
	r.vouched = r.vouched || r.seen.Names(s, p)
}

// lastCheckpoint is the position of the latest checkpoint. The log was on disk up to there before that got its name.
func (r *recovery) lastCheckpoint() (position int64) {
	if files := r.folder.Checkpoints; len(files) > 0 {
		position = files[len(files)-1].Position
	}
	return position
}

// noteUnflushed keeps the block that was just read, for as long as rewrite may have to write one of its pages.
// A later block shows that it was flushed. That says nothing from the first block that only the tail has:
// those may have come from a copy, to an old disk.
func (r *recovery) noteUnflushed(in *record.Reader) error {
	if r.tailFrom == 0 && in.InTail() {
		r.tailFrom = in.Start
	}
	flushed := max(in.Flushed, r.lastCheckpoint())
	if r.tailFrom > 0 {
		flushed = min(flushed, r.tailFrom)
	}
	r.flushedTo = min(flushed, in.Place.Position)
	r.unflushed.dropUpTo(flushed - pageSize)
	isRecent := in.Place.Position > flushed-pageSize
	isShadowed := slices.ContainsFunc(r.view.Shadows, func(s record.Shadow) bool {
		pages := span{s.Offset, s.End()}.pages()
		return s.Segment == in.Segment.Number && in.Offset() > pages.from && in.Start-in.Segment.Start.Position < pages.to
	})
	if !isRecent && !isShadowed {
		return nil
	}
	bytes, err := in.Bytes()
	tune.Brake(len(bytes))
	bytes = strings.Clone(bytes) // the reader writes over its own
	b := rawBlock{segment: in.Segment.Number, offset: in.Start - in.Segment.Start.Position, end: in.Place.Position, bytes: bytes}
	b.source, b.sourceOffset = in.Source()
	if isRecent {
		r.unflushed.add(b)
	}
	if isShadowed {
		r.shadowed.add(b)
	}
	return err
}

// stepOver passes the damage at which a reader has stopped, and gives a reader for what
// follows. It gives nil if the log ends there, or if no node would gain.
func (r *recovery) stepOver(in *record.Reader) (*record.Reader, error) {
	if r.vouched {
		return nil, nil
	}
	if rot, err := r.wasWhole(in); err != nil || !rot {
		return nil, err
	}
	hole, next, err := in.Skip(r.folder)
	if err != nil || next == nil {
		return nil, err
	}
	if hole.To > hole.From && !in.Segment.HasChecks() && r.lastCheckpoint() < hole.To {
		next.Close()
		return nil, nil
	}
	if hole.To > hole.From {
		r.damaged = append(r.damaged, in.Segment.Number)
	}
	for slot := range r.rebuilt {
		n := &r.rebuilt[slot]
		n.reached = n.reached || hole.From < n.from.Position && n.from.Position <= hole.To
		if n.follows() && max(hole.From, n.from.Position) < hole.To {
			n.doubted = true
		}
	}
	r.pass(in.Segment, next.Place)
	for c := range hole.Chunks(r.checks) {
		if err := r.replayChunk(c, in.Segment.Number, in.Offset()); err != nil {
			next.Close()
			return nil, err
		}
	}
	return next, nil
}
