package node

import (
	"math/bits"
	"slices"

	"instep/internal/engine/clients/port"
	"instep/runtime/wire"
)

// A design need not read closings, or may take only some. So beyond this many, the oldest are dropped.
const maxClosings = 1 << 16

// NoConn is the Output.Conn of a reply to a connection that its port never had.
const NoConn = -1

// portEnd is a node's end of a port. Requests wait in one queue, in the order of
// arrival. If no step takes the oldest, they are separated into a queue for each
// connection, and stay so until all have been read.
type portEnd struct {
	ordinal  int64 // among the design's ports
	requests queue[port.Request]
	served   uint64 // requests that have left that queue
	closings queue[closing]
	leavers  []closing     // connections that closed while that queue may have had their requests
	prepared *preparations // nil unless another thread may prepare batches
	sighted  sighted

	separated map[int64]*connection
	turns     []*connection // the same ones, in the order in which they are offered
	watched   uint64        // served, when the node's watch began
}

// connection is the unread requests of one connection, of which there is at least one.
type connection struct {
	id       int64
	requests queue[port.Request]
	watched  bool // none has been read since the node's watch began
	stuck    bool // its closing may be read ahead of them
	gone     bool // it has closed
}

type closing struct {
	conn  int64
	after uint64 // requests that come before it
	taken int    // 1 if the running step has read it
}

// numberPorts makes room in the connections' numbers to tell the ports apart.
func (n *Node) numberPorts() {
	var count int64
	for i, s := range n.design.Schema.Resources {
		if s.Kind == KindPort {
			n.resources[i].ordinal = count
			n.portBits = bits.Len64(uint64(count))
			count++
		}
	}
}

// connOffset is what the design calls a front end's connection, less the boot's nonce.
func (n *Node) connOffset(r *resource, conn int64) int64 { return conn<<(n.portBits&63) | r.ordinal }

// Submit queues what a port's front end has gathered.
func (n *Node) Submit(res int, requests []port.Request, closed []int64) {
	r := &n.resources[res]
	r.requests.push(requests...)
	if len(r.turns) > 0 {
		r.separate()
	}
	if r.prepared != nil {
		r.prepared.dropBefore(r.served)
	}
	for _, conn := range closed {
		if r.closings.len() == maxClosings {
			r.closings.taken++
			r.closings.pop()
		}
		r.closings.push(closing{conn: conn, after: r.served + uint64(r.requests.len())})
	}
	if len(closed) > 0 {
		r.noteGone(closed)
	}
	n.arrivals++
	n.Notify(res)
}

// Request reads the next request of one of a port's connections.
func (tx *Tx) Request(res int) (conn, seq int64, body *wire.Reader) {
	if tx.replay != nil {
		return tx.replayRequest()
	}
	r := tx.touch(res)
	from := tx.nextQueue(r)
	if from == nil || from.peek() == nil {
		return 0, 0, nil
	}
	next := from.items[from.head+from.taken:][:1]
	from.taken++
	tx.takes = append(tx.takes, take{from: r, taken: &from.taken})
	tx.recordRequests(r, next)
	tx.checkInput()
	return tx.openRequest(r, &next[0])
}

// nextQueue chooses the queue of the port r that a read takes from. It gives nil for a connection that the step has closed.
func (tx *Tx) nextQueue(r *resource) *queue[port.Request] {
	if len(r.turns) == 0 {
		return &r.requests
	}
	c := r.turns[tx.choose(len(r.turns)).i]
	if c.stuck && r.isClosing(c.id) {
		return nil
	}
	return &c.requests
}

// Closed reads a connection that has closed. Its requests come first, unless they are stuck.
func (tx *Tx) Closed(res int) (conn int64, ok bool) {
	base := int64(tx.node.nonce)
	if tx.replay != nil {
		return base + int64(tx.replay.Uint()), true
	}
	r := tx.touch(res)
	all := r.closings.items[r.closings.head:]
	if len(all) == 0 {
		return 0, false
	}
	c := &all[0]
	if len(all) > 1 && c.after <= r.served {
		c = &all[tx.choose(len(all)).i]
	}
	if c.taken > 0 {
		return 0, false
	}
	if r.hasRequestsBefore(c) {
		r.refused = true
		tx.refused = true
		return 0, false
	}
	c.taken++
	tx.takes = append(tx.takes, take{from: r, taken: &c.taken})
	offset := tx.node.connOffset(r, c.conn)
	tx.Rec = wire.AppendUint(tx.Rec, uint64(offset))
	return base + offset, true
}

// hasRequestsBefore reports whether a closing must still wait for requests.
func (p *portEnd) hasRequestsBefore(c *closing) bool {
	if len(p.turns) == 0 {
		return c.after > p.served
	}
	unread := p.separated[c.conn]
	return unread != nil && unread.requests.peek() != nil && !unread.stuck
}

// isClosing reports whether the running step has read the closing of a connection.
func (p *portEnd) isClosing(conn int64) bool {
	return slices.ContainsFunc(p.closings.items[p.closings.head:], func(c closing) bool { return c.conn == conn && c.taken > 0 })
}

// separate moves the requests to their connections' queues.
func (p *portEnd) separate() {
	if p.separated == nil {
		p.separated = map[int64]*connection{}
	}
	for q := p.requests.peek(); q != nil; q = p.requests.peek() {
		c := p.separated[q.Conn]
		if c == nil {
			c = &connection{id: q.Conn}
			p.separated[c.id] = c
			p.turns = append(p.turns, c)
		}
		c.requests.push(*q)
		p.requests.taken++
		p.requests.pop()
		p.served++
	}
	p.markGone()
}

// consumeOutOfOrder makes final the read of a closing or of a separated request, which raised taken.
func (p *portEnd) consumeOutOfOrder(taken *int) {
	i := slices.IndexFunc(p.turns, func(c *connection) bool { return taken == &c.requests.taken })
	if i < 0 {
		p.consumeClosing()
		return
	}
	c := p.turns[i]
	c.requests.pop()
	c.watched = false
	c.stuck = false
	p.forget(c)
	if c.requests.len() > 0 {
		p.separated[c.id] = c
		p.turns = append(p.turns, c)
	}
}

// consumeClosing removes the first closing that has been read, and its connection's requests.
func (p *portEnd) consumeClosing() {
	all := p.closings.items[p.closings.head:]
	i := slices.IndexFunc(all, func(c closing) bool { return c.taken > 0 })
	if c := p.separated[all[i].conn]; c != nil {
		// The step may also have read some of them, and those are consumed in their turn.
		c.requests.items = c.requests.items[:c.requests.head+c.requests.taken]
		if c.requests.len() == 0 {
			p.forget(c)
		}
	}
	copy(all[1:], all[:i])
	p.closings.taken++
	p.closings.pop()
}

func (p *portEnd) forget(c *connection) {
	delete(p.separated, c.id)
	i := slices.Index(p.turns, c)
	p.turns = slices.Delete(p.turns, i, i+1)
}

func (p *portEnd) unreadRequests() int {
	count := p.requests.len()
	for _, c := range p.turns {
		count += c.requests.len()
	}
	return count
}
