package gogen

import (
	"slices"

	"instep/internal/compile/types"
	"instep/internal/front/ir"
	"instep/internal/model/layout"
)

// This file says what statements read and write, and where they can be abandoned.

type varSet map[*types.Var]bool

func (s varSet) meets(t varSet) bool {
	for v := range s {
		if t[v] {
			return true
		}
	}
	return false
}

// reads lists the variables that expressions may read.
func (g *generator) reads(all ...*types.Expr) varSet {
	found := varSet{}
	types.Walk(func(e *types.Expr) {
		if e.Op == ir.OpVar {
			found[e.Var] = true
		}
	}, all...)
	return found
}

func operands(body ...*types.Stmt) (all []*types.Expr) {
	types.WalkStmts(body, func(s *types.Stmt) { all = append(all, s.Operands()...) })
	return all
}

func writes(body ...*types.Stmt) varSet {
	found := varSet{}
	types.WalkStmts(body, func(s *types.Stmt) {
		if s.Kind == types.Assign {
			found[s.Var] = true
		}
	})
	return found
}

// blocks reports whether s itself can find that the step cannot go on.
func blocks(s *types.Stmt) bool {
	switch s.Kind {
	case types.Await, types.Choose:
		return true
	case types.Read:
		return s.View.Access().Read == layout.Input
	}
	return s.WaitsForRoom()
}

// hoist moves each guard ahead of the assignments before it on which it does not depend.
func (g *generator) hoist(body []*types.Stmt) []*types.Stmt {
	body = slices.Clone(body)
	for i, s := range body {
		if s.Kind == types.If || s.Kind == types.Either {
			moved := *s
			moved.Branches = slices.Clone(s.Branches)
			for j, b := range s.Branches {
				moved.Branches[j].Body = g.hoist(b.Body)
			}
			body[i] = &moved
		}
		if !blocks(s) || s.Kind == types.Write {
			continue
		}
		read := g.reads(s.Operands()...)
		for ; i > 0 && body[i-1].Kind == types.Assign && !read[body[i-1].Var]; i-- {
			body[i-1], body[i] = body[i], body[i-1]
		}
	}
	return body
}

// findUndone adds to undone the assignments after which the step can be abandoned.
// later says whether it can be once body has run; the result says whether it can be from the start of body.
func findUndone(body []*types.Stmt, later bool, undone map[*types.Stmt]bool) bool {
	for _, s := range slices.Backward(body) {
		switch {
		case s.Kind == types.Goto:
			later = false
		case s.Kind == types.Assign:
			undone[s] = later
		case s.Branches != nil:
			inside := false
			for _, b := range s.Branches {
				inside = findUndone(b.Body, later, undone) || inside
			}
			later = inside
		default:
			later = later || blocks(s)
		}
	}
	return later
}

// anyStmt reports whether s, or a statement in it, matches.
func anyStmt(s *types.Stmt, match func(*types.Stmt) bool) (found bool) {
	types.WalkStmts([]*types.Stmt{s}, func(s *types.Stmt) { found = found || match(s) })
	return found
}
