package proxy

import (
	"maps"
	"slices"
	"time"
)

// redis-py may have been given a timeout that a long pipeline outlasts. The proxy cannot know that, so it does not cut the pipeline short.
// But the library then sends all of it again, on a new connection, and may leave the old one open meanwhile.
// So a connection whose first write is that of such a pipeline is taken for its resend.

// repacksWithin is how soon it resends a long pipeline that was cut. It first reads the replies that it has, and encodes it again.
const repacksWithin = time.Minute

// attempt is a client's part in that.
type attempt struct {
	resendsAnew bool // its library is such a one
	openedAt    time.Duration
}

// isUnfinished reports whether the client is in a long pipeline with a write, which a timeout of its own may end.
func (c *client) isUnfinished(now time.Duration) bool {
	return c.resendsAnew && c.firstWrite != 0 && now >= c.beganAt+c.proxy.Timeout/2 && c.isLong(now) &&
		(!c.isAtRest() || c.stream.Queued() > 0)
}

// hangUp notes that the client sends no more.
func (c *client) hangUp() {
	if c.isUnfinished(c.proxy.net.Now()) {
		c.proxy.noteCut(c.firstWrite)
	}
}

// noteCut expects the resend of the pipeline with this first write.
func (p *proxy) noteCut(firstWrite uint32) {
	if p.cutUntil == nil {
		p.cutUntil = map[uint32]time.Duration{}
	}
	p.cutUntil[firstWrite] = p.net.Now() + repacksWithin
}

// listOverdue finds the pipelines that may be resent, and records their first writes for the next proxy.
func (p *proxy) listOverdue(now time.Duration) {
	maps.DeleteFunc(p.cutUntil, func(_ uint32, until time.Duration) bool { return now >= until })
	p.overdue = nil
	var firstWrites []uint32
	for _, c := range p.clients {
		if c.isUnfinished(now) {
			p.overdue = append(p.overdue, c)
			firstWrites = append(firstWrites, c.firstWrite)
		}
	}
	recorded := p.recent.firstWrites[:]
	clear(recorded[copy(recorded, slices.AppendSeq(firstWrites, maps.Keys(p.cutUntil))):])
}

// repeatsOverdue reports whether the first write of the client's connection may begin a resend.
func (c *client) repeatsOverdue() bool {
	p := c.proxy
	return c.resendsAnew && (p.cutUntil[c.firstWrite] != 0 || slices.ContainsFunc(p.overdue, func(other *client) bool {
		return other.firstWrite == c.firstWrite && c.openedAt >= other.beganAt+p.Timeout/2
	}))
}
