// Package mixed checks an upgrade before it is made. It takes each of the new design's
// configurations, lets nodes of both versions run in it, and looks for a violation of its safety properties.
package mixed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"instep/internal/checker/check"
	"instep/internal/checker/explore"
	"instep/internal/checker/walk"
	"instep/internal/front/ir"
	"instep/internal/front/lower"
	"instep/internal/model/fault"
	"instep/internal/model/migrate"
	"instep/internal/model/plain"
	"instep/internal/model/project"
	"instep/runtime/schema"
)

// Version is one version of a design, with the schema that it compiles to.
type Version struct {
	Project *project.Project
	Lib     []string
	Schema  *schema.Schema
}

// Options says how hard to look.
type Options struct {
	explore.Options
	// Effort multiplies the states and the walks that each configuration gets. 0 means 1.
	Effort float64
}

// A mixed model has many times the states of its design's own, so the search is bounded. These are for all configurations together.
const (
	allStates = 1_000_000
	allSteps  = 1_000_000 // of the walks through models that have more states than their share
	walkDepth = 200
)

// maxAtOnce is how many configurations are searched together. One alone keeps few cores busy at its start.
const maxAtOnce = 8

// Report is the outcome. Its Result is that of the violation, or else of the last run.
type Report struct {
	*explore.Result
	Runs []Run
	// Skipped says why each of some configurations could not be used.
	Skipped []string
}

// Run is the outcome of one configuration.
type Run struct {
	Config string `json:"config"`
	// Exhaustive says that every state was visited. Otherwise the nearest States were, and random walks took Steps.
	Exhaustive bool  `json:"exhaustive"`
	States     int64 `json:"distinct_states"`
	Steps      int64 `json:"walked_steps"`
}

func (r Run) String() string {
	switch {
	case r.Exhaustive:
		return fmt.Sprintf("%s: all %d states", r.Config, r.States)
	case r.States == 0:
		return fmt.Sprintf("%s: %d steps of random walks", r.Config, r.Steps)
	}
	return fmt.Sprintf("%s: the nearest %d states, and %d steps of random walks", r.Config, r.States, r.Steps)
}

// ErrNoModel says that no configuration gives a model of both versions.
var ErrNoModel = errors.New("the two versions cannot be put in one model")

// Check runs the mixed model of each configuration, up to the first violation.
func Check(ctx context.Context, old, next Version, opts Options) (*Report, error) {
	ctx, stop := check.Limits{}.Apply(ctx)
	defer stop()
	checks := slices.DeleteFunc(check.Plan(next.Project), func(c project.Check) bool { return c.Replay != "" })
	// The mistakes of a mixed cluster need several nodes and many steps, and walks find those soonest.
	slices.SortStableFunc(checks, func(a, b project.Check) int { return cmp.Compare(min(b.Walks, 1), min(a.Walks, 1)) })
	s := &survey{old: old, next: next, opts: opts, share: cmp.Or(opts.Effort, 1) / float64(len(checks))}
	all, ctx := errgroup.WithContext(ctx)
	// Each worker compiles the model for itself, which costs as much as a short search. So the configurations share the cores out.
	workers := cmp.Or(opts.Workers, runtime.GOMAXPROCS(0))
	atOnce := max(min(workers, maxAtOnce, len(checks)), 1)
	s.opts.Workers = max(workers/atOnce, 1)
	all.SetLimit(atOnce)
	for _, c := range checks {
		all.Go(func() error { return s.check(ctx, c) })
	}
	if err := all.Wait(); err != nil && !errors.Is(err, errFailed) {
		return nil, err
	} else if len(s.Runs) == 0 {
		return nil, fmt.Errorf("%w:\n%s", ErrNoModel, strings.Join(s.Skipped, "\n"))
	}
	return &s.Report, nil
}

// survey is a Check under way.
type survey struct {
	old, next Version
	opts      Options
	share     float64 // of the states and steps, for each configuration

	mu sync.Mutex
	Report
}

var errFailed = errors.New("another configuration has failed")

