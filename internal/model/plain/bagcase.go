package plain

import (
	"maps"
	"slices"

	"instep/internal/front/ir"
)

// bagCase evaluates an edit of a bag in one case. It decides the case as questions come up: which messages are
// equal, how many copies of each the bag has, and what the rest of the state is. It only ever asks about
// single messages, so one unnamed message can stand for all. Whatever needs more than that is unknown.
type bagCase struct {
	*bagEdit
	*choices
	classes []*class
	facts   []fact
	// isBare says that the bag has only the held messages, once each.
	isBare    bool
	isUnknown bool
}

// class is expressions for one message.
type class struct {
	members []closure
	least   int64  // copies in the bag
	copies  *count // nil until it is decided
}

// fact is the truth of a condition on the rest of the state.
type fact struct {
	condition closure
	holds     bool
}

// count is a constant plus multiples of unknown natural numbers, of which each class may have one.
type count struct {
	constant  int64
	multiples map[*class]int64
}

func (x count) plus(y count, times int64) count {
	sum := count{x.constant + times*y.constant, map[*class]int64{}}
	maps.Copy(sum.multiples, x.multiples)
	for unknown, n := range y.multiples {
		sum.multiples[unknown] += times * n
	}
	return sum
}

func (x count) minus(y count) count { return x.plus(y, -1) }

// isAtLeast reports whether x >= n, whatever its unknown numbers are.
func (x count) isAtLeast(n int64) bool {
	return x.constant >= n && !slices.ContainsFunc(slices.Collect(maps.Values(x.multiples)), func(n int64) bool { return n < 0 })
}

func (x count) isZero() bool { return x.isAtLeast(0) && count{}.minus(x).isAtLeast(0) }

// change is by how much the edit changes the count of m. What it leaves must be a bag of the same kind.
func (c *bagCase) change(m closure) count {
	after := count{}
	if c.isKey(c.edit, m) {
		after = c.valueAt(c.edit, m)
		c.require(after.isAtLeast(1) || c.kind == counts && after.isAtLeast(0))
	} else {
		c.require(c.kind == bag)
	}
	return after.minus(c.copiesOf(m))
}

// require gives up on the case unless ok.
func (c *bagCase) require(ok bool) { c.isUnknown = c.isUnknown || !ok }

func (c *bagCase) classOf(m closure) *class {
	is := func(other closure) bool { return c.same(m, other) }
	if known := find(c.classes, func(k *class) bool { return slices.ContainsFunc(k.members, is) }); known != nil {
		return known
	}
	if m.mentions(c.v) && !slices.ContainsFunc(c.inputs, is) {
		c.inputs = append(c.inputs, m)
	}
	if c.isDrawn(m, c.path) && !slices.ContainsFunc(c.drawn, is) {
		c.drawn = append(c.drawn, m)
	}
	i := c.choose(len(c.classes) + 1)
	if i == len(c.classes) {
		c.classes = append(c.classes, &class{})
	}
	c.classes[i].members = append(c.classes[i].members, m)
	return c.classes[i]
}

// copiesOf is the count of m before the edit.
func (c *bagCase) copiesOf(m closure) count {
	k := c.classOf(m)
	if c.isBare {
		return count{constant: k.least}
	}
	if k.copies == nil {
		const many = 2
		k.copies = &count{constant: k.least + int64(c.choose(int(many+1-k.least)))}
		if k.copies.constant == many {
			k.copies.multiples = map[*class]int64{k: 1}
		}
	}
	return *k.copies
}

// branch follows e to the arm that its conditions choose.
func (c *bagCase) branch(e closure) closure {
	for e = e.follow(); !c.isUnknown && (e.Op == ir.OpIf || e.Op == ir.OpCase); e = e.follow() {
		if !slices.Contains(c.conditions, e.Expr) {
			c.conditions = append(c.conditions, e.Expr)
		}
		i := 0
		for i+1 < len(e.Args) && !c.holds(e.arg(i)) {
			i += 2
		}
		c.require(i < len(e.Args))
		e = e.arg(min(i+1, len(e.Args)-1))
	}
	return e
}

// isKey is m \in DOMAIN f.
func (c *bagCase) isKey(f, m closure) bool {
	switch f = c.branch(f); {
	case f.Op != ir.OpExcept && c.isAt(f, c.path):
		return c.kind == counts || c.copiesOf(m).isAtLeast(1)
	case f.Op == ir.OpExcept:
		return c.isKey(f.arg(0), m)
	case f.Op == ir.OpPair:
		return c.classOf(f.arg(0)) == c.classOf(m)
	case f.Op == ir.OpMerge:
		return c.isKey(f.arg(0), m) || c.isKey(f.arg(1), m)
	case f.Op == ir.OpRemove:
		return c.isKey(f.arg(0), m) && c.classOf(f.arg(1)) != c.classOf(m)
	case f.Op == ir.OpFunc && bindsOneName(f):
		return c.isMember(m, closure{f.Binders[0].Set, f.env})
	}
	c.require(f.Op == ir.OpTuple && len(f.Args) == 0)
	return false
}

