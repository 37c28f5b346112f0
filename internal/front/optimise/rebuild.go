package optimise

import (
	"math"
	"slices"

	"instep/internal/front/ir"
)

// This file derives sets and functions that are built anew and differ from the old ones in a few keys:
//
//	[k \in DOMAIN f \cup {new} |-> IF k = new THEN v ELSE f[k]]
//
// The keys are taken out of the conditions in which they stand, and computed first. If the design might not
// have computed one, it is only tried, and where that fails the value is built as it is written.

// keys is some single keys and the members of some sets. Nil stands for too many to list.
type keys struct {
	single, sets []*ir.Expr
	guarded      []*ir.Expr // those of them that the design computes only under some condition
}

func (k *keys) and(other *keys) *keys {
	if k == nil || other == nil {
		return nil
	}
	return &keys{slices.Concat(k.single, other.single), slices.Concat(k.sets, other.sets), slices.Concat(k.guarded, other.guarded)}
}

func (k *keys) all() []*ir.Expr { return slices.Concat(k.single, k.sets) }

// underGuard is k, which may be nil, as keys that the design computes only under some condition.
func (k *keys) underGuard() *keys {
	if k == nil {
		return nil
	}
	return &keys{k.single, k.sets, k.all()}
}

// computable tests whether all the keys have values, but for those that are sure to be computed anyway. It is nil if none can fail.
func (t *terms) computable(keys, sure []*ir.Expr) *ir.Expr {
	var tests []*ir.Expr
	for _, key := range keys {
		if !isLiteral(key) && !slices.ContainsFunc(sure, func(other *ir.Expr) bool { return t.same(key, other) }) {
			tests = append(tests, apply(key.Pos, ir.OpDefined, key))
		}
	}
	if tests == nil {
		return nil
	}
	return apply(tests[0].Pos, ir.OpAnd, append(tests, truth(tests[0].Pos))...)
}

// orAsWritten is d if cond is nil or holds, and otherwise the replacement of the target by e.
func orAsWritten(cond *ir.Expr, d derivation, p target, e *ir.Expr) derivation {
	if cond != nil {
		d.changes = either(cond, d, replaced(p, e)).changes
	}
	return d
}

// unlessEmpty is d, which computes keys that the design computes for each member of a set.
// Where the set isEmpty and they have no value, it is instead.
func (t *terms) unlessEmpty(isEmpty *ir.Expr, k *keys, sure []*ir.Expr, d derivation, instead func() derivation) derivation {
	if !t.isSimple(k) {
		return either(isEmpty, instead(), d)
	}
	if ok := t.computable(k.all(), sure); ok != nil {
		d.changes = either(apply(ok.Pos, ir.OpOr, ok, apply(ok.Pos, ir.OpNot, isEmpty)), d, instead()).changes
	}
	return d
}

// set writes the keys as one set.
func (k *keys) set(like *ir.Expr) *ir.Expr {
	all := k.sets
	if len(k.single) > 0 || len(all) == 0 {
		all = append(slices.Clone(all), apply(like.Pos, ir.OpSet, k.single...))
	}
	union := all[0]
	for _, s := range all[1:] {
		union = apply(like.Pos, ir.OpUnion, union, s)
	}
	return union
}

// members gives the keys that are in a set.
func (t *terms) members(set *ir.Expr) *keys {
	if listed := t.reduce(set); listed.Op == ir.OpSet {
		return &keys{single: listed.Args}
	}
	if !t.isListed(set) {
		return nil
	}
	return &keys{sets: []*ir.Expr{set}}
}

