package feed

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/disk/record"
	"instep/runtime/wire"
)

// Part is an unbroken run of a host's log in one folder: a copy, or the host's own. A cursor lists it
// and plans where to start. It is not changed once a round has it, so the judge may read it too.
type Part struct {
	Copy                  // whose Status is nil for the host's own folder
	listed mirror.Status  // of a copy, as it was listed
	Folder *record.Folder // as it was listed
	Spans  []Span
	copies []mirror.Status // of the others, if this is the host's own folder
	// refusal says why the folder is not a log of this host. It then has no segments.
	refusal string
	// isUnreached says that the folder's machine did not answer.
	isUnreached bool
	// until, if not 0, is the position at which the check turns to another part.
	until int64

	Plan
}

// Plan is how a check goes into a part.
type Plan struct {
	// Continues says that the part has the place that the check has reached, so the nodes keep their states.
	Continues bool
	// Bases has, by slot, the position of the checkpoint at which the node starts. That is 0 for the log's start, or
	// -1.
	Bases []int64
	Start int64 // of the first segment that is read
	// This check has replayed the log up to repeated in other parts. This one or an earlier one has judged it up to
	// trusted.
	Repeated, Trusted int64
	// floor, if set, is the pin from which the nodes start after a Skip.
	Floor mirror.Pin
	// before is how the recording ended before this part.
	before ending
	blank  bool // the log began on an empty disk, in a cluster that had been founded before
}

// IsOwn reports whether the part is the host's own folder.
func (p *Part) IsOwn() bool { return p.Status == nil }

// IsEmpty reports whether the part has no segment.
func (p *Part) IsEmpty() bool { return len(p.Folder.Segments) == 0 }

// First is its first segment.
func (p *Part) First() *record.Segment { return &p.Folder.Segments[0] }

// Last is its last segment, as it was listed.
func (p *Part) Last() *record.Segment { return &p.Folder.Segments[len(p.Folder.Segments)-1] }

// IsUpgraded reports whether the first segments are of a version of the design that is not at hand.
func (p *Part) IsUpgraded() bool { return p.Spans[0].position > p.First().Start.Position }

// endsBefore reports whether the check turns to another part before the block that a reader has just read.
func (p *Part) endsBefore(r *record.Reader) bool { return p.until > 0 && r.Start >= p.until }

// IsGone reports whether an error says that a file has been deleted, or that its machine does not answer.
func IsGone(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, mirror.ErrUnavailable)
}

// ListPart lists a folder of a host's recording. One that is gone has no segments.
func ListPart(recording *Recording, host int, source Copy) (*Part, error) {
	folder, err := record.List(source.Dir)
	if IsGone(err) {
		folder = new(record.Folder)
	} else if err != nil {
		return nil, err
	}
	p := &Part{Copy: source, Folder: folder, isUnreached: errors.Is(err, mirror.ErrUnavailable)}
	origin := slices.Min(append([]int{host}, recording.Hosts[host].Ancestors...))
	for _, s := range folder.Segments {
		if s.Cluster != recording.Cluster || s.Host != origin || !slices.Equal(s.Nodes, recording.Hosts[host].Nodes) {
			p.refuse(fmt.Sprintf("%s belongs to host %d of cluster %q", record.SegmentName(s.Number), s.Host, s.Cluster))
			return p, nil
		}
	}
	p.Spans = spansOf(folder, recording)
	return p, nil
}

func (p *Part) refuse(reason string) {
	p.refusal = reason
	p.Folder = new(record.Folder)
	p.Spans = nil
}

// refuseHeadless refuses a data folder whose log does not begin with a header. A host that starts
// on an empty disk has such a segment for a moment, and may still have its old witness.
func (p *Part) refuseHeadless(hasWitness bool) {
	numbers := p.Folder.Numbers
	isBare := len(numbers) == 1 && len(p.Folder.Checkpoints) == 0
	switch {
	case len(numbers) == 0:
	case !p.IsEmpty():
		if numbers[0] < p.First().Number {
			p.refuse(record.SegmentName(numbers[0]) + " has no whole header")
		}
	case isBare && (!hasWitness || numbers[0] == 1 && isBeginning(p.Dir)):
	default:
		p.refuse("no segment of its log has a whole header")
	}
}

// isBeginning reports whether a folder's first segment is blank, or has got its header since it was listed.
func isBeginning(dir fs.FS) bool {
	if written, err := record.FirstWritten(dir, record.SegmentName(1)); err != nil || written < 0 {
		return true
	}
	_, err := record.ReadSegment(dir, 1)
	return err == nil
}

// firstEvents reads the first block with events from a segment on. It gives nil if there is none that can be read.
func firstEvents(folder *record.Folder, s *record.Segment) *record.Block {
	r := folder.Read(s.Start.Position)
	defer r.Close()
	for r.Next() {
		if len(r.Chunks) > 0 {
			return &r.Block
		}
	}
	return nil
}

