package eval

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

type predicate = func(value.Value) bool

// has is x \in set, which TLC refuses if x is of another kind than the elements.
func has(e *ir.Expr, set, x value.Value) bool {
	if set.Has(x) {
		return true
	}
	if set.IsBig() && !incomparable(x, anyMember(set)) {
		return false
	}
	for _, y := range set.Plain().Items() {
		if !incomparable(x, y) {
			return false
		}
	}
	if set.Len() > 0 {
		panic(errorf(e.Pos, "cannot compare %v with the elements of %v", x, set))
	}
	return false
}

// asSet checks that v, the value of e, is a set, which may be held in a table.
func asSet(e *ir.Expr, v value.Value) value.Value {
	if v.Class() != value.KindSet {
		mismatch(e, value.KindSet, v)
	}
	return v
}

// inDomain is x \in DOMAIN f. It builds the domain of a table only if its keys may be of another kind than x.
func inDomain(a *value.Arena, e *ir.Expr, f, x value.Value) bool {
	if _, ok := f.Get(x); ok || f.Len() == 0 {
		return ok
	} else if f.Kind() == value.KindBig && !incomparable(x, f.Big().(table).anyKey()) || f.Kind() != value.KindBig && !incomparable(x, f.Key(0)) {
		return false
	}
	return has(e, a.Domain(f), x)
}

// fits reports whether x is of the class of e's elements. Only a model value may be of another.
func fits(e *ir.Expr, class value.Kind, x value.Value) bool {
	if x.Class() == class {
		return true
	} else if x.Kind() != value.KindModel {
		panic(errorf(e.Pos, "cannot compare %v with the elements of this set", x))
	}
	return false
}

// member compiles a test of membership in e, which builds as little of e as it can.
func (c scope) member(e *ir.Expr) predicate {
	if c.traits(e)&symbolic != 0 || e.Op == ir.OpDomain {
		if test := c.symbolic(e); test != nil {
			return test
		}
	}
	set := c.value(e)
	return func(x value.Value) bool { return has(e, asSet(e, set.get()), x) }
}

// contains compiles a test of whether each of some values is in e.
func (c scope) contains(e *ir.Expr) func([]value.Value) bool {
	if c.traits(e)&symbolic != 0 {
		in := c.member(e)
		return func(xs []value.Value) bool {
			for _, x := range xs {
				if !in(x) {
					return false
				}
			}
			return true
		}
	}
	k := c.value(e)
	return func(xs []value.Value) bool {
		if len(xs) == 0 {
			return true
		}
		set := asSet(e, k.get())
		for _, x := range xs {
			if !has(e, set, x) {
				return false
			}
		}
		return true
	}
}

func (c scope) members(es []*ir.Expr) []predicate {
	tests := make([]predicate, len(es))
	for i, e := range es {
		tests[i] = c.member(e)
	}
	return tests
}

// symbolic compiles membership by the form of e, or gives nil.
func (c scope) symbolic(e *ir.Expr) predicate {
	switch e.Op {
	case ir.OpNat:
		return func(x value.Value) bool { return (x.IsInt() || fits(e, value.KindInt, x)) && x.Int() >= 0 }
	case ir.OpInts:
		return func(x value.Value) bool { return fits(e, value.KindInt, x) }
	case ir.OpStrings:
		return func(x value.Value) bool { return fits(e, value.KindString, x) }
	case ir.OpRange:
		from, to := c.value(e.Args[0]), c.value(e.Args[1])
		return func(x value.Value) bool {
			lo, hi := asInt(e.Args[0], from.get()), asInt(e.Args[1], to.get())
			return lo <= hi && (x.IsInt() || fits(e, value.KindInt, x)) && lo <= x.Int() && x.Int() <= hi
		}
	case ir.OpDomain:
		f := c.value(e.Args[0])
		return func(x value.Value) bool { return inDomain(c.m.arena, e, asFunc(e.Args[0], f.get()), x) }
	case ir.OpSeqSet:
		all := c.contains(e.Args[0])
		return func(x value.Value) bool {
			x = x.Plain()
			return fits(e, value.KindFunc, x) && x.Kind() == value.KindSeq && all(x.Items())
		}
	case ir.OpPowerSet:
		all := c.contains(e.Args[0])
		return func(x value.Value) bool { return fits(e, value.KindSet, x) && all(x.Plain().Items()) }
	case ir.OpFuncSet:
		domain := c.value(e.Args[0])
		all := c.contains(e.Args[1])
		return func(x value.Value) bool {
			return fits(e, value.KindFunc, x) &&
				value.Equal(c.m.arena.Domain(x), as(value.KindSet, e.Args[0], domain.get())) && all(x.Plain().Items())
		}
	case ir.OpRecordSet, ir.OpProduct:
		domain := c.shape(e)
		parts := c.members(e.Args)
		return func(x value.Value) bool {
			if !fits(e, value.KindFunc, x) || !value.Equal(c.m.arena.Domain(x), domain) {
				return false
			}
			for i, item := range x.Plain().Items() {
				if !parts[i](item) {
					return false
				}
			}
			return true
		}
	case ir.OpUnion, ir.OpIntersect, ir.OpMinus:
		return c.combined(e)
	case ir.OpFilter:
		in, pattern := c.pattern(e.Binders[0])
		inside := c.member(e.Binders[0].Set)
		pass := in.test(e.Args[0])
		return func(x value.Value) bool {
			if !inside(x) {
				return false
			}
			pattern.bind(x)
			return pass()
		}
	case ir.OpBigUnion:
		return c.memberOfUnion(e.Args[0])
	}
	x := new(value.Value)
	bind := func(c scope, e *ir.Expr) func() bool {
		test := c.member(e)
		return func() bool { return test(*x) }
	}
	var test func() bool
	if e.Op == ir.OpIf || e.Op == ir.OpCase {
		test = cases(c, e, bind)
	} else if o, ok := c.open(e); !ok {
		return nil
	} else if len(o.cells) == 0 && o.scope.depth <= inlineDepth {
		return o.scope.member(o.body)
	} else {
		test = enter(o, bind)
	}
	return func(v value.Value) bool {
		*x = v
		return test()
	}
}

// combined compiles membership in a union, intersection or difference.
func (c scope) combined(e *ir.Expr) predicate {
	s := c.member(e.Args[0])
	t := c.member(e.Args[1])
	switch e.Op {
	case ir.OpIntersect:
		return func(x value.Value) bool { return s(x) && t(x) }
	case ir.OpMinus:
		return func(x value.Value) bool { return s(x) && !t(x) }
	}
	return func(x value.Value) bool { return s(x) || t(x) }
}

// memberOfUnion compiles membership in UNION sets, or gives nil.
func (c scope) memberOfUnion(sets *ir.Expr) predicate {
	c, sets = c.resolve(sets)
	switch sets.Op {
	case ir.OpSet:
		parts := c.members(sets.Args)
		return func(x value.Value) bool {
			return slices.ContainsFunc(parts, func(in predicate) bool { return in(x) })
		}
	case ir.OpMap:
		var x value.Value
		none := c.all(sets, sets.Binders, func(in scope) cont {
			test := in.member(sets.Args[0])
			return func() bool { return !test(x) }
		})
		return func(v value.Value) bool {
			x = v
			return !none()
		}
	}
	return nil
}
