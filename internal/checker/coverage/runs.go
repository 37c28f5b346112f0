package coverage

import (
	"cmp"
	"slices"
	"sync"

	"instep/internal/checker/compiled"
	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/model/project"
)

// This file says which branches a run of compiled nodes took, and which a specification did.

// Branch is a way that code can go.
type Branch struct {
	diag.Pos
	Name string `json:"name"`
	Ran  bool   `json:"ran"`
	// Due says that the request alone chooses the branch, that it does more than answer, and that it has no waiver.
	// So if it did not run, the clients sent no request that is valid for it.
	Due bool `json:"-"`
}

func sortBranches(branches []Branch) []Branch {
	slices.SortFunc(branches, func(a, b Branch) int {
		return cmp.Or(cmp.Compare(a.File, b.File), a.Line-b.Line, a.Col-b.Col, cmp.Compare(a.Name, b.Name))
	})
	return slices.CompactFunc(branches, func(a, b Branch) bool { return a.Name == b.Name })
}

// Tally is the labels and the branches of statements that nodes have entered. Goroutines may share one.
type Tally struct{ entered sync.Map }

// Enter notes a branch.
func (t *Tally) Enter(b compiled.Branch) { t.entered.Store(branchEvent(b), true) }

// Branches lists a design's labels and branches of statements, but for those behind one that did not run.
// design is fresh from lowering for production, and is used up.
// ports names the variables through which clients reach it.
func (t *Tally) Branches(design *ir.Design, settings project.Settings, ports []string) ([]Branch, error) {
	source, err := compiled.SourceOf(design)
	if err != nil {
		return nil, err
	}
	chosen := requestChoices{ports: ports, branches: map[compiled.Branch]bool{}}
	for _, p := range compiled.Processes(design, settings) {
		for _, step := range p.Steps {
			chosen.find(step.Body, []*ir.Bound{p.Self})
		}
	}
	var branches []Branch
	compiled.Rewriter{Enter: func(b compiled.Branch, idle bool) (bool, *ir.Expr) {
		name, written := nameOf(source, b)
		if !written || idle || b.Kind == compiled.Condition || slices.Contains(design.Tried, b.Pos) {
			return true, nil
		}
		_, ran := t.entered.Load(branchEvent(b))
		waived := slices.ContainsFunc(settings.Waivers, func(w project.Waiver) bool { return w.Name == name })
		branches = append(branches, Branch{b.Pos, name, ran, chosen.branches[b] && !waived})
		return ran, nil
	}}.Rewrite(design, settings)
	return sortBranches(branches), nil
}

// requestChoices finds the branches of ifs that a request alone chooses, and that do more than answer.
type requestChoices struct {
	ports    []string
	branches map[compiled.Branch]bool
}

// find goes through statements. known has the names that stand for self, a request, or something made of those.
func (c requestChoices) find(body []ir.Stmt, known []*ir.Bound) {
	for _, s := range body {
		switch s := s.(type) {
		case *ir.Read:
			if slices.Contains(c.ports, s.View.Var.Name) {
				known = append(slices.Clip(known), s.Into)
			}
		case *ir.Let:
			if ir.DependsOnlyOn(s.Value, known...) {
				known = append(slices.Clip(known), s.Name)
			}
		case *ir.For:
			if ir.DependsOnlyOn(s.From, known...) && ir.DependsOnlyOn(s.To, known...) {
				known = append(slices.Clip(known), s.Name)
			}
		case *ir.If:
			if isAboutRequest(s.Cond, known) {
				c.branches[compiled.Branch{Pos: s.Pos, Kind: compiled.If, Index: 1}] = c.acts(s.Else)
			}
			if isAboutRequest(s.Cond, known) || requiresValid(s.Cond, known) {
				c.branches[compiled.Branch{Pos: s.Pos, Kind: compiled.If}] = c.acts(s.Then)
			}
		}
		for _, block := range ir.Blocks(s) {
			c.find(*block, known)
		}
	}
}

// isAboutRequest reports whether a condition depends on a request, and on no state. known begins with self.
func isAboutRequest(cond *ir.Expr, known []*ir.Bound) bool {
	return ir.DependsOnlyOn(cond, known...) && !ir.DependsOnlyOn(cond, known[0])
}

// requiresValid reports whether a conjunct tests the request alone, for more than which kind it is.
func requiresValid(cond *ir.Expr, known []*ir.Bound) bool {
	return cond.Op == ir.OpAnd && slices.ContainsFunc(cond.Args, func(e *ir.Expr) bool {
		selects := slices.Contains([]ir.Op{ir.OpEq, ir.OpIn}, e.Op) && e.Args[0].Op == ir.OpApply
		return requiresValid(e, known) || e.Op != ir.OpAnd && !selects && isAboutRequest(e, known)
	})
}

func (c requestChoices) acts(body []ir.Stmt) (found bool) {
	ir.WalkStmts(body, func(s ir.Stmt) {
		switch s := s.(type) {
		case *ir.Assign:
			found = found || !s.Var.Ghost
		case *ir.Write:
			found = found || !slices.Contains(c.ports, s.View.Var.Name)
		}
	})
	return found
}

// Arms is the arms of IF and CASE in some formulas of a design, by the numbers of their probes.
type Arms []compiled.Branch

// Probe gives a copy of e that has a probe in each arm.
func (a *Arms) Probe(d *ir.Design, e *ir.Expr) *ir.Expr {
	return compiled.Rewriter{Enter: func(b compiled.Branch, _ bool) (bool, *ir.Expr) {
		*a = append(*a, b)
		return true, &ir.Expr{Op: ir.OpProbe, Int: int64(len(*a) - 1)}
	}}.RewriteExpr(d, e)
}

// Branches lists the arms, given the probes that were hit.
func (a Arms) Branches(d *ir.Design, hit []int) (branches []Branch, err error) {
	source, err := compiled.SourceOf(d)
	if err != nil {
		return nil, err
	}
	for _, b := range a {
		if name, written := nameOf(source, b); written {
			ran := slices.ContainsFunc(hit, func(n int) bool { return a[n] == b })
			branches = append(branches, Branch{Pos: b.Pos, Name: name, Ran: ran})
		}
	}
	return sortBranches(branches), nil
}
