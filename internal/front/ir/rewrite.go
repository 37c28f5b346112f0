package ir

import (
	"fmt"
	"slices"
)

// Rewrite replaces each statement of body, innermost first, with what f makes
// of a copy of it. It does not enter the Model of a Read or a Write.
func Rewrite(body []Stmt, f func(Stmt) []Stmt) []Stmt {
	var out []Stmt
	for _, s := range body {
		s = CopyStmt(s)
		for _, list := range Blocks(s) {
			*list = Rewrite(*list, f)
		}
		out = append(out, f(s)...)
	}
	return out
}

// RewriteModels is Rewrite, but it enters the Model of each Read and Write.
func RewriteModels(body []Stmt, f func(Stmt) []Stmt) []Stmt {
	return Rewrite(body, func(s Stmt) []Stmt {
		switch s := s.(type) {
		case *Read:
			s.Model = RewriteModels(s.Model, f)
		case *Write:
			s.Model = RewriteModels(s.Model, f)
		}
		return f(s)
	})
}

// Blocks points at the statement lists in s.
func Blocks(s Stmt) []*[]Stmt {
	var lists []*[]Stmt
	switch s := s.(type) {
	case *If:
		lists = append(lists, &s.Then, &s.Else)
	case *For:
		lists = append(lists, &s.Body)
	case *Either:
		for i := range s.Branches {
			lists = append(lists, &s.Branches[i].Body)
		}
	}
	return lists
}

// CopyStmt copies s, but not the statements in it.
func CopyStmt(s Stmt) Stmt {
	switch s := s.(type) {
	case *Await:
		return new(*s)
	case *Assert:
		return new(*s)
	case *Print:
		return new(*s)
	case *If:
		return new(*s)
	case *Either:
		n := *s
		n.Branches = slices.Clone(s.Branches)
		return &n
	case *For:
		return new(*s)
	case *Let:
		return new(*s)
	case *Choose:
		return new(*s)
	case *Goto:
		return new(*s)
	case *Cut:
		return new(*s)
	case *Assign:
		return new(*s)
	case *Read:
		return new(*s)
	case *Yield:
		return new(*s)
	case *Write:
		return new(*s)
	}
	panic(fmt.Sprintf("ir: unknown statement %T", s))
}

// NumberSites gives the step's choices, reads and writes their sites.
func NumberSites(step *Step) {
	step.Sites = 0
	next := func() int {
		step.Sites++
		return step.Sites - 1
	}
	WalkStmts(step.Body, func(s Stmt) {
		switch s := s.(type) {
		case *Either:
			s.Site = next()
		case *Choose:
			s.Site = next()
		case *Read:
			s.Site = next()
		case *Write:
			s.Site = next()
		}
	})
}

// RunsOff reports whether a path through body can reach its end without a Goto.
func RunsOff(body []Stmt) bool {
	for _, s := range body {
		if _, ok := s.(*Goto); ok {
			return false
		}
		if lists := Blocks(s); lists != nil && !slices.ContainsFunc(lists, func(l *[]Stmt) bool { return RunsOff(*l) }) {
			return false
		}
	}
	return true
}

// AtExits runs last at the end of every path through body.
func AtExits(body, last []Stmt) []Stmt {
	open := RunsOff(body)
	body = Rewrite(body, func(s Stmt) []Stmt {
		if _, ok := s.(*Goto); ok {
			return append(CopyStmts(last), s)
		}
		return []Stmt{s}
	})
	if open {
		body = append(body, CopyStmts(last)...)
	}
	return body
}

// CopyStmts copies statements and those in them, but no expression.
func CopyStmts(body []Stmt) []Stmt {
	return Rewrite(body, func(s Stmt) []Stmt { return []Stmt{s} })
}
