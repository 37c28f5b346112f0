package lower

import (
	"fmt"
	"maps"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/syntax"
)

// confinement is a statement Confine(f, keys). To the end of its block, an assignment to f asserts that it touches
// only those keys. A key that the assignment names counts even if its value stays as it is, so a model need not
// reach a state in which the mistake does harm. For that, the keys that it names must not depend on f,
// nor read any variable within the block, since that may hold what was once taken from f.
type confinement struct {
	variable *variable
	call     *node
	earlier  map[*ir.Bound]*ir.Expr // the names that were bound before it
	// exit has the third argument, if there is one. That is set in place of the assertion's failure.
	exit earlyExit
}

func (b *stepBuilder) confine(n *node) {
	t := b.target(n.Args[0].Value, b.scope(n))
	if t.variable != nil && (t.ref != nil || len(t.path) > 0) {
		b.l.errorf(t.pos, "`Confine` takes the name of a variable that is not mapped")
	}
	b.confined = append(slices.Clip(b.confined), confinement{variable: t.variable, call: n, earlier: maps.Clone(b.sources)})
}

// isGuard reports whether n is Confine(f, keys, strayed).
func isGuard(n *node) bool {
	return n.Kind == syntax.StmtMacro && n.Name.Text == "Confine" && len(n.Args) == 3
}

// guard lowers Confine(f, keys, strayed) and the rest of its block, which ends before the first assignment to another key.
func (b *stepBuilder) guard(n *node, rest []*node, after string) {
	exit, ok := b.beginEarlyExit(n, rest)
	if !ok {
		return
	}
	b.confine(n)
	c := &b.confined[len(b.confined)-1]
	c.exit = exit
	body := b.collect(func() { b.list(rest, "") })
	if c.variable != nil && c.variable.Confined {
		b.refuseOthers(*c, body)
	}
	b.refuseFalseExits(exit, body, false)
	body, _ = b.untilExit(exit, body)
	b.out = append(b.out, body...)
	b.jump(n.Pos, after)
}

// refuseOthers refuses each variable that a node would use in body, unless it is marked @confined. A design
// that undoes the block, or copies its outcome to another node, then has only those variables to take care of.
func (b *stepBuilder) refuseOthers(c confinement, body []ir.Stmt) {
	refused := varSet{}
	ir.WalkStmts(body, func(s ir.Stmt) {
		if _, binds := s.(*ir.Let); c.exit.tests[s] || ir.OnlyObserves(s) && !binds {
			return
		}
		for _, v := range variablesOf(s) {
			if v.Confined || v.Ghost || v == c.exit.flag.Var || refused[v] {
				continue
			}
			refused[v] = true
			b.l.errorf(placeOfUse(s, v), "this block is confined to %s, so it cannot use `%s`", c.variable.Short, v.Short).
				Notef(c.call.Pos, "`Confine` is here").
				Notef(diag.Pos{}, "keep it under a key of %s: what undoes or copies %[1]s would leave out a variable of its own", c.variable.Short)
		}
	})
}

// placeOfUse is where s names v. In a macro's argument, that may be in another module than s.
func placeOfUse(s ir.Stmt, v *ir.Var) diag.Pos {
	pos := s.Position()
	ir.Reach(func(e *ir.Expr) {
		if e.Var == v {
			pos = e.Pos
		}
	}, ir.Operands(s)...)
	return pos
}

// variablesOf lists the variables that s itself assigns or reads.
func variablesOf(s ir.Stmt) []*ir.Var {
	vars := ir.Mentions(ir.Operands(s)...)
	if view, _ := ir.Access(s); view != nil {
		return append(vars, view.Var)
	}
	if assign, ok := s.(*ir.Assign); ok {
		return append(vars, assign.Var)
	}
	return vars
}

