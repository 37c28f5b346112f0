package mixed

import (
	"slices"

	"instep/internal/front/ir"
)

// transplant copies code of the old version, so that it runs on the variables and names of the new one.
type transplant struct {
	*naming
	into  *ir.Design // which gains the variables that only old code has
	names map[*ir.Bound]*ir.Bound
	made  map[*ir.Def]*ir.Def
	// copied has the expressions that have been copied, which are those without a partner.
	copied []*ir.Expr
	isCopy map[*ir.Expr]bool
}

func (t *transplant) name(b *ir.Bound) *ir.Bound {
	if now := t.names[b]; now != nil {
		return now
	}
	return b
}

func (t *transplant) allNames(names []*ir.Bound) (copied []*ir.Bound) {
	for _, b := range names {
		copied = append(copied, t.name(b))
	}
	return copied
}

func (t *transplant) variable(old *ir.Var) *ir.Var {
	if i := slices.IndexFunc(t.into.Vars, func(v *ir.Var) bool { return t.nameOf(v) == t.nameOf(old) }); i >= 0 {
		return t.into.Vars[i]
	}
	v := new(*old)
	v.Index = len(t.into.Vars)
	v.Name += "_old" // as a mixed model has it
	t.renamed[v] = old
	t.into.Vars = append(t.into.Vars, v)
	return v
}

func (t *transplant) def(old *ir.Def) *ir.Def {
	if t.made[old] == nil {
		d := new(*old)
		t.made[old] = d
		t.isLocal[d] = true // so that it is not taken for the new version's constant of its name
		d.Params = t.allNames(d.Params)
		d.Body = t.expr(d.Body)
	}
	return t.made[old]
}

// enter forgets the copies of e's local definitions, since the names around them may now stand for others.
func (t *transplant) enter(e *ir.Expr) {
	for _, d := range e.Defs {
		delete(t.made, d)
	}
	if e.Op == ir.OpLambda && t.isLocal[e.Def] {
		delete(t.made, e.Def)
	}
}

func (t *transplant) expr(old *ir.Expr) *ir.Expr {
	if old == nil {
		return nil
	}
	t.enter(old)
	t.copied = append(t.copied, old)
	e := new(*old)
	t.isCopy[e] = true
	e.Bound = t.name(e.Bound)
	e.Args, e.Defs, e.Binders = nil, nil, nil
	if e.Var != nil {
		e.Var = t.variable(e.Var)
	}
	if e.Def != nil {
		e.Def = t.def(e.Def)
	}
	for _, d := range old.Defs {
		e.Defs = append(e.Defs, t.def(d))
	}
	for _, b := range old.Binders {
		e.Binders = append(e.Binders, ir.Binder{Names: t.allNames(b.Names), Tuple: b.Tuple, Set: t.expr(b.Set)})
	}
	for _, arg := range old.Args {
		e.Args = append(e.Args, t.expr(arg))
	}
	return e
}

func (t *transplant) view(old *ir.View) *ir.View {
	view := new(*old)
	view.Var = t.variable(old.Var)
	return view
}

func (t *transplant) block(body []ir.Stmt) []ir.Stmt {
	return ir.RewriteModels(body, func(s ir.Stmt) []ir.Stmt {
		switch s := s.(type) {
		case *ir.Assert, *ir.Print:
			return nil
		case *ir.Assign:
			s.Var = t.variable(s.Var)
		case *ir.Read:
			s.View = t.view(s.View)
		case *ir.Write:
			s.View = t.view(s.View)
		case *ir.Goto:
			if s.Label = t.labelOf(0, s.Label); t.into.PC == nil {
				return nil
			}
		}
		return []ir.Stmt{withOperands(s, func(_ int, e *ir.Expr) *ir.Expr { return t.expr(e) })}
	})
}

// withOperands replaces the operands of s, which must be a copy.
func withOperands(s ir.Stmt, replace func(i int, e *ir.Expr) *ir.Expr) ir.Stmt {
	assign, isAssign := s.(*ir.Assign)
	if isAssign {
		assign.Path = slices.Clone(assign.Path)
	}
	for i, e := range operandsOf(s) {
		if *e != nil {
			*e = replace(i, *e)
		}
	}
	if isAssign {
		assign.Edit, assign.Args = ir.EditSet, []*ir.Expr{assign.Value}
	}
	return s
}
