package mixed

import (
	"fmt"
	"maps"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/fault"
)

// A search judges a change only if it comes to a state in which the change matters. So the two versions are merged
// into one program, in which each edit can be undone by itself. What the prover shows to be the same is no edit.
// This file merges expressions, align.go statements, and witness.go runs the result in the states of a search.

// merger makes the merged program.
type merger struct {
	*prover
	old    *transplant
	design *ir.Design // which has only the nodes' processes
	edits  []edit
	texts  map[edit]pair[uint64]    // digests of what the versions say there
	within map[edit]map[uint64]bool // the same for each piece of the edit for some strings
	way    edit                     // the calls that lead to the code that is being merged
	asks   map[*ir.Def]int          // the questions whether an edit is undone, with its number
	// reshapes has those that give a record other fields, and says whether a migration does just that to the data.
	reshapes map[*ir.Def]bool
	strays   []stray
	// newHazards has, by its id, each place at which code that agrees with the old can fail. It is nil for a model.
	newHazards map[string]use
	// ofConstants has the numbers of the edits that are only a constant with another value.
	ofConstants map[int]bool
	starts      []start
	merging     map[*ir.Def]*ir.Def   // the copies of the definitions that are being merged
	copies      map[*ir.Def][]*ir.Def // of the definitions of each LET that is being merged
	fresh       uint64

	// isUndone is asked by the merged program, with the number of an edit.
	isUndone func(number int) bool
	clock    *ir.Var // which those questions read, so that they are no constants
}

// start is an edit of a variable's initial value.
type start struct {
	number   int
	variable pair[*ir.Var]
}

// merge merges two versions as they are deployed, or as a model has them.
func (cs *changes) merge(codes pair[*nodeCode]) *merger {
	n := namingOf(codes)
	m := &merger{design: new(*codes[1].Design), merging: map[*ir.Def]*ir.Def{}, ofConstants: map[int]bool{}}
	m.texts, m.asks, m.copies = map[edit]pair[uint64]{}, map[*ir.Def]int{}, map[*ir.Def][]*ir.Def{}
	m.within, m.reshapes = map[edit]map[uint64]bool{}, map[*ir.Def]bool{}
	m.prover = &prover{
		naming: n, deployed: cs.scales.deployed, levels: cs.levels(), words: cs.words, world: unknown("world"),
		bound: map[*ir.Bound]*form{}, store: map[string]*form{}, open: map[*ir.Def]uint64{}, calls: map[callKey]*form{},
	}
	if codes == m.deployed {
		m.newHazards = map[string]use{}
	}
	m.clock = &ir.Var{Name: "undone edits", Index: len(m.design.Vars)}
	m.design.Vars = append(slices.Clip(m.design.Vars), m.clock)
	m.old = &transplant{naming: n, into: m.design, names: map[*ir.Bound]*ir.Bound{}, made: map[*ir.Def]*ir.Def{}}
	m.old.isCopy = map[*ir.Expr]bool{}
	m.design.Processes = nil
	for _, steps := range n.steps {
		clear(m.store)
		var before []ir.Stmt
		if old := steps[0]; old != nil {
			m.share(old.Process.Self, steps[1].Process.Self)
			before = n.essence(old.Body, old.Label)
		}
		step := new(*steps[1])
		step.Body = m.block(before, n.essence(step.Body, step.Label))
		ir.NumberSites(step)
		m.add(step)
	}
	m.findStarts(codes)
	m.pairStrays(codes)
	return m
}

// add puts a merged step into a copy of its process.
func (m *merger) add(step *ir.Step) {
	if step.Label == step.Process.Steps[0].Label {
		p := new(*step.Process)
		p.Steps = nil
		m.design.Processes = append(m.design.Processes, p)
	}
	step.Process = m.design.Processes[len(m.design.Processes)-1]
	step.Process.Steps = append(step.Process.Steps, step)
}

