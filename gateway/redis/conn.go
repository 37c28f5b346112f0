package redis

import (
	"time"
	"unsafe"

	"instep/gateway/respio"
	"instep/internal/engine/clients/port"
	"instep/internal/engine/clients/quota"
	"instep/internal/engine/network/netio"
	"instep/internal/engine/prefetch"
)

// Bounds on one connection. At any of the first three it is not read for a while.
const (
	maxOwed = 4096 // requests without a reply
	// maxInFlight bounds the bytes of those requests, and of the replies that they are expected to get.
	maxInFlight = 8 << 20
	// maxUnread is large because many clients write a whole pipeline before they read.
	maxUnread = 32 << 20
	// Past dropUnread, large replies that were already under way are replaced by an error.
	dropUnread     = 128 << 20
	firstReplySize = 128 << 10
	// maxSaid is the work of the gateway's own replies after which a connection lets the others have the host.
	maxSaid = 32 << 10
	// smallRation is little enough that a part of a request of this size does not count against the host.
	smallRation = 4 << 10
)

const errBusy = "ERR the node is overloaded, and the command was not run"

// conn is one client's connection.
type conn struct {
	router *Router
	door   *door
	// g is the node whose bounds the connection waits for: at a host's address, that of its latest command.
	g      *Gateway
	own    lane    // at a node's address. It is a part of the connection, which spares each request some cache misses.
	lanes  []*lane // by Gateway.ordinal and with gaps
	stream netio.Conn
	seat   *quota.Seat
	place  place
	respio.Parser
	respio.Peer
	library

	ring      []entry  // the requests from first on; a power of two long
	firstRing [1]entry // for a client that does not pipeline
	first     uint32
	owed      int
	awaited   int           // those of them that a node has yet to answer
	pending   int           // the sizes of the entries
	stashed   int           // the lengths of their texts
	partial   int           // bytes of an incomplete request
	given     int64         // requests that a node has had
	replySize int           // of recent large replies, fading
	stretch   int           // bytes since it was last at rest
	pins      map[int]pin   // by group
	readSlots map[int]bool  // of a pipeline that has been taken in part; see keepReads
	holdFor   time.Duration // the reply to the gateway's own command that is being run waits this long
	rushed    int           // one more than the slot whose readers it last waited for, or 0
	asks      int           // ASKs that no ASKING has followed
	mapPlace  int64         // in its host's mapLine, or 0
	active    time.Duration
	heard     time.Duration // when bytes last came

	atHost        bool // its door is the host's
	hasLanes      bool // it uses lanes, and not own: a bar can be lifted, and does not end it
	atStandIn     bool // it came by its door's stand-in
	known         bool
	mayRestore    bool // it has also logged in as deploy.RestoreUser
	neverResends  bool // its client has said so
	byHost        bool // its client is given the hosts' addresses
	barred        bool // one of its lanes has been
	wasRedirected bool
	isAsking      bool // its last command was ASKING
	ending        bool // it is to be closed once its replies are out
	isWatched     bool // it is in its door's list of that name
	isPaused      bool // it is in a gateway's list of that name
	gone          bool
}

// Prefetch implements netio.Prefetcher. A busy host's turn touches more than its cache holds.
func (c *conn) Prefetch() { prefetch.Range(uintptr(unsafe.Pointer(c)), unsafe.Sizeof(*c)) }

