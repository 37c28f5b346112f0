package proxy

import (
	"slices"
	"time"

	"instep/gateway/redis"
	"instep/gateway/respio"
	"instep/internal/engine/network/netio"
)

// Bounds on one client. At any of the first three it is not read for a while.
const (
	maxOwed    = 16 << 10 // commands without a reply
	maxPending = 8 << 20  // their bytes
	maxUnread  = 32 << 20 // large, because many clients write a whole pipeline before they read
	// Past dropUnread, large replies to reads that were already under way are replaced by an error.
	dropUnread = 128 << 20
	// While the proxy is crowded, those bounds on bytes are divided by crowding.
	crowding = 128

	// A client's requests in lanes cost at most windowBytes, unless one alone is more.
	windowBytes = 2 << 20
	lightWindow = 256 // requests in light lanes
	heavyWindow = 4096
	// largeSize is that from which a request or a reply is heavy.
	largeSize = 8 << 10
	// firstReplySize is expected of a new client's commands.
	firstReplySize = 64 << 10

	loginTimeout = 30 * time.Second
	// stallTimeout is how long a client may be silent within a large request, while others are refused for lack of room.
	stallTimeout = 20 * time.Second
)

// client is an application's connection.
type client struct {
	respio.Parser
	respio.Peer
	backlog
	pipeline
	span
	ownWrites
	attempt
	lateness
	slotsInUse
	proxy  *proxy
	stream netio.Conn
	heard  time.Duration
	// needsUntil is how long it may need its connection, for the rest of a pipeline in which a write may have run.
	needsUntil time.Duration
	wroteAt    time.Duration // when its last write without an id came
	hadWritten bool          // it had lately sent one when the proxy last stalled
	isMidway   bool          // it has sent bytes that have not been taken

	owed      queue // the requests whose replies have not been written
	forwarded int   // how many of those have left for lanes, or needed none
	pending   int   // the bytes of those that are not done
	stashed   int   // the bytes of the others' replies
	inLanes   int   // those that have left and are not done
	cost      int   // of those
	replySize int   // of recent reads, fading
	// overdueUntil is set when a command expires while others wait unread, which may be as old.
	overdueUntil time.Duration
	// heldUntil is how long its last loose write holds its commands for other groups.
	heldUntil time.Duration

	login        *login // that its next command waits for
	isKnown      bool
	prefix       redis.Prefixing
	isPHP        bool             // it has named phpredis
	raisesErrors bool             // it has named a library that takes no error for a result
	weight       weight           // of the lanes that it uses
	own          map[*group]*lane // those lanes, if they are apart
	isPaused     bool
	isEnding     bool // it is to be closed once its replies are out
	isClosed     bool
}

func (p *proxy) accept(stream netio.Conn) netio.Handler {
	p.lastClient++
	c := &client{Peer: respio.Peer{ID: p.lastClient}, proxy: p, stream: stream, heard: p.net.Now(),
		isKnown: p.Password == "", replySize: firstReplySize, attempt: attempt{openedAt: p.net.Now()}}
	if len(p.clients) >= p.mostClients() {
		c.refuse(respio.ErrClients)
		c.isEnding, c.isClosed = true, true
		stream.Close() // its descriptor is needed
	} else {
		p.clients = append(p.clients, c)
	}
	return c
}

// mostClients leaves descriptors for the lanes of all groups, and for inquiries.
func (p *proxy) mostClients() int {
	return min(maxClients, max(p.descriptors-len(p.groups)*(int(apart)+mostApart)-spareDescriptors, p.descriptors/2))
}

// Received implements netio.Handler.
func (c *client) Received(in []byte) (used int) {
	p := c.proxy
	now := p.net.Now()
	sentAt := c.sentAt(now, len(in))
	c.extendSpan(now)
	c.hearMore(sentAt)
	c.inSight = c.lastPiece + c.piece + len(in)
	p.watchPredecessors(now)
	if c.isKnown {
		c.heard = now
	}
	for used < len(in) && !c.isEnding && !c.mustWait() {
		limit := respio.MaxRequest
		if !c.isKnown {
			limit = respio.MaxAnonymous
		} else if p.isClogged {
			limit = max(limit/crowding, c.Need)
		}
		args, n, outcome := c.Next(in[used:], p.args[:0], limit)
		p.args = args
		if outcome == respio.Incomplete || outcome == respio.Complete && len(args) > 0 && !c.run(args) {
			break
		} else if outcome != respio.Complete {
			c.reject(outcome, args)
		}
		used += n
	}
	c.piece += used
	c.isMidway = used < len(in)
	c.advance()
	if c.isEnding {
		return len(in)
	}
	return used
}

