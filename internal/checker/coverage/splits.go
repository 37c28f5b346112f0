package coverage

import (
	"slices"
	"strings"

	"instep/internal/checker/compiled"
	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/layout"
	"instep/internal/model/project"
)

// This file says what the judging of a design's splits left out.

// splitsPrefix begins the name of a waiver that is for the judging of splits alone.
const splitsPrefix = "splits: "

// ways compares a design, as it is compiled, with what the comparisons of its splits did.
type ways struct {
	design    *ir.Design
	layout    *layout.Layout
	settings  project.Settings
	source    *compiled.Source
	constants constants
	probed    map[event]bool
	happened  map[event]bool
	missed    map[event]unrun
	// isGuard has each missed outcome that only blocks, or that came but never decided.
	isGuard map[event]bool

	// These have the code that ran, without what is behind a branch that did not.
	isCompiled map[any]bool             // statements and expressions
	acts       map[compiled.Branch]bool // the branches that are not idle

	// These have all the code.
	lets    map[*ir.Bound]*ir.Expr
	ranges  map[*ir.Bound][]*ir.Expr // of the names that a for or a choice binds
	code    map[event]code
	steps   map[string][]*ir.Step // by label
	within  map[ir.Stmt][]string  // the names of the branches that a statement is in
	all     []ir.Stmt
	origins origins
}

// unrun is a way that no comparison took.
type unrun struct {
	pos  diag.Pos
	name string
}

// Unrun gives the ways that no comparison took, but for those that are waived with their present code, which it counts.
// design is fresh from lowering for production, and is used up. splits describes those that it declares.
func Unrun(design *ir.Design, settings project.Settings, splits []string, comparisons []Evidence) (holes []Hole, waived int, err error) {
	w := &ways{
		design: design, settings: settings, constants: constantsOf(design, settings),
		probed: map[event]bool{}, happened: happenedIn(comparisons), missed: map[event]unrun{}, isGuard: map[event]bool{},
		isCompiled: map[any]bool{}, acts: map[compiled.Branch]bool{},
		lets: map[*ir.Bound]*ir.Expr{}, ranges: map[*ir.Bound][]*ir.Expr{},
		code: map[event]code{}, steps: map[string][]*ir.Step{}, within: map[ir.Stmt][]string{},
	}
	if w.source, err = compiled.SourceOf(design); err != nil {
		return nil, 0, err
	}
	if w.layout, err = layout.Of(design, settings); err != nil {
		return nil, 0, err
	}
	for _, c := range comparisons {
		for _, e := range c.events {
			w.probed[e] = true
		}
	}
	w.findMissed()
	splits = slices.Concat(splits, w.flushedViews())
	slices.Sort(splits)
	for ev, way := range w.missed {
		prefix := splitsPrefix + way.name + " #"
		name := prefix + w.digest(ev, splits)
		if slices.ContainsFunc(settings.Waivers, func(w project.Waiver) bool { return w.Name == name }) {
			waived++
			continue
		}
		message := "this never happened where the splits were judged: " + way.name
		if slices.ContainsFunc(settings.Waivers, func(w project.Waiver) bool { return strings.HasPrefix(w.Name, prefix) }) {
			message += "; its code has changed since it was waived"
		}
		holes = append(holes, newHole(way.pos, name, message,
			"let it happen in a configuration under split_configs that also reaches the hard case of a split"))
	}
	slices.SortFunc(holes, Hole.compare)
	return slices.CompactFunc(holes, func(a, b Hole) bool { return a.Name == b.Name }), waived, nil
}

func (w *ways) miss(ev event, pos diag.Pos, name string) {
	if _, known := w.missed[ev]; !known {
		w.missed[ev] = unrun{pos, name}
	}
}

// findMissed notes the ways that did not happen, but not those behind them.
func (w *ways) findMissed() {
	w.constants.eachInitialMode(w.layout, w.requireMode)
	compiled.Rewriter{
		Enter: w.requireBranch,
		Stmt: func(s ir.Stmt) []ir.Stmt {
			w.isCompiled[s] = true
			return []ir.Stmt{s}
		},
		Expr: func(e *ir.Expr) *ir.Expr {
			w.isCompiled[e] = true
			return e
		},
		Constant: w.requireConstant,
	}.Rewrite(w.design, w.settings)
	for _, p := range compiled.Processes(w.design, w.settings) {
		w.origins.addOuter(p.Self)
		for _, step := range p.Steps {
			w.noteStep(step)
			w.trace(step.Body)
		}
	}
}

func (w *ways) trace(body []ir.Stmt) {
	for _, s := range body {
		if w.isCompiled[s] {
			w.traceStmt(s, body)
			for _, block := range ir.Blocks(s) {
				w.trace(*block)
			}
		}
	}
}

func (w *ways) requireBranch(b compiled.Branch, idle bool) (enter bool, probe *ir.Expr) {
	name, written := nameOf(w.source, b)
	if !written || idle || slices.Contains(w.design.Tried, b.Pos) || w.happened[branchEvent(b)] {
		w.acts[b] = w.acts[b] || !idle
		return true, nil
	}
	w.miss(branchEvent(b), b.Pos, name)
	return false, nil
}

func (w *ways) requireConstant(e *ir.Expr) {
	for _, b := range constantArms(w.design, e) {
		w.requireBranch(b, false)
	}
	at, written := w.source.Exprs[e.Pos]
	if ev, ok := w.constants.conditionEvent(e); ok && written && e.Op != ir.OpBool && !w.happened[ev] {
		w.miss(ev, e.Pos, at.Name(compiled.Brief(at.Syntax.String())+" is "+value.Bool(ev.outcome.holds).String()))
	}
	w.constants.eachMode(e, w.requireMode)
}

func (w *ways) requireMode(use *ir.Expr, ev event) {
	if !w.happened[ev] {
		w.miss(ev, use.Pos, compiled.Brief(ev.mode))
	}
}
