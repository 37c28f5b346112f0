package explore

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"instep/internal/eval"
	"instep/internal/ir"
	"instep/internal/value"
)

// Walks says which random walks to take. The same Walks give the same result with any number of workers.
type Walks struct {
	Count int64
	Depth int // the most states in one walk; 0 means DefaultDepth
	Seed  uint64
}

// DefaultDepth is the length of a walk, unless it is given.
const DefaultDepth = 400

// Simulate takes random walks through d, and checks all but liveness along them.
// OK means only that these walks found nothing.
func Simulate(ctx context.Context, d *ir.Design, opts Options, walks Walks) (*Result, error) {
	walks.Depth = cmp.Or(walks.Depth, DefaultDepth)
	return run(ctx, d, opts, Simulated, func(m *model, r *Result) error {
		r.Seed = walks.Seed
		if len(m.liveness) > 0 {
			r.Notes = append(r.Notes, "a simulation does not check liveness")
		}
		s := &simulation{model: m, Walks: walks, habits: m.learnHabits(ctx, walks), total: newCoverage(m), failed: math.MaxInt64}
		defer m.report(func() string { return fmt.Sprintf("%d walks, %d steps", s.done.Load(), s.steps.Load()) })()
		var wg sync.WaitGroup
		for range m.opts.Workers {
			wg.Go(func() { s.work(ctx) })
		}
		wg.Wait()
		r.Walks, r.Generated, r.Depth = s.done.Load(), s.steps.Load(), s.deepest
		if s.failed < math.MaxInt64 {
			w := s.newWalker()
			w.trace = &Trace{}
			_, err := w.walk(s.failed)
			trace, err := m.shorten(ctx, w.trace, err)
			r.show(trace)
			r.Notes = append(r.Notes, fmt.Sprintf("walk %d failed after %d states", s.failed+1, len(w.trace.Steps)))
			return r.blame(err)
		} else if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if r.conclude(m, s.total); s.deepest == 0 {
			r.Verdict, r.Reason = Incomplete, noInitialState
		}
		return nil
	})
}

type simulation struct {
	*model
	Walks
	habits             *habits
	taken, done, steps atomic.Int64

	mu      sync.Mutex
	failed  int64 // the first walk that did
	deepest int
	total   *coverage
}

