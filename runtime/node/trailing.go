package node

import (
	"slices"

	"instep/internal/engine/clients/port"
)

// A connection's replies leave in the order in which the design wrote them. So an early reply
// that follows a held one on its connection trails that one, and leaves with it.

// trailer is such an early reply, or a run of them.
type trailer struct {
	resource int
	replies  port.Run
}

// trailers is a node's early replies that wait.
type trailers struct {
	after map[uint64][]trailer // by the number of the held output that they follow
	bytes int
	// emitted is how many held outputs have left, and so the number of the first that has not.
	emitted uint64
	// last has each connection's last reply that is still held, among the held outputs before indexed.
	last    map[replyLine]uint64
	indexed uint64
}

// replyLine is one connection of one port.
type replyLine struct {
	resource int
	conn     int64
}

// leaderOf gives the number of the last held reply on o's connection, among the first end of the node's held outputs.
func (n *Node) leaderOf(o *Output, end int) (number uint64, isHeld bool) {
	t := &n.trailers
	for t.indexed = max(t.indexed, t.emitted+uint64(n.released)); t.indexed < t.emitted+uint64(end); t.indexed++ {
		if held := &n.held[t.indexed-t.emitted]; !n.resources[held.Resource].isLink {
			if t.last == nil {
				t.last = map[replyLine]uint64{}
				t.after = map[uint64][]trailer{}
			}
			t.last[replyLine{held.Resource, held.Conn}] = t.indexed
		}
	}
	if len(t.last) == 0 {
		return 0, false
	}
	number, isHeld = t.last[replyLine{o.Resource, o.Conn}]
	return number, isHeld && number >= t.emitted+uint64(n.released)
}

// add keeps a copy of replies until the held output with that number leaves.
func (t *trailers) add(leader uint64, resource int, replies port.Run) {
	replies.Bodies = slices.Clone(replies.Bodies)
	replies.Sizes = slices.Clone(replies.Sizes)
	t.after[leader] = append(t.after[leader], trailer{resource, replies})
	t.bytes += len(replies.Bodies) + heldOverhead
}

// follow hands over the replies that trail o, which has that number and has just left.
func (t *trailers) follow(o *Output, number uint64, sink Sink) {
	if on := (replyLine{o.Resource, o.Conn}); t.last[on] == number {
		delete(t.last, on)
	}
	for _, trailer := range t.after[number] {
		sink.Replies(trailer.resource, &trailer.replies)
		t.bytes -= len(trailer.replies.Bodies) + heldOverhead
	}
	delete(t.after, number)
}
