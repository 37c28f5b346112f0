package front

import (
	"time"

	"instep/runtime/port"
)

// proxy is the loop's end of a front end.
type proxy struct {
	front   *Front
	inner   port.Frontend
	arrived inputs // from the clients' thread
	ready   inputs // for the loop's next call of Requests
	lent    inputs // by its last
}

// Requests implements port.Frontend.
func (p *proxy) Requests() (requests []port.Request, closed []int64) {
	if !p.front.apart {
		requests, closed = p.inner.Requests()
	}
	if !p.ready.empty() {
		p.ready.add(requests, closed)
		p.lent.reset()
		p.lent.take(&p.ready)
		requests, closed = p.lent.requests, p.lent.closed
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
	w.all, w.bodies = append(w.all, letter{to: p, conn: conn, seq: seq, size: len(body)}), append(w.bodies, body...)
}

// Tick implements port.Frontend.
func (p *proxy) Tick(now time.Duration, status port.Status) {
	if !p.front.apart {
		p.inner.Tick(now, status)
		return
	}
	w := &p.front.written
	w.all, w.ticks = append(w.all, letter{to: p, size: isTick}), append(w.ticks, tick{now, status})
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
	in.requests, in.closed = append(in.requests, requests...), append(in.closed, closed...)
}

func (in *inputs) reset() {
	clear(in.requests)
	in.requests, in.closed = in.requests[:0], in.closed[:0]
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

// letters is calls of Reply and Tick, in order.
type letters struct {
	all    []letter
	bodies []byte
	ticks  []tick
}

type letter struct {
	to        *proxy
	conn, seq int64
	size      int // of a reply's body, or isTick
}

const isTick = -1

type tick struct {
	now    time.Duration
	status port.Status
}

func (l *letters) reset() {
	if cap(l.bodies) > 1<<20 && len(l.bodies) < cap(l.bodies)/64 {
		l.bodies = nil
	}
	l.all, l.bodies, l.ticks = l.all[:0], l.bodies[:0], l.ticks[:0]
}

// take moves all of from to the end of l.
func (l *letters) take(from *letters) {
	if len(l.all) == 0 {
		*l, *from = *from, *l
		return
	}
	l.all, l.bodies, l.ticks = append(l.all, from.all...), append(l.bodies, from.bodies...), append(l.ticks, from.ticks...)
	from.reset()
}

// deliver makes the calls, and empties l.
func (l *letters) deliver() {
	if len(l.all) == 0 {
		return
	}
	bodies, ticks := l.bodies, l.ticks
	for i := range l.all {
		if e := &l.all[i]; e.size == isTick {
			e.to.inner.Tick(ticks[0].now, ticks[0].status)
			ticks = ticks[1:]
		} else {
			e.to.inner.Reply(e.conn, e.seq, bodies[:e.size])
			bodies = bodies[e.size:]
		}
	}
	l.reset()
}
