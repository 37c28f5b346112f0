package redis

import (
	"cmp"
	"slices"
	"time"
)

// A node takes requests in the order of their arrival, so a small request waits for all the work ahead of it.
// The gateway keeps that short. Once a node has a window of work, connections wait in line for turns, and those that
// ask for least go first. A light connection goes by the line. Work is counted in bytes: see conn.cost and
// journal/one-client.md.
const (
	window = 4 << 20
	// Deep pipelines of small requests get up to 40% more from wideWindow. So a host has that once narrowFor has
	// passed without a client that is always light, which it would delay, or a costly request, which would gain nothing.
	wideWindow = 12 << 20
	narrowFor  = 5 * time.Second
	costly     = 64 << 10
	// turnBytes is the most work in a turn, unless one request alone is more.
	turnBytes = 256 << 10
	// A connection is light while at most lightBytes have come, and its work at the node is at most lightShare.
	lightBytes = 1 << 10
	lightShare = 8 << 10
)

// line is a gateway's connections that wait to send.
type line struct {
	conns    []*conn // by place.due
	clock    int64   // the work that one who always waited would have had, if all had equal shares
	promised int     // the work of the turns that have been given and not begun
	passed   int     // the work of light connections since the last turn, while others waited
}

// place is a connection's part in its gateway's line.
type place struct {
	line    *line // that it waits in, or has its turn from
	inLine  bool
	isLight bool
	due     int64 // the line's clock when it came, and the work of its turn
	turn    int   // that work, until the turn begins
	limit   int   // what conn.expected may reach during the turn
}

// load is the work that the node has, with the replies that it is likely to give.
func (g *Gateway) load() int { return g.pending + g.owed*g.replySize }

// busy reports whether connections must take turns.
func (g *Gateway) busy() bool { return g.load() >= g.router.window || len(g.line.conns) > 0 }

func (r *Router) narrow(now time.Duration) {
	r.window = window
	r.widenAt = now + narrowFor
}

// cost is the work of a request whose body has this size. A byte that is copied counts as one.
func (c *conn) cost(f *form, slot, keys, size int) int {
	keys = max(keys, 1)
	cost := size + keys*perRequest + f.work
	if r := c.router; r.largeSlots > 0 && f.large {
		cost += min(int(r.large[slot])*largeUnit*keys, maxInFlight)
	}
	return cost
}

// passes reports whether the connection may give a busy node a request of this cost now.
func (c *conn) passes(cost int) bool {
	expected := c.expected() + cost
	if expected <= c.place.limit {
		return true
	}
	if !c.place.isLight || expected > lightShare || c.g.pending >= maxPending {
		return false
	}
	if len(c.g.line.conns) > 0 {
		c.g.line.passed += cost
	}
	return true
}

// waitInLine pauses the connection until it has a turn for some requests of this cost.
func (c *conn) waitInLine(cost, requests int) {
	c.stream.Pause(true)
	if c.place.inLine {
		return
	}
	l := &c.g.line
	cost += c.replySize
	turn := max(cost, min(cost*requests, turnBytes))
	c.place = place{line: l, inLine: true, due: l.clock + int64(turn), turn: turn}
	at, _ := slices.BinarySearchFunc(l.conns, c.place.due, func(other *conn, due int64) int {
		return cmp.Or(cmp.Compare(other.place.due, due), -1)
	})
	l.conns = slices.Insert(l.conns, at, c)
	*c.g.ready = true
}

// beginTurn ends the promise of a turn. From here on, the connection's requests count for themselves.
func (c *conn) beginTurn() {
	if c.place.turn > 0 && !c.place.inLine {
		c.place.line.promised -= c.place.turn
		c.place.limit = c.expected() + c.place.turn
		c.place.turn = 0
	}
}

// advance gives turns to the first connections, as far as there is room. Light connections can fill the window
// by themselves, so a turn is also given once they have passed as much work as it has.
func (g *Gateway) advance() {
	l := &g.line
	for len(l.conns) > 0 {
		c := l.conns[0]
		if !c.gone && g.load()+l.promised >= g.router.window && l.passed < c.place.turn {
			return
		}
		waiting := len(l.conns)
		l.conns[0] = nil
		l.conns = l.conns[1:]
		if c.gone {
			continue
		}
		l.clock += int64(c.place.turn/waiting + 1)
		l.passed = max(l.passed-c.place.turn, 0)
		l.promised += c.place.turn
		c.place.inLine = false
		c.stream.Pause(false)
	}
	l.passed = 0
}
