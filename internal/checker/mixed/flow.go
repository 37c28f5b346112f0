package mixed

import (
	"slices"

	"instep/internal/front/ir"
)

// A name does not say what a value is: a row may have a field `op`, and a state may have been made up.
// This file follows a value back through names, parameters and branches to the expressions that may have made it.

// The library's field for the names that a level has not enabled, and its operator that makes a state which has all.
const lacksField, levellessState = "lacks", "MachineState"

// flow has the expressions that each bound name may stand for, or be drawn from.
type flow map[*ir.Bound][]*ir.Expr

// flowOf finds those in some steps and in all that they call. With unguarded, it leaves out the calls that are made
// only for an op which has been enabled, as in IF c.op \in s.lacks THEN ... ELSE Write(s, c).
func flowOf(steps []*ir.Step, unguarded bool) flow {
	f := flow{}
	var used []*ir.Expr
	for _, step := range steps {
		used = append(used, usedBy(step.Body)...)
		ir.WalkStmts(step.Body, func(s ir.Stmt) {
			switch s := s.(type) {
			case *ir.Let:
				f[s.Name] = append(f[s.Name], s.Value)
			case *ir.Choose:
				f[s.Name] = append(f[s.Name], s.Set)
			}
		})
	}
	guarded := map[*ir.Expr]bool{}
	ir.Reach(func(e *ir.Expr) {
		for _, b := range e.Binders {
			for _, name := range b.Names {
				f[name] = append(f[name], b.Set)
			}
		}
		switch {
		case e.Op == ir.OpIf && unguarded && holdsIfLacking(e.Args[0]):
			ir.Walk(e.Args[2], func(e *ir.Expr) bool { guarded[e] = true; return true })
		case e.Op == ir.OpCall && !guarded[e]:
			for i, arg := range e.Args {
				f[e.Def.Params[i]] = append(f[e.Def.Params[i]], arg)
			}
		}
		for _, arg := range e.Args { // an operator that is passed may be applied to anything that is passed with it
			if arg != nil && arg.Op == ir.OpLambda {
				for _, param := range arg.Def.Params {
					f[param] = append(f[param], e.Args...)
				}
			}
		}
	}, used...)
	return f
}

func holdsIfLacking(condition *ir.Expr) bool {
	if condition.Op == ir.OpOr {
		return slices.ContainsFunc(condition.Args, holdsIfLacking)
	}
	return condition.Op == ir.OpIn && fieldOf(condition.Args[0]) != "" && fieldOf(condition.Args[1]) == lacksField
}

// fieldOf gives f for record.f, and else "".
func fieldOf(e *ir.Expr) string {
	if e.Op == ir.OpApply && e.Args[1].Op == ir.OpString {
		return e.Args[1].Str
	}
	return ""
}

// passesOn gives the expressions of which e is just one. It reports false if e makes a value of its own.
func (f flow) passesOn(e *ir.Expr) ([]*ir.Expr, bool) {
	switch e.Op {
	case ir.OpBound:
		return f[e.Bound], true
	case ir.OpCall:
		return []*ir.Expr{e.Def.Body}, true
	case ir.OpLet:
		return e.Args, true
	case ir.OpIf:
		return e.Args[1:], true
	case ir.OpChoose:
		return []*ir.Expr{e.Binders[0].Set}, true
	case ir.OpCase:
		var values []*ir.Expr
		for arm := range slices.Chunk(e.Args, 2) {
			values = append(values, arm[len(arm)-1])
		}
		return values, true
	}
	return nil, false
}

// mayBeLevelless reports whether a state may be one that has every change, whatever the level.
func (f flow) mayBeLevelless(state *ir.Expr) bool {
	met := map[*ir.Expr]bool{nil: true}
	for todo := []*ir.Expr{state}; len(todo) > 0; todo = todo[1:] {
		if e := todo[0]; met[e] {
			continue
		} else if e.Op == ir.OpCall && e.Def.Name == levellessState {
			return true
		} else if met[e] = true; e.Op == ir.OpExcept {
			todo = append(todo, e.Args[0])
		} else {
			earlier, _ := f.passesOn(e)
			todo = append(todo, earlier...)
		}
	}
	return false
}

// textSearch finds out whether a field may hold a client's text, and not only the design's own strings.
type textSearch struct {
	flow
	isSymbol symbolFields // of all that is stored or sent
	met      map[sought]bool
}

// sought is a field of the records in an expression. Without a field, it is the expression itself.
type sought struct {
	*ir.Expr
	field string
}

func (s textSearch) mayBeText(field string, all ...*ir.Expr) bool {
	return slices.ContainsFunc(all, func(e *ir.Expr) bool {
		if e == nil || s.met[sought{e, field}] {
			return false
		}
		s.met[sought{e, field}] = true
		earlier, isPassed := s.passesOn(e)
		switch at := slices.Index(e.Names, field); {
		case isPassed:
			return s.mayBeText(field, earlier...)
		case field == "" && fieldOf(e) != "":
			return !s.isSymbol[fieldOf(e)] || s.mayBeText(fieldOf(e), e.Args[0])
		case field == "" && e.Op != ir.OpSet:
			return e.Op != ir.OpString
		case e.Op == ir.OpRecord && at >= 0:
			return s.mayBeText("", e.Args[at])
		case e.Op == ir.OpRecordSet && at >= 0: // the shape by which a row is decoded
			return true
		case e.Op == ir.OpApply:
			return s.mayBeText(field, e.Args[0])
		}
		return s.mayBeText(field, e.Args...) || slices.ContainsFunc(e.Binders, func(b ir.Binder) bool { return s.mayBeText(field, b.Set) })
	})
}
