package ir

import "slices"

// Walk calls visit on e and, while visit returns true, on the expressions in
// it. It enters LET definitions and lambdas, but not the Def of a call.
func Walk(e *Expr, visit func(*Expr) bool) {
	if e == nil || !visit(e) {
		return
	}
	for _, b := range e.Binders {
		Walk(b.Set, visit)
	}
	for _, d := range e.Defs {
		Walk(d.Body, visit)
	}
	if e.Op == OpLambda {
		Walk(e.Def.Body, visit)
	}
	for _, a := range e.Args {
		Walk(a, visit)
	}
}

// Reach calls visit on every expression in roots and, once each, in the definitions that they call.
func Reach(visit func(*Expr), roots ...*Expr) {
	seen := map[*Def]bool{}
	for roots = slices.Clone(roots); len(roots) > 0; roots = roots[1:] {
		Walk(roots[0], func(e *Expr) bool {
			visit(e)
			if e.Op == OpCall && !seen[e.Def] {
				seen[e.Def] = true
				roots = append(roots, e.Def.Body)
			}
			return true
		})
	}
}

// Reaches reports whether e, or a definition that it calls, has an expression that matches.
func Reaches(e *Expr, match func(*Expr) bool) (found bool) {
	Reach(func(e *Expr) { found = found || match(e) }, e)
	return found
}

// Mentions lists the variables that the expressions read, in themselves or in what they call.
func Mentions(roots ...*Expr) (vars []*Var) {
	Reach(func(e *Expr) {
		if e.Var != nil && !slices.Contains(vars, e.Var) {
			vars = append(vars, e.Var)
		}
	}, roots...)
	return vars
}

// WalkStmts calls visit on each statement in source order, branches included.
// It does not enter the Model of a Read or a Write.
func WalkStmts(body []Stmt, visit func(Stmt)) {
	for _, s := range body {
		visit(s)
		switch s := s.(type) {
		case *If:
			WalkStmts(s.Then, visit)
			WalkStmts(s.Else, visit)
		case *For:
			WalkStmts(s.Body, visit)
		case *Either:
			for _, b := range s.Branches {
				WalkStmts(b.Body, visit)
			}
		}
	}
}

// WalkModels is WalkStmts, but it enters the Model of each Read and Write.
func WalkModels(body []Stmt, visit func(Stmt)) {
	WalkStmts(body, func(s Stmt) {
		visit(s)
		_, model := Access(s)
		WalkModels(model, visit)
	})
}

// Operands lists the expressions that s itself evaluates. Some may be nil.
func Operands(s Stmt) []*Expr {
	switch s := s.(type) {
	case *Await:
		return []*Expr{s.Cond}
	case *Assert:
		return []*Expr{s.Cond}
	case *Print:
		return []*Expr{s.Value}
	case *If:
		return []*Expr{s.Cond}
	case *For:
		return []*Expr{s.From, s.To}
	case *Let:
		return []*Expr{s.Value}
	case *Choose:
		return []*Expr{s.Set}
	case *Assign:
		return slices.Concat(s.Path, s.Args)
	case *Read:
		return []*Expr{s.Index}
	case *Yield:
		return []*Expr{s.Value}
	case *Write:
		return []*Expr{s.Index, s.Value}
	}
	return nil
}

// Access returns the view and the Model of a Read or a Write, and nils for any other statement.
func Access(s Stmt) (*View, []Stmt) {
	switch s := s.(type) {
	case *Read:
		return s.View, s.Model
	case *Write:
		return s.View, s.Model
	}
	return nil, nil
}

// OnlyObserves reports whether a node that passes its assertions does the same without s, or s only binds a name.
func OnlyObserves(s Stmt) bool {
	switch s := s.(type) {
	case *Assert, *Print, *Let:
		return true
	case *Assign:
		return s.Var.Ghost
	case *If:
		return s.Observes || !slices.ContainsFunc(slices.Concat(s.Then, s.Else), func(s Stmt) bool { return !OnlyObserves(s) })
	}
	return false
}

// Same reports whether x and y are the same expression, wherever each was written.
func Same(x, y *Expr) bool {
	return x == y || x.Op == y.Op && x.Int == y.Int && x.Str == y.Str && x.Var == y.Var && x.Bound == y.Bound && x.Def == y.Def &&
		x.Binders == nil && x.Defs == nil && slices.Equal(x.Names, y.Names) && slices.EqualFunc(x.Args, y.Args, Same)
}

// FreshName adds underscores to name until the design has nothing called so.
func (d *Design) FreshName(name string) string {
	taken := func() bool {
		return slices.ContainsFunc(d.Vars, func(v *Var) bool { return v.Name == name }) ||
			slices.ContainsFunc(d.Defs, func(f *Def) bool { return f.Name == name }) ||
			slices.ContainsFunc(d.Processes, func(p *Process) bool {
				return p.Name == name || slices.ContainsFunc(p.Steps, func(s *Step) bool { return s.Label == name })
			})
	}
	for taken() {
		name += "_"
	}
	return name
}

// DependsOnlyOn reports whether e needs nothing but constants and these names.
func DependsOnlyOn(e *Expr, names ...*Bound) bool {
	var used []*Bound
	names = slices.Clone(names)
	constant := true
	Reach(func(e *Expr) {
		constant = constant && e.Var == nil
		for _, b := range e.Binders {
			names = append(names, b.Names...)
		}
		switch e.Op {
		case OpBound:
			used = append(used, e.Bound)
		case OpExcept:
			names = append(names, e.Bound)
		case OpCall, OpLambda:
			names = append(names, e.Def.Params...)
		}
		for _, d := range e.Defs {
			names = append(names, d.Params...)
		}
	}, e)
	return constant && !slices.ContainsFunc(used, func(b *Bound) bool { return !slices.Contains(names, b) })
}

// ReachStmts visits the expressions in body, in its models, and in the definitions that they call.
func ReachStmts(body []Stmt, visit func(*Expr)) {
	var roots []*Expr
	var walk func([]Stmt)
	walk = func(body []Stmt) {
		WalkStmts(body, func(s Stmt) {
			roots = append(roots, Operands(s)...)
			if r, ok := s.(*Read); ok && !r.View.Standard {
				walk(r.Model)
			} else if w, ok := s.(*Write); ok && !w.View.Standard {
				walk(w.Model)
			}
		})
	}
	walk(body)
	Reach(visit, roots...)
}
