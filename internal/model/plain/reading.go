package plain

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// reading says how an expression changes as more messages arrive. Sets are ordered by
// inclusion, sequences by prefix, numbers by size, and FALSE comes before TRUE.
// The analysis only saves states: where it cannot tell, it says that the value may go either way.
type reading struct {
	uses []use
	// isMessages says that the value is a box or a part of one: its members are messages that have arrived.
	isMessages bool
	box        []closure // the path to that box
}

// use is one mention of a box.
type use struct {
	rises, falls bool
	filter       *ir.Expr // a condition on usage.message that holds of every message that matters to it
}

func (r reading) mapped(change func(*use)) reading {
	r.uses = slices.Clone(r.uses)
	for i := range r.uses {
		change(&r.uses[i])
	}
	return r
}

func (r reading) flipped() reading {
	return joined(r.mapped(func(u *use) { u.rises, u.falls = u.falls, u.rises }))
}

func (r reading) eitherWay() reading {
	return joined(r.mapped(func(u *use) { *u = use{rises: true, falls: true, filter: u.filter} }))
}

// falling is the uses that can make the value smaller.
func (r reading) falling() reading {
	return reading{uses: slices.DeleteFunc(slices.Clone(r.uses), func(u use) bool { return !u.falls })}
}

func joined(all ...reading) (r reading) {
	for _, other := range all {
		r.uses = append(r.uses, other.uses...)
	}
	return r
}

// read analyses an expression that is evaluated for its value.
func (a *analysis) read(c closure) reading {
	if !c.mentions(a.v) {
		return reading{}
	}
	c = c.follow().withFreshNames()
	if path, ok := a.locate(c); ok {
		return a.readPart(c, path)
	}
	arg := func(i int) reading { return a.read(c.arg(i)) }
	switch c.Op {
	case ir.OpAnd:
		return a.readConjunction(c)
	case ir.OpOr, ir.OpUnion, ir.OpIntersect, ir.OpPowerSet, ir.OpCardinality, ir.OpLen, ir.OpAdd, ir.OpProduct:
		return a.readOperands(c)
	case ir.OpNot:
		return arg(0).flipped()
	case ir.OpImplies, ir.OpSubsetEq, ir.OpLt, ir.OpLe:
		return joined(arg(0).flipped(), arg(1))
	case ir.OpMinus, ir.OpSub, ir.OpGt, ir.OpGe:
		left := arg(0)
		return reading{uses: joined(left, arg(1).flipped()).uses, isMessages: c.Op == ir.OpMinus && left.isMessages, box: left.box}
	case ir.OpMul:
		if slices.ContainsFunc(c.Args, func(e *ir.Expr) bool { return e.Op == ir.OpInt && e.Int >= 0 }) {
			return a.readOperands(c)
		}
	case ir.OpIn:
		return joined(arg(0).eitherWay(), a.narrowedTo(arg(1), c.arg(0)))
	case ir.OpNotIn:
		return joined(arg(0).eitherWay(), a.narrowedTo(arg(1), c.arg(0)).flipped())
	case ir.OpEq, ir.OpNe:
		if other, ok := comparedWithEmpty(c); ok && c.Op == ir.OpNe {
			return joined(a.read(other))
		} else if ok {
			return a.read(other).flipped()
		}
	case ir.OpDomain:
		if path, ok := a.locate(c.arg(0)); ok && len(path) < a.fixed && (a.kind != nil || len(path) == 0) {
			return a.readKeys(path) // the part has the same keys on every node
		}
		return arg(0)
	case ir.OpHead, ir.OpApply:
		if r, ok := a.readItem(c); ok {
			return r
		}
	case ir.OpFilter, ir.OpExists, ir.OpForall, ir.OpMap, ir.OpChoose:
		return a.readQuantifier(c)
	case ir.OpIf:
		return a.readIf(c)
	case ir.OpCall:
		return a.readRecursion(c)
	}
	return a.readOperands(c).eitherWay()
}

func (a *analysis) readPart(c closure, path []closure) reading {
	a.claim(c.Pos, path, false)
	r := a.readKeys(path)
	if a.kind != nil {
		r.isMessages = len(path) == a.depth
		r.box = path
		r.uses = append(r.uses, use{rises: true, falls: !r.isMessages, filter: literal(value.True)})
	}
	return r
}

func (a *analysis) readKeys(path []closure) (r reading) {
	for _, key := range path {
		r = joined(r, a.read(key).eitherWay())
	}
	return r
}

// readOperands joins the readings of all that c is made of.
func (a *analysis) readOperands(c closure) reading {
	var all []reading
	for _, b := range c.Binders {
		if b.Set != nil {
			all = append(all, a.read(closure{b.Set, c.env}))
		}
	}
	if c.Op == ir.OpLambda {
		all = append(all, a.read(closure{c.Def.Body, c.env}))
	}
	for i := range c.Args {
		all = append(all, a.read(c.arg(i)))
	}
	return joined(all...)
}

// readConjunction lets each conjunct rely on those before it.
func (a *analysis) readConjunction(c closure) (r reading) {
	guards := a.guards
	filled := a.filled
	for _, conjunct := range c.conjuncts() {
		r = joined(r, a.read(conjunct))
		a.learn(conjunct)
	}
	a.guards = guards
	a.filled = filled
	return r
}

func (a *analysis) readIf(c closure) reading {
	r := a.read(c.arg(0)).eitherWay()
	a.branch(c.arg(0), true, func() { r = joined(r, a.read(c.arg(1))) })
	a.branch(c.arg(0), false, func() { r = joined(r, a.read(c.arg(2))) })
	return r
}

