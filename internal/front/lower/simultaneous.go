package lower

import (
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/syntax"
)

// PlusCal translates `f[a] := x || f[b] := y` to one EXCEPT. So every expression sees the values from before
// the statement, but for @, which sees what the clauses before its own have done.

// clause is one part of an assignment.
type clause struct {
	target
	value *ir.Expr
}

// oldValue is the @ of an assignment. It is lowered where it is used, since it may read a mapped parameter.
type oldValue struct {
	value
	lower func() *ir.Expr
}

// assignAll lowers `a := x || b := y`.
func (b *stepBuilder) assignAll(n *node) {
	var clauses []*clause
	for _, a := range n.Assigns {
		clauses = append(clauses, b.clause(a.Target, a.Value, b.scope(n), clauses))
	}
	earlier := varSet{}
	for i, c := range clauses {
		if c.variable == nil {
			return
		}
		if slices.ContainsFunc(clauses[:i], func(o *clause) bool { return c.sharesVariable(o) && min(len(c.path), len(o.path)) == 0 }) {
			b.l.errorf(c.pos, "`%s` is assigned twice in one statement", c.Short).
				Notef(diag.Pos{}, "`||` can assign several parts of a variable, or the whole of it once")
		}
		for j, key := range c.path {
			c.path[j] = b.pin(key, "key", earlier)
		}
		c.value = b.pin(c.value, c.Short, earlier)
		earlier[c.Var] = true
	}
	first := len(b.out)
	for _, c := range clauses {
		if c.ref != nil {
			b.writeReference(c.ref, c.pos, c.path, c.value)
		} else {
			b.assign(c.place, c.pos, c.value)
		}
	}
	for i := first + 1; i < len(b.out) && len(clauses) > 1; i++ {
		b.continues[b.out[i]] = true
	}
}

// sharesVariable reports whether two clauses edit one variable. A write through a mapping macro is no edit.
func (c *clause) sharesVariable(other *clause) bool {
	return c.variable != nil && other.variable != nil && c.Var == other.Var && c.own == other.own && c.ref == nil && other.ref == nil
}

// clause lowers `left := right`, which follows the earlier clauses of its statement.
func (b *stepBuilder) clause(left, right *syntax.Expr, sc scope, earlier []*clause) *clause {
	c := &clause{}
	isLowered := false
	keysRead := false
	lowerTarget := func() {
		if !isLowered {
			isLowered = true
			before := len(b.out)
			c.target = b.target(left, sc)
			keysRead = len(b.out) > before
		}
	}
	old := &oldValue{lower: func() *ir.Expr {
		lowerTarget()
		overlapping := slices.DeleteFunc(slices.Clone(earlier), func(o *clause) bool { return !c.sharesVariable(o) || apart(c.path, o.path) })
		if c.variable == nil || c.ref != nil || !keysRead && len(overlapping) == 0 {
			return b.l.expr(left, sc)
		}
		return b.after(overlapping, c)
	}}
	c.value = b.pinDefinitions(b.l.expr(right, sc.with("@", old)))
	lowerTarget()
	return c
}

// apart reports whether two paths plainly lead to different places.
func apart(a, b []*ir.Expr) bool {
	for i := range min(len(a), len(b)) {
		if isLiteral(a[i]) && isLiteral(b[i]) && !ir.Same(a[i], b[i]) {
			return true
		}
	}
	return false
}

func isLiteral(e *ir.Expr) bool { return e.Op <= ir.OpModelValue }

// after gives the value at the target of c once the earlier clauses have been applied, in terms of the state before them.
func (b *stepBuilder) after(earlier []*clause, c *clause) *ir.Expr {
	if len(earlier) == 0 {
		return b.l.load(place{c.variable, c.own, b.again("key", c.path)}, c.pos, b.actor)
	}
	last := earlier[len(earlier)-1]
	rest := earlier[:len(earlier)-1]
	common := min(len(c.path), len(last.path))
	value := b.once(last.Short, &last.value)
	if common < len(last.path) {
		value = except(b.after(rest, c), b.again("key", last.path[common:]), value)
	} else {
		value = index(value, b.again("key", c.path[common:])...)
	}
	// As parts of tuples, keys of different kinds are unequal, and no error.
	keys := func(c *clause) *ir.Expr { return op(ir.OpTuple, c.pos, b.again("key", c.path[:common])...) }
	return op(ir.OpIf, c.pos, op(ir.OpEq, c.pos, keys(c), keys(last)), value, b.after(rest, c))
}

// again is once for each of several expressions.
func (b *stepBuilder) again(name string, all []*ir.Expr) (uses []*ir.Expr) {
	for i := range all {
		uses = append(uses, b.once(name, &all[i]))
	}
	return uses
}

// once puts a name in the place of *e, so that it is computed once, and gives one more use of that name.
func (b *stepBuilder) once(name string, e **ir.Expr) *ir.Expr {
	if !isLiteral(*e) && (*e).Op != ir.OpBound {
		*e = b.bind(name, *e)
	}
	return new(**e)
}
