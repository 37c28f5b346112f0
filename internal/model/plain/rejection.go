package plain

import "instep/internal/front/ir"

// This file tells where a client *rejects* a late message: it compares a part of that with a number of its own and
// finds another. That is a judgement, and no proof, so each further form would excuse some wrong clients.

// mismatch is a disjunction, which says that a comparison in c finds a late message's number to be none of the client's, or an earlier one.
func (h shadows) mismatch(c closure) *ir.Expr {
	found := operation(ir.OpOr)
	add := func(theirs, own int, relation ir.Op, conditions ...*ir.Expr) {
		late, number := c.arg(theirs).standalone(), c.arg(own).standalone()
		if !ir.DependsOnlyOn(late, h.process.Self) && !ir.DependsOnlyOn(number, h.process.Self) && len(h.boxesIn(number)) == 0 {
			all := operation(ir.OpAnd, h.hasContent(late), operation(ir.OpNot, h.hasContent(number)), operation(relation, late, number))
			all.Args = append(all.Args, conditions...)
			found.Args = append(found.Args, holds(all))
		}
	}
	switch c = c.follow(); c.Op {
	case ir.OpAnd, ir.OpOr, ir.OpNot, ir.OpImplies, ir.OpIf, ir.OpCase:
		for i := range c.Args {
			found.Args = append(found.Args, h.mismatch(c.arg(i)).Args...)
		}
	case ir.OpEq, ir.OpNe:
		add(0, 1, ir.OpNe)
		add(1, 0, ir.OpNe)
	case ir.OpLt, ir.OpLe, ir.OpGt, ir.OpGe:
		for theirs := range 2 { // an earlier number counts if the comparison would go the other way with the client's in its place
			number := c.arg(1 - theirs).standalone()
			add(theirs, 1-theirs, ir.OpLt, operation(ir.OpNe, c.standalone(), operation(c.Op, number, number)))
		}
	case ir.OpIn, ir.OpNotIn:
		add(0, 1, ir.OpNotIn)
	}
	return found
}
