package lower

import (
	"slices"

	"instep/internal/front/ir"
)

// A `with` that names an infinite set cannot hold its value, so the name stands for the expression wherever it is used.
// That is right only if the expression reads no variable, which the step may change in between. This file sees to that.

// unbuilt has the names that may stand for an infinite set, or for a function on one.
type unbuilt map[*ir.Bound]bool

// pinInfiniteSets makes each `with` of such a value read names for the variables as they are there.
func (l *lowerer) pinInfiniteSets() {
	names := unbuilt{}
	for _, p := range l.design.Processes {
		for _, step := range p.Steps {
			found := false
			ir.WalkStmts(step.Body, func(s ir.Stmt) {
				if let, ok := s.(*ir.Let); ok && names.mayBe(let.Value, nil) {
					names[let.Name] = true
					found = true
				}
			})
			if !found {
				continue
			}
			step.Body = ir.Rewrite(step.Body, func(s ir.Stmt) []ir.Stmt {
				if let, ok := s.(*ir.Let); ok && names[let.Name] {
					return l.withPins(let)
				}
				return []ir.Stmt{s}
			})
		}
	}
}

// withPins is let, after a Let for each variable that it reads.
func (l *lowerer) withPins(let *ir.Let) (pins []ir.Stmt) {
	value := rewriter{
		l:     l,
		enter: func(d *ir.Def) bool { return l.topLevel[d] && len(l.varsOf(d)) > 0 },
		replace: func(e *ir.Expr) *ir.Expr {
			if e.Op != ir.OpVar && e.Op != ir.OpOwn && e.Op != ir.OpFlushed {
				return nil
			}
			pin := &ir.Let{At: let.At, Name: &ir.Bound{Name: ir.Mentions(e)[0].Short, Pos: e.Pos}, Value: e}
			pins = append(pins, pin)
			return use(e.Pos, pin.Name)
		},
	}.apply(let.Value)
	if len(pins) == 0 {
		return []ir.Stmt{let}
	}
	return append(pins, &ir.Let{At: let.At, Name: let.Name, Value: value})
}

// mayBe reports whether e may be such a value. open has the definitions that are being read.
func (u unbuilt) mayBe(e *ir.Expr, open []*ir.Def) bool {
	is := func(e *ir.Expr) bool { return e != nil && u.mayBe(e, open) }
	switch e.Op {
	case ir.OpNat, ir.OpInts, ir.OpStrings, ir.OpSeqSet:
		return true
	case ir.OpBound:
		return u[e.Bound]
	case ir.OpMinus, ir.OpLet, ir.OpPowerSet, ir.OpDomain:
		return is(e.Args[0])
	case ir.OpIntersect:
		return is(e.Args[0]) && is(e.Args[1])
	case ir.OpUnion, ir.OpIf, ir.OpCase, ir.OpProduct, ir.OpFuncSet, ir.OpRecordSet:
		return slices.ContainsFunc(e.Args, is)
	case ir.OpFilter, ir.OpFunc:
		return slices.ContainsFunc(e.Binders, func(b ir.Binder) bool { return is(b.Set) })
	case ir.OpCall:
		if e.Def.Body == nil || slices.Contains(open, e.Def) {
			return false
		}
		for i, arg := range e.Args {
			u[e.Def.Params[i]] = is(arg)
		}
		return u.mayBe(e.Def.Body, append(open, e.Def))
	}
	return false
}
