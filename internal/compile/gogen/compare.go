package gogen

import (
	"go/token"

	"instep/internal/compile/gogen/tree"
	"instep/internal/compile/types"
)

// This file compares values, in the order that package value defines.

// equal compares two values of one layout.
func (w *writer) equal(a, b goExpr, t *types.Type) goExpr {
	switch {
	case b.Equal(tree.True):
		return a
	case b.Equal(tree.False):
		return a.Not()
	case isPlain(t) && !holds(t, w.isCarrier):
		return a.Op(token.EQL, b)
	}
	return w.comparer(t).Call(a, b).Op(token.EQL, tree.Int(0))
}

// comparer names a func(a, b T) int that follows the order of values.
func (g *generator) comparer(t *types.Type) goExpr {
	switch t.Kind {
	case types.Bool:
		return inData("CompareBools")
	case types.Int, types.Symbol, types.Bytes:
		return tree.Imported("cmp", "Compare").Index(g.goType(t))
	case types.Boxed:
		return inData("Compare")
	}
	return g.helper("compare "+t.Layout(), "compare"+g.title(t), func(w *writer) {
		a := w.param("a", g.goType(t))
		b := w.param("b", g.goType(t))
		w.gives(intType)
		switch t.Kind {
		case types.Seq:
			w.returns(inData("CompareSeqs").Call(a, b, g.comparer(t.Elem)))
		case types.Set:
			w.returns(inData("CompareSets").Call(a, b, g.comparer(elem(t))))
		case types.Func:
			w.returns(inData("CompareFuncs").Call(a, b, g.comparer(t.Key), g.comparer(t.Elem)))
		default:
			w.compareParts(a, b, t)
			w.returns(tree.Int(0))
		}
	})
}

// compareParts returns the order of the first parts of a and b that differ.
func (w *writer) compareParts(a, b goExpr, t *types.Type) {
	by := func(comparer, a, b goExpr) {
		order := newVar("order")
		w.emit(tree.If(order.Op(token.NEQ, tree.Int(0)), tree.Return(order)).After(tree.Define(order, comparer.Call(a, b))))
	}
	byField := func(comparer goExpr, name string) { by(comparer, a.Dot(name), b.Dot(name)) }
	switch t.Kind {
	case types.Array:
		i := newVar("i")
		w.each(i, a, func() { by(w.comparer(t.Elem), a.Index(i), b.Index(i)) })
	case types.Optional:
		byField(w.comparer(types.BoolType), "Ok")
		byField(w.comparer(t.Elem), "V")
	case types.Log:
		by(w.comparer(types.IntType), a.Method("Base"), b.Method("Base"))
		if t.Elem.Kind != types.None {
			by(w.comparer(types.SeqOf(t.Elem)), a.Method("Seq"), b.Method("Seq"))
		}
	case types.Record, types.Tuple, types.Union:
		if len(t.Shapes) > 1 {
			byField(tree.Imported("cmp", "Compare"), "shape")
		}
		for i, field := range w.record(t, "").fields {
			byField(w.comparer(t.Items[i]), field)
		}
	}
}

// order is the data.Order of a type.
func (g *generator) order(t *types.Type) goExpr {
	switch t.Kind {
	case types.Int, types.Symbol, types.Bytes:
		return inData("Natural").Index(g.goType(t))
	case types.Boxed:
		return inData("ByValue")
	}
	key := "order " + t.Layout()
	if g.helpers[key] == "" {
		g.helpers[key] = g.globals.fresh("by" + g.title(t))
		g.declareOrder(g.helpers[key], g.goType(t), g.comparer(t))
	}
	return tree.Name(g.helpers[key])
}

func (g *generator) declareOrder(name string, item, comparer goExpr) {
	search := g.newWriter()
	is := g.newWriter()
	search.fn.Receiver = &tree.Param{Type: tree.Name(name)}
	keys := search.param("keys", tree.SliceOf(item))
	key := search.param("key", item)
	search.gives(intType)
	search.gives(boolType)
	search.returns(tree.Imported("slices", "BinarySearchFunc").Call(keys, key, comparer))

	is.fn.Receiver = search.fn.Receiver
	is.gives(boolType)
	is.returns(comparer.Call(is.param("a", item), is.param("b", item)).Op(token.EQL, tree.Int(0)))
	g.support = append(g.support, &tree.Struct{Name: name}, search.finish("Search"), is.finish("Is"))
}
