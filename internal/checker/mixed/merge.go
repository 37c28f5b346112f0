package mixed

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/fault"
)

// A search judges a change only if it comes to a state in which the change matters. So the two versions are merged
// into one program, in which each edit can be undone by itself. What the prover shows to be the same is no edit.
// This file merges expressions, align.go statements, and witness.go runs the result in the states of a search.

// edit is a place at which the versions may differ: in the old one's text, and in the new one's. One may be missing.
// The edit for some strings has those in place of both files.
type edit pair[diag.Pos]

func editAt(old, now diag.Pos) edit {
	old.File, now.File = filepath.Base(old.File), filepath.Base(now.File)
	return edit{old, now}
}

func (e edit) reversed() edit { return edit{e[1], e[0]} }

func (e edit) isForStrings() bool { return e[0].Line == 0 && e[1].Line == 0 }

func (e edit) String() string {
	if e.isForStrings() {
		return "the tests for " + strings.Trim(e[0].File, "[]")
	} else if e[1].Line == 0 {
		return fmt.Sprintf("%s:%d, in the old version", e[0].File, e[0].Line)
	}
	return fmt.Sprintf("%s:%d", e[1].File, e[1].Line)
}

// merger makes the merged program.
type merger struct {
	*prover
	old    *transplant
	design *ir.Design // which has only the nodes' processes
	edits  []edit
	// ofConstants has the numbers of the edits that are only a constant with another value.
	ofConstants map[int]bool
	starts      []start
	made        map[*ir.Def]*ir.Def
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
	m := &merger{design: new(*codes[1].Design), made: map[*ir.Def]*ir.Def{}, ofConstants: map[int]bool{}}
	m.prover = &prover{
		naming: n, deployed: cs.scales.deployed, levels: cs.levels(), world: unknown("world"),
		bound: map[*ir.Bound]*form{}, store: map[string]*form{}, open: map[*ir.Def]uint64{}, calls: map[callKey]*form{},
	}
	m.clock = &ir.Var{Name: "undone edits", Index: len(m.design.Vars)}
	m.design.Vars = append(slices.Clip(m.design.Vars), m.clock)
	m.old = &transplant{naming: n, into: m.design, names: map[*ir.Bound]*ir.Bound{}, made: map[*ir.Def]*ir.Def{}}
	m.design.Processes = nil
	for _, steps := range n.steps {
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
	clear(m.store)
	for _, old := range codes[0].Vars {
		i := slices.IndexFunc(codes[1].Vars, func(v *ir.Var) bool { return m.nameOf(v) == m.nameOf(old) })
		if i < 0 || old == codes[0].PC || !m.relevant[m.nameOf(old)] {
			continue
		}
		if now := codes[1].Vars[i]; !m.agree(initial(old), initial(now)) {
			m.starts = append(m.starts, start{m.number(editAt(old.Pos, now.Pos)), pair[*ir.Var]{old, now}})
		}
	}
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
	return fault.Native("Undone", ask, operation(ir.OpTuple, number, &ir.Expr{Op: ir.OpVar, Var: m.clock}))
}

// editOf is the edit at these places, unless the code agrees on all but values that have a string which only one version knows.
// All such code is one edit, since it is for a request or a message that the other version does not have.
func (m *merger) editOf(old, now diag.Pos, agrees func() bool) edit {
	calls := m.calls
	m.calls, m.absent = map[callKey]*form{}, map[string]bool{}
	defer func() { m.calls, m.absent = calls, nil }()
	if !agrees() || len(m.absent) == 0 {
		return editAt(old, now)
	}
	words := diag.Pos{File: fmt.Sprintf("%q", slices.Sorted(maps.Keys(m.absent)))}
	return edit{words, words}
}

// armOf is the edit that gives a conditional an arm on one side.
func (m *merger) armOf(side int, at diag.Pos, holds *ir.Expr) edit {
	var places pair[diag.Pos]
	places[side] = at
	return m.editOf(places[0], places[1], func() bool { return m.formIn(side, holds).value == value.Bool(false) })
}

// replaced is one edit: an expression in the place of another.
func (m *merger) replaced(old, now *ir.Expr) *ir.Expr {
	e := m.editOf(old.Pos, now.Pos, func() bool { return m.agree(old, now) })
	if now.Op != ir.OpCall || m.constant(1, now.Def) == nil {
		now = m.expr(nil, now)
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
	case old != nil && m.agree(old, now):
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
		return m.operands(&ir.Expr{}, now)
	case isConditional(old) && isConditional(now):
		return m.cases(old.Args, now.Args, pair[diag.Pos]{old.Pos, now.Pos})
	case old.Op == ir.OpRecord && now.Op == ir.OpRecord && !slices.Equal(old.Names, now.Names):
		return m.record(old, now)
	case (now.Op == ir.OpOr || now.Op == ir.OpAnd) && m.editOf(old.Pos, now.Pos, func() bool { return m.agree(old, now) }).isForStrings():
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
		e.Def = m.def(now.Def)
	}
	return e
}

// def merges an operator for all its calls together.
func (m *merger) def(now *ir.Def) *ir.Def {
	if m.made[now] != nil {
		return m.made[now]
	} else if now.Native != 0 {
		return now
	}
	d := new(*now)
	m.made[now] = d
	old := &ir.Def{}
	if m.defs[now] != nil {
		old = m.defs[now]
	}
	m.shareAll(old.Params, now.Params)
	d.Body = m.expr(old.Body, now.Body)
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
		if m.made[d] != nil {
			e.Defs = append(e.Defs, m.made[d])
		}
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
	return operation(ir.OpIf, m.undone(editAt(old.Pos, now.Pos)), before, after)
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
			isKept := operation(ir.OpNot, m.undone(m.armOf(1, arms[1][j].Pos, arms[1][j])))
			e.Args = append(e.Args, operation(ir.OpAnd, isKept, m.expr(nil, arms[1][j])), m.expr(nil, arms[1][j+1]))
		case j < 0:
			isBack := m.undone(m.armOf(0, arms[0][i].Pos, arms[0][i]))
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
