package fault

import (
	"cmp"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/model/layout"
)

// A client's connection can end while its node stays up: the network resets it, or the host
// drops it. The node then reads it as closed, and the client need not know yet. Unlike
// a restart, this leaves the requests that have arrived, and the node's volatile state.

// Breakable lists the ports on which d can tell a broken connection from a slow one:
// a node reads the closings, or a client asks whether its connection is open.
func Breakable(d *ir.Design, l *layout.Layout) (ports []*layout.Resource) {
	for _, r := range l.Resources {
		tells := func(p *ir.Process) bool {
			if l.RoleOf(p) == nil {
				return uses(p, r.Var, standard(d, "PortIsOpen"))
			}
			return slices.ContainsFunc(p.Views, func(v *ir.View) bool { return v.Var == r.Var && l.ViewOf(v) == layout.PortClosed })
		}
		if r.Kind == layout.KindPort && slices.ContainsFunc(d.Processes, tells) {
			ports = append(ports, r)
		}
	}
	return ports
}

// uses reports whether p's steps both read port and call operator.
func uses(p *ir.Process, port *ir.Var, operator *ir.Def) bool {
	var reads, calls bool
	for _, step := range p.Steps {
		ir.ReachStmts(step.Body, func(e *ir.Expr) {
			reads = reads || e.Var == port
			calls = calls || e.Op == ir.OpCall && e.Def == operator
		})
	}
	return reads && calls
}

// overrides reports whether the configuration sets a standard definition.
func (m *model) overrides(name string) bool {
	return slices.ContainsFunc(m.Model.Overrides, func(o ir.Override) bool { return o.Name == name })
}

// portsToBreak lists the ports whose connections the model breaks. A configuration that has no
// other faults, or plans its own schedule with Urgent or MayFail, has breaks only if it asks for them.
func (m *model) portsToBreak() []*layout.Resource {
	budget := standard(m.Design, "MaxBreaks")
	failsFreely := !m.isCalm && m.allows(total) && len(m.bounds.Urgent) == 0 && !m.overrides("MayFail")
	if budget == nil || !failsFreely && !m.overrides("MaxBreaks") {
		return nil
	}
	breaks, err := m.machine.Const(m.call("MaxBreaks"))
	if err != nil || !breaks.IsInt() {
		m.errs = append(m.errs, diag.Errorf(budget.Pos, "the configuration must set MaxBreaks to a number"))
		return nil
	}
	if breaks.Int() == 0 {
		return nil
	}
	return slices.DeleteFunc(Breakable(m.Design, m.layout), func(r *layout.Resource) bool {
		isClient := func(p *ir.Process) bool {
			return m.layout.RoleOf(p) == nil && len(m.idsOf[p]) > 0 && uses(p, r.Var, standard(m.Design, "PortSend"))
		}
		return !m.hasStandardMacros(r) || !slices.ContainsFunc(m.Processes, isClient)
	})
}

// hasStandardMacros reports whether r is used through those alone, and so has their shape.
func (m *model) hasStandardMacros(r *layout.Resource) bool {
	return !slices.ContainsFunc(m.Processes, func(p *ir.Process) bool {
		return m.layout.RoleOf(p) != nil && slices.ContainsFunc(p.Views, func(v *ir.View) bool { return v.Var == r.Var && !v.Standard })
	})
}

// addBreakBudget must come before the model's other added variables are listed.
func (m *model) addBreakBudget() {
	m.breakable = m.portsToBreak()
	if len(m.breakable) > 0 {
		needPC(m.Design)
		m.breaks = addVar(m.Design, "breaksLeft", m.call("MaxBreaks"))
	}
}

// resetEnds gives n's parts of r their initial values. The connections of a standard port are broken then.
func (m *model) resetEnds(n *node, r *layout.Resource) (body stmts) {
	ends := m.endsOf(n, r)
	if r.Kind != layout.KindPort || !m.hasStandardMacros(r) {
		return m.reset(ends)
	}
	for _, port := range ends {
		if m.reconnects {
			body = slices.Concat(body, m.reset([]slot{port}), m.note(Reopen, -1, &node{ids: []*ir.Expr{str(r.Var.Short)}}, cmp.Or(port.key, num(0))))
			continue
		}
		broken := let(&body, "broken", op(ir.OpUnion, m.call("PortBroken", port.get()), field(port.get(), "open")))
		body = append(body, m.reset([]slot{port})...)
		body = append(body, port.set(m.call("PortWithBroken", port.get(), broken)))
	}
	return body
}

// addBreaks adds the step Break, which ends one open connection. The branch for a port has the position of its variable.
func (m *model) addBreaks() {
	if m.breaks == nil {
		return
	}
	victim := &ir.Either{}
	for _, r := range m.breakable {
		var body stmts
		port := slot{v: r.Var}
		if !m.layout.Unkeyed(r) {
			port.key = choose(&body, "at", op(ir.OpDomain, whole(r.Var)))
		}
		conn := choose(&body, "conn", field(port.get(), "open"))
		// An invariant cannot tell a lost request from a late one.
		outcomes := m.call("PortBreaks", port.get(), conn, truth(m.Model.ChecksLiveness()))
		if m.Model.CheckDeadlock { // the budget may go unused, or a break would be a way out of a deadlock
			outcomes = op(ir.OpUnion, outcomes, op(ir.OpSet, port.get()))
		}
		left := choose(&body, "left", outcomes)
		body = append(body, m.note(Break, -1, &node{ids: []*ir.Expr{str(r.Var.Short)}}, tuple(cmp.Or(port.key, num(0)), conn))...)
		victim.Branches = append(victim.Branches, ir.Branch{Name: r.Var.Short, Pos: r.Var.Pos, Body: append(body, port.set(left))})
	}
	budget := whole(m.breaks)
	body := append(stmts{await(op(ir.OpNe, budget, num(0)))}, m.refreshing(stmts{victim}, nil, nil)...)
	m.addProcess("Break", m.breakable[0].Var.Pos, append(body, set(m.breaks, m.call("Spend", budget)))).Process.Fault = true
}
