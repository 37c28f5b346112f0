// Package split judges a design's splits. It builds the state graphs of the
// unsplit and the split model, and shows that each history that clients can see
// in the second is also one of the first (history.go, compare.go), with the design's
// clients and with one that may do anything (stranger.go). That is evidence only if
// the bounds let each split meet the case in which it could matter (hard.go),
// and only for the code that ran there (holes.go).
package split

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"instep/internal/checker/check"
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
	// Replicas, if set, replaces the value of the constant that counts a group's nodes in compiled code.
	Replicas string
	// Compare makes the comparison even for a design that declares no split.
	Compare  bool
	Limits   check.Limits
	Workers  int
	Progress func(string)

	remember       bool  // outcomes are read from StampName, and saved there
	strangerStates int64 // if set, it replaces the constant
}

func (o Options) mostStates() int64 { return cmp.Or(o.strangerStates, strangerStates) }

func (o Options) say(format string, args ...any) {
	if o.Progress != nil {
		o.Progress(fmt.Sprintf(format, args...))
	}
}

func (o Options) configs(p *project.Project) []string {
	if len(o.Configs) > 0 {
		return o.Configs
	}
	return Configs(p)
}

// Configs lists the files of the configurations within which a design's splits are judged.
func Configs(p *project.Project) []string {
	if len(p.SplitConfigs) == 0 {
		return []string{p.Config()}
	}
	var paths []string
	for _, name := range p.SplitConfigs {
		paths = append(paths, p.Path(name))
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
	all      []*models           // for each configuration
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
	if reason := unseenClients(l); reason != "" {
		j.giveUp(reason)
		return j.Result, nil
	}
	j.opts.remember = opts.remember && len(j.cases) > 0
	if err := j.compareAll(); err != nil {
		return nil, err
	}
	if j.Verdict == Pass {
		j.conclude()
	}
	if j.Verdict == Pass && len(j.cases) > 0 {
		err = j.requireCoverage(d, l)
	}
	return j.Result, err
}

// unseenClients says why a history would lack something that clients can see. It is empty if they have only standard ports.
func unseenClients(l *layout.Layout) string {
	for _, role := range l.Roles {
		for _, p := range role.Processes {
			for _, v := range p.Views {
				r := l.ResourceOf(v.Var)
				if r != nil && (r.Kind == layout.KindExternal || (r.Kind == layout.KindPort || r.Kind == layout.KindMail) && !v.Standard) {
					return fmt.Sprintf("%s faces clients and is not used as a standard port, so its history cannot be seen", v.Var.Short)
				}
			}
		}
	}
	if !slices.ContainsFunc(l.Resources, func(r *layout.Resource) bool { return r.Kind == layout.KindPort }) {
		return "the design has no standard port, so its clients' history cannot be seen"
	}
	return ""
}

// load lowers the design with no configuration.
func load(p *project.Project, opts Options) (*ir.Design, *layout.Layout, error) {
	production := p.Sampled().Unguarded(opts.Lib)
	if opts.Replicas != "" {
		production.Constants[p.Replicas] = opts.Replicas
	}
	d, err := lower.Load(production)
	if err != nil {
		return nil, nil, err
	}
	l, err := layout.Of(d, p.Settings)
	if err != nil {
		return nil, nil, err
	}
	return d, l, fault.CheckAssumptions(l)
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
			if c.config == "" || c.pipelined == "" {
				s.Status = NotReached
				s.Missing = c.text
				if c.config != "" {
					s.Missing = "the split is used in a run in which a client has two open requests on one connection"
				}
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
		return &Failure{r.Verdict, r.Reason}
	}
	last := len(errs) - 1
	errs[last] = errs[last].Notef(diag.Pos{}, "%s", r.Reason).
		Notef(diag.Pos{}, "instep split shows the details; --no-split builds the design without its splits")
	return &Failure{r.Verdict, strings.TrimSpace(errs.Error() + "\n" + r.holes())} // not a diag.List, which would mean bad input
}

// Failure is the error for splits that have not passed.
type Failure struct {
	Verdict Verdict
	Reason  string
}

func (f *Failure) Error() string { return f.Reason }
