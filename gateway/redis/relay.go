package redis

import (
	"bytes"
	"time"

	"instep/internal/engine/network/netio"
)

// relay is a host's own connection to a node's address. It carries the part of a command for several groups that the
// host cannot answer, because the group is led elsewhere. Only reads go this way.
type relay struct {
	router *Router
	node   int
	stream netio.Conn
	owed   []relayedRequest
	since  time.Duration // when the wait for the first of those began
	logins int           // how many of its passwords have not been refused
}

// relayedRequest is a place in a connection's ring. The relay's own AUTH has no connection.
type relayedRequest struct {
	conn  *conn
	place uint32
}

// relayTo gives the relay to a node, and dials it if need be.
func (r *Router) relayTo(node int) *relay {
	if r.relays[node] != nil {
		return r.relays[node]
	}
	y := &relay{router: r, node: node}
	r.relays[node] = y
	y.stream = r.net.Dial(r.cluster.Nodes[node].ClientAddr(r.Port), y)
	// One of the two machines may have missed a rotation, or its end. A refusal does not undo a login.
	for _, password := range r.cluster.Logins() {
		y.logins++
		y.send(relayedRequest{}, [][]byte{[]byte("AUTH"), []byte(password)})
	}
	return y
}

// relay gives a command its place among the replies, and sends it to the leader of a group.
func (c *conn) relay(group int, f *form, args [][]byte) {
	y := c.router.relayTo(c.router.master(group))
	place := c.enqueue()
	e := c.entry(place)
	*e = entry{text: e.text, form: f, state: relayed, resp3: c.resp3}
	c.awaited++
	if len(y.owed) >= maxOwed {
		relayedRequest{c, place}.fail(errBusy)
		return
	}
	y.send(relayedRequest{c, place}, args)
}

func (y *relay) send(q relayedRequest, args [][]byte) {
	if len(y.owed) == 0 {
		y.since = y.router.net.Now()
	}
	y.owed = append(y.owed, q)
	out := y.router.encoder(false)
	out.array(len(args))
	for _, arg := range args {
		out.bulk(view(arg))
	}
	y.stream.Write(out.b)
}

// Received implements netio.Handler.
func (y *relay) Received(p []byte) (used int) {
	for used < len(p) {
		end, o := replyEnd(p, used)
		if o == incomplete {
			break
		}
		// A redirect bars the relay's connection too.
		isRedirect := bytes.HasPrefix(p[used:], []byte("-MOVED ")) || bytes.HasPrefix(p[used:], []byte("-ASK "))
		if o != complete || len(y.owed) == 0 || isRedirect {
			y.close(errInterrupted)
			return len(p)
		}
		q := y.owed[0]
		if q.conn == nil && p[used] == '-' {
			if y.logins--; y.logins == 0 {
				y.close(errInterrupted)
				return len(p)
			}
		}
		y.owed = y.owed[1:]
		y.since = y.router.net.Now()
		out := y.router.encoder(false)
		out.raw(view(p[used:end]))
		q.answer(out)
		used = end
	}
	return used
}

// Closed implements netio.Handler.
func (y *relay) Closed(error) { y.fail(errInterrupted) }

func (y *relay) close(reason string) {
	y.stream.Close()
	y.fail(reason)
}

func (y *relay) fail(reason string) {
	delete(y.router.relays, y.node)
	for _, q := range y.owed {
		q.fail(reason)
	}
	y.owed = nil
}

// tick closes a relay whose node does not answer, or that has long been idle.
func (y *relay) tick() {
	if waited := y.router.net.Now() - y.since; waited > patience || waited >= answerTimeout && len(y.owed) > 0 {
		y.close(errTimeout)
	}
}

func (q relayedRequest) answer(out *encoder) {
	if c := q.conn; c != nil && !c.gone {
		c.awaited--
		c.expectReplies(len(out.b))
		c.deliver(c.entry(q.place), out)
	}
}

func (q relayedRequest) fail(reason string) {
	var out encoder
	out.error(reason)
	q.answer(&out)
}

// replyEnd finds the end of the reply that begins at p[at]: a line, a bulk string or an array.
func replyEnd(p []byte, at int) (end int, o outcome) {
	if at >= len(p) {
		return 0, incomplete
	}
	if p[at] != '*' && p[at] != '$' {
		n := bytes.IndexByte(p[at:], '\n')
		if n < 0 {
			return 0, incomplete
		}
		return at + n + 1, complete
	}
	n, end, o := header(p, at, p[at])
	if p[at] == '*' {
		for ; n > 0 && o == complete; n-- {
			end, o = replyEnd(p, end)
		}
		return end, o
	}
	if end += n + 2; o == complete && end > len(p) {
		return 0, incomplete
	}
	return end, o
}
