package redis

import "time"

// The gateway learns that a slot has a large value only from one that passes through. Light connections go by the line,
// so thousands that read such a value at once would all be at the node before its first reply. Only a few connections
// therefore read one slot at a time, until a reply has come. The rest are then charged for what that showed.
// A rush may also be for many slots. So once a read has proved larger than it was charged for, new connections' reads take turns.
const (
	rushSize = 4
	// rushHold is the longest that the rest wait for it.
	rushHold = 250 * time.Millisecond
	// rushMemory is how long a reply counts.
	rushMemory = 2 * time.Second
)

// rushes is a host's count of the light connections that read each slot.
type rushes struct {
	readers []int32       // by slot: the lanes whose first request is such a read
	sized   map[int]sized // for the slots that have had rushSize of them
}

// sized is the time in which a slot's values count as having been seen.
type sized struct{ from, until time.Duration }

// isRushed reports whether one more read of a slot must wait.
func (r *Router) isRushed(slot int) bool {
	if r.readers[slot] < rushSize {
		return false
	}
	now := r.net.Now()
	if now >= r.sized[slot].until {
		r.sized[slot] = sized{now + rushHold, now + rushHold + rushMemory}
	}
	return now < r.sized[slot].from
}

// joinsRush reports whether a request is a read that must wait for others of its slot.
func (c *conn) joinsRush(g *Gateway, f *form, slot int) bool {
	return c.place.isLight && !f.writes && g.serves() && c.router.isRushed(slot)
}

// isSuspect reports whether a request is a new connection's read, and others have lately proved large.
func (c *conn) isSuspect(g *Gateway, f *form) bool {
	return c.given == 0 && !f.writes && c.heard < g.waryUntil
}

// beginRead counts the lane's only request.
func (l *lane) beginRead(slot int) {
	l.isReader = true
	l.readSlot = uint16(slot)
	l.conn.router.readers[slot]++
}

// endRead is called once that has left its node.
func (l *lane) endRead() {
	r, slot := l.conn.router, int(l.readSlot)
	if r.readers[slot] >= rushSize && l.g.serves() { // a redirect shows no size
		r.sized[slot] = sized{until: r.net.Now() + rushMemory}
	}
	r.readers[slot]--
	l.isReader = false
}
