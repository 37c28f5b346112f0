package node

import (
	"slices"

	"instep/internal/engine/clients/port"
)

// UnreadBytes is the port.Size of the requests of a port that no step has read.
func (n *Node) UnreadBytes(res int) int {
	p := &n.resources[res]
	bytes := port.Size(p.requests.items[p.requests.head:])
	for _, c := range p.turns {
		bytes += port.Size(c.requests.items[c.requests.head:])
	}
	return bytes
}

// MakeRoom brings a port's UnreadBytes below a limit, if it can, by dropping what the design has refused of connections that
// have closed. A full port takes nothing, not even the request that those wait for. To the design they were never sent.
// It gives the number of requests that it dropped, and the bytes that are left.
func (n *Node) MakeRoom(res, limit int) (dropped, unread int) {
	p := &n.resources[res]
	if unread = n.UnreadBytes(res); unread < limit {
		return 0, unread
	}
	p.turns = slices.DeleteFunc(p.turns, func(c *connection) bool {
		if unread < limit || !c.gone || !c.watched {
			return false
		}
		dropped += c.requests.len()
		unread -= port.Size(c.requests.items[c.requests.head:])
		delete(p.separated, c.id)
		return true
	})
	if dropped > 0 {
		n.Notify(res) // their closings need wait no longer
	}
	return dropped, unread
}

// noteGone remembers that connections have closed, for as long as they may have unread requests.
func (p *portEnd) noteGone(closed []int64) {
	p.leavers = slices.DeleteFunc(p.leavers, func(c closing) bool { return c.after <= p.served })
	for _, conn := range closed {
		p.leavers = append(p.leavers, closing{conn: conn, after: p.served + uint64(p.requests.len())})
	}
	if p.requests.len() == 0 {
		p.markGone()
	}
}

// markGone empties leavers, once all unread requests are in their connections' queues.
func (p *portEnd) markGone() {
	for _, left := range p.leavers {
		if c := p.separated[left.conn]; c != nil {
			c.gone = true
		}
	}
	p.leavers = p.leavers[:0]
}
