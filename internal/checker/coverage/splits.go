package coverage

import (
	"slices"

	"instep/internal/checker/compiled"
	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/layout"
	"instep/internal/model/project"
)

// This file says what the judging of a design's splits left out.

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

	// These have the code that ran, without what is behind a branch that did not.
	isCompiled map[any]bool             // statements and expressions
	acts       map[compiled.Branch]bool // the branches that are not idle

	// These have all the code.
	lets    map[*ir.Bound]*ir.Expr
	origins origins
}

// unrun is a way that no comparison took.
type unrun struct {
	pos  diag.Pos
	name string
}

// Unrun gives the ways that no comparison took, waived or not. design is fresh from lowering for production, and is used up.
func Unrun(design *ir.Design, settings project.Settings, waivers SplitWaivers, comparisons []Evidence) (holes []Hole, err error) {
	w := &ways{
		design: design, settings: settings, constants: constantsOf(design, settings),
		probed: map[event]bool{}, happened: happenedIn(comparisons), missed: map[event]unrun{},
		isCompiled: map[any]bool{}, acts: map[compiled.Branch]bool{}, lets: map[*ir.Bound]*ir.Expr{},
	}
	if w.source, err = compiled.SourceOf(design); err != nil {
		return nil, err
	}
	if w.layout, err = layout.Of(design, settings); err != nil {
		return nil, err
	}
	for _, c := range comparisons {
		for _, e := range c.events {
			w.probed[e] = true
		}
	}
	w.findMissed()
	for _, way := range w.missed {
		holes = append(holes, waivers.Hole(way.pos, way.name, "this never happened where the splits were judged: "+way.name,
			"let it happen in a configuration under split_configs that also reaches the hard case of a split"))
	}
	slices.SortFunc(holes, Hole.compare)
	return slices.CompactFunc(holes, func(a, b Hole) bool { return a.Name == b.Name }), nil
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
			w.requireFallback(e)
			return e
		},
		Constant: w.requireConstant,
	}.Rewrite(w.design, w.settings)
	for _, p := range compiled.Processes(w.design, w.settings) {
		w.origins.addOuter(p.Self)
		for _, step := range p.Steps {
			ir.WalkStmts(step.Body, w.noteNames)
			w.trace(step.Body)
		}
	}
}

// noteNames notes what the name that s binds, if any, is made from.
func (w *ways) noteNames(s ir.Stmt) {
	switch s := s.(type) {
	case *ir.Let:
		w.lets[s.Name] = s.Value
		w.origins.add(s.Name, s.Value)
	case *ir.Read:
		w.origins.addRead(s.Into, w.layout.ResourceOf(s.View.Var))
	case *ir.Choose:
		w.origins.add(s.Name, s.Set)
	case *ir.For:
		w.origins.add(s.Name, s.From, s.To)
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