// Received implements netio.Handler.
func (c *conn) Received(p []byte) (used int) {
	r := c.router
	c.heard = r.net.Now()
	c.hear(len(p))
	c.beginTurn()
	c.place.isLight = len(p) <= lightBytes
	r.said = 0
	for used < len(p) && !c.ending && r.said < maxSaid {
		if used += c.takeShort(p[used:]); used == len(p) || c.ending {
			break
		}
		if c.full() {
			c.pause()
			break
		}
		limit := MaxRequest
		if !c.known {
			limit = respio.MaxAnonymous
		}
		args, n, outcome := c.Next(p[used:], r.args[:0], limit)
		r.args = args
		c.partial = len(p) - used
		if outcome == respio.Complete && len(args) > 0 && !c.run(args, n) {
			break
		}
		used += n
		if n > quota.Small || outcome > respio.Complete {
			c.seat.Repay()
		}
		if outcome == respio.Incomplete {
			// A request is read to its end before it waits, unless the buffers are crowded.
			if c.Need > quota.Small && r.Clients.Crowded() && c.g.busy() && !c.passes(c.Need) {
				c.waitInLine(c.Need+lightShare, 1)
			} else if c.lacksRoom() {
				c.pause()
			}
			break
		} else if outcome != respio.Complete {
			c.reject(outcome)
		}
	}
	if c.ending {
		used = len(p)
	}
	c.partial = len(p) - used
	c.keepReads()
	if c.barred && !c.gone {
		c.release()
	}
	if c.place.isLight && c.awaited > 0 && len(c.ring) <= lightShare/perRequest { // it has never had more in flight
		r.narrow(c.heard)
	}
	if used > 0 {
		c.place.limit = 0 // a turn lasts only while its first request is being read
	}
	if c.partial > 0 && r.said >= maxSaid {
		c.pause()
	}
	c.charge()
	return used
}

// lacksRoom reports whether the rest of a large request must stay unread for now.
func (c *conn) lacksRoom() bool { return c.Need > quota.Small && !c.seat.Overdraw() }

// Ration implements netio.Rationer. While the buffers are full, a large request is found out before much of it has been read.
func (c *conn) Ration() int {
	switch {
	case !c.router.Clients.Full() || c.seat.MayBeLarge():
		return 0
	case c.Need > quota.Small:
		return smallRation
	}
	return max(smallRation, c.Need-c.partial)
}

// reject refuses a command that cannot be read.
func (c *conn) reject(o respio.Outcome) {
	if o != respio.Malformed && c.known {
		c.refuse(o.Refusal())
		return
	}
	c.router.stats.Malformed++
	c.refuse(respio.Malformed.Refusal())
	c.end()
}

// run carries out one command of size bytes, or starts to. If it must wait, the connection is paused and the command is not taken.
func (c *conn) run(args [][]byte, size int) (taken bool) {
	r := c.router
	cmd := r.codec.find(args[0])
	asking := c.isAsking
	c.isAsking = false
	switch {
	case cmd == nil && respio.IsHTTP(args[0]):
		c.reject(respio.Malformed)
	case cmd == nil:
		c.refuse(respio.ErrUnknown(args[0]))
	case cmd.local != nil && !respio.Fits(cmd.arity, args):
		c.refuse(respio.ErrArity(cmd.name))
	case !c.known && !cmd.open:
		c.refuse(respio.ErrNoAuth)
	case c.known && !c.seat.Admit():
	case c.InMulti && !cmd.endsMulti:
		c.say([]byte(respio.Queued))
	case cmd.local != nil && c.waitsForMap(cmd, args):
		return false
	case cmd.local != nil:
		e := r.encoder(c.RESP3)
		cmd.local(c, e, args)
		// The command may have been the one that logs in.
		if !c.known || c.seat.Admit() {
			c.sayLate(e.Buf, c.holdFor)
		}
		c.holdFor = 0
	default:
		r.request.prefix = c.prefixing()
		refusal := r.request.fill(r.codec, cmd, args)
		switch {
		case refusal != "":
			c.refuse(refusal)
		case c.isShutOut(r.request.form) && !r.request.hasID():
			c.refuse(c.whyShutOut())
		case c.followsItsRead(&r.request):
			c.refuse(r.request.form.denial(errReread))
		case r.request.form.groups != "":
			return c.routeByAddress(&r.request, args, size)
		case !c.route(&r.request, size, asking):
			c.isAsking = asking
			return false
		}
	}
	return true
}

