package mixed

import (
	"fmt"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
)

// A comparison can stay as it is and yet decide something else: it is joined to other conditions in another way,
// or it is in an operator that another call gives a limit. This file finds those places.

var connectives = []ir.Op{ir.OpAnd, ir.OpOr, ir.OpNot, ir.OpImplies, ir.OpEquiv}

// contexts gives, for each operand of a connective, the form of the whole condition that it is in.
func (n *nodeCode) contexts() map[*ir.Expr]string {
	contexts := map[*ir.Expr]string{}
	ir.Reach(func(whole *ir.Expr) {
		if _, isPart := contexts[whole]; isPart || !slices.Contains(connectives, whole.Op) {
			return
		}
		form := n.form(whole)
		ir.Walk(whole, func(e *ir.Expr) bool {
			contexts[e] = form
			return slices.Contains(connectives, e.Op)
		})
	}, n.steps...)
	return contexts
}

// form is the text of a condition, without the order of its conjuncts and disjuncts.
func (n *nodeCode) form(e *ir.Expr) string {
	if !slices.Contains(connectives, e.Op) {
		return n.text(e)
	}
	var args []string
	for _, arg := range e.Args {
		args = append(args, n.form(arg))
	}
	if e.Op != ir.OpImplies {
		slices.Sort(args)
	}
	return fmt.Sprint(e.Op, args)
}

// testsOf lists the comparisons that a call makes with the limits among its arguments, in terms of the arguments.
// A modulus stands for the test of whether it wraps.
func (n *nodeCode) testsOf(call *ir.Expr) (tests []*ir.Expr) {
	if call.Op != ir.OpCall || call.Def.Recursive || len(call.Args) == 0 {
		return nil
	}
	var limited []*ir.Bound
	for i, param := range call.Def.Params {
		if v, isNumber := n.number(call.Args[i]); isNumber && v.IsInt() && isLimit(v) {
			limited = append(limited, param)
		}
	}
	ir.Walk(call.Def.Body, func(e *ir.Expr) bool {
		if e.Op != ir.OpCall && e.Op != ir.OpMod && !slices.Contains(comparisons, e.Op) {
			return limited != nil
		}
		hasLimit := ir.Reaches(e, func(e *ir.Expr) bool { return e.Op == ir.OpBound && slices.Contains(limited, e.Bound) })
		switch test := n.atCall(e, call); {
		case test == nil || !hasLimit:
		case e.Op == ir.OpCall:
			tests = append(tests, n.testsOf(test)...)
		case e.Op == ir.OpMod:
			tests = append(tests, &ir.Expr{Op: ir.OpEq, Pos: e.Pos, Args: []*ir.Expr{test, test.Args[0]}})
		default:
			tests = append(tests, test)
		}
		return true
	})
	return tests
}

// atCall copies a part of an operator, with a call's arguments for its parameters. It is nil if e has other local names.
func (n *nodeCode) atCall(e, call *ir.Expr) *ir.Expr {
	if i := slices.Index(call.Def.Params, e.Bound); e.Op == ir.OpBound && i >= 0 && len(e.Args) == 0 {
		return call.Args[i]
	} else if e.Bound != nil || e.Binders != nil || e.Defs != nil || e.Def != nil && !slices.Contains(n.Defs, e.Def) {
		return nil
	}
	copied := *e
	copied.Args = nil
	for _, arg := range e.Args {
		copied.Args = append(copied.Args, n.atCall(arg, call))
	}
	if slices.Contains(copied.Args, nil) {
		return nil
	}
	return &copied
}

// outcomesAt gives the variants that show both outcomes of the test that the edit asks of a call.
func (ed edit) outcomesAt(code *nodeCode, side int, call *ir.Expr) []variant {
	tests := code.testsOf(call)
	if ed.test >= len(tests) {
		return nil
	}
	first := ed.probe + int64(side)
	return []variant{
		{expr: eval.Literal(value.True), probe: first + fails, of: tests[ed.test]},
		{expr: eval.Literal(value.False), probe: first + holds, of: tests[ed.test]},
	}
}
