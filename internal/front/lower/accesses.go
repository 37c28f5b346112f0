package lower

import (
	"maps"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
)

// This file lets Try contain what fails behind a mapping macro: a send to an address that no node has, and an error in a
// design's own macro that is compiled in place. Only the settings say which accesses are of those kinds.

// triedAccess is a read or a write through a mapping macro in the block of a Try.
type triedAccess struct {
	stmt  ir.Stmt
	fails *ir.Expr // the condition on which the block ends before it
	// runs says that its model would not fail. That is so only if tangle is nil, which is a statement that uses what the model has changed.
	runs   *ir.Expr
	tangle ir.Stmt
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
			case kindOf(view) == InPlace:
				succeeds = tried.runs
				if tried.tangle != nil && d.Vets() {
					d.l.errorf(tried.stmt.Position(), "`Try` cannot contain an error of the macro %s, which uses a variable after it has changed it", view.Macro).
						Notef(tried.tangle.Position(), "it does so here").
						Notef(diag.Pos{}, "name the value with a `with` before the change, or move this access out of the block")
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

// noteAccess lists s, if it is an access, with the condition of its test.
func (b *stepBuilder) noteAccess(s ir.Stmt, fails *ir.Expr) {
	view, model := ir.Access(s)
	write, isWrite := s.(*ir.Write)
	if view == nil || isWrite && b.readsGhost(write.Value) {
		return
	}
	tried := triedAccess{stmt: s, fails: fails}
	if b.mayRunMacro(s) {
		if isWrite {
			model = append([]ir.Stmt{&ir.Let{At: write.At, Name: write.Arg, Value: write.Value}}, model...)
		}
		tried.runs = b.runs(model, varSet{}, &tried)
	}
	b.l.triedAccesses = append(b.l.triedAccesses, tried)
}

// runs says that no way through a macro's statements fails. It is about the state before them, in which some variables have yet to change.
func (b *stepBuilder) runs(model []ir.Stmt, changed varSet, tried *triedAccess) *ir.Expr {
	if len(model) == 0 {
		return boolean(tried.stmt.Position(), true)
	}
	first, pos := model[0], model[0].Position()
	if slices.ContainsFunc(ir.Operands(first), changed.readBy) {
		tried.tangle = first
		return boolean(pos, true)
	}
	rest := func(before ...ir.Stmt) *ir.Expr { return b.runs(slices.Concat(before, model[1:]), changed, tried) }
	tests := b.testsOf(first, nil)
	switch s := first.(type) {
	case *ir.Let:
		def := &ir.Def{Name: "Runs", Pos: pos, Params: []*ir.Bound{s.Name}, Body: rest()}
		return let([]*ir.Def{def}, call(pos, def, s.Value))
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
		tried.tangle = s
	case *ir.Yield:
	case *ir.Assign:
		if changed[s.Var] && len(s.Path) > 0 {
			tried.tangle = s
		}
		changed = maps.Clone(changed)
		changed[s.Var] = true
		tests = append(tests, rest())
	default:
		tests = append(tests, rest())
	}
	return junction(ir.OpAnd, pos, tests...)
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
