package mixed

import (
	"fmt"
	"maps"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
)

// This file merges the statements of two versions.

// align pairs the items of two lists, in order, for the most likeness. An item without a partner has -1 for that.
// Items whose likeness is 0 are no pair.
func align(olds, news int, likeness func(i, j int) int) (pairs []pair[int]) {
	best := make([][]int, olds+1) // of the rest of both lists
	best[olds] = make([]int, news+1)
	for i := olds - 1; i >= 0; i-- {
		best[i] = make([]int, news+1)
		for j := news - 1; j >= 0; j-- {
			best[i][j] = max(best[i+1][j], best[i][j+1], likeness(i, j)+best[i+1][j+1])
		}
	}
	for i, j := 0, 0; i < olds || j < news; {
		switch {
		case i < olds && best[i][j] == best[i+1][j]:
			pairs = append(pairs, pair[int]{i, -1})
			i++
		case j < news && best[i][j] == best[i][j+1]:
			pairs = append(pairs, pair[int]{-1, j})
			j++
		default:
			pairs = append(pairs, pair[int]{i, j})
			i++
			j++
		}
	}
	return pairs
}

// kindOf is the same for two statements that can be merged operand by operand.
func (m *merger) kindOf(side int, s ir.Stmt) string {
	switch s := s.(type) {
	case *ir.Assign:
		return fmt.Sprint("assign ", m.nameOf(s.Var), len(s.Path))
	case *ir.Let:
		return "let " + s.Name.Name
	case *ir.Goto:
		return "goto " + m.labelOf(side, s.Label)
	case *ir.Read, *ir.Write:
		view, _ := ir.Access(s)
		return fmt.Sprintf("%T %s %s", s, view.Macro, m.nameOf(view.Var))
	}
	return fmt.Sprintf("%T", s)
}

// lineOf is a digest of a statement as it is written, without those inside it.
func (m *merger) lineOf(side int, s ir.Stmt) uint64 {
	digest := hashOf(m.kindOf(side, s))
	for _, e := range operandsOf(s) {
		if *e != nil {
			digest = hashOf("", digest, textOf(*e))
		}
	}
	return digest
}

// likeness gives, for two of some old and new blocks, how many statements they have in common.
func (m *merger) likeness(blocks pair[[][]ir.Stmt]) func(i, j int) int {
	var lines pair[[]map[uint64]bool]
	for side := range blocks {
		for _, body := range blocks[side] {
			own := map[uint64]bool{}
			ir.WalkStmts(body, func(s ir.Stmt) { own[m.lineOf(side, s)] = true })
			lines[side] = append(lines[side], own)
		}
	}
	return func(i, j int) (common int) {
		for line := range lines[0][i] {
			common += count(lines[1][j][line])
		}
		return common
	}
}

// block merges two lists of statements.
func (m *merger) block(old, now []ir.Stmt) (merged []ir.Stmt) {
	if m.areRespelt(old, now) {
		m.passOver(old, now)
		return now
	}
	common := m.likeness(pair[[][]ir.Stmt]{slices.Collect(slices.Chunk(old, 1)), slices.Collect(slices.Chunk(now, 1))})
	var lone pair[[]ir.Stmt]
	for _, p := range align(len(old), len(now), func(i, j int) int {
		return count(m.kindOf(0, old[i]) == m.kindOf(1, now[j])) * (1 + 2*common(i, j))
	}) {
		switch i, j := p[0], p[1]; {
		case i < 0:
			lone[1] = append(lone[1], now[j])
		case j < 0:
			lone[0] = append(lone[0], old[i])
		case slices.ContainsFunc(slices.Concat(lone[0], lone[1]), chooses):
			return append(merged, m.replacement(append(lone[0], old[i:]...), append(lone[1], now[j:]...))...)
		default:
			merged = append(merged, m.replacement(lone[0], lone[1])...)
			merged = append(merged, m.statement(old[i], now[j]))
			lone = pair[[]ir.Stmt]{}
		}
	}
	return append(merged, m.replacement(lone[0], lone[1])...)
}

// chooses reports whether s binds a name that the other version cannot be given too. All that follows is then one edit.
func chooses(s ir.Stmt) bool {
	switch s.(type) {
	case *ir.Choose, *ir.Read:
		return true
	}
	return false
}

