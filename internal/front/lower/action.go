package lower

import (
	"maps"
	"slices"

	"instep/internal/front/ir"
)

// In an instance of a module, a variable may stand for any expression, so an
// algorithm there cannot be run, only checked against. This file turns its
// steps into actions, and works out ENABLED for the actions of an instance.

// slot identifies a variable of the design, or the stand-in for one of an instance.
type slot struct {
	v *ir.Var
	d *ir.Def
}

func (l *lowerer) slotOf(e *ir.Expr) (s slot, ok bool) {
	return slot{e.Var, e.Def}, e.Op == ir.OpVar || e.Op == ir.OpCall && l.standIns[e.Def]
}

// valuation gives some variables new values.
type valuation map[slot]*ir.Expr

func (v valuation) with(s slot, e *ir.Expr) valuation {
	next := maps.Clone(v)
	next[s] = e
	return next
}

// relator follows the paths through one step.
type relator struct {
	a      *algorithm
	self   *ir.Expr
	values map[*ir.Bound]*ir.Expr
	step   *ir.Step
}

// relation is the action of process self taking step s.
func (a *algorithm) relation(s *ir.Step, self *ir.Expr) *ir.Expr {
	r := &relator{a: a, self: self, step: s, values: map[*ir.Bound]*ir.Expr{}}
	if self != nil {
		r.values[s.Process.Self] = self
	}
	action := r.path(s.Body, valuation{})
	if a.pc == nil {
		return action
	}
	return op(ir.OpAnd, s.Pos, a.at(self, s.Label), action)
}

// expr is e after the assignments in now. Definitions still see the old state.
func (r *relator) expr(e *ir.Expr, now valuation) *ir.Expr {
	return rewriter{l: r.a.l, values: r.values, replace: func(e *ir.Expr) *ir.Expr {
		if s, ok := r.a.l.slotOf(e); ok {
			return now[s]
		}
		return nil
	}}.apply(e)
}

// named is LET name == value IN body(name).
func named(name string, value *ir.Expr, body func(*ir.Expr) *ir.Expr) *ir.Expr {
	d := &ir.Def{Name: name, Pos: value.Pos, Body: value}
	return let([]*ir.Def{d}, body(call(value.Pos, d)))
}

// path is the action of running todo, the rest of the step.
func (r *relator) path(todo []ir.Stmt, now valuation) *ir.Expr {
	if len(todo) == 0 {
		return r.finish(now)
	}
	pos := todo[0].Position()
	rest := todo[1:]
	r.a.l.enter(pos)
	defer r.a.l.leave()
	then := func(first []ir.Stmt) *ir.Expr { return r.path(slices.Concat(first, rest), now) }
	binding := func(b *ir.Bound, first []ir.Stmt) func(*ir.Expr) *ir.Expr {
		return func(value *ir.Expr) *ir.Expr {
			r.values[b] = value
			return then(first)
		}
	}
	switch s := todo[0].(type) {
	case *ir.Await:
		return op(ir.OpAnd, pos, r.expr(s.Cond, now), then(nil))
	case *ir.Assert:
		return op(ir.OpAnd, pos, op(ir.OpAssert, pos, r.expr(s.Cond, now), str(pos, "assertion failed")), then(nil))
	case *ir.If:
		return op(ir.OpIf, pos, r.expr(s.Cond, now), then(s.Then), then(s.Else))
	case *ir.Either:
		var parts []*ir.Expr
		for _, b := range s.Branches {
			parts = append(parts, then(b.Body))
		}
		return junction(ir.OpOr, pos, parts...)
	case *ir.Let:
		return named(s.Name.Name, r.expr(s.Value, now), binding(s.Name, nil))
	case *ir.Choose:
		return over(ir.OpExists, s.Name.Name, r.expr(s.Set, now), binding(s.Name, nil))
	case *ir.For:
		r.a.l.errorf(pos, "a step with a `for` cannot be used as an action of an instantiated module")
	case *ir.Read:
		return then(yieldsInto(s.Model, s.Into))
	case *ir.Write:
		return named(s.Arg.Name, r.expr(s.Value, now), binding(s.Arg, s.Model))
	case *ir.Assign:
		return r.assign(s, rest, now)
	case *ir.Goto:
		return r.assign(&ir.Assign{At: s.At, Var: r.a.pc.Var, Own: r.a.multi, Value: str(pos, s.Label)}, nil, now)
	}
	return then(nil)
}

