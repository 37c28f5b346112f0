package coverage

import (
	"slices"
	"strings"

	"instep/internal/checker/compiled"
	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/project"
)

// This file says what the judging of a design's splits left out.

// splitsPrefix begins the name of a waiver that is for the judging of splits alone.
const splitsPrefix = "splits: "

// outcome is a condition with one of its values.
type outcome struct {
	pos   diag.Pos
	op    ir.Op
	holds bool
	// isConstant says that the constants give it that value. Otherwise a run has to.
	isConstant bool
}

func outcomeOf(e *ir.Expr, holds bool) outcome {
	return outcome{pos: compiled.Canonical(e.Pos), op: e.Op, holds: holds}
}

// Ways is the ways that compiled code can go, as the judge of splits counts them: each branch,
// the deployed value of each constant condition, and each alternative in a condition that leads to a split.
type Ways struct {
	settings     project.Settings
	isSplit      func(ir.Stmt) bool
	constants    conditions
	lets         map[*ir.Bound]*ir.Expr
	alternatives map[outcome]bool
	code         map[event]code
	steps        map[string][]*ir.Step // by label
	all          []ir.Stmt

	// The condition that is being followed, with what it leads to.
	guard    code
	followed map[followed]bool
}

// followed is a condition whose alternatives for one value have been noted.
type followed struct {
	*ir.Expr
	holds bool
}

// WaysOf finds the ways of a design that is lowered for production.
func WaysOf(d *ir.Design, settings project.Settings, isSplit func(ir.Stmt) bool) *Ways {
	w := &Ways{
		settings: settings, isSplit: isSplit, constants: conditionsOf(d),
		lets: map[*ir.Bound]*ir.Expr{}, alternatives: map[outcome]bool{}, code: map[event]code{}, steps: map[string][]*ir.Step{},
	}
	for _, p := range compiled.Processes(d, settings) {
		for _, step := range p.Steps {
			w.findGuards(step.Body)
			w.noteBranches(step)
			w.all = append(w.all, step.Body...)
		}
	}
	return w
}

// conditions evaluates a design's constant conditions.
type conditions struct {
	program *eval.Program
	machine *eval.Machine
}

func conditionsOf(d *ir.Design) conditions {
	program := eval.New(d)
	return conditions{program, program.Machine()}
}

// decide gives the value of e, if that is a constant condition.
func (c conditions) decide(e *ir.Expr) (holds, ok bool) {
	if !c.program.IsConstant(e) {
		return false, false
	}
	v, err := c.machine.Const(e)
	return v == value.True, err == nil && (v == value.True || v == value.False)
}

// event is that a constant has the value which it has here. It has no outcome if e is no condition.
func (c conditions) event(e *ir.Expr) (ev event, ok bool) {
	holds, ok := c.decide(e)
	return event{outcome: outcome{pos: compiled.Canonical(e.Pos), holds: holds, isConstant: true}}, ok
}

// findGuards notes the alternatives of the conditions that lead to a split, and reports whether body has one.
func (w *Ways) findGuards(body []ir.Stmt) (hasSplit bool) {
	for _, s := range body {
		if let, ok := s.(*ir.Let); ok {
			w.lets[let.Name] = let.Value
		}
		for _, block := range ir.Blocks(s) {
			if !w.findGuards(*block) {
				continue
			}
			hasSplit = true
			if s, ok := s.(*ir.If); ok {
				w.followGuard(s.Cond, block == &s.Then, *block)
			}
		}
		hasSplit = hasSplit || w.isSplit(s)
	}
	for _, s := range body {
		if s, ok := s.(*ir.Await); ok && hasSplit {
			w.followGuard(s.Cond, true, body)
		}
	}
	return hasSplit
}

func (w *Ways) followGuard(cond *ir.Expr, holds bool, body []ir.Stmt) {
	w.guard = code{conditions: []*ir.Expr{cond}, body: body}
	w.followed = map[followed]bool{}
	w.follow(cond, holds)
}

// follow notes each operand that is enough to give a condition a value.
func (w *Ways) follow(e *ir.Expr, holds bool) {
	if e == nil || w.followed[followed{e, holds}] {
		return
	}
	w.followed[followed{e, holds}] = true
	switch e.Op {
	case ir.OpBound:
		w.follow(w.lets[e.Bound], holds)
	case ir.OpCall:
		w.follow(e.Def.Body, holds)
	case ir.OpNot:
		w.follow(e.Args[0], !holds)
	case ir.OpLet, ir.OpExists, ir.OpForall:
		w.follow(e.Args[0], holds)
	case ir.OpIf, ir.OpCase:
		for i, arg := range e.Args {
			if i%2 == 1 || i+1 == len(e.Args) {
				w.follow(arg, holds)
			}
		}
	case ir.OpAnd, ir.OpOr, ir.OpImplies:
		w.followOperands(e, holds)
	}
}

