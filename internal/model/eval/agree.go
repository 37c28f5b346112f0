package eval

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// agreement compiles OpAgrees.
func (c Compiler) agreement(e *ir.Expr) func() bool {
	m := c.m
	rewritten := c.Value(e.Args[0])
	written := c.Closure(e.Args[1])
	return func() bool {
		var err *Error
		want := m.Try(written, &err)
		if err != nil && err.Limit && c.frame.node != nil {
			m.arena.Bulk += maxSet // reaching a limit takes about as long as building the largest set
			m.Uncompared++
			return true
		}
		if err != nil {
			panic(err)
		}
		if got := rewritten.Get(); !alike(m.arena, got, want) {
			compiled, meant := value.Difference("value", got.Items()[0], want.Items()[0], 200)
			panic(Errorf(e.Pos, "instep has rewritten this wrongly, which is no fault of the design: "+
				"the compiled step gives %s where the design gives %s", compiled, meant))
		}
		return true
	}
}

// defined compiles OpDefined. A limit of the evaluator is no answer, since a node has other limits.
func (c Compiler) defined(e *ir.Expr) func() bool {
	m := c.m
	operand := c.Closure(e.Args[0])
	return func() bool {
		var err *Error
		m.Try(operand, &err)
		if err != nil && err.isDeep && m.Assumed != nil {
			*m.Assumed = err
		} else if err != nil && err.Limit {
			panic(err)
		}
		return err == nil
	}
}

// alike is value.Equal, but it passes over what the two values share.
// What they do not share was built anew, so it counts towards the arena's Bulk.
func alike(a *value.Arena, x, y value.Value) bool {
	if x == y || x.Kind() < value.KindSeq || x.Class() != y.Class() || x.Len() != y.Len() {
		return value.Equal(x, y)
	}
	s := asTrie(x)
	t := asTrie(y)
	if s != nil && t != nil && s.dropped == t.dropped && alikeTwigs(a, s.root, t.root) {
		return true
	}
	if x.Len() > smallFunc {
		a.Bulk += x.Len()
	}
	if x.IsBig() || y.IsBig() {
		return x.Digest() == y.Digest()
	}
	ys := y.Items()
	for i, item := range x.Items() {
		if !alike(a, item, ys[i]) || x.IsFunc() && !value.Equal(x.Key(i), y.Key(i)) {
			return false
		}
	}
	return true
}

// slotsPerItem is how many slots of a twig are copied in the time that it takes to compute one item of a collection.
const slotsPerItem = 4

// alikeTwigs reports whether two twigs have the same entries in the same places.
func alikeTwigs(a *value.Arena, v, w *twig) bool {
	if v == w {
		return true
	}
	a.Bulk += len(v.slots) / slotsPerItem
	return slices.EqualFunc(v.slots, w.slots, func(s, t twigSlot) bool {
		if s.below != nil && t.below != nil {
			return alikeTwigs(a, s.below, t.below)
		}
		return s.below == t.below && value.Equal(s.key, t.key) && alike(a, s.v, t.v)
	})
}
