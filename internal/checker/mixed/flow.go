package mixed

import (
	"cmp"
	"math/big"
	"slices"
	"strconv"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// This file follows a value back to what it is made of: through variables, messages and the parts of other values.

// part selects from a value. It looks through all collections, so that few parts are enough.
type part struct {
	// first and last are the outermost and the innermost of the fields that lead to it. With one field, that is last.
	first, last string
	hasGap      bool // other fields lie between those
	aspect      aspect
}

// under is p of a record's field, as a part of the record.
func (p part) under(field string) part {
	if p.last == "" {
		return part{last: field, aspect: p.aspect}
	}
	p.hasGap = p.hasGap || p.first != ""
	p.first = field
	return p
}

// within gives the parts of a record's field that are in p of the record.
func (p part) within(field string) (parts []part) {
	switch {
	case p == part{}:
		return []part{p}
	case p.first == field:
		p.first = ""
		return []part{p}
	case p.first != "":
		return nil
	case p.hasGap:
		parts = append(parts, p)
	}
	if p.last == field {
		parts = append(parts, part{aspect: p.aspect})
	}
	return parts
}

func (p part) of(a aspect) part {
	p.aspect = a
	return p
}

// aspect says which numbers of a value are meant.
type aspect uint8

const (
	items aspect = iota
	keys         // of a function, and so the length of a sequence
	size         // of a string that is only copied
)

// role is what one value does for another.
type role uint8

const (
	copied   role = iota // it is the other
	computed             // it is an operand of arithmetic that gives the other
	decides              // it selects the other
)

// source is a part of a term, with its role in another value.
type source struct {
	*node
	role role
}

// node is a part of a term.
type node struct {
	*term
	part   part
	inputs []source
	// reached has, for each role, the marks of the nodes that go into this one in no weaker role.
	reached [decides + 1]big.Int
}

// flow is a graph of nodes.
type flow struct {
	nodes map[*term]map[part]*node
	all   []*node // each after its inputs, but for cycles
}

// node adds a node, and all that go into it.
func (f *flow) node(t *term, p part) *node {
	if n := f.nodes[t][p]; n != nil {
		return n
	}
	if f.nodes[t] == nil {
		f.nodes[t] = map[part]*node{}
	}
	n := &node{term: t, part: p}
	f.nodes[t][p] = n
	t.madeFrom(p, func(input *term, p part, r role) {
		n.inputs = append(n.inputs, source{f.node(input, p), r})
	})
	f.all = append(f.all, n)
	return n
}

// spread carries the marks of one role along the edges. Those of a stronger role join them at an edge of this one.
func (f *flow) spread(r role) {
	var before big.Int
	for grows := true; grows; {
		grows = false
		for _, n := range f.all {
			marks := &n.reached[r]
			before.Set(marks)
			for _, input := range n.inputs {
				if input.role <= r {
					marks.Or(marks, &input.reached[r])
				}
				if input.role == computed && r == computed {
					marks.Or(marks, &input.reached[copied])
				}
			}
			grows = grows || before.Cmp(marks) != 0
		}
	}
}

// marked lists the items whose indexes are among the marks.
func marked[T any](all []T, marks *big.Int) (found []T) {
	for i := range marks.BitLen() {
		if marks.Bit(i) == 1 {
			found = append(found, all[i])
		}
	}
	return found
}

// madeFrom gives the terms from which a part of t is directly made.
func (t *term) madeFrom(p part, yield func(*term, part, role)) {
	each := func(args []*term, p part, r role) {
		for _, arg := range args {
			yield(arg, p, r)
		}
	}
	keyed := func(args []*term) {
		if p.aspect == keys {
			each(args, p.of(items), copied)
		}
		each(args, part{}, decides)
	}
	entry := func(arg *term) { // whose key may be a field's name
		yield(arg, p, copied)
		if field := cmp.Or(p.first, p.last); field != "" && t.op != ir.OpMap {
			for _, inner := range p.within(field) {
				yield(arg, inner, copied)
			}
		}
	}
	if p.aspect == size && t.op != ir.OpVar {
		yield(t, part{}, decides)
		return
	}
	if t.given != nil {
		each(*t.given, p, copied)
	}
	switch args := t.args; t.op {
	case ir.OpVar:
	case ir.OpRecord:
		for i, name := range t.names {
			for _, inner := range p.within(name) {
				yield(args[i], inner, copied)
			}
		}
	case ir.OpApply, ir.OpLogAt:
		if key := args[1].value; key.Kind() == value.KindString {
			p = p.under(key.Text())
		}
		yield(args[0], p, copied)
		yield(args[1], part{}, decides)
	case ir.OpDomain:
		yield(args[0], p.of(keys), copied)
	case ir.OpLen, ir.OpSize, ir.OpLogBase, ir.OpLogLast:
		if p == (part{}) {
			yield(args[0], part{aspect: size}, computed)
		}
		if p == (part{}) && t.op != ir.OpSize {
			yield(args[0], part{aspect: keys}, computed)
		}
	case ir.OpPair:
		keyed(args[:1])
		entry(args[1])
	case ir.OpFunc, ir.OpMap:
		entry(args[0])
		keyed(args[1:])
	case ir.OpSubSeq, ir.OpLogSlice, ir.OpLogTruncate, ir.OpLogDrop:
		yield(args[0], p, copied)
		keyed(args[1:])
	case ir.OpFilter, ir.OpChoose:
		yield(args[0], part{}, decides)
		yield(args[1], p, copied)
	case ir.OpSelectSeq, ir.OpSortSeq, ir.OpRemove, ir.OpRemoveAll, ir.OpMinus, ir.OpBucket:
		yield(args[0], p, copied)
		each(args[1:], part{}, decides)
	case ir.OpIf, ir.OpCase:
		for i, arg := range args {
			if isCondition := i%2 == 0 && i+1 < len(args); isCondition {
				yield(arg, part{}, decides)
			} else {
				yield(arg, p, copied)
			}
		}
	case ir.OpAdd, ir.OpSub, ir.OpNeg, ir.OpMul, ir.OpDiv, ir.OpMod, ir.OpPow, ir.OpCardinality:
		for i, arg := range args {
			switch {
			case p.last != "" || p.aspect == keys || t.isDoubledBy(arg):
			case (t.op == ir.OpDiv || t.op == ir.OpMod) && (i == 1 || args[1].isFixed && !t.isDoubledBy(args[1])):
				yield(arg, part{}, decides)
			default:
				yield(arg, part{}, computed)
			}
		}
	case ir.OpAnd, ir.OpOr, ir.OpNot, ir.OpImplies, ir.OpEquiv, ir.OpForall, ir.OpExists,
		ir.OpEq, ir.OpNe, ir.OpLt, ir.OpLe, ir.OpGt, ir.OpGe, ir.OpIn, ir.OpNotIn, ir.OpSubsetEq, ir.OpAddFits:
		if p == (part{}) {
			each(args, p, decides)
		}
	default:
		each(args, p, copied)
	}
}

// isDoubledBy reports whether t doubles or halves, and arg is its 2. That puts nothing out of a small model's reach.
func (t *term) isDoubledBy(arg *term) bool {
	return (t.op == ir.OpMul || t.op == ir.OpDiv && arg == t.args[1]) && arg.value == value.Int(2) && !arg.isAltered
}

// extent is the least and the greatest integer in a part of v, or nothing.
func extent(v value.Value, p part) (numbers []int64) {
	kind := v.Kind()
	switch {
	case p.last != "":
	case kind == value.KindInt && p.aspect == items:
		return []int64{v.Int(), v.Int()}
	case kind == value.KindString && p.aspect == items:
		if n, err := strconv.ParseInt(v.Text(), 10, 64); err == nil {
			return []int64{n, n}
		}
	case kind == value.KindSeq && p.aspect == keys, kind == value.KindString && p.aspect == size:
		numbers = append(numbers, int64(v.Len()))
	}
	if kind == value.KindSeq || kind == value.KindSet || kind == value.KindFunc {
		for i, item := range v.Items() {
			if kind == value.KindFunc && p.aspect == keys {
				numbers = append(numbers, extent(v.Key(i), p.of(items))...)
			}
			parts := []part{p}
			if kind == value.KindFunc && v.Key(i).Kind() == value.KindString {
				parts = p.within(v.Key(i).Text())
			}
			for _, inner := range parts {
				numbers = append(numbers, extent(item, inner)...)
			}
		}
	}
	if numbers == nil {
		return nil
	}
	return []int64{slices.Min(numbers), slices.Max(numbers)}
}
