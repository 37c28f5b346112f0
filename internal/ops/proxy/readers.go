package proxy

import (
	"time"

	"instep/internal/engine/network/netio"
)

// This file sees to it that a client which is slow to read costs only itself, and loses no reply to a write.

// shedAfter is how long a client of a crowded proxy may leave much unread.
const shedAfter = time.Second

// backlog is a client's part in that.
type backlog struct {
	caughtUpAt time.Duration // when it last had little unread
	// excusedUntil is the earliest deadline of its requests that have not left. While it does not read, their time stands still.
	// See also excuseHeld.
	excusedUntil time.Duration
}

// isBehind reports whether the client must read before more of its requests leave.
func (c *client) isBehind() bool { return c.proxy.exceeds(c.stream.Queued(), maxUnread) }

// deadlineOf gives that of one of its requests. A client that has gone may have sent them again, and is not excused.
func (c *client) deadlineOf(q *request) time.Duration {
	if q.lane != nil || c.isClosed || c.proxy.isOutOfPatience() {
		return q.deadline
	}
	return max(q.deadline, c.excusedUntil)
}

// tickBacklog cuts off a client whose unread replies crowd the others, unless its library could then resend a write.
func (c *client) tickBacklog(now time.Duration) {
	p := c.proxy
	switch {
	case c.isClosed:
	case c.stream.Queued() <= maxUnread/crowding:
		c.caughtUpAt = now
	case p.isCrowded && now > c.caughtUpAt+shedAfter && c.needsUntil <= c.caughtUpAt && c.inLanes == 0:
		netio.Abort(c.stream)
		c.isClosed = true
		c.owed, c.forwarded = nil, 0
	case c.isBehind():
		c.excusedUntil = now + p.Timeout
	}
}

// measure learns from a reply what later ones may need.
func (c *client) measure(q *request, size int) {
	c.replySize = max(size, c.replySize-c.replySize>>3)
	if q.effect == reads || size >= largeSize {
		c.proxy.large[q.slot] = uint16(size / largeSize)
	}
}
