package redis

import "slices"

// When a connection breaks, go-redis and redis-py send a whole pipeline again. A write with an id then only repeats its reply,
// but a read runs anew, and sees the writes that were behind it. So where strict_writes guards against such a client's
// resends, it gets no write behind its pipeline's read of a slot that the write touches.
// An earlier attempt may have come without that read, so the refusal denies none.

const errReread = "ERR this client's library may resend a pipeline in a failover, and an earlier read in it would then see this write: " +
	"send them in separate pipelines, or connect through instep proxy"

// resendsPipelines reports whether the client is such a one. Unless it pipelines automatically, what is under way is one caller's.
func (c *conn) resendsPipelines() bool {
	return c.router.isStrict() && !c.neverResends && c.isOneOf("go-redis", "redis-py")
}

// unansweredReads gives the slots of the reads with keys whose replies are owed.
func (c *conn) unansweredReads(yield func(slot int) bool) {
	for i := range c.owed {
		if e := c.entry(c.first + uint32(i)); e.lane != nil && !e.form.writes && e.form.groups == "" && !yield(int(e.slot)) {
			return
		}
	}
}

// keepReads is called once some bytes have been taken. If others are left, the pipeline goes on, and its reads may be answered first.
func (c *conn) keepReads() {
	if c.partial == 0 {
		c.readSlots = nil
		return
	} else if !c.resendsPipelines() {
		return
	} else if c.readSlots == nil {
		c.readSlots = map[int]bool{}
	}
	for slot := range c.unansweredReads {
		c.readSlots[slot] = true
	}
}

// mayFollowRead reports whether a command needs to be looked at for that.
func (c *conn) mayFollowRead(f *form) bool {
	return f.writes && c.owed+len(c.readSlots) > 0 && c.resendsPipelines()
}

// followsItsRead reports whether a request is such a write.
func (c *conn) followsItsRead(q *request) bool {
	if !c.mayFollowRead(q.form) {
		return false
	}
	slots := append(make([]int, 0, 4), q.slot)
	if q.form.hasAnyKey() {
		for key := range q.allKeys {
			slots = append(slots, Slot(key))
		}
	}
	for slot := range c.unansweredReads {
		if slices.Contains(slots, slot) {
			return true
		}
	}
	return slices.ContainsFunc(slots, func(slot int) bool { return c.readSlots[slot] })
}
