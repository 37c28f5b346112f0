// Package walk checks a model that is too large to search, by random walks. It is a coverage-guided swarm fuzzer.
//
// Swarm: each walk draws its own weights for steps, branches and actors (chooser.go), because deep faults need runs that
// are lopsided for a long time. A few trial walks first show which steps would drown the others (profile.go).
//
// Coverage-guided: each state is reduced to one feature for each actor (features.go). A corpus keeps a state for
// each feature (corpus.go), and most walks are a series of short legs that start from its rarest ones (walker.go).
package walk

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"instep/internal/checker/explore"
	"instep/internal/front/ir"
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

// maxRounds is how often Count walks are taken while a goal is missing. Any edit of a design changes its walks,
// so a goal that one round reaches only now and then would otherwise refuse a correct design by chance.
const maxRounds = 8

// Run takes random walks through d, and checks all but liveness along them.
// OK means only that these walks found nothing.
func Run(ctx context.Context, d *ir.Design, opts explore.Options, walks Walks) (*explore.Result, error) {
	walks.Depth = cmp.Or(walks.Depth, DefaultDepth)
	return explore.RunSample(ctx, d, opts, func(ctx context.Context, sample *explore.Sample, r *explore.Result) error {
		f := &fuzzer{Sample: sample, Walks: walks}
		if opts.Like != nil && opts.Like.Fits(len(sample.Parts), len(d.Vars)) {
			f.profile, _ = opts.Like.(*profile)
		}
		if f.profile == nil {
			f.profile = newProfile(ctx, sample, walks)
		}
		r.Seed = walks.Seed
		r.Calibration = f.profile
		for {
			err := f.run(ctx, r)
			f.round++
			missed := slices.ContainsFunc(r.Goals, func(g explore.Goal) bool { return !g.Reached })
			if err != nil || !missed || f.round == maxRounds {
				return err
			}
			f.campaigns.Store(0)
			r.Goals = nil
			r.Reason = ""
		}
	})
}

// fuzzer hands out the walks in campaigns, which share nothing.
type fuzzer struct {
	*explore.Sample
	Walks
	profile                *profile
	round                  int64
	samplers               []*explore.Sampler // of all rounds
	campaigns, done, steps atomic.Int64
}

// next gives the number of a campaign, and its walks. The longer one is, the deeper it can dig.
func (f *fuzzer) next() (number, walks int64) {
	size := min(max(f.Count/32, 16), 2048)
	if f.Plain { // plain walks learn nothing from each other
		size = 1
	}
	number = f.campaigns.Add(1) - 1
	return number, min(size, f.Count-number*size)
}

func (f *fuzzer) run(outer context.Context, r *explore.Result) error {
	defer f.Report(func() string { return fmt.Sprintf("%d walks, %d steps", f.done.Load(), f.steps.Load()) })()
	ctx, stop := context.WithCancel(outer)
	defer stop()
	var (
		failed    *walker
		violation error
		mu        sync.Mutex
		wg        sync.WaitGroup
	)
	for range f.Workers() {
		wg.Go(func() {
			w := newWalker(f.Sample, f.profile)
			var err error
			for number, walks := f.next(); walks > 0 && err == nil && ctx.Err() == nil; number, walks = f.next() {
				err = f.campaign(ctx, w, number, walks)
			}
			mu.Lock()
			defer mu.Unlock()
			if err != nil && failed == nil {
				failed = w
				violation = err
				stop()
			}
			f.samplers = append(f.samplers, w.sampler)
			r.Depth = max(r.Depth, w.deepest)
		})
	}
	wg.Wait()
	r.Walks = f.done.Load()
	r.Generated = f.steps.Load()
	switch {
	case failed != nil:
		return failed.sampler.Refute(outer, r, failed.at.visit(), failed.next == nil, violation)
	case outer.Err() != nil:
		return context.Cause(outer)
	}
	f.Conclude(r, f.samplers)
	return nil
}

const (
	// plainEvery says that one campaign in so many takes whole walks from an initial state.
	plainEvery = 4
	// A short leg has up to guidedSteps steps that keep to rare features, and then freeSteps that need not.
	guidedSteps, freeSteps = 20, 6
	// nearHorizon is the least depth to which a campaign keeps. Steps grow dearer with depth.
	nearHorizon = 80
)

// campaign takes walks with one choice of features and one corpus. Unless it is a plain
// one, each walk is spent on legs that start from the corpus's states.
func (f *fuzzer) campaign(ctx context.Context, w *walker, number, walks int64) error {
	w.Seed(f.Seed, f.round<<40+number)
	w.extractor = f.profile.newExtractor(w.Rand)
	w.corpus = newCorpus(w.Rand)
	w.horizon = f.Depth
	plain := f.Plain || number%plainEvery == plainEvery-1
	stride := 1
	if plain {
		w.extractor.shaped = nil
		w.extractor.compared = nil
	} else if w.IntN(3) > 0 {
		w.horizon = min(f.Depth, max(f.Depth/5, nearHorizon))
	} else {
		stride = max(f.Depth/200, 1)
	}
	for ; walks > 0 && ctx.Err() == nil; walks-- {
		f.done.Add(1)
		for left := f.Depth; left > 0; {
			w.drawWeights()
			w.at = nil
			guided := 0
			tries := left
			if !plain {
				guided = w.IntN(stride*guidedSteps + 1)
				tries = min(left, guided+stride*freeSteps)
				w.startFromCorpus()
			}
			steps, err := w.walk(tries, guided)
			f.steps.Add(int64(steps))
			if err != nil {
				return err
			} else if plain {
				break
			}
			left -= max(steps, 1)
		}
	}
	return nil
}
