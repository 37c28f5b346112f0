package link

import (
	"time"

	"instep/runtime/wire"
)

// A fence is one round trip between two hosts, for all the groups that they share. Each frame of kindFence has
//
//	Uint question, Uint answer, then any number of pairs of Uint node and Int value
//
// A question is a reading of the asker's Lamport clock, and an answer repeats the last that its sender has received.
// The pairs are what the sender's nodes show, as far as that has changed since its last such frame on the connection.
// So whoever has the answer to a question knows what those nodes showed at some time after it asked. All of that is
// forgotten with the connection, and so with the peer's process.

// exchange is the fence's part of a connection.
type exchange struct {
	asked, answered uint64        // this host's last question, and the last that the peer has answered
	awaited         time.Duration // since when an answer is due
	shown           []int64       // by the ids of the peer's nodes
	toAnswer        uint64
	news            []byte
	isOwed          bool // it is in Mesh.owed
}

// Witness is what the fence knows of one node on another host. It is zero if that host cannot be asked.
type Witness struct {
	// Shows is the node's value at some time after this host put the question Answered.
	Shows           int64
	Asked, Answered uint64
	// Awaited is since when the host has brought no answer, if it owes one.
	Awaited time.Duration
}

func (m *Mesh) fenceTo(host int) *conn {
	if p := m.byHost[host]; p != nil && p.connected() && p.conn.exchange != nil {
		return p.conn
	}
	return nil
}

// Witness describes a node of a host, by its id in the cluster.
func (m *Mesh) Witness(host, node int) Witness {
	c := m.fenceTo(host)
	if c == nil {
		return Witness{}
	}
	x := c.exchange
	return Witness{Shows: x.shown[node], Asked: x.asked, Answered: x.answered, Awaited: x.awaited}
}

// Advance moves the Clock past its last reading and past least, and gives it.
func (m *Mesh) Advance(least uint64) uint64 {
	m.clock = max(m.clock, least) + 1
	return m.clock
}

// Ask has the next FlushFence put a question to a host. Each is a later result of Advance than the last.
func (m *Mesh) Ask(host int, question uint64) {
	c := m.fenceTo(host)
	if c == nil {
		return
	}
	if c.exchange.answered == c.exchange.asked {
		c.exchange.awaited = m.Net.Now()
	}
	c.exchange.asked = question
	m.owe(c)
}

// Show has the next FlushFence tell a host the value of one of this host's nodes.
func (m *Mesh) Show(host, node int, value int64) {
	if c := m.fenceTo(host); c != nil {
		c.exchange.news = wire.AppendInt(wire.AppendUint(c.exchange.news, uint64(node)), value)
		m.owe(c)
	}
}

// Answered reports whether any Witness has changed by its peer's word since the last call.
func (m *Mesh) Answered() bool {
	answered := m.answered
	m.answered = false
	return answered
}

func (m *Mesh) owe(c *conn) {
	if !c.exchange.isOwed {
		c.exchange.isOwed = true
		m.owed = append(m.owed, c)
	}
}

// FlushFence sends questions, answers and news. Show must have been told of each step that has been recorded.
func (m *Mesh) FlushFence() {
	for _, c := range m.owed {
		if c.closed {
			continue
		}
		x := c.exchange
		frame := wire.AppendUint(wire.AppendUint(beginData(m.fenceFrame, kindFence), x.asked), x.toAnswer)
		m.fenceFrame = append(frame, x.news...)
		m.write(c.peer, m.fenceFrame)
		x.news = x.news[:0]
		x.isOwed = false
	}
	clear(m.owed)
	m.owed = m.owed[:0]
}

// takeFence takes a frame of kindFence.
func (c *conn) takeFence(body []byte) error {
	m := c.mesh
	x := c.exchange
	r := c.openFrame(body, false)
	question := r.Uint()
	answer := r.Uint()
	for r.Offset() < len(body) && !r.Bad() {
		node := r.Uint()
		if node >= uint64(len(m.Cluster.Nodes)) || m.Cluster.Nodes[node].Host != c.peer.host {
			return errMalformed
		}
		x.shown[node] = r.Int()
		m.answered = true
	}
	if r.Bad() || answer > x.asked {
		return errMalformed
	}
	if answer > x.answered {
		x.answered = answer
		x.awaited = m.Net.Now()
		m.answered = true
	}
	if question > x.toAnswer {
		x.toAnswer = question
		m.clock = max(m.clock, question)
		m.owe(c)
	}
	return nil
}
