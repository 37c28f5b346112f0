package mixed

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// This file finds the jumps among a version's terms.

// jump is a primitive operation at which behaviour can change suddenly, and to which a limit flows.
type jump struct {
	*term
	rule crossing
	// key is the same for jumps of either version that have the same operands and limits, and limitsKey for the limits.
	key, limitsKey uint64
	limits         []limit          // that flow to its operands, in order
	near           []limit          // those that an operand is, or adds; the others have only gone into its variables
	effects        map[*effect]bool // that have it in their values or, if true, in their guards
	// exact has, for each operand, the sign of a limit that it may be, if it is never computed from one.
	exact []int
}

// limit is a number that a small model may not reach, which is any but 0, 1 and -1.
type limit struct {
	*node
	number int64
}

// crossing says which operands of a primitive meet, and what a search must see of them.
type crossing struct {
	from int  // the first that does
	keys bool // of the first, it is the keys that meet the others
	// outcome is the operator whose value on them must vary. If it is 0, each need only reach the others' limits.
	outcome ir.Op
}

var crossings = map[ir.Op]crossing{
	ir.OpEq: {outcome: ir.OpEq}, ir.OpNe: {outcome: ir.OpEq}, ir.OpLt: {outcome: ir.OpLt}, ir.OpLe: {outcome: ir.OpLe},
	ir.OpGt: {outcome: ir.OpGt}, ir.OpGe: {outcome: ir.OpGe}, ir.OpAddFits: {outcome: ir.OpAddFits},
	ir.OpIn: {outcome: ir.OpIn}, ir.OpNotIn: {outcome: ir.OpIn}, ir.OpSubsetEq: {outcome: ir.OpSubsetEq},
	ir.OpMod: {outcome: ir.OpDiv}, ir.OpDiv: {outcome: ir.OpDiv}, ir.OpRange: {outcome: ir.OpLe},
	ir.OpSubSeq: {from: 1, outcome: ir.OpLe}, ir.OpLogSlice: {from: 1, outcome: ir.OpLe},
	ir.OpSet: {}, ir.OpUnion: {}, ir.OpIntersect: {}, ir.OpMinus: {},
	ir.OpApply: {keys: true}, ir.OpRemove: {keys: true}, ir.OpRemoveAll: {keys: true},
}

// meeting gives the operands of t from which a limit makes it a jump. The others are nil.
func (u *unfolding) meeting(t *term) (operands []*node) {
	rule, ok := crossings[t.op]
	if !ok || t.site == nil || t.isFixed || len(t.args) < 2 || t.isDoubledBy(t.args[1]) {
		return nil
	}
	var p part
	for _, arg := range t.args[rule.from:] {
		switch v := arg.value; {
		case v.Kind() == value.KindSeq && v.Len() == 0:
			p.aspect = keys
		case v.Kind() == value.KindModel, v.Kind() == value.KindBool:
			return nil
		case v.Kind() == value.KindString && !slices.ContainsFunc(t.args, (*term).isNumeral):
			return nil
		}
	}
	for i, arg := range t.args[rule.from:] {
		switch {
		case rule.keys && i == 0:
			operands = append(operands, u.node(arg, part{aspect: keys}))
		case t.op == ir.OpApply || rule.outcome == ir.OpDiv && i == 0:
			operands = append(operands, nil)
		default:
			operands = append(operands, u.node(arg, p))
		}
	}
	return operands
}

// markLimits marks the constants that are limits, and lists them by their marks.
func (u *unfolding) markLimits() (all []limit) {
	for _, n := range u.all {
		for _, number := range n.numbers() {
			if number > max(1, n.count) || number < -1 {
				n.reached[copied].SetBit(&n.reached[copied], len(all), 1)
				all = append(all, limit{n, number})
			}
		}
	}
	return all
}

// numbers are the extent of a constant, or the limit that a primitive has in itself.
func (n *node) numbers() []int64 {
	if n.isNumeral() && n.part.aspect == size {
		return []int64{10} // from which a number has another digit
	}
	return slices.Compact(extent(n.value, n.part))
}

func (t *term) isNumeral() bool { return t.op == ir.OpFromInt || t.op == ir.OpToString }

