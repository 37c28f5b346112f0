package fault

import (
	"slices"

	"instep/internal/ir"
)

// extendBehaviour gives the added variables and steps to a specification that has an
// Init or a Next of its own. The algorithm's own cover them already. halves are the steps that follow a cut.
func (m *model) extendBehaviour(added []*ir.Var, halves []*ir.Step) {
	if m.Model.Next == nil || len(added) == 0 && len(halves) == 0 {
		return
	}
	if !reaches(m.Model.Init, ir.OpInit) {
		inits := each(added, func(v *ir.Var) *ir.Expr {
			if v.InitIn {
				return op(ir.OpIn, whole(v), v.Init)
			}
			return op(ir.OpEq, whole(v), v.Init)
		})
		m.Model.Init = op(ir.OpAnd, append([]*ir.Expr{m.Model.Init}, inits...)...)
	}
	m.Model.Next = leaving(m.Model.Next, added)
	if reaches(m.Model.Next, ir.OpNext) {
		return
	}
	steps := slices.Clone(halves)
	for _, p := range m.Processes {
		if p.Added {
			steps = append(steps, p.Steps...)
		}
	}
	outside := slices.DeleteFunc(slices.Clone(m.Vars), func(v *ir.Var) bool { return v.Init != nil })
	actions := []*ir.Expr{m.Model.Next}
	for _, step := range steps {
		actions = append(actions, over(ir.OpExists, step.Process.IDs, func(self *ir.Expr) *ir.Expr {
			return unchanging(&ir.Expr{Op: ir.OpStep, Pos: step.Pos, Step: step, Args: []*ir.Expr{self}}, outside)
		}))
	}
	m.Model.Next = anyOf(actions...)
}

func reaches(e *ir.Expr, ops ...ir.Op) bool {
	return ir.Reaches(e, func(e *ir.Expr) bool { return slices.Contains(ops, e.Op) })
}

// leaving makes the disjuncts of an action that are written by hand leave vars unchanged.
func leaving(action *ir.Expr, vars []*ir.Var) *ir.Expr {
	switch {
	case !reaches(action, ir.OpStep, ir.OpNext):
		return unchanging(action, vars)
	case action.Op == ir.OpOr, action.Op == ir.OpExists:
		rebuilt := *action
		rebuilt.Args = each(action.Args, func(e *ir.Expr) *ir.Expr { return leaving(e, vars) })
		if !slices.Equal(rebuilt.Args, action.Args) {
			return &rebuilt
		}
	case action.Op == ir.OpCall && len(action.Args) == 0 && !action.Def.Recursive:
		if body := leaving(action.Def.Body, vars); body != action.Def.Body {
			return body
		}
	}
	return action
}

func unchanging(action *ir.Expr, vars []*ir.Var) *ir.Expr {
	if len(vars) == 0 {
		return action
	}
	return &ir.Expr{Op: ir.OpAnd, Pos: action.Pos, Args: []*ir.Expr{action, op(ir.OpUnchanged, tuple(each(vars, whole)...))}}
}