func (s *simulation) work(ctx context.Context) {
	w, deepest, failed := s.newWalker(), 0, int64(math.MaxInt64)
	for i := s.taken.Add(1) - 1; i < s.Count && ctx.Err() == nil; i = s.taken.Add(1) - 1 {
		depth, err := w.walk(i)
		deepest = max(deepest, depth)
		s.done.Add(1)
		s.steps.Add(int64(depth))
		if err != nil {
			failed = i
			s.taken.Store(s.Count)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.deepest, s.failed = max(s.deepest, deepest), min(s.failed, failed)
	s.total.merge(w.coverage)
}

// walker takes walks for one goroutine.
type walker struct {
	*judge
	*dice
	Walks
	liking []float64 // of each part, in this era
	trace  *Trace    // if set, the walk is written to it

	state, next eval.State // next is nil until a step has been found
	depth       int
	err         error
	yield       func(eval.State) bool
}

func (m *model) newWalker(walks Walks, h *habits) *walker {
	d, machine := newDice(h), m.prog.Machine()
	machine.Choose(d)
	w := &walker{judge: m.newJudge(machine), dice: d, Walks: walks, liking: make([]float64, len(m.parts))}
	w.yield = w.take
	return w
}

func (s *simulation) newWalker() *walker { return s.model.newWalker(s.Walks, s.habits) }

// walk gives the number of states that it visited.
func (w *walker) walk(index int64) (int, error) {
	w.startWalk(w.Seed, index)
	w.state, w.next, w.err, w.depth, w.dice.part = nil, nil, nil, 0, nil
	w.weights, w.outermost = w.weights[:0], 0
	err := w.each(nil, 0, w.yield)
	for err == nil && w.err == nil && w.next != nil {
		if w.state, w.next, w.depth = w.next, nil, w.depth+1; w.depth == w.Depth {
			break
		}
		if w.depth == 1 || w.Float64() < w.turnover {
			w.startEra()
			for i := range w.liking {
				w.liking[i] = w.partWeight(&w.parts[i])
			}
		}
		err = w.step()
	}
	if w.err != nil {
		return w.depth + 1, w.err
	} else if err != nil && w.trace != nil && w.state != nil && err != error(deadlock) {
		w.trace.Failing = new(w.name())
	}
	return w.depth, err
}

// step looks for a successor, more boldly each time that it finds none.
func (w *walker) step() (err error) {
	w.machine.Level = w.depth
	try := func(i int) bool {
		w.stepper.part, w.dice.part = i, &w.parts[i]
		err = w.actions[i].Successors(w.state, w.yield)
		return err == nil && w.err == nil && w.next == nil
	}
	for _, w.boost = range [...]float64{1, 8, 64, math.Inf(1)} {
		w.weights = append(w.weights, w.liking...)
		if !w.inOrder(0, try) {
			return err
		}
	}
	return w.deadlocked(w.state)
}

// take makes next the walk's next state, unless it changes nothing or fails a constraint.
func (w *walker) take(next eval.State) bool {
	if w.state != nil && slices.EqualFunc(w.state, next, value.Equal) {
		return true
	}
	inside, err := w.check(w.state, next, w.depth+1)
	if !inside && err == nil {
		return true
	} else if w.trace != nil {
		w.trace.Steps = append(w.trace.Steps, w.describe(w.state, next))
	}
	if w.state != nil && w.machine.Step() != nil {
		w.note(w.machine.Move())
	}
	w.next, w.err = next.Clone(), err
	return false
}

// learnHabits takes a few walks with no habits, and looks at every successor along them.
func (m *model) learnHabits(ctx context.Context, walks Walks) *habits {
	h := &habits{actors: map[uint64]bool{}, eager: map[uint64]float64{}}
	for _, p := range m.parts {
		for _, actor := range p.actors {
			h.actors[actor.Digest()] = true
		}
	}
	type option struct {
		part int
		key  uint64
	}
	w := m.newWalker(walks, h)
	enabled, watched := map[uint64]int{}, map[uint64]int{}
	for i := int64(0); i < 8 && ctx.Err() == nil; i++ {
		w.startWalk(walks.Seed, -1-i)
		w.boost, w.weights, w.outermost, w.dice.part = math.Inf(1), w.weights[:0], 0, nil
		var state, next eval.State
		err := w.each(nil, 0, func(s eval.State) bool { next = s.Clone(); return false })
		// A budget disables what is otherwise always enabled, so only states up to the last chance count.
		lastEnabled := map[option]int{}
		for depth := 1; depth <= min(walks.Depth, 200) && next != nil && err == nil; depth++ {
			state, next = next, nil
			choices := 0
			for p := 0; p < len(m.parts) && err == nil; p++ {
				w.dice.part = &m.parts[p]
				seen := 0
				err = w.actions[p].Successors(state, func(s eval.State) bool {
					if slices.EqualFunc(state, s, value.Equal) {
						return true
					}
					if seen++; seen == 1 {
						if choices++; w.IntN(choices) == 0 {
							next = s.Clone()
						}
					}
					o := option{p, cmp.Or(w.outermost, posKey(m.parts[p].pos))}
					if pc := m.design.PC; lastEnabled[o] < depth && (pc == nil || value.Equal(state[pc.Index], s[pc.Index])) {
						enabled[o.key]++
						watched[o.key] += depth - lastEnabled[o]
						lastEnabled[o] = depth
					}
					return seen < 1000
				})
			}
		}
	}
	for key, n := range enabled {
		h.eager[key] = float64(n) / float64(watched[key])
	}
	return h
}
