package optimise

import (
	"slices"

	"instep/internal/front/ir"
)

// outOfFuel is the panic that ends the rewriting of a step, so that no rule goes on from work that was cut short.
type outOfFuel struct{}

// refuel begins the work on one expression.
func (t *terms) refuel() { t.fuel = t.tank }

// spend pays for one reduction or comparison.
func (t *terms) spend() {
	t.fuel--
	if t.fuel < 0 {
		panic(outOfFuel{})
	}
}

// reduce gives an expression with the value of e, whose outermost operator is no name, call or LET, as far as that can be had.
func (t *terms) reduce(e *ir.Expr) *ir.Expr {
	for {
		next := t.reduceOnce(e)
		if next == nil {
			return e
		}
		e = next
	}
}

// reduceOnce takes one step of reduce, or gives nil.
func (t *terms) reduceOnce(e *ir.Expr) *ir.Expr {
	t.spend()
	if isName(e) {
		t.opened = append(t.opened, e.Bound)
		return t.values[e.Bound]
	}
	if next := t.reduced[e]; next != nil && e.Op != ir.OpApply {
		return next
	}
	var next *ir.Expr
	switch e.Op {
	case ir.OpCall:
		next = t.inline(e)
	case ir.OpLet:
		next = t.openLet(e)
	case ir.OpApply:
		next = t.lookUp(e.Args[0], e.Args[1])
	case ir.OpBigUnion:
		if sets := t.reduce(e.Args[0]); sets.Op == ir.OpSet && len(sets.Args) == 2 {
			next = apply(e.Pos, ir.OpUnion, sets.Args...)
		}
	}
	t.reduced[e] = next
	return next
}

// inline gives the body of the operator that e calls, or nil. A constant stays as it is, since it is computed only once.
func (t *terms) inline(e *ir.Expr) *ir.Expr {
	d := e.Def
	if d.Body == nil || d.Recursive || d.Native != 0 || len(d.Params) == 0 || t.local[d] {
		return nil
	}
	return t.bodyFor(d, e.Args)
}

func (t *terms) bodyFor(d *ir.Def, args []*ir.Expr) *ir.Expr {
	s := substitution{terms: t}.inner()
	for i, p := range d.Params {
		s.with[p] = t.abbreviate(p.Name, args[i])
	}
	return s.in(d.Body)
}

// openLet gives the body of a LET with its definitions put in, or nil.
func (t *terms) openLet(e *ir.Expr) *ir.Expr {
	if slices.ContainsFunc(e.Defs, func(d *ir.Def) bool { return d.Recursive }) {
		return nil
	}
	s := substitution{terms: t}.inner()
	if body := e.Args[0]; len(e.Defs) == 1 && body.Op == ir.OpCall && body.Def == e.Defs[0] && len(body.Args) > 0 {
		s.with[body.Def] = s.lambda(body.Def)
		return t.bodyFor(body.Def, mapAll(body.Args, s.in))
	}
	for _, d := range e.Defs {
		if len(d.Params) > 0 {
			s.with[d] = s.lambda(d)
		} else {
			s.with[d] = t.abbreviate(d.Name, s.in(d.Body))
		}
	}
	return s.in(e.Args[0])
}

func isConditional(e *ir.Expr) bool { return e.Op == ir.OpIf || e.Op == ir.OpCase }

// provided is e if cond holds, and otherwise an error.
func provided(cond, e *ir.Expr) *ir.Expr { return apply(cond.Pos, ir.OpCase, cond, e) }

// inArms applies f to each value that a conditional can have.
func inArms(e *ir.Expr, f func(*ir.Expr) *ir.Expr) *ir.Expr {
	args := slices.Clone(e.Args)
	for i := range args {
		if i%2 == 1 || i == len(args)-1 {
			args[i] = f(args[i])
		}
	}
	return apply(e.Pos, e.Op, args...)
}

// choice is IF a = b THEN same ELSE other, decided now if that can be done.
func (t *terms) choice(a, b, same, other *ir.Expr) *ir.Expr {
	switch t.compare(a, b) {
	case equal:
		return same
	case different:
		return other
	}
	return apply(a.Pos, ir.OpIf, apply(a.Pos, ir.OpEq, a, b), same, other)
}

// exceptValue is what an EXCEPT puts at its first key, where old was.
func (t *terms) exceptValue(e, old *ir.Expr) *ir.Expr {
	if len(e.Args) == 3 {
		return t.replace(e.Args[1], e.Bound, old)
	}
	deeper := *e
	deeper.Args = slices.Concat([]*ir.Expr{old, e.Args[1]}, e.Args[3:])
	return &deeper
}

