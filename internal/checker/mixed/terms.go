package mixed

import (
	"fmt"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// term is an expression at one site, with what its names stand for there. It has no calls, macros or local names,
// and its constants are evaluated.
type term struct {
	op   ir.Op
	args []*term // the operands, and then the sets of the binders
	// expr is as it was written. It is nil if the term only says where a value goes.
	expr  *ir.Expr
	site  *site
	jump  *jump
	uses  map[*jump]uint64 // see usesOfJumps
	names []string         // of a record's fields
	value value.Value      // of a constant, and else None
	// given has the terms that a variable, a read or a recursive call may give, or that a migration gives a field.
	given *[]*term
	// digest is the same for equal terms of both versions. A changed constant counts by its name.
	// form is too, but takes any constant for any other, and so any arithmetic and any comparison.
	digest, form uint64
	isFixed      bool  // it needs nothing but constants
	count        int64 // of the nodes or the levels, if it is a constant that is made from that
	isAltered    bool  // it has a changed constant
}

// site is a place in the code, together with the calls and macros that lead to it.
type site struct {
	outer *site
	turn
	inner map[turn]*site
	// text is a digest of the expression and of the calls that lead to it, as they are written.
	text uint64
}

// turn leads from a site to an operand, or to the body of what it calls.
type turn struct {
	pos     diag.Pos
	operand int
}

const intoBody = -1

// at gives an inner site. A nil site is for code that no node runs, and so are those in it.
func (s *site) at(pos diag.Pos, operand int) *site {
	if s == nil {
		return nil
	}
	t := turn{pos, operand}
	if s.inner == nil {
		s.inner = map[turn]*site{}
	}
	if s.inner[t] == nil {
		s.inner[t] = &site{outer: s, turn: t, text: s.text}
	}
	return s.inner[t]
}

// turnsTo gives the way to a statement, through the calls of its macros.
func turnsTo(s ir.Stmt) []turn {
	turns := []turn{{s.Position(), intoBody}}
	for call := s.Origin().Macro; call != nil; call = call.Outer {
		turns = slices.Insert(turns, 0, turn{call.Pos, intoBody})
	}
	return turns
}

// hashOf is the same in every run, since waivers name edits by it.
func hashOf(label string, parts ...uint64) uint64 {
	sum := scrambled(uint64(len(label)))
	for i := range len(label) {
		sum = scrambled(sum ^ uint64(label[i]))
	}
	for _, part := range parts {
		sum = scrambled(scrambled(sum) + part)
	}
	return sum
}

// scrambled is a step of SplitMix64.
func scrambled(n uint64) uint64 {
	n += 0x9e3779b97f4a7c15
	n = (n ^ n>>30) * 0xbf58476d1ce4e5b9
	n = (n ^ n>>27) * 0x94d049bb133111eb
	return n ^ n>>31
}

var (
	commutative = []ir.Op{ir.OpAnd, ir.OpOr, ir.OpEq, ir.OpNe, ir.OpAdd, ir.OpMul, ir.OpSet, ir.OpUnion, ir.OpIntersect}
	arithmetic  = []ir.Op{ir.OpAdd, ir.OpSub, ir.OpNeg, ir.OpMul}
	mirrored    = map[ir.Op]ir.Op{ir.OpGt: ir.OpLt, ir.OpGe: ir.OpLe}
)

// newTerm makes a term. label is what it has besides its operator and its operands.
func newTerm(op ir.Op, label string, args ...*term) *term {
	t := &term{op: op, args: args, value: value.None, isFixed: len(args) > 0}
	var digests, forms []uint64
	for _, arg := range args {
		digests = append(digests, arg.digest)
		forms = append(forms, arg.form)
		t.isFixed = t.isFixed && arg.isFixed
		t.isAltered = t.isAltered || arg.isAltered
	}
	if other, ok := mirrored[op]; ok {
		op = other
		slices.Reverse(digests)
		slices.Reverse(forms)
	}
	if slices.Contains(commutative, op) {
		slices.Sort(digests)
		slices.Sort(forms)
	}
	t.digest = hashOf(label, append(digests, uint64(op))...)
	switch {
	case t.isFixed:
	case crossings[op].outcome != 0 || slices.Contains(arithmetic, op):
		for _, form := range forms {
			t.form += form
		}
	default:
		t.form = hashOf(label, append(forms, uint64(op))...)
	}
	return t
}

// cell is a term that has the value of any that it is given.
func cell(label string, given *[]*term, args ...*term) *term {
	t := newTerm(ir.OpVar, label, args...)
	t.given = given
	t.isFixed = false
	return t
}

// elementOf is a name that is bound to each element of a set.
func elementOf(name string, set *term) *term {
	t := newTerm(ir.OpBound, name, set)
	t.isFixed = false
	return t
}

func record(names []string, fields ...*term) *term {
	t := newTerm(ir.OpRecord, fmt.Sprint(names), fields...)
	t.names = names
	return t
}

// placed is a value that has v at a path.
func placed(path []*term, v *term) *term {
	for _, key := range slices.Backward(path) {
		if key.value.Kind() == value.KindString {
			v = record([]string{key.value.Text()}, v)
		} else {
			v = newTerm(ir.OpPair, "", key, v)
		}
	}
	return v
}
