package eval

import (
	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// test compiles a condition.
func (c scope) test(e *ir.Expr) func() bool {
	if c.traits(e)&changeful != 0 {
		if test := c.logic(e); test != nil {
			return test
		} else if e.Op == ir.OpIf || e.Op == ir.OpCase {
			return cases(c, e, scope.test)
		} else if o, ok := c.open(e); ok && o.cell == nil {
			return enter(o, scope.test)
		}
	}
	k := c.value(e)
	return func() bool { return asBool(e, k.get()) }
}

func not(test func() bool) func() bool { return func() bool { return !test() } }

// logic compiles the operators whose value is a boolean, and gives nil for the others.
func (c scope) logic(e *ir.Expr) func() bool {
	switch e.Op {
	case ir.OpAnd, ir.OpOr:
		return c.junction(e)
	case ir.OpNot:
		return not(c.test(e.Args[0]))
	case ir.OpImplies:
		p := c.test(e.Args[0])
		q := c.test(e.Args[1])
		return func() bool { return !p() || q() }
	case ir.OpEquiv:
		p := c.test(e.Args[0])
		q := c.test(e.Args[1])
		return func() bool { return p() == q() }
	case ir.OpEq, ir.OpNe:
		return c.equality(e)
	case ir.OpLt, ir.OpLe, ir.OpGt, ir.OpGe:
		return c.comparison(e)
	case ir.OpIn, ir.OpNotIn:
		x := c.value(e.Args[0])
		has := c.member(e.Args[1])
		want := e.Op == ir.OpIn
		return func() bool { return has(x.get()) == want }
	case ir.OpSubsetEq:
		s := c.value(e.Args[0])
		subset := c.contains(e.Args[1])
		return func() bool { return subset(as(value.KindSet, e.Args[0], s.get()).Items()) }
	case ir.OpForall:
		return c.all(e, e.Binders, func(in scope) cont { return in.test(e.Args[0]) })
	case ir.OpExists:
		return not(c.all(e, e.Binders, func(in scope) cont { return not(in.test(e.Args[0])) }))
	case ir.OpIsFiniteSet:
		if _, s := c.resolve(e.Args[0]); opTraits[s.Op]&infinite != 0 && s.Op != ir.OpSeqSet {
			return func() bool { return false }
		}
		size := c.cardinality(e.Args[0])
		return func() bool { return size() >= 0 }
	case ir.OpProbe, ir.OpPathProbe:
		return c.m.probe(e)
	case ir.OpUnchanged:
		return c.unchanged(e.Args[0])
	case ir.OpEnabled:
		next := c.m.blank()
		c.frame = &frame{cur: c.frame.cur, next: next, initial: c.frame.initial, open: true, primes: c.frame.primes, self: c.frame.self}
		none := c.action(e.Args[0], stop)
		return func() bool {
			unset(next)
			return !none()
		}
	case ir.OpCompose:
		return not(c.compose(e, stop))
	case ir.OpInit, ir.OpNext, ir.OpStep:
		return not(c.generated(e, stop))
	}
	return nil
}

// incomparable reports whether TLC refuses to compare a with b.
func incomparable(a, b value.Value) bool {
	x, y := a.Class(), b.Class()
	return x != y && x != value.KindModel && y != value.KindModel
}

func equal(e *ir.Expr, a, b value.Value) bool {
	if a.Kind() != b.Kind() && incomparable(a, b) {
		panic(errorf(e.Pos, "cannot compare %v with %v", a, b))
	}
	return value.Equal(a, b)
}

func (c scope) equality(e *ir.Expr) func() bool {
	x := c.value(e.Args[0])
	y := c.value(e.Args[1])
	want := e.Op == ir.OpEq
	if p, q := x.slot, y.slot; p != nil && q != nil {
		return func() bool {
			a, b := *p, *q
			return (a == b || !value.Unlike(a, b) && equal(e, a, b)) == want
		}
	}
	return func() bool {
		a, b := x.get(), y.get()
		return (a == b || !value.Unlike(a, b) && equal(e, a, b)) == want
	}
}

func (c scope) unchanged(e *ir.Expr) func() bool {
	if in, tuple := c.resolve(e); tuple.Op == ir.OpTuple {
		var parts []func() bool
		for _, part := range tuple.Args {
			parts = append(parts, in.unchanged(part))
		}
		return junction(parts, true)
	}
	before, after := c.value(e), c.prime().value(e)
	return func() bool { return value.Equal(before.get(), after.get()) }
}

func (c scope) junction(e *ir.Expr) func() bool {
	var tests []func() bool
	for _, arg := range e.Args {
		if holds, ok := c.knownTruth(arg); !ok || holds != (e.Op == ir.OpAnd) {
			tests = append(tests, c.test(arg))
		}
	}
	return junction(tests, e.Op == ir.OpAnd)
}

func junction(tests []func() bool, and bool) func() bool {
	if len(tests) == 1 {
		return tests[0]
	} else if len(tests) == 2 {
		p := tests[0]
		q := tests[1]
		if and {
			return func() bool { return p() && q() }
		}
		return func() bool { return p() || q() }
	}
	return func() bool {
		for _, test := range tests {
			if test() != and {
				return !and
			}
		}
		return and
	}
}

func (c scope) comparison(e *ir.Expr) func() bool {
	l := e.Args[0]
	r := e.Args[1]
	x, y := c.value(l), c.value(r)
	// Each of the four is x < y or x > y, perhaps negated.
	greater := e.Op == ir.OpGt || e.Op == ir.OpLe
	want := e.Op == ir.OpLt || e.Op == ir.OpGt
	if p, q := x.slot, y.slot; p != nil && q != nil {
		if greater {
			return func() bool { return (asInt(l, *p) > asInt(r, *q)) == want }
		}
		return func() bool { return (asInt(l, *p) < asInt(r, *q)) == want }
	} else if greater {
		return func() bool { return (asInt(l, x.get()) > asInt(r, y.get())) == want }
	}
	return func() bool { return (asInt(l, x.get()) < asInt(r, y.get())) == want }
}

// elements compiles the set of one of e's binders.
func (c scope) elements(e *ir.Expr, b ir.Binder) code {
	if b.Set == nil {
		return failing(errorf(e.Pos, "%s is not bound to a set, so this cannot be evaluated", b.Names[0].Name))
	}
	return c.value(b.Set)
}

// all compiles a loop over the values of binders, which goes on while its body gives true.
func (c scope) all(e *ir.Expr, binders []ir.Binder, compile func(scope) cont) cont {
	if len(binders) == 0 {
		return compile(c)
	}
	b := binders[0]
	in, pattern := c.pattern(b)
	set := c.candidates(e, b)
	body := in.all(e, binders[1:], compile)
	return func() bool {
		for _, x := range as(value.KindSet, b.Set, set.get()).Items() {
			pattern.bind(x)
			if !body() {
				return false
			}
		}
		return true
	}
}