func (w *Ways) followOperands(e *ir.Expr, holds bool) {
	for i, arg := range e.Args {
		isNegated := e.Op == ir.OpImplies && i == 0
		wanted := holds != isNegated
		has, isConstant := w.constants.decide(arg)
		if holds != (e.Op == ir.OpAnd) && (!isConstant || has == wanted) {
			w.alternatives[outcomeOf(arg, wanted)] = true
			w.note(event{outcome: outcomeOf(arg, wanted)}, w.guard)
		}
		if isConstant && (has != isNegated) != (e.Op == ir.OpAnd) {
			return // the other operands are never evaluated
		}
		w.follow(arg, wanted)
	}
}

// eachAlternative visits the operands of e that are alternatives.
func (w *Ways) eachAlternative(e *ir.Expr, visit func(operand **ir.Expr, o outcome)) {
	if e.Op != ir.OpAnd && e.Op != ir.OpOr && e.Op != ir.OpImplies {
		return
	}
	for i, arg := range e.Args {
		for _, holds := range []bool{true, false} {
			if o := outcomeOf(arg, holds); w.alternatives[o] {
				visit(&e.Args[i], o)
			}
		}
	}
}

// Probe puts a probe on each way of d, which is fresh from the lowering with config.
func (w *Ways) Probe(d *ir.Design, config string) *Probes {
	p := &Probes{config: config, constant: map[event]bool{}}
	constants := conditionsOf(d)
	compiled.Rewriter{
		Enter: p.enter,
		Expr: func(e *ir.Expr) *ir.Expr {
			w.eachAlternative(e, func(operand **ir.Expr, o outcome) {
				arms := map[bool]*ir.Expr{true: {Op: ir.OpBool, Int: 1}, false: {Op: ir.OpBool}}
				arms[o.holds] = compiled.Probed(p.probe(ir.OpProbe, event{outcome: o}), arms[o.holds])
				*operand = &ir.Expr{Op: ir.OpIf, Pos: o.pos, Args: []*ir.Expr{*operand, arms[true], arms[false]}}
			})
			return e
		},
		Constant: func(e *ir.Expr) {
			for _, b := range constantArms(d, e) {
				p.constant[branchEvent(b)] = true
			}
			if ev, ok := constants.event(e); ok {
				p.constant[ev] = true
			}
		},
	}.Rewrite(d, w.settings)
	return p
}

// unrun is a way that no comparison took.
type unrun struct {
	pos  diag.Pos
	name string
	code code
}

// Unrun gives the ways that no comparison took, but for those that are waived with their present code, which it counts.
// design is the one that the ways were found in, and is used up.
func (w *Ways) Unrun(design *ir.Design, comparisons []Evidence) (holes []Hole, waived int, err error) {
	happened := map[event]bool{}
	for _, c := range comparisons {
		for _, e := range c.happened() {
			happened[e] = true
		}
	}
	missed, inputs, err := w.missed(design, happened)
	seen := map[string]bool{}
	for _, way := range missed {
		prefix := splitsPrefix + way.name + " #"
		name := prefix + w.digest(way.code, happened, inputs)
		message := "this never happened where the splits were judged: " + way.name
		switch {
		case seen[name]:
		case slices.ContainsFunc(w.settings.Waivers, func(w project.Waiver) bool { return w.Name == name }):
			waived++
		default:
			if slices.ContainsFunc(w.settings.Waivers, func(w project.Waiver) bool { return strings.HasPrefix(w.Name, prefix) }) {
				message += "; its code has changed since it was waived"
			}
			holes = append(holes, newHole(way.pos, name, message,
				"let it happen in a configuration under split_configs that also reaches the hard case of a split"))
		}
		seen[name] = true
	}
	slices.SortFunc(holes, Hole.compare)
	return holes, waived, err
}

// missed lists the ways that did not happen, but not those behind them, and the names that the rest of the code uses.
func (w *Ways) missed(design *ir.Design, happened map[event]bool) (missed []unrun, inputs map[*ir.Bound]bool, err error) {
	source, err := compiled.SourceOf(design)
	if err != nil {
		return nil, nil, err
	}
	enter := func(b compiled.Branch, idle bool) (bool, *ir.Expr) {
		name, written := nameOf(source, b)
		if !written || idle || slices.Contains(design.Tried, b.Pos) || happened[branchEvent(b)] {
			return true, nil
		}
		missed = append(missed, unrun{b.Pos, name, w.code[branchEvent(b)]})
		return false, nil
	}
	require := func(e *ir.Expr, o outcome, c code) {
		if at, written := source.Exprs[e.Pos]; written && !happened[event{outcome: o}] {
			missed = append(missed, unrun{e.Pos, at.Name(compiled.Brief(at.Syntax.String()) + " is " + value.Bool(o.holds).String()), c})
		}
	}
	inputs = map[*ir.Bound]bool{}
	compiled.Rewriter{
		Enter: enter,
		Expr: func(e *ir.Expr) *ir.Expr {
			inputs[e.Bound] = true
			w.eachAlternative(e, func(operand **ir.Expr, o outcome) { require(*operand, o, w.code[event{outcome: o}]) })
			return e
		},
		Constant: func(e *ir.Expr) {
			for _, b := range constantArms(design, e) {
				enter(b, false)
			}
			if ev, ok := w.constants.event(e); ok && e.Op != ir.OpBool {
				require(e, ev.outcome, code{body: w.all}) // its value may matter anywhere
			}
		},
	}.Rewrite(design, w.settings)
	return missed, inputs, nil
}
