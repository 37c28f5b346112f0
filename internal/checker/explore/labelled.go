package explore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
)

// Graph is all the states and steps of a design. States are numbers, and the first Initial are the initial ones.
type Graph struct {
	Initial int
	Edges   []Edge
	Ends    []int // of each state's edges
	Labels  []value.Value
	// Failure is the nearest step that could not be evaluated, if any. The graph lacks such steps.
	Failure *Result
	// Dropped has the steps that a constraint keeps out of the graph, by the state that they start from.
	Dropped map[uint32][]Drop
	// Hit lists the probes that the search hit.
	Hit []int

	model        *model
	store        *store
	fingerprints []uint64
}

// Edge is a step to a state. Label is an index into Graph.Labels.
type Edge struct{ To, Label uint32 }

// Drop is a step that fails a constraint.
type Drop struct {
	Label   uint32
	changes []droppedChange
}

// droppedChange is a slot, with the ids of its values before a dropped step and after it.
type droppedChange struct{ slot, before, after uint32 }

// Edit is what a step does to the variable with the index Var, or to its value at one key.
type Edit struct {
	Var           int
	Before, After value.Value
}

// Edits lists those of a dropped step.
func (g *Graph) Edits(d Drop) (all []Edit) {
	for _, c := range d.changes {
		all = append(all, Edit{g.store.slots[c.slot].variable, g.store.entry(c.slot, c.before).value, g.store.entry(c.slot, c.after).value})
	}
	return all
}

type recordedDrop struct {
	Drop
	from uint64 // a fingerprint
}

// Path is an initial state and steps from it.
type Path struct {
	Start uint32
	Edges []Edge
}

// States is the number of states.
func (g *Graph) States() int { return len(g.Ends) }

// From lists a state's edges.
func (g *Graph) From(state uint32) []Edge {
	if state == 0 {
		return g.Edges[:g.Ends[0]]
	}
	return g.Edges[g.Ends[state-1]:g.Ends[state]]
}

// ErrIncomplete says that a limit or an interruption ended the search before the graph was whole.
var ErrIncomplete = errors.New("the graph is not complete")

// Labelled builds the graph of d, whose last variable is no part of the state:
// it is <<>> before each step, and what the step leaves in it is the edge's label.
// d must have no invariants, properties, symmetry or view.
func Labelled(ctx context.Context, d *ir.Design, opts Options) (*Graph, error) {
	var g *Graph
	r, err := run(ctx, d, opts, Exhaustive, func(ctx context.Context, m *model, r *Result) error {
		s := newSearch(ctx, m, nil, true)
		s.labelled = true
		if err := s.run(r); err != nil || r.Verdict != OK {
			return err
		}
		g = s.joinLabelled()
		return nil
	})
	switch {
	case err != nil:
		return nil, err
	case g != nil:
		g.Hit = g.model.prog.Hit()
		return g, nil
	case r.Violation():
		return nil, r.Errors
	}
	return nil, fmt.Errorf("%w: %s", ErrIncomplete, r.Reason)
}

// takeLabel moves the change of the last variable out of o's changes.
func (w *worker) takeLabel(o *outcome) {
	if last := len(o.changes) - 1; last >= 0 && int(o.changes[last].slot) == len(w.store.slots)-1 {
		o.label = o.changes[last].id
		o.changes = o.changes[:last]
	}
}

// drop notes that a step from the state being expanded fails a constraint.
func (w *worker) drop(o *outcome) {
	var changes []droppedChange
	for _, c := range o.changes {
		changes = append(changes, droppedChange{c.slot, w.at.ids[c.slot], c.id})
	}
	w.dropped = append(w.dropped, recordedDrop{Drop{o.label, changes}, w.at.hash})
}

// stumble notes a step that failed in the state with this index, and lets the search go on.
func (w *worker) stumble(err error, index uint32) {
	w.stumbled.Do(func() {
		path := w.path(origin{index, atState})
		r := &Result{}
		r.show(w.unlabelledTrace(len(path), true, func(step, ordinal int, _ eval.State, _ value.Value) bool { return ordinal == path[step] }))
		_ = r.blame(err) // it is the evaluator's
		w.failure = r
	})
}

// unlabelledTrace is trace, with each label taken out of its state before pick sees it.
func (m *model) unlabelledTrace(n int, failing bool, pick func(step, ordinal int, next eval.State, label value.Value) bool) *Trace {
	return m.trace(n, failing, func(step, ordinal int, next eval.State) bool {
		label := next[len(next)-1]
		next[len(next)-1] = value.EmptySeq
		picked := pick(step, ordinal, next, label)
		if !picked {
			next[len(next)-1] = label
		}
		return picked
	})
}

// Trace tells the steps of a path.
func (g *Graph) Trace(p Path) *Trace {
	edges := slices.Insert(slices.Clone(p.Edges), 0, Edge{To: p.Start})
	at := g.store.vector()
	return g.model.unlabelledTrace(len(edges), false, func(step, _ int, next eval.State, label value.Value) bool {
		at.load(next)
		return at.hash == g.fingerprints[edges[step].To] && value.Equal(label, g.Labels[edges[step].Label])
	})
}

// joinLabelled puts the workers' shares together.
func (s *search) joinLabelled() *Graph {
	g := &Graph{Failure: s.failure, model: s.model, store: s.store}
	numbers := map[uint64]uint32{}
	var shares [][]recordedEdge
	last := uint32(0)
	for _, initial := range []bool{true, false} {
		g.Initial = len(g.Ends)
		for _, w := range s.workers {
			start := 0
			for _, n := range w.recorder.nodes {
				if n.initial == initial {
					numbers[n.fingerprint] = uint32(len(g.Ends))
					g.fingerprints = append(g.fingerprints, n.fingerprint)
					// A state's first edge is the one on which it stutters.
					shares = append(shares, w.recorder.edges[start+1:n.end])
					g.Ends = append(g.Ends, n.end-start-1)
				}
				start = n.end
			}
		}
	}
	for i, edges := range shares {
		if i > 0 {
			g.Ends[i] += g.Ends[i-1]
		}
		for _, e := range edges {
			last = max(last, uint32(e.label))
		}
	}
	g.Dropped = map[uint32][]Drop{}
	for _, w := range s.workers {
		for _, d := range w.dropped {
			g.Dropped[numbers[d.from]] = append(g.Dropped[numbers[d.from]], d.Drop)
			last = max(last, d.Label)
		}
	}
	g.Edges = make([]Edge, g.Ends[len(g.Ends)-1])
	var wg sync.WaitGroup
	for part, n := 0, s.opts.Workers; part < n; part++ {
		wg.Go(func() {
			for i := len(shares) * part / n; i < len(shares)*(part+1)/n; i++ {
				edges := g.From(uint32(i))
				for j, e := range shares[i] {
					edges[j] = Edge{numbers[e.to], uint32(e.label)}
				}
			}
		})
	}
	wg.Wait()
	g.Labels = []value.Value{value.EmptySeq}
	for id := uint32(1); id <= last; id++ {
		g.Labels = append(g.Labels, s.store.entry(uint32(len(s.store.slots)-1), id).value)
	}
	return g
}
