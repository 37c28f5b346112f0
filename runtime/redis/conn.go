package redis

import (
	"slices"
	"time"

	"instep/runtime/netio"
	"instep/runtime/port"
	"instep/runtime/quota"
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
)

const (
	errOutcome = "ERR outcome unknown: the write may still take effect"
	errTimeout = "ERR the group did not answer the read in time"
	errBusy    = "ERR the node is overloaded, and the command was not run"
	errDropped = "ERR the command ran, but its reply was dropped: too many replies are unread"
	errClients = "ERR max number of clients reached"
	errReply   = "ERR outcome unknown: no answer is declared for the design's reply"
)

// state is how far a request has got.
type state uint8

const (
	waiting  state = iota
	answered       // its text is ready
	refused        // it is to be redirected
)

// entry is a request whose reply has not been written.
type entry struct {
	// text is its reply once it is answered. Until then, and after that reply,
	// come the gateway's own replies to the commands that follow it.
	text    []byte
	form    *form
	arrived time.Duration
	size    int32
	slot    uint16
	state   state
	resp3   bool
	writes  bool
}

// conn is one client's connection.
type conn struct {
	g      *Gateway
	stream netio.Conn
	seat   *quota.Seat
	id     int64
	place  place
	parser

	ring      []entry // the requests from first on, by sequence number; a power of two long
	first     int64
	owed      int
	pending   int // the sizes of the entries
	stashed   int // the lengths of their texts
	partial   int // bytes of an incomplete request
	replySize int // of recent large replies, fading
	active    time.Duration
	barredAt  int64 // if not 0, the node runs no request after this one

	known, resp3, inMulti bool
	barred                bool // a request was redirected, so the node gets no more
	ending                bool // it is to be closed once its replies are out
	isWatched, isPaused   bool // it is in the gateway's list of that name
	gone                  bool
	name                  string
}

func (c *conn) entry(seq int64) *entry { return &c.ring[int(seq)&(len(c.ring)-1)] }

// Received implements netio.Handler.
func (c *conn) Received(p []byte) (used int) {
	r := c.g.router
	c.beginTurn()
	for used < len(p) && !c.ending {
		if c.full() {
			c.pause()
			break
		}
		limit := MaxRequest
		if !c.known {
			limit = maxAnonymous
		} else if !c.seat.MayBeLarge() {
			limit = quota.Small
		}
		args, n, outcome := c.next(p[used:], r.args[:0], limit)
		r.args = args
		// A request is read to its end before it waits, unless the buffers are crowded.
		if c.g.line.busy() && (outcome == complete && len(args) > 0 || outcome == incomplete && r.Clients.Crowded()) && c.waitsInLine(max(n, c.need)) {
			break
		}
		used += n
		c.place.turn -= n
		if outcome == incomplete {
			break
		} else if outcome != complete {
			c.reject(outcome, limit)
		} else if len(args) > 0 {
			c.run(args)
		}
	}
	if c.ending {
		return len(p)
	}
	c.partial = len(p) - used
	c.charge()
	return used
}

func (c *conn) reject(o outcome, limit int) {
	switch {
	case o == malformed || !c.known:
		c.g.router.stats.Malformed++
		c.refuse("ERR Protocol error: expected an array of bulk strings, of a size that is allowed")
		c.end()
	case o == valueTooLarge:
		c.refuse(errValue)
	case limit < MaxRequest:
		c.refuse(errBusy)
	default:
		c.refuse(errRequest)
	}
}

// run carries out one command, or starts to.
func (c *conn) run(args [][]byte) {
	r := c.g.router
	cmd := r.codec.find(args[0])
	switch {
	case cmd == nil && (is(args[0], "post") || is(args[0], "host:")):
		// A web page can make a browser send commands in the body of an HTTP request.
		c.reject(malformed, 0)
	case cmd == nil:
		c.refuse(errUnknown(args[0]))
	case cmd.local != nil && !cmd.takes(len(args)):
		c.refuse(errArity(cmd.name))
	case !c.known && !cmd.open:
		c.refuse(errNoAuth)
	case c.known && !c.seat.Admit():
	case cmd.local != nil:
		e := r.encoder(c.resp3)
		cmd.local(c, e, args)
		// The command may have been the one that logs in.
		if !c.known || c.seat.Admit() {
			c.say(e.b)
		}
	default:
		if refusal := r.request.fill(r.codec, cmd, args); refusal != "" {
			c.refuse(refusal)
		} else {
			c.route(&r.request)
		}
	}
}

func (c *conn) route(q *request) {
	g, r := c.g, c.g.router
	switch group, now := r.cluster.GroupOf(q.slot), r.net.Now(); {
	case c.inMulti && q.form.writes:
		c.refuse(errTransaction)
	case group != g.node.Group:
		e := r.encoder(c.resp3)
		e.moved(q.slot, r.member(r.master(group)).addr)
		r.stats.Redirects++
		c.say(e.b)
	case g.abandoned.bytes >= maxPending && now < g.probed+probeEvery:
		c.refuse(errBusy)
	default:
		g.probed, c.active = now, now
		c.submit(q)
	}
}

