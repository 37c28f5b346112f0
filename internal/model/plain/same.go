package plain

import (
	"slices"

	"instep/internal/front/ir"
)

// This file says when two expressions of one step are sure to have the same value.

// samePath reports whether x and y lead to the same part of the variable.
func (a *analysis) samePath(x, y []closure) bool {
	if len(x) != len(y) {
		return false
	}
	for level := range x {
		if !a.same(x[level], y[level]) && !a.spellsOut(x[level], y[level], level) && !a.spellsOut(y[level], x[level], level) {
			return false
		}
	}
	return true
}

// spellsOut reports whether tuple is <<key[1], ..., key[n]>>, at a level at which each key has n parts.
func (a *analysis) spellsOut(tuple, key closure, level int) bool {
	tuple = tuple.follow()
	if tuple.Op != ir.OpTuple || !a.hasKeysOfLength(level, len(tuple.Args)) {
		return false
	}
	for i := range tuple.Args {
		if !a.same(tuple.arg(i), key.at(closure{Expr: number(i + 1)})) {
			return false
		}
	}
	return true
}

// same reports whether x and y are one expression but for the names that they bind, and read variables at the same time.
func (a *analysis) same(x, y closure) bool {
	x = a.resolve(x)
	y = a.resolve(y)
	if x.Op != y.Op || x.Int != y.Int || x.Str != y.Str || x.Var != y.Var || x.Def != y.Def || x.Step != y.Step ||
		len(x.Args) != len(y.Args) || len(x.Binders) != len(y.Binders) || !slices.Equal(x.Names, y.Names) {
		return false
	}
	switch {
	case x.Op == ir.OpBound && x.Bound != y.Bound, x.Def != nil && x.env.find(x.Def) != y.env.find(y.Def), x.Op == ir.OpLambda && x.env != y.env:
		return false
	case x.Var != nil && x.env.version(x.Var) != y.env.version(y.Var):
		return false
	case x.Def != nil && slices.ContainsFunc(ir.Mentions(x.Expr), func(v *ir.Var) bool { return x.env.version(v) != y.env.version(v) }):
		return false
	}
	alike := func(left, right *ir.Bound) {
		both := closure{Expr: named(&ir.Bound{})}
		x.env = x.env.bind(left, both)
		y.env = y.env.bind(right, both)
	}
	for i, left := range x.Binders {
		right := y.Binders[i]
		if left.Tuple != right.Tuple || len(left.Names) != len(right.Names) || (left.Set == nil) != (right.Set == nil) ||
			left.Set != nil && !a.same(closure{left.Set, x.env}, closure{right.Set, y.env}) {
			return false
		}
		for j := range left.Names {
			alike(left.Names[j], right.Names[j])
		}
	}
	if x.Op == ir.OpExcept {
		alike(x.Bound, y.Bound)
	}
	for i := range x.Args {
		if !a.same(x.arg(i), y.arg(i)) {
			return false
		}
	}
	return true
}

// resolve follows c, and gives self for what the conditions around it have found to be self.
func (a *analysis) resolve(c closure) closure {
	c = c.follow()
	if c.Op != ir.OpBound && c.Op != ir.OpApply {
		return c
	} else if term := c.term(a.known); term.Op == ir.OpBound && term.Bound == a.process.Self {
		return closure{Expr: term}
	}
	return c
}
