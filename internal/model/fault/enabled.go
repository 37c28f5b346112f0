package fault

import (
	"maps"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/model/layout"
)

// readsState reports whether d reads variables and can be written out in place.
func readsState(d *ir.Def) bool {
	return len(ir.Mentions(d.Body)) > 0 && !d.Recursive && !slices.ContainsFunc(d.Params, func(p *ir.Bound) bool { return p.Arity > 0 })
}

// guard turns statements into the condition under which they can run to their end.
type guard struct {
	*model
	pos   diag.Pos
	self  *ir.Expr
	names map[*ir.Bound]*ir.Expr
}

func (g guard) with(b *ir.Bound, value *ir.Expr) guard {
	g.names = maps.Clone(g.names)
	g.names[b] = value
	return g
}

func (g guard) enabled(body stmts) *ir.Expr {
	if !canBlock(body) {
		return truth(true)
	}
	rest := body[1:]
	switch s := body[0].(type) {
	case *ir.Await:
		return op(ir.OpAnd, g.expr(s.Cond), g.enabled(rest))
	case *ir.Let:
		return g.with(s.Name, g.expr(s.Value)).enabled(rest)
	case *ir.Choose:
		return over(ir.OpExists, g.expr(s.Set), func(x *ir.Expr) *ir.Expr { return g.with(s.Name, x).enabled(rest) })
	case *ir.If:
		return op(ir.OpIf, g.expr(s.Cond), g.enabled(slices.Concat(s.Then, rest)), g.enabled(slices.Concat(s.Else, rest)))
	case *ir.Either:
		return anyOf(each(s.Branches, func(b ir.Branch) *ir.Expr { return g.enabled(slices.Concat(b.Body, rest)) })...)
	case *ir.Read:
		if !canBlock(rest) {
			return g.enabled(s.Model)
		}
	case *ir.Assert, *ir.Print, *ir.Cut:
		return g.enabled(rest)
	}
	g.errs = append(g.errs, diag.Errorf(g.pos, "this cannot be urgent, because it may block after it has changed something").
		Notef(body[0].Position(), "the change is here"))
	return truth(false)
}

// canBlock reports whether body might have no way to its end.
func canBlock(body stmts) bool {
	for _, s := range body {
		switch s := s.(type) {
		case *ir.Goto, *ir.Yield:
			return false
		case *ir.Await, *ir.Choose:
			return true
		case *ir.Either:
			if !slices.ContainsFunc(s.Branches, func(b ir.Branch) bool { return !canBlock(b.Body) }) {
				return true
			}
		case *ir.If:
			if canBlock(s.Then) || canBlock(s.Else) {
				return true
			}
		case *ir.Read:
			answers := s.View.Standard && layout.View(s.View.Macro).Access().Read == layout.Answer
			if !answers && canBlock(s.Model) {
				return true
			}
		case *ir.Write:
			if canBlock(s.Model) {
				return true
			}
		}
	}
	return false
}

// expr is e with self and the statements' names filled in.
func (g guard) expr(e *ir.Expr) *ir.Expr {
	defs := map[*ir.Def]*ir.Def{}
	var fill func(e *ir.Expr) *ir.Expr
	local := func(d *ir.Def) *ir.Def { return once(defs, d, func(d *ir.Def) { d.Body = fill(d.Body) }) }
	fill = func(e *ir.Expr) *ir.Expr {
		switch {
		case e == nil:
			return nil
		case e.Op == ir.OpOwn:
			return at(whole(e.Var), g.self)
		case e.Op == ir.OpBound && g.names[e.Bound] != nil:
			return g.names[e.Bound]
		case e.Op == ir.OpCall && defs[e.Def] == nil && readsState(e.Def):
			// A call would see the state at the start of the step.
			inner := g
			for i, p := range e.Def.Params {
				inner = inner.with(p, fill(e.Args[i]))
			}
			return inner.expr(e.Def.Body)
		}
		n := *e
		for _, d := range e.Defs {
			defs[d] = new(*d)
		}
		n.Defs = each(e.Defs, func(d *ir.Def) *ir.Def {
			defs[d].Body = fill(d.Body)
			return defs[d]
		})
		if e.Op == ir.OpLambda || defs[e.Def] != nil {
			n.Def = local(e.Def)
		}
		n.Args = each(e.Args, fill)
		n.Binders = each(e.Binders, func(b ir.Binder) ir.Binder {
			b.Set = fill(b.Set)
			return b
		})
		return &n
	}
	return fill(e)
}
