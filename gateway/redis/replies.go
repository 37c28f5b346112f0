package redis

import (
	"slices"
	"time"

	"instep/gateway/respio"
	"instep/runtime/declare"
)

const (
	errReply     = "ERR outcome unknown: no answer is declared for the design's reply"
	errOvertaken = "ERR the command was not run, and a later one may have been"
	errStopped   = "CLUSTERDOWN this host's node of the key's group has stopped, and no other is known to run"
)

// state is how far a request has got.
type state uint8

const (
	waiting  state = iota // it counts against its node's bounds
	answered              // its text is ready
	refused               // it is to be redirected
	relayed               // a relay owes its reply
	held                  // its text is the gateway's own, and is due at the time that it has for its arrival
)

// entry is a request whose reply has not been written.
type entry struct {
	// text is its reply once it is answered. Until then, and after that reply,
	// come the gateway's own replies to the commands that follow it.
	text        []byte
	lane        *lane // nil if it went by a relay, or is held
	form        *form
	arrived     time.Duration
	fingerprint uint64 // of its body, if a library sent it to a host's address
	size        int32
	slot        uint16
	state       state
	resp3       bool
}

func (c *conn) entry(place uint32) *entry { return &c.ring[int(place)&(len(c.ring)-1)] }

// finish gives a request's reply its last form. It is called once for each.
func (e *entry) finish(reply *respio.Encoder) {
	if e.form.rewrite != nil {
		e.form.rewrite(reply)
	}
}

// tally is what some requests count for against the bounds.
type tally struct {
	count, bytes int
}

func (t *tally) add(e *entry) {
	t.count++
	t.bytes += int(e.size)
}

// leaveNode ends a request's wait for its node.
func (e *entry) leaveNode(next state) {
	var t tally
	t.add(e)
	e.state = next
	e.lane.leaveNode(t)
}

// leaveNode takes some of the lane's requests off its node's bounds.
func (l *lane) leaveNode(t tally) {
	g := l.g
	if l.isReader {
		l.endRead()
	}
	l.conn.awaited -= t.count
	g.pending -= t.bytes
	g.owed -= t.count
	if len(g.line.conns) > 0 {
		g.advance()
	}
}

func (c *conn) refuse(text string) {
	e := c.router.encoder(c.RESP3)
	e.Error(c.safeError(text))
	c.router.stats.Refusals++
	c.say(e.Buf)
}

// say writes a reply of the gateway's own, after all that are owed.
func (c *conn) say(text []byte) {
	c.router.said += len(text) + perRequest
	if c.owed == 0 {
		c.stream.Write(text)
		return
	}
	last := c.entry(c.first + uint32(c.owed) - 1)
	last.text = append(last.text, text...)
	c.stashed += len(text)
}

// sayLate is say after a delay. A connection that is owed other replies has none.
func (c *conn) sayLate(text []byte, delay time.Duration) {
	if delay > 0 && c.owed == 0 {
		*c.entry(c.enqueue()) = entry{state: held, arrived: c.router.net.Now() + delay}
		c.own.skipped++
	}
	c.say(text)
}

// reply takes the node's answer to request seq of an entry's lane.
func (c *conn) reply(e *entry, seq int64, body []byte) {
	r := c.router
	out := r.encoder(e.resp3)
	out.Buf = slices.Grow(out.Buf, roomFor(len(body)))
	if to := r.codec.render(out, e.form, body, r.cluster.Replicas); to.given {
		c.redirected(e, seq, to)
		return
	}
	c.measure(e, len(out.Buf))
	r.stats.Latency.Add(r.net.Now()-e.arrived, 1)
	e.leaveNode(answered)
	c.deliver(e, out)
}

// deliver writes a request's reply, or keeps it until its turn.
func (c *conn) deliver(e *entry, out *respio.Encoder) {
	if len(out.Buf) > smallReply && c.unread() > dropUnread {
		out.Buf = out.Buf[:0]
		out.Error(respio.ErrDropped)
	}
	e.finish(out)
	e.state = answered
	if e == c.entry(c.first) {
		c.stream.Write(out.Buf)
		c.release()
		return
	}
	if len(e.text) == 0 {
		e.text = append(e.text, out.Buf...)
	} else {
		e.text = slices.Insert(e.text, 0, out.Buf...)
	}
	c.stashed += len(out.Buf)
	c.charge()
}

// measure counts a reply of the node, and learns from its size what later ones may need.
func (c *conn) measure(e *entry, size int) {
	g := e.lane.g
	g.answered++
	if !e.form.writes {
		c.router.saw(e.slot, size)
		if size >= costly && e.size < largeUnit {
			g.waryUntil = c.router.net.Now() + rushMemory
		}
	} else if size >= largeUnit {
		e.form.large = true
	}
	g.replySize += (size - g.replySize) >> 4
	c.expectReplies(size)
}

func (c *conn) expectReplies(size int) { c.replySize = max(size, c.replySize-c.replySize>>4) }

