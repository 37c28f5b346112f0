package feed

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/disk/record"
)

// This file chooses the part that a cursor reads next, and where it starts there.

// list gives the parts that the cursor has not finished, oldest first. The host's own folder, if it is read, is the
// last.
func (c *cursor) list() (parts []*Part, err error) {
	var copies []Copy
	if c.Copies != nil {
		if copies, err = c.Copies(); err != nil {
			return nil, err
		}
	}
	for i, source := range copies {
		p, err := c.listCopy(source, i == len(copies)-1)
		if err != nil {
			return nil, err
		}
		if p != nil {
			parts = append(parts, p)
		}
	}
	if c.Dir == nil {
		return parts, nil
	}
	slices.SortStableFunc(parts, func(a, b *Part) int { return cmp.Compare(a.reached(), b.reached()) })
	hasWitness := c.witness() != nil
	own, err := ListPart(c.recording, c.id, Copy{Dir: c.Dir})
	if err != nil {
		return nil, err
	}
	own.refuseHeadless(hasWitness)
	for _, source := range copies {
		if status, err := source.Status(); err == nil { // one that cannot be read shows nothing
			own.copies = append(own.copies, status)
		}
	}
	return append(parts, own), nil
}

// listCopy gives nil for a copy that is gone, or that the cursor has finished.
func (c *cursor) listCopy(source Copy, isLast bool) (*Part, error) {
	status, err := source.Status()
	isDamaged := errors.Is(err, record.ErrDamaged)
	end, isFinished := c.finished[source.Name]
	switch {
	case IsGone(err) || isFinished && status.End.Position <= end:
		return nil, nil
	case err != nil && !isDamaged:
		return nil, err
	}
	p, err := ListPart(c.recording, c.id, source)
	if err != nil {
		return nil, err
	}
	p.listed = status
	if isDamaged && isLast && c.Dir == nil {
		p.listed = mirror.Status{State: mirror.Behind, Lacking: true} // its keeper is about to write it again
	} else if isDamaged || status.Rank < 0 {
		p.listed = p.measure(status.WasLive)
		p.Status = func() (mirror.Status, error) { return p.listed, nil }
	}
	return p, nil
}

// next chooses the part to read. It gives nil if there is none.
func (c *cursor) next() (*Part, error) {
	parts, err := c.list()
	if err != nil {
		return nil, err
	}
	for _, p := range parts[:c.firstNeeded(parts, cmp.Or(c.held, c.checked.Last()))] {
		c.finished[p.Name] = math.MaxInt64
	}
	for _, p := range parts[:c.firstNeeded(parts, c.checked.Last())] {
		c.noteOverlooked(p.listed)
	}
	for i, p := range parts {
		last := parts[len(parts)-1]
		switch {
		case p.IsOwn():
			return p, nil
		case c.finished[p.Name] == math.MaxInt64:
		case p.IsEmpty() && p.refusal == "" && c.isOver(p.listed), i < len(parts)-1 && c.lacksVersion(p), c.hasOvertaken(p):
			c.finish(p, p.listed)
		case !last.IsOwn() || last.IsEmpty() || p.IsEmpty():
			return p, nil
		case !c.isRedundant(p, last) || last.wasAway(p, parts[i+1:]):
			return c.leadIn(p, last), nil
		}
	}
	return nil, nil
}

// noteOverlooked follows the passing over of a copy that ends before the marks. Its keeper may have heard from the
// host on a branch of which the check that made the marks never learnt.
func (c *cursor) noteOverlooked(s mirror.Status) {
	isSeen := slices.ContainsFunc(c.checked, func(p Place) bool { return p.Branch == s.HeardBranch })
	if len(c.checked) > 0 && c.checked[0].Clock < s.Heard && s.Heard < c.marked && !isSeen {
		c.overlooked = &Loss{Severity: Severity{Extent: Unbounded}, Reason: unseenLog, Clock: s.Heard}
	}
}

// hasOvertaken reports whether the replay has gone beyond all that a copy knows of. The cursor never goes back to such
// a one, since boots are numbered in the order of their replay. A keeper's own parts come in the order of their ranks.
func (c *cursor) hasOvertaken(p *Part) bool {
	reached := p.reached()
	if c.part != nil && c.part.IsOwn() {
		reached = p.listed.End.Clock // what it has only heard of ranks it among the copies, which have had their turn
	}
	return c.Dir != nil && p.refusal == "" && reached < c.replayed.Last().Clock
}

// firstNeeded is the index of the part at which a follower that has read nothing begins, to go on from a place.
// A fork has the past of the part before it, so that is the first which goes as far as the place.
func (c *cursor) firstNeeded(parts []*Part, from Place) int {
	if c.part != nil || !c.follows {
		return 0
	}
	for i, p := range parts {
		if i == len(parts)-1 || !c.skips && p.reached() >= from.Clock {
			return i
		}
	}
	return 0
}