// lookUp gives f[key] in a form that does not build f, or nil.
func (t *terms) lookUp(f, key *ir.Expr) *ir.Expr {
	f = t.reduce(f)
	pos := key.Pos
	switch {
	case isConditional(f):
		return inArms(f, func(arm *ir.Expr) *ir.Expr { return index(arm, key) })
	case f.Op == ir.OpRecord && key.Op == ir.OpString && slices.Contains(f.Names, key.Str):
		return f.Args[slices.Index(f.Names, key.Str)]
	case f.Op == ir.OpTuple && key.Op == ir.OpInt && key.Int >= 1 && key.Int <= int64(len(f.Args)):
		return f.Args[key.Int-1]
	case f.Op == ir.OpExcept:
		old := t.abbreviate("old", index(f.Args[0], key))
		changed := apply(pos, ir.OpIf, inDomain(key, f.Args[0]), t.exceptValue(f, old), old)
		if isLiteral(key) {
			changed = provided(changed.Args[0], changed.Args[1])
		}
		return t.choice(key, f.Args[2], changed, old)
	case f.Op == ir.OpMerge:
		if pair := t.reduce(f.Args[0]); pair.Op == ir.OpPair {
			return t.choice(key, pair.Args[0], pair.Args[1], index(f.Args[1], key))
		}
		return apply(pos, ir.OpIf, inDomain(key, f.Args[0]), index(f.Args[0], key), index(f.Args[1], key))
	case f.Op == ir.OpRemove, f.Op == ir.OpRemoveAll:
		return provided(inDomain(key, f), index(f.Args[0], key))
	case f.Op == ir.OpAppend:
		last := apply(pos, ir.OpLen, f)
		return t.choice(key, last, f.Args[1], index(f.Args[0], key))
	case f.Op == ir.OpFunc && hasOneName(f):
		b := f.Binders[0]
		return provided(apply(pos, ir.OpIn, key, b.Set), t.replace(f.Args[0], b.Names[0], t.abbreviate("key", key)))
	}
	return nil
}

func hasOneName(e *ir.Expr) bool {
	return len(e.Binders) == 1 && !e.Binders[0].Tuple && e.Binders[0].Set != nil
}

// member gives x \in set in a form that builds neither the set nor a function whose domain it is, or nil.
func (t *terms) member(x, set *ir.Expr) *ir.Expr {
	pos := x.Pos
	in := func(set *ir.Expr) *ir.Expr { return apply(pos, ir.OpIn, x, set) }
	set = t.reduce(set)
	switch {
	case isConditional(set):
		return inArms(set, in)
	case set.Op == ir.OpSet && slices.ContainsFunc(set.Args, func(m *ir.Expr) bool { return t.same(m, x) }):
		return truth(pos)
	case set.Op == ir.OpUnion:
		return apply(pos, ir.OpOr, in(set.Args[1]), in(set.Args[0]))
	case set.Op == ir.OpMinus:
		return apply(pos, ir.OpAnd, in(set.Args[0]), apply(pos, ir.OpNot, in(set.Args[1])))
	case set.Op == ir.OpFilter && hasOneName(set):
		b := set.Binders[0]
		return apply(pos, ir.OpAnd, in(b.Set), t.replace(set.Args[0], b.Names[0], x))
	case set.Op != ir.OpDomain:
		return nil
	}
	switch f := t.reduce(set.Args[0]); {
	case isConditional(f):
		return inArms(f, func(arm *ir.Expr) *ir.Expr { return inDomain(x, arm) })
	case f.Op == ir.OpExcept:
		return inDomain(x, f.Args[0])
	case f.Op == ir.OpPair:
		return apply(pos, ir.OpEq, x, f.Args[0])
	case f.Op == ir.OpMerge:
		return apply(pos, ir.OpOr, inDomain(x, f.Args[0]), inDomain(x, f.Args[1]))
	case f.Op == ir.OpRemove:
		return apply(pos, ir.OpAnd, inDomain(x, f.Args[0]), apply(pos, ir.OpNe, x, f.Args[1]))
	case f.Op == ir.OpRemoveAll:
		return apply(pos, ir.OpAnd, inDomain(x, f.Args[0]), apply(pos, ir.OpNotIn, x, f.Args[1]))
	case f.Op == ir.OpFunc && hasOneName(f):
		return in(f.Binders[0].Set)
	case f.Op == ir.OpAppend, f.Op == ir.OpConcat, f.Op == ir.OpSubSeq, f.Op == ir.OpTail:
		return in(apply(pos, ir.OpRange, integer(pos, 1), apply(pos, ir.OpLen, f)))
	}
	return nil
}

