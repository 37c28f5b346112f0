package fault

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/layout"
)

// Stranger is a client that does all that a real one can, within bounds, in place of the design's own.
// It sends any of the requests at any time, on a new connection or behind others on an open one, and may close any.
type Stranger struct {
	Requests int // in all
	Ports    []Menu
	// KeepsOwnGhosts leaves the nodes their own ghosts, and their assertions about those.
	KeepsOwnGhosts bool
}

// Menu is what a Stranger may send to one port.
type Menu struct {
	Port   string
	Bodies []value.Value // each may go to any node that has the port
	Conns  []value.Value // the names of its connections, in the order in which it opens them
}

// addStranger stops each model-only process that uses a port, and adds s.
func (m *model) addStranger(s *Stranger) {
	if m.mode.isUnsplit() {
		m.bounds.Urgent = nil // it was chosen for the design's own clients, and may rule out what explains a stranger's history
	}
	for _, p := range m.Processes {
		isClient := m.layout.RoleOf(p) == nil && m.usesPorts(p)
		for _, step := range p.Steps {
			if isClient {
				step.Body = disabled(step)
			} else if m.layout.RoleOf(p) != nil {
				step.Body = withoutGhosts(step.Body, func(v *ir.Var) bool { return v.Ghost && (!s.KeepsOwnGhosts || v.Process != p) })
			}
		}
	}
	left := addVar(m.Design, "requestsLeft", num(s.Requests))
	moves := &ir.Either{}
	for _, menu := range s.Ports {
		r := m.layout.Resources[slices.IndexFunc(m.layout.Resources, func(r *layout.Resource) bool { return r.Var.Short == menu.Port })]
		// For each connection, its node and how many requests it has carried.
		conns := addVar(m.Design, menu.Port+"_connections", tuple())
		moves.Branches = append(moves.Branches, ir.Branch{Body: m.strangerSends(menu, r.Var, conns, left)})
		if slices.ContainsFunc(m.nodes, func(n *node) bool {
			return slices.Contains(m.resourcesOf(n, func(v layout.View) bool { return v == layout.PortClosed }), r)
		}) {
			moves.Branches = append(moves.Branches, ir.Branch{Body: m.strangerCloses(menu, r.Var, conns)})
		}
	}
	m.addProcess("AnyClient", m.Processes[0].Pos, stmts{moves})
}

// withoutGhosts leaves out what a node's step does with ghosts, which the design's own clients keep up.
func withoutGhosts(body stmts, isGhost func(*ir.Var) bool) stmts {
	haunted := map[*ir.Bound]bool{}
	isHaunted := func(e *ir.Expr) bool {
		return ir.Reaches(e, func(e *ir.Expr) bool { return e.Var != nil && isGhost(e.Var) || haunted[e.Bound] })
	}
	ir.WalkStmts(body, func(s ir.Stmt) {
		if let, ok := s.(*ir.Let); ok && isHaunted(let.Value) {
			haunted[let.Name] = true
		}
	})
	return ir.Rewrite(body, func(s ir.Stmt) stmts {
		_, isLet := s.(*ir.Let)
		assign, isAssign := s.(*ir.Assign)
		if !isLet && ir.OnlyObserves(s) && (isAssign && isGhost(assign.Var) || slices.ContainsFunc(ir.Operands(s), isHaunted)) {
			return nil
		}
		return stmts{s}
	})
}

func (m *model) usesPorts(p *ir.Process) (found bool) {
	for _, step := range p.Steps {
		ir.WalkModels(step.Body, func(s ir.Stmt) {
			if a, ok := s.(*ir.Assign); ok {
				r := m.layout.ResourceOf(a.Var)
				found = found || r != nil && r.Kind == layout.KindPort
			}
		})
	}
	return found
}

func (m *model) strangerSends(menu Menu, ports, conns, left *ir.Var) stmts {
	body := stmts{await(op(ir.OpGt, whole(left), num(0)))}
	request := at(tuple(each(menu.Bodies, eval.Literal)...), choose(&body, "request", op(ir.OpRange, num(1), num(len(menu.Bodies)))))
	to := choose(&body, "to", op(ir.OpDomain, whole(ports)))
	i := choose(&body, "connection", op(ir.OpRange, num(1), op(ir.OpAdd, length(whole(conns)), num(1))))
	body = append(body, await(op(ir.OpLe, i, num(len(menu.Conns)))))
	name := let(&body, "conn", menu.conn(i))
	port := slot{ports, to}
	own := slot{conns, i}
	body = append(body, &ir.If{
		Cond: op(ir.OpGt, i, length(whole(conns))),
		Then: stmts{push(conns, tuple(to, num(0)))},
		Else: stmts{await(op(ir.OpAnd, op(ir.OpEq, at(own.get(), num(1)), to), m.call("PortIsOpen", port.get(), name)))},
	})
	seq := let(&body, "seq", op(ir.OpAdd, at(own.get(), num(2)), num(1))) // real ports count from 1
	return append(body,
		port.set(m.call("PortSend", port.get(), name, seq, request)),
		own.set(tuple(to, seq)),
		set(left, op(ir.OpSub, whole(left), num(1))))
}

func (m *model) strangerCloses(menu Menu, ports, conns *ir.Var) (body stmts) {
	i := choose(&body, "connection", op(ir.OpDomain, whole(conns)))
	port := slot{ports, at(at(whole(conns), i), num(1))}
	return append(body, await(m.call("PortIsOpen", port.get(), menu.conn(i))), port.set(m.call("PortClose", port.get(), menu.conn(i))))
}

// conn is the name of the i-th connection.
func (menu Menu) conn(i *ir.Expr) *ir.Expr { return at(tuple(each(menu.Conns, eval.Literal)...), i) }

// disabled is a body for step that is never enabled. It keeps the names of the first branches, which Urgent may list.
func disabled(step *ir.Step) stmts {
	never := stmts{await(truth(false))}
	first := leadingEither(step)
	if first == nil {
		return never
	}
	return stmts{&ir.Either{Branches: each(first.Branches, func(b ir.Branch) ir.Branch { return ir.Branch{Name: b.Name, Pos: b.Pos, Body: never} })}}
}
