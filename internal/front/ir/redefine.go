package ir

import "slices"

// Redefined is e with other definitions in the place of some. with gives nil for one that stays.
// The result shares with e each part that calls none of them.
func Redefined(e *Expr, with func(*Def) *Def) *Expr {
	r := redefinition{with, map[*Def]*Def{}}
	return r.expr(e)
}

type redefinition struct {
	with func(*Def) *Def
	made map[*Def]*Def
}

func (r redefinition) changes(e *Expr) bool {
	return Reaches(e, func(e *Expr) bool { return e.Def != nil && r.with(e.Def) != nil })
}

func (r redefinition) def(d *Def) *Def {
	if d == nil || r.made[d] != nil {
		return r.made[d]
	}
	switch other := r.with(d); {
	case other != nil:
		r.made[d] = other
	case r.changes(d.Body):
		r.made[d] = new(*d) // before its body, which may call it
		r.made[d].Body = r.expr(d.Body)
	default:
		r.made[d] = d
	}
	return r.made[d]
}

func (r redefinition) expr(e *Expr) *Expr {
	if !r.changes(e) {
		return e
	}
	e = new(*e)
	e.Def = r.def(e.Def)
	e.Args = slices.Clone(e.Args)
	for i, arg := range e.Args {
		e.Args[i] = r.expr(arg)
	}
	e.Defs = slices.Clone(e.Defs)
	for i, d := range e.Defs {
		e.Defs[i] = r.def(d)
	}
	e.Binders = slices.Clone(e.Binders)
	for i, b := range e.Binders {
		e.Binders[i].Set = r.expr(b.Set)
	}
	return e
}
