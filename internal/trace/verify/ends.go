package verify

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/disk/record"
)

// This file finds out what it means that a part has no more blocks. A copy's keeper says that.
// For a host's own folder, it is the witness and the bytes that follow the last block.

// The reasons for which a recording may lack some events.
const (
	missingLog    = "its log is missing"
	noAnswer      = "its host does not answer"
	noWitness     = "its host did not stop on purpose, and no witness shows that its log is whole"
	holedEnd      = "its log ends in blank sectors, as a power cut leaves it"
	emptyDisk     = "it started on an empty disk, so what it recorded before is lost"
	replacedDisk  = "its disk was replaced"
	behindReceipt = "its log lacks blocks that its receipt shows to have been flushed"
	copiedFolder  = "its host started on a copy of the cluster's folder, whose original may have run on"
	wentBack      = "it had been checked up to here, and its log has since lost some of that"
)

// instant is the most, in microseconds, by which a live stream is taken to be behind its host.
const instant = 1e6

// ending is what is known of the end of a recording that breaks off.
type ending struct {
	last place // the last that has been read, by this check or by an earlier one
	// clock is that up to which a copy had every block. The rest says nothing if last is later.
	clock   uint64
	wasLive bool  // only an instant can follow
	unread  int64 // how many bytes the copy has lost of what its keeper stored
	// heard is a clock that the host had reached on a branch, by what it told a keeper that did not get that far.
	heard, heardBranch uint64
	heardFlushed       int64 // the position up to which it had then flushed its log, or 0 if it did not say
	// flushed is the clock of a lost block that the host's receipt named, or 0.
	flushed uint64
}

// loss describes the events that may follow, for no node in particular.
// flushedToo says that the host's disk has not kept what was flushed to it.
func (e ending) loss(reason string, flushedToo bool) *Gap {
	g := &Gap{Reason: reason, Lost: true, Flushed: flushedToo, Clock: e.last.Clock}
	isCurrent := e.clock >= e.last.Clock
	switch {
	case isCurrent && e.unread > 0:
		g.Reason += fmt.Sprintf(", and its copy is damaged: the last %d bytes cannot be read", e.unread)
		g.Damaged = true
		g.Milliseconds = g.millisecondsTo(e.clock)
	case e.heard > e.last.Clock:
		g.Reason += ", and its copy was behind"
		g.Unbounded = true
		g.Milliseconds = g.millisecondsTo(e.heard)
	case e.flushed > max(e.clock, e.last.Clock)+instant:
		g.Reason += ", and no copy has its last flush"
		g.Unbounded = true
		g.Milliseconds = g.millisecondsTo(e.flushed)
	case isCurrent && e.wasLive:
		g.Clock = e.clock
	case flushedToo:
		g.Reason += ", and no copy shows where it ended"
		g.Unbounded = true
	}
	return g
}

// goesBack reports whether a place in the part's log is before the last that had been read elsewhere.
func (p *part) goesBack(at record.Place) bool {
	return at.Position <= p.trusted && at != p.before.last.Place
}

// lossAfter describes what may have been lost where the part's log broke off, at a place with a clock.
// next is the header with which it goes on there, or nil.
func (p *part) lossAfter(at record.Place, clock uint64, next *record.Segment, reason string) *Gap {
	e := p.before
	if next == nil {
		return p.lossWith(e, at, clock, reason, false)
	}
	if next.BranchID() == e.heardBranch {
		e.heard = 0 // that is still to come
	}
	e.flushed = next.Boot.Flushed
	return p.lossWith(e, at, clock, reason, next.Boot.Refuted || next.Boot.Copied)
}

