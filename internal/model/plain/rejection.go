package plain

import (
	"slices"

	"instep/internal/front/ir"
)

// This file tells where a client *rejects* a late message: it compares a part of that with a number of its own and
// finds another, or it looks for its number among the messages that it has kept. That is a judgement, and no proof.

// mismatch is a disjunction, which says that c rejects a late message.
func (h shadows) mismatch(c closure) *ir.Expr {
	found := operation(ir.OpOr)
	add := func(theirs, own closure, conditions ...*ir.Expr) {
		late, number := theirs.standalone(), own.standalone()
		if !ir.DependsOnlyOn(late, h.process.Self) && !ir.DependsOnlyOn(number, h.process.Self) && len(h.boxesIn(number)) == 0 {
			all := operation(ir.OpAnd, h.hasContent(late), operation(ir.OpNot, h.hasContent(number)))
			all.Args = append(all.Args, conditions...)
			found.Args = append(found.Args, holds(all))
		}
	}
	is := func(left closure, op ir.Op, right closure) *ir.Expr {
		return operation(op, left.standalone(), right.standalone())
	}
	lookUp := func(filed, key closure) { // it has filed the message, and finds nothing new under its own number
		add(filed, key, operation(ir.OpNot, differs(c.standalone(), h.plainShadow(c.standalone()))))
	}
	switch c = c.follow(); c.Op {
	case ir.OpApply:
		lookUp(c.arg(0), c.arg(1))
		return found
	case ir.OpExists, ir.OpForall:
		if set := c.Binders[0].Set; set != nil && slices.ContainsFunc(h.written, func(read *ir.Expr) bool { return c.arg(0).mentions(read.Var) }) {
			lookUp(closure{set, c.env}, c.arg(0))
		}
		return found
	case ir.OpAnd, ir.OpOr, ir.OpNot, ir.OpImplies, ir.OpIf, ir.OpCase:
		for i := range c.Args {
			found.Args = append(found.Args, h.mismatch(c.arg(i)).Args...)
		}
		return found
	case ir.OpEq, ir.OpNe:
		for i := range 2 {
			add(c.arg(i), c.arg(1-i), is(c.arg(0), ir.OpNe, c.arg(1)))
			if operand := c.arg(i).follow(); operand.Op == ir.OpApply {
				found.Args = append(found.Args, h.mismatch(operand).Args...)
			}
		}
	case ir.OpIn, ir.OpNotIn:
		for i := range 2 {
			add(c.arg(i), c.arg(1-i), is(c.arg(0), ir.OpNotIn, c.arg(1)))
		}
	case ir.OpLt, ir.OpLe, ir.OpGt, ir.OpGe:
	default:
		return found
	}
	// An earlier number counts if the comparison would go the other way with the client's in its place.
	all := summandsOf(c)
	for i, theirs := range all {
		for j, own := range all {
			if i != j && !isSum(theirs.closure) {
				add(theirs.closure, own.closure, is(theirs.closure, ir.OpLt, own.closure), operation(ir.OpNe, c.standalone(), theirs.replaced(own.standalone())))
			}
		}
	}
	return found
}

// A summand is an operand of a comparison, or of the sums and ranges in it.
type summand struct {
	closure
	replaced func(by *ir.Expr) *ir.Expr // the comparison with something else in its place
}

func isSum(c closure) bool { return c.Op == ir.OpAdd || c.Op == ir.OpSub || c.Op == ir.OpRange }

// summandsOf lists the summands in c.
func summandsOf(c closure) (all []summand) {
	for i := range c.Args {
		replaced := func(by *ir.Expr) *ir.Expr {
			e := operation(c.Op, c.arg(0).standalone(), c.arg(1).standalone())
			e.Args[i] = by
			return e
		}
		operand := c.arg(i).follow()
		all = append(all, summand{operand, replaced})
		if isSum(operand) {
			for _, inner := range summandsOf(operand) {
				all = append(all, summand{inner.closure, func(by *ir.Expr) *ir.Expr { return replaced(inner.replaced(by)) }})
			}
		}
	}
	return all
}
