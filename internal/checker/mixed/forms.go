package mixed

import (
	"cmp"
	"maps"
	"math"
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
	zero      polynomial // if it says that this is 0, and so that its two parts are equal
	opposite  *form      // its negation, once that has been made
	conjuncts []*form
	operator  func(args []*form) *form
	deferred  *deferred // if it is bound to a name, and has hazards
	isCount   bool      // so it is not negative
	field     string    // if it is that of a record

	// remake gives the form from its parts, or what it would be with others. A form that binds a name has no parts.
	parts      []*form
	remake     func(parts ...*form) *form
	conditions int   // how many of the first parts are that
	op         ir.Op // if it is a record, an EXCEPT, a set or a range, whose parts are those of that operator
	names      []string
}

// from is f as what remake gives of some parts.
func (f *form) from(remake func(...*form) *form, parts ...*form) *form {
	if !f.value.IsNone() {
		return f
	}
	made := *f
	made.remake, made.parts, made.conditions = remake, parts, 0
	return &made
}

func (f *form) isComparison() bool { return f.natural != nil || f.zero != nil }

// polynomial has a factor for each product of unknowns, which goes by the sum of their digests. So the constant is at 0.
type polynomial map[uint64]int64

// mostProducts bounds the expansion of a product of sums.
const mostProducts = 64

// These bound the factors in a sum and in a product, so that none overflows. A greater one counts as an unknown.
const (
	mostInSum     = 1 << 60
	mostInProduct = 1 << 56
)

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
	case ir.OpApply:
		return selected(args[0], args[1])
	case ir.OpHead:
		return selected(args[0], known(value.Int(1)))
	case ir.OpAppend:
		return applied(ir.OpConcat, "", args[0], single(args[1]))
	case ir.OpLen:
		return length(args[0])
	case ir.OpTuple:
		if len(args) == 1 {
			return single(args[0])
		}
	}
	return nil
}

// single is the sequence of one item.
func single(item *form) *form {
	if item.value.IsNone() {
		return applied(ir.OpTuple, "", item)
	}
	return known(value.Keep(new(value.Arena).Seq([]value.Value{item.value})))
}

func length(s *form) *form {
	if s.value.Kind() == value.KindSeq {
		return known(value.Int(int64(s.value.Len())))
	}
	f := applied(ir.OpLen, "", s).from(func(parts ...*form) *form { return length(parts[0]) }, s)
	f.isCount = true
	return f
}

// isScalar reports whether f is a constant that equals only itself.
func (f *form) isScalar() bool {
	return slices.Contains([]value.Kind{value.KindInt, value.KindString, value.KindBool, value.KindModel}, f.value.Kind())
}

func areDistinct(a, b *form) bool { return a.isScalar() && b.isScalar() && a.digest != b.digest }

// selected is f[key].
func selected(f, key *form) *form {
	isField := key.value.Kind() == value.KindString
	switch {
	case f.op == ir.OpRecord && isField && slices.Contains(f.names, key.value.Text()):
		return f.parts[slices.Index(f.names, key.value.Text())]
	case f.op == ir.OpExcept && areDistinct(f.parts[2], key):
		return selected(f.parts[0], key)
	case f.op == ir.OpExcept && f.parts[2].digest == key.digest:
		return edited(selected(f.parts[0], key), f.parts[3:], f.parts[1])
	case f.value.IsFunc() && key.isScalar():
		for i := range f.value.Len() {
			if f.value.Key(i).Digest() == key.digest {
				return known(f.value.Items()[i])
			}
		}
	}
	item := applied(ir.OpApply, "", f, key).from(func(parts ...*form) *form { return selected(parts[0], parts[1]) }, f, key)
	if isField {
		item.field = key.value.Text()
	}
	return item
}

// edited is f with v at a path. Edits at distinct keys are made in one order.
func edited(f *form, path []*form, v *form) *form {
	switch {
	case len(path) == 0:
		return v
	case f.op == ir.OpExcept && areDistinct(f.parts[2], path[0]) && path[0].digest < f.parts[2].digest:
		return edited(edited(f.parts[0], path, v), f.parts[2:], f.parts[1])
	}
	parts := append([]*form{f, v}, path...)
	made := applied(ir.OpExcept, "", parts...).from(func(parts ...*form) *form { return edited(parts[0], parts[2:], parts[1]) }, parts...)
	made.op = ir.OpExcept
	return made
}

