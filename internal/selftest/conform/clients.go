package conform

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"time"

	"instep/internal/engine/network/netio"
	"instep/internal/engine/sim"
)

const (
	// clientID is the id of the model's client, and its connections follow firstConn.
	clientID  = 99
	firstConn = 2_000_000
	// answerBase splits a reply's body: the request's body, and below it some state.
	answerBase = 100
)

// clients is the world outside the cluster. Each request has a body of its own.
type clients struct {
	run     *run
	net     *sim.Net
	conns   []*connection
	senders map[int64]*connection // by body
}

// connection is a client's end of one.
type connection struct {
	id       int64 // in the model
	listener *listener
	stream   netio.Conn
	sent     []int64 // bodies
	// delivered counts the requests that have reached the node, and expected lists the replies that have left it and not arrived.
	delivered int
	expected  []*event
	// The client has closed it; the network has; the node has been told of either.
	closed, broken, seenClosed bool
}

func (cs *clients) begin(r *run) {
	cs.run = r
	cs.senders = map[int64]*connection{}
	cs.net = r.NewNet(sim.Outside, func() {
		r.After(0, func() {
			cs.net.Poll(0)
			cs.net.Flush()
		})
	})
}

// work schedules bursts of requests over the next busyTime.
func (cs *clients) work() {
	r := cs.run
	for range 4 + r.Rand.IntN(8) {
		r.After(time.Duration(r.Rand.Int64N(int64(busyTime))), func() {
			if listeners := pick(r.Rand, r.nodes...).listeners; len(listeners) > 0 {
				cs.burst(pick(r.Rand, listeners...))
			}
		})
	}
}

func (cs *clients) burst(l *listener) {
	random := cs.run.Rand
	if !l.current() {
		return
	}
	for range 1 + random.IntN(3) {
		c := cs.connect(l)
		if c.closed || c.broken {
			break
		}
		body := int64(len(cs.senders) + 1)
		cs.senders[body] = c
		c.sent = append(c.sent, body)
		if l.front.kind == outputFront {
			c.stream.Write([]byte("true\n"))
		} else {
			c.stream.Write(fmt.Appendln(nil, body))
		}
		if random.IntN(6) == 0 {
			c.closed = true
			c.stream.Close()
		}
	}
	cs.net.Flush()
}

// connect gives an open connection to l, or a new one.
func (cs *clients) connect(l *listener) *connection {
	if l.taker != nil {
		return l.taker
	}
	open := slices.DeleteFunc(slices.Clone(cs.conns), func(c *connection) bool { return c.listener != l || c.closed || c.broken })
	if len(open) > 0 && cs.run.Rand.IntN(2) == 0 {
		return pick(cs.run.Rand, open...)
	}
	c := &connection{id: int64(firstConn + len(cs.conns)), listener: l}
	c.stream = cs.net.Dial(l.addr, c)
	cs.conns = append(cs.conns, c)
	if l.front.kind == outputFront {
		l.taker = c
	}
	return c
}

// rest requires that nothing is on its way between a client and a node. It gives orders that are enabled if a reply waits in the model.
func (cs *clients) rest() (peeks []order, err error) {
	for _, c := range cs.conns {
		l := c.listener
		switch {
		case !l.current() || c.broken:
		case c.closed && c.delivered > 0 && !c.seenClosed:
			return nil, fmt.Errorf("node %d was never told that connection %d had closed", l.node, c.id)
		case c.closed:
		case c.delivered < len(c.sent):
			return nil, fmt.Errorf("node %d never got the request %d", l.node, c.sent[c.delivered])
		default:
			peeks = append(peeks, order{op: opPeek, front: l.front.name, node: l.node, conn: c.id})
		}
	}
	return peeks, nil
}

// Closed implements netio.Handler.
func (c *connection) Closed(error) { c.broken = true }

// Received implements netio.Handler.
func (c *connection) Received(p []byte) (used int) {
	for {
		line, _, whole := bytes.Cut(p[used:], []byte("\n"))
		if !whole {
			return used
		}
		used += len(line) + 1
		if err := c.take(line); err != nil {
			c.listener.run.fail("connection %d to node %d got %s: %w", c.id, c.listener.node, line, err)
		}
	}
}

// take puts what a client got into the trace, in the place of the reply that the node gave.
func (c *connection) take(line []byte) error {
	var answer struct {
		Line  int64
		Reply json.RawMessage
	}
	if err := json.Unmarshal(line, &answer); err != nil || answer.Reply == nil {
		return err
	}
	i := slices.IndexFunc(c.expected, func(e *event) bool { return e.order.seq == answer.Line })
	if i < 0 {
		return fmt.Errorf("the node gave no reply to request %d", answer.Line)
	}
	e := c.expected[i]
	c.expected = slices.Delete(c.expected, i, i+1)
	kind := c.listener.front.kind
	if kind == inputFront {
		return nil
	}
	body, err := strconv.ParseInt(string(answer.Reply), 10, 64)
	if err == nil && kind == callFront && body/answerBase != c.sent[answer.Line-1] {
		return fmt.Errorf("that answers another request than %d", c.sent[answer.Line-1])
	}
	e.order.body = body
	e.void = false
	return err
}
