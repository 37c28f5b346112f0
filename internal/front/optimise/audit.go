package optimise

import (
	"slices"

	"instep/internal/front/ir"
)

// sites is the choice of the statements that a form audits.
type sites struct {
	all    []ir.Stmt
	chosen func(site int) bool
	marks  map[ir.Stmt]int
}

// mark sets the goal for a statement, and writes its mark if it is a site.
// A name that only audits use is no site. It is audited with them, or dropped.
func (r *rewriter) mark(s ir.Stmt) {
	r.goal = writeAudited
	site := slices.Index(r.sites.all, s)
	if site < 0 {
		return
	}
	mark := &ir.Assert{At: ir.At{Pos: s.Position()}, Cond: truth(s.Position())}
	r.sites.marks[mark] = site
	r.emit(mark)
	if !r.sites.chosen(site) {
		r.goal = writeFast
	}
}

// audit writes the changes of an assignment between the computing of its value as written and a comparison with that.
// The comparison uses nothing that this package has derived.
func (r *rewriter) audit(s *ir.Assign, changes []change) {
	bind := func(hint string, e *ir.Expr) *ir.Expr {
		name := &ir.Bound{Name: hint, Pos: s.Pos}
		r.emit(&ir.Let{At: s.At, Name: name, Value: e})
		return use(s.Pos, name)
	}
	now := variable(s)
	exists := apply(s.Pos, ir.OpAnd, truth(s.Pos))
	for _, key := range s.Path {
		key = bind("key", key)
		exists.Args = append(exists.Args, inDomain(key, now))
		now = index(now, key)
	}
	choice := &ir.If{At: s.At, Cond: exists}
	choice.Then = r.block(func() {
		r.begin()
		// In a tuple, a value that is a variable is copied before the edits change it.
		written := bind("written", apply(s.Pos, ir.OpTuple, s.Value))
		// If the design's own expression fails, that error is to come before any from the edits.
		r.emit(&ir.Assert{At: s.At, Cond: apply(s.Pos, ir.OpAgrees, written, written)})
		r.changes(s, changes)
		r.begin()
		r.emit(&ir.Assert{At: s.At, Cond: apply(s.Pos, ir.OpAgrees, apply(s.Pos, ir.OpTuple, now), written)})
	})
	// A path outside the domain changes nothing. The fast form has no such statement, and both must see the same writes.
	outside := new(*s)
	r.idle[outside] = true
	choice.Else = []ir.Stmt{outside}
	r.emit(choice)
}

// result is the value that an edit gives to its target.
func result(s *ir.Assign) *ir.Expr {
	old := index(variable(s), s.Path...)
	if op, ok := s.Edit.Operator(); ok {
		return apply(s.Pos, op, append([]*ir.Expr{old}, s.Args...)...)
	}
	switch s.Edit {
	case ir.EditPut:
		return apply(s.Pos, ir.OpMerge, apply(s.Pos, ir.OpPair, s.Args...), old)
	case ir.EditMerge:
		return apply(s.Pos, ir.OpMerge, s.Args[0], old)
	}
	return s.Args[0]
}
