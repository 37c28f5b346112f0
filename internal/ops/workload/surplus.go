package workload

import (
	"cmp"
	"fmt"
	"hash/maphash"
)

// Surplus is the replies on one JSON port that no attempt has: a further and different one to a request, or one to no request.
type Surplus struct {
	Count   int
	Example string
}

// Surpluses has a Surplus for each port that had any, by its place in Description.Ports.
type Surpluses map[int]Surplus

// Add counts more.
func (s Surpluses) Add(more Surpluses) {
	for port, m := range more {
		s[port] = Surplus{s[port].Count + m.Count, cmp.Or(s[port].Example, m.Example)}
	}
}

var replySeed = maphash.MakeSeed()

// noteSurplus counts a reply to a line that is not open, unless it repeats that line's answer or follows an unknown outcome.
func (s *session) noteSurplus(line int, reply []byte) {
	if first, ended := s.ended[line]; ended && (first.isUnknown || first.digest == maphash.Bytes(replySeed, reply)) {
		return
	}
	example := fmt.Sprintf("node %d sent %s for line %d of a connection", s.client.node.ID, Brief(string(reply)), line)
	s.client.Surplus.Add(Surpluses{s.client.port: {1, example}})
}

// ending is how a line of a JSON connection first ended.
type ending struct {
	isUnknown bool
	digest    uint64 // of the reply
}

// remembered is for how many of a connection's last lines it keeps that.
const remembered = 4096

func (s *session) noteEnding(line int, outcome Outcome, reply []byte) {
	s.ended[line] = ending{outcome == Unknown, maphash.Bytes(replySeed, reply)}
	delete(s.ended, line-remembered)
}
