package fault

import (
	"fmt"
	"slices"

	"instep/internal/ir"
)

// cloner copies a design, so that a transformation may edit the copy in place.
// Shared expressions stay shared, and bound names are not copied.
type cloner struct {
	exprs map[*ir.Expr]*ir.Expr
	defs  map[*ir.Def]*ir.Def
	vars  map[*ir.Var]*ir.Var
	procs map[*ir.Process]*ir.Process
	steps map[*ir.Step]*ir.Step
	views map[*ir.View]*ir.View
}

// clone returns a deep copy of d, and every expression in the copy.
func clone(d *ir.Design) (*ir.Design, map[*ir.Expr]*ir.Expr) {
	c := &cloner{
		map[*ir.Expr]*ir.Expr{}, map[*ir.Def]*ir.Def{}, map[*ir.Var]*ir.Var{},
		map[*ir.Process]*ir.Process{}, map[*ir.Step]*ir.Step{}, map[*ir.View]*ir.View{},
	}
	n := *d
	n.Vars, n.PC = each(d.Vars, c.variable), c.variable(d.PC)
	n.Processes, n.Defs, n.Assumes = each(d.Processes, c.process), each(d.Defs, c.def), each(d.Assumes, c.expr)
	m := &n.Model
	m.Init, m.Next, m.Symmetry, m.View = c.expr(m.Init), c.expr(m.Next), c.expr(m.Symmetry), c.expr(m.View)
	m.Fairness = each(m.Fairness, c.expr)
	for _, list := range []*[]ir.Named{&m.Invariants, &m.Properties, &m.Constraints, &m.ActionConstraints, &m.Goals} {
		*list = each(*list, func(f ir.Named) ir.Named { f.Expr = c.expr(f.Expr); return f })
	}
	return &n, c.exprs
}

func each[T, U any](list []T, f func(T) U) []U {
	if list == nil {
		return nil
	}
	out := make([]U, len(list))
	for i, x := range list {
		out[i] = f(x)
	}
	return out
}

// once copies *old the first time it is asked to. fix then mends the copy's pointers.
func once[T any](copies map[*T]*T, old *T, fix func(*T)) *T {
	if n, ok := copies[old]; ok || old == nil {
		return n
	}
	n := new(*old)
	copies[old] = n
	fix(n)
	return n
}

func (c *cloner) expr(e *ir.Expr) *ir.Expr {
	return once(c.exprs, e, func(e *ir.Expr) {
		e.Args, e.Defs = each(e.Args, c.expr), each(e.Defs, c.def)
		e.Var, e.Def, e.Step = c.variable(e.Var), c.def(e.Def), c.step(e.Step)
		e.Binders = each(e.Binders, func(b ir.Binder) ir.Binder { b.Set = c.expr(b.Set); return b })
	})
}

func (c *cloner) def(d *ir.Def) *ir.Def {
	return once(c.defs, d, func(d *ir.Def) { d.Body = c.expr(d.Body) })
}

func (c *cloner) variable(v *ir.Var) *ir.Var {
	return once(c.vars, v, func(v *ir.Var) { v.Process, v.Init, v.Own = c.process(v.Process), c.expr(v.Init), c.expr(v.Own) })
}

func (c *cloner) process(p *ir.Process) *ir.Process {
	return once(c.procs, p, func(p *ir.Process) {
		p.IDs, p.Locals, p.Steps, p.Views = c.expr(p.IDs), each(p.Locals, c.variable), each(p.Steps, c.step), each(p.Views, c.view)
	})
}

func (c *cloner) step(s *ir.Step) *ir.Step {
	return once(c.steps, s, func(s *ir.Step) { s.Process, s.Body = c.process(s.Process), c.stmts(s.Body) })
}

func (c *cloner) view(v *ir.View) *ir.View {
	return once(c.views, v, func(v *ir.View) { v.Var = c.variable(v.Var) })
}

