package node

import (
	"math"
	"time"
)

// A guard may refuse the oldest input of a resource, and the model then lets a step
// read another. This file keeps such an input from blocking the rest for ever.
//
// Turning to another connection's request loses nothing, so that is done as soon as
// the node has nothing else to do. Reading a later message of a stream loses the
// earlier ones, and reading a closing loses the connection's requests. The node
// therefore watches those for a while, in case a step takes them after all, and
// then skips as few as it can.

// patience is how long a refused input keeps its place.
const patience = 100 * time.Millisecond

// watch is a wait for refused inputs to be read.
type watch struct {
	running, ended  bool
	until           time.Duration
	arrivals, steps uint64 // the node's counts when it began
}

// skip chooses how many of a stuck stream's messages a read passes over, and gives the next.
func (tx *Tx) skip(r *resource, s *stream) *Message {
	later := s.messages.len() - s.messages.taken - 1
	for range tx.choose(1 + min(s.reach, later)).i {
		s.messages.taken++
		tx.takes = append(tx.takes, take{from: r, stream: s, taken: &s.messages.taken})
	}
	return s.messages.peek()
}

// unblockIdle offers more inputs to a node that has no step to take. That wakes it.
func (n *Node) unblockIdle() {
	if n.separateRequests() && n.awake {
		return
	}
	if n.watch.ended {
		for n.widen() {
			if n.awake {
				return
			}
		}
		n.narrow()
		n.watch.ended = false
		if n.watch.arrivals == n.arrivals && n.watch.steps == n.steps {
			n.tx.refused = false // nothing has changed, so another watch would end as this one did
			return
		}
	}
	n.beginWatch()
}

// unblockBusy does the same for a node that never runs out of work. It cannot
// tell which inputs every step refuses, so it goes by those that a whole watch left unread.
func (n *Node) unblockBusy() {
	if n.watch.ended {
		n.watch.ended = false
		for i := range n.resources {
			r := &n.resources[i]
			if r.refused && r.served == r.watched {
				r.separate()
			}
			r.markStuck()
			for _, s := range r.ready {
				if r.canSkip(s) && s.firstArrival() == s.watched {
					s.reach = math.MaxInt
				}
			}
			n.Notify(i)
		}
	}
	if n.tx.refused {
		n.beginWatch()
	}
}

// separateRequests offers each connection's request on the ports that have been refused. It reports whether there were any.
func (n *Node) separateRequests() (separated bool) {
	for i := range n.resources {
		if r := &n.resources[i]; r.refused && r.requests.len() > 0 {
			r.separate()
			n.Notify(i)
			separated = true
		}
	}
	return separated
}

// beginWatch starts a watch, unless one is running or no input holds up another.
func (n *Node) beginWatch() {
	n.tx.refused = false
	if n.watch.running {
		return
	}
	needed := false
	for i := range n.resources {
		r := &n.resources[i]
		for _, s := range r.ready {
			s.watched = s.firstArrival()
			needed = needed || r.canSkip(s)
		}
		for _, c := range r.turns {
			c.watched = true
		}
		r.watched = r.served
		needed = needed || r.refused && r.requests.len() > 0 || len(r.turns) > 0 && r.closings.len() > 0
		r.refused = r.refused && len(r.ready)+r.requests.len()+len(r.turns) > 0
	}
	if needed {
		n.watch = watch{running: true, until: n.now + patience, arrivals: n.arrivals, steps: n.steps}
		n.deadline = min(n.deadline, n.watch.until)
	}
}

// endWatch ends the watch if it is due, and gives the time at which it will be otherwise.
func (n *Node) endWatch() time.Duration {
	switch {
	case !n.watch.running:
	case n.watch.until > n.now:
		return n.watch.until
	default:
		n.watch.running = false
		n.watch.ended = true
		n.awake = true
	}
	return Never
}

// widen lets reads pass over a little more of what the watch left unread. It reports false if there is no more.
func (n *Node) widen() (widened bool) {
	for i := range n.resources {
		r := &n.resources[i]
		changed := r.markStuck()
		for _, s := range r.ready {
			if r.canSkip(s) && s.firstArrival() <= n.watch.arrivals && s.reach < s.messages.len()-1 {
				s.reach += 1 + s.reach/8
				changed = true
			}
		}
		if changed {
			n.Notify(i)
			widened = true
		}
	}
	return widened
}

// markStuck marks the closed connections that the watch left unread. It reports whether there were new ones.
func (p *portEnd) markStuck() (marked bool) {
	if len(p.turns) == 0 {
		return false
	}
	for _, closed := range p.closings.items[p.closings.head:] {
		if c := p.separated[closed.conn]; c != nil && c.watched && !c.stuck {
			c.stuck = true
			marked = true
		}
	}
	return marked
}

// narrow makes reads take their inputs in order again.
func (n *Node) narrow() {
	for i := range n.resources {
		r := &n.resources[i]
		for _, c := range r.turns {
			c.stuck = false
		}
		for j := range r.streams {
			r.streams[j].reach = 0
		}
	}
}

func (r *resource) canSkip(s *stream) bool { return r.refused && !r.reliable && s.messages.len() > 1 }

func (s *stream) firstArrival() uint64 { return s.messages.items[s.messages.head].arrival }