// route is the part of run that is for a declared command.
func (c *conn) route(q *request, size int, asking bool) (taken bool) {
	r := c.router
	group := r.cluster.GroupOf(q.slot)
	now := r.net.Now()
	switch g := r.gateways[group]; {
	case g == nil || !c.atHost && g != c.g:
		e := r.encoder(c.RESP3)
		c.redirect(e, q.form, q.slot, c.wayTo(r.master(group)), leadView{master: r.master(group)})
		r.hints.Referrals.Refer(group)
		c.say(e.Buf)
	case !g.stopping && c.waitsFor(g, q, size):
		return false
	case c.joinsRush(g, q.form, q.slot):
		c.rushed = q.slot + 1
		c.pause()
		return false
	case !g.stopping && g.abandoned.bytes >= maxPending && now < g.probed+probeEvery:
		c.refuse(q.form.denial(errBusy))
	default:
		g.probed = now
		c.active = now
		l := c.laneTo(g)
		if asking {
			l = l.resend(fingerprint(q.body(r)))
			l.resent = l.first + int64(l.owed)
		}
		c.submit(l, q)
	}
	return true
}

// waitsFor reports whether a node has no room for a request of this size, and if so puts the connection in line.
func (c *conn) waitsFor(g *Gateway, q *request, size int) bool {
	c.g = g
	cost := c.cost(q.form, q.slot, q.keys, size)
	if !g.busy() {
		return false
	}
	if c.isSuspect(g, q.form) {
		c.place.isLight = false
	}
	if c.passes(cost) {
		return false
	}
	// The other requests that have come are taken to be like this one, with as much again to spare.
	c.waitInLine(cost, 2*c.partial/size-1)
	return true
}

// enqueue gives the next place among the replies.
func (c *conn) enqueue() (place uint32) {
	if c.ring == nil {
		c.ring = c.firstRing[:]
	} else if c.owed == len(c.ring) {
		c.ring = grown(c.ring, c.first, c.owed)
	}
	c.owed++
	c.router.stats.Owed++
	c.watch()
	return c.first + uint32(c.owed-1)
}

// submit encodes a request, and sends it down a lane.
func (c *conn) submit(l *lane, q *request) { c.send(l, q.form, q.slot, q.keys, q.body(c.router)) }

func (q *request) body(r *Router) string {
	size := 0
	for _, value := range q.values {
		size += len(value)
	}
	return r.encode(q.form, q.values, size)
}

// send gives a request its place among the replies, and passes it to the lane's node unless the lane is barred.
func (c *conn) send(l *lane, f *form, slot, keys int, body string) {
	r := c.router
	g := l.g
	place := c.enqueue()
	if c.hasLanes {
		l.note(place)
	}
	seq := l.first + int64(l.owed)
	l.owed++
	e := c.entry(place)
	e.lane = l
	e.form = f
	e.arrived = c.active
	e.slot = uint16(slot)
	e.resp3 = c.RESP3
	if c.atHost && c.isLibrary {
		e.fingerprint = fingerprint(body)
	}
	if l.barred || g.stopping {
		l.asksAt = r.asks
		e.state = refused
		e.size = 0
		r.hints.Referrals.Refer(g.node.Group)
		c.barred = true
		return
	}
	size := c.cost(f, slot, keys, len(body))
	if size >= largeUnit {
		r.sawLarge(e, len(body), size)
	}
	if l.owed == 1 && c.place.isLight && !f.writes {
		l.beginRead(slot)
	}
	e.state = waiting
	e.size = int32(size)
	c.pending += size
	c.awaited++
	g.pending += size
	g.owed++
	r.stats.Requests++
	c.given++
	*g.ready = true
	// A literal would be built on the stack, and copying it would wait for the stores of its fields.
	g.requests = append(g.requests, port.Request{})
	q := &g.requests[len(g.requests)-1]
	q.Conn = l.id
	q.Seq = seq
	q.Body = body
	q.Writes = f.writes
}

func (c *conn) unread() int { return c.stashed + c.stream.Queued() }

// expected is the bytes of the requests without a reply, and of the replies that they are likely to get.
func (c *conn) expected() int { return c.pending + c.awaited*c.replySize }

// owedMost reports whether the connection has as many requests without a reply as it may.
func (c *conn) owedMost() bool { return c.owed >= maxOwed || c.expected() >= maxInFlight }

// full reports whether the connection should not be read for now.
func (c *conn) full() bool {
	if c.owedMost() {
		return true
	}
	unread := c.unread()
	return unread > maxUnread || unread+c.expected() > quota.Small && c.router.Clients.Crowded()
}

