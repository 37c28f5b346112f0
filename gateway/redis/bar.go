package redis

import (
	"strings"
	"time"

	"instep/internal/engine/clients/quota"
)

// A client resends what was redirected, so nothing that it sent behind that for the same group may run. A redirect
// therefore bars its lane, and no lapse of time lifts the bar: the protocol does not mark the end of a pipeline.
//
// At a node's address the client comes back on a new connection. A connection to a host's address goes on serving
// other groups, and may outlive the return of the lead. Its client is then sent back:
//
//   - A library gets ASK. Its ASKING shows that it has read the redirects and is resending, and opens a new lane.
//   - Any other connection is closed, and so is one whose commands keep coming on the barred lane. Some clients resend
//     a whole pipeline that breaks off, so the redirects are first held until the connection has fallen silent.
//   - A client that never falls silent is sent to the node's own address.
//
// Some clients edit their maps by MOVED. One that names the node would have them scan its group twice, and one that
// names the address that gave it makes them take that for a replica, and not scan it. ASK leaves a map alone. A client that
// has named no library may not know ASK, so it goes by way of another node where it can.
//
// The durations only choose among these ways, each of which keeps the order.
const (
	sendBackGrace = 100 * time.Millisecond // for a client to heed the first redirect
	drainQuiet    = 100 * time.Millisecond // the silence that is waited for
	drainHold     = time.Second            // how long it is waited for, once in each period of patience
)

// bar is a lane's part in redirects.
type bar struct {
	barred   bool  // a request was redirected, so the node gets no more
	barredAt int64 // if not 0, the node runs no request after this one
	// final says that the client was resending when the lane was barred, so its next ASKING may be older than the bar.
	final    bool
	asksAt   int64 // the node's count of ASKs when the lane was barred
	replaced bool  // the connection has a newer lane to the node
	resent   int64 // the last request that came behind ASKING
	// Of the requests up to settled, lastRun is the last that the node may have run.
	settled, lastRun int64

	holdAfter time.Duration // the redirects of later requests are held; 0 until the client is first sent back
}

// refuseFrom bars a lane whose node has redirected request seq.
func (l *lane) refuseFrom(seq int64) {
	if c := l.conn; !c.asksApart() && (seq <= l.resent || !l.barred && c.asks > 0) {
		l.final = true
	}
	if !l.barred {
		l.asksAt = l.g.asks
	}
	l.barred = true
	l.conn.barred = true
}

// overtaken reports whether a request behind the lane's first, which was refused, may have run.
// A design need not refuse those that it already had, so that is not known until it has answered them.
func (l *lane) overtaken() (overtaken, known bool) {
	last := l.first + int64(l.owed) - 1
	if l.barredAt != 0 {
		last = min(last, l.barredAt)
	}
	for l.settled = max(l.settled, l.first); l.settled < last; l.settled++ {
		e := l.entry(l.settled + 1)
		if e.state == waiting && l.g.mayAnswer(e) {
			return false, false
		}
		if e.state != refused {
			l.lastRun = l.settled + 1
		}
	}
	return l.lastRun > l.first, true
}

// asksApart reports whether the client is node-redis 4. That sends other commands between ASKING and the one that it
// resends, but never sends ASKING within a pipeline. It gives the version of its package @redis/client, which is 1.
func (c *conn) asksApart() bool {
	return strings.HasPrefix(c.libName, "node-redis") && strings.HasPrefix(c.libVersion, "1.")
}

// asking lifts the bar for the next command or, if it comes apart, each bar for which the client has been sent back.
func (c *conn) asking(e *encoder, _ [][]byte) {
	e.ok()
	c.asks = max(c.asks-1, 0)
	if !c.asksApart() {
		c.isAsking = c.atHost && c.isLibrary // no other client is sent ASK
		return
	}
	for _, l := range c.lanes {
		if l != nil && l.holdAfter != 0 {
			l.lift()
		}
	}
}

// lift replaces a barred lane, unless its bar is final, or ASKING cannot be the answer to an ASK that is newer than
// the bar. A library may have got that on another connection. It gives the lane that takes the group's next request.
func (l *lane) lift() *lane {
	if !l.barred || l.final || l.asksAt == l.g.asks {
		return l
	}
	l.replaced = true
	if l.owed == 0 {
		l.close()
	}
	l.conn.lanes[l.g.ordinal] = nil
	return l.conn.laneTo(l.g)
}

// sendBack writes the redirect of a request at a host's address whose node leads again, unless that should wait.
func (l *lane) sendBack(e *entry, out *encoder) (written bool) {
	c := l.conn
	r := c.router
	now := r.net.Now()
	if c.isHeldUp() {
		c.heard = now
	}
	current := c.laneTo(l.g)
	mayAsk := c.isLibrary && !current.final
	if l.holdAfter == 0 && mayAsk {
		l.holdAfter = now + sendBackGrace
	}
	switch {
	case c.ending || l.replaced || e.arrived < l.holdAfter:
	case now >= c.heard+drainQuiet && c.partial == 0:
		c.end()
	case now >= e.arrived+drainHold:
		l.holdAfter = now + patience
	default:
		return false
	}
	switch {
	case c.ending && !c.isLibrary && l.g.detour() != l.g.node.ID:
		c.moveTo(l.g.detour(), e.form, int(e.slot), out)
	case c.ending || mayAsk:
		c.asks++
		l.g.asks++
		current.final = l.replaced && current.barred && !c.asksApart()
		out.redirect("ASK", int(e.slot), c.self().addr)
	default:
		out.redirect("ASK", int(e.slot), r.front(l.g.node.ID, false).addr)
	}
	return true
}

// returnToNode writes the redirect of a request at a node's address whose client should come back to that node.
func (c *conn) returnToNode(e *entry, out *encoder) {
	via := c.g.detour()
	if via == c.g.node.ID || c.isLibrary && e.form.groups == "" {
		out.redirect("ASK", int(e.slot), c.self().addr)
		return
	}
	out.redirect("MOVED", int(e.slot), c.router.front(via, false).addr)
}

// detour is a node that will send a client on to this one: another of its group that runs, if there is one.
// The former leader comes last, since it may have failed unnoticed.
func (g *Gateway) detour() int {
	o := g.router.outage()
	nodes := g.router.cluster.Group(g.node.Group)
	for i := range nodes {
		n := nodes[(g.followed+1+i)%len(nodes)]
		if n.ID != g.node.ID && !o.dead(n.ID) {
			return n.ID
		}
	}
	return g.node.ID
}

// isHeldUp reports whether commands that the client sent long ago may be unread, or its replies.
func (c *conn) isHeldUp() bool {
	return c.isPaused || c.place.inLine || c.stream.Queued() > quota.Small
}
