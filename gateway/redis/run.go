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
	r := g.router
	out := r.encoder(false)
	first := run.Seq
	for len(run.Sizes) > 0 && run.Sizes[0] <= smallReply && len(out.b) < stretchBytes {
		e := l.waiting(run.Seq)
		if e == nil || e != l.conn.entry(l.conn.first) || len(e.text) > 0 || e.form.rewrite != nil {
			break
		}
		start := len(out.b)
		out.resp3 = e.resp3
		if r.codec.render(out, e.form, view(run.First()), r.cluster.Replicas).given {
			break
		}
		l.conn.measure(e, len(out.b)-start)
		e.leaveNode(answered)
		l.conn.retire(e)
		run.Drop()
	}
	if run.Seq == first {
		return false
	}
	g.abandoned = backlog{}
	l.conn.stream.Write(out.b)
	l.conn.release()
	r.Clients.Shed(r.net.Now())
	return true
}