// where gives keys outside which cond never has the value want, for an x among those of the set known.
func (t *terms) where(cond *ir.Expr, want bool, x *ir.Bound, known *ir.Expr) *keys {
	isX := func(e *ir.Expr) bool { return isName(e) && e.Bound == x }
	cond = t.reduce(cond)
	switch cond.Op {
	case ir.OpNot:
		return t.where(cond.Args[0], !want, x, known)
	case ir.OpEq, ir.OpNe:
		for i, side := range cond.Args {
			if other := cond.Args[1-i]; want == (cond.Op == ir.OpEq) && isX(side) && !t.mentions(other, x) {
				return &keys{single: []*ir.Expr{other}}
			}
		}
	case ir.OpIn, ir.OpNotIn:
		switch set, inside := cond.Args[1], want == (cond.Op == ir.OpIn); {
		case !isX(cond.Args[0]) || t.mentions(set, x):
		case known != nil && t.same(set, known) && !inside:
			return &keys{}
		case inside && (known == nil || !t.same(set, known)):
			return t.members(set)
		}
	case ir.OpAnd, ir.OpOr:
		all := &keys{}
		for i, part := range cond.Args {
			found := t.where(part, want, x, known)
			if i > 0 {
				found = t.behindGuard(found)
			}
			if found != nil && want == (cond.Op == ir.OpAnd) {
				return found
			}
			all = all.and(found)
		}
		return all
	}
	return nil
}

// behindGuard gives keys that follow a condition, if they are worth trying without it, and otherwise nil.
func (t *terms) behindGuard(k *keys) *keys {
	if k == nil || !t.isSimple(k) {
		return nil
	}
	return k.underGuard()
}

// isSimple reports whether the keys are only names and their fields, give or take a number. Those take no time, but can still fail.
func (t *terms) isSimple(k *keys) bool {
	return !slices.ContainsFunc(k.all(), func(e *ir.Expr) bool {
		e = t.reduce(e)
		for e.Op == ir.OpApply && e.Args[1].Op == ir.OpString {
			e = t.reduce(e.Args[0])
		}
		if (e.Op == ir.OpAdd || e.Op == ir.OpSub) && isLiteral(e.Args[1]) {
			return !t.isSimple(&keys{single: e.Args[:1]})
		}
		return !isLiteral(e) && !isName(e)
	})
}

// differing gives keys of f outside which body is f[x].
func (t *terms) differing(body *ir.Expr, x *ir.Bound, f, known *ir.Expr) *keys {
	body = t.reduce(body)
	if t.same(body, index(f, use(body.Pos, x))) {
		return &keys{}
	}
	if body.Op == ir.OpAdd || body.Op == ir.OpSub {
		// f[x] + (IF x = k THEN 1 ELSE 0)
		left := body.Args[0]
		right := t.reduce(body.Args[1])
		if t.same(right, integer(body.Pos, 0)) {
			return t.differing(left, x, f, known)
		} else if isConditional(right) {
			body = inArms(right, func(arm *ir.Expr) *ir.Expr { return apply(arm.Pos, body.Op, left, arm) })
		}
	}
	if !isConditional(body) || len(body.Args)%2 == 0 {
		return nil
	}
	cond := body.Args[0]
	rest := body.Args[2]
	if len(body.Args) > 3 {
		rest = apply(body.Pos, ir.OpCase, body.Args[2:]...)
	}
	inArm := func(arm *ir.Expr, want bool) *keys {
		if found := t.behindGuard(t.differing(arm, x, f, known)); found != nil {
			return found
		}
		return t.where(cond, want, x, known)
	}
	return inArm(body.Args[1], true).and(inArm(rest, false))
}

// difference gives keys outside which set and old have the same members, and whether it may have more or fewer.
func (t *terms) difference(set, old *ir.Expr) (added, removed *keys) {
	set = t.reduce(set)
	if t.same(set, old) {
		return &keys{}, &keys{}
	}
	switch {
	case set.Op == ir.OpUnion:
		for i, side := range set.Args {
			added, removed = t.difference(side, old)
			if added != nil {
				return added.and(t.members(set.Args[1-i])), removed
			}
		}
	case set.Op == ir.OpMinus:
		added, removed = t.difference(set.Args[0], old)
		return added, removed.and(t.members(set.Args[1]))
	case set.Op == ir.OpFilter && hasOneName(set):
		added, removed = t.difference(set.Binders[0].Set, old)
		if removed != nil && !removed.isEmpty() { // the filter's set may be empty though old is not
			return added, removed.and(t.ruledOut(set).underGuard())
		}
		return added, removed.and(t.ruledOut(set))
	}
	return nil, nil
}

