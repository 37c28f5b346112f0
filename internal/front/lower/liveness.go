package lower

import (
	"slices"

	"instep/internal/front/ir"
)

// isFairness is isLiveness for a part of a specification, among whose conjuncts there may be conditions on constants.
func (l *lowerer) isFairness(e *ir.Expr) bool {
	switch {
	case levelOf(e) == stateLevel && e.Op != ir.OpBool:
		return len(ir.Mentions(e)) == 0 && !ir.ReachesOp(e, ir.OpEnabled, ir.OpInit)
	case e.Op == ir.OpAnd || e.Op == ir.OpForall || e.Op == ir.OpLet:
		return !slices.ContainsFunc(e.Args, func(e *ir.Expr) bool { return !l.isFairness(e) })
	case e.Op == ir.OpCall && e.Def.Body != nil && !e.Def.Recursive:
		return l.isFairness(l.inline(e.Def, e.Args))
	}
	return l.isLiveness(e, true)
}

// isLiveness reports whether no finite behaviour can contradict e or, unless holds, its negation.
// Only the search for cycles reads a specification's temporal conjuncts, so they must all be such formulas.
func (l *lowerer) isLiveness(e *ir.Expr, holds bool) bool {
	is := func(e *ir.Expr) bool { return l.isLiveness(e, holds) }
	all := func(list ...*ir.Expr) bool {
		return !slices.ContainsFunc(list, func(e *ir.Expr) bool { return !is(e) })
	}
	switch e.Op {
	case ir.OpWF, ir.OpSF, ir.OpLeadsTo:
		return true
	case ir.OpBool:
		return (e.Int == 1) == holds
	case ir.OpEventually, ir.OpAlways:
		return (e.Op == ir.OpEventually) == holds || is(e.Args[0])
	case ir.OpNot:
		return l.isLiveness(e.Args[0], !holds)
	case ir.OpAnd, ir.OpOr:
		if (e.Op == ir.OpAnd) == holds {
			return all(e.Args...)
		}
		return slices.ContainsFunc(e.Args, is)
	case ir.OpImplies:
		return is(op(ir.OpOr, e.Pos, op(ir.OpNot, e.Pos, e.Args[0]), e.Args[1]))
	case ir.OpForall, ir.OpExists, ir.OpLet:
		return is(e.Args[0])
	case ir.OpIf:
		return all(e.Args[1:]...)
	case ir.OpCase:
		for i, arm := range e.Args {
			if (i%2 == 1 || i == len(e.Args)-1) && !is(arm) {
				return false
			}
		}
		return true
	case ir.OpCall:
		return e.Def.Body != nil && !e.Def.Recursive && is(l.inline(e.Def, e.Args))
	}
	return false
}
