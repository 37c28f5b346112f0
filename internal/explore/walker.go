package explore

import (
	"math"
	"slices"

	"instep/internal/eval"
	"instep/internal/value"
)

// walker takes random walks for one goroutine.
type walker struct {
	*judge
	*dice
	horizon, deepest int // depths: the greatest allowed, and the greatest reached
	sketcher         *sketcher
	pool             *pool
	liking           []float64 // of each part, in this era

	at, next *spot // next is nil until a step has been found
	err      error // what next violates
	yield    func(eval.State) bool
}

func (m *model) newWalker(h *habits) *walker {
	d, machine := newDice(h), m.prog.Machine()
	machine.Choose(d)
	w := &walker{judge: m.newJudge(machine), dice: d, liking: make([]float64, len(m.parts))}
	w.yield = w.take
	return w
}

// setOut moves to a state of the pool, and favours the actor for whose sake it is there.
// Now and then it leaves w.at nil, so that other initial states get their turn.
func (w *walker) setOut() {
	if r := w.pool.pick(); r != nil && w.IntN(256) > 0 {
		if w.at = r.spot; r.actor < len(w.habits.actors) {
			w.favourite = w.habits.actors[r.actor]
		}
	}
}

// walk goes on from w.at, which may be nil, and gives the number of steps that it tried. At first
// it clings to rare traits: it mostly takes back a step that loses them, or that is dear and
// gains none. That keeps one actor in an unlikely position while the others go about their work.
// After a violation, w.at is its last state.
func (w *walker) walk(tries, clinging int) (steps int, err error) {
	commonness := math.MaxInt
	if w.at != nil {
		commonness = w.pool.commonness(w.at)
	}
	for ; steps < tries && (w.at == nil || w.at.depth < w.horizon); steps++ {
		if err := w.step(steps == 0); w.next == nil {
			return steps, err
		} else if w.deepest = max(w.deepest, w.next.depth); w.err != nil {
			w.at = w.next
			return steps + 1, w.err
		}
		w.pool.add(w.next)
		now := w.pool.commonness(w.next)
		keep := float64(commonness) / float64(now)
		if w.at != nil && w.next.cost-w.at.cost > eagerCost/3 && now >= commonness {
			keep /= 10
		}
		if steps >= clinging || w.Float64() < keep {
			w.at, commonness = w.next, now
		} else {
			w.liking[w.next.cause.part] /= 4
		}
	}
	return steps, nil
}

// step looks for a successor, more boldly each time that it finds none.
func (w *walker) step(first bool) (err error) {
	if first || w.Float64() < w.turnover {
		w.drawEra()
		for i := range w.liking {
			w.liking[i] = w.partWeight(&w.parts[i])
		}
	}
	w.next, w.err = nil, nil
	if w.reset(nil, 1); w.at == nil {
		return w.each(nil, 0, w.yield)
	}
	w.machine.Level = w.at.depth
	try := func(i int) bool {
		w.part, w.trying = i, &w.parts[i]
		err = w.actions[i].Successors(w.at.state, w.yield)
		return err == nil && w.next == nil
	}
	for _, w.boost = range [...]float64{1, 8, 64, math.Inf(1)} {
		w.weights = append(w.weights, w.liking...)
		if w.at.from != nil {
			for _, i := range w.habits.related[w.at.cause.part] {
				w.weights[i] *= w.momentum
			}
		}
		if w.declined = false; !w.inOrder(0, try) {
			return err
		} else if !w.declined {
			break
		}
	}
	return w.deadlocked(w.at.state)
}

// take makes next the walk's next state, unless it changes nothing or fails a constraint.
func (w *walker) take(next eval.State) bool {
	var from spot
	if w.at != nil {
		if from = *w.at; slices.EqualFunc(from.state, next, value.Equal) {
			w.machine.Path().Hit()
			return true
		}
	}
	inside, err := w.check(from.state, next, from.depth+1)
	if !inside && err == nil {
		return true
	}
	next = next.Clone()
	w.next, w.err = &spot{state: next, from: w.at, depth: from.depth + 1, sketch: w.sketcher.sketch(next, from.sketch)}, err
	if w.at != nil {
		w.next.cause, w.next.cost = w.cause(), from.cost+w.cost()
		w.note(w.next.cause.Move)
		w.machine.Path().Hit()
	}
	return false
}

// retrace tells how the walk came to w.at.
func (w *walker) retrace() *Trace {
	t := &Trace{Steps: make([]Step, w.at.depth)}
	for s := w.at; s != nil; s = s.from {
		var from eval.State
		if s.from != nil {
			from = s.from.state
		}
		t.Steps[s.depth-1] = w.describe(s.cause, from, s.state)
	}
	return t
}