func (f *form) polynomial() polynomial {
	p := f.sum
	if f.value.IsInt() {
		p = polynomial{}.plus(f.value.Int(), polynomial{0: 1})
	}
	if p == nil || p.greatest() > mostInSum {
		return polynomial{f.digest: 1}
	}
	return p
}

// greatest is the size of p's largest factor.
func (p polynomial) greatest() (size float64) {
	for _, n := range p {
		size = max(size, math.Abs(float64(n)))
	}
	return size
}

// plus is p + factor * q.
func (p polynomial) plus(factor int64, q polynomial) polynomial {
	sum := polynomial{}
	maps.Copy(sum, p)
	for unknowns, n := range q {
		if sum[unknowns] += factor * n; sum[unknowns] == 0 {
			delete(sum, unknowns)
		}
	}
	return sum
}

func product(p, q polynomial) *form {
	if len(p)*len(q) > mostProducts || p.greatest()*q.greatest() > mostInProduct {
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
	if n := room.form().value; n.IsInt() {
		return known(value.Bool(n.Int() >= 0))
	}
	excess := polynomial{0: -1}.plus(-1, room)
	holds := unknown("natural", room.form().digest).from(func(parts ...*form) *form { return atMost(parts[0], parts[1]) }, a, b)
	fails := unknown("natural", excess.form().digest).from(func(parts ...*form) *form { return holds.remake(parts...).not() }, a, b)
	holds.natural, holds.opposite = room, fails
	fails.natural, fails.opposite = excess, holds
	return holds
}

func equality(a, b *form) *form {
	p, q := a.polynomial(), b.polynomial()
	difference := p.plus(-1, q)
	switch n := difference.form().value; {
	case n.IsInt():
		return known(value.Bool(n.Int() == 0))
	case areDistinct(a, b):
		return known(value.Bool(false))
	case a.isEmptySequence():
		return atMost(length(b), known(value.Int(0)))
	case b.isEmptySequence():
		return equality(b, a)
	}
	f := applied(ir.OpEq, "", difference.form(), q.plus(-1, p).form())
	f.zero = difference
	return f.from(func(parts ...*form) *form { return equality(parts[0], parts[1]) }, a, b)
}

func (f *form) isEmptySequence() bool { return f.value.Kind() == value.KindSeq && f.value.Len() == 0 }

// membership spells out a test against a range, or against a few members.
func membership(x, set *form) *form {
	members := set.parts
	switch {
	case set.op == ir.OpRange:
		return conjunction(atMost(set.parts[0], x), atMost(x, set.parts[1]))
	case set.value.Kind() == value.KindSet && set.value.Len() <= mostProducts:
		for _, member := range set.value.Items() {
			members = append(members, known(member))
		}
	case set.op != ir.OpSet:
		return applied(ir.OpIn, "", x, set).from(func(parts ...*form) *form { return membership(parts[0], parts[1]) }, x, set)
	}
	var differs []*form
	for _, member := range members {
		differs = append(differs, equality(x, member).not())
	}
	return conjunction(differs...).not()
}

func (f *form) not() *form {
	if f.value.Kind() == value.KindBool {
		return known(value.Bool(!f.value.Bool()))
	}
	if f.opposite == nil {
		f.opposite = unknown("not", f.digest).from(func(parts ...*form) *form { return parts[0].not() }, f)
		f.opposite.conditions = 1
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
	all := slices.SortedFunc(maps.Values(distinct), func(f, g *form) int { return cmp.Compare(f.digest, g.digest) })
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
	f := applied(ir.OpAnd, "", all...).from(conjunction, all...)
	f.conjuncts, f.conditions = all, len(all)
	return f
}

// excludes reports whether f and g cannot both be true.
func (f *form) excludes(g *form) bool {
	if f.natural == nil || g.natural == nil {
		return f.not().digest == g.digest
	}
	sum := f.natural.plus(1, g.natural).form().value
	return sum.IsInt() && sum.Int() < 0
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
		holds, then, otherwise = holds.not(), otherwise, then
	}
	f := applied(ir.OpIf, "", holds, then, otherwise).from(cases, holds, then, otherwise)
	f.conditions = 1
	return f
}