// reject refuses a command that cannot be read, given the words that could.
func (c *client) reject(o respio.Outcome, first [][]byte) {
	if c.overruns(writesOnce, false) { // it may have an id
		c.isEnding = o == respio.Malformed
		return
	} else if o == respio.Malformed || !c.isKnown {
		o = respio.Malformed
		c.isEnding = true
	} else if o == respio.RequestTooLarge && c.proxy.isClogged && len(first) > 0 {
		cmd, _ := c.proxy.declared(appendLower(nil, first[0]), first)
		c.deny(cmd, errNoRoom)
		return
	}
	c.refuse(o.Refusal())
}

// Ended implements netio.Finisher: a client that has closed its half still gets its replies.
func (c *client) Ended() {
	c.hangUp()
	c.isEnding = true
	c.advance()
}

// Closed implements netio.Handler. The commands that the client has sent still run.
func (c *client) Closed(error) {
	c.hangUp()
	c.isClosed = true
}

func (c *client) unread() int { return c.stashed + c.stream.Queued() }

// exceeds reports whether some bytes of a client are past their bound.
func (p *proxy) exceeds(size, bound int) bool {
	return size > bound || p.isCrowded && size > bound/crowding
}

// mustWait reports whether the client should not be read for now.
func (c *client) mustWait() bool {
	p := c.proxy
	if c.hasOverrun() {
		return p.exceeds(len(c.overrun), maxPending)
	}
	return len(c.owed) >= maxOwed || p.exceeds(c.pending, maxPending) || p.exceeds(c.unread(), maxUnread) ||
		c.login != nil && c.login.reply == nil
}

func (c *client) refuse(text string) {
	e := c.proxy.encoder(c.RESP3)
	e.Error(text)
	c.say(e.Buf)
}

// say writes a reply of the proxy's own, after all that are owed.
func (c *client) say(reply []byte) {
	if len(c.owed) == 0 {
		c.stream.Write(reply)
		return
	}
	c.owed = append(c.owed, &request{client: c, text: slices.Clone(reply), isDone: true})
	c.stashed += len(reply)
}

// enqueue makes a request of a command for the group of a slot.
func (c *client) enqueue(args [][]byte, slot int, cmd command) *request {
	p := c.proxy
	e := p.encoder(false)
	e.Words(args)
	q := &request{client: c, text: slices.Clone(e.Buf), size: int32(len(e.Buf)), words: int16(len(args)), slot: uint16(slot),
		effect: cmd.effect, isKeyless: cmd.key == 0, otherSlots: cmd.otherSlots, resp3: c.RESP3, deadline: p.lookedAt + p.Timeout}
	if c.heard < c.overdueUntil && p.bySlot[slot].isStalled() {
		q.deadline = c.heard
	}
	c.owed = append(c.owed, q)
	c.pending += len(q.text)
	return q
}

// finish gives a request its reply.
func (c *client) finish(q *request, reply []byte) {
	q.isDone = true
	c.pending -= int(q.size)
	if q.lane != nil {
		c.countInLanes(q, -1)
		if q.effect != reads {
			c.needsUntil = c.proxy.tickedAt + longestPipeline
		}
	}
	if reply[0] != '-' {
		c.measure(q, len(reply))
	}
	if q.effect == reads && len(reply) >= largeSize && c.proxy.exceeds(c.unread()+max(len(reply)-respio.MaxValue, 0), dropUnread) {
		reply = []byte("-" + c.recode(reads, respio.ErrDropped) + "\r\n")
	}
	if q.rewrite != nil {
		e := respio.Encoder{Buf: slices.Clone(reply)}
		q.rewrite(&e)
		reply = e.Buf
	}
	if q == c.owed[0] {
		c.stream.Write(reply)
		q.text = nil
	} else {
		q.text = slices.Clone(reply)
		c.stashed += len(reply)
	}
	c.advance()
}