// levels names the changed constants that only count the levels of features.
func (cs *changes) levels() map[string]bool {
	names := map[string]bool{}
	now := cs.scales.deployed[1]
	for _, c := range cs.all {
		if _, isCount := now.counts[now.constant(c.names[1])]; isCount {
			names[c.names[1]] = true
		}
	}
	return names
}

func (m *merger) findStarts(codes pair[*nodeCode]) {
	for _, old := range codes[0].Vars {
		i := slices.IndexFunc(codes[1].Vars, func(v *ir.Var) bool { return m.nameOf(v) == m.nameOf(old) })
		if i < 0 || old == codes[0].PC || !m.relevant[m.nameOf(old)] {
			continue
		}
		both := pair[*ir.Var]{old, codes[1].Vars[i]}
		var forms pair[*form]
		var texts pair[uint64]
		for side, v := range both {
			clear(m.store)
			forms[side] = m.startOf(side, v)
			texts[side] = m.meaningOf(side, initial(v))
		}
		if !same(forms[0], forms[1]) {
			e := m.editAt(pair[diag.Pos]{old.Pos, both[1].Pos}, texts[0], texts[1])
			m.starts = append(m.starts, start{m.number(e), both})
		}
	}
	clear(m.store)
}

// startOf is the form of v's initial value, in which the variables that it reads have theirs.
func (m *merger) startOf(side int, v *ir.Var) *form {
	for _, read := range ir.Mentions(initial(v)) {
		name := m.nameOf(read)
		if m.store[name] != nil {
			continue
		}
		m.store[name] = m.startOf(side, read)
		if read.InitIn {
			m.store[name] = event("member for "+name, m.store[name])
		}
	}
	return m.formIn(side, initial(v))
}

// isStoredAtOnce reports whether a changed initial value is a change of stored data, and not only a setting in a variable.
func (m *merger) isStoredAtOnce(s start) bool {
	now, isAssigned := s.variable[1], false
	for _, step := range m.steps {
		ir.WalkModels(step[1].Body, func(s ir.Stmt) {
			a, ok := s.(*ir.Assign)
			isAssigned = isAssigned || ok && a.Var == now
		})
	}
	return now.InitIn || isAssigned && m.shown[m.nameOf(now)]
}

// meaningOf is a digest of e's text, and of its value if it is a constant.
func (m *merger) meaningOf(side int, e *ir.Expr) uint64 {
	return hashOf("", m.wordsOf(e), m.formIn(side, e).value.Digest())
}

// editAt is the edit at two places, as the present calls use it. old and now are digests of what the versions say there.
func (m *merger) editAt(at pair[diag.Pos], old, now uint64) (e edit) {
	for side := range e {
		if at[side].Line > 0 {
			e[side] = m.way[side].at(at[side])
		}
	}
	m.texts[e] = pair[uint64]{old, now}
	return e
}

// initial is one process's initial value of v.
func initial(v *ir.Var) *ir.Expr {
	if v.Own != nil {
		return v.Own
	}
	return v.Init
}

func (m *merger) number(e edit) int {
	if !slices.Contains(m.edits, e) {
		m.edits = append(m.edits, e)
	}
	return slices.Index(m.edits, e)
}

// undone is the condition that an edit is undone.
func (m *merger) undone(e edit) *ir.Expr {
	ask := func(v value.Value) value.Value { return value.Bool(m.isUndone(int(v.Items()[0].Int()))) }
	number := &ir.Expr{Op: ir.OpInt, Int: int64(m.number(e))}
	question := fault.Native("Undone", ask, operation(ir.OpTuple, number, &ir.Expr{Op: ir.OpVar, Var: m.clock}))
	m.asks[question.Def] = m.number(e)
	return question
}

// editOf is e, unless the code agrees on all but values that have a string which one version cannot hold. All such code
// is one edit: no node of that version is ever in its place, and the search refuses a message that would put it there.
func (m *merger) editOf(e edit, agrees func() bool) edit {
	calls := m.calls
	m.calls, m.absent = map[callKey]*form{}, map[string]bool{}
	defer func() { m.calls, m.absent = calls, nil }()
	if !agrees() || len(m.absent) == 0 {
		return e
	}
	words := use{Pos: diag.Pos{File: fmt.Sprintf("%q", slices.Sorted(maps.Keys(m.absent)))}}
	all := edit{words, words}
	m.within[all] = with(m.within[all], hashOf("", m.texts[e][0])+hashOf("", m.texts[e][1]), true)
	return all
}