// jumpAt gives the jump that t is, or nil.
func (u *unfolding) jumpAt(t *term, all []limit) *jump {
	operands := u.meeting(t)
	j := &jump{term: t, rule: crossings[t.op], exact: make([]int, len(operands)), effects: map[*effect]bool{}}
	var exact []limit
	for i, operand := range operands {
		if operand == nil {
			continue
		}
		own := marked(all, &operand.reached[copied])
		derived := marked(all, &operand.reached[computed])
		if !operand.isFixed || t.op == ir.OpRange {
			own = slices.DeleteFunc(own, isTwo)
			derived = slices.DeleteFunc(derived, isTwo)
		}
		if len(own) > 0 && len(derived) == 0 {
			j.exact[i] = cmp.Compare(slices.MaxFunc(own, byNumber).number, 0)
			exact = append(exact, own...)
		}
		if j.rule.outcome != 0 || j.exact[i] != 0 {
			j.limits = slices.Concat(j.limits, own, derived)
		}
	}
	if len(j.limits) == 0 {
		return nil
	}
	slices.SortFunc(j.limits, byNumber)
	j.near = slices.DeleteFunc(slices.Clone(j.limits), func(l limit) bool { return !t.adds(l.term) })
	if len(j.near) == 0 {
		j.near = slices.SortedFunc(slices.Values(exact), byNumber)
	}
	var numbers []uint64
	for _, l := range j.limits {
		if l.isAltered {
			numbers = append(numbers, l.digest)
		} else {
			numbers = append(numbers, uint64(l.number))
		}
	}
	slices.Sort(numbers)
	j.limitsKey = hashOf("", slices.Compact(numbers)...)
	j.key = hashOf("", j.limitsKey, j.digest)
	return j
}

// isTwo holds of a limit that is so near that it matters only in a new comparison with it.
func isTwo(l limit) bool { return l.number == 2 || l.number == -2 }

func byNumber(a, b limit) int { return cmp.Compare(a.number, b.number) }

func (j *jump) hasChangedLimit() bool {
	return slices.ContainsFunc(j.limits, func(l limit) bool { return l.isAltered })
}

// hasChangedSet reports whether a limit is in a set or a table that changed.
func (j *jump) hasChangedSet() bool {
	return slices.ContainsFunc(j.limits, func(l limit) bool {
		return l.isAltered && (l.value.Kind() == value.KindSet || l.value.IsFunc())
	})
}

// adds reports whether a constant is an operand of t, or of the arithmetic that gives one.
func (t *term) adds(constant *term) bool {
	return slices.ContainsFunc(t.args, func(arg *term) bool {
		return arg == constant || slices.Contains(arithmetic, arg.op) && arg.adds(constant)
	})
}

// farthest is the limit that is farthest from 0, of the near ones if there are any.
func (j *jump) farthest() limit {
	limits := j.limits
	if j.isAtLimit() {
		limits = j.near
	}
	if last := limits[len(limits)-1]; last.number > 0 {
		return last
	}
	return limits[0]
}

func (j *jump) isAtLimit() bool { return len(j.near) > 0 }

// isSharp reports whether the jump is at any constant.
func (j *jump) isSharp() bool {
	return j.isAtLimit() || slices.ContainsFunc(j.args, func(arg *term) bool { return arg.isFixed })
}

// findJumps lists the jumps, and marks each node with those on which it depends.
func (u *unfolding) findJumps() (jumps []*jump) {
	for _, e := range u.effects {
		for _, t := range e.terms {
			u.node(t, part{})
		}
	}
	for _, t := range u.primitives {
		u.meeting(t)
	}
	limits := u.markLimits()
	u.spread(copied)
	u.spread(computed)
	for _, t := range u.primitives {
		if t.jump = u.jumpAt(t, limits); t.jump != nil {
			for _, n := range u.nodes[t] {
				n.reached[decides].SetBit(&n.reached[decides], len(jumps), 1)
			}
			jumps = append(jumps, t.jump)
		}
	}
	u.spread(decides)
	return jumps
}

// String gives the jump's line, its greatest limit, and the statement that leads to it.
func (j *jump) String() string {
	line := func(s *site) string { return fmt.Sprintf("%s:%d", filepath.Base(s.pos.File), s.pos.Line) }
	text := fmt.Sprintf("%s, with the limit %d", line(j.site), j.farthest().number)
	caller := j.site
	for s := j.site; s.outer.outer != nil; s = s.outer {
		if s.operand == intoBody && s.outer.operand != intoBody {
			caller = s.outer
		}
	}
	if line(caller) != line(j.site) {
		text += ", as called from " + line(caller)
	}
	return text
}
