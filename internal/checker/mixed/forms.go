package mixed

import (
	"maps"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// This file is the algebra by which two spellings are shown to have one value.

// form is a value in a normal form. Those with one digest are equal in every state in which both are defined.
type form struct {
	digest uint64
	value  value.Value // if it is a constant, and else None

	sum       polynomial // if it is made by arithmetic
	natural   polynomial // if it says that this is 0 or more
	opposite  *form      // its negation, once that has been made
	conjuncts []*form
	operator  func(args []*form) *form
}

// polynomial has a factor for each product of unknowns, which goes by the sum of their digests. So the constant is at 0.
type polynomial map[uint64]int64

// mostProducts bounds the expansion of a product of sums.
const mostProducts = 64

func unknown(label string, parts ...uint64) *form {
	return &form{digest: hashOf(label, parts...), value: value.None}
}

func known(v value.Value) *form { return &form{digest: v.Digest(), value: v} }

func digestsOf(forms []*form) (digests []uint64) {
	for _, f := range forms {
		digests = append(digests, f.digest)
	}
	return digests
}

// applied is an operator on some operands, of which nothing more is known. label is what else it has.
func applied(op ir.Op, label string, args ...*form) *form {
	digests := digestsOf(args)
	if slices.Contains(commutative, op) {
		slices.Sort(digests)
	}
	return unknown(label, append(digests, uint64(op))...)
}

// simplified is applied for the operators that have laws here, and nil for the others.
func simplified(op ir.Op, args []*form) *form {
	switch op {
	case ir.OpAdd:
		return args[0].polynomial().plus(1, args[1].polynomial()).form()
	case ir.OpSub:
		return args[0].polynomial().plus(-1, args[1].polynomial()).form()
	case ir.OpNeg:
		return polynomial{}.plus(-1, args[0].polynomial()).form()
	case ir.OpMul:
		return product(args[0].polynomial(), args[1].polynomial())
	case ir.OpLe:
		return atMost(args[0], args[1])
	case ir.OpGe:
		return atMost(args[1], args[0])
	case ir.OpLt:
		return atMost(args[1], args[0]).not()
	case ir.OpGt:
		return atMost(args[0], args[1]).not()
	case ir.OpEq, ir.OpEquiv:
		return equality(args[0], args[1])
	case ir.OpNe:
		return equality(args[0], args[1]).not()
	case ir.OpIn:
		return membership(args[0], args[1])
	case ir.OpNotIn:
		return membership(args[0], args[1]).not()
	case ir.OpNot:
		return args[0].not()
	case ir.OpAnd:
		return conjunction(args...)
	case ir.OpImplies:
		return conjunction(args[0], args[1].not()).not()
	case ir.OpOr:
		var denied []*form
		for _, arg := range args {
			denied = append(denied, arg.not())
		}
		return conjunction(denied...).not()
	case ir.OpIf, ir.OpCase:
		return cases(args...)
	}
	return nil
}

func (f *form) polynomial() polynomial {
	switch {
	case f.sum != nil:
		return f.sum
	case f.value.IsInt():
		return polynomial{}.plus(f.value.Int(), polynomial{0: 1})
	}
	return polynomial{f.digest: 1}
}

// plus is p + factor * q.
func (p polynomial) plus(factor int64, q polynomial) polynomial {
	sum := maps.Clone(p)
	for unknowns, n := range q {
		if sum[unknowns] += factor * n; sum[unknowns] == 0 {
			delete(sum, unknowns)
		}
	}
	return sum
}

func product(p, q polynomial) *form {
	if len(p)*len(q) > mostProducts {
		return applied(ir.OpMul, "", p.form(), q.form())
	}
	sum := polynomial{}
	for a, m := range p {
		for b, n := range q {
			sum = sum.plus(m, polynomial{a + b: n})
		}
	}
	return sum.form()
}

func (p polynomial) form() *form {
	if len(p) == 0 || len(p) == 1 && p[0] != 0 {
		return known(value.Int(p[0]))
	}
	f := &form{value: value.None, sum: p}
	for unknowns, n := range p {
		f.digest += hashOf("times", unknowns, uint64(n))
		if len(p) == 1 && n == 1 {
			f.digest = unknowns
		}
	}
	return f
}

func atMost(a, b *form) *form {
	room := b.polynomial().plus(-1, a.polynomial())
	excess := polynomial{0: -1}.plus(-1, room)
	holds, fails := unknown("natural", room.form().digest), unknown("natural", excess.form().digest)
	holds.natural, holds.opposite = room, fails
	fails.natural, fails.opposite = excess, holds
	return holds
}

func equality(a, b *form) *form {
	p, q := a.polynomial(), b.polynomial()
	return applied(ir.OpEq, "", p.plus(-1, q).form(), q.plus(-1, p).form())
}

// membership spells out a test against a few constants.
func membership(x, set *form) *form {
	if set.value.Kind() != value.KindSet || set.value.Len() > mostProducts {
		return applied(ir.OpIn, "", x, set)
	}
	var differs []*form
	for _, member := range set.value.Items() {
		differs = append(differs, equality(x, known(member)).not())
	}
	return conjunction(differs...).not()
}

func (f *form) not() *form {
	if f.value.Kind() == value.KindBool {
		return known(value.Bool(!f.value.Bool()))
	}
	if f.opposite == nil {
		f.opposite = unknown("not", f.digest)
		f.opposite.opposite = f
	}
	return f.opposite
}

func conjunction(args ...*form) *form {
	distinct := map[uint64]*form{}
	for _, arg := range args {
		for _, f := range arg.conjuncts {
			distinct[f.digest] = f
		}
		if arg.conjuncts == nil && arg.value != value.True {
			distinct[arg.digest] = arg
		}
	}
	all := slices.Collect(maps.Values(distinct))
	for _, f := range all {
		if f.value == value.Bool(false) || slices.ContainsFunc(all, f.excludes) {
			return known(value.Bool(false))
		}
	}
	switch len(all) {
	case 0:
		return known(value.True)
	case 1:
		return all[0]
	}
	f := applied(ir.OpAnd, "", all...)
	f.conjuncts = all
	return f
}

// excludes reports whether f and g cannot both be true.
func (f *form) excludes(g *form) bool {
	if f.natural == nil || g.natural == nil {
		return f.not().digest == g.digest
	}
	sum := f.natural.plus(1, g.natural).form().value
	hasWrapped := f.natural[0] > 0 && g.natural[0] > 0
	return sum.IsInt() && sum.Int() < 0 && !hasWrapped
}

// cases takes conditions with their values, and perhaps a last value for when none holds.
func cases(args ...*form) *form {
	switch len(args) {
	case 0:
		return unknown("no case")
	case 1:
		return args[0]
	}
	holds, then, otherwise := args[0], args[1], cases(args[2:]...)
	switch {
	case holds.value == value.True || then.digest == otherwise.digest:
		return then
	case holds.value == value.Bool(false):
		return otherwise
	case holds.not().digest < holds.digest:
		return applied(ir.OpIf, "", holds.not(), otherwise, then)
	}
	return applied(ir.OpIf, "", holds, then, otherwise)
}