// submit encodes a request for the node.
func (c *conn) submit(q *request) {
	g, r := c.g, c.g.router
	most := 0
	for _, value := range q.values {
		most += len(value)
	}
	most = q.template.Most(most, len(q.values))
	chunk := &r.reads
	if most > chunkSize/4 {
		chunk = new(make([]byte, 0, most))
	} else if q.form.writes {
		chunk = &r.writes
	}
	if cap(*chunk) < most {
		*chunk = make([]byte, 0, chunkSize)
	}
	b := q.template.Append(*chunk, q.values)
	*chunk = b[len(b):]

	if c.owed == len(c.ring) {
		c.grow()
	}
	seq, size := c.first+int64(c.owed), len(b)+perRequest
	if r.largeSlots > 0 && q.form.large {
		size += min(int(r.large[q.slot])*largeUnit*max(q.keys, 1), maxInFlight)
	}
	if len(b) >= largeUnit {
		r.saw(uint16(q.slot), len(b))
	}
	e := c.entry(seq)
	*e = entry{text: e.text, form: q.form, arrived: c.active, size: int32(size), slot: uint16(q.slot), resp3: c.resp3, writes: q.form.writes}
	if c.barred {
		e.state = refused
	}
	c.owed, c.pending, g.pending = c.owed+1, c.pending+size, g.pending+size
	g.owed++
	if q.form.writes {
		g.line.writing += size
	}
	c.watch()
	if c.barred {
		c.release()
		return
	}
	r.stats.Requests++
	g.requests = append(g.requests, port.Request{Conn: c.id, Seq: seq, Body: view(b)})
}

func (c *conn) grow() {
	old := c.ring
	c.ring = make([]entry, max(1, 2*len(old)))
	for seq := c.first; seq < c.first+int64(c.owed); seq++ {
		*c.entry(seq) = old[int(seq)&(len(old)-1)]
	}
}

func (c *conn) refuse(text string) {
	e := c.g.router.encoder(c.resp3)
	e.error(text)
	c.g.router.stats.Refusals++
	c.say(e.b)
}

// say writes a reply of the gateway's own, after all that are owed.
func (c *conn) say(text []byte) {
	if c.owed == 0 {
		c.stream.Write(text)
		return
	}
	last := c.entry(c.first + int64(c.owed) - 1)
	last.text = append(last.text, text...)
	c.stashed += len(text)
}

func (c *conn) awaits(seq int64) bool {
	return seq >= c.first && seq < c.first+int64(c.owed) && c.entry(seq).state == waiting
}

// reply takes the node's answer.
func (c *conn) reply(seq int64, body []byte) {
	r, e := c.g.router, c.entry(seq)
	out := r.encoder(e.resp3)
	if to := r.codec.render(out, e.form, view(body), r.cluster.Replicas); to.given {
		e.state = refused
		c.barred = true
		if to.bars && (c.barredAt == 0 || seq < c.barredAt) {
			c.barredAt = seq
		}
		if to.leader != c.g.target {
			// The refusal is newer than the node's last report.
			c.g.status.Role, c.g.status.Serving = "refusing", true
			c.g.aim(to.leader)
		}
		c.release()
		return
	}
	c.g.answered++
	if !e.writes {
		r.saw(e.slot, len(out.b))
	} else if len(out.b) >= largeUnit {
		e.form.large = true
	}
	c.g.replySize += (len(out.b) - c.g.replySize) / 16
	c.replySize = max(len(out.b), c.replySize-c.replySize/16)
	if len(out.b) > 512 && c.unread() > dropUnread {
		out = r.encoder(e.resp3)
		out.error(errDropped)
	}
	if e.state = answered; seq == c.first {
		c.stream.Write(out.b)
		c.release()
		return
	}
	e.text = slices.Insert(e.text, 0, out.b...)
	c.stashed += len(out.b)
	c.charge()
}

// release writes the replies that are due, in order.
func (c *conn) release() {
	g := c.g
	for c.owed > 0 {
		e := c.entry(c.first)
		if e.state != answered && !c.settle(e) {
			break
		}
		if len(e.text) > 0 {
			c.stream.Write(e.text)
			c.stashed -= len(e.text)
			if e.text = e.text[:0]; cap(e.text) > 512 {
				e.text = nil
			}
		}
		c.first, c.owed, c.pending, g.pending = c.first+1, c.owed-1, c.pending-int(e.size), g.pending-int(e.size)
		g.owed--
		if e.writes {
			g.line.writing -= int(e.size)
		}
	}
	if len(g.line.conns) > 0 {
		g.line.advance()
	}
	c.charge()
	if c.barred && c.owed == 0 && g.leads() && !g.unsure && !g.stopping {
		// Its client is sent back to this node, and must come on a new connection.
		if c.end(); c.stream.Queued() <= quota.Small {
			c.close()
		}
	}
	if c.isPaused && !c.full() {
		c.stream.Pause(false)
	}
}

