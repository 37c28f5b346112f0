package host

import (
	"slices"

	"instep/internal/engine/network/link"
	"instep/runtime/digest"
	"instep/runtime/node"
	"instep/runtime/wire"
)

// reliable makes a node's reliable links out of lossy ones. The sender keeps each
// message until the receiver's step has read it, and sends what it keeps again on
// each new connection. The link's capacity bounds both ends.
type reliable struct {
	member *member
	ends   []end // by resource, other node and lane
	owed   []*end
}

// end is the two streams between this node and another.
type end struct {
	address link.Envelope // of what goes to the other node

	unread [][]byte // sent, from number first on
	first  uint64

	nonce, next uint64 // of the message to accept next
	read        uint64 // messages of that nonce that steps have read
	isOwed      bool   // an acknowledgement
}

func newReliable(m *member) *reliable {
	r := &reliable{member: m}
	for res := range m.kinds {
		for to := range m.hosts {
			for _, lane := range []wire.Lane{wire.Held, wire.Early} {
				r.ends = append(r.ends, end{address: link.Envelope{Resource: res, To: to, Lane: lane}})
			}
		}
	}
	return r
}

func (r *reliable) end(res, other int, lane wire.Lane) *end {
	return &r.ends[(res*len(r.member.hosts)+other)*2+int(lane)]
}

func (r *reliable) keep(e *link.Envelope, body []byte) {
	s := r.end(e.Resource, e.To, e.Lane)
	s.unread = append(s.unread, slices.Clone(body))
}

func (r *reliable) receive(e *link.Envelope, body string) {
	m, s := r.member, r.end(e.Resource, e.From, e.Lane)
	if e.Ack {
		if e.Nonce == m.Nonce() && e.Seq > s.first {
			k := min(e.Seq-s.first, uint64(len(s.unread)))
			clear(s.unread[:k])
			s.unread = s.unread[k:]
			s.first += k
			m.Acknowledged(e.Resource, e.From, int(k))
		}
		return
	}
	if e.Nonce != s.nonce {
		s.nonce = e.Nonce
		s.next = e.Seq
		s.read = e.Seq
	}
	if e.Seq == s.next {
		s.next++
		m.Deliver(e.Resource, e.From, e.Lane, node.Message{Nonce: e.Nonce, Seq: e.Seq, Body: body})
	}
}

func (r *reliable) consumed(res, sender int, lane wire.Lane, m node.Message) {
	if s := r.end(res, sender, lane); m.Nonce == s.nonce {
		s.read = m.Seq + 1
		r.owe(s)
	}
}

func (r *reliable) owe(s *end) {
	if !s.isOwed {
		s.isOwed = true
		r.owed = append(r.owed, s)
	}
}

// acknowledge tells senders what has been read. The steps that read it must be in the log.
func (r *reliable) acknowledge() {
	for _, s := range r.owed {
		e := s.address
		e.Ack = true
		e.Nonce = s.nonce
		e.Seq = s.read
		s.isOwed = false
		r.member.send(&e, nil, digest.Bytes(nil))
	}
	r.owed = r.owed[:0]
}

// resend repeats what the last connection to a host may have lost.
func (r *reliable) resend(host int) {
	m := r.member
	for i := range r.ends {
		s := &r.ends[i]
		if m.hosts[s.address.To] != host {
			continue
		}
		for k, body := range s.unread {
			e := s.address
			e.Nonce = m.Nonce()
			e.Seq = s.first + uint64(k)
			m.send(&e, body, digest.Bytes(body))
		}
		if s.nonce != 0 {
			r.owe(s)
			m.activate()
		}
	}
}
