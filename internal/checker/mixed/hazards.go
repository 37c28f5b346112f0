package mixed

import (
	"maps"
	"math"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// Two spellings with one value need not both have it: a sum may overflow, or a division may come before its guard.
// No search shows that beyond its model's values. So this file lists the ways in which each spelling can fail,
// and shows that the old one fails wherever the new one does.

// hazard is an operation that fails if all of some conditions hold. The first is its own, and the others lead to it.
type hazard struct {
	op         ir.Op
	pos        diag.Pos
	conditions []*form
}

// hazards has each by a digest of its conditions.
type hazards map[uint64]hazard

// deferred is a name's value, with the hazards that are run only where the name is used.
type deferred struct {
	value   *form
	hazards hazards
}

func deferring(f *form, later hazards) *form {
	if len(later) == 0 {
		return f
	}
	named := *f
	named.deferred = &deferred{f, later}
	return &named
}

// use gives the value of a name, and runs its hazards.
func (p *prover) use(named *form) *form {
	if named.deferred == nil {
		return named
	}
	p.incur(named.deferred.hazards)
	return named.deferred.value
}

// hazardsOf gives the hazards of some work, and does not run them. It gives none unless hazards are being listed.
func (p *prover) hazardsOf(work func()) hazards {
	outer := p.hazards
	if outer != nil {
		p.hazards = hazards{}
		defer func() { p.hazards = outer }()
	}
	work()
	return p.hazards
}

// named is the value of e, for a name.
func (p *prover) named(e *ir.Expr) (f *form) {
	later := p.hazardsOf(func() { f = p.form(e) })
	return deferring(f, later)
}

// under does some work that is reached only if a condition holds.
func (p *prover) under(holds *form, work func()) { p.incur(p.hazardsOf(work), holds) }

// incur runs some hazards, under more conditions.
func (p *prover) incur(more hazards, guards ...*form) {
	if p.hazards == nil || slices.ContainsFunc(guards, func(f *form) bool { return f.value == value.Bool(false) }) {
		return
	}
	for _, h := range more {
		h.conditions = slices.Clone(h.conditions)
		for _, guard := range guards {
			all := guard.conjuncts
			if all == nil && guard.value != value.True {
				all = []*form{guard}
			}
			for _, f := range all {
				if !h.has(f) {
					h.conditions = append(h.conditions, f)
				}
			}
		}
		p.hazards[hashOf("", slices.Sorted(slices.Values(digestsOf(h.conditions)))...)] = h
	}
}

func (h hazard) has(condition *form) bool {
	return slices.ContainsFunc(h.conditions, func(f *form) bool { return f.digest == condition.digest })
}

func (p *prover) failsIf(op ir.Op, pos diag.Pos, condition *form) {
	if condition.value != value.Bool(false) {
		p.incur(hazards{0: {op, pos, []*form{condition}}})
	}
}

// arguments gives the forms of e's operands, and runs their hazards where e evaluates them. sets are those of its binders.
func (p *prover) arguments(e *ir.Expr, sets []*form) (args []*form) {
	if p.hazards == nil {
		return p.forms(e.Args)
	}
	var guards []*form
	for i, arg := range e.Args {
		var f *form
		own := p.hazardsOf(func() { f = p.form(arg) })
		switch {
		case e.Op == ir.OpCall || e.Op == ir.OpBound:
			f = deferring(f, own)
		case e.Op == ir.OpExists: // which goes on for as long as a denial holds for all
			p.incur(own, unknown("among", append(digestsOf(sets), f.not().digest)...))
		case e.Binders != nil:
			p.incur(own, unknown("among", append(digestsOf(sets), f.digest)...))
		case isConditional(e) && i%2 == 1:
			p.incur(own, append(slices.Clip(guards), args[i-1])...)
			guards = append(guards, args[i-1].not())
		default:
			p.incur(own, guards...)
		}
		if args = append(args, f); e.Op == ir.OpAnd || e.Op == ir.OpImplies {
			guards = append(guards, f)
		} else if e.Op == ir.OpOr {
			guards = append(guards, f.not())
		}
	}
	return args
}

// total are the operators that have a value for all operands of their types. A CASE that has none differs in its form.
var total = []ir.Op{
	ir.OpModelValue, ir.OpIf, ir.OpCase, ir.OpForall, ir.OpExists, ir.OpSet, ir.OpFilter, ir.OpMap, ir.OpTuple, ir.OpRecord, ir.OpFunc,
	ir.OpAnd, ir.OpOr, ir.OpNot, ir.OpImplies, ir.OpEquiv, ir.OpEq, ir.OpNe, ir.OpIn, ir.OpNotIn, ir.OpSubsetEq,
	ir.OpUnion, ir.OpIntersect, ir.OpMinus, ir.OpBigUnion, ir.OpDomain, ir.OpLt, ir.OpLe, ir.OpGt, ir.OpGe, ir.OpRange,
	ir.OpLen, ir.OpAppend, ir.OpConcat, ir.OpSelectSeq, ir.OpCardinality, ir.OpPair, ir.OpMerge,
	ir.OpIsInt, ir.OpFromInt, ir.OpAddFits, ir.OpSize, ir.OpRemove, ir.OpRemoveAll, ir.OpLogBase, ir.OpLogLast, ir.OpLogAppend, ir.OpLogConcat,
}

// operate runs the hazard of e's own operator, which makes result of args.
func (p *prover) operate(e *ir.Expr, args []*form, result *form) *form {
	if p.hazards == nil || len(args) == 0 || slices.Contains(total, e.Op) {
		return result
	}
	switch e.Op {
	case ir.OpAdd, ir.OpSub, ir.OpNeg, ir.OpMul:
		if !slices.Contains(digestsOf(args), result.digest) {
			p.failsIf(ir.OpAdd, e.Pos, overflows(result))
		}
	case ir.OpDiv:
		p.failsIf(e.Op, e.Pos, equality(args[1], known(value.Int(0))))
		p.failsIf(e.Op, e.Pos, conjunction(equality(args[1], known(value.Int(-1))), event("is the least", args[0])))
	case ir.OpMod:
		p.failsIf(e.Op, e.Pos, atMost(args[1], known(value.Int(0))))
	case ir.OpApply:
		p.follow(e.Pos, args[0], args[1:])
	case ir.OpHead:
		p.follow(e.Pos, args[0], []*form{known(value.Int(1))})
	default:
		p.failsIf(e.Op, e.Pos, isUndefined(result))
	}
	return result
}

// follow runs the hazards of a path into f.
func (p *prover) follow(pos diag.Pos, f *form, path []*form) {
	for _, key := range path {
		if p.hazards != nil && (key.value.Kind() != value.KindString || !p.words.isAlwaysThere(key.value.Text())) {
			p.failsIf(ir.OpApply, pos, lacks(f, key))
		}
		f = selected(f, key)
	}
}

func lacks(f, key *form) *form {
	switch isField := key.value.Kind() == value.KindString; {
	case f.op == ir.OpExcept:
		return lacks(f.parts[0], key)
	case f.op == ir.OpRecord && isField && slices.Contains(f.names, key.value.Text()), !selected(f, key).value.IsNone():
		return known(value.Bool(false))
	}
	return unknown("lacks", f.digest, key.digest).from(func(parts ...*form) *form { return lacks(parts[0], parts[1]) }, f, key)
}

func isUndefined(f *form) *form {
	if !f.value.IsNone() {
		return known(value.Bool(false))
	}
	return unknown("undefined", f.digest).from(func(parts ...*form) *form { return isUndefined(parts[0]) }, f)
}

// mostCount is more than any length or size in a node's memory.
const mostCount = 1 << 48

// overflows is false of a sum of a few counts and small numbers.
func overflows(sum *form) *form {
	most := map[uint64]float64{0: 1}
	for _, part := range partsOf(sum) {
		if part.isCount {
			most[part.digest] = mostCount
		}
	}
	var bound float64
	for unknowns, factor := range sum.polynomial() {
		if most[unknowns] == 0 {
			bound = math.Inf(1)
		}
		bound += math.Abs(float64(factor)) * most[unknowns]
	}
	if bound < mostInSum || !sum.value.IsNone() {
		return known(value.Bool(false))
	}
	return unknown("overflows", sum.digest).from(func(parts ...*form) *form { return overflows(parts[0]) }, sum)
}

// mostCandidates bounds the old hazards that are tried for a new one.
const mostCandidates = 8

// covers reports whether one of the old hazards fails wherever h does.
func (old hazards) covers(h hazard, now hazards) bool {
	var alike, others []*form
	for _, digest := range slices.Sorted(maps.Keys(old)) {
		candidate := old[digest]
		_, isKept := now[digest]
		switch {
		case !slices.ContainsFunc(candidate.conditions, func(f *form) bool { return !h.has(f) }):
			return true
		case h.has(candidate.conditions[0]):
			alike = append(alike, conjunction(candidate.conditions...).not())
		case candidate.op == h.op && !isKept:
			others = append(others, conjunction(candidate.conditions...).not())
		}
	}
	candidates := slices.Concat(alike, others)
	return same(conjunction(slices.Concat(h.conditions, candidates[:min(len(candidates), mostCandidates)])...), known(value.Bool(false)))
}

// listHazards gives those of one side's code.
func (p *prover) listHazards(side int, run func(side int)) hazards {
	p.hazards, p.side = hazards{}, side
	defer func() { p.hazards = nil }()
	run(side)
	return p.hazards
}

// vouch notes where new code that agrees with the old can fail, and the old is not shown to. It does so only for the deployed versions.
func (m *merger) vouch(text func(side int) uint64, run func(side int)) {
	if m.newHazards == nil {
		return
	}
	old, now := m.listHazards(0, run), m.listHazards(1, run)
	for digest, h := range now {
		if _, isOld := old[digest]; !isOld && !old.covers(h, now) {
			at := use{}.at(h.pos)
			m.newHazards[shortID(hashOf(m.deployed[1].line(at), text(0), text(1)))] = at
		}
	}
}

// isRespelt is agree, for code that is then taken to be the same.
func (m *merger) isRespelt(old, now *ir.Expr) bool {
	if !m.agree(old, now) {
		return false
	}
	both := pair[*ir.Expr]{old, now}
	m.vouch(func(side int) uint64 { return m.wordsOf(both[side]) }, func(side int) { m.form(both[side]) })
	return true
}

// areRespelt is the same for statements.
func (m *merger) areRespelt(old, now []ir.Stmt) bool {
	if !m.blocksAgree(old, now) {
		return false
	}
	both := pair[[]ir.Stmt]{old, now}
	m.vouch(func(side int) uint64 { return m.textsOf(side, both[side]) }, func(side int) { m.try(both[side]) })
	return true
}

// nameFor is a value that both versions' names have, with the hazards of one side's spelling.
func (m *merger) nameFor(f *form, side int, spelt *ir.Expr) *form {
	if m.newHazards == nil {
		return f
	}
	return deferring(f, m.listHazards(side, func(int) { m.form(spelt) }))
}
