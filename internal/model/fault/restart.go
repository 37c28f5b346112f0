package fault

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/model/layout"
)

// kind is a kind of fault. The node is up again at once; being down for a while
// is the same as being slow and losing messages.
type kind struct {
	name, plural string
	budget       func(*Bounds) *int
}

var (
	kill     = &kind{"Kill", "Kills", func(b *Bounds) *int { return &b.Kills }}
	crash    = &kind{"Crash", "Crashes", func(b *Bounds) *int { return &b.Crashes }}
	reboot   = &kind{"Reboot", "Reboots", func(b *Bounds) *int { return &b.Reboots }}
	wipe     = &kind{"Wipe", "Wipes", func(b *Bounds) *int { return &b.Wipes }}
	rollback = &kind{"Rollback", "Rollbacks", func(b *Bounds) *int { return &b.Rollbacks }}
	total    = &kind{"", "Faults", func(b *Bounds) *int { return &b.Faults }}

	kinds = []*kind{kill, crash, reboot, wipe, rollback}
)

func (m *model) allows(k *kind) bool { return *k.budget(&m.bounds) > 0 && m.bounds.Faults > 0 }

func (m *model) left(k *kind) *ir.Expr { return field(whole(m.budget), k.plural) }

// remains says that a fault of one of these kinds can still happen.
func (m *model) remains(ks ...*kind) *ir.Expr {
	var tests []*ir.Expr
	for _, k := range ks {
		if m.allows(k) {
			tests = append(tests, op(ir.OpGt, m.left(k), num(0)))
		}
	}
	return anyOf(tests...)
}

func (m *model) canTakeBack() *ir.Expr { return m.remains(crash, reboot) }

// budgets is a value of the budget variable.
func (m *model) budgets(count func(*kind) *ir.Expr) *ir.Expr {
	f := fields{}
	for _, k := range append(slices.Clip(kinds), total) {
		if m.allows(k) {
			f[k.plural] = count(k)
		}
	}
	return record(f)
}

func (m *model) addBudget() {
	if !m.allows(total) {
		return
	}
	m.budget = addVar(m.Design, "faultsLeft", m.budgets(func(k *kind) *ir.Expr { return num(*k.budget(&m.bounds)) }))
	if m.allows(rollback) {
		m.past = addVar(m.Design, "pastDisks", constantOn(m.nodeKeys(), op(ir.OpSet)))
	}
	if m.allows(rollback) || m.allows(wipe) {
		m.damaged = addVar(m.Design, "damaged", op(ir.OpSet))
	}
}

func (m *model) addFaults() {
	if m.allows(total) {
		m.checkOwnMacros()
	}
	for _, k := range kinds {
		if !m.allows(k) || len(m.nodes) == 0 {
			continue
		}
		victim := &ir.Either{}
		for _, n := range m.nodes {
			victim.Branches = append(victim.Branches, ir.Branch{Name: "node " + n.name, Pos: n.role.Processes[0].Pos, Body: m.restart(k, n)})
		}
		spend := m.refreshing(m.spend(k), nil, nil) // urgent work may wait for FaultsSoFar
		body := slices.Concat(stmts{await(m.remains(k))}, m.forgiveDamage(), stmts{victim}, spend)
		m.addProcess(k.name, m.nodes[0].role.Processes[0].Pos, body).Process.Fault = true
	}
}

// spend counts a fault, and drops what only the faults that are used up could have needed.
func (m *model) spend(spent *kind) stmts {
	body := stmts{set(m.budget, m.budgets(func(k *kind) *ir.Expr {
		left := m.left(k)
		if k == spent || k == total {
			left = op(ir.OpSub, left, num(1))
		}
		return op(ir.OpIf, op(ir.OpEq, m.left(total), num(1)), num(0), left)
	}))}
	forget := func(v *ir.Var, needed *ir.Expr, value func() *ir.Expr) {
		if v != nil {
			body = append(body, when(op(ir.OpNot, needed), set(v, value())))
		}
	}
	forget(m.past, m.remains(rollback), func() *ir.Expr { return m.past.Init })
	forget(m.damaged, m.remains(wipe, rollback), func() *ir.Expr { return m.damaged.Init })
	for _, r := range m.layout.Resources {
		forget(m.lastRead[r.Var], m.remains(total), func() *ir.Expr { return m.lastRead[r.Var].Init })
	}
	forget(m.disk, m.canTakeBack(), func() *ir.Expr {
		keepLazy := slices.ContainsFunc(m.Vars, func(v *ir.Var) bool { return v.Lazy && m.isSeen(v) })
		return over(ir.OpFunc, m.nodeKeys(), func(n *ir.Expr) *ir.Expr { return m.call("DiskForget", at(whole(m.disk), n), truth(keepLazy)) })
	})
	return body
}

