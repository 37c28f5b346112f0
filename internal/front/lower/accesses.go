package lower

import (
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
)

// This file lets Try contain what fails behind a mapping macro: a send to an address that no node has, and an error in a
// design's own macro that is compiled in place. Only the settings say which accesses are of those kinds.

// triedAccess is a read or a write through a mapping macro in the block of a Try.
type triedAccess struct {
	builder *stepBuilder
	stmt    ir.Stmt
	earlier []ir.Stmt // the parts of its `||` before it
	fails   *ir.Expr  // the condition on which the block ends before it
	loop    ir.Stmt   // one that runs has met in a macro, and cannot test
}

// Access is what compiled code does for a read or a write through a view.
type Access uint8

// The kinds.
const (
	Other       Access = iota
	InPlace            // it runs the macro
	SendToIndex        // a write's index is an address
	SendToSet          // the field `to` of a written value is a set of addresses
)

// ContainAccesses ends the block of each Try before an access that would fail. nodes are the processes that have addresses.
func (d *Loaded) ContainAccesses(nodes []*ir.Process, kindOf func(*ir.View) Access) error {
	return d.l.run(func() {
		for _, tried := range d.l.triedAccesses {
			view, _ := ir.Access(tried.stmt)
			isAddress := func(address *ir.Expr) *ir.Expr { return isAddressOf(nodes, view.Var, address) }
			var succeeds *ir.Expr
			switch w, isWrite := tried.stmt.(*ir.Write); {
			case kindOf(view) == InPlace && tried.builder.mayRunMacro(tried.stmt):
				succeeds = tried.macroRuns(kindOf)
				if tried.loop != nil && d.Vets() {
					d.l.errorf(tried.stmt.Position(), "`Try` cannot contain an error of the macro %s, which has a loop", view.Macro).
						Notef(tried.loop.Position(), "the loop is here").
						Notef(diag.Pos{}, "move this access out of the block")
				}
			case isWrite && kindOf(view) == SendToIndex && w.Index != nil:
				succeeds = holds(isAddress(w.Index))
			case isWrite && kindOf(view) == SendToSet:
				succeeds = holds(over(ir.OpForall, "to", index(w.Value, str(w.Pos, "to")), isAddress))
			}
			if pos := tried.fails.Pos; succeeds != nil {
				*tried.fails = *op(ir.OpOr, pos, new(*tried.fails), op(ir.OpNot, pos, succeeds))
			}
		}
	})
}

// mayRunMacro reports whether s is an access whose macro may be compiled in place.
func (b *stepBuilder) mayRunMacro(s ir.Stmt) bool {
	view, _ := ir.Access(s)
	return view != nil && !view.Standard && !view.Var.Ghost && !b.l.opts.Bindings[view.Var.Name].Resource
}

// noteAccess lists s, if it is an access, with the earlier parts of its `||` and the condition of its test.
func (b *stepBuilder) noteAccess(s ir.Stmt, earlier []ir.Stmt, fails *ir.Expr) {
	view, _ := ir.Access(s)
	write, isWrite := s.(*ir.Write)
	if view != nil && (!isWrite || !b.readsGhost(write.Value)) {
		b.l.triedAccesses = append(b.l.triedAccesses, triedAccess{builder: b, stmt: s, earlier: earlier, fails: fails})
	}
}

// macroRuns says that no way through the access's macro fails, once the earlier parts of its `||` have run.
func (t *triedAccess) macroRuns(kindOf func(*ir.View) Access) *ir.Expr {
	var model []ir.Stmt
	for _, part := range t.earlier {
		if view, _ := ir.Access(part); view == nil {
			model = append(model, part)
		} else if t.builder.mayRunMacro(part) && kindOf(view) == InPlace {
			model = append(model, t.builder.inPlace(part)...)
		}
	}
	return t.runs(append(model, t.builder.inPlace(t.stmt)...))
}

// inPlace is the statements of an access's macro.
func (b *stepBuilder) inPlace(s ir.Stmt) []ir.Stmt {
	_, model := ir.Access(s)
	if write, ok := s.(*ir.Write); ok {
		b.sources[write.Arg] = write.Value
		return append([]ir.Stmt{&ir.Let{At: write.At, Name: write.Arg, Value: write.Value}}, model...)
	}
	return model
}

