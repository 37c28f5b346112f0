package fault

import (
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/layout"
)

// node is one node of the model. Its first id is its key in the added variables.
type node struct {
	role   *layout.Role
	ids    []*ir.Expr    // one for each of the role's processes
	values []value.Value // the same ids; nil for the node that nodeOf gives
	name   string
}

func (n *node) key() *ir.Expr { return n.ids[0] }

// idOf is the id of n's instance of p.
func (n *node) idOf(p *ir.Process) *ir.Expr { return n.ids[slices.Index(n.role.Processes, p)] }

// findNodes lists the nodes. original is the design that m.machine runs.
func (m *model) findNodes(original *ir.Design) error {
	idsOf := map[*ir.Process][]value.Value{}
	m.idsOf = idsOf
	for i, p := range original.Processes {
		if p.IDs == nil {
			return diag.Errorf(p.Pos, "faults and splits need nodes, and a uniprocess algorithm has none")
		}
		ids, err := m.machine.Const(p.IDs)
		if err != nil {
			return err
		}
		idsOf[m.Processes[i]] = value.Keep(ids).Items()
		m.ids = append(m.ids, idsOf[m.Processes[i]]...)
	}
	for _, role := range m.layout.Roles {
		groups, err := layout.Nodes(role, each(role.Processes, func(p *ir.Process) []value.Value { return idsOf[p] }))
		if err != nil {
			return err
		}
		for _, ids := range groups {
			m.nodes = append(m.nodes, &node{role: role, ids: each(ids, eval.Literal), values: ids, name: ids[0].String()})
		}
	}
	if err := m.layout.CheckEnds(func(r *layout.Role) int { return len(idsOf[r.Processes[0]]) }); err != nil {
		return err
	}
	return m.checkDisks()
}

func (m *model) nodeKeys() *ir.Expr { return op(ir.OpSet, each(m.nodes, (*node).key)...) }

// nodeOf is, in a step of p, the node that runs it.
func (m *model) nodeOf(p *ir.Process) *node { return m.nodeWith(p, named(p.Self)) }

// nodeWith is the node whose instance of p has the id self.
func (m *model) nodeWith(p *ir.Process, self *ir.Expr) *node {
	role := m.layout.RoleOf(p)
	own := slices.Index(role.Processes, p)
	here := &node{role: role}
	for i := range role.Processes {
		id := new(*self)
		if i != own {
			var cases []*ir.Expr
			for _, n := range m.nodes {
				if n.role == role {
					cases = append(cases, op(ir.OpEq, new(*self), n.ids[own]), n.ids[i])
				}
			}
			id = op(ir.OpCase, cases...)
		}
		here.ids = append(here.ids, id)
	}
	return here
}

// eachNodeStep visits each step that is compiled, with the node that runs it.
func (m *model) eachNodeStep(visit func(*ir.Step, *node)) {
	for _, role := range m.layout.Roles {
		for _, p := range role.Processes {
			if len(m.idsOf[p]) == 0 {
				continue
			}
			for _, step := range p.Steps {
				visit(step, m.nodeOf(p))
			}
		}
	}
}

// rewriteNodeSteps is rewrite for each step that is compiled. f also gets the step's process and node.
func (m *model) rewriteNodeSteps(f func(ir.Stmt, *ir.Process, *node) stmts) {
	m.eachNodeStep(func(step *ir.Step, n *node) {
		step.Body = ir.Rewrite(step.Body, func(s ir.Stmt) stmts { return f(s, step.Process, n) })
	})
}

// slots lists the parts of n's state, other than its labels, whose variables pass keep.
func (m *model) slots(n *node, keep func(*ir.Var) bool) []slot {
	var slots []slot
	for _, v := range m.layout.Vars(n.role) {
		g := slices.IndexFunc(n.role.Globals, func(g layout.Global) bool { return g.Var == v })
		switch {
		case !keep(v):
		case v.Process != nil && v.PerSelf:
			slots = append(slots, slot{v, n.idOf(v.Process)})
		case m.copies[v] != nil:
			slots = append(slots, slot{m.copies[v], n.key()})
		case v.Process != nil, g >= 0 && (n.role.Globals[g].Sharing == layout.Sole || n.role.Globals[g].Sharing == layout.Copied):
			slots = append(slots, slot{v: v})
		case g < 0, n.role.Globals[g].Sharing == layout.Indexed:
			for _, id := range n.ids {
				if m.hasKey(v, n, id) {
					slots = append(slots, slot{v, id})
				}
			}
		}
	}
	return slots
}

// hasKey reports whether v starts with id, one of n's, in its domain. For a variable
// that survives restarts it goes by the role's first node, since n may stand for any of them.
func (m *model) hasKey(v *ir.Var, n *node, id *ir.Expr) bool {
	if survives(v) {
		id = m.firstOf(n.role).ids[slices.Index(n.ids, id)]
	}
	return m.inDomain(v, id)
}

func (m *model) firstOf(role *layout.Role) *node {
	return m.nodes[slices.IndexFunc(m.nodes, func(n *node) bool { return n.role == role })]
}

func (m *model) inDomain(v *ir.Var, id *ir.Expr) bool {
	has, err := m.machine.Const(op(ir.OpIn, id, op(ir.OpDomain, v.Init)))
	return err != nil || has.Bool()
}

// checkDisks requires that all the nodes of a role keep the same variables, since their images have one shape.
func (m *model) checkDisks() error {
	for _, n := range m.nodes {
		for _, g := range n.role.Globals {
			for i, id := range n.ids {
				if first := m.firstOf(n.role); survives(g.Var) && g.Sharing == layout.Indexed && m.inDomain(g.Var, id) != m.inDomain(g.Var, first.ids[i]) {
					return diag.Errorf(g.Var.Pos, "%s survives restarts, but only one of the nodes %s and %s has a part of it", g.Var.Short, first.name, n.name).
						Notef(diag.Pos{}, "give it a key for each id of %s", n.role.Processes[i].Name)
				}
			}
		}
	}
	return nil
}
