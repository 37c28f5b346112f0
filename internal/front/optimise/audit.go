package optimise

import "instep/internal/front/ir"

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
	r.emit(choice)
	// A path outside the domain changes nothing, so emit must not count this as a write.
	choice.Else = []ir.Stmt{s}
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
