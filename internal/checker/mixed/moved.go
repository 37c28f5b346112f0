package mixed

import (
	"cmp"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
)

// Code that has moved, or that works on converted data, differs at once, and that says nothing of a change within it.
// So each computation that comes without a partner is compared with those like it that go without one, on the same operands.
// This file makes an edit of each such pair. A pair of strangers costs little: any search sees that they differ.

// computation is an expression without its operands, which are the values that it takes from names and variables.
type computation struct {
	*ir.Expr
	holes    []*ir.Bound // one for each of the operands
	operands []*ir.Expr
}

// stray is a part of the merged program that has no partner in the old version.
type stray struct {
	now, merged *ir.Expr
	way         edit
}

var computing = []ir.Op{ir.OpAdd, ir.OpSub, ir.OpMul, ir.OpDiv, ir.OpMod, ir.OpPow, ir.OpNeg, ir.OpIf, ir.OpCase, ir.OpCall}
var comparing = []ir.Op{ir.OpEq, ir.OpNe, ir.OpLt, ir.OpLe, ir.OpGt, ir.OpGe, ir.OpIn, ir.OpNotIn, ir.OpAnd, ir.OpOr, ir.OpNot, ir.OpImplies}

func (m *merger) computes(e *ir.Expr) bool {
	return len(e.Args) > 0 && (slices.Contains(computing, e.Op) || slices.Contains(comparing, e.Op)) && !m.isLocal[e.Def]
}

func (m *merger) computationOf(e *ir.Expr) (c computation) {
	var outline func(e *ir.Expr) *ir.Expr
	outline = func(e *ir.Expr) *ir.Expr {
		switch {
		case e.Op == ir.OpLambda || ir.DependsOnlyOn(e):
			return e
		case m.computes(e) || e.Op == ir.OpRange || e.Op == ir.OpSet:
			return withArgs(e, outline)
		}
		i := slices.IndexFunc(c.operands, func(operand *ir.Expr) bool { return textOf(operand) == textOf(e) })
		if i < 0 {
			i = len(c.holes)
			c.operands = append(c.operands, e)
			c.holes = append(c.holes, &ir.Bound{Name: string(rune('0' + i))})
		}
		return &ir.Expr{Op: ir.OpBound, Pos: e.Pos, Bound: c.holes[i]}
	}
	c.Expr = outline(e)
	return c
}

func withArgs(e *ir.Expr, replace func(*ir.Expr) *ir.Expr) *ir.Expr {
	copied := new(*e)
	copied.Args = nil
	for _, arg := range e.Args {
		copied.Args = append(copied.Args, replace(arg))
	}
	return copied
}

// filled is e with some operands in c's holes.
func (c computation) filled(e *ir.Expr, operands []*ir.Expr) *ir.Expr {
	if i := slices.Index(c.holes, e.Bound); i >= 0 {
		return operands[i]
	}
	return withArgs(e, func(arg *ir.Expr) *ir.Expr { return c.filled(arg, operands) })
}

// surplus counts how much more often the new version has each computation than the old one.
func (m *merger) surplus(codes pair[*nodeCode]) map[uint64]int {
	surplus := map[uint64]int{}
	for side, code := range codes {
		var used []*ir.Expr
		for _, step := range code.steps {
			used = append(used, usedBy(m.essence(step.Body, step.Label))...)
		}
		met := map[[2]any]bool{}
		ir.Reach(func(e *ir.Expr) {
			if m.computes(e) {
				text := textOf(m.computationOf(e).Expr)
				surplus[text] += (2*side - 1) * count(!met[[2]any{e.Pos, text}])
				met[[2]any{e.Pos, text}] = true
			}
		}, used...)
	}
	return surplus
}

// pairStrays adds the edits of this file to the merged program.
func (m *merger) pairStrays(codes pair[*nodeCode]) {
	lone := m.old.copied
	for _, step := range codes[0].steps {
		if !slices.ContainsFunc(m.steps, func(both pair[*ir.Step]) bool { return both[0] == step }) {
			ir.Reach(func(e *ir.Expr) { lone = append(lone, e) }, usedBy(m.essence(step.Body, step.Label))...)
		}
	}
	if lone == nil || m.strays == nil {
		return
	}
	surplus := m.surplus(codes)
	var gone []computation
	met := map[uint64]bool{}
	for _, e := range slices.DeleteFunc(slices.Clone(lone), func(e *ir.Expr) bool { return !m.computes(e) }) {
		c := m.computationOf(e)
		if text := textOf(c.Expr); surplus[text] < 0 && !met[text] && c.holes != nil && ir.DependsOnlyOn(c.Expr, c.holes...) {
			met[text] = true
			gone = append(gone, c)
		}
	}
	for _, s := range m.strays {
		if now := m.computationOf(s.now); surplus[textOf(now.Expr)] > 0 {
			m.pairStray(s, now, gone)
		}
	}
}

// mostPartners bounds the pairs of one computation. With all, a design that has been rewritten has tens of thousands.
const mostPartners = 2

// likeness is the share of their operators and constants that two computations have in common.
func (c computation) likeness(other computation) float64 {
	var counts pair[map[uint64]int]
	var all, common int
	for side, e := range []*ir.Expr{c.Expr, other.Expr} {
		counts[side] = map[uint64]int{}
		ir.Walk(e, func(e *ir.Expr) bool {
			if e.Op != ir.OpBound {
				counts[side][textOf(&ir.Expr{Op: e.Op, Int: e.Int, Str: e.Str, Def: e.Def})]++
				all++
			}
			return true
		})
	}
	for word, n := range counts[0] {
		common += min(n, counts[1][word])
	}
	return float64(common) / float64(all)
}

// pairStray lets the computations that are gone and most like a new one stand in for it, unless one of them is the same.
func (m *merger) pairStray(s stray, now computation, gone []computation) {
	gone = slices.DeleteFunc(slices.Clone(gone), func(old computation) bool {
		return len(old.holes) != len(now.holes) || slices.Contains(comparing, old.Op) != slices.Contains(comparing, now.Op)
	})
	for _, old := range gone {
		if m.shareAll(old.holes, now.holes); m.isRespelt(old.Expr, now.Expr) {
			return
		}
	}
	m.way = s.way
	slices.SortStableFunc(gone, func(a, b computation) int { return cmp.Compare(now.likeness(b), now.likeness(a)) })
	for _, old := range gone[:min(len(gone), mostPartners)] {
		if now.likeness(old) == 0 {
			break
		}
		e := m.editAt(pair[diag.Pos]{old.Pos, now.Pos}, m.wordsOf(old.Expr), m.wordsOf(now.Expr))
		*s.merged = *operation(ir.OpIf, m.undone(e), now.filled(m.old.expr(old.Expr), now.operands), new(*s.merged))
	}
}
