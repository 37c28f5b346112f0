package types

import (
	"cmp"
	"slices"
	"strconv"

	"instep/internal/front/ir"
)

// This file builds the basic expressions. Each builder folds what it can, and
// gives an expression of type None if an operand that it needs has that type.

// DefaultInitValue is the name of the model value that Unset holds.
const DefaultInitValue = "defaultInitValue"

// Bounds on the constant sets that are listed, and that are filtered or mapped, at compile time.
const (
	maxConstants = 4096
	maxUnrolled  = 128
)

func (c *checker) node(e Expr) *Expr {
	if e.Type.Kind == None && e.Op != OpFail {
		return c.fail("there is no value here")
	}
	e.Pos = c.pos
	return &e
}

// op applies an operator that needs all its operands.
func (c *checker) op(op ir.Op, t *Type, args ...*Expr) *Expr {
	if dead := deadIn(args); dead != nil {
		return dead
	}
	return c.node(Expr{Op: op, Type: t, Args: args})
}

// deadIn gives the failure of the first operand that has no value, or nil.
func deadIn(args []*Expr) *Expr {
	for _, a := range args {
		if a.Type.Kind == None || a.Op == OpFail {
			return &Expr{Op: OpFail, Pos: a.Pos, Type: NoneType, Str: a.Str}
		}
	}
	return nil
}

func (c *checker) fail(cause string) *Expr {
	return c.node(Expr{Op: OpFail, Type: NoneType, Str: cause})
}

// mismatch is an operation on a value of the wrong type. It is no mistake where it is never reached.
func (c *checker) mismatch(what string, t *Type) *Expr {
	if t.present().Kind == None {
		return c.fail("a variable is used before it has a value")
	}
	c.notef("%s can only fail: it gets %s", what, t)
	return c.fail(what + " gets " + t.String())
}

func (c *checker) ref(l *Local) *Expr { return c.node(Expr{Op: ir.OpBound, Type: l.Type, Local: l}) }

func (c *checker) boolean(b bool) *Expr {
	if b {
		return c.node(Expr{Op: ir.OpBool, Type: BoolType, Int: 1})
	}
	return c.node(Expr{Op: ir.OpBool, Type: BoolType})
}

func (c *checker) integer(i int64) *Expr {
	return c.node(Expr{Op: ir.OpInt, Type: intBetween(i, i), Int: i})
}

func (c *checker) text(s string) *Expr {
	return c.node(Expr{Op: ir.OpString, Type: SymbolType, Str: s})
}

func (c *checker) model(name string) *Expr {
	c.noteModel(name)
	if name == DefaultInitValue {
		return c.node(Expr{Op: ir.OpModelValue, Type: unsetType, Str: name})
	}
	return c.node(Expr{Op: ir.OpModelValue, Type: oneModel(name), Str: name})
}

func isLiteral(e *Expr) bool { return e.Op <= ir.OpModelValue }

// compareLiterals follows the order of values.
func compareLiterals(a, b *Expr) int {
	rank := func(e *Expr) ir.Op { return (e.Op + 1) % (ir.OpModelValue + 1) }
	if a.Op == ir.OpInt && b.Op == ir.OpInt {
		return cmp.Compare(a.Int, b.Int)
	}
	return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(a.Int, b.Int), cmp.Compare(a.Str, b.Str))
}

// Text writes a literal in TLA+.
func (e *Expr) Text() string {
	switch e.Op {
	case ir.OpBool:
		return []string{"FALSE", "TRUE"}[e.Int]
	case ir.OpInt:
		return strconv.FormatInt(e.Int, 10)
	case ir.OpString:
		return strconv.Quote(e.Str)
	}
	return e.Str
}

// Bounds gives lo and hi if e is a range between literals.
func (e *Expr) Bounds() (lo, hi int64, ok bool) {
	if e.Op != ir.OpRange || e.Args[0].Op != ir.OpInt || e.Args[1].Op != ir.OpInt {
		return 0, 0, false
	}
	return e.Args[0].Int, e.Args[1].Int, true
}

// constants lists the members of a set of literals, in order.
func constants(set *Expr) (members []*Expr, ok bool) {
	if lo, hi, ok := set.Bounds(); ok && (lo > hi || uint64(hi-lo) < maxConstants) {
		for i := int64(0); lo <= hi && i <= hi-lo; i++ {
			members = append(members, &Expr{Op: ir.OpInt, Pos: set.Pos, Type: intBetween(lo+i, lo+i), Int: lo + i})
		}
		return members, true
	}
	if set.Op != ir.OpSet || slices.ContainsFunc(set.Args, func(e *Expr) bool { return !isLiteral(e) }) {
		return nil, false
	}
	members = slices.SortedFunc(slices.Values(set.Args), compareLiterals)
	return slices.CompactFunc(members, func(a, b *Expr) bool { return compareLiterals(a, b) == 0 }), true
}

