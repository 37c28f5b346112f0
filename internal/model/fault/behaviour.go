package fault

import (
	"slices"

	"instep/internal/front/ir"
)

// extendBehaviour gives the added variables and steps to a specification that has an
// Init or a Next of its own. The algorithm's own cover them already. halves are the steps that follow a cut.
func (m *model) extendBehaviour(added []*ir.Var, halves []*ir.Step) {
	if m.Model.Next == nil || len(added) == 0 && len(halves) == 0 {
		return
	}
	m.Model.Extend(added)
	if ir.ReachesOp(m.Model.Next, ir.OpNext) {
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
			return ir.Unchanging(&ir.Expr{Op: ir.OpStep, Pos: step.Pos, Step: step, Args: []*ir.Expr{self}}, outside)
		}))
	}
	m.Model.Next = anyOf(actions...)
}
