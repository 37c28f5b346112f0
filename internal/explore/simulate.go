package explore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"instep/internal/ir"
)

// Walks says which random walks to take. The same Walks give the same verdict with any number of workers.
type Walks struct {
	Count int64
	// Depth is the most steps in one walk, and the furthest it gets from an initial state. 0 means DefaultDepth.
	Depth int
	Seed  uint64
	// Plain makes every walk a whole one from an initial state, and none a series of short legs.
	Plain bool
}

// DefaultDepth is the length of a walk, unless it is given.
const DefaultDepth = 400

// Simulate takes random walks through d, and checks all but liveness along them.
// OK means only that these walks found nothing.
func Simulate(ctx context.Context, d *ir.Design, opts Options, walks Walks) (*Result, error) {
	walks.Depth = cmp.Or(walks.Depth, DefaultDepth)
	return run(ctx, d, opts, Simulated, func(ctx context.Context, m *model, r *Result) error {
		r.Seed = walks.Seed
		if len(m.liveness) > 0 {
			r.Notes = append(r.Notes, "a simulation does not check liveness")
		}
		if opts.Like != nil && opts.Like.habits.fit(m) {
			r.habits = opts.Like.habits
		} else {
			r.habits = m.learnHabits(ctx, walks)
		}
		s := &simulation{model: m, Walks: walks, habits: r.habits}
		return s.run(ctx, r)
	})
}

// simulation hands out the walks in expeditions, which share nothing.
type simulation struct {
	*model
	Walks
	habits                   *habits
	expeditions, done, steps atomic.Int64
}

// next gives the number of an expedition, and its walks. The longer one is, the deeper it can dig.
func (s *simulation) next() (number, walks int64) {
	size := min(max(s.Count/32, 16), 2048)
	if s.Plain { // plain walks learn nothing from each other
		size = 1
	}
	number = s.expeditions.Add(1) - 1
	return number, min(size, s.Count-number*size)
}

func (s *simulation) run(outer context.Context, r *Result) error {
	defer s.report(func() string { return fmt.Sprintf("%d walks, %d steps", s.done.Load(), s.steps.Load()) })()
	ctx, stop := context.WithCancel(outer)
	defer stop()
	var (
		total     = newCoverage(s.model)
		failed    *walker
		violation error
		mu        sync.Mutex
		wg        sync.WaitGroup
	)
	for range s.opts.Workers {
		wg.Go(func() {
			w := s.newWalker(s.habits)
			var err error
			for number, walks := s.next(); walks > 0 && err == nil && ctx.Err() == nil; number, walks = s.next() {
				err = s.expedition(ctx, w, number, walks)
			}
			mu.Lock()
			defer mu.Unlock()
			if err != nil && failed == nil {
				failed, violation = w, err
				stop()
			}
			total.merge(w.coverage)
			r.Depth = max(r.Depth, w.deepest)
		})
	}
	wg.Wait()
	r.Walks, r.Generated = s.done.Load(), s.steps.Load()
	switch {
	case failed != nil && failed.at != nil && !s.opts.NoTrace:
		trace := failed.retrace()
		if failed.next == nil && !errors.Is(violation, deadlock) {
			trace.Failing = new(s.name(failed.cause()))
		}
		trace, violation = s.shorten(outer, trace, violation)
		r.show(trace)
		fallthrough
	case failed != nil:
		return violation
	case outer.Err() != nil:
		return context.Cause(outer)
	}
	if r.conclude(s.model, total); r.Depth == 0 {
		r.Verdict, r.Reason = Incomplete, noInitialState
	}
	return nil
}

// plainEvery says that one expedition in so many takes whole walks from an initial state.
const plainEvery = 4

// The steps of a short leg: up to so many while it clings, and then so many more.
const clingingSteps, freeSteps = 20, 6

// nearHorizon is the least depth to which an expedition keeps. Steps grow dearer with depth.
const nearHorizon = 80

// expedition takes walks with one sketcher and one pool. Unless it is a plain
// one, each walk is spent on legs that set out from the pool's states.
func (s *simulation) expedition(ctx context.Context, w *walker, number, walks int64) error {
	w.Seed(s.Seed, number)
	w.sketcher, w.pool, w.horizon = s.habits.newSketcher(w.Rand), newPool(w.Rand), s.Depth
	plain := s.Plain || number%plainEvery == plainEvery-1
	stride := 1
	if plain {
		w.sketcher.shaped, w.sketcher.compared = nil, nil
	} else if w.IntN(3) > 0 {
		w.horizon = min(s.Depth, max(s.Depth/5, nearHorizon))
	} else {
		stride = max(s.Depth/200, 1)
	}
	for ; walks > 0 && ctx.Err() == nil; walks-- {
		s.done.Add(1)
		for left := s.Depth; left > 0; {
			w.drawHabits()
			clinging, tries := 0, left
			if w.at = nil; !plain {
				clinging = w.IntN(stride*clingingSteps + 1)
				tries = min(left, clinging+stride*freeSteps)
				w.setOut()
			}
			steps, err := w.walk(tries, clinging)
			if s.steps.Add(int64(steps)); err != nil {
				return err
			} else if left -= max(steps, 1); plain {
				break
			}
		}
	}
	return nil
}