// lossWith is lossAfter, given what is known of the end. mayBeOld says that the disk is not just as the host left it.
func (p *part) lossWith(e ending, at record.Place, clock uint64, reason string, mayBeOld bool) *Gap {
	if p.hasBranch(e.heardBranch, at.Position) {
		e.heard = 0 // that is still to come
	}
	isOnBranch := p.hasBranch(e.heardBranch, 0) || e.last.Branch == e.heardBranch
	flushedToo := mayBeOld
	if at.Position > 0 && !p.goesBack(at) {
		e.last = place{Clock: clock}
	} else {
		flushedToo = mayBeOld || at.Position == 0 || e.last.Log != p.first().Log || e.last.Flushed > at.Position
	}
	if !flushedToo && isOnBranch && 0 < e.heardFlushed && e.heardFlushed <= at.Position {
		e.heard = 0 // a power cut takes as much
	}
	return e.loss(reason, flushedToo)
}

// wasUnwatched reports whether a host had a copy that was not live when its log broke off, at a clock.
// Nothing then shows that the log ended there, and is not an old one.
func (p *part) wasUnwatched(clock uint64) bool {
	if p.before.wasLive && p.before.clock+instant >= clock {
		return false
	}
	hasCopy := !p.isOwn()
	for _, s := range p.copies {
		if s.WasLive && s.Clock+instant >= clock && s.Clock <= clock+instant {
			return false
		}
		hasCopy = hasCopy || s.Rank >= 0 && s.End.Clock > 0 && s.End.Clock <= clock+instant
	}
	return hasCopy
}

// isOver reports whether the cursor is done with a copy once it has read what that holds.
func (c *cursor) isOver(status mirror.Status) bool { return status.State.Ended() || c.Dir != nil }

// lookAtCopy reads on in a copy. Its status is read first, since it promises blocks.
func (c *cursor) lookAtCopy(limit int) error {
	status, err := c.part.Status()
	if errors.Is(err, record.ErrDamaged) && c.Dir == nil {
		status = mirror.Status{State: mirror.Behind} // its keeper is about to write it again
	} else if errors.Is(err, record.ErrDamaged) {
		c.leave() // its keeper may be deleting it; if not, it is measured when it is listed again
		return nil
	} else if err != nil {
		return err
	}
	if err := c.findSuccessor(status); err != nil {
		return err
	}
	if _, err := c.fill(limit, record.Place{}); err != nil || c.reader == nil {
		return err
	}
	r := c.reader
	c.unread = max(status.End.Position-r.Place.Position, 0)
	if c.goal == 0 && c.Dir == nil && (status.State == mirror.Live || status.State == mirror.Unavailable) {
		c.goal = status.End.Position
	}
	if c.dry && c.unread == 0 {
		c.horizon = max(c.horizon, status.Clock)
	}
	if log := c.part.first().Log; status.WasLive && c.dry && c.unread == 0 {
		c.brokeLive = place{Log: log, Place: status.End.Place}
	} else if !status.WasLive && log == c.brokeLive.Log {
		c.brokeLive = place{}
	}
	switch {
	case !c.dry:
	case c.isOver(status):
		c.finish(c.part, status)
		c.leave()
	case c.unread > 0 && c.stuck.at == r.Place.Position:
		c.failure = fmt.Sprintf("its copy is damaged at %s", where(r))
	case c.unread > 0:
		c.stuck.at = r.Place.Position
		c.leave() // the keeper may have written the file anew
	case status.State == mirror.Behind:
		c.stopped = false
	case status.State == mirror.Unavailable && c.stopped:
		c.pause(nil)
	case status.State == mirror.Unavailable:
		c.pause(c.endOf(status).loss(noAnswer, true))
	}
	return nil
}

// finish notes that the cursor has read what it can of a copy.
func (c *cursor) finish(p *part, status mirror.Status) {
	c.finished[p.Name] = status.End.Position
	c.ending = c.endOf(status)
}

