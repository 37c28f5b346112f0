// Package check runs the model checker on a project: it loads each
// configuration that the settings list, bounds the run, and remembers what has passed.
package check

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"instep/internal/checker/compiled"
	"instep/internal/checker/coverage"
	"instep/internal/checker/explore"
	"instep/internal/checker/walk"
	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/lower"
	"instep/internal/front/optimise"
	"instep/internal/model/fault"
	"instep/internal/model/plain"
	"instep/internal/model/project"
)

// Options is how to run checks. The zero value is a good one.
type Options struct {
	explore.Options
	Limits
	Lib []string // folders to search for modules
}

// Report is the outcome of a project's checks. Its Result is that of the first
// run with a violation, or else the first that is incomplete, or else the last.
type Report struct {
	*explore.Result
	Runs []Run `json:"runs"`
	// Uncovered is what build would refuse, after Cover.
	Uncovered []coverage.Hole `json:"uncovered,omitempty"`
}

// Run is the outcome of one check.
type Run struct {
	Config string `json:"config"`
	Cached bool   `json:"cached,omitempty"`
	// Warnings are those of the result's notes that are about the configuration.
	Warnings []string `json:"-"`
	// Stops lists the assignments at which a compiled node would have stopped. They are among the notes too.
	Stops diag.List `json:"-"`
	*explore.Result
	check       project.Check
	probes      *coverage.Probes
	reconnected string // why it does not pass with clients that reconnect
}

// String is the report for a person to read.
func (r *Report) String() string {
	if len(r.Runs) == 1 {
		return r.Result.String()
	}
	var parts []string
	for _, run := range r.Runs {
		// What one of several checks leaves out is no news. Cover says what they all do.
		result := *run.Result
		result.NeverRan = nil
		parts = append(parts, fmt.Sprintf("== %s\n%s", run.Config, &result))
	}
	return strings.Join(parts, "\n")
}

func (r *Report) add(run Run) {
	r.Runs = append(r.Runs, run)
	if r.Result == nil || r.Verdict == explore.OK || run.Violation() {
		r.Result = run.Result
	}
}

// Plan lists p's checks, with every file named by its path.
func Plan(p *project.Project) []project.Check {
	checks := slices.Clone(p.Checks)
	if len(checks) == 0 {
		checks = []project.Check{{}}
	}
	for i := range checks {
		c := &checks[i]
		for _, path := range []*string{&c.Config, &c.Module, &c.Replay} {
			if *path != "" {
				*path = p.Path(*path)
			}
		}
		c.Module = cmp.Or(c.Module, p.Module)
		c.Config = cmp.Or(c.Config, p.ConfigOf(c.Module))
	}
	return checks
}

// Load gives the model that c checks: the design with its goals, its fault steps and its declared splits.
func Load(p *project.Project, c project.Check, lib []string) (*ir.Design, error) {
	return LoadEdited(p, c, lib, func(*ir.Design) {})
}

// LoadForExport is Load, without what TLC cannot evaluate.
func LoadForExport(p *project.Project, c project.Check, lib []string) (*ir.Design, error) {
	return variantOf(p, c, lib).load(p, c, func(_ *ir.Design, o *plain.Options) { o.ForTLC = true })
}

// LoadEdited is Load, but lets edit change the design before faults and splits are added to it.
func LoadEdited(p *project.Project, c project.Check, lib []string, edit func(*ir.Design)) (*ir.Design, error) {
	return variantOf(p, c, lib).load(p, c, func(d *ir.Design, _ *plain.Options) { edit(d) })
}

func sourceOf(p *project.Project, c project.Check, lib []string) lower.Options {
	if c.Sampled {
		p = p.Sampled()
	}
	o := p.Source(c.Module, c.Config, lib)
	o.Vet = true
	return o
}

// variant is one way to make the model of a check.
type variant struct {
	source     lower.Options
	plain      plain.Options
	reconnects bool
}

func variantOf(p *project.Project, c project.Check, lib []string) variant {
	return variant{source: sourceOf(p, c, lib), plain: p.Plain()}
}

func (v variant) load(p *project.Project, c project.Check, edit func(*ir.Design, *plain.Options)) (*ir.Design, error) {
	loaded, err := lower.Open(v.source)
	if err != nil {
		return nil, err
	}
	d := loaded.Design
	for _, text := range c.Goals {
		e, err := loaded.Expr("goal `"+text+"`", text)
		if err != nil {
			return nil, err
		}
		d.Model.Goals = append(d.Model.Goals, ir.Named{Name: text, Expr: e})
	}
	plain.Place(d, v.plain)
	edit(d, &v.plain)
	if err := plain.Model(loaded, v.plain); err != nil {
		return nil, err
	}
	return fault.Apply(d, p.Settings, fault.Options{Breaks: true, Reconnects: v.reconnects})
}

