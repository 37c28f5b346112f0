package proxy

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// redis-py may have been given a timeout that a long pipeline outlasts. The proxy cannot know that, so it does not cut the pipeline short.
// But the library then sends all of it again, on a new connection, and may leave the old one open meanwhile.
// So a connection whose first write is that of such a pipeline is taken for its resend, if it sends much at once.
// The library may send that write by itself. So in a resend the proxy waits a moment for what follows, and a write that it
// has answered just before a long pipeline counts as another first write of that.

// repacksWithin is how soon it resends a long pipeline that was cut. It first reads the replies that it has, and encodes it again.
const repacksWithin = time.Minute

// attempt is a client's part in that.
type attempt struct {
	resendsAnew bool // its library is such a one
	openedAt    time.Duration
	inSight     int           // the bytes of its present piece and the one before
	looksUntil  time.Duration // how long its first write waits for more bytes, or 0
	loneWrite   uint32        // the first write of a short piece that the present pipeline may have begun with, or 0
}

// awaitsReplies reports whether the client's pipeline surely goes on. Its library reads all replies before it sends the next.
func (c *client) awaitsReplies() bool {
	return c.resendsAnew && (len(c.owed) > 0 || c.stream.Queued() > 0)
}

// keepLoneWrite notes that bytes have come which seem to begin a pipeline. Only a pause shows that they do.
func (c *client) keepLoneWrite() {
	if c.proxy.lookedAt >= c.heard+stopQuiet {
		c.loneWrite = 0
	} else if c.piece < shortPiece {
		c.loneWrite = c.firstWrite
	}
}

// firstWrites gives the hashes of those that the client's pipeline may have begun with.
func (c *client) firstWrites() []uint32 {
	return slices.DeleteFunc([]uint32{c.firstWrite, c.loneWrite}, func(hash uint32) bool { return hash == 0 })
}

// isUnfinished reports whether the client is in a long pipeline with a write, which a timeout of its own may end.
func (c *client) isUnfinished(now time.Duration) bool {
	return c.resendsAnew && cmp.Or(c.firstWrite, c.loneWrite) != 0 && now >= c.beganAt+c.proxy.Timeout/2 && c.isLong(now) &&
		(!c.isAtRest() || c.stream.Queued() > 0)
}

// hangUp notes that the client sends no more.
func (c *client) hangUp() {
	now := c.proxy.net.Now()
	if c.suspectIfLate(now); c.isUnfinished(now) {
		for _, hash := range c.firstWrites() {
			c.proxy.noteCut(hash)
		}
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
			firstWrites = append(firstWrites, c.firstWrites()...)
		}
	}
	recorded := p.recent.firstWrites[:]
	clear(recorded[copy(recorded, slices.AppendSeq(firstWrites, maps.Keys(p.cutUntil))):])
}

// repeatsOverdue reports whether a write is the first of the client's connection, and that of a pipeline which may be resent.
func (c *client) repeatsOverdue(hash uint32) bool {
	p := c.proxy
	return c.wroteAt == 0 && c.resendsAnew && (p.cutUntil[hash|1] != 0 || slices.ContainsFunc(p.overdue, func(other *client) bool {
		return (other.firstWrite == hash|1 || other.loneWrite == hash|1) && c.openedAt >= other.beganAt+p.Timeout/2
	}))
}

// awaitsSequel reports whether it is too early to tell if a command begins a resend.
func (c *client) awaitsSequel(e effect, args [][]byte) bool {
	if c.wroteAt != 0 || !c.isKnown || !e.mayDouble() || c.inSight >= shortPiece || !c.repeatsOverdue(hashOf(args)) {
		return false
	}
	c.looksUntil = cmp.Or(c.looksUntil, c.heard+stopQuiet)
	return c.proxy.lookedAt < c.looksUntil
}

// tickSequel has the connection deliver a write again, once that has waited in vain.
func (c *client) tickSequel() {
	if c.looksUntil != 0 && c.wroteAt == 0 && c.proxy.lookedAt >= c.looksUntil && !c.isClosed {
		c.isPaused = true // until it advances
		c.stream.Pause(true)
	}
}