// checkConfined emits the assertions that go before s, which assigns to p.
func (b *stepBuilder) checkConfined(p place, s *ir.Assign) {
	for _, c := range b.confined {
		if c.variable != p.variable {
			continue
		}
		old := b.l.load(place{variable: p.variable, own: p.own}, s.Pos, b.actor)
		named, isChain := namedKeys(except(old, s.Path, s.Value), old)
		isHidden := func(e *ir.Expr) bool { return b.dependsOn(e, p.Var) || b.readsSince(e, c) }
		if !isChain || slices.ContainsFunc(named, isHidden) {
			b.l.errorf(s.Pos, "`Confine` cannot tell which keys of %s this writes", p.Short).
				Notef(diag.Pos{}, "apply :> with @@, EXCEPT, Remove or RemoveAll to %s, with keys that read no variable",
					p.Short)
			return
		}
		keys := b.expr(c.call.Args[1].Value, c.call)
		for i, set := range named {
			named[i] = op(ir.OpSubsetEq, s.Pos, set, keys)
		}
		fits := junction(ir.OpAnd, s.Pos, named...)
		if c.exit.tests != nil {
			b.emit(b.exitUnless(c.exit, ir.At{Pos: s.Pos, Macro: b.macro}, fits))
			continue
		}
		failure := str(s.Pos, fmt.Sprintf("this writes a key of %s that is not in %s", p.Short, c.call.Args[1].Value))
		b.emit(&ir.Assert{At: s.At, Cond: op(ir.OpAssert, s.Pos, fits, failure)})
	}
}

// dependsOn reports whether e reads v, perhaps by way of a name that the step has bound.
func (b *stepBuilder) dependsOn(e *ir.Expr, v *ir.Var) bool {
	return ir.Reaches(e, func(e *ir.Expr) bool {
		return e.Var == v || e.Op == ir.OpBound && b.dependsOn(b.sources[e.Bound], v)
	})
}

// readsSince reports whether e reads a variable, other than by way of a name that was bound before c.
func (b *stepBuilder) readsSince(e *ir.Expr, c confinement) bool {
	return ir.Reaches(e, func(e *ir.Expr) bool {
		return e.Var != nil || e.Op == ir.OpBound && c.earlier[e.Bound] == nil && b.readsSince(b.sources[e.Bound], c)
	})
}

// namedKeys gives the sets of keys that e names, if it is a chain of updates of the function f.
func namedKeys(e, f *ir.Expr) (sets []*ir.Expr, isChain bool) {
	after := func(inner *ir.Expr, own ...*ir.Expr) ([]*ir.Expr, bool) {
		sets, isChain := namedKeys(inner, f)
		return append(sets, own...), isChain
	}
	switch e.Op {
	case ir.OpMerge:
		if sets, isChain := after(e.Args[1], domains(e.Args[0])...); isChain {
			return sets, true
		}
		return after(e.Args[0], domains(e.Args[1])...)
	case ir.OpRemove:
		return after(e.Args[0], op(ir.OpSet, e.Pos, e.Args[1]))
	case ir.OpRemoveAll:
		return after(e.Args[0], unfiltered(e.Args[1]))
	case ir.OpExcept:
		return after(e.Args[0], op(ir.OpSet, e.Pos, e.Args[2]))
	}
	return nil, ir.Same(e, f)
}

// domains gives sets that together hold the domain of the function e.
func domains(e *ir.Expr) []*ir.Expr {
	switch {
	case e.Op == ir.OpPair:
		return []*ir.Expr{op(ir.OpSet, e.Pos, e.Args[0])}
	case e.Op == ir.OpMerge:
		return append(domains(e.Args[0]), domains(e.Args[1])...)
	case e.Op == ir.OpFunc && len(e.Binders) == 1:
		return []*ir.Expr{unfiltered(e.Binders[0].Set)}
	}
	return []*ir.Expr{op(ir.OpDomain, e.Pos, e)}
}

// unfiltered is a set without its conditions, which no state of a model need meet.
func unfiltered(set *ir.Expr) *ir.Expr {
	if set.Op == ir.OpFilter {
		return unfiltered(set.Binders[0].Set)
	}
	return set
}
