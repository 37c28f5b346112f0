package plain

import (
	"maps"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// This file gives a shadow to a message that a client picks from a set that only grows.

// preferFresh is for a choice from a set that only grows. An answer stays in that, and a later request may well rely on
// what it says. So it misleads nobody, but if a fresh message would do as well, that is its shadow.
func (h shadows) preferFresh(s *script, choice *ir.Choose, rest []ir.Stmt) {
	growing := slices.DeleteFunc(h.boxesIn(choice.Set), func(b *mailbox) bool { return !b.grows() })
	if len(growing) == 0 {
		return
	}
	h.drawn = append(h.drawn, growing...)
	h.drawing = true
	other := &ir.Bound{Name: "other"}
	s.with("fresh", h.plainShadow(choice.Set))
	s.with("others", filter(other, s.expr("fresh"), holds(h.goesAlike(rest, map[*ir.Bound]*ir.Expr{choice.Name: named(other)}))))
	s.with("replaces", holds(s.expr(`chosen \notin fresh /\ others # {}`)))
	s.let("shadow", `IF notes[self].settled /\ replaces THEN CHOOSE m \in others : TRUE ELSE shadow`)
}

// goesAlike says that the guards of body have the same values with other meanings of some names.
func (h shadows) goesAlike(body []ir.Stmt, names map[*ir.Bound]*ir.Expr) *ir.Expr {
	names = maps.Clone(names)
	other := func(e *ir.Expr) *ir.Expr { return h.lowered(h.Replace(e, nil, nil, names)) }
	alike := operation(ir.OpAnd)
	for i, stmt := range body {
		switch stmt := stmt.(type) {
		case *ir.Let:
			names[stmt.Name] = other(stmt.Value)
			alike.Args = append(alike.Args, bound(stmt.Name, stmt.Value, h.goesAlike(body[i+1:], names)))
			return alike
		case *ir.Await:
			alike.Args = append(alike.Args, other(stmt.Cond))
		case *ir.If:
			alike.Args = append(alike.Args, operation(ir.OpIf, stmt.Cond,
				operation(ir.OpAnd, other(stmt.Cond), h.goesAlike(stmt.Then, names)),
				operation(ir.OpAnd, operation(ir.OpNot, other(stmt.Cond)), h.goesAlike(stmt.Else, names))))
		case *ir.Either:
			ways := operation(ir.OpOr)
			for _, branch := range stmt.Branches {
				ways.Args = append(ways.Args, h.goesAlike(branch.Body, names))
			}
			alike.Args = append(alike.Args, ways)
		case *ir.Choose:
			return alike
		}
	}
	return alike
}

// freshly does for each CHOOSE in c what preferFresh does for a `with`. It leaves the rest of c to shadow.
func (h shadows) freshly(c closure, shadow func(*ir.Expr) *ir.Expr) *ir.Expr {
	growing := slices.DeleteFunc(h.boxesIn(c.standalone()), func(b *mailbox) bool { return !b.grows() })
	if len(growing) == 0 || !ir.ReachesOp(c.standalone(), ir.OpChoose) {
		return shadow(c.standalone())
	}
	switch c = c.follow(); {
	case c.Op == ir.OpChoose && c.Binders[0].Set != nil:
		h.drawn = append(h.drawn, growing...)
		h.drawing = true
		s := h.lateScript().with("chosen", c.standalone()).with("shadow", h.inParts(c, shadow))
		fresh := h.inBoxes(closure{c.Binders[0].Set, c.env}.standalone())
		fitting := closure{&ir.Expr{Op: ir.OpFilter, Binders: c.Binders, Args: c.Args}, c.env}.standalone()
		s.with("fresh", fresh).with("others", orNone(operation(ir.OpIntersect, fresh, fitting)))
		s.with("isUnseen", literal(value.Bool(h.picksUnseen(c))))
		return s.expr(`IF ~notes[self].settled THEN CHOOSE m \in {shadow} : chosen \in fresh
			ELSE IF isUnseen /\ chosen \in others THEN chosen
			ELSE IF <<shadow>> # <<chosen>> \/ others = {} \/ chosen \in others THEN shadow ELSE CHOOSE m \in others : TRUE`)
	case c.Bound != nil || c.Def != nil:
		return shadow(c.standalone())
	}
	return h.inParts(c, shadow)
}

// inParts is c with freshly applied to its operands and to the sets that it ranges over.
func (h shadows) inParts(c closure, shadow func(*ir.Expr) *ir.Expr) *ir.Expr {
	parts := new(*c.Expr)
	parts.Args, parts.Binders = nil, slices.Clone(c.Binders)
	for i, binder := range c.Binders {
		if binder.Set != nil {
			parts.Binders[i].Set = h.freshly(closure{binder.Set, c.env}, shadow)
		}
	}
	for i := range c.Args {
		parts.Args = append(parts.Args, h.freshly(c.arg(i), shadow))
	}
	return parts
}

// picksUnseen reports whether a CHOOSE takes any member of `box \ seen`. The shadow of seen may have a fresh message
// already, in the place of a used one, so a fresh pick has to stand for itself.
func (h shadows) picksUnseen(c closure) bool {
	set := closure{c.Binders[0].Set, c.env}.follow()
	return set.Op == ir.OpMinus && c.arg(0).follow().Op == ir.OpBool && !slices.ContainsFunc(h.written, func(read *ir.Expr) bool { return set.arg(0).mentions(read.Var) })
}

// orNone is a set, or the empty one if that has no value.
func orNone(set *ir.Expr) *ir.Expr {
	return operation(ir.OpIf, operation(ir.OpDefined, set), set, literal(value.EmptySet))
}