// armOf is the edit that gives a conditional an arm on one side.
func (m *merger) armOf(side int, at diag.Pos, holds *ir.Expr, does uint64) edit {
	e := m.loneEdit(side, at, hashOf("", m.wordsOf(holds), does))
	return m.editOf(e, func() bool { return same(m.formIn(side, holds), known(value.Bool(false))) })
}

// loneEdit is the edit for code that only one side has.
func (m *merger) loneEdit(side int, at diag.Pos, text uint64) edit {
	var places pair[diag.Pos]
	var texts pair[uint64]
	places[side], texts[side] = at, text
	return m.editAt(places, texts[0], texts[1])
}

// editFor is the edit that puts one expression in the place of another.
func (m *merger) editFor(old, now *ir.Expr) edit {
	e := m.editAt(pair[diag.Pos]{old.Pos, now.Pos}, m.meaningOf(0, old), m.meaningOf(1, now))
	return m.editOf(e, func() bool { return m.isRespelt(old, now) })
}

// alone merges code that an edit has added. What is only for a new string takes the place of nothing.
func alone[T any](m *merger, e edit, merge func() T) T {
	strays := m.strays
	merged := merge()
	if e.isForStrings() {
		m.strays = strays
	}
	return merged
}

// replaced is one edit: an expression in the place of another.
func (m *merger) replaced(old, now *ir.Expr) *ir.Expr {
	e := m.editFor(old, now)
	if now.Op != ir.OpCall || m.constant(1, now.Def) == nil {
		now = alone(m, e, func() *ir.Expr { return m.expr(nil, now) })
	} else if old.Pos.Line > 0 && old.Def == m.defs[now.Def] {
		m.ofConstants[m.number(e)] = true
	}
	return operation(ir.OpIf, m.undone(e), m.old.expr(old), now)
}

func operation(op ir.Op, args ...*ir.Expr) *ir.Expr {
	return &ir.Expr{Op: op, Pos: args[0].Pos, Args: args}
}

// share makes two names stand for one value, of which nothing is known. The old one may be nil.
func (m *merger) share(old, now *ir.Bound) {
	m.fresh++
	m.bound[now] = unknown("shared", m.fresh)
	if old != nil {
		m.bound[old] = m.bound[now]
		m.old.names[old] = now
	}
}

func (m *merger) shareAll(olds, news []*ir.Bound) {
	for i, now := range news {
		m.share(itemAt(olds, i), now)
	}
}

func itemAt[T any](items []*T, i int) *T {
	if i < len(items) {
		return items[i]
	}
	return nil
}

// expr merges two expressions. Without an old one, it finds only the edits of the constants and operators in the new.
func (m *merger) expr(old, now *ir.Expr) *ir.Expr {
	switch {
	case now == nil:
		return nil
	case old != nil && m.isRespelt(old, now):
		return now
	case now.Op == ir.OpLet || old != nil && old.Op == ir.OpLet:
		return m.let(old, now)
	case now.Op == ir.OpCall && m.constant(1, now.Def) != nil:
		if twin := m.defs[now.Def]; old == nil && twin != nil {
			return m.expr(&ir.Expr{Op: ir.OpCall, Def: twin}, now)
		} else if old == nil {
			return now
		}
		return m.replaced(old, now)
	case old == nil:
		merged := m.operands(&ir.Expr{}, now)
		if m.computes(now) {
			m.strays = append(m.strays, stray{now, merged, m.way})
		}
		return merged
	case isConditional(old) && isConditional(now):
		return m.cases(old.Args, now.Args, pair[diag.Pos]{old.Pos, now.Pos})
	case old.Op == ir.OpRecord && now.Op == ir.OpRecord && !slices.Equal(old.Names, now.Names):
		return m.record(old, now)
	case (now.Op == ir.OpOr || now.Op == ir.OpAnd) && m.editFor(old, now).isForStrings():
	case m.isSameOperation(old, now):
		return m.operands(old, now)
	}
	return m.replaced(old, now)
}

