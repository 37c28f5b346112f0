package split

import (
	"context"
	"fmt"
	"slices"

	"instep/internal/checker/check"
	"instep/internal/checker/explore"
	"instep/internal/front/ir"
	"instep/internal/model/fault"
	"instep/internal/model/project"
)

// GateUnsplit returns nil if a design that has passed its checks may be built without its splits.
// Such a node does only what the checked model does, except that it takes a step with a cut whole.
// That can break a property of steps or of progress, so the checks run again without the cuts.
func GateUnsplit(ctx context.Context, p *project.Project, opts Options) error {
	d, l, err := load(p, opts)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(fault.Declarations(d, l), func(d fault.Declaration) bool { return d.Kind == fault.CutPoint }) {
		return nil
	}
	for _, c := range check.Plan(p) {
		if c.Replay != "" {
			continue // it takes the steps of the model with cuts
		}
		c.Goals = nil
		model, err := check.LoadEdited(p, c, opts.Lib, func(d *ir.Design) { *d = *fault.WithoutCuts(d) })
		if err != nil {
			return err
		}
		opts.say("checking %s without the cuts", c.Config)
		r, err := check.Explore(ctx, model, c, explore.Options{Workers: opts.Workers, Progress: opts.Progress})
		if err != nil {
			return err
		}
		if r.Verdict != explore.OK {
			verdict := Refuse
			if r.Verdict == explore.Incomplete {
				verdict = Incomplete
			}
			return &Failure{verdict, fmt.Sprintf("%s\nwithout its cuts the design does not pass %s, so it is not built", r, c.Config)}
		}
	}
	return nil
}
