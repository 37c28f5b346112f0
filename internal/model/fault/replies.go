package fault

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/model/layout"
)

// This file is about when a reply reaches its port. A connection's replies keep
// their order, so an early one that follows a held one is held with it.

// portOf is the port to which p's write w goes.
func portOf(w *ir.Write, p *ir.Process) slot {
	port := slot{w.View.Var, w.Index}
	if w.Index == nil && w.View.Var.PerSelf {
		port.key = named(p.Self)
	}
	return port
}

// isReply reports whether w writes a reply to a standard port.
func (m *model) isReply(w *ir.Write) bool {
	view := m.layout.ViewOf(w.View)
	return w.View.Standard && (view == layout.Port || view == layout.EarlyPort)
}

// holdsRepliesOn reports whether a step of n writes a held reply to the port v.
func (m *model) holdsRepliesOn(n *node, v *ir.Var) (found bool) {
	for _, p := range n.role.Processes {
		for _, step := range p.Steps {
			ir.WalkStmts(step.Body, func(s ir.Stmt) {
				w, ok := s.(*ir.Write)
				found = found || ok && w.View.Var == v && m.layout.ViewOf(w.View) == layout.Port
			})
		}
	}
	return found
}

// replyAtOnce is the model of a reply w of p that nothing holds.
func (m *model) replyAtOnce(w *ir.Write, p *ir.Process) stmts {
	if m.notes == nil {
		return w.Model
	}
	port := portOf(w, p)
	to := port.key
	if to == nil {
		to = num(0)
	}
	reply := named(w.Arg)
	noted := m.noteArrivals(port.v, tuple(record(fields{"to": to, "value": reply})))
	return append(stmts{when(m.call("PortIsOpen", port.get(), field(reply, "conn")), noted...)}, w.Model...)
}

// noteReleased reports those of the held replies in outs whose connections are still open.
func (m *model) noteReleased(port *ir.Var, outs *ir.Expr) stmts {
	out := &ir.Bound{Name: "out"}
	isOpen := m.call("PortIsOpen", at(whole(port), field(named(out), "to")), connOf(named(out)))
	test := &ir.Expr{Op: ir.OpLambda, Def: &ir.Def{Name: "LAMBDA", Params: []*ir.Bound{out}, Body: isOpen}}
	return m.noteArrivals(port, op(ir.OpSelectSeq, outs, test))
}

func (m *model) noteArrivals(port *ir.Var, outs *ir.Expr) stmts {
	return m.note(Arrive, -1, &node{ids: []*ir.Expr{str(port.Short)}}, outs)
}

func connOf(out *ir.Expr) *ir.Expr { return field(field(out, "value"), "conn") }

// trailing is the model of an early reply w, which is atOnce unless a reply before it on its connection is held.
func (m *model) trailing(w *ir.Write, n *node, atOnce stmts) stmts {
	var body stmts
	own := let(&body, "out", m.output(w, n))
	hasLeader := func(outs *ir.Expr) *ir.Expr {
		return over(ir.OpExists, op(ir.OpDomain, outs), func(i *ir.Expr) *ir.Expr {
			return op(ir.OpAnd, op(ir.OpEq, field(at(outs, i), "via"), field(own, "via")), op(ir.OpEq, connOf(at(outs, i)), connOf(own)))
		})
	}
	disk := slot{m.disk, n.key()}
	entries := let(&body, "entries", over(ir.OpFilter, op(ir.OpDomain, disk.get()), func(i *ir.Expr) *ir.Expr {
		return hasLeader(field(at(disk.get(), i), "held"))
	}))
	var behind stmts
	last := let(&behind, "last", over(ir.OpChoose, entries, func(i *ir.Expr) *ir.Expr {
		return over(ir.OpForall, entries, func(j *ir.Expr) *ir.Expr { return op(ir.OpLe, j, i) })
	}))
	held := op(ir.OpAppend, field(at(disk.get(), last), "held"), own)
	behind = append(behind, &ir.Assign{Var: m.disk, Path: []*ir.Expr{disk.key, last, str("held")}, Value: held, Args: []*ir.Expr{held}})
	return slices.Concat(body, stmts{&ir.If{
		Cond: hasLeader(whole(m.outbox)),
		Then: stmts{push(m.outbox, own)},
		Else: stmts{&ir.If{Cond: op(ir.OpNe, entries, op(ir.OpSet)), Then: behind, Else: atOnce}},
	}})
}
