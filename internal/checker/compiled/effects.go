package compiled

import (
	"instep/internal/front/ir"
)

func isFalse(e *ir.Expr) bool { return e.Op == ir.OpBool && e.Int == 0 }

func failsAssertion(e *ir.Expr) bool { return e.Op == ir.OpAssert && isFalse(e.Args[0]) }

// AlwaysBlocks reports whether s is `await FALSE`.
func AlwaysBlocks(s ir.Stmt) bool {
	await, ok := s.(*ir.Await)
	return ok && isFalse(await.Cond)
}

// neverPasses reports whether s is `await FALSE` or `assert FALSE`.
func neverPasses(s ir.Stmt) bool {
	assert, ok := s.(*ir.Assert)
	return AlwaysBlocks(s) || ok && (isFalse(assert.Cond) || failsAssertion(assert.Cond))
}

// idleBranches finds the branches of ifs on which step changes no variable,
// sends nothing and stays at its label. Such a step only drops what it has read.
func idleBranches(step *ir.Step) map[*[]ir.Stmt]bool {
	acts := func(body []ir.Stmt) (found bool) {
		ir.WalkStmts(body, func(s ir.Stmt) {
			switch s := s.(type) {
			case *ir.Assign:
				found = found || !s.Var.Ghost
			case *ir.Write:
				found = true
			case *ir.Goto:
				found = found || s.Label != step.Label
			}
		})
		return found
	}
	idle := map[*[]ir.Stmt]bool{}
	var search func(body []ir.Stmt)
	search = func(body []ir.Stmt) {
		for i, s := range body {
			if acts(body[:i]) || acts(body[i+1:]) {
				continue
			}
			switch s := s.(type) {
			case *ir.If:
				for _, branch := range []*[]ir.Stmt{&s.Then, &s.Else} {
					idle[branch] = !acts(*branch)
					search(*branch)
				}
			case *ir.Either:
				for _, b := range s.Branches {
					search(b.Body)
				}
			}
		}
	}
	search(step.Body)
	return idle
}
