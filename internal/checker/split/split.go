// Package split judges a design's splits. It builds the state graphs of the
// unsplit and the split model, and shows that each history that clients can see
// in the second is also one of the first (compare.go). That is evidence only if
// the bounds let each split meet the case in which it could matter (hard.go).
package split

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"instep/internal/checker/check"
	"instep/internal/checker/explore"
	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/lower"
	"instep/internal/model/fault"
	"instep/internal/model/layout"
	"instep/internal/model/project"
)

// Options says how to judge. The zero value is a good one.
type Options struct {
	Lib []string
	// Configs replaces the configurations that the settings name.
	Configs []string
	// Compare makes the comparison even for a design that declares no split.
	Compare  bool
	Limits   check.Limits
	Workers  int
	Progress func(string)
}

func (o Options) say(format string, args ...any) {
	if o.Progress != nil {
		o.Progress(fmt.Sprintf(format, args...))
	}
}

func (o Options) configs(p *project.Project) []string {
	if len(o.Configs) > 0 {
		return o.Configs
	}
	if len(p.SplitConfigs) == 0 {
		return []string{p.Config()}
	}
	var paths []string
	for _, name := range p.SplitConfigs {
		paths = append(paths, filepath.Join(p.Dir, name))
	}
	return paths
}

// judge is one run over a design's configurations.
type judge struct {
	*Result
	ctx      context.Context
	project  *project.Project
	opts     Options
	declared []fault.Declaration // in the compiled design
	cases    [][]*hardCase       // for each declared split, which come first in Splits
}

// Check judges every split of the design. An error means that the input is at fault.
func Check(ctx context.Context, p *project.Project, opts Options) (*Result, error) {
	d, l, err := load(p, opts)
	if err != nil {
		return nil, err
	}
	ctx, stop := opts.Limits.Apply(ctx)
	defer stop()
	j := &judge{Result: &Result{Verdict: Pass, Splits: []Split{}, Advice: advise(d, l)}, ctx: ctx, project: p, opts: opts}
	j.declared = fault.Declarations(d, l)
	for i, decl := range j.declared {
		j.Splits = append(j.Splits, Split{Kind: string(decl.Kind), Name: decl.Name, Pos: decl.Pos})
		j.cases = append(j.cases, hardCases(i, decl, fault.HasDisk(l, decl.Role)))
	}
	for _, role := range l.Roles {
		if fault.HasDisk(l, role) {
			j.Splits = append(j.Splits, Split{Kind: "flush split", Name: role.Name, Pos: role.Processes[0].Pos, Status: ByConstruction})
		}
	}
	if len(j.cases) == 0 && !opts.Compare {
		return j.Result, nil
	}
	if !slices.ContainsFunc(l.Resources, func(r *layout.Resource) bool { return r.Kind == layout.KindPort }) {
		j.giveUp("the design has no standard port, so its clients' history cannot be seen")
		return j.Result, nil
	}
	for _, config := range opts.configs(p) {
		if err := j.compare(config); ctx.Err() != nil {
			j.giveUp(context.Cause(ctx).Error())
		} else if err != nil {
			return nil, err
		}
		if j.Verdict != Pass {
			return j.Result, nil
		}
	}
	j.conclude()
	return j.Result, nil
}

// load lowers the design with no configuration.
func load(p *project.Project, opts Options) (*ir.Design, *layout.Layout, error) {
	d, err := lower.Load(p.Production(opts.Lib))
	if err != nil {
		return nil, nil, err
	}
	l, err := layout.Of(d, p.Settings)
	if err != nil {
		return nil, nil, err
	}
	return d, l, fault.CheckAssumptions(l)
}

// graph explores one of the two models, with nothing to check on the way.
func (j *judge) graph(d *ir.Design, mode fault.Mode) (*graph, error) {
	model, err := fault.Apply(d, j.project.Settings, fault.Options{Mode: mode, Observe: true, Splits: j.declared})
	if err != nil {
		return nil, err
	}
	m := model.Model
	// A symmetry or a view would merge states whose histories differ.
	model.Model = ir.Model{Init: m.Init, Next: m.Next, Constraints: m.Constraints, ActionConstraints: m.ActionConstraints}
	g, err := explore.Labelled(j.ctx, model, explore.Options{Workers: j.opts.Workers, Progress: j.opts.Progress})
	if err != nil {
		return nil, err
	}
	return newGraph(g), nil
}

