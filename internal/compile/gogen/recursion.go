package gogen

import (
	"cmp"

	"instep/internal/compile/gogen/tree"
	"instep/internal/compile/types"
)

// Go ends the process when a stack overflows, so recursive operators count their calls.
// The count is an argument of every operator that can reach one.

const (
	// stackBudget is about how many bytes of stack the calls of one recursive operator may hold.
	stackBudget = 128 << 20
	// An operator may go at least as deep as it may in the evaluator.
	minDepth = 20_000
	maxDepth = 1_000_000
)

// takesDepth reports whether an operator's last argument is the depth of recursion.
// A constant has none, since it is computed once, and a migration's rule begins the count.
func takesDepth(f *types.Function) bool {
	return !f.Rule && (f.Closure || len(f.Params) > 0 || !freezable(f.Result)) && recurses(f)
}

// recurses reports whether f is a recursive operator, or can reach one.
func recurses(f *types.Function) bool {
	seen := map[*types.Function]bool{f: true}
	for todo := []*types.Function{f}; len(todo) > 0; todo = todo[1:] {
		if todo[0].Recursive {
			return true
		}
		types.Walk(func(e *types.Expr) {
			if e.Function != nil && !seen[e.Function] {
				seen[e.Function] = true
				todo = append(todo, e.Function)
			}
		}, todo[0].Body)
	}
	return false
}

// depth is the code of the depth of recursion at which the block being written runs.
func (w *writer) depth() goExpr { return cmp.Or(w.scope.depth, tree.Int(0)) }

// countDepth begins the body of an operator that takes the depth.
func (w *writer) countDepth(f *types.Function) {
	w.scope.depth = w.param("depth", intType)
	if f.Recursive {
		w.pos = f.Def.Pos
		w.set(w.scope.depth, inData("Deeper").Call(w.scope.depth, tree.Int(depthLimit(f))))
	}
}

// depthLimit is how deep an operator may be called. It supposes that each value in the body has its own place on the stack.
func depthLimit(f *types.Function) int64 {
	const wordSize = 8
	frame := int64(wordSize)
	types.Walk(func(e *types.Expr) { frame += wordSize * words(e.Type) }, f.Body)
	limit := min(max(stackBudget/frame, minDepth), maxDepth)
	return limit - limit%10_000
}

// words is about how many words a value of type t takes, without what it points to.
func words(t *types.Type) (n int64) {
	switch t.Kind {
	case types.Bytes:
		return 2
	case types.Array:
		return t.Len * words(t.Elem)
	case types.Record, types.Tuple, types.Union, types.Optional:
		for _, part := range t.Parts() {
			n += words(part)
		}
		return n + 1
	case types.Seq, types.Log, types.Set, types.Func, types.Boxed:
		return 4
	}
	return 1
}