// readRecursion takes each parameter of a recursive operator to be anything.
func (a *analysis) readRecursion(c closure) reading {
	r := a.readOperands(c)
	if c.Def.Body != nil && !slices.Contains(a.entered, c.Def) {
		a.entered = append(a.entered, c.Def)
		r = joined(r, a.read(c.enterWithout()))
		a.entered = a.entered[:len(a.entered)-1]
	}
	return r.eitherWay()
}

// readItem reads the head of a sequence that is not empty, or the count of a message in a bag.
func (a *analysis) readItem(c closure) (reading, bool) {
	path, ok := a.locate(c.arg(0))
	if !ok || a.kind == nil || len(path) < a.depth {
		return reading{}, false
	}
	if a.kind == counts && c.Op == ir.OpApply {
		return joined(a.readPart(c, path), a.read(c.arg(1)).eitherWay()), true
	}
	isHead := c.Op == ir.OpHead || c.Args[1].Op == ir.OpInt && c.Args[1].Int == 1
	if a.kind == sequence && isHead && a.isFilled(path) {
		a.claim(c.Pos, path, false)
		return reading{}, true
	}
	return reading{}, false
}

func (a *analysis) isFilled(path []closure) bool {
	return slices.ContainsFunc(a.filled, func(other []closure) bool { return a.samePath(path, other) })
}

// filledBox gives the box that is not empty if cond holds.
func (a *analysis) filledBox(cond closure) ([]closure, bool) {
	if a.kind != sequence || !cond.mentions(a.v) {
		return nil, false
	}
	var tested closure
	ok := false
	cond = cond.follow()
	switch cond.Op {
	case ir.OpNot:
		if inner := cond.arg(0).follow(); inner.Op == ir.OpEq {
			tested, ok = comparedWithEmpty(inner)
		}
	case ir.OpNe:
		tested, ok = comparedWithEmpty(cond)
	case ir.OpGt, ir.OpGe:
		least := cond.Args[1]
		tested = cond.arg(0).follow()
		ok = least.Op == ir.OpInt && (least.Int > 0 || least.Int == 0 && cond.Op == ir.OpGt)
	}
	if !ok {
		return nil, false
	} else if tested.Op == ir.OpLen {
		tested = tested.arg(0)
	}
	return a.locate(tested)
}

// comparedWithEmpty gives x, for a comparison of x with {} or <<>>, or of its size x with 0.
func comparedWithEmpty(c closure) (closure, bool) {
	for i := range c.Args {
		empty := c.arg(i).follow()
		other := c.arg(1 - i).follow()
		isSize := other.Op == ir.OpLen || other.Op == ir.OpCardinality
		if (empty.Op == ir.OpSet || empty.Op == ir.OpTuple) && len(empty.Args) == 0 || isSize && empty.Op == ir.OpInt && empty.Int == 0 {
			return other, true
		}
	}
	return c, false
}

func (a *analysis) readQuantifier(c closure) reading {
	condition := c.arg(0)
	if c.Op == ir.OpForall {
		if implication := condition.follow(); implication.Op == ir.OpImplies {
			condition = implication.arg(0)
		}
	}
	narrows := c.Op == ir.OpFilter || c.Op == ir.OpExists || c.Op == ir.OpChoose || condition.Expr != c.Args[0]
	var sets reading
	for _, b := range c.Binders {
		if b.Set == nil {
			continue
		}
		set := a.read(closure{b.Set, c.env})
		if narrows && set.isMessages && !b.Tuple {
			set = a.narrowed(set, b.Names[0], condition)
		}
		sets = reading{uses: joined(sets, set).uses, isMessages: set.isMessages, box: set.box}
	}
	body := a.read(c.arg(0))
	switch c.Op {
	case ir.OpFilter:
		return reading{uses: joined(sets, body).uses, isMessages: sets.isMessages, box: sets.box}
	case ir.OpExists:
		return joined(sets, body)
	case ir.OpForall:
		return joined(sets.flipped(), body)
	case ir.OpMap:
		return joined(sets, body.eitherWay())
	}
	return joined(sets, body).eitherWay()
}

// narrowed leaves out of a set of messages those that a condition on name rejects, whatever the state.
func (a *analysis) narrowed(set reading, name *ir.Bound, condition closure) reading {
	a.known[name] = named(a.message)
	defer delete(a.known, name)
	for _, conjunct := range condition.conjuncts() {
		if term := conjunct.term(a.known); ir.DependsOnlyOn(term, a.message, a.process.Self) {
			set = set.requiring(term)
		} else {
			break // a later conjunct may have no value unless this one holds
		}
	}
	return set
}

// narrowedTo leaves out of a set of messages those that cannot be member.
func (a *analysis) narrowedTo(set reading, member closure) reading {
	member = member.follow()
	if !set.isMessages || member.Op != ir.OpRecord {
		return set
	}
	message := named(a.message)
	for i, name := range member.Names {
		if term := member.arg(i).term(a.known); ir.DependsOnlyOn(term, a.process.Self) {
			field := literal(value.String(name))
			set = set.requiring(operation(ir.OpIn, field, operation(ir.OpDomain, message)))
			set = set.requiring(operation(ir.OpIn, applied(message, field), operation(ir.OpSet, term)))
		}
	}
	return set
}

// requiring narrows the first use of a set of messages, which is the box that they are from.
func (r reading) requiring(condition *ir.Expr) reading {
	if len(r.uses) == 1 {
		return r.mapped(func(u *use) { u.filter = operation(ir.OpAnd, u.filter, condition) })
	}
	return r
}
