package explore

import (
	"cmp"
	"errors"

	"instep/internal/checker/explore/ltl"
	"instep/internal/front/diag"
	"instep/internal/model/eval"
)

// recorder is one worker's share of the state graph, with states named by their fingerprints.
type recorder struct {
	nodes  []recordedNode
	edges  []recordedEdge
	labels map[ltl.Label]int32
	label  []byte // of the edge at hand
}

type recordedNode struct {
	fingerprint uint64
	end         int // of its edges
	initial     bool
}

type recordedEdge struct {
	to    uint64
	label int32
}

// record adds w.at and its edges to the graph. As in TLC, its successors have been queued by then.
// A failure comes with the ordinal of the successor that shows it.
func (w *worker) record(depth int) (uint32, error) {
	w.setLevel(depth)
	if err := cmp.Or(w.recordState(), w.sampleCounts(w.at)); err != nil {
		return atState, err
	}
	for _, s := range w.edges {
		w.consider(s.outcome)
		err := w.recordEdge(s)
		if err == nil && w.facts.exact {
			w.setLevel(depth + 1)
			err = w.sampleCounts(w.successor())
			w.setLevel(depth)
		}
		if err != nil {
			return s.ordinal, err
		}
	}
	return atState, nil
}

// sampleCounts notes the values that the atoms which read counts have in a state. TLC evaluates an atom
// whenever a step leads to a state, and the graph has only its value from when the state was expanded.
func (w *worker) sampleCounts(in *vector) error {
	for i := range w.atoms {
		if a := &w.model.atoms[i]; w.facts.exact && a.counting && !a.primed {
			holds, err := w.holds(&w.atoms[i], in)
			if err != nil {
				return err
			}
			a.wasTrue = a.wasTrue || holds
			a.wasFalse = a.wasFalse || !holds
		}
	}
	return nil
}

// requireSteadyCounts refuses a verdict that might depend on the moments at which an atom was evaluated.
func (s *search) requireSteadyCounts() error {
	for _, a := range s.atoms {
		if a.wasTrue && a.wasFalse {
			return diag.Errorf(position(a.term), "this changes with TLCGet's counts, so its property has no verdict").
				Notef(diag.Pos{}, "read them in an invariant or a POSTCONDITION")
		}
	}
	return nil
}

// recordState adds w.at to the graph, with the edge on which it stutters.
func (w *worker) recordState() error {
	r := &w.recorder
	if r.labels == nil {
		r.labels = map[ltl.Label]int32{}
		r.label = make([]byte, len(w.atoms))
	}
	same := successor{outcome: &outcome{}}
	var err error
	same.fingerprint, err = w.fingerprint(same.outcome)
	if err != nil {
		return err
	}
	r.nodes = append(r.nodes, recordedNode{fingerprint: same.fingerprint, initial: len(w.levels) == 1})
	w.consider(same.outcome)
	if err := w.labelAtoms(false); err != nil {
		return err
	}
	return w.recordEdge(same)
}

// recordEdge adds the step to the successor at hand.
func (w *worker) recordEdge(s successor) error {
	if err := w.labelAtoms(true); err != nil {
		return err
	}
	r := &w.recorder
	label, ok := r.labels[ltl.Label(r.label)]
	if w.labelled {
		label = int32(s.label)
	} else if !ok {
		label = int32(len(r.labels))
		r.labels[ltl.Label(r.label)] = label
	}
	r.edges = append(r.edges, recordedEdge{s.fingerprint, label})
	r.nodes[len(r.nodes)-1].end = len(r.edges)
	return nil
}

// labelAtoms evaluates the atoms of the step at hand, or else those of its first state.
func (w *worker) labelAtoms(primed bool) error {
	label := w.recorder.label
	for i, a := range w.model.atoms {
		if a.primed != primed {
			continue
		}
		label[i] = 0
		if a.needs >= 0 && label[a.needs] == 0 || a.changes && len(w.pending.changes) == 0 {
			continue
		}
		in := w.at
		if primed {
			in = w.successor()
		}
		if ok, err := w.holds(&w.atoms[i], in); err != nil {
			return err
		} else if ok {
			label[i] = 1
		}
	}
	return nil
}

// joinGraph puts the workers' shares together. It also gives each node's fingerprint.
func (s *search) joinGraph() (*ltl.Graph, []uint64) {
	g := &ltl.Graph{}
	var fingerprints []uint64
	numbers := map[uint64]int32{}
	for _, initial := range []bool{true, false} {
		g.Initial = len(fingerprints)
		for _, w := range s.workers {
			for _, n := range w.recorder.nodes {
				if n.initial == initial {
					numbers[n.fingerprint] = int32(len(fingerprints))
					fingerprints = append(fingerprints, n.fingerprint)
				}
			}
		}
	}
	g.Edges = make([][]ltl.Edge, len(fingerprints))
	for _, w := range s.workers {
		r := w.recorder
		base := len(g.Labels)
		w.recorder = recorder{}
		g.Labels = append(g.Labels, make([]ltl.Label, len(r.labels))...)
		for label, i := range r.labels {
			g.Labels[base+int(i)] = label
		}
		edges := make([]ltl.Edge, len(r.edges))
		for i, e := range r.edges {
			edges[i] = ltl.Edge{To: numbers[e.to], Label: int32(base) + e.label}
		}
		start := 0
		for _, n := range r.nodes {
			g.Edges[numbers[n.fingerprint]] = edges[start:n.end]
			start = n.end
		}
	}
	return g, fingerprints
}

func (s *search) checkLiveness(r *Result) error {
	g, fingerprints := s.joinGraph()
	for _, l := range s.liveness {
		lasso, err := ltl.Find(s.ctx, g, l.bad)
		if errors.Is(err, ltl.ErrTooLarge) {
			r.Verdict = Incomplete
			r.Reason = "property " + l.name + ": " + err.Error()
			continue
		} else if err != nil {
			return err
		} else if lasso != nil {
			if err := s.requireSteadyCounts(); err != nil && !l.finite {
				return err
			}
			r.Reason = ""
			r.Goals = nil
			r.NeverRan = nil
			r.show(s.lassoTrace(lasso, fingerprints))
			return r.blame(&failure{Property, l.name, diag.Errorf(l.pos, "property %s is violated", l.name)})
		}
	}
	return s.requireSteadyCounts()
}

// lassoTrace leaves out the stuttering steps, and ends with the step back to the start of the loop.
func (s *search) lassoTrace(l *ltl.Lasso, fingerprints []uint64) *Trace {
	var path []uint64
	loop := 0
	for i, n := range append(l.Nodes, l.Nodes[l.Loop]) {
		if len(path) == 0 || path[len(path)-1] != fingerprints[n] {
			path = append(path, fingerprints[n])
		}
		if i == l.Loop {
			loop = len(path)
		}
	}
	w := s.workers[0]
	t := s.trace(len(path), false, func(step, _ int, state eval.State) bool {
		w.at.load(state)
		fp, err := w.fingerprint(&outcome{})
		return err == nil && fp == path[step]
	})
	t.Loop = &loop
	return t
}
