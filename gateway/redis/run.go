package redis

import "instep/internal/engine/clients/port"

// A pipeline's replies mostly come in the order of its requests. Small ones are then rendered side by side,
// and the connection's stream, bounds and timeouts are looked at once for all of them.
const (
	smallReply = 512
	// stretchBytes is about the most that is written at once, so that it is still in the cache.
	stretchBytes = 16 << 10
)

var _ port.Bulk = (*Gateway)(nil)

// ReplyRun implements port.Bulk.
func (g *Gateway) ReplyRun(run *port.Run) {
	l := g.lanes[run.Conn]
	for rest := *run; len(rest.Sizes) > 0; {
		if !g.replyInOrder(l, &rest) {
			g.Reply(rest.Conn, rest.Seq, rest.First())
			rest.Drop()
		}
	}
}

// replyInOrder writes and drops the first replies of a run, for as long as each is small and is the next that its client is owed.
// It reports whether there were any. The lane may be nil.
func (g *Gateway) replyInOrder(l *lane, run *port.Run) bool {
	if l == nil || run.Seq != l.first {
		return false
	}
	r := g.router
	c := l.conn
	out := r.encoder(false)
	bodies := run.Bodies
	var done tally
	for _, size := range run.Sizes[:min(len(run.Sizes), l.owed)] {
		e := c.entry(c.first + uint32(done.count))
		start := len(out.b)
		if size > smallReply || start >= stretchBytes || e.lane != l || e.state != waiting || len(e.text) > 0 || e.form.rewrite != nil {
			break
		}
		out.resp3 = e.resp3
		if body := bodies[:size]; !r.codec.renderUsual(out, e.form, body) && r.codec.render(out, e.form, body, r.cluster.Replicas).given {
			break
		}
		bodies = bodies[size:]
		c.measure(e, len(out.b)-start)
		done.add(e)
	}
	if done.count == 0 {
		return false
	}
	run.Seq += int64(done.count)
	run.Bodies = bodies
	run.Sizes = run.Sizes[done.count:]
	l.leaveNode(done)
	c.retire(l, done)
	g.abandoned = backlog{}
	c.stream.Write(out.b)
	c.release()
	r.Clients.Shed(r.net.Now())
	return true
}
