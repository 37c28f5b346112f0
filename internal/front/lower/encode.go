package lower

import (
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
)

// This file expands Encode(x, shape) and Decode(bytes, shape) to Pack and its kin. The bytes are stored, so their layout must not change.
//
// A value is a list of words, packed. A record or a tuple has the words of its parts, in their order. Anything else is one word:
// a string is itself, an integer is as PackInt gives it, and FALSE and TRUE are 0 and 1. A sequence is its items, packed;
// one that is a record or a tuple is packed first. A set is the sequence of its members, and a function the set of its pairs.

// coder expands one use.
type coder struct {
	l   *lowerer
	pos diag.Pos
}

func (l *lowerer) encode(pos diag.Pos, x, shape *ir.Expr) *ir.Expr {
	c := l.coderAt(pos)
	return c.named("value", x, func(x *ir.Expr) *ir.Expr { return c.pack(x, shape) })
}

func (l *lowerer) decode(pos diag.Pos, bytes, shape *ir.Expr) *ir.Expr {
	return l.coderAt(pos).unpack(bytes, shape)
}

func (l *lowerer) coderAt(pos diag.Pos) coder {
	if !slices.Contains(l.design.Tried, pos) {
		l.design.Tried = append(l.design.Tried, pos)
	}
	return coder{l, pos}
}

func (c coder) op(o ir.Op, args ...*ir.Expr) *ir.Expr { return op(o, c.pos, args...) }

func (c coder) number(n int) *ir.Expr { return &ir.Expr{Op: ir.OpInt, Pos: c.pos, Int: int64(n)} }

// named computes x at most once, however often body uses it. The parts of a tuple that is written out are each used once.
func (c coder) named(name string, x *ir.Expr, body func(*ir.Expr) *ir.Expr) *ir.Expr {
	if x.Op == ir.OpBound || x.Op == ir.OpTuple {
		return body(x)
	}
	def := &ir.Def{Name: name, Pos: c.pos, Body: x}
	return let([]*ir.Def{def}, body(call(c.pos, def)))
}

// each is the sequence of what f makes of each item of seq.
func (c coder) each(seq *ir.Expr, f func(*ir.Expr) *ir.Expr) *ir.Expr {
	return c.overItems(ir.OpFunc, seq, f)
}

func (c coder) overItems(o ir.Op, seq *ir.Expr, f func(*ir.Expr) *ir.Expr) *ir.Expr {
	return c.named("items", seq, func(seq *ir.Expr) *ir.Expr {
		return over(o, "i", c.op(ir.OpRange, c.number(1), c.op(ir.OpLen, seq)), func(i *ir.Expr) *ir.Expr { return f(index(seq, i)) })
	})
}

// spelt looks through the names of a shape.
func spelt(shape *ir.Expr) *ir.Expr {
	for shape.Op == ir.OpCall && len(shape.Args) == 0 && shape.Def.Body != nil && !shape.Def.Recursive {
		shape = shape.Def.Body
	}
	return shape
}

func isCompound(shape *ir.Expr) bool {
	return spelt(shape).Op == ir.OpRecordSet || spelt(shape).Op == ir.OpProduct
}

// scalarOf gives OpInts or OpStrings for a set of those, and otherwise the shape's own operator.
func scalarOf(shape *ir.Expr) ir.Op {
	all := func(o ir.Op) bool {
		return shape.Op == ir.OpSet && len(shape.Args) > 0 && !slices.ContainsFunc(shape.Args, func(e *ir.Expr) bool { return spelt(e).Op != o })
	}
	switch {
	case shape.Op == ir.OpNat || shape.Op == ir.OpRange || all(ir.OpInt):
		return ir.OpInts
	case all(ir.OpString):
		return ir.OpStrings
	}
	return shape.Op
}

func (c coder) pack(x, shape *ir.Expr) *ir.Expr {
	return c.op(ir.OpPack, c.op(ir.OpTuple, c.words(x, shape)...))
}

func (c coder) words(x, shape *ir.Expr) (words []*ir.Expr) {
	if shape = spelt(shape); !isCompound(shape) {
		return []*ir.Expr{c.word(x, shape)}
	}
	for i, part := range shape.Args {
		switch {
		case shape.Op == ir.OpRecordSet:
			words = append(words, c.words(index(x, str(c.pos, shape.Names[i])), part)...)
		case x.Op == ir.OpTuple && len(x.Args) == len(shape.Args):
			words = append(words, c.words(x.Args[i], part)...)
		default:
			words = append(words, c.words(index(x, c.number(i+1)), part)...)
		}
	}
	if (x.Op == ir.OpTuple || x.Op == ir.OpRecord) && len(x.Args) == len(shape.Args) {
		return words
	}
	// A library's node makes this test only where Guard adds it: below some level, it must compute what an earlier release's replica does.
	fits := c.op(ir.OpLe, c.op(ir.OpLen, x), c.number(len(shape.Args)))
	if shape.Op == ir.OpRecordSet {
		fits.Args[0] = c.op(ir.OpCardinality, c.op(ir.OpDomain, x))
	}
	if !c.l.opts.Levelled || c.l.opts.Config != "" && !c.l.opts.Contain {
		words[0] = unlessCut(fits, words[0])
	} else {
		c.l.surplus[words[0]] = append(c.l.surplus[words[0]], fits)
	}
	return words
}

