package gogen

import (
	"slices"

	"instep/internal/compile/gogen/tree"
	"instep/internal/compile/types"
	"instep/internal/front/ir"
)

// Go moves a record of several words through the stack in wide pieces, and a wide load of what was
// just stored in narrow ones stalls the processor. So operators write such a result where it is wanted.

// sink is where a result goes: into a place that holds its zero value, out of the function, or both.
type sink struct {
	place   goExpr
	returns bool
}

// deliver gives the value of e to a sink.
func (w *writer) deliver(e *types.Expr, to sink) {
	if to.place == nil {
		w.returns(w.expr(e))
		return
	}
	w.into(to.place, e, false)
	if to.returns {
		w.returns()
	}
}

// isFilled reports whether the values of t are written where they are wanted.
func isFilled(t *types.Type) bool { return t.Kind == types.Record && isBulky(t) }

// fills reports whether an operator's first argument is the place of its result.
func fills(f *types.Function) bool { return !f.Closure && len(f.Params) > 0 && isFilled(f.Result) }

// needsPlace reports whether e is a call of such an operator, or a record with one in it.
func needsPlace(e *types.Expr) bool {
	return e.Op == ir.OpCall && fills(e.Function) || e.Op == ir.OpRecord && isFilled(e.Type) && slices.ContainsFunc(e.Args, needsPlace)
}

// isZero reports whether e is a literal that Go holds as a zero value.
func isZero(e *types.Expr) bool {
	switch e.Op {
	case ir.OpInt, ir.OpBool:
		return e.Int == 0 && e.Str == "" && (e.Type.Kind == types.Int || e.Type.Kind == types.Bool)
	case ir.OpString:
		return e.Str == "" && e.Type.Kind == types.Bytes
	}
	return e.Op == ir.OpTuple && len(e.Args) == 0 && (e.Type.Kind == types.Seq || e.Type.Kind == types.Empty)
}

// named is expr, but the variable that e may need is named after hint.
func (w *writer) named(hint string, e *types.Expr) goExpr {
	if !needsPlace(e) {
		return w.expr(e)
	}
	place := w.zero(hint, e.Type)
	w.into(place, e, false)
	return place
}

// into writes the value of e into a place that holds its zero value, and that e cannot read. kept is as for keep.
func (w *writer) into(place goExpr, e *types.Expr, kept bool) {
	switch {
	case e.Op == ir.OpCall && fills(e.Function):
		w.do(w.invoke(e, place.Addr()))
		if kept {
			w.shareInPlace(place, e.Type, w.edited)
		}
	case e.Op == ir.OpRecord && isFilled(e.Type):
		if len(e.Type.Shapes) > 1 {
			w.set(place.Dot("shape"), tree.Int(e.Type.Shape(e.Names)))
		}
		for i, name := range e.Names {
			if !isZero(e.Args[i]) {
				w.into(place.Dot(w.fieldName(e.Type, name)), e.Args[i], kept)
			}
		}
	case kept:
		w.set(place, w.keep(e))
	default:
		w.set(place, w.expr(e))
	}
}