// yieldsInto turns each yield, which is the last statement of its path, into a Let of into.
func yieldsInto(model []ir.Stmt, into *ir.Bound) []ir.Stmt {
	model = slices.Clone(model)
	for i, s := range model {
		switch s := s.(type) {
		case *ir.Yield:
			model[i] = &ir.Let{At: s.At, Name: into, Value: s.Value}
		case *ir.If:
			model[i] = &ir.If{At: s.At, Cond: s.Cond, Then: yieldsInto(s.Then, into), Else: yieldsInto(s.Else, into)}
		case *ir.Either:
			either := &ir.Either{At: s.At}
			for _, b := range s.Branches {
				either.Branches = append(either.Branches, ir.Branch{Body: yieldsInto(b.Body, into)})
			}
			model[i] = either
		}
	}
	return model
}

func (r *relator) assign(s *ir.Assign, rest []ir.Stmt, now valuation) *ir.Expr {
	i := slices.IndexFunc(r.a.state, func(v *variable) bool { return v.Var == s.Var })
	if i < 0 {
		return r.a.l.unsupportedExpr(s.Pos, "assigning a variable from outside the algorithm, in an instance of its module,")
	}
	whole := r.a.l.whole(r.a.state[i], s.Pos)
	path := s.Path
	if s.Own {
		path = append([]*ir.Expr{r.self}, path...)
	}
	slot, _ := r.a.l.slotOf(whole)
	return named(s.Var.Short+"After", r.expr(except(whole, path, s.Value), now), func(value *ir.Expr) *ir.Expr {
		return r.path(rest, now.with(slot, value))
	})
}

// finish says that each variable's next value is its value now.
func (r *relator) finish(now valuation) *ir.Expr {
	var parts []*ir.Expr
	pos := r.step.Pos
	for _, v := range r.a.state {
		whole := r.a.l.whole(v, pos)
		parts = append(parts, op(ir.OpEq, pos, op(ir.OpPrime, pos, whole), r.expr(whole, now)))
	}
	return junction(ir.OpAnd, pos, parts...)
}

// hides reports whether some variable of w stands for anything but a variable of its own.
func (l *lowerer) hides(w *world) bool {
	return slices.ContainsFunc(w.variables, func(v *variable) bool { return l.whole(v, v.Pos).Op != ir.OpVar })
}

// fair is WF_sub(action) or SF_sub(action), as written in world w.
func (l *lowerer) fair(w *world, strong bool, action, sub *ir.Expr) *ir.Expr {
	pos := action.Pos
	kind := ir.OpWF
	outer := ir.OpAlways
	inner := ir.OpEventually
	if strong {
		kind = ir.OpSF
		outer = ir.OpEventually
		inner = ir.OpAlways
	}
	if !l.hides(w) {
		return op(kind, pos, sub, action)
	}
	taken := angle(pos, action, sub)
	disabled := op(ir.OpNot, pos, l.enabled(w, taken))
	return op(ir.OpOr, pos, op(outer, pos, op(inner, pos, disabled)), op(ir.OpAlways, pos, op(ir.OpEventually, pos, taken)))
}

// enabled is ENABLED action, as written in world w. It ranges over next values
// of w's own variables, not of those in the expressions that stand for them.
func (l *lowerer) enabled(w *world, action *ir.Expr) *ir.Expr {
	if !l.hides(w) {
		return op(ir.OpEnabled, action.Pos, action)
	}
	return l.satisfiable([]*ir.Expr{action}, valuation{})
}

