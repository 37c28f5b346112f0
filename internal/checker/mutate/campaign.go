package mutate

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"instep/internal/checker/check"
	"instep/internal/checker/explore"
	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/model/project"
)

// Most mutants die early in some check, so each first gets a short turn in all of
// them. These are the turns, in the time of one core. After them, checks run to their end.
var turns = []time.Duration{150 * time.Millisecond, 1500 * time.Millisecond}

// A mutant may have no end of states. Its search stops when it is this many times as large as the design's own.
const growth = 4

// trial is a mutant, and what has become of it so far.
type trial struct {
	*Mutant
	pending   []*baseline // the checks that reach it, and have not come to an end
	reached   bool
	killedBy  string
	outgrewIn string
}

// campaign runs the checks on the mutants.
type campaign struct {
	project *project.Project
	opts    Options
	cores   *semaphore.Weighted
	mu      sync.Mutex
}

func (c *campaign) run(ctx context.Context, trials []*trial) {
	rounds := slices.Clone(turns)
	if !c.opts.Quick {
		rounds = append(rounds, 0)
	}
	for _, turn := range rounds {
		open := slices.DeleteFunc(slices.Clone(trials), func(t *trial) bool { return t.killedBy != "" || len(t.pending) == 0 })
		if len(open) > 0 {
			c.round(ctx, open, turn)
		}
	}
}

// round gives each trial's pending checks one turn or, if that is 0, all the time that they need.
func (c *campaign) round(ctx context.Context, open []*trial, turn time.Duration) {
	how := "the whole of each check"
	if turn > 0 {
		how = fmt.Sprintf("%v of each check", turn)
	}
	c.opts.say("trying %s with %s", diag.Count(len(open), "mutant"), how)
	var all errgroup.Group
	all.SetLimit(c.opts.Workers)
	done := 0
	said := time.Now()
	for _, t := range open {
		all.Go(func() error {
			for _, b := range c.byYield(t.pending, turn) {
				if t.killedBy == "" && ctx.Err() == nil {
					c.try(ctx, t, b, turn)
				}
			}
			c.mu.Lock()
			defer c.mu.Unlock()
			done++
			if turn == 0 && t.killedBy == "" && len(t.pending) == 0 {
				c.opts.say("%s: not killed: %s", t.Pos, t.Change)
			} else if time.Since(said) > 10*time.Second {
				said = time.Now()
				c.opts.say("%d of %d done", done, len(open))
			}
			return nil
		})
	}
	_ = all.Wait()
}

func (c *campaign) byYield(checks []*baseline, turn time.Duration) []*baseline {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.SortedStableFunc(slices.Values(checks), func(a, b *baseline) int { return cmp.Compare(b.yield(turn), a.yield(turn)) })
}

// try runs one check on a mutant.
func (c *campaign) try(ctx context.Context, t *trial, b *baseline, turn time.Duration) {
	opts := explore.Options{Workers: 1, NoTrace: true, MaxStates: growth*b.result.Distinct + 100_000, MaxDepth: growth*b.result.Depth + 200}
	limit := turn
	if turn == 0 {
		// The workers of one search share what they learn and its memory, so a long one gets many.
		opts.Workers = min(int(b.cost/(3*time.Second))+1, c.opts.Workers)
		limit = max(10*growth*b.cost/time.Duration(opts.Workers), time.Minute)
	} else if b.cost > turn {
		opts.Like = b.result.Calibration // its trial walks alone could take the whole turn
	}
	if c.cores.Acquire(ctx, int64(opts.Workers)) != nil {
		return
	}
	defer c.cores.Release(int64(opts.Workers))
	killer, ended, outgrew := c.explore(ctx, t, b, opts, limit)

	c.mu.Lock()
	defer c.mu.Unlock()
	b.runs++
	if killer != "" {
		t.killedBy = killer
		b.kills++
	}
	// A whole run that passes its limit of time counts as one that passes its limit of states.
	outgrew = outgrew || !ended && turn == 0 && ctx.Err() == nil
	if outgrew {
		t.outgrewIn = check.Name(b.Check)
	}
	if ended || outgrew {
		t.pending = slices.DeleteFunc(t.pending, func(other *baseline) bool { return other == b })
	}
}

// explore says what killed the mutant, or else whether the check came to its end or to its limit of states.
func (c *campaign) explore(ctx context.Context, t *trial, b *baseline, opts explore.Options, limit time.Duration) (killer string, ended, outgrew bool) {
	d, err := check.LoadEdited(c.project, b.Check, c.opts.Lib, func(d *ir.Design) { t.apply(d, c.project.Settings) })
	if err != nil {
		return "a refusal", true, false
	}
	ctx, stop := context.WithTimeout(ctx, limit)
	defer stop()
	r, err := check.Explore(ctx, d, b.Check, opts)
	if err != nil {
		return "a refusal", true, false
	}
	switch stops, _ := check.Misses(r.Misses, d, c.project.Settings); {
	case len(stops) > b.stops:
		return "a key outside its domain", true, false
	case r.Violation():
		return cmp.Or(r.Violated, string(r.Verdict)), true, false
	case r.Verdict == explore.OK:
		return "", true, false
	}
	if i := slices.IndexFunc(r.Goals, func(g explore.Goal) bool { return !g.Reached }); i >= 0 {
		return "goal " + r.Goals[i].Name, true, false
	}
	return "", false, ctx.Err() == nil
}
