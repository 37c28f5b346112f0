package types

import "instep/internal/front/ir"

// KeyRange looks for the bounds in a filter such as {k \in DOMAIN log : k > applied /\ k <= last}, which goes through
// integers in order. It gives the comparisons at the start of the condition that hold from some key on, and up to some key.
// Either is nil if there is none.
func (e *Expr) KeyRange() (from, upTo *Expr) {
	if e.Op != ir.OpFilter && e.Op != ir.OpExists || len(e.Binders) != 1 {
		return nil, nil
	}
	b := e.Binders[0]
	if b.Local.Type.Kind != Int || b.Set.Op == ir.OpRange || b.Set.Type.IsMask() {
		return nil, nil
	}
	conjuncts := e.Args[:1]
	if e.Args[0].Op == ir.OpAnd {
		conjuncts = e.Args[0].Args
	}
	for i, test := range conjuncts {
		rises, ok := monotone(test, b.Local)
		switch {
		case ok && rises && from == nil && (i == 0 || Total(test, noneKnown)):
			from = test
		case ok && !rises && upTo == nil:
			upTo = test
		default:
			return from, upTo
		}
	}
	return from, upTo
}

// monotone reports whether test compares key with something that does not depend on it, and whether it holds for the greater keys.
func monotone(test *Expr, key *Local) (rises, ok bool) {
	if test.Op == ir.OpNot {
		rises, ok = monotone(test.Args[0], key)
		return !rises, ok
	}
	if test.Op < ir.OpLt || test.Op > ir.OpGe {
		return false, false
	}
	rises = test.Op == ir.OpGt || test.Op == ir.OpGe
	side := test.Args[0]
	other := test.Args[1]
	if other.Local == key {
		side, other = other, side
		rises = !rises
	}
	ok = side.Local == key
	Walk(func(e *Expr) { ok = ok && e.Local != key }, other)
	return rises, ok
}
