package mixed

import (
	"fmt"
	"maps"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
)

// site is an expression of the nodes' code that has a number as an operand, or that a limit flows into.
type site struct {
	expr *ir.Expr
	// shape names the operands that vary. Two sites of one shape are taken for versions of each other.
	shape string
	// text is the whole expression, with its numbers' values.
	text string
	// limits are the integers that flow into a comparison or a modulus.
	limits []int64
	// context is the form of the condition that it is a part of.
	context string
}

var arithmetic = []ir.Op{ir.OpAdd, ir.OpSub, ir.OpMul, ir.OpDiv, ir.OpMod, ir.OpPow, ir.OpNeg, ir.OpRange}

// number gives the value of e, if it is a constant that is made from integers, and no condition.
// Of a range, the bounds are the numbers.
func (n *nodeCode) number(e *ir.Expr) (v value.Value, isNumber bool) {
	if e.Op == ir.OpInt {
		return value.Int(e.Int), true
	} else if e.Op == ir.OpRange || e.Op == ir.OpLambda || !ir.DependsOnlyOn(e) || !ir.ReachesOp(e, ir.OpInt) {
		return v, false
	}
	v, known := n.evaluate(e)
	return v, known && v.Kind() != value.KindBool
}

// formula copies e as far as it is arithmetic, and replaces each operand of that with what is given for it.
func (n *nodeCode) formula(e *ir.Expr, given func(operand *ir.Expr) *ir.Expr) *ir.Expr {
	copied := *e
	copied.Args = slices.Clone(e.Args)
	for i, arg := range e.Args {
		if v, isNumber := n.number(arg); isNumber {
			copied.Args[i] = eval.Literal(v)
		} else if slices.Contains(arithmetic, arg.Op) {
			copied.Args[i] = n.formula(arg, given)
		} else {
			copied.Args[i] = given(arg)
		}
	}
	return &copied
}

// operands gives those of e's formula that are no numbers, by their texts.
func (n *nodeCode) operands(e *ir.Expr) map[string]*ir.Expr {
	operands := map[string]*ir.Expr{}
	n.formula(e, func(operand *ir.Expr) *ir.Expr {
		operands[n.text(operand)] = operand
		return operand
	})
	return operands
}

// text is the same for expressions of either version that have the same names, operators and numbers.
func (n *nodeCode) text(e *ir.Expr) string {
	if v, isNumber := n.number(e); isNumber {
		return fmt.Sprintf("#%x", v.Digest())
	}
	var args []string
	for _, arg := range e.Args {
		args = append(args, n.text(arg))
	}
	op := e.Op
	if mirrored, ok := map[ir.Op]ir.Op{ir.OpGt: ir.OpLt, ir.OpGe: ir.OpLe}[op]; ok {
		op = mirrored
		slices.Reverse(args)
	} else if op == ir.OpEq || op == ir.OpNe || op == ir.OpAdd || op == ir.OpMul {
		slices.Sort(args)
	}
	return fmt.Sprintf("%d %s%v", op, head(e), args)
}

// head is what e has besides its operator and its operands.
func head(e *ir.Expr) string {
	switch {
	case e.Var != nil:
		return e.Var.Short
	case e.Op == ir.OpBound:
		return e.Bound.Name
	case e.Def != nil:
		return e.Def.Name
	}
	return fmt.Sprint(e.Int, e.Str, e.Names)
}

// sites lists those of the nodes' steps.
func (n *nodeCode) sites() (sites []site) {
	contexts := n.contexts()
	ir.Reach(func(e *ir.Expr) {
		if e.Binders != nil || e.Defs != nil || e.Op == ir.OpExcept || ir.DependsOnlyOn(e) {
			return
		}
		s := site{expr: e, context: contexts[e], shape: fmt.Sprint(e.Op, head(e), len(e.Args))}
		if slices.Contains(comparisons, e.Op) {
			s.shape = "comparison"
			s.limits = n.limitsIn(map[*ir.Expr]bool{}, e.Args...)
		} else if e.Op == ir.OpMod {
			s.limits = n.limitsIn(map[*ir.Expr]bool{}, e.Args[1])
		}
		if s.limits != nil || n.numbersOf(e) != nil {
			s.shape += fmt.Sprint(slices.Sorted(maps.Keys(n.operands(e))))
			s.text = n.text(e)
			sites = append(sites, s)
		}
	}, n.steps...)
	return sites
}

// numbersOf lists those of e's formula.
func (n *nodeCode) numbersOf(e *ir.Expr) (numbers []value.Value) {
	for _, arg := range e.Args {
		if v, isNumber := n.number(arg); isNumber {
			numbers = append(numbers, v)
		} else if slices.Contains(arithmetic, arg.Op) {
			numbers = append(numbers, n.numbersOf(arg)...)
		}
	}
	return numbers
}

// isLimit reports whether a small model may stay on one side of a number. It does not for 0, 1 and -1.
func isLimit(number value.Value) bool {
	return !number.IsInt() || number.Int() > 1 || number.Int() < -1
}

// limitsIn lists, in order, the integer limits that values are computed from: directly,
// or through a definition, a bound name, or a constant that a variable is given.
func (n *nodeCode) limitsIn(met map[*ir.Expr]bool, values ...*ir.Expr) (limits []int64) {
	for _, e := range values {
		if e == nil || met[e] || slices.Contains(comparisons, e.Op) {
			continue
		}
		met[e] = true
		v, isNumber := n.number(e)
		sources := e.Args
		switch {
		case isNumber && v.IsInt() && isLimit(v):
			limits = append(limits, v.Int())
			continue
		case isNumber && v.IsInt():
			continue
		case e.Op == ir.OpApply:
			sources = e.Args[:1]
		case e.Op == ir.OpCall:
			sources = append(slices.Clip(e.Args), e.Def.Body)
		case e.Op == ir.OpBound:
			sources = n.named[e.Bound]
		case e.Var != nil:
			sources = append(slices.Clip(n.assigned[e.Var]), e.Var.Init, e.Var.Own)
		}
		limits = append(limits, n.limitsIn(met, sources...)...)
	}
	slices.Sort(limits)
	return slices.Compact(limits)
}
