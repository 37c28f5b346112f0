package types

import (
	"math/bits"

	"instep/internal/front/ir"
)

// This file makes comparisons fail where TLC refuses them: between values of
// different classes, unless one is a model value. Where the operands' types rule
// that out, it adds no code.

// classes is a set of the classes of values.
type classes uint8

const (
	models classes = 1 << iota
	booleans
	integers
	texts
	functions
	sets
)

const incomparable = "values of different kinds are compared"

// classes gives those that t's values may be of.
func (t *Type) classes() classes {
	switch {
	case t.Kind == Optional:
		return models | t.Elem.classes()
	case t.Kind == Union:
		var all classes
		for _, member := range t.Items {
			all |= member.classes()
		}
		return all
	case t.isModelOnly():
		return models
	case t.Model:
		return models | texts
	case t.isFunc():
		return functions
	}
	return map[Kind]classes{
		Bool: booleans, Int: integers, Symbol: texts, Bytes: texts, Unset: models, Log: functions, Set: sets, Boxed: sets<<1 - 1,
	}[t.Kind]
}

func (e *Expr) classes() classes {
	if e.Op == ir.OpModelValue {
		return models
	}
	return e.Type.classes()
}

func (k classes) single() bool { return bits.OnesCount8(uint8(k)) == 1 }

// clash reports whether a value from a and one from b may be incomparable.
func clash(a, b classes) bool {
	a = a &^ models
	b = b &^ models
	return a != 0 && b != 0 && !(a | b).single()
}

// example is a value of one class.
func (c *checker) example(class classes) *Expr {
	return map[classes]*Expr{booleans: c.boolean(true), integers: c.integer(0), texts: c.text(""), functions: c.tuple(), sets: c.setOf()}[class]
}

// comparable tests whether a may be compared with b.
func (c *checker) comparable(a, b *Expr) *Expr {
	x, y := a.classes(), b.classes()
	if !clash(x, y) || x.single() && y.single() {
		return c.boolean(!clash(x, y))
	}
	boxed := func(e *Expr) *Expr {
		if e.classes().single() {
			e = c.example(e.classes())
		} else if e.Type.Kind == Union {
			return c.exampleOf(e)
		}
		return c.convert(e, BoxedType)
	}
	return c.op(OpComparable, BoolType, boxed(a), boxed(b))
}

// provided is result if comparable holds, and otherwise fails.
func (c *checker) provided(comparable, result *Expr) *Expr {
	if comparable.Op == ir.OpBool && comparable.Int == 0 {
		c.notef("this comparison can only fail: %s", incomparable)
	}
	return c.choice(comparable, result, c.fail(incomparable))
}

// compare is a = b.
func (c *checker) compare(a, b *Expr) *Expr {
	if !clash(a.classes(), b.classes()) {
		return c.equal(a, b)
	}
	return c.let("left", a, func(a *Expr) *Expr {
		return c.let("right", b, func(b *Expr) *Expr { return c.provided(c.comparable(a, b), c.equal(a, b)) })
	})
}

// searchable tests whether x may be looked for in the set s: s is empty, or x may be compared with one of its members.
func (c *checker) searchable(x, s *Expr) *Expr {
	var some *Expr
	if class := s.Type.Elem.classes(); class.single() {
		some = c.comparable(x, c.example(class))
	} else {
		some = c.each(ir.OpExists, s, "member", func(m *Expr) *Expr { return c.comparable(x, m) })
	}
	return c.junction(ir.OpOr, some, c.equal(s, c.setOf()))
}

// searched is test(x), which looks for x in the set s, if that is allowed.
func (c *checker) searched(x, s *Expr, test func(x *Expr) *Expr) *Expr {
	if !clash(x.classes(), s.Type.Elem.classes()) {
		return test(x)
	}
	return c.let("x", x, func(x *Expr) *Expr { return c.provided(c.searchable(x, s), test(x)) })
}

// subtractable is TRUE, or fails if s \ t does.
func (c *checker) subtractable(s, t *Expr) *Expr {
	s = c.set(s)
	t = c.set(t)
	if !clash(s.Type.Elem.classes(), t.Type.Elem.classes()) {
		return c.boolean(true)
	}
	return c.provided(c.all(s, func(x *Expr) *Expr { return c.searchable(x, t) }), c.boolean(true))
}

// within is x \in S, for a set of values of one class that is not built. test decides for an x of that class.
func (c *checker) within(class classes, x *Expr, test func(*Expr) *Expr) *Expr {
	k := x.classes()
	if k == models {
		return c.boolean(false)
	}
	result := c.fail(incomparable)
	if k&class != 0 {
		result = c.provided(c.comparable(x, c.example(class)), test(x))
	}
	if k&models == 0 {
		return result
	}
	isModel := c.node(Expr{Op: OpIs, Type: BoolType, Int: int64(Symbol), Args: []*Expr{c.convert(x, BoxedType)}})
	if x.Type.Kind == Optional {
		isModel = c.equal(x, c.model(x.Type.Absent))
	}
	return c.choice(isModel, c.boolean(false), result)
}
