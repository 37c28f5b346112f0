package gogen

import (
	"instep/internal/compile/gogen/tree"
	"instep/internal/compile/types"
)

// part is one key and value of a function, or one member of a set, as Go code.
type part struct {
	key, value   goExpr
	keyT, valueT *types.Type
	name         string // of a record's field, for which key is nil
}

// parts writes visit for each part of a Tuple, Array, Seq, Func, Record, Union or Set.
// Only those of a sequence come in order.
func (w *writer) parts(code goExpr, t *types.Type, visit func(part)) {
	switch t.Kind {
	case types.Tuple:
		for i, field := range w.record(t, "").fields {
			visit(part{key: tree.Int(i + 1), value: code.Dot(field), keyT: types.IntType, valueT: t.Items[i]})
		}
	case types.Array, types.Seq:
		i := newVar("i")
		lo := t.Lo
		if t.Kind == types.Seq {
			code = w.define("items", code.Method("Items"), nil)
			lo = 1
		}
		w.each(i, code, func() {
			visit(part{key: tree.Builtin("int64", i).Plus(lo), value: code.Index(i), keyT: types.IntType, valueT: t.Elem})
		})
	case types.Set:
		x := newVar("x")
		w.each(x, code.Method("Keys"), func() { visit(part{value: x, valueT: elem(t)}) })
	case types.Func:
		w.entries(code.Method("All"), t, visit)
	case types.Record, types.Union:
		w.shapes(code, t, func(shape []string) {
			for _, name := range shape {
				visit(part{name: name, value: w.member(code, t, name), valueT: t.Field(name)})
			}
		})
	}
}

// entries writes visit for each entry that an iterator gives of a function of type t.
func (w *writer) entries(iterator goExpr, t *types.Type, visit func(part)) {
	p := part{key: newVar("key"), value: newVar("value"), keyT: t.Key, valueT: t.Elem}
	w.emit(tree.RangePairs(p.key, p.value, iterator, w.capture(func() { visit(p) })...))
}

// shapes writes visit for the shape that a record has.
func (w *writer) shapes(code goExpr, t *types.Type, visit func(shape []string)) {
	if len(t.Shapes) == 1 {
		visit(t.Shapes[0])
		return
	}
	var cases tree.Block
	for i, shape := range t.Shapes {
		cases = append(cases, tree.Case(tree.Int(i), w.capture(func() { visit(shape) })...))
	}
	w.emit(tree.Switch(code.Dot("shape"), cases...))
}