// length gives Len(s) in a form that does not build s, or nil. It fails if s is a part that its sequence lacks.
func (t *terms) length(s *ir.Expr) *ir.Expr {
	pos := s.Pos
	length := func(s *ir.Expr) *ir.Expr { return apply(pos, ir.OpLen, s) }
	s = t.reduce(s)
	switch {
	case isConditional(s):
		return inArms(s, length)
	case s.Op == ir.OpAppend:
		return apply(pos, ir.OpAdd, length(s.Args[0]), integer(pos, 1))
	case s.Op == ir.OpConcat:
		return apply(pos, ir.OpAdd, length(s.Args[0]), length(s.Args[1]))
	case s.Op == ir.OpExcept:
		return length(s.Args[0])
	case s.Op == ir.OpTail:
		whole := t.abbreviate("length", length(s.Args[0]))
		return provided(apply(pos, ir.OpGt, whole, integer(pos, 0)), apply(pos, ir.OpSub, whole, integer(pos, 1)))
	case s.Op == ir.OpSubSeq:
		from := t.abbreviate("from", s.Args[1])
		to := t.abbreviate("to", s.Args[2])
		inside := apply(pos, ir.OpAnd, apply(pos, ir.OpGe, from, integer(pos, 1)), apply(pos, ir.OpLe, to, length(s.Args[0])))
		exists := apply(pos, ir.OpOr, apply(pos, ir.OpGt, from, to), inside)
		return provided(exists, apply(pos, ir.OpCardinality, apply(pos, ir.OpRange, from, to)))
	}
	return nil
}

// simplify makes e read what it needs of a changed value from the value before the change, and from the change.
func (t *terms) simplify(e *ir.Expr) *ir.Expr {
	t.refuel()
	return t.rewrite(e, t.simpler)
}

// simpler gives what replaces a part of an expression, or nil.
func (t *terms) simpler(e *ir.Expr) *ir.Expr {
	if isName(e) && t.shorthands[e.Bound] {
		if t.simplified[e.Bound] == nil {
			t.simplified[e.Bound] = t.abbreviate(e.Bound.Name, t.rewrite(t.values[e.Bound], t.simpler))
		}
		return t.simplified[e.Bound]
	}
	if value := t.values[e.Bound]; value != nil && isName(value) {
		return t.rewrite(value, t.simpler)
	}
	// What replaces e is copied apart from the binders around e, so it must not use their names.
	if !t.isOuterOnly(e) {
		return nil
	}
	var other *ir.Expr
	switch e.Op {
	case ir.OpApply:
		other = t.lookUp(e.Args[0], e.Args[1])
	case ir.OpIn:
		other = t.member(e.Args[0], e.Args[1])
	case ir.OpNotIn:
		if in := t.member(e.Args[0], e.Args[1]); in != nil {
			other = apply(e.Pos, ir.OpNot, in)
		}
	case ir.OpEq:
		if t.same(e.Args[0], e.Args[1]) {
			other = truth(e.Pos)
		}
	case ir.OpLen:
		other = t.length(e.Args[0])
	case ir.OpCall, ir.OpLet:
		if slices.ContainsFunc(e.Args, t.isChanged) || e.Op == ir.OpLet {
			other = t.reduceOnce(e)
		}
	}
	return t.rewrite(other, t.simpler)
}

// isChanged reports whether e is another value with a change made to it, in some case.
func (t *terms) isChanged(e *ir.Expr) bool {
	e = t.reduce(e)
	switch {
	case isConditional(e), e.Op == ir.OpRecord:
		return slices.ContainsFunc(e.Args, t.isChanged)
	case e.Op == ir.OpExcept, e.Op == ir.OpMerge, e.Op == ir.OpFunc:
		return true
	}
	_, isEdit := ir.EditOf(e.Op)
	return isEdit
}

// relation is what is known of two expressions' values.
type relation uint8

const (
	undecided relation = iota
	equal
	different
)

// compare is the only source of the knowledge that two values differ.
func (t *terms) compare(a, b *ir.Expr) relation {
	switch {
	case isLiteral(a) && isLiteral(b) && !ir.Same(a, b):
		return different
	case t.same(a, b):
		return equal
	}
	return undecided
}

// same reports whether a and b plainly have one value. False says nothing: they may still be equal.
func (t *terms) same(a, b *ir.Expr) bool {
	if a == b || isName(a) && isName(b) && a.Bound == b.Bound {
		return true
	}
	t.spend()
	for _, pair := range [][2]*ir.Expr{{a, b}, {b, a}} {
		if isName(pair[0]) && t.values[pair[0].Bound] != nil {
			return t.same(t.values[pair[0].Bound], pair[1])
		}
	}
	return a.Op == b.Op && a.Int == b.Int && a.Str == b.Str && a.Var == b.Var && a.Bound == b.Bound && a.Def == b.Def &&
		a.Binders == nil && a.Defs == nil && slices.Equal(a.Names, b.Names) && slices.EqualFunc(a.Args, b.Args, t.same)
}
