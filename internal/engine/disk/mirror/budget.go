package mirror

import (
	"slices"

	"instep/internal/engine/disk/record"
)

// While a machine's copies are beyond their budget, each takes only its part of that ahead of the check. One that the
// check waits for must never pause, since nothing would be released then.

// aheadTime is by how many microseconds a copy may end after the last cut, although the check waits for it.
const aheadTime = 500_000

// Allow sets the copier's part of the machine's budget, and says how short of disk the copies are.
func (c *Copier) Allow(bytes int64, pressure Pressure) {
	c.allowance.Store(bytes)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pressure = pressure
}

// Pass notes the last cut of the check that reads this copy. That may need what follows before it can judge what came before.
func (c *Copier) Pass(cut uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.passed = max(c.passed, cut)
}

// mayFetch is the size of the checkpoints that may be on their way. Size counts them only once they are whole.
func (c *Copier) mayFetch() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.receiving == nil {
		return 0
	}
	return c.grant.State
}

// isRationed reports whether the allowance counts. The caller holds the mutex, as for all that follow.
func (c *Copier) isRationed() bool {
	return c.pressure >= Short && !c.Unchecked && c.allowance.Load() > 0
}

func (c *Copier) isAhead(p *stored) bool { return p.status.End.Clock > c.passed+aheadTime }

// hasBacklogBefore reports whether a part must wait for room, since the check has yet to get through an earlier one.
func (c *Copier) hasBacklogBefore(p *stored) bool {
	return c.isRationed() && slices.ContainsFunc(c.parts[max(c.firstWith(c.released), 0):], func(earlier *stored) bool {
		isDropped := earlier.status.State == Dropped || earlier.status.Ending == Dropped
		return earlier != p && isDropped && c.isAhead(earlier)
	})
}

// isBeyondBudget reports whether the part that is being received must wait for a check that has come to a pin.
func (c *Copier) isBeyondBudget(p *stored, pin int64) bool {
	if !c.isRationed() {
		return false
	}
	for _, slot := range c.Slots { // no check starts before the log has reached each node's first base
		pin = max(pin, record.Base(p.folder.CheckpointsOf(slot), p.start(), 0))
	}
	for _, base := range p.bases { // those that are on their way
		pin = max(pin, base.Position)
	}
	// A copy that is to begin again stores nothing more, and its stream ends only by being read.
	return c.hasBacklogBefore(p) || !c.afresh && c.isAhead(p) && p.status.End.Position-pin > c.allowance.Load()
}

// shedDropped deletes what has been checked of the parts after which a gap comes anyway.
func (c *Copier) shedDropped() {
	for _, p := range c.parts {
		if pin := c.pinIn(p); c.isRationed() && p.status.State == Dropped && c.reading != c.firstPin {
			p.trim(pin-record.Overlap, func(file record.CheckpointFile) bool { return file.Position >= pin })
		}
	}
}
