package eval

import (
	"math/rand/v2"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// The operators of the module Randomization draw from a generator that their place in the text and
// their first argument seed. So they are functions, and a check gives the same answer each time.

// drawsPerElement bounds the tries for a new element of a set that is too large to build.
const drawsPerElement = 100

func generator(e *ir.Expr, count int64) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(e.Pos.Line)<<20|uint64(e.Pos.Col), uint64(count)))
}

// randomSubset compiles RandomSubset(count, S).
func (c Compiler) randomSubset(e *ir.Expr) func() value.Value {
	a := c.m.arena
	count := c.Value(e.Args[0])
	set := c.lazily(e.Args[1])
	draw := c.drawer(e.Args[1])
	return func() value.Value {
		n := max(0, AsInt(e.Args[0], count.Get()))
		rng := generator(e, n)
		var err *Error
		if all := c.m.Try(set.Get, &err); err == nil {
			items := slices.Clone(As(value.KindSet, e.Args[1], all).Items())
			rng.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
			return a.Set(items[:min(int(n), len(items))])
		}
		var chosen []value.Value
		seen := map[uint64]bool{}
		for tries := n * drawsPerElement; int64(len(chosen)) < n && tries > 0; tries-- {
			if x := draw(rng); !seen[x.Digest()] {
				seen[x.Digest()] = true
				chosen = append(chosen, x)
			}
		}
		return a.Set(chosen)
	}
}

// randomSetOfSubsets compiles RandomSetOfSubsets(count, meanSize, S). Subsets that are drawn twice count once.
func (c Compiler) randomSetOfSubsets(e *ir.Expr) func() value.Value {
	a := c.m.arena
	count := c.Value(e.Args[0])
	size := c.Value(e.Args[1])
	set := c.setOperand(e.Args[2])
	return func() value.Value {
		n := AsInt(e.Args[0], count.Get())
		mean := AsInt(e.Args[1], size.Get())
		s := set()
		if n < 0 || mean < 0 || mean > int64(s.Len()) {
			panic(Errorf(e.Pos, "cannot draw %d subsets of about %d elements from %v", n, mean, s))
		}
		rng := generator(e, n)
		subsets := make([]value.Value, checkSize(e, float64(n)))
		for i := range subsets {
			subsets[i] = a.Filter(s, func(value.Value) bool { return rng.Int64N(int64(s.Len())) < mean })
		}
		return a.Set(subsets)
	}
}

// drawer compiles the draw of one element of e, which builds as little of e as it can.
func (c Compiler) drawer(e *ir.Expr) func(*rand.Rand) value.Value {
	a := c.m.arena
	switch in, s := c.Resolve(e); s.Op {
	case ir.OpRange:
		from, to := in.Value(s.Args[0]), in.Value(s.Args[1])
		return func(rng *rand.Rand) value.Value {
			lo, hi := AsInt(s.Args[0], from.Get()), AsInt(s.Args[1], to.Get())
			if lo > hi {
				panic(Errorf(e.Pos, "cannot draw an element of an empty set"))
			}
			return value.Int(lo + rng.Int64N(Add(s, subtract(s, hi, lo), 1)))
		}
	case ir.OpPowerSet:
		set := in.setOperand(s.Args[0])
		return func(rng *rand.Rand) value.Value {
			return a.Filter(set(), func(value.Value) bool { return rng.IntN(2) == 0 })
		}
	case ir.OpFuncSet:
		domain := in.setOperand(s.Args[0])
		draw := in.drawer(s.Args[1])
		return func(rng *rand.Rand) value.Value {
			f, items := a.NewFunc(domain())
			for i := range items {
				items[i] = draw(rng)
			}
			return f
		}
	case ir.OpRecordSet, ir.OpProduct:
		domain := in.shape(s)
		var draws []func(*rand.Rand) value.Value
		for _, part := range s.Args {
			draws = append(draws, in.drawer(part))
		}
		return func(rng *rand.Rand) value.Value {
			f, items := a.NewFunc(domain)
			for i := range items {
				items[i] = draws[i](rng)
			}
			return f
		}
	}
	set := c.lazily(e)
	return func(rng *rand.Rand) value.Value {
		items := As(value.KindSet, e, set.Get()).Items()
		if len(items) == 0 {
			panic(Errorf(e.Pos, "cannot draw an element of an empty set"))
		}
		return items[rng.IntN(len(items))]
	}
}
