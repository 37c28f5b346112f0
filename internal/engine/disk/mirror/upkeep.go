package mirror

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"slices"

	"instep/internal/engine/disk/record"
)

// Pressure says how short of disk a machine's copies are.
type Pressure int

// The pressures. At each, a copier gives up what it does at those before.
const (
	Roomy Pressure = iota
	// Tight: it keeps only what a check from the pin needs, and takes each checkpoint so that this is little.
	Tight
	// Short: it keeps only what the running check needs. The next one makes it fetch its bases again.
	// It pauses once it is ahead of that check by its part of the budget.
	Short
	// Full: it pauses.
	Full
)

const (
	// A copy that nobody checks takes a node's checkpoint once the log has grown by checkpointSpan times the state.
	checkpointSpan = 3
	// While there is room, a copy keeps 1/slackShare of the host's retention although it has been checked,
	// and ended parts that have been up to 1/endedShare. Those serve checks against other designs and invariants.
	slackShare, endedShare = 8, 2
	// A log that nobody checks is kept for 1/uncheckedShare of the retention.
	uncheckedShare = 4
	// A check starts up to leadStates times the state before its pin.
	leadStates = 4
)

// Upkeep deletes what no check needs, gets the bases and the digests that one would, and finds the place of a new part.
// The arguments are the Files of the host's machine, and those of the share's other keepers. One call runs at a time.
func (c *Copier) Upkeep(host fs.FS, keepers []fs.FS, pressure Pressure) error {
	c.mu.Lock()
	c.pressure = pressure
	err := errors.Join(c.linkStates(), c.trim())
	c.mu.Unlock()
	return errors.Join(err, c.fetchCheckpoints(DataOf(host, c.Host)), c.fetchDigests(host), c.settle(keepers))
}

// Paused reports whether the stream is not to be read for now, since the copy is far ahead of its check or has no room.
// The host keeps the rest meanwhile.
func (c *Copier) Paused() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.receiving
	pin := max(c.grant.Branches.position(c.released), c.grant.Pin, p.start())
	isFarAhead := !c.Unchecked && p.status.End.Position-pin > c.Lead+leadStates*c.grant.State
	if !isFarAhead && c.pressure < Full && !c.isBeyondBudget(p, pin) {
		return false
	}
	c.paused = true
	if p.status.State == Live {
		p.status.State = Behind
		_ = p.note(false) // the next write fails too
	}
	return true
}

// pinIn is the position of a part up to which nothing is needed but bases.
func (c *Copier) pinIn(p *stored) int64 {
	if c.Unchecked {
		return p.status.End.Position - min(c.Retain/uncheckedShare, cmp.Or(c.allowance.Load()/2, c.Retain))
	}
	// Until another machine has the check's report, a power cut here could take the check back to the released pin.
	held := branchesOf(p.folder.Segments)
	return min(held.position(c.reading), held.position(c.released))
}

// serves reports whether a check from a pin would read the part.
func (p *stored) serves(pin Pin) bool {
	position := branchesOf(p.folder.Segments).position(pin)
	return position > 0 && position-record.Overlap <= p.status.End.Position
}

// firstWith is the index of the first part that a check from a pin would read, or -1.
func (c *Copier) firstWith(pin Pin) int {
	return slices.IndexFunc(c.parts, func(p *stored) bool { return p.serves(pin) })
}

// hasBases reports whether a check from a pin can start in a part.
func (c *Copier) hasBases(p *stored, pin int64) bool {
	return !slices.ContainsFunc(c.Slots, func(slot int) bool {
		base := record.Base(p.folder.CheckpointsOf(slot), p.start(), pin)
		return base < 0 || base > max(pin-record.Overlap, 0)
	})
}

func (c *Copier) trim() error {
	spare := c.Retain / endedShare
	if c.pressure >= Tight {
		spare = 0
	}
	// A part may say what was lost after an earlier one, so none goes before the check has entered a later one.
	needed := min(c.firstWith(c.reading), c.firstWith(c.released))
	unwanted := map[*stored]bool{}
	for i, p := range slices.Backward(c.parts) {
		// Without a checker, the last lost part stays for a later check, unless the disk forces it out.
		isAbandoned := c.Unchecked && (i < len(c.parts)-2 || c.pressure >= Short)
		if p.status.State.Ended() && (isAbandoned || i < needed) {
			spare -= p.size()
			unwanted[p] = spare < 0
		}
	}
	c.removeParts(func(p *stored) bool { return unwanted[p] })
	c.shedDropped()
	if p := c.open(); p != nil && !p.filling {
		return c.trimOpen(p)
	}
	return nil
}