// firstClock is that of the first events from a segment on, or the least that they can have.
func firstClock(folder *record.Folder, s *record.Segment) uint64 {
	if block := firstEvents(folder, s); block != nil {
		return block.Clock
	}
	return s.Clock + 1
}

// firstBoot gives what a node was told at the start of the log, and reports whether the part has that.
func (p *Part) firstBoot() (_ record.BootState, found bool) {
	block := firstEvents(p.Folder, p.First())
	if block == nil || p.First().Start.Position > 0 {
		return 0, false
	}
	in := wire.NewReader(block.Chunks[0].Events)
	return record.ReadEvent(&in).State, true
}

// measure is the Status of a copy that has none: one of release 0.3.0, or one whose own is damaged.
func (p *Part) measure(wasLive bool) mirror.Status {
	status := mirror.Status{State: mirror.Sealed}
	if p.IsEmpty() {
		return status
	}
	r := p.Folder.Read(p.Last().Start.Position)
	defer r.Close()
	for r.Next() {
	}
	if r.Segment == nil {
		return status
	}
	end, err := r.End()
	status.End = r.Cursor()
	status.Branch = r.Segment.BranchID()
	status.Clock = r.Clock
	status.WasLive = wasLive && err == nil && end != record.Damaged && end != record.Holed
	return status
}

// contains reports whether a host's own log goes through the end of a copy.
func (p *Part) contains(copied *Part) bool {
	contains, _ := record.Contains(p.Dir, copied.listed.End) // if that cannot be told, the copy is read
	return contains && p.First().Log == copied.First().Log
}

// wasAway reports whether a host ran on another disk after a copy of its own log, given the later parts.
// The copy then has the events that come before that disk's.
func (p *Part) wasAway(copied *Part, later []*Part) bool {
	log := p.First().Log
	return copied.First().Log == log && slices.ContainsFunc(later, func(other *Part) bool {
		return !other.IsEmpty() && other.First().Log != log
	})
}

// seek gives a reader whose next block is the one after a place, or nil if the part does not go through that.
func (p *Part) seek(at Place) *record.Reader {
	r := p.Folder.Read(at.Position)
	if r.First().Log != at.Log {
		return nil
	}
	if r.First().Start == at.Place {
		return r
	}
	for r.Next() && r.Place.Position < at.Position {
	}
	if r.Place != at.Place {
		r.Close()
		return nil
	}
	return r
}

// hasBranch reports whether the part has a segment of a branch, from a position on.
func (p *Part) hasBranch(branch uint64, from int64) bool {
	return slices.ContainsFunc(p.Folder.Segments, func(s record.Segment) bool {
		return s.BranchID() == branch && s.Start.Position >= from
	})
}

// leavesBefore reports whether the part lacks a branch, or goes on in another before a position.
func (p *Part) leavesBefore(branch uint64, position int64) bool {
	return !p.hasBranch(branch, 0) || slices.ContainsFunc(p.Folder.Segments[1:], func(s record.Segment) bool {
		return s.BranchID() != branch && s.Start.Position < position && !p.hasBranch(branch, s.Start.Position)
	})
}

// reached is the clock that the host is known to have reached, by a copy as it was listed.
func (p *Part) reached() uint64 { return max(p.listed.End.Clock, p.listed.Heard) }

// LostAt is the start of the last segment up to a position before which damage took a node's state, or 0.
func (p *Part) LostAt(slot int, position int64) int64 {
	for _, s := range slices.Backward(p.Folder.Segments) {
		if s.Start.Position <= position && s.Boot != nil && slices.Contains(s.Boot.Lost, slot) {
			return s.Start.Position
		}
	}
	return 0
}

// chooseBases starts some nodes as a check from a pin does.
func (p *Part) chooseBases(slots []int, pin int64) {
	p.Bases = make([]int64, len(p.First().Nodes))
	least := p.Last().Start.Position
	for _, slot := range slots {
		from := p.Spans[0].position
		if p.IsUpgraded() {
			from++ // a checkpoint at that very position is of the version before
		}
		if lost := p.LostAt(slot, p.Trusted); lost > 0 {
			from = max(from, lost+1)
		}
		p.Bases[slot] = record.Base(p.Folder.CheckpointsOf(slot), from, pin)
		// The reader begins before a base, since the block that ends there dates the node's last event.
		least = min(least, max(p.Bases[slot]-1, 0))
	}
	p.Start = p.Folder.Read(max(least, p.Spans[0].position)).First().Start.Position
}

// length is about how many bytes the part's log has, given its host's witness, which may be nil.
func (p *Part) length(w *record.Witness) int64 {
	if p.IsEmpty() {
		return 0
	}
	end := max(p.Last().Start.Position, p.listed.End.Position)
	if w != nil && p.IsOwn() {
		end = max(end, w.Place.Position)
	}
	for _, c := range p.Folder.Checkpoints {
		end = max(end, c.Position)
	}
	return end - p.Spans[0].position
}

// CheckedBefore is the clock up to which the host had been checked when the part was entered.
func (p *Part) CheckedBefore() uint64 { return p.before.last.Clock }
