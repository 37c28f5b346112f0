package lower

import (
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
)

// This file lets Try contain what fails behind a mapping macro: a send to an address that no node has, and an error in a
// design's own macro that is compiled in place. Only the settings say which accesses are of those kinds.

// triedAccess is a statement in the block of a Try that reads or writes through a mapping macro.
type triedAccess struct {
	builder *stepBuilder
	parts   []ir.Stmt // of its `||`, or itself alone
	fails   *ir.Expr  // the condition on which the block ends before it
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
			tried.contain(nodes, kindOf)
		}
	})
}

// contain completes the statement's test, which so far knows nothing of macros. If one runs in place, a rehearsal replaces that.
func (t triedAccess) contain(nodes []*ir.Process, kindOf func(*ir.View) Access) {
	b, pos := t.builder, t.fails.Pos
	isInPlace := func(part ir.Stmt) bool {
		view, _ := ir.Access(part)
		return b.mayRunMacro(part) && kindOf(view) == InPlace
	}
	r := newRehearsal(b, pos)
	var arrivals []*ir.Expr
	for i, part := range t.parts {
		write, isWrite := part.(*ir.Write)
		if !isInPlace(part) {
			r.part(part, t.parts[:i])
		} else if loop := r.macro(part); loop != nil && b.l.opts.Vet {
			view, _ := ir.Access(part)
			b.l.errorf(part.Position(), "`Try` cannot contain an error of the macro %s, which has a loop", view.Macro).
				Notef(loop.Position(), "the loop is here").
				Notef(diag.Pos{}, "move this access out of the block")
		}
		if isWrite && !b.readsGhost(write.Value) {
			if test := arrives(write, kindOf(write.View), nodes); test != nil {
				arrivals = append(arrivals, test)
				r.require(nil, test)
			}
		}
	}
	if slices.ContainsFunc(t.parts, isInPlace) && !r.hasLoop {
		*t.fails = *op(ir.OpNot, pos, r.succeeds())
		return
	}
	for _, test := range arrivals {
		*t.fails = *op(ir.OpOr, pos, new(*t.fails), op(ir.OpNot, pos, test))
	}
}

// arrives says that a write goes only to addresses that the processes have. It is nil if the write is no send.
func arrives(w *ir.Write, kind Access, nodes []*ir.Process) *ir.Expr {
	isAddress := func(address *ir.Expr) *ir.Expr { return isAddressOf(nodes, w.View.Var, address) }
	switch {
	case kind == SendToIndex && w.Index != nil:
		return holds(isAddress(w.Index))
	case kind == SendToSet:
		return holds(over(ir.OpForall, "to", index(w.Value, str(w.Pos, "to")), isAddress))
	}
	return nil
}

// mayRunMacro reports whether s is an access whose macro may be compiled in place. That of a ghost counts if it assigns more than ghosts.
func (b *stepBuilder) mayRunMacro(s ir.Stmt) bool {
	view, model := ir.Access(s)
	if view == nil || view.Standard || b.l.opts.Bindings[view.Var.Name].Resource {
		return false
	}
	counts := !view.Var.Ghost
	ir.WalkStmts(model, func(s ir.Stmt) {
		assign, ok := s.(*ir.Assign)
		counts = counts || ok && !assign.Var.Ghost
	})
	return counts
}

// noteAccess lists a statement by its parts, if one of them is an access, with the condition of its test.
func (b *stepBuilder) noteAccess(parts []ir.Stmt, fails *ir.Expr) {
	isAccess := func(s ir.Stmt) bool {
		view, _ := ir.Access(s)
		return view != nil
	}
	if slices.ContainsFunc(parts, isAccess) {
		b.l.triedAccesses = append(b.l.triedAccesses, triedAccess{b, parts, fails})
	}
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
