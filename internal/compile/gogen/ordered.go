package gogen

import (
	"instep/internal/compile/gogen/tree"
	"instep/internal/compile/types"
	"instep/internal/front/ir"
)

// This file goes through no more of a set than a loop needs.

// rangeLoop is loop for a filter that has bounds. It starts at the first key within them, and stops after the last.
func (w *writer) rangeLoop(e, from, upTo *types.Expr, body func(leave *tree.Stmt)) {
	key := e.Binders[0].Local
	set := w.view(e.Binders[0].Set)
	keys := set.Method("Keys")
	if from != nil {
		keys = set.Method("KeysFrom", w.predicate(key, from))
	}
	x := newVar(key.Name)
	w.each(x, keys, func() {
		w.scope.values[key] = x
		if upTo != nil {
			w.emit(tree.If(w.expr(upTo).Not(), tree.Break()))
		}
		body(tree.Break())
	})
}

// predicate is a function literal that tests a key.
func (w *writer) predicate(key *types.Local, test *types.Expr) goExpr {
	return tree.Closure(w.closure(func() {
		w.scope.values[key] = w.param(key.Name, w.goType(key.Type))
		w.gives(boolType)
		w.result(test, sink{returns: true})
	}))
}

// overFilter reports whether a loop builds a function or a set from a filter, which need not be built first.
func overFilter(e *types.Expr) bool {
	return (e.Op == ir.OpFunc || e.Op == ir.OpMap) && len(e.Binders) == 1 && e.Binders[0].Set.Op == ir.OpFilter
}

// filteredLoop is loop for such a one.
func (w *writer) filteredLoop(e *types.Expr, body func(leave *tree.Stmt)) {
	filter := e.Binders[0].Set
	w.loop(filter, func(leave *tree.Stmt) {
		w.when(w.expr(filter.Args[0]), func() {
			w.scope.values[e.Binders[0].Local] = w.local(filter.Binders[0].Local)
			body(leave)
		})
	})
}