// boots lists n's own parts of the resources that it uses through Boot.
func (m *model) boots(n *node) []slot {
	var boots []slot
	for _, r := range m.resourcesOf(n, func(v layout.View) bool { return v == layout.Boot }) {
		boots = append(boots, m.endsOf(n, r)...)
	}
	return boots
}

// endsOf lists n's own parts of a resource.
func (m *model) endsOf(n *node, r *layout.Resource) []slot {
	if m.layout.Unkeyed(r) {
		return []slot{{v: r.Var}}
	}
	return m.partsOf(n, r.Var)
}

// partsOf lists the parts that v has at n's ids.
func (m *model) partsOf(n *node, v *ir.Var) []slot {
	var parts []slot
	for _, id := range n.ids {
		if m.inDomain(v, id) {
			parts = append(parts, slot{v, id})
		}
	}
	return parts
}

// forgiveDamage stops counting as damaged the nodes that have armed their witness again.
func (m *model) forgiveDamage() stmts {
	var body stmts
	for _, n := range m.nodes {
		for _, boot := range m.boots(n) {
			if m.damaged != nil {
				body = append(body, when(field(boot.get(), "armed"), set(m.damaged, op(ir.OpMinus, whole(m.damaged), op(ir.OpSet, n.key())))))
			}
		}
	}
	return body
}

// damage counts n as damaged, if that leaves enough of its peers whole. A node with Boot really
// starts on a lost disk, so all such nodes are peers, and one can be damaged however few they are.
// Those that store nothing cannot make up for the others, which must keep a majority among themselves.
// The host of a node without Boot refuses that disk. Its peers are those of its role.
func (m *model) damage(n *node) stmts {
	hasBoot := func(o *node) bool { return len(m.boots(o)) > 0 }
	isKeeper := func(o *node) bool { return hasBoot(o) && len(m.slots(o, survives)) > 0 }
	body := stmts{set(m.damaged, op(ir.OpUnion, whole(m.damaged), op(ir.OpSet, n.key())))}
	switch {
	case isKeeper(n):
		return append(body, m.awaitMinority(hasBoot, 1), m.awaitMinority(isKeeper, 1))
	case hasBoot(n):
		return append(body, m.awaitMinority(hasBoot, 1))
	}
	return append(body, m.awaitMinority(func(o *node) bool { return o.role == n.role }, 0))
}

// awaitMinority blocks unless the damaged among the peers are a minority, or no more than least.
func (m *model) awaitMinority(isPeer func(*node) bool, least int) ir.Stmt {
	var peers []*ir.Expr
	for _, o := range m.nodes {
		if isPeer(o) {
			peers = append(peers, o.key())
		}
	}
	hurt := op(ir.OpCardinality, op(ir.OpIntersect, whole(m.damaged), op(ir.OpSet, peers...)))
	return await(op(ir.OpLe, hurt, num(max(least, (len(peers)-1)/2))))
}

// restart is a fault of kind k at n.
func (m *model) restart(k *kind, n *node) stmts {
	var body stmts
	if k == upgrade {
		k = kill
	} else {
		body = stmts{await(m.call("MayFail", n.key()))}
	}
	kept := m.slots(n, survives)
	if k == wipe || k == rollback {
		body = append(body, m.damage(n)...)
	}
	body = append(body, m.note(Restart, -1, n, nil)...)

	switch {
	case k == wipe:
		if m.past != nil {
			past := slot{m.past, n.key()}
			body = append(body, past.set(op(ir.OpUnion, past.get(), op(ir.OpSet, image(kept)))))
		}
		body = append(body, m.reset(kept)...)
	case k == rollback:
		past := slot{m.past, n.key()}
		old := choose(&body, "old", past.get())
		body = append(body, past.set(op(ir.OpUnion, past.get(), op(ir.OpSet, image(kept)))))
		body = append(body, restore(kept, old)...)
	case k != kill && m.buffered(n):
		entries := let(&body, "entries", at(whole(m.disk), n.key()))
		count := choose(&body, "kept", op(ir.OpRange, num(0), length(entries)))
		lose := restore(kept, field(at(entries, op(ir.OpAdd, count, num(1))), "image"))
		if m.notes != nil {
			lose = append(lose, when(op(ir.OpEq, count, num(0)), m.note(LoseAll, -1, n, nil)...))
		}
		body = append(body, when(op(ir.OpLt, count, length(entries)), lose...))
	}
	if m.buffered(n) { // recovery flushes what it read
		body = append(body, slot{m.disk, n.key()}.set(tuple()))
		for i, s := range m.slots(n, m.isSeen) {
			body = append(body, m.shadowsOf(n)[i].set(s.get()))
		}
	}

	body = append(body, m.reset(m.slots(n, func(v *ir.Var) bool { return !survives(v) }))...)
	for i, p := range n.role.Processes {
		body = append(body, slot{m.PC, n.ids[i]}.set(str(p.Steps[0].Label)))
	}
	body = append(body, m.restartResources(k, n)...)
	return m.refreshing(append(body, m.noteFault(k, n)...), n, nil)
}