// passOver tells the prover that these statements have run.
func (m *merger) passOver(blocks ...[]ir.Stmt) {
	m.fresh++
	m.forget(hashOf("merged", m.fresh), slices.Concat(blocks...)...)
	m.world = unknown("merged", m.fresh)
	delete(m.store, hasEnded) // or nothing would follow
}

// replacement is one edit: some statements in the place of others. Both versions' names stay bound for what follows.
func (m *merger) replacement(old, now []ir.Stmt) (merged []ir.Stmt) {
	var at pair[diag.Pos]
	var first pair[ir.Stmt]
	for side, body := range [][]ir.Stmt{old, now} {
		if i := slices.IndexFunc(body, func(s ir.Stmt) bool { _, isLet := s.(*ir.Let); return !isLet }); i >= 0 {
			at[side], first[side] = body[i].Position(), body[i]
		}
	}
	leave := m.enter(first[0], first[1])
	e := m.editAt(at, m.textsOf(0, old), m.textsOf(1, now))
	leave()
	agrees := func() bool { return m.areRespelt(old, now) } // which also binds their names
	isUndone, after := &ir.Expr{Op: ir.OpBool}, now
	if e = m.editOf(e, agrees); !agrees() {
		isUndone, after = m.undone(e), m.added(e, now)
	}
	before := m.old.block(old)
	m.passOver(old, now)
	if slices.ContainsFunc(slices.Concat(old, now), chooses) {
		return []ir.Stmt{&ir.If{Cond: isUndone, Then: before, Else: after}}
	}
	return append(onlyIf(isUndone, before), onlyIf(operation(ir.OpNot, isUndone), after)...)
}

// onlyIf puts each statement but those that bind names under a condition.
func onlyIf(holds *ir.Expr, body []ir.Stmt) (guarded []ir.Stmt) {
	for _, s := range body {
		if _, isLet := s.(*ir.Let); !isLet {
			s = &ir.If{Cond: holds, Then: []ir.Stmt{s}}
		}
		guarded = append(guarded, s)
	}
	return guarded
}

// added is statements that only the new version has, with the edits of the constants and operators in them.
func (m *merger) added(by edit, body []ir.Stmt) []ir.Stmt {
	return alone(m, by, func() []ir.Stmt {
		return ir.Rewrite(body, func(s ir.Stmt) []ir.Stmt {
			defer m.enter(nil, s)()
			return []ir.Stmt{withOperands(s, func(_ int, e *ir.Expr) *ir.Expr { return m.expr(nil, e) })}
		})
	})
}

// enter makes the way that of two statements, through the calls of their macros, until the result is called. One may be nil.
func (m *merger) enter(old, now ir.Stmt) (leave func()) {
	outer := m.way
	m.way = edit{}
	for side, s := range []ir.Stmt{old, now} {
		if s != nil {
			turns := turnsTo(s)
			for _, t := range turns[:len(turns)-1] {
				m.way[side] = m.way[side].within(t.pos)
			}
		}
	}
	return func() { m.way = outer }
}

// statement merges two of one kind.
func (m *merger) statement(old, now ir.Stmt) ir.Stmt {
	defer m.enter(old, now)()
	if s, isIf := now.(*ir.If); isIf {
		return m.conditional(old.(*ir.If), s)
	}
	before := operandsOf(old)
	merged := withOperands(ir.CopyStmt(now), func(i int, e *ir.Expr) *ir.Expr { return m.expr(*before[i], e) })
	switch s := merged.(type) {
	case *ir.Let:
		old, now := old.(*ir.Let), now.(*ir.Let)
		agree, same := m.agree(old.Value, now.Value), m.formIn(1, now.Value)
		if m.share(old.Name, s.Name); agree {
			m.bound[old.Name], m.bound[s.Name] = m.nameFor(same, 0, old.Value), m.nameFor(same, 1, now.Value)
		}
	case *ir.Choose:
		m.share(old.(*ir.Choose).Name, s.Name)
	case *ir.Read:
		if !s.View.Standard {
			s.Model = m.block(old.(*ir.Read).Model, s.Model)
		}
		m.share(old.(*ir.Read).Into, s.Into)
	case *ir.Write:
		if !s.View.Standard {
			m.share(old.(*ir.Write).Arg, s.Arg)
			s.Model = m.block(old.(*ir.Write).Model, s.Model)
		}
	case *ir.For:
		m.passOver([]ir.Stmt{old, now})
		m.share(old.(*ir.For).Name, s.Name)
		s.Body = m.block(old.(*ir.For).Body, s.Body)
	case *ir.Either:
		s.Branches = m.branches(old.(*ir.Either).Branches, s.Branches)
	}
	m.passOver([]ir.Stmt{old, now})
	return merged
}

