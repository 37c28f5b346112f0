package redis

import (
	"time"

	"instep/internal/engine/clients/quota"
)

// A client resends what was redirected, so nothing that it sent behind that for the same group may run. A redirect therefore
// bars its lane. At a node's address that is for good, and the client comes back on a new connection. At a host's address
// the connection goes on serving other groups, so the lane is replaced, once the client can have nothing more on its way:
//
//   - The lane has had no command for barredIdle.
//   - Or its node leads again, and with the redirects held back, the whole connection has fallen silent for drainQuiet.
//
// A client that never falls silent is sent to the node's own address after drainHold, and its lane stays barred.
const (
	drainQuiet = 100 * time.Millisecond
	drainHold  = time.Second
)

// lane is the part of a connection that goes to one group. The node sees it as a connection of its own.
type lane struct {
	conn *conn
	g    *Gateway
	id   int64
	// places has, by sequence number, where each request from first on is in the connection's ring. It is a power of two long.
	// A connection's only lane needs none.
	places []uint32
	first  int64
	owed   int

	barred    bool          // a request was redirected, so the node gets no more
	barredAt  int64         // if not 0, the node runs no request after this one
	refusedAt time.Duration // when a request was last redirected
	drained   bool          // the client was silent while its redirects were held
	streams   bool          // it was not
}

func (l *lane) open(c *conn, g *Gateway) {
	g.lastLane++
	*l = lane{conn: c, g: g, id: g.lastLane, first: 1, barred: g.stopping}
	g.lanes[l.id] = l
}

// close tells the node, if it may have heard of the lane.
func (l *lane) close() {
	if l.first+int64(l.owed) > 1 && !l.g.stopping {
		l.g.closed = append(l.g.closed, l.id)
	}
	delete(l.g.lanes, l.id)
	l.owed = 0
}

// laneTo gives the connection's lane to a node, and opens it if need be.
func (c *conn) laneTo(g *Gateway) *lane {
	if !c.atHost {
		return &c.own
	}
	if g.ordinal >= len(c.lanes) {
		c.lanes = append(c.lanes, make([]*lane, c.router.opened-len(c.lanes))...)
	}
	if c.lanes[g.ordinal] == nil {
		c.lanes[g.ordinal] = new(lane)
		c.lanes[g.ordinal].open(c, g)
	}
	return c.lanes[g.ordinal]
}

// add gives the request at a place of the connection's ring its sequence number.
func (l *lane) add(place uint32) (seq int64) {
	seq = l.first + int64(l.owed)
	if l.conn.atHost {
		if l.owed == len(l.places) {
			l.places = grown(l.places, uint32(l.first), l.owed)
		}
		l.places[int(seq)&(len(l.places)-1)] = place
	}
	l.owed++
	return seq
}

// grown doubles a full ring, which has count items from first on.
func grown[T any](old []T, first uint32, count int) []T {
	ring := make([]T, max(1, 2*len(old)))
	for i := range count {
		at := int(first) + i
		ring[at&(len(ring)-1)] = old[at&(len(old)-1)]
	}
	return ring
}

// waiting gives the entry of a request that has no answer yet, or nil.
func (l *lane) waiting(seq int64) *entry {
	if l == nil || seq < l.first || seq >= l.first+int64(l.owed) {
		return nil
	}
	place := uint32(seq - 1)
	if l.places != nil {
		place = l.places[int(seq)&(len(l.places)-1)]
	}
	if e := l.conn.entry(place); e.state == waiting {
		return e
	}
	return nil
}

// drains reports whether the redirect of a request should wait for its client to fall silent. The lane's node leads.
func (l *lane) drains(arrived time.Duration) bool {
	c, now := l.conn, l.g.router.net.Now()
	if c.isHeldUp() {
		c.heard = now
	}
	switch {
	case l.streams || l.drained:
	case now >= c.heard+drainQuiet && c.partial == 0:
		l.drained = true
	case now >= arrived+drainHold:
		l.streams = true
	default:
		return true
	}
	return false
}

// isHeldUp reports whether commands that the client sent long ago may be unread, or its replies.
func (c *conn) isHeldUp() bool {
	return c.isPaused || c.place.inLine || c.stream.Queued() > quota.Small
}

// renew closes a lane of a host's connection, so that the next command for its group opens another.
func (l *lane) renew() {
	l.close()
	l.conn.lanes[l.g.ordinal] = nil
}

// renewIdleLanes renews those that are barred and idle, and reports whether any is still barred.
func (c *conn) renewIdleLanes() (barred bool) {
	now := c.router.net.Now()
	for _, l := range c.lanes {
		if l == nil || !l.barred {
			continue
		}
		if c.isHeldUp() {
			l.refusedAt = now
		}
		if l.owed == 0 && now > l.refusedAt+barredIdle {
			l.renew()
		} else {
			barred = true
		}
	}
	return barred
}