func (c *cloner) stmts(body []ir.Stmt) []ir.Stmt {
	return rewrite(body, func(s ir.Stmt) []ir.Stmt {
		switch s := s.(type) {
		case *ir.Await:
			s.Cond = c.expr(s.Cond)
		case *ir.Assert:
			s.Cond = c.expr(s.Cond)
		case *ir.Print:
			s.Value = c.expr(s.Value)
		case *ir.If:
			s.Cond = c.expr(s.Cond)
		case *ir.Let:
			s.Value = c.expr(s.Value)
		case *ir.Choose:
			s.Set = c.expr(s.Set)
		case *ir.Yield:
			s.Value = c.expr(s.Value)
		case *ir.Assign:
			s.Var, s.Path, s.Value, s.Args = c.variable(s.Var), each(s.Path, c.expr), c.expr(s.Value), each(s.Args, c.expr)
		case *ir.Read:
			s.View, s.Index, s.Model = c.view(s.View), c.expr(s.Index), c.stmts(s.Model)
		case *ir.Write:
			s.View, s.Index, s.Value, s.Model = c.view(s.View), c.expr(s.Index), c.expr(s.Value), c.stmts(s.Model)
		}
		return []ir.Stmt{s}
	})
}

// rewrite replaces each statement of body, innermost first, with what f makes
// of a copy of it. It does not enter the Model of a Read or a Write.
func rewrite(body []ir.Stmt, f func(ir.Stmt) []ir.Stmt) []ir.Stmt {
	var out []ir.Stmt
	for _, s := range body {
		s = copyStmt(s)
		for _, list := range branches(s) {
			*list = rewrite(*list, f)
		}
		out = append(out, f(s)...)
	}
	return out
}

// branches points at the statement lists in s.
func branches(s ir.Stmt) []*[]ir.Stmt {
	var lists []*[]ir.Stmt
	switch s := s.(type) {
	case *ir.If:
		lists = append(lists, &s.Then, &s.Else)
	case *ir.Either:
		for i := range s.Branches {
			lists = append(lists, &s.Branches[i].Body)
		}
	}
	return lists
}

func copyStmt(s ir.Stmt) ir.Stmt {
	switch s := s.(type) {
	case *ir.Await:
		return new(*s)
	case *ir.Assert:
		return new(*s)
	case *ir.Print:
		return new(*s)
	case *ir.If:
		return new(*s)
	case *ir.Either:
		n := *s
		n.Branches = slices.Clone(s.Branches)
		return &n
	case *ir.Let:
		return new(*s)
	case *ir.Choose:
		return new(*s)
	case *ir.Goto:
		return new(*s)
	case *ir.Cut:
		return new(*s)
	case *ir.Assign:
		return new(*s)
	case *ir.Read:
		return new(*s)
	case *ir.Yield:
		return new(*s)
	case *ir.Write:
		return new(*s)
	}
	panic(fmt.Sprintf("fault: unknown statement %T", s))
}

// walkAll is ir.WalkStmts, but it enters the Model of each Read and Write.
func walkAll(body []ir.Stmt, visit func(ir.Stmt)) {
	ir.WalkStmts(body, func(s ir.Stmt) {
		visit(s)
		switch s := s.(type) {
		case *ir.Read:
			walkAll(s.Model, visit)
		case *ir.Write:
			walkAll(s.Model, visit)
		}
	})
}

// number gives the step's choices, reads and writes their sites.
func number(step *ir.Step) {
	step.Sites = 0
	next := func() int { step.Sites++; return step.Sites - 1 }
	ir.WalkStmts(step.Body, func(s ir.Stmt) {
		switch s := s.(type) {
		case *ir.Either:
			s.Site = next()
		case *ir.Choose:
			s.Site = next()
		case *ir.Read:
			s.Site = next()
		case *ir.Write:
			s.Site = next()
		}
	})
}

// runsOff reports whether a path through body can reach its end without a Goto.
func runsOff(body []ir.Stmt) bool {
	for _, s := range body {
		if _, ok := s.(*ir.Goto); ok {
			return false
		}
		if lists := branches(s); lists != nil && !slices.ContainsFunc(lists, func(l *[]ir.Stmt) bool { return runsOff(*l) }) {
			return false
		}
	}
	return true
}

// atExits runs last at the end of every path through body.
func atExits(body, last []ir.Stmt) []ir.Stmt {
	open := runsOff(body)
	body = rewrite(body, func(s ir.Stmt) []ir.Stmt {
		if _, ok := s.(*ir.Goto); ok {
			return append(copyStmts(last), s)
		}
		return []ir.Stmt{s}
	})
	if open {
		body = append(body, copyStmts(last)...)
	}
	return body
}

func copyStmts(body []ir.Stmt) []ir.Stmt {
	return rewrite(body, func(s ir.Stmt) []ir.Stmt { return []ir.Stmt{s} })
}