// valueAt is f[m], for a key of f.
func (c *bagCase) valueAt(f, m closure) count {
	switch f = c.branch(f); {
	case f.Op != ir.OpExcept && c.isAt(f, c.path):
		return c.copiesOf(m)
	case f.Op == ir.OpExcept && len(f.Args) == 3 && c.classOf(f.arg(2)) == c.classOf(m):
		return c.number(closure{f.Args[1], f.env.bind(f.Bound, f.arg(0).at(m))})
	case f.Op == ir.OpExcept && len(f.Args) == 3, f.Op == ir.OpRemove, f.Op == ir.OpMerge && c.isKey(f.arg(0), m):
		return c.valueAt(f.arg(0), m)
	case f.Op == ir.OpMerge:
		return c.valueAt(f.arg(1), m)
	case f.Op == ir.OpPair:
		return c.number(f.arg(1))
	case f.Op == ir.OpFunc && bindsOneName(f):
		return c.number(bodyFor(f, m))
	}
	c.require(false)
	return count{}
}

func bindsOneName(e closure) bool { return len(e.Binders) == 1 && !e.Binders[0].Tuple }

// bodyFor is the body of a filter or a function, with m for its name.
func bodyFor(e, m closure) closure { return closure{e.Args[0], e.env.bind(e.Binders[0].Names[0], m)} }

// largestLiteral keeps sums of counts from overflowing.
const largestLiteral = 1 << 32

func (c *bagCase) number(e closure) count {
	switch e = c.branch(e); e.Op {
	case ir.OpInt:
		c.require(-largestLiteral < e.Int && e.Int < largestLiteral)
		return count{constant: e.Int}
	case ir.OpNeg:
		return count{}.minus(c.number(e.arg(0)))
	case ir.OpAdd:
		return c.number(e.arg(0)).plus(c.number(e.arg(1)), 1)
	case ir.OpSub:
		return c.number(e.arg(0)).minus(c.number(e.arg(1)))
	case ir.OpApply:
		c.require(c.isKey(e.arg(0), e.arg(1)))
		return c.valueAt(e.arg(0), e.arg(1))
	}
	c.require(false)
	return count{}
}

// isMember is m \in set.
func (c *bagCase) isMember(m, set closure) bool {
	switch set = c.branch(set); {
	case set.Op == ir.OpDomain:
		return c.isKey(set.arg(0), m)
	case set.Op == ir.OpSet:
		return slices.ContainsFunc(set.Args, func(e *ir.Expr) bool { return c.classOf(closure{e, set.env}) == c.classOf(m) })
	case set.Op == ir.OpUnion:
		return c.isMember(m, set.arg(0)) || c.isMember(m, set.arg(1))
	case set.Op == ir.OpIntersect, set.Op == ir.OpMinus:
		return c.isMember(m, set.arg(0)) && c.isMember(m, set.arg(1)) == (set.Op == ir.OpIntersect)
	case set.Op == ir.OpFilter && bindsOneName(set):
		return c.isMember(m, closure{set.Binders[0].Set, set.env}) && c.holds(bodyFor(set, m))
	}
	c.require(!set.mentions(c.v))
	return c.decide(combine(ir.OpIn, c.classOf(m).members[0], set))
}

func (c *bagCase) holds(e closure) bool {
	e = c.branch(e)
	isCount := e.mentions(c.v)
	switch {
	case e.Op == ir.OpBool:
		return e.Int == 1
	case e.Op == ir.OpNot:
		return !c.holds(e.arg(0))
	case e.Op == ir.OpImplies:
		return !c.holds(e.arg(0)) || c.holds(e.arg(1))
	case e.Op == ir.OpAnd, e.Op == ir.OpOr:
		decisive := e.Op == ir.OpOr
		return slices.ContainsFunc(e.Args, func(arg *ir.Expr) bool { return c.holds(closure{arg, e.env}) == decisive }) == decisive
	case e.Op == ir.OpIn, e.Op == ir.OpNotIn:
		return c.isMember(e.arg(0), e.arg(1)) == (e.Op == ir.OpIn)
	case (e.Op == ir.OpEq || e.Op == ir.OpNe) && (!isCount || !slices.ContainsFunc([]closure{e.arg(0), e.arg(1)}, isNumber)):
		return c.classOf(e.arg(0)) == c.classOf(e.arg(1)) == (e.Op == ir.OpEq)
	case !isCount:
		return c.decide(e)
	case e.Op == ir.OpEq, e.Op == ir.OpNe:
		return (!c.exceeds(e.arg(0), e.arg(1)) && !c.exceeds(e.arg(1), e.arg(0))) == (e.Op == ir.OpEq)
	case e.Op == ir.OpGt, e.Op == ir.OpLe:
		return c.exceeds(e.arg(0), e.arg(1)) == (e.Op == ir.OpGt)
	case e.Op == ir.OpLt, e.Op == ir.OpGe:
		return c.exceeds(e.arg(1), e.arg(0)) == (e.Op == ir.OpLt)
	}
	c.require(false)
	return false
}

func isNumber(e closure) bool {
	return slices.Contains([]ir.Op{ir.OpInt, ir.OpAdd, ir.OpSub}, e.follow().Op)
}

// exceeds is x > y, which must not depend on how large a count is.
func (c *bagCase) exceeds(x, y closure) bool {
	difference := c.number(x).minus(c.number(y))
	c.require(difference.isAtLeast(1) || count{}.minus(difference).isAtLeast(0))
	return difference.isAtLeast(1)
}

// decide gives the truth of a condition that does not depend on the bag.
func (c *bagCase) decide(condition closure) bool {
	i := slices.IndexFunc(c.facts, func(f fact) bool { return c.same(f.condition, condition) })
	if i < 0 {
		i = len(c.facts)
		c.facts = append(c.facts, fact{condition, c.choose(2) == 1})
	}
	return c.facts[i].holds
}
