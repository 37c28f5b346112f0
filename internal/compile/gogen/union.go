package gogen

import (
	"instep/internal/compile/gogen/tree"
	"instep/internal/compile/types"
)

// A union is a struct like that of a record, with one shape for each member.

// intoUnion makes a union of a value of one class.
func (w *writer) intoUnion(code goExpr, from, to *types.Type) goExpr {
	name := to.MemberFor(from)
	if name == "" {
		w.drop(code)
		return w.never(to, notOfType)
	}
	return w.recordLiteral(to, []string{name}, []goExpr{w.convert(code, from, to.Field(name))})
}

// outOfUnion gives a union the type of one class.
func (w *writer) outOfUnion(code goExpr, from, to *types.Type) goExpr {
	name := from.MemberFor(to)
	if name == "" {
		w.drop(code)
		return w.never(to, notOfType)
	}
	return w.convert(w.field(w.place("value", code), from, name), from.Field(name), to)
}

// members writes visit for the member that a union has.
func (w *writer) members(code goExpr, t *types.Type, visit func(member goExpr, t *types.Type)) {
	w.parts(code, t, func(p part) { visit(p.value, p.valueT) })
}

// unboxUnion sets out to the boxed value v.
func (w *writer) unboxUnion(out, v goExpr, t *types.Type) {
	var cases tree.Block
	for i, member := range t.Items {
		test := map[string]string{"boolean": "IsBool", "integer": "IsInt", "string": "IsString"}[t.Names[i]]
		body := w.capture(func() { w.set(out, w.intoUnion(w.convert(v, types.BoxedType, member), member, t)) })
		if i == len(t.Items)-1 {
			cases = append(cases, tree.Default(body...))
		} else {
			cases = append(cases, tree.Case(v.Method(test), body...))
		}
	}
	w.emit(tree.Switch(nil, cases...))
}
