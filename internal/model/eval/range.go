package eval

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// limit is a comparison of a filter's name with a limit that does not depend on it.
type limit struct {
	Code
	isLower bool
}

// limits compiles the comparisons with which a filter's condition begins.
func (c Compiler) limits(e *ir.Expr) (all []limit) {
	name := e.Binders[0].Names[0]
	isName := func(e *ir.Expr) bool { return e.Op == ir.OpBound && e.Bound == name }
	conjuncts := e.Args[:1]
	for conjuncts[0].Op == ir.OpAnd && len(conjuncts[0].Args) > 0 {
		conjuncts = slices.Concat(conjuncts[0].Args, conjuncts[1:])
	}
	for _, test := range conjuncts {
		if test.Op < ir.OpLt || test.Op > ir.OpGe || !slices.ContainsFunc(test.Args, isName) {
			break
		}
		other := test.Args[1]
		isLower := test.Op >= ir.OpGt
		if isName(other) {
			other = test.Args[0]
			isLower = !isLower
		}
		if slices.Contains(c.m.prog.analysis.of(other).free, name) {
			break
		}
		all = append(all, limit{c.lazily(other), isLower})
	}
	return all
}

// HasLimits reports whether the condition of a filter or an \E begins by comparing its name with a limit.
func (c Compiler) HasLimits(e *ir.Expr) bool { return len(c.limits(e)) > 0 }

// Candidates compiles the set that a filter or an \E goes through. In replay, {k \in DOMAIN log : k > applied}
// tries only the integers from applied to the greatest key, if those are fewer than the keys.
func (c Compiler) Candidates(e *ir.Expr, b ir.Binder) Code {
	whole := c.elements(e, b)
	if !c.shares(e) || b.Set == nil || b.Tuple || len(e.Binders) > 1 || e.Op != ir.OpFilter && e.Op != ir.OpExists {
		return whole
	}
	limits := c.limits(e)
	holder := whole
	in, set := c.Resolve(b.Set)
	if len(limits) == 0 || set.Op == ir.OpRange {
		return whole
	} else if set.Op == ir.OpDomain {
		holder = in.Value(set.Args[0])
	}
	m := c.m
	return Closure(func() value.Value {
		v := holder.Get()
		if t := asTrie(v); t != nil && t.integers == t.count && t.isSet == (set.Op != ir.OpDomain) {
			if lo, hi, ok := m.within(t, limits); ok {
				return m.arena.Filter(m.arena.Range(lo, int(hi-lo+1)), func(key value.Value) bool {
					_, ok := t.Get(key)
					return ok
				})
			}
		}
		if set.Op != ir.OpDomain {
			return v
		}
		return whole.Get()
	})
}

// within gives a range that has all of t's keys which keep to the limits. It reports false if that is no shorter than t.
func (m *Machine) within(t *trie, limits []limit) (lo, hi int64, ok bool) {
	lo = t.smallest - t.dropped
	hi = t.greatest - t.dropped
	for _, l := range limits {
		var err *Error
		at := m.Try(l.Get, &err)
		switch {
		case err != nil || !at.IsInt():
			return 0, 0, false
		case l.isLower:
			lo = max(lo, at.Int())
		default:
			hi = min(hi, at.Int())
		}
	}
	if lo <= hi && uint64(hi-lo) > smallFunc {
		lo = max(lo, t.firstKey().Int())
	}
	if lo > hi {
		return 1, 0, true
	}
	return lo, hi, uint64(hi-lo) < uint64(t.count)
}
