package mixed

import (
	"fmt"
	"maps"
	"math/big"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// This file says which edits can change each part of an expression's value.

// marks is some edits, by their numbers, for each way in which they have come to a value.
type marks [5]*big.Int

const (
	asValue = iota
	asCause // by the condition of a statement
	// asChoice has those of either kind that can put another value in this one's place, so that any leaf of it may differ.
	// A stored variable has none: its leaves are accounted for when they are written.
	asChoice
	// asComputed has no edits, but the numbers of this step's computations. What decides whether
	// one of those is used must be seen in its part, since a small model may compute what was there before.
	asComputed
	// asMade has no edits either, but the numbers of the gauges that the value is made of, and fromState.
	asMade
)

// edits gives those that have come in either way.
func (m marks) edits() *big.Int { return union(m[asValue], m[asCause]) }

// influence has the edits that can change each part of a value, with all that is within it.
// A part goes by the keys that lead to it, each with a dot behind it. A key is a field's name, a position or one of these.
type influence map[string]marks

const (
	anyKey     = "*"
	atPosition = "#"        // and a number
	fieldNames = "(fields)" // which of them a record has
)

// mostKeys bounds the depth of a part.
const mostKeys = 7

var noEdits = new(big.Int)

// union gives one of the sets if that has the others. None is ever changed.
func union(sets ...*big.Int) *big.Int {
	all := noEdits
	for _, set := range sets {
		switch {
		case set == nil || set == all || set.Sign() == 0:
		case all == noEdits:
			all = set
		default:
			all = new(big.Int).Or(all, set)
		}
	}
	return all
}

func only(number int) *big.Int { return new(big.Int).SetBit(new(big.Int), number, 1) }

func editsIn(number int) influence {
	return influence{"": {asValue: only(number), asChoice: only(number)}}
}

// add is f and g, with the parts of g renamed. A part without a new name is left out.
func (f influence) add(g influence, rename func(part string) (string, bool)) influence {
	if len(g) == 0 {
		return f
	}
	sum := influence{}
	maps.Copy(sum, f)
	for part, more := range g {
		if part, ok := rename(part); ok {
			own := sum[part]
			for i := range own {
				own[i] = union(own[i], more[i])
			}
			sum[part] = own
		}
	}
	return sum
}

func (f influence) renamed(rename func(part string) (string, bool)) influence {
	return influence(nil).add(f, rename)
}

func (f influence) and(g influence) influence {
	if len(f) == 0 {
		return g
	}
	return f.add(g, func(part string) (string, bool) { return part, true })
}

func (f influence) itself() influence { return f }

func (f influence) whole() influence {
	return f.renamed(func(string) (string, bool) { return "", true }).choosing(marks.edits)
}

// choosing is f with other edits as choices.
func (f influence) choosing(choices func(marks) *big.Int) influence {
	if len(f) == 0 {
		return f
	}
	changed := influence{}
	for part, m := range f {
		m[asChoice] = choices(m)
		changed[part] = m
	}
	return changed
}

func noChoices(marks) *big.Int { return nil }

// outline is the influence on the keys of a value, and so on its length.
func (f influence) outline() influence {
	return f.renamed(func(part string) (string, bool) { return "", part == "" || part == fieldNames+"." }).whole()
}

func (f influence) under(key string) influence {
	return f.renamed(func(part string) (string, bool) {
		keys := strings.SplitAfter(key+"."+part, ".")
		return strings.Join(keys[:min(len(keys), mostKeys)], ""), true
	})
}

func (f influence) at(key string) influence {
	return f.renamed(func(part string) (string, bool) {
		first, inner, _ := strings.Cut(part, ".")
		return inner, part == "" || first == key || first == anyKey || key == anyKey && first != fieldNames || spans(first, key)
	})
}

func (f influence) item() influence       { return f.at(anyKey) }
func (f influence) collected() influence  { return f.under(anyKey) }
func (f influence) shifted() influence    { return f.outline().and(f.within().item().collected()) }
func (f influence) logged() influence     { return f.under("items") }
func (f influence) itemsOfLog() influence { return f.at("items").and(f.at("base")) }

// within leaves out what changes all of the value.
func (f influence) within() influence {
	return f.renamed(func(part string) (string, bool) { return part, part != "" })
}

// decidedBy adds a condition's edits to each part that f computes, and that another value does not compute alike.
func (f influence) decidedBy(condition marks, other influence) influence {
	condition[asComputed], condition[asMade], condition[asChoice] = nil, nil, nil
	if condition.edits() == noEdits {
		return f
	}
	decided := influence{}
	for part, m := range f {
		if own := union(m[asComputed]); own != noEdits && own.Cmp(union(other[part][asComputed])) != 0 {
			decided[part] = condition
		}
	}
	return f.and(decided)
}

// lasting is what a later step has of f. An item of a stored collection no longer counts as made of any gauge.
func (f influence) lasting(isItem bool) influence {
	kept := influence{}
	for part, m := range f {
		if isItem {
			m[asMade] = nil
		}
		if m[asComputed] = nil; union(m[:]...) != noEdits {
			kept[part] = m
		}
	}
	return kept
}

// cause is what a condition with this influence does to the statements under it.
func (f influence) cause() *big.Int { return f.whole()[""].edits() }

// flowing gives the edits whose values go into any part.
func (f influence) flowing() *big.Int {
	all := noEdits
	for _, m := range f {
		all = union(all, m[asValue])
	}
	return all
}

// choices gives the edits that pick any part.
func (f influence) choices() *big.Int {
	all := noEdits
	for _, m := range f {
		all = union(all, m[asChoice])
	}
	return all
}

func (f influence) size() (size int) {
	for _, m := range f {
		for _, set := range m {
			for _, word := range union(set).Bits() {
				size += bits.OnesCount(uint(word))
			}
		}
	}
	return size
}

func keyOf(e *ir.Expr) string {
	switch e.Op {
	case ir.OpString:
		return strings.ReplaceAll(e.Str, ".", " ")
	case ir.OpInt:
		return atPosition + strconv.FormatInt(e.Int, 10)
	}
	return anyKey
}

// partOf is keyOf for a value.
func partOf(key value.Value) string {
	switch key.Kind() {
	case value.KindString:
		return keyOf(&ir.Expr{Op: ir.OpString, Str: key.Text()})
	case value.KindInt:
		return keyOf(&ir.Expr{Op: ir.OpInt, Int: key.Int()})
	}
	return anyKey
}

type carrier func(influence) influence

func chained(carriers ...carrier) carrier {
	return func(f influence) influence {
		for _, next := range carriers {
			f = next(f)
		}
		return f
	}
}

// carriers says what some operators make of the parts of their first operands. Any other operand can change all of the value.
var carriers = map[ir.Op][]carrier{
	ir.OpLet: {influence.itself}, ir.OpMap: {influence.collected}, ir.OpFunc: {influence.collected},
	ir.OpUnion: {influence.itself, influence.itself}, ir.OpMinus: {influence.itself}, ir.OpBigUnion: {influence.item},
	ir.OpMerge: {influence.itself, influence.itself}, ir.OpRemove: {influence.itself}, ir.OpRemoveAll: {influence.itself},
	ir.OpAppend: {influence.shifted, influence.collected}, ir.OpConcat: {influence.shifted, influence.shifted},
	ir.OpTail: {influence.shifted}, ir.OpSubSeq: {influence.shifted}, ir.OpInOrder: {influence.itself},
	// These are one to one, so a converted value differs just where a copy would.
	ir.OpFromInt: {influence.itself}, ir.OpToInt: {influence.itself},
	ir.OpHead: {func(f influence) influence { return f.at(atPosition + "1") }},
	ir.OpLen:  {influence.outline}, ir.OpDomain: {influence.outline},
	ir.OpLogAppend: {influence.itself, chained(influence.collected, influence.logged)},
	ir.OpLogConcat: {influence.itself, chained(influence.shifted, influence.logged)},
	ir.OpLogDrop:   {influence.itself}, ir.OpLogTruncate: {influence.itself},
	ir.OpLogAt: {chained(influence.itemsOfLog, influence.item)}, ir.OpLogSlice: {influence.itemsOfLog},
	ir.OpLogLast: {chained(influence.itemsOfLog, influence.outline)},
	ir.OpLogBase: {func(f influence) influence { return f.at("base") }},
}

// placed is the influence on a value that has f at a path, whose keys have some influences.
func (f influence) placed(path []*ir.Expr, keys []influence) influence {
	for i, key := range slices.Backward(path) {
		f = f.under(keyOf(key)).and(keys[i].whole())
	}
	return f
}

// of gives the influence on an expression's value.
func (t *tracer) of(e *ir.Expr) influence {
	switch {
	case e == nil:
		return nil
	case e.Op == ir.OpVar && e.Var.PerSelf:
		return t.valueOf(e.Var).collected()
	case e.Op == ir.OpVar || e.Op == ir.OpOwn:
		return t.valueOf(e.Var)
	case e.Op == ir.OpCall || e.Op == ir.OpLambda:
		return t.call(e)
	case e.Op == ir.OpBound && len(e.Args) == 0:
		return t.names[e.Bound]
	}
	f := t.onBinders(e)
	deciding := f.outline().cause()
	given := t.onOperands(e)
	t.meet(e, given)
	switch {
	case isConditional(e):
		return t.chosen(e, given)
	case e.Op == ir.OpApply:
		return t.scaled(given[0].at(keyOf(e.Args[1])).and(given[1].whole()).and(t.gaugeOf(e, given)), given[1].cause())
	case (e.Op == ir.OpEq || e.Op == ir.OpNe) && slices.ContainsFunc(e.Args, isEmpty):
		return given[0].and(given[1]).outline()
	case e.Op == ir.OpPair:
		return given[1].placed(e.Args[:1], given)
	case e.Op == ir.OpExcept:
		return given[0].and(given[1].placed(e.Args[2:], given[2:]))
	case e.Op == ir.OpBound:
		f = t.names[e.Bound]
		if pass := t.passed[e.Bound]; pass != nil {
			pass(given)
		}
	case slices.Contains(computing, e.Op):
		f = t.computed(e)
	}
	for i, operand := range given {
		switch {
		case e.Op == ir.OpRecord || e.Op == ir.OpTuple:
			f = f.and(operand.under(keyOfPart(e, i)))
		case e.Op == ir.OpSet:
			f = f.and(operand.collected())
		case i < len(carriers[e.Op]):
			f = f.and(carriers[e.Op][i](operand))
		default:
			f = f.and(operand.whole())
			if !isSum(e) {
				deciding = union(deciding, operand.cause())
			}
		}
	}
	return t.scaled(f.and(t.gaugeOf(e, given)), deciding)
}

func isSum(e *ir.Expr) bool { return e.Op == ir.OpAdd || e.Op == ir.OpSub }

func isEmpty(e *ir.Expr) bool { return (e.Op == ir.OpTuple || e.Op == ir.OpSet) && len(e.Args) == 0 }

// onBinders gives the names of e's binders their influences, and returns what the sets do to e's value.
func (t *tracer) onBinders(e *ir.Expr) (f influence) {
	for _, b := range e.Binders {
		set := t.of(b.Set)
		for i, name := range b.Names {
			t.names[name] = set.item()
			if b.Set != nil && b.Set.Op == ir.OpRange {
				t.names[name] = set.item().index()
			}
			if b.Tuple {
				t.names[name] = set.item().at(fmt.Sprint(atPosition, i+1))
			}
		}
		switch e.Op {
		case ir.OpFilter:
			f = f.and(set)
		case ir.OpChoose:
			f = f.and(set.item())
		case ir.OpFunc:
			f = f.and(set.whole())
		default:
			f = f.and(set.outline())
		}
	}
	return f
}

func (t *tracer) onOperands(e *ir.Expr) (given []influence) {
	for i, arg := range e.Args {
		if e.Op == ir.OpExcept && i == 1 {
			t.names[e.Bound] = given[0]
			for _, key := range e.Args[2:] {
				t.names[e.Bound] = t.names[e.Bound].at(keyOf(key))
			}
		}
		given = append(given, t.of(arg))
	}
	return given
}

func (t *tracer) computed(e *ir.Expr) influence {
	if _, isMet := t.computations[e]; !isMet {
		t.computations[e] = len(t.computations)
	}
	return influence{"": {asComputed: only(t.computations[e])}}
}

// chosen gives the influence on a conditional, from those on its operands.
func (t *tracer) chosen(e *ir.Expr, given []influence) influence {
	if isConversion, ok := t.reshapes[e.Args[0].Def]; ok {
		fields := given[1].and(given[2])
		if isConversion {
			return fields
		}
		return fields.and(given[0].under(fieldNames))
	}
	var conditions influence
	var arms []influence
	for i, operand := range given {
		if i%2 == 0 && i+1 < len(given) {
			conditions = conditions.and(operand.whole())
		} else {
			arms = append(arms, operand)
		}
	}
	f := conditions.choosing(noChoices).and(t.computed(e)).and(choiceAmong(e, conditions.cause()))
	for i, arm := range arms {
		f = f.and(arm.decidedBy(conditions[""], arms[(i+1)%len(arms)]))
	}
	return t.scaled(f, conditions.cause())
}

// choiceAmong says in which parts some edits pick among the arms of a conditional. If those are all records
// or tuples of one shape, it leaves out the parts that are spelt the same.
func choiceAmong(e *ir.Expr, edits *big.Int) influence {
	if edits.Sign() == 0 {
		return nil
	}
	var arms []*ir.Expr
	for i, arg := range e.Args {
		if i%2 == 1 || i == len(e.Args)-1 {
			arms = append(arms, arg)
		}
	}
	first, all := arms[0], influence{"": {asChoice: edits}}
	if first.Op != ir.OpRecord && first.Op != ir.OpTuple || slices.ContainsFunc(arms, func(arm *ir.Expr) bool {
		return arm.Op != first.Op || len(arm.Args) != len(first.Args) || !slices.Equal(arm.Names, first.Names)
	}) {
		return all
	}
	var f influence
	for i, part := range first.Args {
		if slices.ContainsFunc(arms, func(arm *ir.Expr) bool { return !isSameCopy(arm.Args[i], part) }) {
			f = f.and(all.under(keyOfPart(first, i)))
		}
	}
	return f
}

// isSameCopy reports whether two expressions are one literal, name or variable, or the same item of one.
func isSameCopy(a, b *ir.Expr) bool {
	copying := []ir.Op{ir.OpBool, ir.OpInt, ir.OpString, ir.OpVar, ir.OpOwn, ir.OpBound, ir.OpApply}
	return slices.Contains(copying, a.Op) && a.Op == b.Op && a.Int == b.Int && a.Str == b.Str && a.Var == b.Var && a.Bound == b.Bound &&
		slices.EqualFunc(a.Args, b.Args, isSameCopy)
}

// call gives the influence on a call. All that a recursive operator or a passed one mentions can change all of its value.
func (t *tracer) call(e *ir.Expr) influence {
	d := e.Def
	if number, ok := t.asks[d]; ok {
		return editsIn(number)
	}
	given := t.onOperands(e)
	for i, arg := range e.Args {
		if param := d.Params[i]; param.Arity > 0 && !t.isOpen[d] {
			t.passed[param] = t.operator(arg)
		}
	}
	if !d.Recursive && e.Op == ir.OpCall {
		return t.onBody(e, t.route, given)
	}
	f := t.mentionedBy(e)
	for _, operand := range given {
		f = f.and(operand.whole())
	}
	switch {
	case t.isOpen[d]:
		for i, operand := range given {
			t.names[d.Params[i]] = t.names[d.Params[i]].and(operand)
		}
	case e.Op == ir.OpLambda:
		f = f.and(t.onBody(e, t.route, slices.Repeat([]influence{ofState}, len(d.Params))).made())
	default:
		t.isOpen[d] = true
		for range mostRounds {
			f = f.and(t.onBody(e, t.route, given).made())
			for i, param := range d.Params {
				given[i] = t.names[param]
			}
		}
		delete(t.isOpen, d)
	}
	return f.and(t.computed(e))
}

// onBody follows what e calls or passes, with some influences on its parameters. calls is the way to e.
func (t *tracer) onBody(e *ir.Expr, calls route, given []influence) influence {
	defer t.enter(e, calls, given)()
	return t.of(e.Def.Body)
}

// enter goes into the body of what e calls or passes, until the result is called.
func (t *tracer) enter(e *ir.Expr, calls route, given []influence) (leave func()) {
	for i, param := range e.Def.Params {
		t.names[param] = given[i]
	}
	outer, isInLibrary := t.route, t.isInLibrary
	t.isInLibrary = isInLibrary || e.Def.Native != 0
	t.route = t.goInto(calls, keyAt(calls, e))
	return func() { t.route, t.isInLibrary = outer, isInLibrary }
}

// operator follows an operator that is passed, for the stations in it.
func (t *tracer) operator(e *ir.Expr) func(given []influence) {
	if e.Op != ir.OpLambda {
		return t.passed[e.Bound]
	}
	calls := t.route
	return func(given []influence) {
		if !t.isOpen[e.Def] {
			t.isOpen[e.Def] = true
			t.onBody(e, calls, given)
			delete(t.isOpen, e.Def)
		}
	}
}

// mentionedBy gives the influence on all that the operator of e takes from outside.
func (t *tracer) mentionedBy(e *ir.Expr) (f influence) {
	var inner []*ir.Bound
	ir.Reach(func(e *ir.Expr) {
		for _, b := range e.Binders {
			inner = append(inner, b.Names...)
		}
		if e.Def != nil {
			inner = append(inner, e.Def.Params...)
		}
		if number, ok := t.asks[e.Def]; ok && !t.reshapes[e.Def] {
			f = f.and(editsIn(number))
		} else if e.Op == ir.OpVar || e.Op == ir.OpOwn {
			f = f.and(t.of(e).whole())
		} else if e.Op == ir.OpBound && !slices.Contains(inner, e.Bound) {
			f = f.and(t.names[e.Bound].whole())
		}
	}, &ir.Expr{Op: e.Op, Def: e.Def})
	return f
}