// isRedundant reports whether a copy adds nothing to its host's own log.
func (c *cursor) isRedundant(p, own *Part) bool {
	isOlder := p.First().Log == own.First().Log && p.listed.End.Position < own.First().Start.Position
	heardOfMore := p.listed.Heard > p.listed.End.Clock && own.leavesBefore(p.listed.HeardBranch, p.listed.HeardFlushed)
	if !isOlder && (heardOfMore || !own.contains(p)) {
		return false
	}
	// An older copy may end in a fork, unless a check has gone beyond it.
	if isOlder && p.listed.Rank > 0 && p.listed.End.Clock > c.checked.Last().Clock {
		return false
	}
	// The copy may still have what its host had to delete before it was checked.
	trial := *own
	trial.chooseBases(c.slots, 0)
	trusted := c.checked.reach(own.Folder)
	hasHole := slices.ContainsFunc(c.slots, func(slot int) bool {
		return trial.Bases[slot] < 0 || trial.Bases[slot] > trusted
	})
	return !hasHole || p.First().Start.Position >= own.First().Start.Position || !c.canStartIn(p)
}

// canStartIn reports whether a part has a starting state for each node.
func (c *cursor) canStartIn(p *Part) bool {
	return !slices.ContainsFunc(c.slots, func(slot int) bool {
		return record.Base(p.Folder.CheckpointsOf(slot), p.Spans[0].position, 0) < 0
	})
}

// leadIn gives the host's own log up to where a copy forks from it, if that has earlier events which the check needs.
// Otherwise it gives the copy.
func (c *cursor) leadIn(p, own *Part) *Part {
	start := p.First().Start.Position
	end := Place{Log: p.First().Log, Branch: p.First().BranchID(), Place: p.listed.End.Place, Clock: p.listed.End.Clock}
	fork := History{end}.reach(own.Folder)
	done := c.replayed.reach(own.Folder)
	if c.follows {
		done = c.checked.reach(own.Folder)
	}
	if start <= max(own.First().Start.Position, done) || fork <= done || c.ledIn == p.Name {
		return p
	}
	c.ledIn = p.Name
	own.until = fork
	return own
}

// enter plans how to go into a part, and gives its reader. That is nil if the part cannot be started yet.
func (c *cursor) enter(p *Part) *record.Reader {
	p.Repeated = c.replayed.reach(p.Folder)
	p.Trusted = c.checked.reach(p.Folder)
	// An earlier check has gone beyond this copy, so its marks have a gap for whatever it did not see of that.
	if !p.IsOwn() && c.isOver(p.listed) && p.listed.End.Clock < c.marked {
		p.Trusted = max(p.Trusted, p.listed.End.Position)
	}
	p.before = c.ending
	p.before.last = c.checked.Last()
	var lost []int // the slots whose states damage has taken, at the place that has been reached or later
	for _, slot := range c.slots {
		if at := p.LostAt(slot, p.Trusted); at > 0 && at >= c.at.Position {
			lost = append(lost, slot)
		}
	}
	if c.hasStates && c.isKnown && lost == nil {
		if r := p.seek(c.at); r != nil {
			p.Continues = true
			return r
		}
	}
	p.chooseBases(c.slots, c.pinFor(p))
	state, hasBoot := p.firstBoot()
	p.blank = hasBoot && state != record.Founded
	switch {
	case p.listed.State.Ended():
	case c.Dir == nil && (p.listed.Lacking || slices.Contains(p.Bases, -1)):
		return nil
	case c.Dir == nil && slices.Max(p.Bases) > p.listed.End.Position:
		return nil // only the log up to a base shows which branch that is on
	case c.follows && slices.ContainsFunc(lost, func(slot int) bool { return p.Bases[slot] < 0 }):
		return nil // a host saves such a node as it starts, so its checkpoint is about to come
	case p.First().Start.Position == 0 && !hasBoot && c.isBeginning(p):
		return nil
	}
	return p.Folder.Read(p.Start)
}

// pinFor is the position from which the nodes start in a part, as record.Base takes it.
func (c *cursor) pinFor(p *Part) int64 {
	if checkpoints := p.Folder.Checkpoints; c.skips && len(checkpoints) > 0 {
		last := checkpoints[len(checkpoints)-1]
		c.floor = mirror.Pin{Branch: p.Last().BranchID(), Position: last.Position + record.Overlap}
	}
	pin := int64(0)
	if c.follows {
		pin = p.Trusted
	}
	if c.held.Branch != 0 {
		pin = min(pin, History{c.held}.reach(p.Folder))
	}
	if c.follows && c.floor.Position > pin && p.hasBranch(c.floor.Branch, 0) {
		p.Floor = c.floor
		pin = c.floor.Position
	}
	if p.Repeated > 0 {
		pin = max(pin, p.Repeated+record.Overlap) // the check has seen the messages that were on their way
	}
	return pin
}

// isBeginning reports whether a log that has no event to read is one whose host has yet to write its first.
func (c *cursor) isBeginning(p *Part) bool {
	if !p.IsOwn() {
		return p.listed.End.Clock == 0
	}
	w := c.witness()
	return w != nil && w.Log == p.First().Log && w.Place.Position <= p.measure(false).End.Position
}
