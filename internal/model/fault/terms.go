package fault

import (
	"maps"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
)

// Shorthands for the expressions and statements that the transformations add.

type (
	stmts  = []ir.Stmt
	fields = map[string]*ir.Expr
)

func op(o ir.Op, args ...*ir.Expr) *ir.Expr { return &ir.Expr{Op: o, Args: args} }
func num(n int) *ir.Expr                    { return &ir.Expr{Op: ir.OpInt, Int: int64(n)} }
func str(s string) *ir.Expr                 { return &ir.Expr{Op: ir.OpString, Str: s} }
func whole(v *ir.Var) *ir.Expr              { return &ir.Expr{Op: ir.OpVar, Var: v} }
func named(b *ir.Bound) *ir.Expr            { return &ir.Expr{Op: ir.OpBound, Bound: b} }
func tuple(items ...*ir.Expr) *ir.Expr      { return op(ir.OpTuple, items...) }
func at(f, key *ir.Expr) *ir.Expr           { return op(ir.OpApply, f, key) }
func field(r *ir.Expr, f string) *ir.Expr   { return at(r, str(f)) }
func length(s *ir.Expr) *ir.Expr            { return op(ir.OpLen, s) }
func nonEmpty(s *ir.Expr) *ir.Expr          { return op(ir.OpGt, length(s), num(0)) }
func unset() *ir.Expr                       { return &ir.Expr{Op: ir.OpModelValue, Str: "defaultInitValue"} }

func truth(b bool) *ir.Expr {
	if b {
		return &ir.Expr{Op: ir.OpBool, Int: 1}
	}
	return &ir.Expr{Op: ir.OpBool}
}

// anyOf is the disjunction of conds, of which there may be none.
func anyOf(conds ...*ir.Expr) *ir.Expr {
	switch len(conds) {
	case 0:
		return truth(false)
	case 1:
		return conds[0]
	}
	return op(ir.OpOr, conds...)
}

func record(f fields) *ir.Expr {
	names := slices.Sorted(maps.Keys(f))
	return &ir.Expr{Op: ir.OpRecord, Names: names, Args: each(names, func(n string) *ir.Expr { return f[n] })}
}

// over makes an OpFunc, OpFilter or the like, with one name that ranges over set.
func over(o ir.Op, set *ir.Expr, body func(x *ir.Expr) *ir.Expr) *ir.Expr {
	x := &ir.Bound{Name: "each"}
	return &ir.Expr{Op: o, Binders: []ir.Binder{{Names: []*ir.Bound{x}, Set: set}}, Args: []*ir.Expr{body(named(x))}}
}

// constantOn is [x \in set |-> value].
func constantOn(set, value *ir.Expr) *ir.Expr {
	return over(ir.OpFunc, set, func(*ir.Expr) *ir.Expr { return value })
}

func await(cond *ir.Expr) ir.Stmt { return &ir.Await{Cond: cond} }

// require asserts cond. If it is false, the message is the complaint followed by the culprit's value.
func require(pos diag.Pos, cond *ir.Expr, complaint string, culprit *ir.Expr) ir.Stmt {
	failure := &ir.Expr{Op: ir.OpAssert, Pos: pos, Args: []*ir.Expr{cond, op(ir.OpConcat, str(complaint), op(ir.OpToString, culprit))}}
	return &ir.Assert{At: ir.At{Pos: pos}, Cond: failure}
}

func when(cond *ir.Expr, then ...ir.Stmt) ir.Stmt { return &ir.If{Cond: cond, Then: then} }

// let appends `with name = value` to body and returns the name.
func let(body *stmts, name string, value *ir.Expr) *ir.Expr {
	b := &ir.Bound{Name: name}
	*body = append(*body, &ir.Let{Name: b, Value: value})
	return named(b)
}

// choose appends `with name \in set` to body and returns the name.
func choose(body *stmts, name string, set *ir.Expr) *ir.Expr {
	b := &ir.Bound{Name: name}
	*body = append(*body, &ir.Choose{Name: b, Set: set})
	return named(b)
}

// slot is a variable, or its part at key.
type slot struct {
	v   *ir.Var
	key *ir.Expr // nil for the whole variable
}

func (s slot) get() *ir.Expr { return s.partOf(whole(s.v)) }

// partOf is the slot's part of a value of its variable.
func (s slot) partOf(value *ir.Expr) *ir.Expr {
	if s.key == nil {
		return value
	}
	return at(value, s.key)
}

func (s slot) set(value *ir.Expr) ir.Stmt {
	a := &ir.Assign{Var: s.v, Value: value, Args: []*ir.Expr{value}}
	if s.key != nil {
		a.Path = []*ir.Expr{s.key}
	}
	return a
}

func set(v *ir.Var, value *ir.Expr) ir.Stmt { return slot{v: v}.set(value) }

func push(v *ir.Var, item *ir.Expr) ir.Stmt { return set(v, op(ir.OpAppend, whole(v), item)) }

// addVar gives d one more variable.
func addVar(d *ir.Design, name string, init *ir.Expr) *ir.Var {
	name = d.FreshName(name)
	v := &ir.Var{Name: name, Short: name, Index: len(d.Vars), Init: init}
	d.Vars = append(d.Vars, v)
	return v
}

// needPC adds pc to a design whose processes each have one label, and so had none.
func needPC(d *ir.Design) {
	if d.PC != nil {
		return
	}
	init := tuple()
	for _, p := range d.Processes {
		if p.IDs == nil {
			d.PC = addVar(d, "pc", str(p.Steps[0].Label))
			return
		}
		init = op(ir.OpMerge, init, constantOn(p.IDs, str(p.Steps[0].Label)))
	}
	d.PC = addVar(d, "pc", init)
	d.PC.PerSelf = true
}