// convert gives e the type t. A constructor builds its value in that type to begin with.
func (c *checker) convert(e *Expr, t *Type) *Expr {
	from := e.Type
	out := *e
	out.Type = t
	out.test, out.vast = nil, false
	parts := func(part func(i int) *Type) *Expr {
		out.Args = make([]*Expr, len(e.Args))
		for i, a := range e.Args {
			out.Args[i] = c.convert(a, part(i))
		}
		return &out
	}
	switch {
	case from.layout == t.layout:
		return e
	case e.Op == OpFail, e.Op == ir.OpString && t.Kind == Bytes, e.Op == ir.OpModelValue && t.Kind == Optional && e.Str == t.Absent:
		return &out
	case e.Op == ir.OpLet:
		return parts(func(int) *Type { return t })
	case e.Op == ir.OpIf:
		return parts(func(i int) *Type { return []*Type{BoolType, t, t}[i] })
	case e.Op == ir.OpRecord && t.Kind == Record && t.Shape(e.Names) >= 0:
		return parts(func(i int) *Type { return t.Field(e.Names[i]) })
	case e.Op == ir.OpTuple && t.Kind == Tuple && len(t.Items) == len(e.Args):
		return parts(func(i int) *Type { return t.Items[i] })
	case e.Op == ir.OpTuple && (t.Kind == Seq || t.Kind == Array && t.Lo == 1 && t.Len == int64(len(e.Args)) || t.Kind == Func && len(e.Args) == 0),
		t.Kind == Set && (e.Op == ir.OpSet || e.Op == ir.OpMap):
		return parts(func(int) *Type { return t.Elem })
	case e.Op == ir.OpPair && t.Kind == Func:
		return parts(func(i int) *Type { return t.Parts()[i] })
	case e.Op == ir.OpCall && !e.Function.Recursive && from.Kind == Record && t.Kind == Record:
		out.Function = c.returning(e.Function, t)
		return &out
	case e.Op == ir.OpNewLog && t.Kind == Log:
		return &out
	case e.Op == ir.OpFunc && (t.Kind == Func || t.Kind == Seq && from.isSeq() || t.Kind == Array && from.Kind == Array && t.Lo == from.Lo && t.Len == from.Len):
		return parts(func(int) *Type { return t.Elem })
	case t.Kind == Union && from.Kind != Optional && !from.Model && t.MemberFor(from) != "":
		e = c.convert(e, t.Field(t.MemberFor(from)))
	case t.Kind == Optional && from.Kind != Optional && from.Kind != Unset && from.Kind != Boxed && !from.Model:
		e = c.convert(e, t.Elem)
	case t.Kind != Boxed && t.Kind != Optional && (from.Kind == Unset || !meets(from.present(), t)):
		return c.convert(c.mismatch("an operation on "+t.String(), from), t)
	}
	c.noteConversion(e.Type, t)
	return &Expr{Op: OpConvert, Pos: e.Pos, Type: t, Args: []*Expr{e}, Arguments: e.Arguments}
}

// meets reports whether the types may have a value in common.
func meets(a, b *Type) bool {
	return a.classes()&b.classes() != 0 || a.Kind == None || b.Kind == None || a.Kind == Log || b.Kind == Log || a.Model || b.Model
}

// present is e, which must not be the model value that stands for none.
func (c *checker) present(e *Expr) *Expr { return c.convert(e, e.Type.present()) }

func (c *checker) convertAll(all []*Expr, t *Type) []*Expr {
	out := make([]*Expr, len(all))
	for i, e := range all {
		out[i] = c.convert(e, t)
	}
	return out
}

func typesOf(all []*Expr) []*Type {
	out := make([]*Type, len(all))
	for i, e := range all {
		out[i] = e.Type
	}
	return out
}

