package coverage

import (
	"slices"
	"strings"

	"instep/internal/checker/compiled"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/layout"
	"instep/internal/model/project"
)

// This file says which values a design's constants give to its compiled code.

// constants evaluates a design's constant expressions.
type constants struct {
	program *eval.Program
	machine *eval.Machine
	// modes has the names under [constants], but for those that say which processes there are.
	modes map[string]bool
}

func constantsOf(d *ir.Design, settings project.Settings) constants {
	program := eval.New(d)
	c := constants{program, program.Machine(), map[string]bool{}}
	for name := range settings.Constants {
		c.modes[name] = true
	}
	for _, p := range compiled.Processes(d, settings) {
		ir.Reach(func(e *ir.Expr) { delete(c.modes, calledName(e)) }, p.IDs)
	}
	return c
}

// calledName is the name of the definition that e calls, without the instances that lead to it.
func calledName(e *ir.Expr) string {
	if e.Op != ir.OpCall {
		return ""
	}
	return e.Def.Name[strings.LastIndex(e.Def.Name, "!")+1:]
}

// valueOf gives the value of e, or None if e is no constant.
func (c constants) valueOf(e *ir.Expr) value.Value {
	if c.program.IsConstant(e) {
		if v, err := c.machine.Const(e); err == nil {
			return v
		}
	}
	return value.None
}

// decide gives the value of e, if that is a constant condition.
func (c constants) decide(e *ir.Expr) (holds, ok bool) {
	v := c.valueOf(e)
	return v == value.True, v == value.True || v == value.False
}

// fix is decide, also for a condition in which a constant operand leaves the others no say.
func (c constants) fix(e *ir.Expr) (holds, ok bool) {
	switch e.Op {
	case ir.OpNot:
		holds, ok = c.fix(e.Args[0])
		return !holds, ok
	case ir.OpAnd, ir.OpOr, ir.OpImplies:
		for i, arg := range e.Args {
			has, isFixed := c.fix(arg)
			has = has != (e.Op == ir.OpImplies && i == 0)
			if isFixed && has != (e.Op == ir.OpAnd) {
				return has, true
			}
		}
	}
	return c.decide(e)
}

// conditionEvent is that a constant condition has the value which it has here.
func (c constants) conditionEvent(e *ir.Expr) (ev event, ok bool) {
	holds, ok := c.decide(e)
	return event{outcome: outcome{pos: compiled.Canonical(e.Pos), holds: holds, isConstant: true}}, ok
}

// eachMode visits the constants that e depends on, each with the event that it has its value.
// A number or an infinite set is a bound, which a model must be free to shrink, so it does not count.
func (c constants) eachMode(e *ir.Expr, visit func(use *ir.Expr, ev event)) {
	isBound := func(v value.Value) bool { return v == value.None || v.Kind() == value.KindInt }
	if _, ok := c.decide(e); ok || c.valueOf(e) != value.None && isBound(c.valueOf(e)) {
		return
	}
	ir.Reach(func(use *ir.Expr) {
		if name := calledName(use); c.modes[name] && !isBound(c.valueOf(use)) && !ir.Reaches(use, isInfinite) {
			visit(use, event{mode: name + " = " + c.valueOf(use).String()})
		}
	}, e)
}

func isInfinite(e *ir.Expr) bool {
	return slices.Contains([]ir.Op{ir.OpStrings, ir.OpNat, ir.OpInts, ir.OpSeqSet}, e.Op)
}

// eachInitialMode is eachMode for the values with which nodes begin.
func (c constants) eachInitialMode(l *layout.Layout, visit func(use *ir.Expr, ev event)) {
	for _, e := range l.InitialValues() {
		if e != nil {
			c.eachMode(&ir.Expr{Op: ir.OpTuple, Args: []*ir.Expr{e}}, visit) // a tuple is neither a condition nor a number
		}
	}
}