func (c *conn) redirected(e *entry, seq int64, to redirect) {
	l := e.lane
	g := e.lane.g
	e.leaveNode(refused)
	l.refuseFrom(seq)
	c.router.hints.Referrals.Refer(g.node.Group)
	if to.bars && (l.barredAt == 0 || seq < l.barredAt) {
		l.barredAt = seq
	}
	if to.leader != g.target {
		// The refusal is newer than the node's last report.
		g.status.Role = "refusing"
		g.status.Serving = true
		g.aim(to.leader)
	}
	c.release()
}

// release writes the replies that are due, in order.
func (c *conn) release() {
	for c.owed > 0 {
		e := c.entry(c.first)
		if e.state == held && (c.router.net.Now() >= e.arrived || c.door.shut) {
			e.state = answered
		}
		if e.state != answered && (e.lane == nil || !c.writeUnanswered(e)) {
			break
		}
		if len(e.text) > 0 {
			c.stream.Write(e.text)
			c.stashed -= len(e.text)
			e.text = e.text[:0]
			if cap(e.text) > 512 {
				e.text = nil
			}
		}
		c.retire(e.lane, tally{count: 1, bytes: int(e.size)})
	}
	c.charge()
	if c.barred && c.owed == 0 && (c.ending || !c.hasLanes && c.g.serves() && !c.mayGoOn()) {
		// Its client is sent back to this node, and must come on a new connection.
		c.close()
	}
	if c.isPaused && !c.place.inLine && !c.mustWait() {
		c.stream.Pause(false)
	}
}

// retire takes the first requests off the connection, once their replies are on their way.
// All are of one lane, or of none.
func (c *conn) retire(l *lane, t tally) {
	c.first += uint32(t.count)
	c.owed -= t.count
	c.pending -= t.bytes
	c.router.stats.Owed -= t.count
	l.drop(t.count)
}

// drop takes the first requests off a lane, which may be nil. One that has been replaced ends with its last.
func (l *lane) drop(count int) {
	if l == nil {
		return
	}
	l.first += int64(count)
	l.owed -= count
	if l.replaced && l.owed == 0 {
		l.close()
	}
}

// writeUnanswered writes a redirect or a timeout for the first request, if it is time to.
func (c *conn) writeUnanswered(e *entry) bool {
	r := c.router
	l := e.lane
	g := e.lane.g
	if e.state == waiting {
		if g.mayAnswer(e) {
			return false
		}
		g.abandoned.add(1, int(e.size))
		r.stats.Timeouts++
		r.stats.Latency.Add(r.net.Now()-e.arrived, 1)
		c.replySize -= c.replySize / 16
		// If the node runs nothing that follows a redirect, that outcome is known without its answer.
		if l.barredAt == 0 || l.first < l.barredAt {
			e.leaveNode(answered)
			if e.form.writes {
				c.writeError(e, respio.ErrOutcome)
			} else {
				c.writeError(e, respio.ErrTimeout)
			}
			return true
		}
		e.leaveNode(refused)
	}
	overtaken, known := l.overtaken()
	if !known || !c.door.shut && g.holds(e.arrived) {
		return false
	}
	if g.leads() && !g.serves() {
		g.target = g.guess(g.target)
	}
	view := leadView{r.master(g.node.Group), g.serves()}
	hasKey := e.form.groups == ""
	switch {
	case overtaken:
		c.writeError(e, e.form.denial(errOvertaken)) // a client would resend it after a redirect, out of order
	case c.atHost && !hasKey:
		c.writeError(e, respio.ErrInterrupted) // no other address stands for the same groups
	case !hasKey && e.form.groups != declare.Own && !c.reloadsOnClose():
		c.writeError(e, errOldMap) // the client's map may name the leader already; this makes some reload theirs
	case c.atHost && view.master == g.node.ID && g.stopping && !c.door.shut:
		c.writeError(e, e.form.denial(errStopped))
	default:
		return c.writeRedirect(e, view)
	}
	return true
}

// writeRedirect writes that of the first request, unless it should wait.
func (c *conn) writeRedirect(e *entry, view leadView) (written bool) {
	r := c.router
	l := e.lane
	group := l.g.node.Group
	pin, isPinned := c.pins[group]
	isOutdated := isPinned && pin.view != view
	// Before the next pipeline, the pin must end, or the connection.
	if (isOutdated || !c.hasLanes && view.isHere) && c.awaitsEnd(e, group) {
		return false
	}
	var to way
	switch _, isPinned = c.pins[group]; {
	case isPinned && isOutdated:
	case !c.hasLanes && view.master == l.g.node.ID:
		to = c.returnToNode(e)
	case e.form.groups != "" && !c.reloadsOnClose():
		to = way{"MOVED", r.front(view.master, false).addr}
	case !c.hasLanes || !view.isHere:
		to = c.wayTo(view.master)
	default:
		if to, written = l.sendBack(e); !written {
			return false
		}
	}
	out := r.encoder(e.resp3)
	if c.redirect(out, e.form, int(e.slot), to, view) == c.wayBack() && c.hasLanes {
		l.noteAsk(e)
	}
	c.active = r.net.Now()
	c.stream.Write(out.Buf)
	return true
}

func (c *conn) writeError(e *entry, text string) {
	out := c.router.encoder(e.resp3)
	out.Error(c.safeError(text))
	e.finish(out)
	c.stream.Write(out.Buf)
}
