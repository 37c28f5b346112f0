package lower

import (
	"maps"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
)

// Constructors for the expressions that lowering makes up.

func op(o ir.Op, pos diag.Pos, args ...*ir.Expr) *ir.Expr {
	return &ir.Expr{Op: o, Pos: pos, Args: args}
}

func boolean(pos diag.Pos, b bool) *ir.Expr {
	if b {
		return &ir.Expr{Op: ir.OpBool, Pos: pos, Int: 1}
	}
	return op(ir.OpBool, pos)
}

func str(pos diag.Pos, s string) *ir.Expr { return &ir.Expr{Op: ir.OpString, Pos: pos, Str: s} }

func use(pos diag.Pos, b *ir.Bound) *ir.Expr { return &ir.Expr{Op: ir.OpBound, Pos: pos, Bound: b} }

func uses(pos diag.Pos, bounds []*ir.Bound) (list []*ir.Expr) {
	for _, b := range bounds {
		list = append(list, use(pos, b))
	}
	return list
}

func call(pos diag.Pos, d *ir.Def, args ...*ir.Expr) *ir.Expr {
	return &ir.Expr{Op: ir.OpCall, Pos: pos, Def: d, Args: args}
}

// index is f[keys[0]][keys[1]]...
func index(f *ir.Expr, keys ...*ir.Expr) *ir.Expr {
	for _, k := range keys {
		f = op(ir.OpApply, f.Pos, f, k)
	}
	return f
}

// except is [f EXCEPT !path = v], or v if the path is empty.
func except(f *ir.Expr, path []*ir.Expr, v *ir.Expr) *ir.Expr {
	if len(path) == 0 {
		return v
	}
	return &ir.Expr{Op: ir.OpExcept, Pos: v.Pos, Bound: &ir.Bound{Name: "@", Pos: v.Pos}, Args: append([]*ir.Expr{f, v}, path...)}
}

// junction is an OpAnd or OpOr of any number of operands.
func junction(o ir.Op, pos diag.Pos, args ...*ir.Expr) *ir.Expr {
	switch len(args) {
	case 0:
		return boolean(pos, o == ir.OpAnd)
	case 1:
		return args[0]
	}
	return op(o, pos, args...)
}

func let(defs []*ir.Def, body *ir.Expr) *ir.Expr {
	if len(defs) == 0 {
		return body
	}
	return &ir.Expr{Op: ir.OpLet, Pos: body.Pos, Defs: defs, Args: []*ir.Expr{body}}
}

// over is a form that binds one new name to the elements of set, such as \A name \in set : body.
func over(o ir.Op, name string, set *ir.Expr, body func(*ir.Expr) *ir.Expr) *ir.Expr {
	b := &ir.Bound{Name: name, Pos: set.Pos}
	return &ir.Expr{Op: o, Pos: set.Pos, Binders: []ir.Binder{{Names: []*ir.Bound{b}, Set: set}}, Args: []*ir.Expr{body(use(set.Pos, b))}}
}

func record(o ir.Op, pos diag.Pos, fields map[string]*ir.Expr) *ir.Expr {
	e := &ir.Expr{Op: o, Pos: pos, Names: slices.Sorted(maps.Keys(fields))}
	for _, name := range e.Names {
		e.Args = append(e.Args, fields[name])
	}
	return e
}

// square is [action]_sub, and angle is <<action>>_sub.
func square(pos diag.Pos, action, sub *ir.Expr) *ir.Expr {
	return op(ir.OpOr, pos, action, op(ir.OpUnchanged, pos, sub))
}

func angle(pos diag.Pos, action, sub *ir.Expr) *ir.Expr {
	return op(ir.OpAnd, pos, action, op(ir.OpNot, pos, op(ir.OpUnchanged, pos, sub)))
}