func (c *Copier) trimOpen(p *stored) error {
	pin := c.pinIn(p)
	if pin <= p.start() {
		return nil
	}
	// A check may still have to load its nodes from the bases, until its pin has moved, and is on the host's branch.
	isEntered := c.Unchecked || c.reading != c.firstPin && c.reading.Branch == p.status.HeardBranch
	sheds := c.pressure >= Short && isEntered
	if p.status.Lacking || sheds {
		p.status.Lacking = sheds || !c.hasBases(p, pin)
		if err := p.note(false); err != nil {
			return err
		}
	}
	checked := pin
	if c.pressure < Tight {
		pin = min(pin, p.status.End.Position-c.Retain/slackShare)
	}
	from := pin - record.Overlap
	bases, needed := map[int]int64{}, map[int]int64{} // with the slack, and without
	for _, slot := range c.Slots {
		needed[slot] = record.Base(p.folder.CheckpointsOf(slot), p.start(), checked)
		bases[slot] = pin
		if base := record.Base(p.folder.CheckpointsOf(slot), p.start(), pin); base >= 0 && !sheds {
			bases[slot] = base
			from = min(from, base-1) // the segment that ends at a base says which version that is of
		}
	}
	// A state has its whole group, so one in the slack would cost far more than the slow log of a single node.
	p.trim(from, func(file record.CheckpointFile) bool {
		isInSlack := bases[file.Slot] < file.Position && file.Position < needed[file.Slot]
		return file.Position >= bases[file.Slot] && (file.Saved == 0 || !isInSlack)
	})
	return nil
}

// Retire deletes the parts that the check has passed, on a machine that no longer streams the host.
func (c *Copier) Retire() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.removeParts(func(p *stored) bool {
		return p != c.receiving && !p.serves(c.reading) && c.judged > p.status.reach()
	})
}

// nextCheckpoint picks a checkpoint to fetch for the part that is being received, or reports that there is none.
func (c *Copier) nextCheckpoint() (p *stored, next Checkpoint, found bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p = c.receiving
	if p == nil || c.pressure == Full || c.hasBacklogBefore(p) {
		return nil, next, false
	}
	if len(p.bases) > 0 {
		return p, p.bases[0], true
	}
	for len(c.offered) > 0 && c.offered[0].Position <= p.status.End.Position {
		next = c.offered[0]
		c.offered = c.offered[1:]
		if c.needsAsBase(p, next) {
			return p, next, true
		}
		_, isDigested := p.sizes[DigestsName(next.CheckpointFile)]
		if _, isHeld := p.sizes[next.Name()]; !isHeld && !isDigested && !c.Unchecked && next.Position > p.start() {
			c.undigested = append(c.undigested, undigested{Checkpoint: next, part: p})
		}
	}
	return nil, next, false
}

// needsAsBase reports whether a part cannot do with the states that its checker saves.
func (c *Copier) needsAsBase(p *stored, file Checkpoint) bool {
	last := p.lastBase(file.Slot)
	switch {
	case file.Position <= last:
		return false
	case p.breaksBetween(last, file.Position) || c.pressure == Tight:
		return true
	}
	return c.Unchecked && c.pressure == Roomy && file.Position-last >= checkpointSpan*c.grant.State
}

// breaksBetween reports whether a node may follow from its next checkpoint alone, and not from its events,
// after a boot between two positions: its log was damaged, or its design has changed.
func (p *stored) breaksBetween(from, to int64) bool {
	for i, s := range p.folder.Segments {
		if s.Boot == nil || s.Start.Position < from || s.Start.Position >= to {
			continue
		}
		if s.Boot.Salvaged || s.Boot.Lost != nil || i > 0 && !record.SameSchema(s.Schema, p.folder.Segments[i-1].Schema) {
			return true
		}
	}
	return false
}

func (c *Copier) fetchCheckpoints(data fs.FS) error {
	for {
		p, next, found := c.nextCheckpoint()
		if !found {
			return nil
		}
		temporary, err := download(data, next.Name(), p.dir)
		if err := c.adopt(p, next, temporary, err); err != nil {
			return err
		}
	}
}

// endFilling lets checks start in a part that began afresh, once it has its bases and its first segment.
func (c *Copier) endFilling(p *stored) error {
	if !p.filling || c.afresh || len(p.bases) > 0 || len(p.folder.Segments) == 0 {
		return nil
	}
	p.filling = false
	p.status.Lacking = false
	return p.note(false)
}

// adopt gives a checkpoint its name in a part, given the outcome of its download.
func (c *Copier) adopt(p *stored, file Checkpoint, temporary string, err error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	isBase := slices.Contains(p.bases, file)
	switch {
	case p != c.open():
		_ = os.Remove(temporary) // if there is one
		return nil
	case errors.Is(err, fs.ErrNotExist) && !isBase:
		return nil // the host has a later one
	case errors.Is(err, fs.ErrNotExist):
		c.afresh = true
		return err
	case err != nil:
		return err
	}
	if err := os.Rename(temporary, p.path(file.Name())); err != nil {
		return err
	}
	p.bases = slices.DeleteFunc(slices.Clone(p.bases), func(base Checkpoint) bool { return base == file })
	p.addBase(file)
	return c.endFilling(p)
}