func isConditional(e *ir.Expr) bool { return e.Op == ir.OpIf || e.Op == ir.OpCase }

// isSameOperation reports whether two expressions can differ only in their operands, or within the operator that both call.
func (m *merger) isSameOperation(old, now *ir.Expr) bool {
	sameNames := func(a, b ir.Binder) bool {
		return a.Tuple == b.Tuple && len(a.Names) == len(b.Names) && (a.Set == nil) == (b.Set == nil)
	}
	switch {
	case old.Op != now.Op || len(old.Args) != len(now.Args) || old.Str != now.Str || !slices.EqualFunc(old.Binders, now.Binders, sameNames):
		return false
	case now.Op == ir.OpLambda:
		m.defs[now.Def] = old.Def
		return true
	case now.Op == ir.OpCall:
		return m.defs[now.Def] == old.Def
	case now.Op == ir.OpBound && m.old.name(old.Bound) != now.Bound:
		return false
	}
	return len(now.Args) > 0 && slices.Equal(old.Names, now.Names)
}

// operands copies now, with each part merged with the one in its place in old.
func (m *merger) operands(old, now *ir.Expr) *ir.Expr {
	e := new(*now)
	e.Args, e.Binders = nil, slices.Clone(now.Binders)
	for i, b := range now.Binders {
		var before ir.Binder
		if old.Binders != nil {
			before = old.Binders[i]
		}
		e.Binders[i].Set = m.expr(before.Set, b.Set)
		m.shareAll(before.Names, b.Names)
	}
	if now.Op == ir.OpExcept {
		m.share(old.Bound, now.Bound)
	}
	for i, arg := range now.Args {
		e.Args = append(e.Args, m.expr(itemAt(old.Args, i), arg))
	}
	if now.Def != nil {
		outer := m.way
		m.way = edit{outer[0].within(old.Pos), outer[1].within(now.Pos)}
		e.Def = m.def(now.Def)
		m.way = outer
	}
	return e
}

// def merges an operator for one call, so that what a search sees of that says nothing of the others.
func (m *merger) def(now *ir.Def) *ir.Def {
	if m.merging[now] != nil {
		return m.merging[now]
	} else if now.Native != 0 {
		return now
	}
	d := new(*now)
	m.merging[now] = d
	defer delete(m.merging, now)
	old := &ir.Def{}
	if m.defs[now] != nil {
		old = m.defs[now]
	}
	m.shareAll(old.Params, now.Params)
	d.Body = m.expr(old.Body, now.Body)
	m.copies[now] = append(m.copies[now], d)
	m.isLocal[d] = m.isLocal[now]
	return d
}

// let merges what is inside the LETs of either expression, under all their definitions.
func (m *merger) let(old, now *ir.Expr) *ir.Expr {
	var defs pair[[]*ir.Def]
	inner := pair[*ir.Expr]{old, now}
	for side := range inner {
		for inner[side] != nil && inner[side].Op == ir.OpLet {
			m.old.enter(inner[side])
			defs[side] = append(defs[side], inner[side].Defs...)
			inner[side] = inner[side].Args[0]
		}
	}
	m.pairByName(defs[0], defs[1])
	e := operation(ir.OpLet, m.expr(inner[0], inner[1]))
	e.Defs = slices.Clone(defs[1]) // for the parts that are unchanged
	for _, d := range defs[1] {
		e.Defs = append(e.Defs, m.copies[d]...)
		delete(m.copies, d)
	}
	for _, d := range defs[0] {
		e.Defs = append(e.Defs, m.old.def(d))
	}
	return e
}

