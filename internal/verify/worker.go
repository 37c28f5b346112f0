package verify

import (
	"instep/internal/eval"
	"instep/internal/ir"
	"instep/internal/value"
)

// arenaSize is how many items a step can make before it must use the heap.
const arenaSize = 1 << 16

// worker replays one node at a time. The nodes at one place in their groups
// take turns in one seat, so that the compiled steps stay in the core's cache.
type worker struct {
	model *model
	arena *value.Arena
	seats []*seat // by index in a group
}

// seat is the steps of one member of a group, compiled, and the node that is running them.
type seat struct {
	*node
	engine  *eval.Node
	arena   *value.Arena
	replays []*eval.Replay // by the schema's index

	encoding  encoding // of the last output
	prospects prospects
}

func (w *worker) seatFor(n *node) (s *seat, err error) {
	if w.model != n.model {
		*w = worker{n.model, value.NewArena(arenaSize), make([]*seat, len(n.model.members))}
	} else if s = w.seats[n.index]; s != nil {
		return s, nil
	}
	s = &seat{replays: make([]*eval.Replay, len(n.member.steps))}
	if s.engine, err = n.model.initial(n.member, s); err != nil {
		return nil, err
	}
	s.engine.Unmixed = n.model.leavesAsBytes
	s.engine.AsWritten = !n.model.withBytes // the compilers of those formats rewrote nothing
	s.prospects = prospects{seat: s, probes: map[*ir.Step]*eval.Probe{}}
	s.arena = s.engine.Arena()
	*s.arena = *w.arena
	for i, step := range n.member.steps {
		if step != nil {
			s.replays[i] = s.engine.Step(step)
		}
	}
	w.seats[n.index] = s
	return s, nil
}

// replay checks a node's batch, and stops at the first bad event.
func (w *worker) replay(n *node, b *batch) {
	if n.failure != nil || n.err != nil || len(b.items) == 0 {
		return
	}
	s, err := w.seatFor(n)
	if n.err = err; err != nil {
		return
	}
	own := n.state
	s.engine.Swap(own)
	s.node, n.state = n, s.engine
	n.replay(b, s)
	s.engine.Swap(own)
	s.node, n.state = nil, own
}
