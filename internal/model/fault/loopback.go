package fault

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/model/layout"
)

// A real message leaves when its step is over, so the step itself can never read it.
// In a mapping macro it is in the mailbox at once. The model therefore asserts that a
// step does not send to a mailbox which it goes on to read.

// guardLoopbacks puts that assertion before each send that a read of the same link can follow.
func (m *model) guardLoopbacks() {
	m.eachNodeStep(func(step *ir.Step, _ *node) {
		step.Body, _ = m.guardSends(step.Body, step.Process, nil)
	})
}

// guardSends guards a copy of body, which the reads in later can follow. It gives those that can follow its start.
func (m *model) guardSends(body stmts, p *ir.Process, later []*ir.Read) (guarded stmts, reads []*ir.Read) {
	for _, s := range slices.Backward(body) {
		s = ir.CopyStmt(s)
		var guards stmts
		switch s := s.(type) {
		case *ir.Goto, *ir.Cut:
			later = nil
		case *ir.Read:
			if view := m.layout.ViewOf(s.View); s.View.Depth == 1 && (view == layout.Link || view == layout.ReliableLink) {
				later = append(slices.Clip(later), s)
			}
		case *ir.Write:
			guards = m.guardSend(s, p, later)
		case *ir.If, *ir.Either, *ir.For:
			var inside []*ir.Read
			for _, branch := range ir.Blocks(s) {
				*branch, reads = m.guardSends(*branch, p, later)
				inside = append(inside, slices.DeleteFunc(slices.Clone(reads), func(r *ir.Read) bool { return slices.Contains(inside, r) })...)
			}
			later = inside
		}
		guarded = slices.Concat(guards, stmts{s}, guarded)
	}
	return guarded, later
}

func (m *model) guardSend(w *ir.Write, p *ir.Process, later []*ir.Read) (guards stmts) {
	var destinations *ir.Expr
	switch m.layout.ViewOf(w.View) {
	case layout.Link, layout.EarlyLink, layout.ReliableLink:
		destinations = op(ir.OpSet, w.Index)
	case layout.Multicast, layout.EarlyMulticast:
		destinations = field(w.Value, "to")
	default:
		return nil
	}
	for _, r := range later {
		if r.View.Var != w.View.Var {
			continue
		}
		complaint := "a step cannot read a message that it has just sent, so put a label between this send and the read of " + w.View.Var.Short + " at "
		mailbox := r.Index
		if !ir.Reaches(mailbox, func(e *ir.Expr) bool { return e.Var != nil || e.Bound != nil && e.Bound != p.Self }) {
			guards = append(guards, require(w.Pos, op(ir.OpNotIn, mailbox, destinations), complaint, mailbox))
		} else if !m.hasBoxes(w.View.Var) {
			// The index may have no value yet, but it is one of the node's own, and most often self.
			guards = append(guards, require(w.Pos, op(ir.OpNotIn, named(p.Self), destinations), complaint, named(p.Self)))
		}
	}
	return guards
}
