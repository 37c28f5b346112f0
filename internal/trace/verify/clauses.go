package verify

import (
	"cmp"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/layout"
)

// This file takes from an invariant the conjuncts that read the variables of one node, for stepwise.go.
//
// Definitions are expanded, and a \A over a few constants becomes one instance for each. Every operand that
// an operator goes through is wrapped in a call of a gauge, which can end the evaluation before that work is done.
// So a clause costs no more than its text and the gauge's allowance, whatever the state holds.

// clause is an instance of a conjunct. If it is false, so is the invariant, whatever the other nodes hold.
type clause struct {
	expr   *ir.Expr
	member int
}

// The bounds on taking an invariant apart.
const (
	maxInstances = 64      // of one conjunct
	maxExpanded  = 1 << 15 // parts of expressions, in all
)

// The gauges. Each seat has its own definitions in their place.
var (
	weighed = &ir.Def{Name: "Weighed"} // is its argument
	spanned = &ir.Def{Name: "Spanned"} // of <<lo, hi>> is hi
)

// term is an expression, and what its parameters and unrolled names stand for.
type term struct {
	*ir.Expr
	names *binding
}

type binding struct {
	name  *ir.Bound
	to    term
	outer *binding
}

func (t term) part(e *ir.Expr) term { return term{e, t.names} }

func (t term) arg(i int) term { return t.part(t.Args[i]) }

func (t term) with(name *ir.Bound, to term) term { return term{t.Expr, &binding{name, to, t.names}} }

func (t term) make(op ir.Op, args ...*ir.Expr) *ir.Expr {
	return &ir.Expr{Op: op, Pos: t.Pos, Args: args}
}

// opened looks through names, LETs and calls.
func (t term) opened() term {
	switch {
	case t.Op == ir.OpLet:
		return t.arg(0).opened()
	case t.Op == ir.OpBound && len(t.Args) == 0:
		for b := t.names; b != nil; b = b.outer {
			if b.name == t.Bound {
				return b.to.opened()
			}
		}
	case t.Op == ir.OpCall && t.Def.Body != nil && !t.Def.Recursive && t.Def.Native == 0:
		body := t.part(t.Def.Body)
		for i, param := range t.Def.Params {
			body = body.with(param, t.arg(i))
		}
		return body.opened()
	}
	return t
}

// isPlain reports whether a binder is `x \in S`.
func isPlain(b ir.Binder) bool { return b.Set != nil && !b.Tuple }

// filtered gives the S and the P(x) of a set {y \in S : P(y)}.
func (t term) filtered(x term) (set, test term, ok bool) {
	if t = t.opened(); t.Op != ir.OpFilter || !isPlain(t.Binders[0]) {
		return t, t, false
	}
	return t.part(t.Binders[0].Set), t.arg(0).with(t.Binders[0].Names[0], x), true
}

// instance is a conjunct for one value of each unrolled name. It must hold if its guards do.
type instance struct {
	term
	guards []term
}

// splitter takes one invariant apart.
type splitter struct {
	*model
	machine *eval.Machine
	fuel    int
	clauses []clause
	isWhole bool
	// holderOf, unless it is nil, lets a clause read several members, and gets the one whose part each variable in it is.
	holderOf  map[*ir.Var]int
	constants map[*ir.Expr]bool // what isConstant has found
}

func (m *model) newSplitter() *splitter {
	return &splitter{model: m, machine: m.program.Machine(), constants: map[*ir.Expr]bool{}}
}

func (s *splitter) isConstant(e *ir.Expr) bool {
	is, isKnown := s.constants[e]
	if !isKnown {
		is = ir.DependsOnlyOn(e)
		s.constants[e] = is
	}
	return is
}

// takeApart gives the clauses of an invariant, and reports whether they say all that it does.
func (s *splitter) takeApart(e *ir.Expr, fuel int) (clauses []clause, isWhole bool) {
	s.fuel, s.clauses, s.isWhole = fuel, nil, true
	s.split([]instance{{term: term{Expr: e}}})
	return s.clauses, s.isWhole
}

// split takes the instances of one piece of text. Those all have the same form, since no constant is looked into.
func (s *splitter) split(all []instance) {
	for i := range all {
		all[i].term = all[i].opened()
	}
	each := func(next func(instance) instance) {
		parts := make([]instance, len(all))
		for i, in := range all {
			parts[i] = next(in)
		}
		s.split(parts)
	}
	s.fuel--
	switch {
	case len(all) == 0:
	case s.fuel < 0:
		s.isWhole = false
	case all[0].Op == ir.OpAnd:
		for i := range all[0].Args {
			each(func(in instance) instance { return instance{in.arg(i), in.guards} })
		}
	case all[0].Op == ir.OpImplies:
		each(func(in instance) instance { return instance{in.arg(1), append(slices.Clip(in.guards), in.arg(0))} })
	default:
		if unrolled, ok := s.unroll(all); ok {
			s.split(unrolled)
		} else {
			s.add(all)
		}
	}
}

