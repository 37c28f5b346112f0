package verify

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/disk/record"
	"instep/runtime/wire"
)

// part is an unbroken run of a host's log in one folder: a copy, or the host's own. A cursor lists it
// and plans where to start. It is not changed once a round has it, so the judge may read it too.
type part struct {
	Copy                  // whose Status is nil for the host's own folder
	listed mirror.Status  // of a copy, as it was listed
	folder *record.Folder // as it was listed
	spans  []span
	copies []mirror.Status // of the others, if this is the host's own folder
	// refusal says why the folder is not a log of this host. It then has no segments.
	refusal string
	// isUnreached says that the folder's machine did not answer.
	isUnreached bool
	// until, if not 0, is the position at which the check turns to another part.
	until int64

	plan
}

// plan is how a check goes into a part.
type plan struct {
	// continues says that the part has the place that the check has reached, so the nodes keep their states.
	continues bool
	// bases has, by slot, the position of the checkpoint at which the node starts. That is 0 for the log's start, or
	// -1.
	bases []int64
	start int64 // of the first segment that is read
	// This check has replayed the log up to repeated in other parts. This one or an earlier one has judged it up to
	// trusted.
	repeated, trusted int64
	// floor, if set, is the pin from which the nodes start after a Skip.
	floor mirror.Pin
	// before is how the recording ended before this part.
	before ending
	blank  bool // the log began on an empty disk, in a cluster that had been founded before
}

func (p *part) isOwn() bool { return p.Status == nil }

func (p *part) isEmpty() bool { return len(p.folder.Segments) == 0 }

func (p *part) first() *record.Segment { return &p.folder.Segments[0] }

func (p *part) last() *record.Segment { return &p.folder.Segments[len(p.folder.Segments)-1] }

// isUpgraded reports whether the first segments are of a version of the design that is not at hand.
func (p *part) isUpgraded() bool { return p.spans[0].position > p.first().Start.Position }

// isGone reports whether an error says that a file has been deleted, or that its machine does not answer.
func isGone(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, mirror.ErrUnavailable)
}

// listPart lists a folder of a host's recording. One that is gone has no segments.
func listPart(recording *Recording, host int, source Copy) (*part, error) {
	folder, err := record.List(source.Dir)
	if isGone(err) {
		folder = new(record.Folder)
	} else if err != nil {
		return nil, err
	}
	p := &part{Copy: source, folder: folder, isUnreached: errors.Is(err, mirror.ErrUnavailable)}
	for _, s := range folder.Segments {
		if s.Cluster != recording.Cluster || s.Host != host || !slices.Equal(s.Nodes, recording.Hosts[host].Nodes) {
			p.refuse(fmt.Sprintf("%s belongs to host %d of cluster %q", record.SegmentName(s.Number), s.Host, s.Cluster))
			return p, nil
		}
	}
	p.spans = spansOf(folder, recording)
	return p, nil
}

func (p *part) refuse(reason string) {
	p.refusal = reason
	p.folder = new(record.Folder)
	p.spans = nil
}

// refuseHeadless refuses a data folder whose log does not begin with a header. A host that starts
// on an empty disk has such a segment for a moment, and may still have its old witness.
func (p *part) refuseHeadless(hasWitness bool) {
	numbers := p.folder.Numbers
	isBare := len(numbers) == 1 && len(p.folder.Checkpoints) == 0
	switch {
	case len(numbers) == 0:
	case !p.isEmpty():
		if numbers[0] < p.first().Number {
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
func (p *part) firstBoot() (_ record.BootState, found bool) {
	block := firstEvents(p.folder, p.first())
	if block == nil || p.first().Start.Position > 0 {
		return 0, false
	}
	in := wire.NewReader(block.Chunks[0].Events)
	return record.ReadEvent(&in).State, true
}

// measure is the Status of a copy that has none: one of release 0.3.0, or one whose own is damaged.
func (p *part) measure(wasLive bool) mirror.Status {
	status := mirror.Status{State: mirror.Sealed}
	if p.isEmpty() {
		return status
	}
	r := p.folder.Read(p.last().Start.Position)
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
func (p *part) contains(copied *part) bool {
	contains, _ := record.Contains(p.Dir, copied.listed.End) // if that cannot be told, the copy is read
	return contains && p.first().Log == copied.first().Log
}

// wasAway reports whether a host ran on another disk after a copy of its own log, given the later parts.
// The copy then has the events that come before that disk's.
func (p *part) wasAway(copied *part, later []*part) bool {
	log := p.first().Log
	return copied.first().Log == log && slices.ContainsFunc(later, func(other *part) bool {
		return !other.isEmpty() && other.first().Log != log
	})
}

// seek gives a reader whose next block is the one after a place, or nil if the part does not go through that.
func (p *part) seek(at place) *record.Reader {
	r := p.folder.Read(at.Position)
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
func (p *part) hasBranch(branch uint64, from int64) bool {
	return slices.ContainsFunc(p.folder.Segments, func(s record.Segment) bool {
		return s.BranchID() == branch && s.Start.Position >= from
	})
}

// leavesBefore reports whether the part lacks a branch, or goes on in another before a position.
func (p *part) leavesBefore(branch uint64, position int64) bool {
	return !p.hasBranch(branch, 0) || slices.ContainsFunc(p.folder.Segments[1:], func(s record.Segment) bool {
		return s.BranchID() != branch && s.Start.Position < position && !p.hasBranch(branch, s.Start.Position)
	})
}

// reached is the clock that the host is known to have reached, by a copy as it was listed.
func (p *part) reached() uint64 { return max(p.listed.End.Clock, p.listed.Heard) }

// lostAt is the start of the last segment up to a position before which damage took a node's state, or 0.
func (p *part) lostAt(slot int, position int64) int64 {
	for _, s := range slices.Backward(p.folder.Segments) {
		if s.Start.Position <= position && s.Boot != nil && slices.Contains(s.Boot.Lost, slot) {
			return s.Start.Position
		}
	}
	return 0
}

// chooseBases starts some nodes as a check from a pin does.
func (p *part) chooseBases(slots []int, pin int64) {
	p.bases = make([]int64, len(p.first().Nodes))
	least := p.last().Start.Position
	for _, slot := range slots {
		from := p.spans[0].position
		if p.isUpgraded() {
			from++ // a checkpoint at that very position is of the version before
		}
		if lost := p.lostAt(slot, p.trusted); lost > 0 {
			from = max(from, lost+1)
		}
		p.bases[slot] = record.Base(p.folder.CheckpointsOf(slot), from, pin)
		// The reader begins before a base, since the block that ends there dates the node's last event.
		least = min(least, max(p.bases[slot]-1, 0))
	}
	p.start = p.folder.Read(max(least, p.spans[0].position)).First().Start.Position
}

// length is about how many bytes the part's log has, given its host's witness, which may be nil.
func (p *part) length(w *record.Witness) int64 {
	if p.isEmpty() {
		return 0
	}
	end := max(p.last().Start.Position, p.listed.End.Position)
	if w != nil && p.isOwn() {
		end = max(end, w.Place.Position)
	}
	for _, c := range p.folder.Checkpoints {
		end = max(end, c.Position)
	}
	return end - p.spans[0].position
}
