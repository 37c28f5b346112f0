package proxy

import (
	"slices"
	"time"
)

// redis-py may have been given a timeout that a long pipeline outlasts. The proxy cannot know that, so it does not cut the pipeline short.
// But the library then sends all of it again, on a new connection, and may leave the old one open meanwhile.
// So a connection whose first write is that of such a pipeline is taken for its resend.

// attempt is a client's part in that.
type attempt struct {
	resendsAnew bool // its library is such a one
	openedAt    time.Duration
	isOverdue   bool          // it is in the proxy's list of that name
	leftAt      time.Duration // when it hung up with its pipeline unfinished, or 0
}

// isUnfinished reports whether the client is in a long pipeline with a write, which a timeout of its own may end.
func (c *client) isUnfinished(now time.Duration) bool {
	return c.resendsAnew && c.firstWrite != 0 && now >= c.beganAt+c.proxy.Timeout/2 && c.isLong(now) &&
		(!c.isAtRest() || c.stream.Queued() > 0)
}

// hangUp notes that the client sends no more.
func (c *client) hangUp() {
	if now := c.proxy.net.Now(); c.leftAt == 0 && c.isUnfinished(now) {
		c.leftAt = now
	}
}

// listOverdue keeps the clients whose pipelines may be resent, also some that have gone.
func (p *proxy) listOverdue(now time.Duration) {
	mayResend := func(c *client) bool {
		if c.leftAt != 0 {
			return now < c.leftAt+resendsWithin
		}
		return c.isUnfinished(now)
	}
	p.overdue = slices.DeleteFunc(p.overdue, func(c *client) bool {
		c.isOverdue = mayResend(c)
		return !c.isOverdue
	})
	for _, c := range p.clients {
		if !c.isOverdue && mayResend(c) {
			c.isOverdue = true
			p.overdue = append(p.overdue, c)
		}
	}
}

// repeatsOverdue reports whether the first write of the client's connection may begin a resend.
func (c *client) repeatsOverdue() bool {
	return c.resendsAnew && slices.ContainsFunc(c.proxy.overdue, func(other *client) bool {
		return other.firstWrite == c.firstWrite && c.openedAt >= other.beganAt+c.proxy.Timeout/2
	})
}
