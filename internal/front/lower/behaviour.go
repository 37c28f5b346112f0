package lower

import (
	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/syntax"
)

// lowerBehaviour sets the model's Init, Next and Fairness.
func (l *lowerer) lowerBehaviour(c *syntax.Config) {
	m := &l.design.Model
	spec := c.Specification
	switch given := c.Init.Text != "" || c.Next.Text != ""; {
	case given && (spec.Text != "" || c.Init.Text == "" || c.Next.Text == ""):
		l.errorf(diag.Pos{File: l.opts.Config, Line: max(c.Init.Pos.Line, c.Next.Pos.Line), Col: 1}, "give either SPECIFICATION, or both INIT and NEXT")
		return
	case given:
		m.Init = unwrap(l.formulas([]syntax.Name{c.Init}, "the initial predicate", stateLevel)[0].Expr)
		m.Next = unwrap(l.formulas([]syntax.Name{c.Next}, "the next-state action", actionLevel)[0].Expr)
		return
	case len(l.design.Vars) == 0:
		return // there is no behaviour, only assumptions and definitions
	case spec.Text == "" && l.root.names["Spec"] != nil:
		spec = syntax.Name{Text: "Spec", Pos: l.root.Name.Pos}
	case spec.Text == "":
		l.errorf(l.root.Name.Pos, "the module has no algorithm, and no configuration names a SPECIFICATION")
		return
	}
	formula := l.formula(spec)
	l.stopOnErrors()
	var inits []*ir.Expr
	for _, e := range l.conjuncts(formula) {
		action := squareAction(e)
		switch level := levelOf(e); {
		case level == stateLevel:
			inits = append(inits, unwrap(e))
		case action != nil && m.Next == nil:
			m.Next = unwrap(action)
		case level == temporalLevel && action == nil && l.opts.Vet && !l.isFairness(e):
			l.errorf(e.Pos, "this part of the specification can rule out a state or a step, which only `Init` and `[][Next]_vars` may do").
				Notef(diag.Pos{}, "write the condition into `Init` and `Next`, or make it a CONSTRAINT")
		case level == temporalLevel && action == nil:
			m.Fairness = append(m.Fairness, e)
		default:
			l.errorf(e.Pos, "a specification has one `[][Next]_vars`, and no other action")
		}
	}
	m.Init = junction(ir.OpAnd, formula.Pos, inits...)
	if len(inits) == 0 || m.Next == nil {
		l.errorf(spec.Pos, "`%s` does not have the form `Init /\\ [][Next]_vars`", spec.Text).Notef(formula.Pos, "it is defined here")
	}
}

// conjuncts splits a temporal formula, looking through definitions.
func (l *lowerer) conjuncts(e *ir.Expr) (list []*ir.Expr) {
	switch {
	case levelOf(e) != temporalLevel:
	case e.Op == ir.OpCall && !e.Def.Recursive:
		return l.conjuncts(l.inline(e.Def, e.Args))
	case e.Op == ir.OpAnd:
		for _, a := range e.Args {
			list = append(list, l.conjuncts(a)...)
		}
		return list
	case e.Op == ir.OpLet:
		for _, c := range l.conjuncts(e.Args[0]) {
			if action := squareAction(c); action != nil {
				c = op(ir.OpAlways, c.Pos, square(c.Pos, let(e.Defs, action), unwrapAll(c.Args[0]).Args[1].Args[0]))
			} else {
				c = let(e.Defs, c)
			}
			list = append(list, c)
		}
		return list
	}
	return []*ir.Expr{e}
}

// squareAction returns A if e is [][A]_v, and otherwise nil.
func squareAction(e *ir.Expr) *ir.Expr {
	if e.Op != ir.OpAlways {
		return nil
	}
	e = unwrapAll(e.Args[0])
	if e.Op == ir.OpOr && len(e.Args) == 2 && e.Args[1].Op == ir.OpUnchanged {
		return e.Args[0]
	}
	return nil
}

// unwrapAll looks through names for other expressions.
func unwrapAll(e *ir.Expr) *ir.Expr {
	for e.Op == ir.OpCall && len(e.Args) == 0 && e.Def.Body != nil && !e.Def.Recursive {
		e = e.Def.Body
	}
	return e
}

// unwrap looks through names for the algorithm's Init or Next.
func unwrap(e *ir.Expr) *ir.Expr {
	if inner := unwrapAll(e); inner.Op == ir.OpInit || inner.Op == ir.OpNext {
		return inner
	}
	return e
}

// level is how much of a behaviour a formula looks at.
type level uint8

const (
	stateLevel level = iota
	actionLevel
	temporalLevel
)

func levelOf(e *ir.Expr) (found level) {
	seen := map[*ir.Def]bool{}
	var visit func(*ir.Expr) bool
	visit = func(e *ir.Expr) bool {
		switch e.Op {
		case ir.OpEnabled:
			return false
		case ir.OpPrime, ir.OpUnchanged, ir.OpNext, ir.OpStep, ir.OpCompose:
			found = max(found, actionLevel)
		case ir.OpAlways, ir.OpEventually, ir.OpLeadsTo, ir.OpWF, ir.OpSF:
			found = temporalLevel
		case ir.OpLet: // a definition counts only if it is used
			ir.Walk(e.Args[0], visit)
			return false
		case ir.OpCall:
			if !seen[e.Def] {
				seen[e.Def] = true
				ir.Walk(e.Def.Body, visit)
			}
		}
		return true
	}
	ir.Walk(e, visit)
	return found
}