// compare judges the splits within the bounds of one configuration.
func (j *judge) compare(config string) error {
	// A branch that is never compiled must not explain what a split does.
	d, err := lower.Load(lower.Options{Module: j.project.Module, Config: config, Lib: j.opts.Lib, Never: j.project.Never})
	if err != nil {
		return err
	}
	bounds, err := fault.BoundsOf(d)
	if err != nil {
		return err
	}
	j.opts.say("%s: exploring the unsplit model", config)
	unsplit, err := j.graph(d, fault.Unsplit)
	if err != nil {
		return err
	}
	if f := unsplit.Failure; f != nil {
		j.giveUp("the design fails even without its splits, at the end of this trace")
		j.Errors = f.Errors
		j.Trace = f.Trace
		return nil
	}
	j.opts.say("%s: exploring the split model", config)
	split, err := j.graph(d, fault.Split)
	if err != nil {
		return err
	}
	// With urgent work, the unsplit model may need an earlier restart just to keep a node from a step.
	showRestarts := len(bounds.Urgent) == 0
	split.showFaults(showRestarts)
	unsplit.showFaults(showRestarts)
	extra, classes := extraHistory(j.ctx, split, unsplit)
	if slices.ContainsFunc(extra, func(event string) bool { return strings.HasSuffix(event, fault.LostWitness) }) {
		// A node can lose its witness in this way even without splits. That model is larger, so it comes second.
		j.opts.say("%s: exploring the unsplit model with lost witnesses", config)
		wider, err := j.graph(d, fault.UnsplitLosingWitness)
		if err != nil {
			return err
		}
		if wider.Failure == nil {
			unsplit = wider
			unsplit.showFaults(showRestarts)
			extra, classes = extraHistory(j.ctx, split, unsplit)
		}
	}
	j.Comparisons = append(j.Comparisons, Comparison{
		Config:        config,
		Bounds:        bounds.String(),
		UnsplitStates: unsplit.States(),
		SplitStates:   split.States(),
		Classes:       classes,
	})
	switch {
	case j.ctx.Err() != nil:
	case extra != nil:
		path := split.pathOf(extra)
		j.History = split.describe(path)
		j.Trace = split.Trace(path)
		reason := "clients can see a history that the unsplit design does not have, within the bounds of " + config
		if len(bounds.Urgent) > 0 || len(d.Model.Constraints)+len(d.Model.ActionConstraints) > 0 {
			reason += "; if it is a legal history, Urgent or a constraint keeps the unsplit model from it"
		}
		j.refuse(split.along(path), reason)
	case split.Failure != nil:
		j.Errors = split.Failure.Errors
		j.Trace = split.Failure.Trace
		j.refuse(nil, "a node stops, which it never does in the unsplit design, within the bounds of "+config)
	default:
		for _, c := range slices.Concat(j.cases...) {
			if c.config == "" && c.occursIn(j.ctx, split) {
				c.config = config
			}
		}
	}
	return nil
}

// refuse blames the splits whose hard case the counterexample goes through or,
// failing that, those that it begins one of. Failing that too, it blames all.
func (j *judge) refuse(path *graph, reason string) {
	j.giveUp(reason)
	j.Verdict = Refuse
	for _, involved := range []func(*hardCase) bool{
		func(c *hardCase) bool { return path != nil && c.occursIn(j.ctx, path) },
		func(c *hardCase) bool { return path != nil && c.beginsIn(path) },
		func(*hardCase) bool { return true },
	} {
		blamed := false
		for i, cases := range j.cases {
			if slices.ContainsFunc(cases, involved) {
				j.Splits[i].Status = Refused
				blamed = true
			}
		}
		if blamed {
			return
		}
	}
	for i := range j.Splits { // only flush splits, so the bounds cut the unsplit model short
		j.Splits[i].Status = Refused
	}
}

func (j *judge) giveUp(reason string) {
	j.Verdict = Incomplete
	j.Reason = reason
	for i := range j.cases {
		j.Splits[i].Status = NotJudged
	}
}

// conclude passes the splits whose hard cases were all reached.
func (j *judge) conclude() {
	for i, cases := range j.cases {
		s := &j.Splits[i]
		s.Status = Checked
		for _, c := range cases {
			if c.config == "" {
				s.Status = NotReached
				s.Missing = c.text
				j.Verdict = Incomplete
				j.Reason = "the bounds are too small to judge every split"
			} else if !slices.Contains(s.Bounds, c.config) {
				s.Bounds = append(s.Bounds, c.config)
			}
		}
	}
}

// Err is nil if every split passed, and else says which did not.
func (r *Result) Err() error {
	if r.Verdict == Pass {
		return nil
	}
	var errs diag.List
	for _, s := range r.Splits {
		if s.Status == Refused || r.Verdict == Incomplete && (s.Status == NotReached || s.Status == NotJudged) {
			errs = append(errs, diag.Errorf(s.Pos, "%s (%s): %s", s.Kind, s.Name, s.outcome()))
		}
	}
	if len(errs) == 0 {
		return errors.New(r.Reason)
	}
	last := len(errs) - 1
	errs[last] = errs[last].Notef(diag.Pos{}, "%s", r.Reason).
		Notef(diag.Pos{}, "instep split shows the details; --no-split builds the design without its splits")
	return errors.New(errs.Error()) // not a diag.List, which would mean bad input
}