// satisfiable is the state predicate that some next state satisfies all of
// todo. Like TLC, it reads the first x' = e or x' \in S as giving x its value.
func (l *lowerer) satisfiable(todo []*ir.Expr, next valuation) *ir.Expr {
	e := todo[0]
	rest := todo[1:]
	pos := e.Pos
	l.enter(pos)
	defer l.leave()
	then := func(next valuation, first ...*ir.Expr) *ir.Expr {
		if len(first)+len(rest) == 0 {
			return boolean(pos, true)
		}
		return l.satisfiable(slices.Concat(first, rest), next)
	}
	if levelOf(e) == stateLevel {
		return op(ir.OpAnd, pos, e, then(next))
	}
	c := *e
	c.Args = slices.Clone(e.Args)
	switch e.Op {
	case ir.OpAnd:
		return then(next, e.Args...)
	case ir.OpOr, ir.OpIf, ir.OpCase, ir.OpExists, ir.OpLet:
		for i, a := range e.Args {
			if e.Op == ir.OpIf && i == 0 || e.Op == ir.OpCase && i%2 == 0 && i+1 < len(e.Args) {
				c.Args[i] = l.unprime(a, next)
			} else {
				c.Args[i] = then(next, a)
			}
		}
		c.Binders = slices.Clone(e.Binders)
		for i, b := range c.Binders {
			c.Binders[i].Set = l.unprime(b.Set, next)
		}
		return &c
	case ir.OpCall:
		if !e.Def.Recursive && e.Def.Body != nil {
			return then(next, l.inline(e.Def, e.Args))
		}
	case ir.OpUnchanged:
		return then(next, l.unchanged(e.Args[0])...)
	case ir.OpEq, ir.OpIn:
		if e.Args[0].Op != ir.OpPrime {
			break
		}
		if s, ok := l.slotOf(e.Args[0].Args[0]); ok && next[s] == nil {
			chosen := func(value *ir.Expr) *ir.Expr { return then(next.with(s, value)) }
			if e.Op == ir.OpEq {
				return chosen(l.unprime(e.Args[1], next))
			}
			return over(ir.OpExists, "next", l.unprime(e.Args[1], next), chosen)
		}
	}
	return op(ir.OpAnd, pos, l.unprime(e, next), then(next))
}

// unchanged spells out UNCHANGED e, one variable at a time.
func (l *lowerer) unchanged(e *ir.Expr) (list []*ir.Expr) {
	_, isVariable := l.slotOf(e)
	switch {
	case e.Op == ir.OpTuple:
		for _, a := range e.Args {
			list = append(list, l.unchanged(a)...)
		}
		return list
	case e.Op == ir.OpCall && !isVariable && !e.Def.Recursive && e.Def.Body != nil:
		return l.unchanged(l.inline(e.Def, e.Args))
	}
	return []*ir.Expr{op(ir.OpEq, e.Pos, op(ir.OpPrime, e.Pos, e), e)}
}

// unprime is e with the values in next put for its primed variables.
func (l *lowerer) unprime(e *ir.Expr, next valuation) *ir.Expr {
	if e == nil {
		return nil
	}
	primed := rewriter{
		l: l,
		enter: func(d *ir.Def) bool {
			return len(l.varsOf(d)) > 0 || ir.Reaches(d.Body, func(e *ir.Expr) bool { return l.standIns[e.Def] })
		},
		replace: func(e *ir.Expr) *ir.Expr {
			s, ok := l.slotOf(e)
			if ok && next[s] == nil {
				return l.unsupportedExpr(e.Pos, "ENABLED of an action that leaves a variable's next value open, in an instance that substitutes for it,")
			}
			return next[s]
		},
	}
	return rewriter{
		l:     l,
		enter: func(d *ir.Def) bool { return d.Body != nil && levelOf(d.Body) > stateLevel },
		replace: func(e *ir.Expr) *ir.Expr {
			switch e.Op {
			case ir.OpPrime:
				return primed.apply(e.Args[0])
			case ir.OpUnchanged:
				return op(ir.OpEq, e.Pos, primed.apply(e.Args[0]), e.Args[0])
			}
			return nil
		},
	}.apply(e)
}