// record merges the fields that both have. That the others come or go is one edit.
func (m *merger) record(old, now *ir.Expr) *ir.Expr {
	before, after := m.old.expr(old), new(*now)
	after.Args = nil
	for i, name := range now.Names {
		if at := slices.Index(old.Names, name); at >= 0 {
			before.Args[at] = m.expr(old.Args[at], now.Args[i])
			after.Args = append(after.Args, before.Args[at])
		} else {
			after.Args = append(after.Args, m.expr(nil, now.Args[i]))
		}
	}
	e := m.editAt(pair[diag.Pos]{old.Pos, now.Pos}, m.wordsOf(old), m.wordsOf(now))
	isUndone := m.undone(e)
	m.reshapes[isUndone.Def] = m.isConverted(0, old, now) || m.isConverted(1, now, old)
	return operation(ir.OpIf, isUndone, before, after)
}

// isConverted reports whether a record of one side is to the other's as stored data is: it lacks only fields that
// the other side's migrations add, and the other has the migrations' values there.
func (m *merger) isConverted(side int, lesser, greater *ir.Expr) bool {
	for i, name := range greater.Names {
		given := m.deployed[1-side].defaults[name]
		isAdded := given != nil && m.deployed[side].defaults[name] == nil
		if !slices.Contains(lesser.Names, name) && (!isAdded || !same(m.formIn(1-side, given), m.formIn(1-side, greater.Args[i]))) {
			return false
		}
	}
	return !slices.ContainsFunc(lesser.Names, func(name string) bool { return !slices.Contains(greater.Names, name) })
}

// cases merges the arms of two conditionals, which are at these places. An arm that comes or goes is an edit of its own.
func (m *merger) cases(old, now []*ir.Expr, at pair[diag.Pos]) *ir.Expr {
	arms := pair[[]*ir.Expr]{armsOf(old, at[0]), armsOf(now, at[1])}
	e := &ir.Expr{Op: ir.OpCase, Pos: at[1]}
	likeness := func(i, j int) int {
		return 1 + 4*count(textOf(arms[0][2*i]) == textOf(arms[1][2*j])) + 2*count(textOf(arms[0][2*i+1]) == textOf(arms[1][2*j+1]))
	}
	for _, p := range align(len(arms[0])/2, len(arms[1])/2, likeness) {
		switch i, j := 2*p[0], 2*p[1]; {
		case i < 0:
			arm := m.armOf(1, arms[1][j].Pos, arms[1][j], m.wordsOf(arms[1][j+1]))
			e.Args = append(e.Args, alone(m, arm, func() []*ir.Expr {
				return []*ir.Expr{operation(ir.OpAnd, operation(ir.OpNot, m.undone(arm)), m.expr(nil, arms[1][j])), m.expr(nil, arms[1][j+1])}
			})...)
		case j < 0:
			isBack := m.undone(m.armOf(0, arms[0][i].Pos, arms[0][i], m.wordsOf(arms[0][i+1])))
			e.Args = append(e.Args, operation(ir.OpAnd, isBack, m.old.expr(arms[0][i])), m.old.expr(arms[0][i+1]))
		default:
			e.Args = append(e.Args, m.expr(arms[0][i], arms[1][j]), m.expr(arms[0][i+1], arms[1][j+1]))
		}
	}
	e.Args = append(e.Args, m.expr(arms[0][len(arms[0])-1], arms[1][len(arms[1])-1]))
	return e
}

// armsOf gives each condition of a conditional with its value, and then the value for when none holds.
func armsOf(args []*ir.Expr, at diag.Pos) []*ir.Expr {
	last := args[len(args)-1]
	switch {
	case len(args)%2 == 0:
		never := &ir.Expr{Op: ir.OpBool, Pos: at}
		return append(slices.Clip(args), operation(ir.OpAssert, never, &ir.Expr{Op: ir.OpString, Str: "no case"}))
	case isConditional(last):
		return slices.Concat(args[:len(args)-1], armsOf(last.Args, last.Pos))
	}
	return args
}

func count(holds bool) int {
	if holds {
		return 1
	}
	return 0
}
