package plain

import (
	"slices"

	"instep/internal/front/ir"
)

// This file tells the guards that wait for a message from those that only look at a mailbox, as for a message's absence.

// writtenConjuncts splits e at each /\ of its own text.
func writtenConjuncts(e *ir.Expr) (all []*ir.Expr) {
	if e.Op != ir.OpAnd {
		return []*ir.Expr{e}
	}
	for _, arg := range e.Args {
		all = append(all, writtenConjuncts(arg)...)
	}
	return all
}

// noteAwaited takes the reading r of c, which is all or a part of the written expression.
func (a *analysis) noteAwaited(written *ir.Expr, c closure, r reading) {
	for _, u := range r.uses {
		a.awaited[written] = a.awaited[written] || u.rises
		if u.rises && !u.falls && c.Op != ir.OpImplies && !a.hasOtherWay(c) {
			c.reaches(func(e *ir.Expr) bool {
				a.sought[e.Bound] = true
				return false
			})
		}
	}
}

// hasOtherWay reports whether c is a disjunction with a part that reads no mailbox.
func (a *analysis) hasOtherWay(c closure) bool {
	return c.Op == ir.OpOr && slices.ContainsFunc(c.Args, func(part *ir.Expr) bool {
		return !closure{part, c.env}.reaches(func(e *ir.Expr) bool {
			if e.Var == nil {
				return false
			}
			_, isMailbox := a.Mailboxes[e.Var.Name]
			return isMailbox
		})
	})
}

func (d *design) isAwaited(e *ir.Expr) bool {
	return slices.ContainsFunc(d.boxes, func(b *mailbox) bool { return b.awaited[e] })
}

// needsMessage reports whether s is a guard or a choice that an arrival may enable.
func (d *design) needsMessage(s ir.Stmt) bool {
	switch s := s.(type) {
	case *ir.Await:
		return slices.ContainsFunc(writtenConjuncts(s.Cond), d.isAwaited)
	case *ir.Choose:
		return d.isAwaited(s.Set)
	}
	return false
}
