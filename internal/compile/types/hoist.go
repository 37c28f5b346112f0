package types

import (
	"slices"

	"instep/internal/front/ir"
)

// This file takes out of a loop the inner loops that would give the same value in every round.

// hoister gives names to the invariant loops in the body of one loop.
type hoister struct {
	*checker
	inner map[*Local]bool // bound by the loop, or inside it
	named []*Local
	done  map[*Expr]*Expr
}

// hoisted is loop inside a Let of its invariant loops. A name is computed only when needed, so no fault is added.
func (c *checker) hoisted(loop Expr) *Expr {
	h := hoister{checker: c, inner: map[*Local]bool{}, done: map[*Expr]*Expr{}}
	loop.Binders = slices.Clone(loop.Binders)
	for i, b := range loop.Binders {
		if i > 0 {
			loop.Binders[i].Set = h.in(b.Set)
		}
		h.inner[b.Local] = true
	}
	loop.Args = []*Expr{h.in(loop.Args[0])}
	if h.named == nil {
		return c.node(loop)
	}
	return c.node(Expr{Op: ir.OpLet, Type: loop.Type, Locals: h.named, Args: []*Expr{c.node(loop)}})
}

// in gives e with names for its largest invariant parts that have loops.
func (h *hoister) in(e *Expr) *Expr {
	if h.done[e] == nil {
		h.done[e] = h.rebuilt(e)
	}
	return h.done[e]
}

func (h *hoister) rebuilt(e *Expr) *Expr {
	if !hasLoop(e, map[*Expr]bool{}) {
		return e
	}
	if isView := e.Op == ir.OpDomain || e.Op == ir.OpRange; !isView && h.isInvariant(e) {
		name := &Local{Name: "same", Type: e.Type, Value: e}
		h.named = append(h.named, name)
		return h.ref(name)
	}
	out := *e
	for _, l := range e.Locals {
		h.inner[l] = true
	}
	out.Binders = slices.Clone(e.Binders)
	for i, b := range e.Binders {
		out.Binders[i].Set = h.in(b.Set)
		h.inner[b.Local] = true
	}
	for _, l := range e.Locals {
		if l.Value != nil {
			l.Value = h.in(l.Value)
		}
	}
	out.Args = h.all(e.Args)
	if e.Edit != nil {
		edit := *e.Edit
		edit.Args = h.all(edit.Args)
		out.Edit = &edit
	}
	return &out
}

func (h *hoister) all(exprs []*Expr) []*Expr {
	out := slices.Clone(exprs)
	for i, e := range exprs {
		out[i] = h.in(e)
	}
	return out
}

func (h *hoister) isInvariant(e *Expr) bool {
	invariant := true
	Walk(func(e *Expr) { invariant = invariant && !h.inner[e.Local] && e.Op != ir.OpPrint }, e)
	return invariant
}

// hasLoop reports whether e goes through a container of any size, apart from the values of names that it does not bind.
func hasLoop(e *Expr, seen map[*Expr]bool) bool {
	if e == nil || seen[e] {
		return false
	}
	seen[e] = true
	inside := slices.Clone(e.Operands())
	for _, l := range e.Locals {
		inside = append(inside, l.Value)
	}
	if f := e.Function; f != nil && (f.Closure || len(f.Params) > 0) { // a constant is computed once anyway
		inside = append(inside, f.Body)
	}
	isLoop := e.Op == ir.OpInOrder || e.Op == ir.OpSortSeq || e.Function != nil && e.Function.Recursive ||
		slices.ContainsFunc(e.Binders, func(b Binder) bool { return b.Set.Type.isUnbounded() })
	return isLoop || slices.ContainsFunc(inside, func(e *Expr) bool { return hasLoop(e, seen) })
}
