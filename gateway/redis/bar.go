package redis

import (
	"hash/maphash"
	"strings"
	"time"

	"instep/gateway/respio"
	"instep/internal/engine/clients/quota"
)

// A client resends what was redirected, so nothing that it sent behind that for the same group may run. A redirect
// therefore bars its lane, and no lapse of time lifts the bar: the protocol does not mark the end of a pipeline.
//
// At a node's address the client comes back on a new connection. A connection to a host's address goes on serving
// other groups, and may outlive the return of the lead, as may any of node-redis 4. Its client is then sent back:
//
//   - A library gets ASK. If it sends ASKING and that very command, it has read the redirects, and gets a new lane.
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
	// final says that the client was resending when a request was redirected, so its next ASKING may be older than that.
	final    bool
	asksAt   int64           // the host's count of ASKs when the lane was barred, or its last request came
	asked    map[uint64]bool // the fingerprints of the first commands that got ASK
	replaced bool            // the connection has a newer lane to the node
	resent   int64           // the last request that came behind ASKING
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
		l.asksAt = l.conn.router.asks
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

// safeError gives the form in which the connection gets an error of the gateway's own.
//
// At a node's address, CLUSTERDOWN comes with a bar or for a group that is not served there. At a host's, other groups run the
// commands behind it, and go-redis, which need not give its name, would send those again too.
func (c *conn) safeError(text string) string {
	if c.atHost && strings.HasPrefix(text, noWay.code) && !c.resendsOnlyRefused() {
		return respio.ForCaller(text)
	}
	return text
}

// Bounds on the fingerprints that are kept. A command that is forgotten lifts no bar.
const (
	maxLaneAsks = 256
	maxHostAsks = 16 << 10
)

// askBook is the commands that ASK has lately sent back to a host's address.
type askBook struct {
	asks  int64            // how many there have been
	asked map[uint64]int64 // that count as of each one's last ASK, by fingerprint
}

var fingerprintSeed = maphash.MakeSeed()

func fingerprint(body string) uint64 { return maphash.String(fingerprintSeed, body) }

// noteAsk records that a request of the lane has been sent back.
func (l *lane) noteAsk(e *entry) {
	book := &l.conn.router.askBook
	if book.asked == nil || len(book.asked) >= maxHostAsks {
		book.asked = map[uint64]int64{}
	}
	book.asks++
	book.asked[e.fingerprint] = book.asks
	if l.asked == nil {
		l.asked = map[uint64]bool{}
	}
	if len(l.asked) < maxLaneAsks {
		l.asked[e.fingerprint] = true
	}
	l.conn.asks++
}

// asking lifts the bar for the next command or, if it comes apart, each bar for which the client has been sent back.
func (c *conn) asking(e *respio.Encoder, _ [][]byte) {
	if c.reloadsOnClose() && c.owed == 0 && (c.atStandIn || !c.g.serves()) {
		c.close()
		return
	}
	e.OK()
	c.asks = max(c.asks-1, 0)
	if !c.asksApart() {
		c.isAsking = c.atHost && c.isLibrary // no other client is sent ASK
		return
	}
	for _, l := range c.lanes {
		if l != nil && l.asked != nil && !l.final {
			l.lift()
		}
	}
}

// resend gives the lane that takes a command which came behind ASKING.
//
// That lifts a bar only if it cannot be in one pipeline with a request that the lane has redirected. So the lane must owe
// no redirect, and the command must have got ASK: on this lane, or since its last request on another, as a pool may have it.
func (l *lane) resend(fingerprint uint64) *lane {
	if !l.barred || l.final {
		return l
	}
	c := l.conn
	wasAsked := l.asked[fingerprint] || c.router.asked[fingerprint] > l.asksAt
	if wasAsked && (l.owed == 0 || c.interleaves()) {
		return l.lift()
	}
	if l.owed == 0 && c.hasFewTries() {
		delete(c.pins, l.g.node.Group) // it sends ASKING before all of a pipeline's commands for a group, or before none
	}
	l.final = true
	l.holdAfter = 0 // so that the connection is closed
	return l
}

// lift replaces a barred lane, and gives the new one.
func (l *lane) lift() *lane {
	delete(l.conn.pins, l.g.node.Group)
	l.replaced = true
	if l.owed == 0 {
		l.close()
	}
	l.conn.lanes[l.g.ordinal] = nil
	return l.conn.laneTo(l.g)
}

// wayBack is ASK for the address that the client is at.
func (c *conn) wayBack() way { return way{"ASK", c.self().addr} }

// sendBack gives the way of a request on one of a connection's lanes whose node leads again, unless that should wait.
func (l *lane) sendBack(e *entry) (to way, isDue bool) {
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
		return way{}, false
	}
	switch {
	case c.ending && !c.isLibrary && l.g.detour() != l.g.node.ID:
		return c.wayTo(l.g.detour()), true
	case c.ending && c.hasFewTries(): // its other connections to the host may be barred too
	case c.ending || mayAsk:
		current.final = l.replaced && current.barred && !c.asksApart()
		return c.wayBack(), true
	}
	return way{"ASK", r.front(l.g.node.ID, false).addr}, true
}

// returnToNode gives the way of a request at a node's address whose client should come back to that node.
func (c *conn) returnToNode(e *entry) way {
	via := c.g.detour()
	if via == c.g.node.ID || c.isLibrary && !c.diesAtAskAndClose() && e.form.groups == "" || c.reloadsOnClose() {
		return c.wayBack()
	}
	return way{"MOVED", c.router.front(via, false).addr}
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