// advance writes the replies that are due, and moves requests on to their lanes.
// It sends nothing to the cluster, so a lane may call it in the midst of its own work.
func (c *client) advance() {
	for len(c.owed) > 0 && c.owed[0].isDone {
		if text := c.owed.pop().text; len(text) > 0 {
			c.stream.Write(text)
			c.stashed -= len(text)
		}
		c.forwarded = max(c.forwarded-1, 0)
	}
	for c.forwarded < len(c.owed) && c.forward(c.owed[c.forwarded]) {
		c.forwarded++
	}
	switch {
	case c.isClosed:
	case c.isEnding && len(c.owed)+len(c.overrun) == 0:
		c.isClosed = true
		netio.Finish(c.stream, func() {})
	case c.isPaused != c.mustWait():
		c.isPaused = !c.isPaused
		c.stream.Pause(c.isPaused)
	}
}

// forward puts a request in a lane, unless it must wait. Only requests of one lane keep their
// order, so a client changes to lanes of another weight only when it has no request in any.
func (c *client) forward(q *request) (left bool) {
	if q.isDone || q.lane != nil {
		return true
	}
	p := c.proxy
	cost := int(q.size) + c.replySize
	if q.effect == reads {
		cost = max(cost, int(q.size)+int(p.large[q.slot])*largeSize)
	}
	switch weight := c.weigh(q); {
	case c.isBehind(), p.followsLooseWrite(q), c.awaitsOwnLooseWrite(q), c.awaitsPayee(q):
		return false
	case c.inLanes == 0:
		c.weight = weight
		clear(c.own)
	case weight > c.weight, c.inLanes >= heavyWindow, p.exceeds(c.cost+cost, windowBytes):
		return false
	}
	q.cost, q.deadline = int32(cost), c.deadlineOf(q)
	c.countInLanes(q, 1)
	c.laneFor(q).take(q)
	return true
}

func (c *client) laneFor(q *request) *lane {
	g := c.proxy.bySlot[q.slot]
	if c.weight < apart {
		return g.lanes[c.weight]
	} else if c.own == nil {
		c.own = map[*group]*lane{}
	}
	if c.own[g] == nil {
		awaited := g
		if len(q.otherSlots) > 0 {
			awaited = c.proxy.bySlot[q.otherSlots[0]]
		}
		c.own[g] = g.laneApart(awaited)
	}
	return c.own[g]
}

func (c *client) weigh(q *request) weight {
	switch {
	case q.weight == apart, c.proxy.heldUntil[q.slot] > c.proxy.tickedAt:
		return apart
	case q.size >= largeSize, len(c.owed) > lightWindow, q.effect == reads && c.proxy.large[q.slot] > 0:
		return heavy
	case q.effect != reads, len(c.owed) > 1:
		return max(q.weight, light)
	}
	return q.weight
}

// tickClients gives up on the commands whose time is over, and forgets the clients that have gone.
func (p *proxy) tickClients() {
	now := p.net.Now()
	held, unfinished := 0, 0
	p.pace = 0
	p.clients = slices.DeleteFunc(p.clients, func(c *client) bool {
		c.tickBacklog(now)
		c.tickSpan(now)
		c.trimOwnWrites(now)
		for len(c.owed) > 0 && now >= c.deadlineOf(c.owed[0]) {
			if c.isPaused {
				c.overdueUntil = now + p.Timeout
			}
			c.owed[0].expire()
		}
		c.failHeld(now)
		clogs := p.isClogged && c.Need > largeSize && !c.isPaused && now > c.heard+stallTimeout
		if !c.isKnown && now > c.heard+loginTimeout || clogs || p.isStopping && c.mayBeLetGo() {
			c.isEnding = true
		}
		c.refuseOverrun()
		c.tickSequel()
		c.advance()
		if c.heard > p.lookedAt {
			p.pace = min(p.pace+pacePerClient+time.Duration(max(len(c.owed)-1, 0))*pacePerCommand, slowestPace)
		}
		held += c.pending + c.unread()
		unfinished += c.Need
		return c.isClosed && len(c.owed) == 0
	})
	p.isCrowded = held+unfinished > maxHeld
	p.isClogged = unfinished > maxHeld
}
