package plain

import (
	"slices"

	"instep/internal/front/ir"
)

// This file tells the sends of which a finite model has only so many. The model keeps each of their copies.
// Any other send may be repeated for ever, so its copies are folded into "one or more".

// bindCounted gives the text of a condition for the end of a step: that a run can take the step in this way only so often.
// The script s is at the start of that step.
func (d *design) bindCounted(s *script, step *ir.Step) string {
	if !d.isOnCycle(step) {
		return "TRUE"
	}
	now := operation(ir.OpTuple)
	for _, v := range d.Design.Vars {
		if d.Design.Model.View == nil && assigns(step, v) && d.isCounter(v) {
			now.Args = append(now.Args, whole(v))
		}
	}
	s.with("counters", now).let("countersBefore", "counters")
	return "counters # countersBefore"
}

// isCounter reports whether steps only add to v, or only subtract from it.
func (d *design) isCounter(v *ir.Var) bool {
	ways := map[ir.Op]bool{}
	for _, p := range d.Design.Processes {
		for _, step := range p.Steps {
			ir.WalkModels(step.Body, func(s ir.Stmt) {
				if a, ok := s.(*ir.Assign); ok && a.Var == v {
					ways[stepOfCounter(a)] = true
				}
			})
		}
	}
	return len(ways) == 1 && (ways[ir.OpAdd] || ways[ir.OpSub])
}

// stepOfCounter gives the operator of x := x + n or x := x - n, for a literal n. For any other assignment it is OpBool.
func stepOfCounter(a *ir.Assign) ir.Op {
	e := a.Value
	if len(a.Path) > 0 || e.Op != ir.OpAdd && e.Op != ir.OpSub || e.Args[0].Var != a.Var || e.Args[1].Op != ir.OpInt || e.Args[1].Int < 0 {
		return ir.OpBool
	}
	return e.Op
}

// isOnCycle reports whether a process may come to a step again.
func (d *design) isOnCycle(step *ir.Step) bool {
	steps := step.Process.Steps
	if d.Design.PC == nil || slices.ContainsFunc(steps, func(s *ir.Step) bool { return assigns(s, d.Design.PC) || ir.RunsOff(s.Body) }) {
		return true
	}
	reached := map[string]bool{}
	var visit func(*ir.Step)
	visit = func(from *ir.Step) {
		ir.WalkStmts(from.Body, func(s ir.Stmt) {
			jump, ok := s.(*ir.Goto)
			if !ok || reached[jump.Label] {
				return
			}
			reached[jump.Label] = true
			if next := find(steps, func(s *ir.Step) bool { return s.Label == jump.Label }); next != nil {
				visit(next)
			}
		})
	}
	visit(step)
	return reached[step.Label]
}