// endOf is how the recording ends, if it does with a copy that has just been read.
func (c *cursor) endOf(status mirror.Status) ending {
	e := c.ending
	e.last = c.checked.last()
	read := c.at
	if !c.pending.isEmpty() {
		read = c.pending.end()
	}
	if read.Clock > e.last.Clock {
		e.last = read
	}
	switch {
	case status.End.Clock > e.last.Clock:
		e.clock = status.End.Clock
		e.unread = status.End.Position
		if c.reader != nil {
			e.unread = max(e.unread-read.Position, 1)
		}
	case status.Clock >= e.last.Clock && (status.WasLive || e.clock < e.last.Clock || e.unread > 0):
		e.clock = status.Clock
		e.wasLive = status.WasLive
		e.unread = 0
	case status.WasLive && status.Branch == e.last.Branch && status.Clock+instant >= e.last.Clock:
		// The host's own folder had the last events, which its stream had no time to bring.
		e.clock = e.last.Clock
		e.wasLive = true
		e.unread = 0
	}
	if !status.WasLive && status.Heard > e.heard {
		e.heard = status.Heard
		e.heardBranch = status.HeardBranch
		e.heardFlushed = status.HeardFlushed
	}
	return e
}

// lookAtOwn reads on in the host's own folder. Its witness is read first, since it promises blocks.
func (c *cursor) lookAtOwn(limit int) error {
	w := c.witness()
	var promised record.Place
	isWitnessed := w != nil && w.Log == c.part.first().Log
	if isWitnessed {
		promised = w.Place
	}
	passed, err := c.fill(limit, promised)
	if err != nil || c.reader == nil {
		return err
	}
	r := c.reader
	c.unread = max(promised.Position-r.Place.Position, 0)
	if c.goal == 0 && c.part.until == 0 {
		c.goal = promised.Position
	}
	if !c.dry {
		return nil
	}
	if isWitnessed && passed && c.part.until == 0 {
		c.supply = written
		return nil
	}
	if c.part.until > 0 || c.isReplaced() {
		c.leave()
		return nil
	}
	isLeftBehind := c.unread > 0 && c.stuck.at == r.Place.Position && c.stuck.promised < promised.Position
	c.stuck = stuck{r.Place.Position, promised.Position}
	switch now := c.witness(); {
	case isWitnessed && promised.Position < r.Place.Position:
		c.supply = stalled // the host stores a block before it tells its witness
	case (now == nil) != (w == nil) || now != nil && now.Log != w.Log:
		c.dry = false // the host is starting
	case isLeftBehind || !c.follows:
		c.supply = ended
		if err := c.judgeEnd(w); err != nil {
			return err
		}
		if c.failure != "" && c.isReplaced() {
			c.leave() // the host has started again meanwhile
		}
	case c.stopped:
		c.pause(nil)
	default:
		c.pause(c.part.lossAfter(r.Place, r.Clock, nil, noWitness))
	}
	return nil
}

// isReplaced reports whether the host's folder has changed, since it was listed, to one that does not have the
// reader's place.
func (c *cursor) isReplaced() bool {
	r := c.reader
	now, err := record.List(c.Dir)
	if err != nil || !hasSegment(now, r.Segment) {
		return true
	}
	return slices.ContainsFunc(now.Segments, func(s record.Segment) bool {
		return s.Number > r.Segment.Number && s.Start.Position <= r.Place.Position && !hasSegment(c.part.folder, &s)
	})
}

func hasSegment(folder *record.Folder, s *record.Segment) bool {
	return slices.ContainsFunc(folder.Segments, func(other record.Segment) bool { return other.Body == s.Body })
}

func where(r *record.Reader) string {
	return fmt.Sprintf("byte %d of %s", r.Offset(), record.SegmentName(r.Segment.Number))
}

// conclude judges the end of the host's own log, if the check has come to it.
func (c *cursor) conclude() error {
	if c.reader == nil || !c.part.isOwn() || !c.isSpent() || c.supply == ended {
		return nil
	}
	w := c.witness()
	if c.supply == written && (w == nil || w.Place != c.reader.Place) || c.isReplaced() && c.supply != written {
		return nil // the host has gone on
	}
	feared := c.loss
	switch err := c.judgeEnd(w); {
	case err == nil && c.failure != "" && c.isReplaced():
		c.failure = "" // the host has started again meanwhile
		c.loss = feared
		return nil
	case errors.Is(err, fs.ErrNotExist):
		now, err := record.List(c.Dir)
		if err == nil && len(now.Segments) > 0 && w != nil && w.Log == now.Segments[0].Log {
			c.failure = "its log has been cut short: its last segment has been deleted"
		}
	case err != nil && !isGone(err):
		return fmt.Errorf("host %d: %w", c.id, err)
	}
	if c.failure != "" || c.loss != nil {
		c.forgiveWriter(w)
	}
	return nil
}