// unlessCut is the first word of a record or a tuple, but it fails unless that fits its shape.
func unlessCut(fits, word *ir.Expr) *ir.Expr {
	return op(ir.OpCase, fits.Pos, op(ir.OpAssert, fits.Pos, fits, str(fits.Pos, "a value has more parts than its shape, and the others would be lost")), word)
}

func (c coder) word(x, shape *ir.Expr) *ir.Expr {
	shape = spelt(shape)
	items := func(seq, item *ir.Expr) *ir.Expr {
		return c.op(ir.OpPack, c.each(seq, func(x *ir.Expr) *ir.Expr { return c.word(x, item) }))
	}
	kind := scalarOf(shape)
	if kind != shape.Op {
		x = c.op(ir.OpCase, c.op(ir.OpAssert, c.op(ir.OpIn, x, shape), str(c.pos, "a value is outside its shape")), x)
	}
	switch kind {
	case ir.OpStrings:
		return x
	case ir.OpInts:
		return c.op(ir.OpPackInt, x)
	case ir.OpBooleans:
		return c.op(ir.OpPackInt, c.op(ir.OpIf, x, c.number(1), c.number(0)))
	case ir.OpRecordSet, ir.OpProduct:
		return c.pack(x, shape)
	case ir.OpSeqSet:
		return items(x, shape.Args[0])
	case ir.OpPowerSet:
		return items(c.op(ir.OpInOrder, x), shape.Args[0])
	case ir.OpFuncSet:
		return c.op(ir.OpPack, c.each(c.op(ir.OpInOrder, c.op(ir.OpDomain, x)), func(key *ir.Expr) *ir.Expr {
			return c.pack(c.op(ir.OpTuple, key, index(x, key)), c.op(ir.OpProduct, shape.Args...))
		}))
	}
	return c.refuse(shape)
}

func (c coder) unpack(bytes, shape *ir.Expr) *ir.Expr {
	return c.named("bytes", bytes, func(bytes *ir.Expr) *ir.Expr {
		n := 0
		return c.fromWords(func() *ir.Expr { n++; return index(c.op(ir.OpUnpack, bytes), c.number(n)) }, shape)
	})
}

func (c coder) fromWords(next func() *ir.Expr, shape *ir.Expr) *ir.Expr {
	if shape = spelt(shape); !isCompound(shape) {
		return c.fromWord(next(), shape)
	}
	x := c.op(ir.OpTuple)
	if shape.Op == ir.OpRecordSet {
		x.Op, x.Names = ir.OpRecord, shape.Names
	}
	for _, part := range shape.Args {
		x.Args = append(x.Args, c.fromWords(next, part))
	}
	return x
}

func (c coder) fromWord(word, shape *ir.Expr) *ir.Expr {
	shape = spelt(shape)
	item := func(word *ir.Expr) *ir.Expr { return c.fromWord(word, shape.Args[0]) }
	switch scalarOf(shape) {
	case ir.OpStrings:
		return word
	case ir.OpInts:
		return c.op(ir.OpUnpackInt, word)
	case ir.OpBooleans:
		return c.op(ir.OpNe, word, str(c.pos, ""))
	case ir.OpRecordSet, ir.OpProduct:
		return c.unpack(word, shape)
	case ir.OpSeqSet:
		return c.each(c.op(ir.OpUnpack, word), item)
	case ir.OpPowerSet:
		return c.overItems(ir.OpMap, c.op(ir.OpUnpack, word), item)
	case ir.OpFuncSet:
		return c.named("pairs", c.op(ir.OpUnpack, word), func(pairs *ir.Expr) *ir.Expr { return c.merged(pairs, c.op(ir.OpProduct, shape.Args...)) })
	}
	return c.refuse(shape)
}

// merged is the function that has a sequence's packed pairs. It halves the sequence, to keep the recursion shallow.
func (c coder) merged(pairs, shape *ir.Expr) *ir.Expr {
	def := &ir.Def{Name: "Merged", Pos: c.pos, Params: freshParams(c.pos, 2), Recursive: true}
	from, to := use(c.pos, def.Params[0]), use(c.pos, def.Params[1])
	middle := c.op(ir.OpDiv, c.op(ir.OpAdd, from, to), c.number(2))
	one := c.named("pair", c.unpack(index(pairs, from), shape), func(pair *ir.Expr) *ir.Expr {
		return c.op(ir.OpPair, index(pair, c.number(1)), index(pair, c.number(2)))
	})
	halves := c.op(ir.OpMerge, call(c.pos, def, from, middle), call(c.pos, def, c.op(ir.OpAdd, middle, c.number(1)), to))
	def.Body = c.op(ir.OpCase, c.op(ir.OpGt, from, to), c.op(ir.OpTuple), c.op(ir.OpEq, from, to), one, halves)
	return let([]*ir.Def{def}, call(c.pos, def, c.number(1), c.op(ir.OpLen, pairs)))
}

func (c coder) refuse(shape *ir.Expr) *ir.Expr {
	c.l.errorf(shape.Pos, "this is no shape that can be encoded").
		Notef(diag.Pos{}, "build one from Int, Nat, a..b, BOOLEAN, STRING and lists of strings, with [field: S], S \\X T, Seq(S), SUBSET S and [S -> T]")
	return str(c.pos, "")
}
