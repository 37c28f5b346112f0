package explore

import (
	"fmt"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/model/eval"
)

// caveats lists the ways in which the configuration can pass without showing what it seems to.
func (m *model) caveats() (notes []string) {
	add := func(pos diag.Pos, format string, args ...any) {
		if note := fmt.Sprintf("%s: "+format, append([]any{pos}, args...)...); !slices.Contains(notes, note) {
			notes = append(notes, note)
		}
	}
	config := m.design.Model
	for _, p := range config.Properties {
		if t := (eval.Term{Expr: p.Expr}); m.prog.Level(t) == eval.StateLevel {
			add(p.Expr.Pos, "the PROPERTY %s has no temporal operator, so only the initial states must satisfy it; as an INVARIANT, every state must", p.Name)
		}
	}
	for _, l := range m.liveness {
		if len(config.Constraints)+len(config.ActionConstraints) > 0 {
			add(l.pos, "the liveness of %s is checked only on behaviours that stay within the constraints for ever; "+
				"one that leaves them, such as a loop that counts without end, is never a counterexample", l.name)
		}
		if config.View != nil {
			add(l.pos, "the liveness of %s is checked on states that the VIEW merges, which can hide a counterexample; check it without the VIEW", l.name)
		}
	}
	ir.Reach(func(e *ir.Expr) {
		if e.Op == ir.OpCall && e.Def.Name == "RandomElement" && e.Def.Module == "TLC" {
			add(e.Pos, `RandomElement always gives the same element of a set, so the others are never checked; a with statement or \E tries them all`)
		}
	}, m.behaviour()...)
	return notes
}

// behaviour lists the expressions that decide which states there are.
func (m *model) behaviour() []*ir.Expr {
	roots := []*ir.Expr{m.design.Model.Init, m.design.Model.Next}
	for _, v := range m.design.Vars {
		roots = append(roots, v.Init)
	}
	for _, p := range m.design.Processes {
		for _, step := range p.Steps {
			ir.WalkModels(step.Body, func(s ir.Stmt) { roots = append(roots, ir.Operands(s)...) })
		}
	}
	return roots
}