// charge counts the connection's buffers against the host.
func (c *conn) charge() {
	if (quota.Backlog{Unread: c.unread(), Partial: c.partial}).Counts() {
		c.seat.Hold(c.Backlog(), c.router.net.Now())
	}
}

// Backlog implements quota.Client.
func (c *conn) Backlog() quota.Backlog {
	waits := c.isPaused || c.place.turn > 0 || c.owed > 0 || netio.IsBehind(c.stream)
	return quota.Backlog{Unread: c.unread(), Partial: c.partial, Excused: c.stream.Queued() == 0 && waits}
}

// Undelivered implements quota.Client.
func (c *conn) Undelivered() int { return netio.Undelivered(c.stream) }

// TurnAway implements quota.Client.
func (c *conn) TurnAway() {
	c.refuse(respio.ErrClients)
	c.stream.Close() // its descriptor is needed
	c.Closed(nil)
}

// Drop implements quota.Client.
func (c *conn) Drop() {
	netio.Abort(c.stream)
	c.router.stats.Stalled++
	c.Closed(nil)
}

func (c *conn) pause() {
	c.stream.Pause(true)
	if !c.isPaused {
		c.isPaused = true
		c.g.paused = append(c.g.paused, c)
		*c.g.ready = true
	}
}

// mustWait reports whether a connection that is paused still has a reason to be.
func (c *conn) mustWait() bool {
	return c.full() || c.lacksRoom() || c.isInMapLine() || c.rushed > 0 && c.router.isRushed(c.rushed-1)
}

// resume reads the connection again if it has room, and reports whether it may leave the paused list.
func (c *conn) resume() bool {
	if !c.gone && c.mustWait() {
		return false
	}
	c.rushed = 0
	c.isPaused = false
	c.stream.Pause(c.place.inLine)
	return true
}

func (c *conn) watch() {
	if !c.isWatched {
		c.isWatched = true
		c.door.watched = append(c.door.watched, c)
	}
}

// tick does what time makes due, and reports whether the connection may leave the watched list.
func (c *conn) tick() bool {
	if c.gone {
		return true
	}
	c.release()
	idle := c.router.net.Now() - c.active
	isIdle := c.barred && !c.hasLanes && idle > barredIdle && c.partial == 0 && c.stream.Queued() == 0
	if c.owed == 0 && (c.ending || isIdle) || !c.known && idle > patience {
		c.close()
	}
	c.isWatched = c.owed > 0 || c.barred && !c.hasLanes || c.ending || !c.known
	return c.gone || !c.isWatched
}

// end ignores all further commands.
func (c *conn) end() {
	c.ending = true
	c.watch()
}

// close ends the connection. It keeps its seat until its last replies have been delivered.
func (c *conn) close() {
	if !c.gone {
		c.leave()
		netio.Finish(c.stream, c.seat.Leave)
	}
}

// Ended implements netio.Finisher: a client that has closed its half still gets its replies.
func (c *conn) Ended() {
	if c.owed == 0 {
		c.close()
	} else {
		c.end()
	}
}

// Closed implements netio.Handler.
func (c *conn) Closed(error) {
	c.leave()
	c.seat.Leave()
}

// leave takes the connection off its nodes and its door.
func (c *conn) leave() {
	if c.gone {
		return
	}
	c.gone = true
	c.beginTurn()
	for i := range c.owed {
		e := c.entry(c.first + uint32(i))
		if e.state == waiting {
			e.lane.g.abandoned.add(1, int(e.size))
			e.leaveNode(refused)
		}
		e.lane.drop(1)
	}
	if !c.atHost {
		c.own.close()
	}
	for _, l := range c.lanes {
		if l != nil {
			l.close()
		}
	}
	delete(c.door.conns, c.ID)
	c.router.stats.Connections--
	c.router.stats.Departed += c.given
	c.router.stats.Owed -= c.owed
	c.lanes = nil
	c.ending = true
	c.ring = nil
	c.owed = 0
	c.pending = 0
	c.stashed = 0
	c.partial = 0
}