// unroll takes the first name off a \A, if that ranges over a few constants, or over those of them that pass a test.
// For memos, a set may be taken away from those.
func (s *splitter) unroll(all []instance) (unrolled []instance, ok bool) {
	for _, in := range all {
		if in.Op != ir.OpForall || !isPlain(in.Binders[0]) {
			return nil, false
		}
		rest := in.arg(0)
		if len(in.Binders) > 1 {
			rest.Expr = new(*in.Expr)
			rest.Binders = in.Binders[1:]
		}
		set := in.part(in.Binders[0].Set)
		var without term
		if whole := set.opened(); whole.Op == ir.OpMinus && s.holderOf != nil {
			set, without = whole.arg(0), whole.arg(1)
		}
		base, _, isFiltered := set.filtered(set)
		elements := s.constantOf(base)
		if elements.Kind() != value.KindSet || len(unrolled)+elements.Len() > maxInstances {
			return nil, false
		}
		for _, element := range elements.Items() {
			x := term{Expr: eval.Literal(element)}
			guards := in.guards
			if without.Expr != nil {
				guards = append(slices.Clip(guards), without.part(without.make(ir.OpNotIn, x.Expr, without.Expr)))
			}
			if isFiltered {
				_, test, _ := set.filtered(x)
				guards = append(slices.Clip(guards), test)
			}
			unrolled = append(unrolled, instance{rest.with(in.Binders[0].Names[0], x), guards})
		}
	}
	return unrolled, true
}

// nth is an element of a constant set.
func nth(set *ir.Expr, i int) *ir.Expr {
	t := term{Expr: set}
	return t.make(ir.OpApply, t.make(ir.OpInOrder, set), &ir.Expr{Op: ir.OpInt, Pos: set.Pos, Int: int64(i + 1)})
}

// constantOf gives None unless a term is a constant.
func (s *splitter) constantOf(t term) value.Value {
	x := s.newExpansion()
	if v := s.constant(x.value(t)); !x.isRefused {
		return v
	}
	return value.None
}

// constant gives None unless e is one.
func (s *splitter) constant(e *ir.Expr) value.Value {
	if !s.isConstant(e) {
		return value.None
	}
	v, err := s.machine.Const(e)
	if err != nil {
		return value.None
	}
	return v
}

// add makes clauses of a conjunct, if each of its instances reads one node.
func (s *splitter) add(all []instance) {
	var clauses []clause
	for _, in := range all {
		x := s.newExpansion()
		e := x.value(in.term)
		for _, guard := range slices.Backward(in.guards) {
			e = in.make(ir.OpImplies, x.value(guard), e)
		}
		if x.isRefused {
			s.isWhole = false
			return
		}
		clauses = append(clauses, clause{e, x.holders[0]})
	}
	s.clauses = append(s.clauses, clauses...)
}

// expansion makes the expression of one clause. What it gives means nothing once it has refused.
type expansion struct {
	*splitter
	holders   []int // the members that hold all that it has read
	isRefused bool
}

func (s *splitter) newExpansion() *expansion {
	x := &expansion{splitter: s}
	for i := range s.members {
		x.holders = append(x.holders, i)
	}
	return x
}

func (x *expansion) refuse(t term) *ir.Expr {
	x.isRefused = true
	return t.make(ir.OpBool)
}

