package types

import (
	"slices"

	"instep/internal/front/ir"
)

// TLA+ evaluates a name only where it is used. These say when Go may do so sooner.

// Total reports whether evaluating e cannot fail. Names for which known holds have their values.
func Total(e *Expr, known func(*Local) bool) bool { return total(e, known, map[*Local]bool{}) }

func total(e *Expr, known func(*Local) bool, seen map[*Local]bool) bool {
	switch e.Op {
	case ir.OpBound:
		again := seen[e.Local]
		seen[e.Local] = true
		return !e.Local.Lazy && (again || e.Local.Value == nil || known(e.Local) || total(e.Local.Value, known, seen))
	case ir.OpDefined:
		return true
	case OpField:
		if !e.Args[0].Type.Always(e.Str) {
			return false
		}
	case OpConvert:
		if Join(e.Args[0].Type, e.Type).layout != e.Type.layout {
			return false
		}
	case ir.OpLen, ir.OpDomain:
		if e.Args[0].Type.Kind == Boxed {
			return false
		}
	case ir.OpBool, ir.OpInt, ir.OpString, ir.OpModelValue, ir.OpVar, ir.OpFlushed, OpSelf, OpDone, OpItem, OpIs, OpHasField, OpComparable, ir.OpLet, ir.OpIf,
		ir.OpAnd, ir.OpOr, ir.OpNot, ir.OpEq, ir.OpLt, ir.OpLe, ir.OpGt, ir.OpGe, ir.OpIn, ir.OpSet, ir.OpTuple, ir.OpRecord,
		ir.OpPair, ir.OpLogBase, ir.OpLogLast, ir.OpNewLog, ir.OpAddFits, ir.OpIsInt, ir.OpFromInt, ir.OpPack, ir.OpPackInt, ir.OpSha256, ir.OpClusterSlot:
	default:
		return false
	}
	for _, a := range e.Args {
		if !total(a, known, seen) {
			return false
		}
	}
	return true
}

// Needs reports whether the design, in evaluating e, always evaluates l or fails.
func Needs(e *Expr, l *Local) bool {
	answers := map[*Local]bool{l: true}
	var needs func(e *Expr) bool
	needs = func(e *Expr) bool {
		switch e.Op {
		case OpFail:
			return true
		case ir.OpBound:
			if _, ok := answers[e.Local]; !ok {
				answers[e.Local] = e.Local.Value != nil && needs(e.Local.Value)
			}
			return answers[e.Local]
		case ir.OpIf:
			return needs(e.Args[0]) || needs(e.Args[1]) && needs(e.Args[2])
		case ir.OpAnd, ir.OpOr, ir.OpSortSeq:
			return needs(e.Args[0])
		case ir.OpDefined:
			return false
		case ir.OpCall:
			for i, p := range e.Function.Params {
				if !p.spare && needs(e.Args[i]) {
					return true
				}
			}
			return false
		}
		if len(e.Binders) > 0 {
			return needs(e.Binders[0].Set)
		}
		return slices.ContainsFunc(e.Operands(), needs)
	}
	return needs(e)
}
