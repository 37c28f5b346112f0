package proxy

import (
	"slices"
	"time"
)

// A stall of under the timeout makes no write suspect by itself. But it holds a reply past its deadline if the command has
// already waited, and the library may then give up. So if such a client hangs up soon after, its own last writes are suspect.

// leastStall is more than lies between two ticks of a proxy that runs.
const leastStall = 3 * tickEvery

// lateness is a client's part in that.
type lateness struct {
	// dueAt has the deadline of its oldest command at each of the last two ticks, or 0.
	// A reply that was written before the last may not have left yet.
	dueAt     [2]time.Duration
	lateUntil time.Duration // how long a hang-up may be due to a late reply
}

// noticeLateness looks whether the proxy has just stood still past a deadline of the client's.
// Deadlines are early by a tick at least. A long stall is for noticeStall.
func (c *client) noticeLateness(now time.Duration) {
	p := c.proxy
	isShort := now >= p.tickedAt+leastStall && now < p.tickedAt+tickEvery+p.Timeout
	if isShort && slices.ContainsFunc(c.dueAt[:], func(due time.Duration) bool { return due != 0 && now >= due+tickEvery }) {
		c.lateUntil = now + p.Timeout
	}
}

// tickLateness must be called before the tick's time is noted.
func (c *client) tickLateness(now time.Duration) {
	c.noticeLateness(now)
	if c.dueAt = [2]time.Duration{c.dueAt[1]}; len(c.owed) > 0 {
		c.dueAt[1] = c.deadlineOf(c.owed[0])
	}
}

// suspectIfLate expects the resends of a client that has hung up, if it may have given up on a late reply.
func (c *client) suspectIfLate(now time.Duration) {
	p := c.proxy
	if c.noticeLateness(now); p.lookedAt >= c.lateUntil || len(c.written) == 0 || p.recent == nil {
		return
	}
	if c.forgotAt != 0 && c.forgotAt+p.reach() >= c.mayResendFrom(now) {
		p.recent.suspectLast(p.reach())
	}
	for _, w := range c.written {
		p.recent.noteSuspect(w.hash, p.reach())
	}
	if p.suspectUntil == 0 { // one line in the log serves for all
		p.expectResends()
	}
	p.suspectUntil = max(p.suspectUntil, now+resendsWithin)
}