// value expands a term.
func (x *expansion) value(t term) *ir.Expr {
	if x.fuel--; x.fuel < 0 || x.isRefused {
		return x.refuse(t)
	}
	if x.isConstant(t.Expr) {
		return t.Expr
	}
	if t = t.opened(); x.isConstant(t.Expr) {
		return t.Expr
	}
	if t.Op == ir.OpDomain {
		if f := t.arg(0).opened(); f.Op == ir.OpVar && f.Var.PerSelf && f.Var.Process != nil && !x.isOfTwins(f.Var) {
			return x.value(term{Expr: f.Var.Process.IDs})
		}
	}
	if e := x.parted(t); e != nil {
		return e
	}
	switch t.Op {
	case ir.OpVar:
		return x.whole(t)
	case ir.OpApply:
		return x.apply(t)
	case ir.OpIn:
		return x.member(t.arg(0), t.arg(1))
	case ir.OpNotIn:
		return t.make(ir.OpNot, x.member(t.arg(0), t.arg(1)))
	case ir.OpRange:
		lo, hi := x.value(t.arg(0)), x.value(t.arg(1))
		return t.make(ir.OpRange, lo, x.gauged(spanned, t.make(ir.OpTuple, lo, hi)))
	case ir.OpEq, ir.OpNe:
		e := x.operands(t, x.value)
		if x.holderOf == nil && !slices.ContainsFunc(e.Args, x.isConstant) {
			e.Args = []*ir.Expr{x.gauged(weighed, e.Args[0]), x.gauged(weighed, e.Args[1])}
		}
		return e
	case ir.OpBound:
		if len(t.Args) == 0 {
			return t.Expr
		}
	case ir.OpIf, ir.OpCase, ir.OpAnd, ir.OpOr, ir.OpNot, ir.OpImplies, ir.OpEquiv, ir.OpTuple, ir.OpRecord,
		ir.OpAdd, ir.OpSub, ir.OpMul, ir.OpDiv, ir.OpMod, ir.OpPow, ir.OpNeg, ir.OpLt, ir.OpLe, ir.OpGt, ir.OpGe, ir.OpAddFits,
		ir.OpLen, ir.OpHead, ir.OpCardinality, ir.OpLogBase, ir.OpLogLast, ir.OpLogAt:
		return x.operands(t, x.value) // these go through none of their operands
	case ir.OpForall, ir.OpExists, ir.OpChoose, ir.OpFilter, ir.OpMap, ir.OpFunc, ir.OpSet, ir.OpExcept, ir.OpDomain,
		ir.OpSubsetEq, ir.OpUnion, ir.OpIntersect, ir.OpMinus, ir.OpBigUnion, ir.OpAppend, ir.OpConcat, ir.OpTail, ir.OpSubSeq,
		ir.OpIsFiniteSet, ir.OpPair, ir.OpMerge, ir.OpToString, ir.OpIsInt, ir.OpToInt, ir.OpFromInt, ir.OpSize, ir.OpRemove,
		ir.OpRemoveAll, ir.OpFingerprint, ir.OpClusterSlot, ir.OpSlotKey, ir.OpInOrder, ir.OpLogSlice:
		return x.operands(t, x.weighed) // these do no more work than their operands are large
	case ir.OpPack, ir.OpUnpack, ir.OpPackInt, ir.OpUnpackInt, ir.OpSha256:
		if x.holderOf != nil { // they are used on whole tables, which outgrow a clause's allowance
			return x.operands(t, x.value)
		}
	}
	return x.refuse(t)
}

// operands is a term with each operand expanded.
func (x *expansion) operands(t term, expand func(term) *ir.Expr) *ir.Expr {
	e := new(*t.Expr)
	e.Args = slices.Clone(t.Args)
	for i := range e.Args {
		e.Args[i] = expand(t.arg(i))
	}
	e.Binders = slices.Clone(t.Binders)
	for i, b := range e.Binders {
		if b.Set == nil {
			return x.refuse(t)
		}
		e.Binders[i].Set = expand(t.part(b.Set))
	}
	return e
}

func (x *expansion) weighed(t term) *ir.Expr { return x.gauged(weighed, x.value(t)) }

// gauged wraps what is not constant in a gauge. That needs its value, which an infinite set lacks.
func (x *expansion) gauged(gauge *ir.Def, e *ir.Expr) *ir.Expr {
	t := term{Expr: e}
	isFree := x.holderOf != nil || x.isConstant(e) // an invariant of several nodes has no allowance
	switch {
	case isFree && gauge == spanned:
		return e.Args[1]
	case isFree:
		return e
	case mayBeInfinite(e):
		return x.refuse(t)
	}
	call := t.make(ir.OpCall, e)
	call.Def = gauge
	return call
}

// mayBeInfinite reports whether an infinite set may be part of e's value.
func mayBeInfinite(e *ir.Expr) bool {
	switch e.Op {
	case ir.OpIn, ir.OpSubsetEq:
		return false
	case ir.OpNat, ir.OpInts, ir.OpStrings, ir.OpSeqSet:
		return true
	}
	return slices.ContainsFunc(e.Args, mayBeInfinite) || ir.DependsOnlyOn(e) && ir.ReachesOp(e, ir.OpNat, ir.OpInts, ir.OpStrings, ir.OpSeqSet)
}

// member expands a test of membership, which builds no range, domain or filtered set.
func (x *expansion) member(element, set term) *ir.Expr {
	set = set.opened()
	if base, test, ok := set.filtered(element); ok && !ir.DependsOnlyOn(set.Expr) {
		return element.make(ir.OpAnd, x.member(element, base), x.value(test))
	}
	if set.Op == ir.OpRange || set.Op == ir.OpDomain {
		return element.make(ir.OpIn, x.weighed(element), x.operands(set, x.value))
	}
	return element.make(ir.OpIn, x.weighed(element), x.value(set))
}

