package sequential

import (
	"fmt"
	"slices"

	"instep/internal/checker/compiled"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
)

// This file watches the specification answer a request, to learn what it tells apart. How it is spelt does not matter.

const (
	// maxScalars is how many of a request's Booleans, integers and strings are looked at.
	maxScalars = 12
	// A specification is taken to have no special case for these.
	strangeInt, strangeText = 7_368_787, "\x00strange"
)

// probeTests makes traced. A test is a comparison, a condition of IF or CASE, a conjunct or a disjunct.
func (s *Specification) probeTests(design *ir.Design) {
	probed := map[*ir.Expr]bool{}
	test := func(e *ir.Expr) *ir.Expr {
		if probed[e] {
			return e
		}
		number := int64(2 * len(s.tests))
		s.tests = append(s.tests, e.Pos)
		holds, fails := &ir.Expr{Op: ir.OpProbe, Int: number + 1}, not(&ir.Expr{Op: ir.OpProbe, Int: number})
		e = &ir.Expr{Op: ir.OpIf, Pos: e.Pos, Args: []*ir.Expr{e, holds, fails}}
		probed[e] = true
		return e
	}
	s.traced = compiled.Rewriter{
		Constant: func(e *ir.Expr) { s.constants = append(s.constants, e) },
		Expr: func(e *ir.Expr) *ir.Expr {
			for i, arg := range e.Args {
				isCondition := (e.Op == ir.OpIf || e.Op == ir.OpCase) && i%2 == 0 && i+1 < len(e.Args)
				if isCondition || e.Op == ir.OpAnd || e.Op == ir.OpOr {
					e.Args[i] = test(arg)
				}
			}
			if e.Op >= ir.OpEq && e.Op <= ir.OpSubsetEq || e.Op >= ir.OpLt && e.Op <= ir.OpGe {
				return test(e)
			}
			return e
		},
	}.RewriteExpr(design, s.apply)
}

// trace is one evaluation of `apply`.
type trace struct {
	// way has a byte for each probe, which is 1 if the evaluation passed it.
	way string
	// outcomes is empty if the evaluation failed.
	outcomes []value.Value
}

func (a trace) equal(b trace) bool {
	return a.way == b.way && slices.EqualFunc(a.outcomes, b.outcomes, value.Equal)
}

// newTracer gives a function that evaluates `apply`. Only one goroutine may use it.
func (s *Specification) newTracer() func(state, request value.Value) trace {
	way := make([]byte, 2*len(s.tests))
	machine := s.program.Machine()
	machine.OnProbe(func(number int) { way[number] = 1 })
	formula := machine.Formula(eval.Term{Expr: s.traced})
	return func(state, request value.Value) trace {
		clear(way)
		result, err := formula.Value(eval.State{state, request}, nil)
		if err != nil {
			return trace{way: string(way)}
		}
		return trace{string(way), outcomesOf(result)}
	}
}

// outcomesOf lists the outcomes in a value of `apply`.
func outcomesOf(result value.Value) []value.Value {
	if result.Kind() == value.KindSet {
		return result.Items()
	}
	return []value.Value{result}
}

// scalar is a Boolean, an integer or a string in a request.
type scalar struct {
	value.Value
	path, field string // such as request.legs[1].amount, and amount
	// replace gives the request with another value in this place.
	replace func(value.Value) value.Value
}

// estranged gives the request with values in this place that mean nothing.
// There are two integers, since a remainder may be the same for one by chance.
func (s scalar) estranged() []value.Value {
	if s.IsInt() {
		return []value.Value{s.replace(value.Int(strangeInt)), s.replace(value.Int(strangeInt + 1))}
	}
	return []value.Value{s.replace(value.String(strangeText))}
}

// scalarsOf lists the first scalars of a request, the outermost first.
func scalarsOf(request value.Value) (scalars []scalar) {
	parts := []scalar{{request, "request", "body", func(v value.Value) value.Value { return v }}}
	for ; len(parts) > 0 && len(scalars) < maxScalars; parts = parts[1:] {
		whole := parts[0]
		if !whole.IsFunc() && whole.Kind() != value.KindSet {
			scalars = append(scalars, whole)
			continue
		}
		for i, item := range whole.Items()[:min(whole.Len(), maxScalars)] {
			part := scalar{item, whole.path + "[_]", whole.field,
				func(v value.Value) value.Value { return whole.replace(withItem(whole.Value, i, v)) }}
			if whole.Kind() == value.KindSeq {
				part.path = fmt.Sprintf("%s[%d]", whole.path, i+1)
			} else if whole.IsRecord() {
				part.field = whole.Key(i).Text()
				part.path = whole.path + "." + part.field
			}
			parts = append(parts, part)
		}
	}
	return scalars
}

// withItem replaces an item of a set or a function.
func withItem(whole value.Value, i int, item value.Value) value.Value {
	if whole.IsFunc() {
		return value.Keep(new(value.Arena).Replace(whole, i, item))
	}
	return value.Set(slices.Replace(slices.Clone(whole.Items()), i, i+1, item)...)
}
