package front

import (
	"time"

	"instep/internal/engine/clients/port"
)

// proxy is the loop's end of a front end.
type proxy struct {
	front   *Front
	inner   port.Frontend
	arrived inputs // from the clients' thread
	ready   inputs // for the loop's next call of Requests
	lent    inputs // by its last

	prepare  port.Prepare // may be nil
	gathered uint64       // requests, from inner so far
}

// PrepareWith implements port.Threaded.
func (p *proxy) PrepareWith(prepare port.Prepare) { p.prepare = prepare }

// HeedUnread implements port.Heeding.
func (p *proxy) HeedUnread(unread func() int) {
	if h, ok := p.inner.(port.Heeding); ok {
		h.HeedUnread(unread)
	}
}

// Requests implements port.Frontend.
func (p *proxy) Requests() (requests []port.Request, closed []int64) {
	if !p.front.apart {
		requests, closed = p.inner.Requests()
		p.gathered += uint64(len(requests))
	}
	if !p.ready.empty() {
		p.ready.add(requests, closed)
		p.lent.reset()
		p.lent.take(&p.ready)
		requests = p.lent.requests
		closed = p.lent.closed
	}
	p.front.taken += int64(len(requests))
	return requests, closed
}

// Reply implements port.Frontend.
func (p *proxy) Reply(conn, seq int64, body []byte) {
	if !p.front.apart {
		p.inner.Reply(conn, seq, body)
		return
	}
	w := &p.front.written
	w.address(p, conn, seq, 1, len(body))
	w.sizes = append(w.sizes, int32(len(body)))
	w.bodies = append(w.bodies, body...)
}

// ReplyRun implements port.Bulk.
func (p *proxy) ReplyRun(run *port.Run) {
	if !p.front.apart {
		port.ReplyRun(p.inner, run)
		return
	}
	w := &p.front.written
	w.address(p, run.Conn, run.Seq, len(run.Sizes), len(run.Bodies))
	w.sizes = append(w.sizes, run.Sizes...)
	w.bodies = append(w.bodies, run.Bodies...)
}

// Tick implements port.Frontend.
func (p *proxy) Tick(now time.Duration, status port.Status) {
	if !p.front.apart {
		p.inner.Tick(now, status)
		return
	}
	w := &p.front.written
	w.all = append(w.all, letter{to: p})
	w.ticks = append(w.ticks, tick{now, status})
}

// Shutdown implements port.Frontend.
func (p *proxy) Shutdown() {
	p.front.Join()
	p.inner.Shutdown()
	p.ready.reset() // their clients have been answered
}

// inputs is what a front end has for its node.
type inputs struct {
	requests []port.Request
	closed   []int64
}

func (in *inputs) empty() bool { return len(in.requests)+len(in.closed) == 0 }

func (in *inputs) add(requests []port.Request, closed []int64) {
	in.requests = append(in.requests, requests...)
	in.closed = append(in.closed, closed...)
}

func (in *inputs) reset() {
	clear(in.requests)
	in.requests = in.requests[:0]
	in.closed = in.closed[:0]
}

// take moves all of from to the end of in.
func (in *inputs) take(from *inputs) {
	if in.empty() {
		*in, *from = *from, *in
		return
	}
	in.add(from.requests, from.closed)
	from.reset()
}

// letters is runs of replies and calls of Tick, in order.
type letters struct {
	all    []letter
	bodies []byte
	sizes  []int32
	ticks  []tick
	run    port.Run // that is being delivered
	slack  int      // uses in a row that needed little of bodies
}

// maxSlack is the slack at which a large buffer is dropped. A tick alone must not do it, since ticks come between the bursts.
const maxSlack = 16

type letter struct {
	to        *proxy
	conn, seq int64
	count     int // of replies; 0 for a tick
	bytes     int // of their bodies
}

// address notes some replies, as a part of the last letter if they continue its run.
func (l *letters) address(to *proxy, conn, seq int64, count, bytes int) {
	if n := len(l.all); n > 0 {
		if last := &l.all[n-1]; last.to == to && last.conn == conn && last.count > 0 && last.seq+int64(last.count) == seq {
			last.count += count
			last.bytes += bytes
			return
		}
	}
	l.all = append(l.all, letter{to, conn, seq, count, bytes})
}

type tick struct {
	now    time.Duration
	status port.Status
}

func (l *letters) reset() {
	l.slack++
	if cap(l.bodies) <= 1<<20 || len(l.bodies) >= cap(l.bodies)/64 {
		l.slack = 0
	} else if l.slack >= maxSlack {
		l.bodies = nil
	}
	l.all = l.all[:0]
	l.bodies = l.bodies[:0]
	l.ticks = l.ticks[:0]
	l.sizes = l.sizes[:0]
	l.run = port.Run{}
}

// take moves all of from to the end of l.
func (l *letters) take(from *letters) {
	if len(l.all) == 0 {
		*l, *from = *from, *l
		return
	}
	l.all = append(l.all, from.all...)
	l.bodies = append(l.bodies, from.bodies...)
	l.ticks = append(l.ticks, from.ticks...)
	l.sizes = append(l.sizes, from.sizes...)
	from.reset()
}

// deliver makes the calls, and empties l.
func (l *letters) deliver() {
	if len(l.all) == 0 {
		return
	}
	bodies := l.bodies
	sizes := l.sizes
	ticks := l.ticks
	for i := range l.all {
		if e := &l.all[i]; e.count == 0 {
			e.to.inner.Tick(ticks[0].now, ticks[0].status)
			ticks = ticks[1:]
		} else {
			l.run = port.Run{Conn: e.conn, Seq: e.seq, Bodies: bodies[:e.bytes], Sizes: sizes[:e.count]}
			port.ReplyRun(e.to.inner, &l.run)
			bodies = bodies[e.bytes:]
			sizes = sizes[e.count:]
		}
	}
	l.reset()
}