// choice is IF cond THEN a ELSE b.
func (c *checker) choice(cond, a, b *Expr) *Expr {
	cond = c.convert(cond, BoolType)
	if cond.Op == ir.OpBool {
		return []*Expr{b, a}[cond.Int]
	} else if dead := deadIn([]*Expr{cond}); dead != nil {
		return dead
	}
	t := join(a.Type, b.Type)
	if t.Kind == None {
		return a
	}
	e := c.node(Expr{Op: ir.OpIf, Type: t, Args: []*Expr{cond, c.convert(a, t), c.convert(b, t)}})
	if a.Op == OpFail && b.Op == OpFail && t.Kind == Set {
		e = c.infinite(nil)
	}
	if a.test != nil || b.test != nil {
		e.test = func(x *Expr) *Expr { return c.choice(cond, c.member(x, a), c.member(x, b)) }
	}
	return madeFrom(e, a, b)
}

// junction is an And or an Or.
func (c *checker) junction(op ir.Op, args ...*Expr) *Expr {
	neutral := c.boolean(op == ir.OpAnd)
	var kept []*Expr
	for _, a := range c.convertAll(args, BoolType) {
		switch {
		case a.Op == op:
			kept = append(kept, a.Args...)
		case a.Op != ir.OpBool || a.Int != neutral.Int:
			kept = append(kept, a)
		}
		if a.Op == OpFail || a.Op == ir.OpBool && a.Int != neutral.Int {
			break
		}
	}
	switch len(kept) {
	case 0:
		return neutral
	case 1:
		return kept[0]
	}
	return c.node(Expr{Op: op, Type: BoolType, Args: kept})
}

func (c *checker) not(e *Expr) *Expr {
	e = c.convert(e, BoolType)
	switch e.Op {
	case ir.OpBool:
		return c.boolean(e.Int == 0)
	case ir.OpNot:
		return e.Args[0]
	}
	return c.op(ir.OpNot, BoolType, e)
}

// equal is a = b, but FALSE for values of different kinds.
func (c *checker) equal(a, b *Expr) *Expr {
	isEmpty := func(e *Expr) bool { return (e.Op == ir.OpTuple || e.Op == ir.OpSet) && len(e.Args) == 0 }
	if isEmpty(a) {
		a, b = b, a
	}
	left, leftKnown := constants(a)
	right, rightKnown := constants(b)
	switch kind := a.Type.Kind; {
	case leftKnown && rightKnown:
		return c.boolean(slices.EqualFunc(left, right, func(x, y *Expr) bool { return compareLiterals(x, y) == 0 }))
	case isLiteral(a) && isLiteral(b):
		return c.boolean(compareLiterals(a, b) == 0)
	case isEmpty(b) && b.Op == ir.OpSet && kind == Set:
		return c.equal(c.cardinality(a), c.integer(0))
	case isEmpty(b) && b.Op == ir.OpTuple && (kind == Seq || kind == Func):
		return c.equal(c.op(ir.OpLen, IntType, a), c.integer(0))
	}
	t := join(a.Type, b.Type)
	return c.op(ir.OpEq, BoolType, c.convert(a, t), c.convert(b, t))
}

func (c *checker) tuple(items ...*Expr) *Expr {
	return c.op(ir.OpTuple, tupleOf(typesOf(items)...), items...)
}

func (c *checker) record(names []string, fields ...*Expr) *Expr {
	e := c.op(ir.OpRecord, RecordOf(names, typesOf(fields)...), fields...)
	e.Names = names
	return e
}

// arithmetic applies an operator on two integers, with a result of type t.
func (c *checker) arithmetic(op ir.Op, t *Type, a, b *Expr) *Expr {
	a = c.convert(a, IntType)
	b = c.convert(b, IntType)
	// Folding stays well inside 64 bits, and leaves all that can fail to the running node.
	const limit = 1 << 31
	if x, y := a.Int, b.Int; a.Op == ir.OpInt && b.Op == ir.OpInt && max(x, y) < limit && min(x, y) > -limit {
		switch {
		case op == ir.OpAdd:
			return c.integer(x + y)
		case op == ir.OpSub:
			return c.integer(x - y)
		case op == ir.OpMul:
			return c.integer(x * y)
		case op == ir.OpDiv && x >= 0 && y > 0:
			return c.integer(x / y)
		case op == ir.OpMod && x >= 0 && y > 0:
			return c.integer(x % y)
		case op >= ir.OpLt && op <= ir.OpGe:
			return c.boolean(map[ir.Op]bool{ir.OpLt: x < y, ir.OpLe: x <= y, ir.OpGt: x > y, ir.OpGe: x >= y}[op])
		}
	}
	if op == ir.OpMod && b.Op == ir.OpInt {
		t = intBetween(0, b.Int-1)
	}
	return c.op(op, t, a, b)
}