// apply expands f[key]. If f is a variable that the nodes hold by their ids, the key says which node is read.
func (x *expansion) apply(t term) *ir.Expr {
	f := t.arg(0).opened()
	key := x.weighed(t.arg(1))
	if f.Op == ir.OpFunc && !ir.DependsOnlyOn(f.Expr) {
		return x.refuse(t) // it need have no value at other keys
	}
	if f.Op == ir.OpVar && !x.isRefused {
		if own := x.ownPart(f, key); own != nil {
			return own
		}
	}
	return t.make(ir.OpApply, x.value(f), key)
}

// parted gives nil unless a term is v[k1]...[kn], for a global of which plain processes write their own parts.
// The keys, as far as they are constant, say which node is read.
func (x *expansion) parted(t term) *ir.Expr {
	var lookups []term
	for ; t.Op == ir.OpApply; t = t.arg(0).opened() {
		lookups = slices.Insert(lookups, 0, t)
	}
	if t.Op != ir.OpVar {
		return nil
	}
	v := x.program.Design.Vars[t.Var.Index]
	if v.Parts == nil {
		return nil
	}
	var keys []*ir.Expr
	var path []value.Value
	for i, lookup := range lookups {
		keys = append(keys, x.weighed(lookup.arg(1)))
		if key := x.constant(keys[i]); !key.IsNone() && len(path) == i {
			path = append(path, value.Keep(key))
		}
	}
	e := x.read(t, nil, x.holdersOfPart(v, path)...)
	for i, lookup := range lookups {
		e = lookup.make(ir.OpApply, e, keys[i])
	}
	return e
}

// ownPart gives nil unless a key is the id of a process whose node holds that part of a variable, or never uses it.
func (x *expansion) ownPart(f term, key *ir.Expr) *ir.Expr {
	v := x.program.Design.Vars[f.Var.Index]
	id := x.constant(key)
	if id.IsNone() {
		return nil
	}
	if unused, ok := x.unused[v]; ok {
		if initial, ok := unused.Get(id); ok {
			return eval.Literal(initial)
		}
	}
	for _, i := range x.holdersOf(v) {
		n := &x.members[i]
		for k, p := range n.role.Processes {
			switch {
			case !value.Equal(n.ids[k], id):
			case v.PerSelf && p.Beside == nil && cmp.Or(v.Process, p.Declared()) == p.Declared():
				return x.read(f, p, i)
			case n.role.HoldsPart(v):
				return f.make(ir.OpApply, x.read(f, nil, i), key)
			}
		}
	}
	return nil
}

// whole expands a variable that one node has to itself, or that no node changes.
func (x *expansion) whole(t term) *ir.Expr {
	v := x.program.Design.Vars[t.Var.Index]
	holders := x.holdersOf(v)
	isChanged := slices.ContainsFunc(holders, func(i int) bool {
		return !slices.Contains(x.members[i].role.Globals, layout.Global{Var: v, Sharing: layout.ReadOnly})
	})
	switch {
	case isChanged && len(holders) > 1, isOfEveryProcess(v), x.isOfTwins(v), v == x.program.Design.PC:
		return x.refuse(t)
	case v.PerSelf:
		return t.make(ir.OpPair, x.value(term{Expr: nth(v.Process.IDs, 0)}), x.read(t, v.Process, holders...))
	}
	return x.read(t, v.Process, holders...)
}

// read is a process's part of a variable, or a global, in one of some members.
func (x *expansion) read(t term, p *ir.Process, holders ...int) *ir.Expr {
	if x.holderOf == nil {
		x.holders = slices.DeleteFunc(x.holders, func(i int) bool { return !slices.Contains(holders, i) })
	}
	if len(x.holders) == 0 || len(holders) == 0 {
		return x.refuse(t)
	}
	e := t.make(ir.OpVar)
	e.Var = &ir.Var{Name: t.Var.Name, Short: t.Var.Short, Index: t.Var.Index, Process: p}
	if x.holderOf != nil {
		x.holderOf[e.Var] = slices.Min(holders)
	}
	return e
}

// isOfTwins reports whether v is of a process that has several instances on one node.
func (m *model) isOfTwins(v *ir.Var) bool {
	d := m.program.Design
	return len(d.WithTwins(d.Vars[v.Index].Process)) > 1
}

func (m *model) holdersOf(v *ir.Var) (members []int) {
	for i, n := range m.members {
		if v == m.program.Design.PC || slices.Contains(m.layout.Vars(n.role), v) {
			members = append(members, i)
		}
	}
	return members
}
