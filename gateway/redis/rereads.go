package redis

import "slices"

// When a connection breaks, go-redis and redis-py send a whole pipeline again. A write with an id then only repeats its reply,
// but a read runs anew, and sees the writes that were behind it. So where strict_writes guards against such a client's
// resends, it gets no write behind an unanswered read of a slot that the write touches.

const errReread = "ERR this client's library may resend a pipeline in a failover, and an earlier read in it would then see this write: " +
	"wait for the read's reply, or connect through instep proxy"

// resendsPipelines reports whether the client is such a one. Its callers do not share a connection, so what is under way is one pipeline.
func (c *conn) resendsPipelines() bool {
	return c.router.isStrict() && !c.neverResends && c.isOneOf("go-redis", "redis-py")
}

// followsItsRead reports whether a request is such a write.
func (c *conn) followsItsRead(q *request) bool {
	if c.owed == 0 || !q.form.writes || !c.resendsPipelines() {
		return false
	}
	slots := append(make([]int, 0, 4), q.slot)
	if q.form.hasAnyKey() {
		for key := range q.allKeys {
			slots = append(slots, Slot(key))
		}
	}
	for i := range c.owed {
		if e := c.entry(c.first + uint32(i)); e.lane != nil && !e.form.writes && e.form.groups == "" && slices.Contains(slots, int(e.slot)) {
			return true
		}
	}
	return false
}
