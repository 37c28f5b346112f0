package plain

import (
	"slices"

	"instep/internal/front/ir"
)

// This file lets the analysis look through operators, LET and with, by giving each name its argument's text.

// closure is an expression with the meanings of its names.
type closure struct {
	*ir.Expr
	env *env
}

// env is a list of names, innermost first.
type env struct {
	name  ir.Name
	outer *env
	// meaning is what a bound name stands for. It is unset for a LET's definition, whose scope is this env.
	meaning closure
	// drawn says that the name is a message which the step has chosen from the box of its mailbox at the path box.
	drawn bool
	box   []closure
	// among is the set from which a `with` has chosen the name.
	among closure
	// last is the step's last assignment before this place.
	last *assigned
}

// assigned is a list of a step's assignments, last first.
type assigned struct {
	stmt   *ir.Assign
	before *assigned
}

func (e *env) lastAssigned() *assigned {
	if e == nil {
		return nil
	}
	return e.last
}

// after is e, once the assignments in s may have run.
func (e *env) after(s ir.Stmt) *env {
	ir.WalkStmts([]ir.Stmt{s}, func(s ir.Stmt) {
		if assign, ok := s.(*ir.Assign); ok {
			e = &env{outer: e, last: &assigned{assign, e.lastAssigned()}}
		}
	})
	return e
}

// version is the last assignment to v before this place, or nil.
func (e *env) version(v *ir.Var) *assigned {
	last := e.lastAssigned()
	for last != nil && last.stmt.Var != v {
		last = last.before
	}
	return last
}

func (e *env) find(name ir.Name) *env {
	for e != nil && e.name != name {
		e = e.outer
	}
	return e
}

func (e *env) bind(name *ir.Bound, meaning closure) *env {
	return &env{name: name, outer: e, meaning: meaning, last: e.lastAssigned()}
}

// arg is an operand of c.
func (c closure) arg(i int) closure { return closure{c.Args[i], c.env} }

// combine is an operation on two closures.
func combine(op ir.Op, left, right closure) closure {
	x := &ir.Bound{}
	y := &ir.Bound{}
	return closure{operation(op, named(x), named(y)), (*env)(nil).bind(x, left).bind(y, right)}
}

// at is c[key].
func (c closure) at(key closure) closure { return combine(ir.OpApply, c, key) }

// unfold replaces a name, a call, a LET or an item of a listed tuple or record by what it stands for. It does not enter a recursive operator.
func (c closure) unfold() (closure, bool) {
	switch c.Op {
	case ir.OpBound:
		found := c.env.find(c.Bound)
		if found == nil || found.meaning.Expr == nil {
			return c, false
		} else if len(c.Args) == 0 {
			return found.meaning, true
		} else if operator := found.meaning.follow(); operator.Op == ir.OpLambda {
			return c.enter(operator.Def, operator.env), true
		}
	case ir.OpCall:
		if c.Def.Body != nil && !c.Def.Recursive {
			return c.enter(c.Def, c.env.find(c.Def)), true
		}
	case ir.OpLet:
		inner := c.env
		for _, d := range c.Defs {
			inner = &env{name: d, outer: inner, last: inner.lastAssigned()}
		}
		return closure{c.Args[0], inner}, true
	case ir.OpApply:
		if item, ok := c.arg(0).item(c.Args[1]); ok {
			return item, true
		}
	case ir.OpCase:
		if len(c.Args) == 2 && c.Args[0].Op == ir.OpProbe {
			return c.arg(1), true
		}
	}
	return c, false
}

// item is the text of c[key], if key is a literal and c lists its items whichever way its conditions go.
func (c closure) item(key *ir.Expr) (closure, bool) {
	if key.Op != ir.OpInt && key.Op != ir.OpString {
		return c, false
	}
	switch c = c.follow(); {
	case c.Op == ir.OpTuple && key.Op == ir.OpInt && 1 <= key.Int && key.Int <= int64(len(c.Args)):
		return c.arg(int(key.Int - 1)), true
	case c.Op == ir.OpRecord && key.Op == ir.OpString && slices.Contains(c.Names, key.Str):
		return c.arg(slices.Index(c.Names, key.Str)), true
	case c.Op == ir.OpIf:
		_, then := c.arg(1).item(key)
		_, otherwise := c.arg(2).item(key)
		choice := &ir.Expr{Op: ir.OpIf, Pos: c.Pos, Args: []*ir.Expr{c.Args[0], applied(c.Args[1], key), applied(c.Args[2], key)}}
		return closure{choice, c.env}, then && otherwise
	}
	return c, false
}

// enter is the body of d, whose scope is inner, applied to c's operands.
func (c closure) enter(d *ir.Def, inner *env) closure {
	inner = &env{outer: inner, last: c.env.lastAssigned()}
	for i, param := range d.Params[:min(len(d.Params), len(c.Args))] {
		inner = inner.bind(param, c.arg(i))
	}
	return closure{d.Body, inner}
}

// enterWithout is the body of the operator that c calls, whose parameters may be anything.
func (c closure) enterWithout() closure {
	return closure{c.Def.Body, &env{outer: c.env.find(c.Def), last: c.env.lastAssigned()}}
}

