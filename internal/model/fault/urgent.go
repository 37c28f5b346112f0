package fault

import (
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/model/eval"
	"instep/internal/model/layout"
)

// Urgent work runs before anything else. busy[id] numbers the first urgent work
// that the process can do, or is 0. It is a function of the other variables, so
// it adds no states; each step brings up to date the parts that it can affect,
// so that a step still reads little beyond its own node.

// urgentWork is a step, or a branch of the either that a step begins with.
type urgentWork struct {
	step   *ir.Step
	branch int // -1 for the whole step
	pos    diag.Pos
	body   stmts // before it was instrumented
}

func leadingEither(step *ir.Step) *ir.Either {
	for _, s := range step.Body {
		if _, ok := s.(*ir.Let); !ok {
			e, _ := s.(*ir.Either)
			return e
		}
	}
	return nil
}

// findUrgent lists the urgent work. With patientPorts it leaves out the clients'
// work and any that reads a port. The unsplit model of a comparison needs that:
// it matches a slow or lost flush by leaving requests and replies in the port.
func (m *model) findUrgent(patientPorts bool) {
	if m.busy == nil {
		return
	}
	found := map[string]bool{}
	for _, p := range m.Processes {
		for _, step := range p.Steps {
			if slices.Contains(m.bounds.Urgent, step.Label) {
				found[step.Label] = true
				m.urgent = append(m.urgent, urgentWork{step: step, branch: -1, pos: step.Pos, body: step.Body})
			} else if e := leadingEither(step); e != nil {
				at := slices.Index(step.Body, ir.Stmt(e))
				for i, b := range e.Branches {
					if slices.Contains(m.bounds.Urgent, b.Name) {
						body := slices.Concat(step.Body[:at], b.Body, step.Body[at+1:])
						found[b.Name] = true
						m.urgent = append(m.urgent, urgentWork{step: step, branch: i, pos: b.Pos, body: body})
					}
				}
			}
		}
	}
	for _, name := range m.bounds.Urgent {
		if !found[name] {
			m.errs = append(m.errs, diag.Errorf(definition(m.Design, "Urgent").Pos,
				"Urgent names %s, which is neither a label nor a macro that is a whole branch of a label's either", name))
		}
	}
	if patientPorts {
		m.urgent = slices.DeleteFunc(m.urgent, func(w urgentWork) bool {
			outside := m.layout.RoleOf(w.step.Process) == nil
			ir.WalkStmts(w.body, func(s ir.Stmt) {
				r, ok := s.(*ir.Read)
				outside = outside || ok && m.layout.ViewOf(r.View).ReadsRequests()
			})
			return outside
		})
	}
	m.busy.Init = tuple()
	for _, p := range m.Processes {
		for _, id := range m.idsOf[p] {
			if work := m.firstWork(p, eval.Literal(id)); work != nil {
				m.busy.Init = op(ir.OpMerge, m.busy.Init, op(ir.OpPair, eval.Literal(id), work))
			}
		}
	}
}

// firstWork is the value of busy[id], or nil if p has no urgent work.
func (m *model) firstWork(p *ir.Process, id *ir.Expr) *ir.Expr {
	var cases []*ir.Expr
	for i, w := range m.urgent {
		if w.step.Process == p {
			g := guard{model: m, pos: w.pos, self: id, names: map[*ir.Bound]*ir.Expr{p.Self: id}}
			cases = append(cases, op(ir.OpAnd, op(ir.OpEq, at(whole(m.PC), id), str(w.step.Label)), g.enabled(w.body)), num(i+1))
		}
	}
	if cases == nil {
		return nil
	}
	work := num(0)
	for i := len(cases) - 2; i >= 0; i -= 2 {
		work = op(ir.OpIf, cases[i], cases[i+1], work)
	}
	if ir.ReachesOp(work, ir.OpDecidingProbe) {
		return op(ir.OpLookAhead, work)
	}
	return work
}

