package gogen

import (
	"go/token"
	"math/bits"

	"instep/internal/compile/types"
	"instep/internal/front/ir"
)

// Arithmetic on lengths, and on counters that run between them, cannot overflow. It needs no check, and is written plainly.

const (
	lengthBits = 48 // of the length of anything that takes memory
	allBits    = 64
	// rangeDepth is how far the analysis looks through operators and names.
	rangeDepth = 8
)

var plainOperators = map[ir.Op]token.Token{ir.OpAdd: token.ADD, ir.OpSub: token.SUB, ir.OpMul: token.MUL}

// cannotOverflow reports whether e is a sum, a difference or a product that needs no check.
func (g *generator) cannotOverflow(e *types.Expr) bool {
	return plainOperators[e.Op] != token.ILLEGAL && g.magnitude(e, rangeDepth) < allBits
}

// countsBetween notes that a name lies between two integers.
func (g *generator) countsBetween(l *types.Local, first, last *types.Expr) {
	g.counters[l] = max(g.magnitude(first, rangeDepth), g.magnitude(last, rangeDepth))
}

// magnitude gives an n such that the integer e lies strictly between -2^n and 2^n. It is at least allBits if nothing is known.
func (g *generator) magnitude(e *types.Expr, depth int) int {
	if depth == 0 || e.Type.Kind != types.Int {
		return allBits
	}
	of := func(e *types.Expr) int { return g.magnitude(e, depth-1) }
	switch e.Op {
	case ir.OpInt:
		return bits.Len64(uint64(max(e.Int, -e.Int)))
	case ir.OpLen:
		if t := e.Args[0].Type; t.Kind == types.Bytes || t.Kind == types.Seq && holds(t.Elem, takesMemory) {
			return lengthBits
		}
	case ir.OpAdd, ir.OpSub:
		return max(of(e.Args[0]), of(e.Args[1])) + 1
	case ir.OpMul:
		return of(e.Args[0]) + of(e.Args[1])
	case ir.OpDiv, ir.OpLet:
		return of(e.Args[0])
	case ir.OpMod:
		return of(e.Args[1])
	case ir.OpIf:
		return max(of(e.Args[1]), of(e.Args[2]))
	case ir.OpCall:
		return of(e.Function.Body)
	case ir.OpBound:
		if known, ok := g.counters[e.Local]; ok {
			return known
		}
		if e.Local.Value != nil {
			return of(e.Local.Value)
		}
	}
	return allBits
}

func takesMemory(t *types.Type) bool {
	return t.Kind == types.Int || t.Kind == types.Symbol || t.Kind == types.Bytes || isContainer(t)
}