// ruledOut gives keys outside which a filter keeps every member. Those beyond a bound are found without going through the others.
func (t *terms) ruledOut(filter *ir.Expr) *keys {
	x := filter.Binders[0].Names[0]
	cond := t.reduce(filter.Args[0])
	isX := func(e *ir.Expr) bool { return isName(e) && e.Bound == x }
	if cond.Op < ir.OpLt || cond.Op > ir.OpGe || !slices.ContainsFunc(cond.Args, isX) {
		return t.where(cond, false, x, nil)
	}
	beyond := *filter
	beyond.Args = []*ir.Expr{negated(cond)}
	return &keys{sets: []*ir.Expr{t.rewrite(&beyond, nil)}}
}

func (k *keys) isEmpty() bool { return len(k.single)+len(k.sets) == 0 }

// gone is the set of the keys that old has and set does not.
func (t *terms) gone(k *keys, set, old *ir.Expr) *ir.Expr {
	return over(ir.OpFilter, k.set(set), func(key *ir.Expr) *ir.Expr {
		return apply(set.Pos, ir.OpAnd, apply(set.Pos, ir.OpIn, key, old), apply(set.Pos, ir.OpNot, t.test(key, set)))
	})
}

// test is key \in set, taken apart so that the set is not built.
func (t *terms) test(key, set *ir.Expr) *ir.Expr {
	var expand func(e *ir.Expr) *ir.Expr
	expand = func(e *ir.Expr) *ir.Expr {
		switch {
		case e.Op == ir.OpAnd, e.Op == ir.OpOr, e.Op == ir.OpNot:
			return apply(e.Pos, e.Op, mapAll(e.Args, expand)...)
		case e.Op == ir.OpIn && e.Args[0] == key:
			if parts := t.member(key, e.Args[1]); parts != nil {
				return expand(parts)
			}
		}
		return e
	}
	return expand(apply(set.Pos, ir.OpIn, key, set))
}

// filtered derives {x \in S : P}, where P rules out only a few members.
func (t *terms) filtered(p target, e *ir.Expr) derivation {
	if !hasOneName(e) {
		return derivation{}
	}
	b := e.Binders[0]
	removed := t.ruledOut(e)
	if removed == nil {
		return derivation{}
	}
	isEmpty := apply(e.Pos, ir.OpEq, b.Set, apply(e.Pos, ir.OpSet))
	removal := edited(p, ir.EditMinus, t.gone(removed, e, b.Set))
	removal = t.unlessEmpty(isEmpty, removed, nil, removal, func() derivation { return unchanged })
	return orAsWritten(t.computable(removed.guarded, nil), t.derivation(p, b.Set).followedBy(removal), p, e)
}

// rebuilt derives [x \in S |-> body].
func (t *terms) rebuilt(p target, e *ir.Expr) derivation {
	if !hasOneName(e) {
		return derivation{}
	}
	x := e.Binders[0].Names[0]
	set := e.Binders[0].Set
	if d := t.resized(p, e); d.derived {
		return d
	}
	domain := apply(e.Pos, ir.OpDomain, p.old)
	if t.same(set, apply(e.Pos, ir.OpRange, integer(e.Pos, 1), apply(e.Pos, ir.OpLen, p.old))) {
		domain = set
	}
	added, removed := t.difference(set, domain)
	if added == nil || removed == nil {
		return t.sameDomain(p, e)
	}
	changed := t.differing(e.Args[0], x, p.old, domain)
	if changed == nil {
		return derivation{}
	}
	d := t.atKeys(p, e, changed.and(added), !added.isEmpty())
	if !removed.isEmpty() {
		d = d.followedBy(edited(p, ir.EditRemoveAll, t.gone(removed, set, domain)))
		changed = changed.underGuard() // the new domain may be empty though the old one is not
	}
	needed := changed.and(removed)
	d = orAsWritten(t.computable(needed.guarded, added.all()), d, p, e)
	isEmpty := apply(e.Pos, ir.OpEq, apply(e.Pos, ir.OpCardinality, domain), integer(e.Pos, 0))
	return t.unlessEmpty(isEmpty, needed, added.all(), d, func() derivation { return t.atKeys(p, e, added, true) })
}