// refreshing returns body, which is run by node n or else by a model-only
// process, followed by the updates of busy.
func (m *model) refreshing(body stmts, n *node, self *ir.Expr) stmts {
	if m.busy == nil {
		return body
	}
	// The updates read pc, so it changes ahead of them. self is nil if body has no Goto.
	body = ir.Rewrite(body, func(s ir.Stmt) stmts {
		if jump, ok := s.(*ir.Goto); ok {
			return stmts{slot{m.PC, self}.set(str(jump.Label)), s}
		}
		return stmts{s}
	})
	written := map[*ir.Var]bool{}
	ir.WalkModels(body, func(s ir.Stmt) {
		if a, ok := s.(*ir.Assign); ok {
			written[a.Var] = true
		}
	})
	var first, last stmts
	for _, p := range m.Processes {
		role := m.layout.RoleOf(p)
		if n != nil && role == n.role {
			id := n.ids[slices.Index(role.Processes, p)]
			if work := m.firstWork(p, id); work != nil {
				last = append(last, slot{m.busy, id}.set(work))
			}
		}
		var updates stmts
		reads := map[*ir.Var]bool{}
		for _, id := range m.idsOf[p] {
			if work := m.firstWork(p, eval.Literal(id)); work != nil {
				updates = append(updates, slot{m.busy, eval.Literal(id)}.set(work))
				for _, v := range ir.Mentions(work) {
					reads[v] = true
				}
			}
		}
		var changes []*ir.Expr
		for _, v := range m.Vars {
			if reads[v] && written[v] {
				for _, s := range m.reaches(v, n, role) {
					changes = append(changes, op(ir.OpNe, let(&first, "was_"+v.Name, s.get()), s.get()))
				}
			}
		}
		if changes != nil {
			last = append(last, when(anyOf(changes...), updates...))
		}
	}
	return append(first, ir.AtExits(body, last)...)
}

// reaches lists the parts of v through which a step of n, or of a model-only
// process, can affect the processes of role (nil for model-only ones) outside n.
func (m *model) reaches(v *ir.Var, n *node, role *layout.Role) []slot {
	r := m.layout.ResourceOf(v)
	switch {
	case n == nil:
		if v == m.PC && role != nil {
			return nil
		}
	case v == m.PC, r == nil && role != nil:
		return nil
	case r != nil && (r.Kind == layout.KindPort || r.Kind == layout.KindBoot):
		if role != nil {
			return nil
		}
		return m.endsOf(n, r)
	case r != nil && r.Kind == layout.KindNonce:
		return nil
	}
	return []slot{{v: v}}
}

// ahead says that no node's process that comes before p's instance self has urgent work.
func (m *model) ahead(p *ir.Process) *ir.Expr {
	if m.layout.RoleOf(p) == nil {
		return truth(true)
	}
	var turns, earlier []*ir.Expr
	for _, q := range m.Processes {
		if m.layout.RoleOf(q) == nil || !slices.ContainsFunc(m.urgent, func(w urgentWork) bool { return w.step.Process == q }) {
			continue
		}
		for _, id := range each(m.idsOf[q], eval.Literal) {
			if q == p {
				turns = append(turns, op(ir.OpAnd, op(ir.OpEq, named(p.Self), id), op(ir.OpNot, anyOf(slices.Clone(earlier)...))))
			}
			earlier = append(earlier, op(ir.OpNe, at(whole(m.busy), id), num(0)))
		}
	}
	return anyOf(turns...)
}

// prioritize makes each step wait while other work is more urgent.
func (m *model) prioritize() {
	if m.busy == nil {
		return
	}
	idle := await(over(ir.OpForall, op(ir.OpDomain, whole(m.busy)), func(id *ir.Expr) *ir.Expr {
		return op(ir.OpEq, at(whole(m.busy), id), num(0))
	}))
	for _, p := range m.Processes {
		for _, step := range p.Steps {
			gate := func(branch int) stmts {
				if i := slices.IndexFunc(m.urgent, func(w urgentWork) bool { return w.step == step && w.branch == branch }); i >= 0 {
					return stmts{await(op(ir.OpEq, at(whole(m.busy), named(p.Self)), num(i+1))), await(m.ahead(p))}
				}
				return stmts{ir.CopyStmt(idle)}
			}
			if !slices.ContainsFunc(m.urgent, func(w urgentWork) bool { return w.step == step && w.branch >= 0 }) {
				step.Body = append(gate(-1), step.Body...)
				continue
			}
			e := leadingEither(step)
			for i := range e.Branches {
				e.Branches[i].Body = append(gate(i), e.Branches[i].Body...)
			}
		}
	}
}