// settle writes a redirect or a timeout for the first request, if it is time to.
func (c *conn) settle(e *entry) bool {
	g, r := c.g, c.g.router
	if e.state == waiting && !g.stopping && r.net.Now() < g.givesUp(e.arrived) || e.state == refused && g.unsure && g.holds(e.arrived) {
		return false
	}
	if e.state == waiting {
		g.abandoned.add(1, int(e.size))
		r.stats.Timeouts++
	}
	out := r.encoder(e.resp3)
	// If the node runs nothing that follows a redirect, that outcome is known without its answer.
	if e.state == refused || c.barredAt > 0 && c.first > c.barredAt {
		if g.leads() && (g.unsure || g.stopping) {
			g.target = g.guess(g.target)
		}
		out.moved(int(e.slot), r.member(r.master(g.node.Group)).addr)
		r.stats.Redirects++
		c.active = r.net.Now()
	} else if e.writes {
		out.error(errOutcome)
	} else {
		out.error(errTimeout)
	}
	c.stream.Write(out.b)
	return true
}

func (c *conn) unread() int { return c.stashed + c.stream.Queued() }

// full reports whether the connection should not be read for now.
func (c *conn) full() bool {
	expected := c.pending + c.owed*c.replySize
	if c.owed >= maxOwed || expected >= maxInFlight {
		return true
	}
	// A connection that has had only small replies does not wait for the large ones that others have asked for.
	if c.g.full() && (expected+c.replySize > lightShare || c.g.pending >= 2*maxPending) {
		return true
	}
	unread := c.unread()
	return unread > maxUnread || unread+expected > quota.Small && c.g.router.Clients.Crowded()
}

// charge counts the connection's buffers against the host.
func (c *conn) charge() {
	if c.partial+c.unread() > quota.Small {
		c.seat.Hold(c.Backlog(), c.g.router.net.Now())
	}
}

// Backlog implements quota.Client.
func (c *conn) Backlog() quota.Backlog {
	return quota.Backlog{Unread: c.unread(), Partial: c.partial, Excused: c.stream.Queued() == 0 && (c.isPaused || c.place.inLine || c.owed > 0)}
}

// TurnAway implements quota.Client.
func (c *conn) TurnAway() {
	c.refuse(errClients)
	c.close()
}

// Drop implements quota.Client.
func (c *conn) Drop() {
	netio.Abort(c.stream)
	c.g.router.stats.Stalled++
	c.Closed(nil)
}

func (c *conn) pause() {
	c.stream.Pause(true)
	if !c.isPaused {
		c.isPaused, c.g.paused = true, append(c.g.paused, c)
	}
}

// resume reads the connection again if it has room, and reports whether it may leave the paused list.
func (c *conn) resume() bool {
	if !c.gone && c.full() {
		return false
	}
	c.isPaused = false
	c.stream.Pause(false)
	return true
}

func (c *conn) watch() {
	if !c.isWatched {
		c.isWatched, c.g.watched = true, append(c.g.watched, c)
	}
}

// tick does what time makes due, and reports whether the connection may leave the watched list.
func (c *conn) tick() bool {
	if c.gone {
		return true
	}
	c.release()
	idle := c.g.router.net.Now() - c.active
	done := c.owed == 0 && c.stream.Queued() == 0
	if done && (c.ending || c.barred && idle > barredIdle && c.partial == 0) || (c.ending || !c.known) && idle > patience {
		c.close()
	}
	c.isWatched = c.owed > 0 || c.barred || c.ending || !c.known
	return c.gone || !c.isWatched
}

// end ignores all further commands.
func (c *conn) end() {
	c.ending = true
	c.watch()
}

func (c *conn) close() {
	if !c.gone {
		c.stream.Close()
		c.Closed(nil)
	}
}

// Ended implements netio.Finisher: a client that has closed its half still gets its replies.
func (c *conn) Ended() {
	if c.owed == 0 && c.stream.Queued() == 0 {
		c.close()
	} else if !c.ending {
		c.active = c.g.router.net.Now()
		c.end()
	}
}

// Closed implements netio.Handler.
func (c *conn) Closed(error) {
	g := c.g
	if c.first+int64(c.owed) > 1 {
		g.closed = append(g.closed, c.id)
	}
	delete(g.conns, c.id)
	g.pending, g.owed = g.pending-c.pending, g.owed-c.owed
	g.abandoned.add(c.owed, c.pending)
	c.beginTurn()
	for seq := c.first; seq < c.first+int64(c.owed); seq++ {
		if e := c.entry(seq); e.writes {
			g.line.writing -= int(e.size)
		}
	}
	g.router.stats.Connections--
	c.seat.Leave()
	c.gone = true
	c.ending = true
	c.ring = nil
	c.owed = 0
	c.pending = 0
}