// atKeys gives the target the values that the function e has at some keys.
func (t *terms) atKeys(p target, e *ir.Expr, at *keys, mayAdd bool) derivation {
	x := e.Binders[0].Names[0]
	set := e.Binders[0].Set
	valueAt := func(key *ir.Expr) *ir.Expr { return t.replace(e.Args[0], x, key) }
	var single []*ir.Expr
	for _, key := range at.single {
		if !slices.ContainsFunc(single, func(other *ir.Expr) bool { return t.same(key, other) }) {
			single = append(single, key)
		}
	}
	d := unchanged
	if len(at.sets) > 0 {
		inside := over(ir.OpFilter, at.set(e), func(key *ir.Expr) *ir.Expr { return t.test(key, set) })
		return edited(p, ir.EditMerge, over(ir.OpFunc, inside, valueAt))
	}
	for i, key := range single {
		value := t.decided(valueAt(key))
		one := t.derivation(p.part(key, index(p.old, key)), value)
		if mayAdd {
			one = t.put(p, p.old, key, value)
		}
		// Two of the keys may be one, which must then be edited once.
		cond := t.test(key, set)
		for _, earlier := range single[:i] {
			cond = apply(e.Pos, ir.OpAnd, cond, apply(e.Pos, ir.OpNe, key, earlier))
		}
		d = d.followedBy(either(cond, one, unchanged))
		d.edits = true
	}
	return d
}

// decided takes the arm of IF k = k that applies.
func (t *terms) decided(e *ir.Expr) *ir.Expr {
	if e.Op != ir.OpIf {
		return e
	}
	switch cond := e.Args[0]; {
	case cond.Op == ir.OpEq && t.same(cond.Args[0], cond.Args[1]):
		return e.Args[1]
	case cond.Op == ir.OpNe && t.same(cond.Args[0], cond.Args[1]):
		return e.Args[2]
	}
	return e
}

// sameDomain derives a function on a set that is not spelt as the old one's domain, for the case that the two are one.
// If it has more keys than it changes, it reads the old function, so that has a domain.
func (t *terms) sameDomain(p target, e *ir.Expr) derivation {
	x := e.Binders[0].Names[0]
	set := e.Binders[0].Set
	changed := t.differing(e.Args[0], x, p.old, nil)
	isSized := slices.Contains([]ir.Op{ir.OpRange, ir.OpDomain, ir.OpCall, ir.OpBound}, t.reduce(set).Op)
	if changed == nil || len(changed.sets) > 0 || !isSized {
		return derivation{}
	}
	size := apply(e.Pos, ir.OpCardinality, set)
	conds := []*ir.Expr{
		apply(e.Pos, ir.OpGt, size, integer(e.Pos, len(changed.single))),
		apply(e.Pos, ir.OpEq, size, apply(e.Pos, ir.OpCardinality, apply(e.Pos, ir.OpDomain, p.old))),
		apply(e.Pos, ir.OpSubsetEq, set, apply(e.Pos, ir.OpDomain, p.old)),
	}
	if ok := t.computable(changed.guarded, nil); ok != nil {
		conds = append(conds, ok)
	}
	for _, key := range changed.single {
		conds = append(conds, inDomain(key, p.old))
	}
	return either(apply(e.Pos, ir.OpAnd, conds...), t.atKeys(p, e, changed, false), replaced(p, e))
}