func (m *merger) branches(old, now []ir.Branch) (merged []ir.Branch) {
	var bodies pair[[][]ir.Stmt]
	for side, branches := range [][]ir.Branch{old, now} {
		for _, b := range branches {
			bodies[side] = append(bodies[side], b.Body)
		}
	}
	common := m.likeness(bodies)
	for _, p := range align(len(old), len(now), func(i, j int) int { return 1 + 2*common(i, j) }) {
		var body []ir.Stmt
		switch i, j := p[0], p[1]; {
		case i < 0 && len(now[j].Body) == 0 || j < 0 && len(old[i].Body) == 0:
		case i < 0:
			e := m.loneEdit(1, now[j].Pos, m.textsOf(1, now[j].Body))
			body = append(body, &ir.Await{Cond: operation(ir.OpNot, m.undone(e))})
			body = append(body, m.added(e, now[j].Body)...)
		case j < 0:
			body = append(body, &ir.Await{Cond: m.undone(m.loneEdit(0, old[i].Pos, m.textsOf(0, old[i].Body)))})
			body = append(body, m.old.block(old[i].Body)...)
		default:
			body = m.apart(old[i].Body, now[j].Body)
		}
		merged = append(merged, ir.Branch{Body: body})
	}
	return merged
}

// chainOf gives an if with each `else if` behind it, and the block for when no condition holds.
func chainOf(s *ir.If) (arms []*ir.If, otherwise []ir.Stmt) {
	if len(s.Else) == 1 {
		if next, isIf := s.Else[0].(*ir.If); isIf {
			arms, otherwise = chainOf(next)
			return append([]*ir.If{s}, arms...), otherwise
		}
	}
	return []*ir.If{s}, s.Else
}

// conditional merges two chains of ifs. An arm that comes or goes is an edit of its own.
func (m *merger) conditional(old, now *ir.If) ir.Stmt {
	var arms pair[[]*ir.If]
	var bodies pair[[][]ir.Stmt]
	var otherwise pair[[]ir.Stmt]
	for side, s := range []*ir.If{old, now} {
		arms[side], otherwise[side] = chainOf(s)
		for _, arm := range arms[side] {
			bodies[side] = append(bodies[side], []ir.Stmt{&ir.If{Cond: arm.Cond, Then: arm.Then}})
		}
	}
	common := m.likeness(bodies)
	var merged []ir.Stmt
	rest := &merged
	for _, p := range align(len(arms[0]), len(arms[1]), func(i, j int) int { return 1 + 2*common(i, j) }) {
		s := &ir.If{At: now.At}
		switch i, j := p[0], p[1]; {
		case i < 0:
			arm := arms[1][j]
			e := m.armOf(1, arm.Pos, arm.Cond, m.textsOf(1, arm.Then))
			s.Cond = operation(ir.OpAnd, operation(ir.OpNot, m.undone(e)), alone(m, e, func() *ir.Expr { return m.expr(nil, arm.Cond) }))
			s.Then = m.added(e, arm.Then)
		case j < 0:
			arm := arms[0][i]
			s.Cond = operation(ir.OpAnd, m.undone(m.armOf(0, arm.Pos, arm.Cond, m.textsOf(0, arm.Then))), m.old.expr(arm.Cond))
			s.Then = m.old.block(arm.Then)
		default:
			s.Cond = m.expr(arms[0][i].Cond, arms[1][j].Cond)
			s.Then = m.apart(arms[0][i].Then, arms[1][j].Then)
		}
		*rest = []ir.Stmt{s}
		rest = &s.Else
	}
	*rest = m.block(otherwise[0], otherwise[1])
	m.passOver([]ir.Stmt{old, now})
	return merged[0]
}

// apart merges one of several alternatives, so that the others do not see what it assigns.
func (m *merger) apart(old, now []ir.Stmt) []ir.Stmt {
	store := maps.Clone(m.store)
	defer func() { m.store = store }()
	return m.block(old, now)
}
