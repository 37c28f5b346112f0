package promise

import (
	"fmt"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/model/layout"
)

// This file requires, from a macro's text, that it keeps to its own part of its own resource. A trial sees nothing else.

// judgeEffects notes what the own macro of a does to another resource or to a node's state, or with another mailbox.
func (t *trial) judgeEffects(a access, placed *layout.Layout) {
	refuse := func(does string) {
		t.require(false, a, Promise{
			Name: "side effect", isUnsound: true, Hint: "let the steps do that",
			Message: fmt.Sprintf("the macro %s %s, which the real %s does not", a.view.Macro, does, t.Var.Short),
		})
	}
	isCell := cellTest(a)
	_, model := ir.Access(a.source)
	ir.WalkStmts(model, func(s ir.Stmt) {
		assign, ok := s.(*ir.Assign)
		switch {
		case !ok:
		case assign.Var != t.Var:
			if t.isApartFrom(assign.Var, placed) {
				refuse("assigns to " + assign.Var.Short)
			}
		case !t.Kind.IsLink():
		case a.isRead() && !a.receives():
			refuse("changes the mailbox that it only looks at")
		case a.view.Depth == 1 && (len(assign.Path) == 0 || !isCell(assign.Path[0])):
			refuse("may change another mailbox")
		}
	})
	if !t.Kind.IsLink() || a.view.Depth != 1 {
		return
	}
	inCell := map[*ir.Expr]bool{}
	ir.ReachStmts(t.withoutBounds(a), func(e *ir.Expr) {
		if e.Op == ir.OpApply && isCell(e.Args[1]) {
			inCell[e.Args[0]] = true
		} else if e.Var == t.Var && !inCell[e] {
			refuse("may go by another mailbox")
		}
	})
}

// isApartFrom reports whether a real node has v, and has it apart from t's resource. What is outside may join two external ones.
func (t *trial) isApartFrom(v *ir.Var, placed *layout.Layout) bool {
	if r := placed.ResourceOf(v); r != nil {
		return r.Kind != layout.KindExternal || t.Kind != layout.KindExternal
	}
	return !v.Ghost && slices.ContainsFunc(placed.Roles, func(role *layout.Role) bool {
		return slices.Contains(role.Processes, v.Process) || slices.ContainsFunc(role.Globals, func(g layout.Global) bool { return g.Var == v })
	})
}

// cellTest gives a test of whether a key in the macro of a is the index of a.
func cellTest(a access) func(key *ir.Expr) bool {
	index := ir.Operands(a.source)[0]
	_, model := ir.Access(a.source)
	return func(key *ir.Expr) bool {
		return ir.Same(key, index) || slices.ContainsFunc(model, func(s ir.Stmt) bool {
			let, ok := s.(*ir.Let)
			return ok && key.Op == ir.OpBound && key.Bound == let.Name && ir.Same(let.Value, index)
		})
	}
}
