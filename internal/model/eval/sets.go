package eval

import (
	"math"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// maxSet is the size of the largest set that is built.
const maxSet = 4_000_000

func checkSize(e *ir.Expr, size float64) int {
	if size > maxSet {
		panic(unsupportedf(e, "this set is too large to build: it has more than %d elements", maxSet))
	}
	return int(size)
}

// collect makes a set of what is on the stack above from, and pops that.
func (m *Machine) collect(from int) value.Value {
	v := m.arena.Set(m.stack[from:])
	m.stack = m.stack[:from]
	return v
}

// set compiles the operators that make sets and take them apart.
func (c Compiler) set(e *ir.Expr) func() value.Value {
	m := c.m
	a := c.m.arena
	switch e.Op {
	case ir.OpBooleans:
		return func() value.Value { return value.Set(value.False, value.True) }
	case ir.OpNat, ir.OpInts, ir.OpStrings, ir.OpSeqSet:
		return func() value.Value {
			panic(limitf(e.Pos, "this set is infinite, so it can only be tested for membership"))
		}
	case ir.OpSet:
		parts := c.values(e.Args)
		return func() value.Value {
			from := len(m.stack)
			for i := range parts {
				x := parts[i].Get()
				m.stack = append(m.stack, x)
			}
			return m.collect(from)
		}
	case ir.OpRange:
		from, to := c.Value(e.Args[0]), c.Value(e.Args[1])
		return func() value.Value {
			lo, hi := AsInt(e.Args[0], from.Get()), AsInt(e.Args[1], to.Get())
			if lo > hi {
				return value.EmptySet
			}
			return a.Range(lo, checkSize(e, float64(uint64(hi-lo))+1))
		}
	case ir.OpFilter, ir.OpChoose:
		return c.selection(e)
	case ir.OpMap:
		var from int
		fill := c.all(e, e.Binders, func(in Compiler) cont {
			item := in.Value(e.Args[0])
			return func() bool {
				x := item.Get()
				m.stack = append(m.stack, x)
				checkSize(e, float64(len(m.stack)-from))
				return true
			}
		})
		return func() value.Value {
			from = len(m.stack)
			fill()
			return m.collect(from)
		}
	case ir.OpUnion:
		s := c.setOperand(e.Args[0])
		t := c.setOperand(e.Args[1])
		return func() value.Value { return a.Union(s(), t()) }
	case ir.OpIntersect, ir.OpMinus:
		return c.restriction(e)
	case ir.OpBigUnion:
		sets := c.setOperand(e.Args[0])
		return func() value.Value {
			parts := sets().Items()
			from := len(m.stack)
			for _, s := range parts {
				m.stack = append(m.stack, As(value.KindSet, e, s).Items()...)
			}
			return m.collect(from)
		}
	case ir.OpCardinality:
		size := c.cardinality(e.Args[0])
		return func() value.Value { return value.Int(size()) }
	case ir.OpPowerSet:
		s := c.setOperand(e.Args[0])
		return func() value.Value { return powerSet(a, e, s()) }
	case ir.OpPermutations:
		s := c.setOperand(e.Args[0])
		return func() value.Value { return m.permutations(e, s()) }
	case ir.OpFuncSet:
		s := c.setOperand(e.Args[0])
		t := c.setOperand(e.Args[1])
		return func() value.Value {
			domain := s()
			return product(a, e, domain, slices.Repeat([]value.Value{t()}, domain.Len()))
		}
	case ir.OpRecordSet, ir.OpProduct:
		domain := c.shape(e)
		parts := c.values(e.Args)
		return func() value.Value {
			_, sets := a.NewSeq(len(parts))
			for i := range parts {
				sets[i] = As(value.KindSet, e.Args[i], parts[i].Get())
			}
			return product(a, e, domain, sets)
		}
	}
	return nil
}

func (c Compiler) setOperand(e *ir.Expr) func() value.Value {
	k := c.Value(e)
	return func() value.Value { return As(value.KindSet, e, k.Get()) }
}

// shape is the domain of the elements of a record set or a product.
func (c Compiler) shape(e *ir.Expr) value.Value {
	if e.Op == ir.OpRecordSet {
		return value.Shape(e.Names...)
	}
	return value.Keep(c.m.arena.Range(1, len(e.Args)))
}

// selection compiles {x \in S : P} and CHOOSE.
func (c Compiler) selection(e *ir.Expr) func() value.Value {
	b := e.Binders[0]
	a := c.m.arena
	in, pattern := c.pattern(b)
	set := c.Candidates(e, b)
	test := in.Test(e.Args[0])
	pass := func(x value.Value) bool {
		pattern.bind(x)
		return test()
	}
	if e.Op == ir.OpFilter {
		return func() value.Value { return a.Filter(As(value.KindSet, b.Set, set.Get()), pass) }
	}
	return func() value.Value {
		s := AsSet(b.Set, set.Get())
		if t := asTrie(s); t != nil && pass(t.firstKey()) {
			return t.firstKey()
		}
		for _, x := range s.Plain().Items() {
			if pass(x) {
				return x
			}
		}
		panic(Errorf(e.Pos, "CHOOSE finds nothing in %v that satisfies its condition", s))
	}
}

// restriction compiles S \cap T and S \ T. One side may be infinite.
func (c Compiler) restriction(e *ir.Expr) func() value.Value {
	left := e.Args[0]
	right := e.Args[1]
	want := e.Op == ir.OpIntersect
	a := c.m.arena
	if want && c.traits(left)&infinite != 0 && c.traits(right)&infinite == 0 {
		left, right = right, left
	}
	if t := c.traits(right); t&infinite != 0 || t&symbolic != 0 && t&costly != 0 || right.Op == ir.OpRange {
		s := c.setOperand(left)
		in := c.Member(right)
		return func() value.Value { return a.Filter(s(), func(x value.Value) bool { return in(x) == want }) }
	}
	first := c.Value(left)
	second := c.Value(right)
	ed, shares := &Editor{Kind: ir.EditMinus, Arena: a, Expr: e}, c.shares(e)
	return func() value.Value {
		from := AsSet(left, first.Get())
		other := AsSet(right, second.Get())
		if shares && !want && worthSubtracting(from, other) {
			return value.Keep(ed.minus(fork(from), other))
		} else if want && from.IsBig() && other.Len() < from.Len() {
			from, other = other, from
		}
		return a.Filter(from.Plain(), func(x value.Value) bool { return Has(e, other, x) == want })
	}
}

// cardinality compiles the size of e. It does not build a range or a domain.
func (c Compiler) cardinality(e *ir.Expr) func() int64 {
	switch in, s := c.Resolve(e); s.Op {
	case ir.OpDomain:
		f := in.Value(s.Args[0])
		return func() int64 { return int64(AsFunc(s.Args[0], f.Get()).Len()) }
	case ir.OpRange:
		from, to := in.Value(s.Args[0]), in.Value(s.Args[1])
		return func() int64 {
			lo, hi := AsInt(s.Args[0], from.Get()), AsInt(s.Args[1], to.Get())
			if lo > hi {
				return 0
			}
			return Add(e, subtract(e, hi, lo), 1)
		}
	}
	set := c.Value(e)
	return func() int64 { return int64(AsSet(e, set.Get()).Len()) }
}

// product is the set of functions on domain whose i-th value is in sets[i].
func product(a *value.Arena, e *ir.Expr, domain value.Value, sets []value.Value) value.Value {
	size := 1.0
	for _, s := range sets {
		size = min(size*float64(s.Len()), math.MaxInt64)
	}
	v, out := a.NewSet(checkSize(e, size))
	for n := range out {
		var items []value.Value
		out[n], items = a.NewFunc(domain)
		for i, rest := len(sets)-1, n; i >= 0; i-- {
			items[i], rest = sets[i].Items()[rest%sets[i].Len()], rest/sets[i].Len()
		}
	}
	return v
}

// powerSet makes the subsets of each size in turn, which is their order.
func powerSet(a *value.Arena, e *ir.Expr, s value.Value) value.Value {
	v, out := a.NewSet(checkSize(e, math.Pow(2, float64(s.Len()))))
	n := 0
	var pick func(chosen, rest []value.Value, more int)
	pick = func(chosen, rest []value.Value, more int) {
		if more == 0 {
			out[n] = a.SortedSet(chosen)
			n++
			return
		}
		for i := 0; i+more <= len(rest); i++ {
			pick(append(chosen, rest[i]), rest[i+1:], more-1)
		}
	}
	_, room := a.NewSeq(s.Len())
	for size := range s.Len() + 1 {
		pick(room[:0], s.Items(), size)
	}
	return v
}

func (m *Machine) permutations(e *ir.Expr, s value.Value) value.Value {
	checkSize(e, math.Gamma(float64(s.Len()+1)))
	from, items := len(m.stack), slices.Clone(s.Items())
	var place func(i int)
	place = func(i int) {
		if i == len(items) {
			f, values := m.arena.NewFunc(s)
			copy(values, items)
			m.stack = append(m.stack, f)
		}
		for j := i; j < len(items); j++ {
			items[i], items[j] = items[j], items[i]
			place(i + 1)
			items[i], items[j] = items[j], items[i]
		}
	}
	place(0)
	return m.collect(from)
}