// spliced derives SubSeq(s, 1, i - 1) \o <<v>> \o SubSeq(s, i + 1, Len(s)).
func (t *terms) spliced(p target, e *ir.Expr) derivation {
	front := t.reduce(e.Args[0])
	back := t.reduce(e.Args[1])
	if front.Op != ir.OpConcat || back.Op != ir.OpSubSeq {
		return derivation{}
	}
	item := t.reduce(front.Args[1])
	next := t.reduce(back.Args[1])
	one := integer(e.Pos, 1)
	if item.Op != ir.OpTuple || len(item.Args) != 1 || next.Op != ir.OpAdd {
		return derivation{}
	}
	i := next.Args[0]
	length := apply(e.Pos, ir.OpLen, p.old)
	before := apply(e.Pos, ir.OpSubSeq, p.old, one, apply(e.Pos, ir.OpSub, i, one))
	after := apply(e.Pos, ir.OpSubSeq, p.old, apply(e.Pos, ir.OpAdd, i, one), length)
	if !t.same(front.Args[0], before) || !t.same(back, after) {
		return derivation{}
	}
	inside := apply(e.Pos, ir.OpIn, i, apply(e.Pos, ir.OpRange, one, length))
	d := either(inside, t.derivation(p.part(i, index(p.old, i)), item.Args[0]), replaced(p, e))
	d.derived = true
	d.edits = true
	return d
}

// resized derives a function on 1..n that is the old sequence with an item more, or with fewer at either end.
func (t *terms) resized(p target, e *ir.Expr) derivation {
	x := use(e.Pos, e.Binders[0].Names[0])
	span := t.reduce(e.Binders[0].Set)
	if span.Op != ir.OpRange || !t.same(span.Args[0], integer(e.Pos, 1)) {
		return derivation{}
	}
	length := apply(e.Pos, ir.OpLen, p.old)
	n := t.reduce(span.Args[1])
	if n.Op != ir.OpAdd && n.Op != ir.OpSub || !t.same(n.Args[0], length) {
		return derivation{}
	}
	body := t.reduce(e.Args[0])
	switch {
	case t.same(body, index(p.old, x)):
		return edited(p, ir.EditSubSeq, integer(e.Pos, 1), n)
	case n.Op == ir.OpSub && t.same(body, index(p.old, apply(e.Pos, ir.OpAdd, x, n.Args[1]))):
		dropped := n.Args[1]
		isLargest := apply(e.Pos, ir.OpEq, dropped, integer(e.Pos, math.MaxInt64))
		return edited(p, ir.EditSubSeq, apply(e.Pos, ir.OpIf, isLargest, dropped, apply(e.Pos, ir.OpAdd, integer(e.Pos, 1), dropped)), length)
	case n.Op != ir.OpAdd || !t.same(n.Args[1], integer(e.Pos, 1)) || body.Op != ir.OpIf:
		return derivation{}
	}
	isOneOf := func(conds ...*ir.Expr) bool {
		return slices.ContainsFunc(conds, func(cond *ir.Expr) bool { return t.same(body.Args[0], cond) })
	}
	isOld := isOneOf(apply(e.Pos, ir.OpLe, x, length), apply(e.Pos, ir.OpLt, x, n), inDomain(x, p.old))
	isNew := isOneOf(apply(e.Pos, ir.OpGt, x, length), apply(e.Pos, ir.OpEq, x, n))
	switch {
	case isOld && t.same(body.Args[1], index(p.old, x)):
		return edited(p, ir.EditAppend, t.replace(body.Args[2], x.Bound, n))
	case isNew && t.same(body.Args[2], index(p.old, x)):
		return edited(p, ir.EditAppend, t.replace(body.Args[1], x.Bound, n))
	}
	return derivation{}
}
