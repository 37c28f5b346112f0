package eval

import (
	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// Literal is an expression for v.
func Literal(v value.Value) *ir.Expr {
	switch v.Kind() {
	case value.KindModel:
		return &ir.Expr{Op: ir.OpModelValue, Str: v.Text()}
	case value.KindBool:
		if v.Bool() {
			return &ir.Expr{Op: ir.OpBool, Int: 1}
		}
		return &ir.Expr{Op: ir.OpBool}
	case value.KindInt:
		return &ir.Expr{Op: ir.OpInt, Int: v.Int()}
	case value.KindString:
		return &ir.Expr{Op: ir.OpString, Str: v.Text()}
	}
	var items []*ir.Expr
	for _, item := range v.Items() {
		items = append(items, Literal(item))
	}
	switch v.Kind() {
	case value.KindSet:
		return &ir.Expr{Op: ir.OpSet, Args: items}
	case value.KindSeq:
		return &ir.Expr{Op: ir.OpTuple, Args: items}
	}
	f := &ir.Expr{Op: ir.OpTuple}
	for i, item := range items {
		pair := &ir.Expr{Op: ir.OpPair, Args: []*ir.Expr{Literal(v.Key(i)), item}}
		f = &ir.Expr{Op: ir.OpMerge, Args: []*ir.Expr{f, pair}}
	}
	return f
}

// ConstOf is the value of e when name is v. It is value.None if e needs more than that and constants, or has no value.
func (m *Machine) ConstOf(e *ir.Expr, name *ir.Bound, v value.Value) value.Value {
	if e.Op == ir.OpBound && e.Bound == name {
		return v
	} else if !ir.DependsOnlyOn(e, name) {
		return value.None
	}
	operator := &ir.Def{Name: "Of", Params: []*ir.Bound{name}, Body: e}
	result, err := m.Const(&ir.Expr{Op: ir.OpCall, Def: operator, Args: []*ir.Expr{Literal(v)}})
	if err != nil {
		return value.None
	}
	return value.Keep(result)
}
