package fault

import (
	"fmt"
	"slices"

	"instep/internal/ir"
)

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

// rewriteModels is rewrite, but it enters the Model of each Read and Write.
func rewriteModels(body []ir.Stmt, f func(ir.Stmt) []ir.Stmt) []ir.Stmt {
	return rewrite(body, func(s ir.Stmt) []ir.Stmt {
		switch s := s.(type) {
		case *ir.Read:
			s.Model = rewriteModels(s.Model, f)
		case *ir.Write:
			s.Model = rewriteModels(s.Model, f)
		}
		return f(s)
	})
}

// branches points at the statement lists in s.
func branches(s ir.Stmt) []*[]ir.Stmt {
	var lists []*[]ir.Stmt
	switch s := s.(type) {
	case *ir.If:
		lists = append(lists, &s.Then, &s.Else)
	case *ir.For:
		lists = append(lists, &s.Body)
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
	case *ir.For:
		return new(*s)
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
