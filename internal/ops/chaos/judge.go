package chaos

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"instep/internal/engine/process/machine"
	"instep/internal/ops/load"
)

// progressEvery is how often Judge says how far it is.
const progressEvery = 10 * time.Second

// Judgement is the report of a run whose faults, if it had any, were someone else's.
type Judgement struct{ *Report }

// Judge uses a running cluster, wherever it is, until the duration or ctx ends. It breaks nothing and writes only keys
// of its own. Clients is the number for each group, Recovery is how long the final read waits for one, and Faults is ignored.
func Judge(ctx context.Context, o Options) (*Judgement, error) {
	if err := o.validate(); err != nil {
		return nil, err
	} else if o.Target.Specification == nil {
		return nil, errors.New("there is nothing to judge by: the design has no specification; see docs/testing.md")
	}
	w := observer{Options: o, report: &Report{Result: pass, Seed: o.Seed}, patience: o.Recovery, outside: true}
	err := w.observe(ctx, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, o.Duration)
		defer cancel()
		o.Progress("clients are using %d groups", o.Target.Groups)
		for machine.Sleep(ctx, progressEvery) == nil {
			o.Progress("%5.0f s", time.Since(w.report.Start).Seconds())
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &Judgement{w.report}, nil
}

func (j *Judgement) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s: %d groups for %.0f s, seed %d\n%s", j.Result, len(j.Load.GapsMs), j.Seconds, j.Seed, j.findings())
	fmt.Fprintf(&b, "longest gap: %.0f ms\n", j.Load.LongestGapMs())
	for group, gap := range j.Load.GapsMs {
		if gap >= float64(load.MinOutage.Milliseconds()) {
			fmt.Fprintf(&b, "  group %d: %.0f ms\n", group, gap)
		}
	}
	fmt.Fprintf(&b, "The history is in %s", j.Folder)
	return b.String()
}