// All runs checks, up to the first violation. An error means that the input is at fault.
func All(ctx context.Context, p *project.Project, checks []project.Check, opts Options) (*Report, error) {
	return all(ctx, p, checks, opts, nil)
}

// prepared is a check's model, with its probes, its key for a cache, and its result once that is known.
type prepared struct {
	design *ir.Design
	probes *coverage.Probes
	key    string
	result *explore.Result
	cached bool
	err    error
}

func (v variant) prepare(p *project.Project, c project.Check) (m prepared) {
	m.design, m.err = v.load(p, c, func(d *ir.Design, o *plain.Options) {
		m.probes = coverage.ProbeBranches(d, p.Settings, c.Config)
		o.Filled = m.probes.Filled()
	})
	if m.err == nil {
		m.probes.ProbeFaults(m.design)
	}
	return m
}

func prepare(p *project.Project, c project.Check, lib []string, known *cache) prepared {
	m := variantOf(p, c, lib).prepare(p, c)
	if m.err == nil && known != nil {
		m.key, m.err = contentKey(p, c, m.design)
	}
	return m
}

// auditRewriting makes the nodes' steps edit their variables as compiled code will, and compare each result with the design's.
func auditRewriting(d *ir.Design, settings project.Settings) {
	for _, p := range compiled.Processes(d, settings) {
		for _, step := range p.Steps {
			step.Body = optimise.ForModel(step)
		}
	}
}

func all(ctx context.Context, p *project.Project, checks []project.Check, opts Options, known *cache) (*Report, error) {
	ctx, stop := opts.Apply(ctx)
	defer stop()
	models := make([]prepared, len(checks))
	var loading sync.WaitGroup
	for i, c := range checks {
		loading.Go(func() { models[i] = prepare(p, c, opts.Lib, known) })
	}
	loading.Wait()
	if i := slices.IndexFunc(models, func(m prepared) bool { return m.err != nil }); i >= 0 {
		return nil, models[i].err
	}
	known.recall(checks, models)
	for _, m := range models {
		if !m.cached {
			loading.Go(func() { auditRewriting(m.design, p.Settings) })
		}
	}
	loading.Wait()
	together(ctx, checks, models, opts, known)
	report := &Report{}
	for i, c := range checks {
		m := models[i]
		if m.result == nil {
			if opts.Progress != nil && (known != nil || len(checks) > 1) {
				opts.Progress("checking " + Name(c))
			}
			var err error
			m.result, err = Explore(ctx, m.design, c, firstSearch(m.design, opts.Options))
			if err != nil {
				return nil, err
			}
			known.keep(c, m)
		}
		if confirmed, err := confirm(ctx, p, c, m, opts); err != nil {
			return nil, err
		} else if confirmed != m.result {
			m.result = confirmed
			known.keep(c, m)
		}
		reconnected, err := reconnect(ctx, p, c, m, opts, known)
		if err != nil {
			return nil, err
		}
		run := Run{Config: c.Config, Cached: m.cached, Warnings: m.design.Model.Warnings, Result: m.result, check: c, probes: m.probes, reconnected: reconnected}
		var harmless diag.List
		run.Stops, harmless = Misses(run.Misses, m.design, p.Settings)
		for _, miss := range slices.Concat(run.Stops, harmless) {
			run.Notes = append(run.Notes, miss.Error())
		}
		run.Notes = append(run.Notes, run.Warnings...)
		report.add(run)
		if run.Violation() {
			break
		}
	}
	return report, nil
}

// Name is the file that tells c from the other checks.
func Name(c project.Check) string { return cmp.Or(c.Replay, c.Config) }

// Explore runs c on its model d.
func Explore(ctx context.Context, d *ir.Design, c project.Check, opts explore.Options) (*explore.Result, error) {
	return abandonable(ctx, func() (*explore.Result, error) { return one(ctx, d, c, opts) })
}

func one(ctx context.Context, d *ir.Design, c project.Check, opts explore.Options) (*explore.Result, error) {
	switch {
	case c.Walks < 0 || c.Depth < 0 || opts.Workers < 0:
		return nil, diag.Errorf(diag.Pos{}, "the numbers of walks, of states in a walk and of workers cannot be negative")
	case c.Replay != "":
		trace, err := readTrace(c.Replay)
		if err != nil {
			return nil, err
		}
		return explore.Replay(ctx, d, opts, trace)
	case c.Walks > 0:
		opts.Walks = c.Walks
		opts.WalkDepth = cmp.Or(c.Depth, walk.DefaultDepth)
		return walk.Run(ctx, d, opts, walk.Walks{Count: c.Walks, Depth: c.Depth, Seed: c.Seed, Plain: c.Plain})
	}
	return explore.Check(ctx, d, opts)
}