// runs says that no way through some statements fails in a node. It is about the state before them.
func (t *triedAccess) runs(model []ir.Stmt) *ir.Expr {
	b := t.builder
	if len(model) == 0 {
		return boolean(t.stmt.Position(), true)
	}
	first, pos := model[0], model[0].Position()
	rest := func(before ...ir.Stmt) *ir.Expr { return t.runs(slices.Concat(before, model[1:])) }
	if b.isErased(first) {
		return rest()
	}
	tests := b.testsOf(first, nil)
	switch s := first.(type) {
	case *ir.Let:
		return given(s.Name, s.Value, rest())
	case *ir.Choose:
		tests = append(tests, &ir.Expr{Op: ir.OpForall, Pos: pos, Binders: []ir.Binder{{Names: []*ir.Bound{s.Name}, Set: s.Set}}, Args: []*ir.Expr{rest()}})
	case *ir.If:
		tests = append(tests, op(ir.OpIf, pos, s.Cond, rest(s.Then...), rest(s.Else...)))
	case *ir.Await:
		tests = append(tests, op(ir.OpImplies, pos, s.Cond, rest()))
	case *ir.Either:
		for _, branch := range s.Branches {
			tests = append(tests, rest(branch.Body...))
		}
	case *ir.For:
		t.loop = s
	case *ir.Yield:
	case *ir.Assign:
		tests = append(tests, b.l.after(s, rest()))
	default:
		tests = append(tests, rest())
	}
	return junction(ir.OpAnd, pos, tests...)
}

// isErased reports whether s is only about ghosts, so that a node does not run it.
func (b *stepBuilder) isErased(s ir.Stmt) bool {
	if assign, ok := s.(*ir.Assign); ok {
		return assign.Var.Ghost
	}
	return ir.OnlyObserves(s) && slices.ContainsFunc(ir.Operands(s), b.readsGhost)
}

// after is the value that e has once s has run, in terms of the state before.
func (l *lowerer) after(s *ir.Assign, e *ir.Expr) *ir.Expr {
	if !slices.Contains(ir.Mentions(e), s.Var) {
		return e
	}
	old, value := &ir.Expr{Op: ir.OpVar, Pos: s.Pos, Var: s.Var}, s.Value
	if s.Own {
		old.Op = ir.OpOwn
	}
	if len(s.Path) > 0 {
		value = &ir.Expr{Op: ir.OpExcept, Pos: s.Pos, Bound: &ir.Bound{Name: "@"}, Args: append([]*ir.Expr{old, value}, s.Path...)}
	}
	name := &ir.Bound{Name: s.Var.Short}
	return given(name, value, l.replaced(e, old, use(s.Pos, name), nil))
}

// given is e, with a value for a name. That is computed only where e uses it.
func given(name *ir.Bound, value, e *ir.Expr) *ir.Expr {
	def := &ir.Def{Name: "Runs", Pos: value.Pos, Params: []*ir.Bound{name}, Body: e}
	return let([]*ir.Def{def}, call(value.Pos, def, value))
}

// holds is a condition, or FALSE if that has no value.
func holds(e *ir.Expr) *ir.Expr { return op(ir.OpAnd, e.Pos, defined(e), e) }

// isAddressOf says whether one of the processes gets what is sent to an address on a link: its id, or <<id, k>> if the link is read so.
func isAddressOf(nodes []*ir.Process, link *ir.Var, address *ir.Expr) *ir.Expr {
	pos := address.Pos
	var boxes []*ir.Expr
	for _, p := range nodes {
		for _, step := range p.Steps {
			ir.WalkStmts(step.Body, func(s ir.Stmt) {
				if read, ok := s.(*ir.Read); ok && read.View.Var == link && read.Index != nil && read.Index.Op == ir.OpTuple && len(read.Index.Args) == 2 {
					boxes = append(boxes, holds(op(ir.OpEq, pos, index(address, &ir.Expr{Op: ir.OpInt, Pos: pos, Int: 2}), read.Index.Args[1])))
				}
			})
		}
	}
	id := address
	if boxes != nil {
		id = index(address, &ir.Expr{Op: ir.OpInt, Pos: pos, Int: 1})
	}
	var owners []*ir.Expr
	for _, p := range nodes {
		owners = append(owners, holds(op(ir.OpIn, pos, id, p.IDs)))
	}
	if boxes == nil {
		return junction(ir.OpOr, pos, owners...)
	}
	return op(ir.OpAnd, pos, junction(ir.OpOr, pos, owners...), junction(ir.OpOr, pos, slices.CompactFunc(boxes, ir.Same)...))
}
