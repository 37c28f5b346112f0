package gogen

import (
	"instep/internal/compile/gogen/tree"
	"instep/internal/compile/types"
)

// This file lets a value outlast the container or the input that it came from.

// share gives code in a form that may be kept while the containers in it that match are edited.
func (w *writer) share(code goExpr, t *types.Type, match func(*types.Type) bool) goExpr {
	switch {
	case !holds(t, match):
		return code
	case isContainer(t):
		return code.Method("Share")
	case code.Root() == nil || holds(t, (*types.Type).IsTable):
		code = w.define("kept", code, t)
	}
	w.shareInPlace(code, t, match)
	return code
}

// shareInPlace shares the matching containers in a place.
func (w *writer) shareInPlace(place goExpr, t *types.Type, match func(*types.Type) bool) {
	switch {
	case !holds(t, match):
	case t.IsTable():
		w.set(place, place.Method("Share"))
	case isContainer(t):
		w.do(place.Method("Share"))
	case t.Kind == types.Optional:
		w.shareInPlace(place.Dot("V"), t.Elem, match)
	case t.Kind == types.Array:
		i := newVar("i")
		w.each(i, tree.Int(t.Len), func() { w.shareInPlace(place.Index(i), t.Elem, match) })
	default:
		for i, item := range t.Items {
			w.shareInPlace(place.Dot(w.record(t, "").fields[i]), item, match)
		}
	}
}

// detach copies the strings in a value that goes into a long-lived map or set,
// since each may hold on to a large chunk of input.
func (w *writer) detach(code goExpr, t *types.Type) goExpr {
	isBytes := func(t *types.Type) bool { return t.Kind == types.Bytes }
	switch {
	case t.Kind == types.Bytes && !code.IsConst():
		return tree.Imported("strings", "Clone").Call(code)
	case !isStruct(t) || !holds(t, isBytes):
		return code
	}
	return w.helper("own "+t.Layout(), "own"+w.title(t), func(w *writer) {
		v := w.param("v", w.goType(t))
		w.gives(w.goType(t))
		for i, name := range w.record(t, "").fields {
			field := v.Dot(name)
			if copied := w.detach(field, t.Items[i]); copied != field {
				w.set(field, copied)
			}
		}
		w.returns(v)
	}).Call(code)
}