// growthTime is how long a running host may take to finish a write.
const growthTime = 100 * time.Millisecond

// forgiveWriter takes back what was found at the end of a log, if its host turns out to be writing there.
func (c *cursor) forgiveWriter(before *record.Witness) {
	if before == nil {
		return
	}
	time.Sleep(growthTime)
	if now := c.witness(); now != nil && now.Place != before.Place {
		c.failure = ""
		c.loss = nil
	}
}

// isBeingDeleted reports whether a failure is of a host's folder that is losing its files, or has lost its whole log
// since the check began. That is a disk on its way out, and no damage.
func (r *run) isBeingDeleted(f *Failure) bool {
	h := r.hosts[slices.IndexFunc(r.hosts, func(h *host) bool { return h.id == f.Host })]
	if f.Layer != LayerLog || h.Dir == nil {
		return false
	}
	before, _ := fs.ReadDir(h.Dir, ".") // a folder that is gone has no files
	time.Sleep(growthTime)
	after, _ := fs.ReadDir(h.Dir, ".")
	folder, err := record.List(h.Dir)
	hasNoLog := isGone(err) || err == nil && len(folder.Numbers) == 0
	return len(after) < len(before) || hasNoLog && r.attempts == 0
}

// judgeEnd notes the failure or the loss at the end of the host's own log, given its witness, which may be nil.
func (c *cursor) judgeEnd(w *record.Witness) error {
	r := c.reader
	end, err := r.End()
	if err != nil {
		return err
	}
	isWitnessed := w != nil && w.Log == r.Segment.Log
	isBeyond := func(file record.CheckpointFile) bool { return file.Position > r.Place.Position }
	wasWhole := false
	if !isWitnessed && (end == record.Holed || r.Segment.Reused) {
		if wasWhole, err = r.WasWhole(c.part.folder, nil); err != nil {
			return err
		}
	}
	receipt := c.idleReceipt()
	if receipt != nil && receipt.Log != r.Segment.Log && c.checked.isPast(*receipt, r.Clock) {
		receipt = nil
	}
	c.loss = nil
	switch {
	case end == record.Damaged:
		c.failure = "its log is damaged at " + where(r)
	case end == record.Shortened:
		c.failure = "its log has been cut short: it breaks off at " + where(r)
	case w != nil && !isWitnessed:
		c.failure = "its log is not the one that it last wrote, as its witness shows"
	case isWitnessed && w.Place.Position > r.Place.Position:
		c.failure = fmt.Sprintf("its log ends at %s, but its witness shows that %d more bytes were written",
			where(r), w.Place.Position-r.Place.Position)
	case isWitnessed && w.Place.Position == r.Place.Position && w.Place != r.Place:
		c.failure = "its log has been rewritten: its last checksum is not the one in its witness"
	case slices.ContainsFunc(c.part.folder.Checkpoints, isBeyond):
		c.failure = "its log ends at " + where(r) + ", before one of its checkpoints"
	case wasWhole:
		c.failure = "its log is damaged at " + where(r) + ", which a later block shows to have been flushed"
	case receipt != nil && receipt.IsBeyond(r):
		e := c.part.before
		e.flushed = receipt.Clock
		c.loss = c.part.lossWith(e, r.Place, r.Clock, behindReceipt, true)
	case end == record.Holed && (!isWitnessed || w.Place != r.Place): // a kill in a long write may leave zeros, with bytes after them
		c.loss = c.part.lossAfter(r.Place, r.Clock, nil, holedEnd)
		c.loss.Damaged = c.loss.Damaged || isWitnessed // no power cut did that
	case end == record.Open && !isWitnessed:
		c.loss = c.part.lossAfter(r.Place, r.Clock, nil, noWitness)
	case c.part.goesBack(r.Place):
		c.loss = c.part.lossAfter(r.Place, r.Clock, nil, wentBack)
	}
	return nil
}