// restartResources is what a fault of kind k does to the resources of n, as package layout declares it.
func (m *model) restartResources(k *kind, n *node) stmts {
	var body stmts
	for _, r := range m.resourcesOf(n, func(layout.View) bool { return true }) {
		switch r.Kind.Traits().Restart {
		case layout.Untouched:
		case layout.Reset:
			if r.Fenced {
				body = append(body, set(r.Var, m.call("FencePublish", whole(r.Var), n.key(), num(0))))
			}
			body = append(body, m.resetEnds(n, r)...)
		case layout.LosesMessages, layout.LosesOrRepeats:
			body = append(body, m.breakLink(r, n)...)
		case layout.Reports:
			for _, boot := range m.endsOf(n, r) {
				body = append(body, m.reportRestart(k, n, boot)...)
			}
		}
	}
	for _, v := range m.unanswered {
		body = append(body, slot{v, n.key()}.set(op(ir.OpSet)))
	}
	return append(body, m.emptyOutputs(n)...)
}

// emptyOutputs may lose the values of n's outputs, which were in its memory unless clients had taken them.
func (m *model) emptyOutputs(n *node) stmts {
	var body stmts
	for _, r := range m.layout.Resources {
		var ends []slot
		for i, p := range n.role.Processes {
			for _, v := range p.Views {
				switch {
				case v.Var != r.Var || !r.IsOutput():
				case r.Var.PerSelf:
					ends = append(ends, slot{r.Var, n.ids[i]})
				case v.Indexed:
					ends = append(ends, m.partsOf(n, r.Var)...)
				default:
					ends = append(ends, slot{v: r.Var})
				}
			}
		}
		if len(ends) > 0 {
			lost := choose(&body, "lost_"+r.Var.Name, op(ir.OpSet, truth(false), truth(true)))
			body = append(body, when(lost, m.reset(ends)...))
		}
	}
	return body
}

// rememberChoices keeps the first value of each variable that is chosen from a set, if a restart
// needs that for another's initial value, and one of the two is stored.
func (m *model) rememberChoices() {
	if !m.allows(total) && m.mixing == nil {
		return
	}
	m.firsts = map[*ir.Var]*ir.Var{}
	var follow func(made, from *ir.Var)
	follow = func(made, from *ir.Var) {
		for _, v := range ir.Mentions(from.Init) {
			if v.InitIn && (survives(v) || survives(made)) && m.firsts[v] == nil {
				m.firsts[v] = addVar(m.Design, v.Name+"_atFirst", whole(v))
			}
			follow(made, v)
		}
	}
	for _, role := range m.layout.Roles {
		for _, v := range m.layout.Vars(role) {
			follow(v, v)
		}
	}
}

// reset gives slots their initial values.
func (m *model) reset(slots []slot) stmts {
	var body stmts
	for _, s := range slots {
		init := asAtFirst(s.v.Init, m.firsts)
		if first := m.firsts[s.v]; first != nil {
			init = whole(first)
		} else if s.v.InitIn {
			init = choose(&body, "initial_"+s.v.Name, init)
		}
		body = append(body, s.set(s.partOf(init)))
	}
	return body
}

// asAtFirst rewrites an initial value so that the variables in it stand for their own initial
// values. At a restart they have moved on, but a real node starts as it did the first time.
// Of one that was chosen from a set, firsts may have that choice. If not, a volatile one stays,
// since its reset has just chosen again, and a stored one is taken to be the least.
func asAtFirst(init *ir.Expr, firsts map[*ir.Var]*ir.Var) *ir.Expr {
	if len(ir.Mentions(init)) == 0 {
		return init
	}
	c := newCloner()
	var outer []*ir.Def // that are called, and defined outside init
	inner := map[*ir.Def]bool{}
	ir.Reach(func(e *ir.Expr) {
		for _, d := range e.Defs {
			inner[d] = true
		}
		switch v := e.Var; {
		case v != nil && !v.InitIn:
			c.exprs[e] = asAtFirst(v.Init, firsts)
		case firsts[v] != nil:
			c.exprs[e] = whole(firsts[v])
		case v != nil && survives(v):
			c.exprs[e] = over(ir.OpChoose, asAtFirst(v.Init, firsts), func(*ir.Expr) *ir.Expr { return truth(true) })
		case v != nil:
			c.exprs[e] = e
		case e.Op != ir.OpCall || inner[e.Def] || slices.Contains(outer, e.Def):
		case len(ir.Mentions(e.Def.Body)) == 0:
			c.defs[e.Def] = e.Def
		default:
			outer = append(outer, e.Def)
		}
	}, init)
	if len(outer) == 0 {
		return c.expr(init)
	}
	slices.Reverse(outer)
	return &ir.Expr{Op: ir.OpLet, Pos: init.Pos, Defs: each(outer, c.def), Args: []*ir.Expr{c.expr(init)}}
}