// check adds one configuration's outcome to the report, unless that has a failure already.
func (s *survey) check(ctx context.Context, c project.Check) error {
	run := Run{Config: filepath.Base(c.Config)}
	model, unusable := Load(s.old, s.next, c)
	var result *explore.Result
	if unusable == nil {
		quiet := s.opts.Options
		quiet.Progress = nil
		var err error
		result, err = run.search(ctx, model, c, s.share, quiet)
		if err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.Result != nil && s.Verdict != explore.OK {
		return errFailed
	} else if unusable != nil {
		s.Skipped = append(s.Skipped, fmt.Sprintf("%s: %v", run.Config, unusable))
		return nil
	}
	result.NeverRan = nil // old code and new each leave out the other's steps
	s.Result = result
	s.Runs = append(s.Runs, run)
	if result.Verdict != explore.OK {
		return errFailed
	} else if s.opts.Progress != nil {
		for _, warning := range model.Model.Warnings {
			s.opts.Progress("note: " + warning)
		}
		s.opts.Progress("old beside new, " + run.String())
	}
	return nil
}

// search visits every state if there are few enough, and else walks. A check that is made of walks has only those.
func (r *Run) search(ctx context.Context, model *ir.Design, c project.Check, share float64, opts explore.Options) (*explore.Result, error) {
	if c.Walks == 0 {
		bounded := opts
		bounded.MaxStates = int64(allStates*share) + 1
		result, err := check.Explore(ctx, model, c, bounded)
		if err != nil {
			return nil, err
		}
		r.States = result.Distinct
		r.Exhaustive = result.Verdict == explore.OK
		if result.Verdict != explore.Incomplete || ctx.Err() != nil {
			return result, nil
		}
		c.Depth = walkDepth
	}
	c.Walks = int64(allSteps*share)/int64(cmp.Or(c.Depth, walk.DefaultDepth)) + 1
	result, err := check.Explore(ctx, model, c, opts)
	if err == nil {
		r.Steps = result.Generated
	}
	return result, err
}

// Load gives the mixed model for one of the new design's checks.
func Load(old, next Version, c project.Check) (*ir.Design, error) {
	route, err := schema.RouteBetween(old.Schema, next.Schema)
	if err != nil {
		return nil, err
	}
	now, err := next.open(c.Module, c.Config)
	if err != nil {
		return nil, err
	}
	before, err := loadOld(old, next, c)
	if err != nil {
		return nil, err
	}
	owner := now
	settings := next.Project.Settings
	if route.Back {
		owner = before
		settings = old.Project.Settings
	}
	history, err := migrate.Load(owner, settings)
	if err != nil {
		return nil, err
	}
	design := *now.Design
	design.Model = safetyOf(design.Model)
	return fault.Apply(&design, next.Project.Settings, fault.Options{Kills: 1, Outgoing: &fault.Outgoing{
		Design: before.Design, Settings: old.Project.Settings, Route: route, Rules: history.Rules,
		Forward: migrate.NewPassage(old.Schema, next.Schema), Backward: migrate.NewPassage(next.Schema, old.Schema),
	}})
}

// open lowers a version under a configuration, as its own checks do.
func (v Version) open(module, config string) (*lower.Loaded, error) {
	p := v.Project
	loaded, err := lower.Open(lower.Options{Module: module, Config: config, Lib: append(slices.Clip(v.Lib), p.Dir), ModelValues: p.ModelValues})
	if err != nil {
		return nil, err
	}
	plain.Place(loaded.Design, p.Plain())
	return loaded, plain.Model(loaded, p.Plain())
}

// loadOld lowers the old version under its own configuration of the check's name. If that has
// other nodes, as when the user has changed the model's size, or is not there, it takes the new one.
func loadOld(old, next Version, c project.Check) (*lower.Loaded, error) {
	module := filepath.Join(old.Project.Dir, filepath.Base(c.Module))
	if c.Module == next.Project.Module {
		module = old.Project.Module
	}
	own, ownErr := old.open(module, filepath.Join(old.Project.Dir, filepath.Base(c.Config)))
	borrowed, err := old.open(module, c.Config)
	if ownErr == nil && (err != nil || replicas(own, old) == replicas(borrowed, old)) {
		return own, nil
	}
	return borrowed, err
}

// replicas is the text that a configuration gives the constant which counts a version's nodes.
func replicas(loaded *lower.Loaded, v Version) string {
	overrides := loaded.Design.Model.Overrides
	if i := slices.IndexFunc(overrides, func(o ir.Override) bool { return o.Name == v.Project.Replicas }); i >= 0 {
		return overrides[i].With
	}
	return ""
}

// safetyOf keeps what a finite run can violate. An upgrade restarts nodes, which may lose a request
// for good, so neither liveness nor freedom from deadlock can be asked of it.
func safetyOf(m ir.Model) ir.Model {
	var safety []ir.Named
	for _, p := range m.Properties {
		if e := safetyPart(p.Expr); e != nil {
			safety = append(safety, ir.Named{Name: p.Name, Expr: e})
		}
	}
	m.Properties = safety
	m.Fairness = nil
	m.Goals = nil
	m.Postconditions = nil
	m.Warnings = nil
	m.CheckDeadlock = false
	return m
}

// safetyPart is the conjuncts of a property that promise nothing of the future, or nil.
func safetyPart(e *ir.Expr) *ir.Expr {
	promises := func(e *ir.Expr) bool {
		return e.Op == ir.OpEventually || e.Op == ir.OpLeadsTo || e.Op == ir.OpWF || e.Op == ir.OpSF
	}
	switch {
	case !ir.Reaches(e, promises):
		return e
	case e.Op == ir.OpCall && len(e.Args) == 0:
		return safetyPart(e.Def.Body)
	case e.Op != ir.OpAnd:
		return nil
	}
	kept := &ir.Expr{Op: ir.OpAnd, Pos: e.Pos}
	for _, conjunct := range e.Args {
		if part := safetyPart(conjunct); part != nil {
			kept.Args = append(kept.Args, part)
		}
	}
	if kept.Args == nil {
		return nil
	}
	return kept
}
