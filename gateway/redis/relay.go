package redis

import (
	"time"

	"instep/gateway/respio"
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
	resp3  bool          // the protocol of its last request
	logins int           // how many of its passwords have not been refused
	// hasPromised says that it has said NO-RESEND, without which a strict cluster would refuse its sums.
	hasPromised bool
}

// relayedRequest is a place in a connection's ring. The relay's own AUTH, CLIENT or HELLO has no connection.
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
// The connection's own lane must be owed nothing, since it finds its entries by counting.
func (c *conn) relay(group int, f *form, args [][]byte) {
	y := c.router.relayTo(c.router.master(group))
	place := c.enqueue()
	e := c.entry(place)
	*e = entry{text: e.text, form: f, state: relayed, resp3: c.RESP3}
	c.own.skipped++
	c.awaited++
	if len(y.owed) >= maxOwed {
		relayedRequest{c, place}.fail(errBusy)
		return
	}
	if c.router.cluster.StrictWrites && !y.hasPromised {
		y.hasPromised = true
		y.send(relayedRequest{}, [][]byte{[]byte("CLIENT"), []byte("NO-RESEND"), []byte("ON")})
	}
	if y.resp3 != c.RESP3 {
		y.resp3 = c.RESP3
		y.send(relayedRequest{}, [][]byte{[]byte("HELLO"), []byte(map[bool]string{false: "2", true: "3"}[y.resp3])})
	}
	y.send(relayedRequest{c, place}, args)
}

func (y *relay) send(q relayedRequest, args [][]byte) {
	if len(y.owed) == 0 {
		y.since = y.router.net.Now()
	}
	y.owed = append(y.owed, q)
	out := y.router.encoder(false)
	out.Command(args)
	y.stream.Write(out.Buf)
}

// Received implements netio.Handler.
func (y *relay) Received(p []byte) (used int) {
	for used < len(p) {
		end, o := respio.ReplyEnd(p, used)
		if o == respio.Incomplete {
			break
		}
		// Such a refusal bars the relay's connection, and not the client's.
		isBarred := p[used] == '-' && respio.ProvokesResend(view(p[used+1:]))
		if o != respio.Complete || len(y.owed) == 0 || isBarred && y.owed[0].conn != nil {
			y.close(respio.ErrInterrupted)
			return len(p)
		}
		q := y.owed[0]
		if q.conn == nil && p[used] == '-' {
			if y.logins--; y.logins == 0 {
				y.close(respio.ErrInterrupted)
				return len(p)
			}
		}
		y.owed = y.owed[1:]
		y.since = y.router.net.Now()
		out := y.router.encoder(false)
		out.Raw(view(p[used:end]))
		q.answer(out)
		used = end
	}
	return used
}

// Closed implements netio.Handler.
func (y *relay) Closed(error) { y.fail(respio.ErrInterrupted) }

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
		y.close(respio.ErrTimeout)
	}
}

func (q relayedRequest) answer(out *respio.Encoder) {
	if c := q.conn; c != nil && !c.gone {
		c.awaited--
		c.expectReplies(len(out.Buf))
		c.deliver(c.entry(q.place), out)
	}
}

func (q relayedRequest) fail(reason string) {
	var out respio.Encoder
	out.Error(reason)
	q.answer(&out)
}