// withFreshNames gives c's binders names of their own. One operator may be entered within its own
// argument, and what is known of a name in one of those calls says nothing of the other.
func (c closure) withFreshNames() closure {
	if len(c.Binders) == 0 {
		return c
	}
	renamed := closure{new(*c.Expr), c.env}
	renamed.Binders = slices.Clone(c.Binders)
	for i, b := range c.Binders {
		renamed.Binders[i].Names = nil
		for _, name := range b.Names {
			fresh := new(*name)
			renamed.Binders[i].Names = append(renamed.Binders[i].Names, fresh)
			renamed.env = renamed.env.bind(name, closure{Expr: named(fresh)})
		}
	}
	return renamed
}

// follow unfolds c as far as it can.
func (c closure) follow() closure {
	for more := true; more; {
		c, more = c.unfold()
	}
	return c
}

// reaches reports whether c, or what one of its names stands for, has an expression that matches.
func (c closure) reaches(match func(*ir.Expr) bool) bool {
	return ir.Reaches(c.Expr, func(e *ir.Expr) bool {
		if match(e) {
			return true
		} else if e.Op != ir.OpBound {
			return false
		}
		found := c.env.find(e.Bound)
		return found != nil && found.meaning.Expr != nil && found.meaning.reaches(match)
	})
}

func (c closure) mentions(v *ir.Var) bool {
	return c.reaches(func(e *ir.Expr) bool { return e.Var == v })
}

// term is c as an expression by itself, as far as no quantifier is in the way. known has more meanings of names.
func (c closure) term(known map[*ir.Bound]*ir.Expr) *ir.Expr {
	isLocalCall := c.Op == ir.OpCall && c.env.find(c.Def) != nil
	if c.Op == ir.OpBound && known[c.Bound] != nil {
		return known[c.Bound]
	} else if next, ok := c.unfold(); ok && (c.Op != ir.OpCall || isLocalCall) {
		return next.term(known)
	} else if len(c.Args) == 0 || len(c.Binders) > 0 || c.Op == ir.OpExcept {
		return c.Expr
	}
	copied := *c.Expr
	copied.Args = nil
	for i := range c.Args {
		copied.Args = append(copied.Args, c.arg(i).term(known))
	}
	if f := copied.Args[0]; c.Op == ir.OpApply && hasKnownPart(f) && ir.Same(f.Args[2], copied.Args[1]) {
		return f.Args[1]
	}
	return &copied
}

// withKnownPart is the meaning of a name f, where f[key] is known to be part.
func withKnownPart(f, key, part *ir.Expr) *ir.Expr { return operation(ir.OpExcept, f, part, key) }

// hasKnownPart reports whether withKnownPart has made e. An EXCEPT of the design has a name for @.
func hasKnownPart(e *ir.Expr) bool { return e.Op == ir.OpExcept && e.Bound == nil }

// items lists the parts of c, if it is written as a tuple.
func (c closure) items() (all []closure) {
	if c = c.follow(); c.Op == ir.OpTuple {
		for i := range c.Args {
			all = append(all, c.arg(i))
		}
	}
	return all
}

// conjuncts splits c at each /\.
func (c closure) conjuncts() (all []closure) {
	c = c.follow()
	if c.Op != ir.OpAnd {
		return []closure{c}
	}
	for i := range c.Args {
		all = append(all, c.arg(i).conjuncts()...)
	}
	return all
}

func operation(op ir.Op, args ...*ir.Expr) *ir.Expr { return &ir.Expr{Op: op, Args: args} }

// applied is f[keys[0]][keys[1]]...
func applied(f *ir.Expr, keys ...*ir.Expr) *ir.Expr {
	for _, key := range keys {
		f = &ir.Expr{Op: ir.OpApply, Pos: f.Pos, Args: []*ir.Expr{f, key}}
	}
	return f
}

// standalone is c as an expression that needs none of the parameters and definitions that follow has entered.
func (c closure) standalone() *ir.Expr {
	e := c.Expr
	for scope := c.env; scope != nil; scope = scope.outer {
		if !ir.Reaches(e, func(e *ir.Expr) bool { return ir.Name(e.Def) == scope.name || ir.Name(e.Bound) == scope.name }) {
			continue
		}
		switch name := scope.name.(type) {
		case *ir.Def:
			e = &ir.Expr{Op: ir.OpLet, Defs: []*ir.Def{name}, Args: []*ir.Expr{e}}
		case *ir.Bound:
			e = bound(name, scope.meaning.standalone(), e)
		}
	}
	return e
}

// bound is e, with a meaning for a name.
func bound(name *ir.Bound, meaning, e *ir.Expr) *ir.Expr {
	given := &ir.Def{Name: "Given", Params: []*ir.Bound{name}, Body: e}
	return &ir.Expr{Op: ir.OpLet, Defs: []*ir.Def{given}, Args: []*ir.Expr{{Op: ir.OpCall, Def: given, Args: []*ir.Expr{meaning}}}}
}
