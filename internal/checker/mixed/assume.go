package mixed

import (
	"maps"
	"math"
	"slices"

	"instep/internal/front/value"
)

// Two spellings of one value need not have one normal form. This file compares them case by case: it takes a condition
// that they test, and compares what is left of both if that holds, and if it does not.

// These bound a comparison. One that runs out says that the forms may differ.
const (
	mostAssumptions = 16
	mostRemakes     = 20_000
)

// same reports whether f and g are shown to be equal in every state in which both are defined.
func same(f, g *form) bool {
	if f.digest == g.digest {
		return true
	}
	a := assumptions{equals: map[uint64]*form{}, spans: map[uint64]span{}, budget: new(mostRemakes)}
	for _, part := range slices.Concat(partsOf(f), partsOf(g)) {
		if part.isCount {
			a.spans[part.digest] = span{0, math.MaxInt64}
		}
	}
	return a.same(f, g, mostAssumptions)
}

// assumptions is what is known in one case.
type assumptions struct {
	equals map[uint64]*form // what stands for a form, by its digest
	spans  map[uint64]span  // of the quantities that are compared, by their digests
	budget *int
}

// span is the integers from low to high.
type span struct{ low, high int64 }

func (a assumptions) same(f, g *form, depth int) bool {
	done := map[*form]*form{}
	f, g = a.apply(f, done), a.apply(g, done)
	if f.digest == g.digest {
		return true
	} else if depth == 0 || *a.budget < 0 {
		return false
	}
	test := firstTest(f, g)
	return test != nil && a.with(test, true).same(f, g, depth-1) && a.with(test, false).same(f, g, depth-1)
}

// partsOf lists f and all that it is made of.
func partsOf(f *form) []*form {
	all, met := []*form{f}, map[*form]bool{}
	for i := 0; i < len(all); i++ {
		for _, part := range all[i].parts {
			if !met[part] {
				met[part] = true
				all = append(all, part)
			}
		}
	}
	return all
}

// firstTest gives an innermost condition of f or g, or nil. It does not look into the values that both have.
func firstTest(f, g *form) *form {
	var has pair[map[uint64]bool]
	for side, whole := range []*form{f, g} {
		has[side] = map[uint64]bool{}
		for _, part := range partsOf(whole) {
			has[side][part.digest] = true
		}
	}
	met := map[*form]bool{}
	var find func(f *form, isCondition bool) *form
	find = func(f *form, isCondition bool) *form {
		isShared := has[0][f.digest] && has[1][f.digest]
		if !f.value.IsNone() || !isCondition && (met[f] || isShared && f.conditions == 0 && !f.isComparison()) {
			return nil
		}
		met[f] = true
		for i, part := range f.parts {
			if isOwn := !has[0][part.digest] || !has[1][part.digest]; i < f.conditions || isOwn || !isShared {
				if test := find(part, i < f.conditions); test != nil {
					return test
				}
			}
		}
		if isCondition || f.isComparison() {
			return f
		}
		return nil
	}
	if test := find(f, false); test != nil {
		return test
	}
	return find(g, false)
}

// apply gives what is left of f. done has the parts that have been met.
func (a assumptions) apply(f *form, done map[*form]*form) *form {
	if !f.value.IsNone() {
		return f
	} else if left := done[f]; left != nil {
		return left
	}
	*a.budget--
	left := a.decided(f)
	if left == f {
		parts := slices.Clone(f.parts)
		for i, part := range parts {
			parts[i] = a.apply(part, done)
		}
		if !slices.Equal(parts, f.parts) {
			left = a.decided(f.remake(parts...))
		}
	}
	done[f] = left
	return left
}

// decided gives what is assumed to stand for f itself, or f.
func (a assumptions) decided(f *form) *form {
	if equal := a.equals[f.digest]; equal != nil && f.value.IsNone() {
		return equal
	}
	quantity, wanted, ok := f.demand()
	if !ok {
		return f
	}
	switch has := a.spanOf(quantity); {
	case has.high < wanted.low || has.low > wanted.high:
		return known(value.Bool(false))
	case has.low >= wanted.low && has.high <= wanted.high:
		return known(value.True)
	}
	return f
}

// spanOf leaves out the ends that the quantity is assumed not to be.
func (a assumptions) spanOf(quantity polynomial) span {
	s, ok := a.spans[quantity.form().digest]
	if !ok {
		return span{math.MinInt64, math.MaxInt64}
	}
	isRuledOut := func(n int64) bool {
		equal := a.equals[equality(quantity.form(), known(value.Int(n))).digest]
		return equal != nil && equal.value == value.Bool(false)
	}
	for s.low < s.high && isRuledOut(s.low) {
		s.low++
	}
	for s.low < s.high && isRuledOut(s.high) {
		s.high--
	}
	return s
}

// demand says of a comparison of integers that it holds just if a quantity is in a span.
func (f *form) demand() (quantity polynomial, wanted span, ok bool) {
	p := f.natural
	if p == nil {
		p = f.zero
	}
	quantity = p.plus(-p[0], polynomial{0: 1})
	if len(quantity) == 0 {
		return nil, wanted, false
	}
	wanted = span{-p[0], math.MaxInt64}
	if quantity[slices.Min(slices.Collect(maps.Keys(quantity)))] < 0 {
		quantity = polynomial{}.plus(-1, quantity)
		wanted = span{math.MinInt64, p[0]}
	}
	if f.natural == nil && wanted.high == math.MaxInt64 {
		wanted.high = wanted.low
	} else if f.natural == nil {
		wanted.low = wanted.high
	}
	return quantity, wanted, true
}

// with adds that a test holds, or that it does not.
func (a assumptions) with(test *form, holds bool) assumptions {
	a.equals, a.spans = maps.Clone(a.equals), maps.Clone(a.spans)
	fact := test
	if !holds {
		fact = test.not()
	}
	a.equals[fact.digest] = known(value.True)
	a.equals[fact.not().digest] = known(value.Bool(false))
	if fact.zero != nil && fact.parts[0].sum == nil && fact.parts[1].sum == nil {
		if x, y := fact.parts[0], fact.parts[1]; x.value.IsNone() {
			a.equals[x.digest] = y
		} else {
			a.equals[y.digest] = x
		}
		return a
	}
	if quantity, wanted, ok := fact.demand(); ok {
		has := a.spanOf(quantity)
		a.spans[quantity.form().digest] = span{max(has.low, wanted.low), min(has.high, wanted.high)}
	}
	if quantity, _, ok := test.demand(); ok {
		a.solve(quantity)
	}
	return a
}

// solve puts the rest of a quantity in the place of one of its unknowns, if the quantity has one value left.
func (a assumptions) solve(quantity polynomial) {
	s := a.spanOf(quantity)
	if s.low != s.high {
		return
	}
	for _, x := range slices.Sorted(maps.Keys(quantity)) {
		if factor := quantity[x]; factor == 1 || factor == -1 {
			a.equals[x] = polynomial{x: 1}.plus(-factor, quantity).plus(factor*s.low, polynomial{0: 1}).form()
			return
		}
	}
}
