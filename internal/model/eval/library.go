package eval

import (
	"math"
	"slices"
	"strconv"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

func overflow(e *ir.Expr, x int64, op string, y int64) *Error {
	err := Errorf(e.Pos, "%d %s %d overflows 64 bits", x, op, y)
	err.Overflow = true
	return err
}

// AddFits reports whether x + y fits in 64 bits.
func AddFits(x, y int64) bool { return (x+y > x) == (y > 0) }

// Add is the value of e, which is x + y.
func Add(e *ir.Expr, x, y int64) int64 {
	if !AddFits(x, y) {
		panic(overflow(e, x, "+", y))
	}
	return x + y
}

// SubtractFits reports whether x - y fits in 64 bits.
func SubtractFits(x, y int64) bool { return (x-y < x) == (y > 0) }

func subtract(e *ir.Expr, x, y int64) int64 {
	if !SubtractFits(x, y) {
		panic(overflow(e, x, "-", y))
	}
	return x - y
}

func multiply(e *ir.Expr, x, y int64) int64 {
	if uint64(x|y) < 1<<31 {
		return x * y // the usual case needs no division
	} else if x != 0 && (x*y/x != y || x == -1 && y == math.MinInt64) {
		panic(overflow(e, x, "*", y))
	}
	return x * y
}

// divide rounds down.
func divide(e *ir.Expr, x, y int64) int64 {
	if y == 0 {
		panic(Errorf(e.Pos, "%d is divided by zero", x))
	} else if x == math.MinInt64 && y == -1 {
		panic(overflow(e, x, `\div`, y))
	} else if x%y != 0 && (x < 0) != (y < 0) {
		return x/y - 1
	}
	return x / y
}

func modulo(e *ir.Expr, x, y int64) int64 {
	if y <= 0 {
		panic(Errorf(e.Pos, "the right side of %% must be positive, but it is %d", y))
	} else if x%y < 0 {
		return x%y + y
	}
	return x % y
}

func power(e *ir.Expr, x, y int64) int64 {
	if y < 0 || x == 0 && y == 0 {
		panic(Errorf(e.Pos, "%d ^ %d is not defined", x, y))
	}
	result := int64(1)
	for ; y > 0; y /= 2 {
		if y%2 == 1 {
			result = multiply(e, result, x)
		}
		if y > 1 {
			x = multiply(e, x, x)
		}
	}
	return result
}

// IntegerOp gives the value of e, whose operands are x and y.
type IntegerOp = func(e *ir.Expr, x, y int64) int64

// IntegerOps has the binary operators of Integers. It must not be changed.
var IntegerOps = map[ir.Op]IntegerOp{
	ir.OpAdd: Add, ir.OpSub: subtract, ir.OpMul: multiply, ir.OpDiv: divide, ir.OpMod: modulo, ir.OpPow: power,
}

// arithmetic compiles the operators of Integers.
func (c Compiler) arithmetic(e *ir.Expr) func() value.Value {
	if e.Op == ir.OpNeg {
		x := c.Value(e.Args[0])
		return func() value.Value { return value.Int(subtract(e, 0, AsInt(e.Args[0], x.Get()))) }
	}
	op := IntegerOps[e.Op]
	if op == nil {
		return nil
	}
	l := e.Args[0]
	r := e.Args[1]
	x, y := c.Value(l), c.Value(r)
	if e.Op == ir.OpAdd {
		return func() value.Value { return value.Int(Add(e, AsInt(l, x.Get()), AsInt(r, y.Get()))) }
	}
	return func() value.Value { return value.Int(op(e, AsInt(l, x.Get()), AsInt(r, y.Get()))) }
}

// subSeq is SubSeq on a sequence or a string.
func subSeq(e *ir.Expr, s value.Value, from, to int64) value.Value {
	text := s.Kind() == value.KindString
	if !text && asSequence(s) == nil {
		s = As(value.KindSeq, e, s)
	}
	if from > to {
		from = 1
		to = 0
	} else if from < 1 || to > int64(s.Len()) {
		panic(Errorf(e.Pos, "%d..%d is not within the %d items of %v", from, to, s.Len(), s))
	}
	if text && s.Temporary() {
		return value.Borrow(s.Text()[from-1 : to])
	} else if text {
		return value.String(s.Text()[from-1 : to])
	}
	if s.IsBig() {
		return sliceLarge(s, from, to, false)
	}
	return s.Slice(int(from-1), int(to))
}

// Length is the value of e, which is Len(s).
func Length(e *ir.Expr, s value.Value) value.Value {
	if s.Kind() != value.KindString && asSequence(s) == nil {
		s = As(value.KindSeq, e.Args[0], s)
	}
	return value.Int(int64(s.Len()))
}

// Head is the value of e, which is Head(s).
func Head(e *ir.Expr, s value.Value) value.Value {
	if asSequence(s) != nil {
		return Lookup(e, s, value.Int(1))
	}
	items := As(value.KindSeq, e.Args[0], s).Items()
	if len(items) == 0 {
		panic(Errorf(e.Pos, "an empty sequence has no Head"))
	}
	return items[0]
}

func tail(e *ir.Expr, s value.Value) value.Value {
	if s == value.EmptySeq || s == value.String("") {
		panic(Errorf(e.Pos, "an empty sequence has no Tail"))
	}
	return subSeq(e, s, 2, int64(s.Len()))
}

func concat(a *value.Arena, e *ir.Expr, s, t value.Value) value.Value {
	if s.Kind() == value.KindString {
		if s.Len() == 0 || As(value.KindString, e, t).Len() == 0 {
			return value.Borrow(s.Text() + As(value.KindString, e, t).Text()) // Go may not have copied
		}
		return value.String(s.Text() + t.Text())
	}
	return a.Concat(As(value.KindSeq, e, s), As(value.KindSeq, e, t))
}

// sequence compiles the operators of Sequences.
func (c Compiler) sequence(e *ir.Expr) func() value.Value {
	if (e.Op < ir.OpLen || e.Op > ir.OpSelectSeq) && e.Op != ir.OpSortSeq {
		return nil
	}
	m := c.m
	a := c.m.arena
	first := e.Args[0]
	s := c.Value(first)
	switch e.Op {
	case ir.OpLen:
		return func() value.Value { return Length(e, s.Get()) }
	case ir.OpAppend:
		x := c.Value(e.Args[1])
		return func() value.Value { return a.Append(As(value.KindSeq, first, s.Get()), x.Get()) }
	case ir.OpConcat:
		t := c.Value(e.Args[1])
		return func() value.Value { return concat(a, e, s.Get(), t.Get()) }
	case ir.OpHead:
		return func() value.Value { return Head(e, s.Get()) }
	case ir.OpTail:
		return func() value.Value { return tail(e, s.Get()) }
	case ir.OpSubSeq:
		from, to := c.Value(e.Args[1]), c.Value(e.Args[2])
		return func() value.Value {
			return subSeq(e, s.Get(), AsInt(e.Args[1], from.Get()), AsInt(e.Args[2], to.Get()))
		}
	case ir.OpSelectSeq:
		in, call, args := c.calling(e.Args[1], 1)
		pass := in.Test(call)
		return func() value.Value {
			items := As(value.KindSeq, first, s.Get()).Items()
			from := len(m.stack)
			for _, args[0] = range items {
				if pass() {
					m.stack = append(m.stack, args[0])
				}
			}
			v := a.Seq(m.stack[from:])
			m.stack = m.stack[:from]
			return v
		}
	}
	in, call, args := c.calling(e.Args[1], 2)
	before := in.Test(call)
	return func() value.Value {
		sorted := a.Seq(As(value.KindSeq, first, s.Get()).Items())
		slices.SortStableFunc(sorted.Items(), func(x, y value.Value) int {
			args[0], args[1] = x, y
			if before() {
				return -1
			}
			return 0
		})
		return sorted
	}
}

func (m *Machine) print(v value.Value) {
	if m.Print != nil {
		m.effect()
		m.Print(v.String())
	}
}

// tlc compiles the operators of the module TLC that have not been met elsewhere.
func (c Compiler) tlc(e *ir.Expr) func() value.Value {
	m := c.m
	switch e.Op {
	case ir.OpPrint:
		out := c.Value(e.Args[0])
		v := c.Value(e.Args[1])
		return func() value.Value {
			m.print(out.Get())
			return v.Get()
		}
	case ir.OpAssert:
		holds := c.Test(e.Args[0])
		message := c.Value(e.Args[1])
		return func() value.Value {
			if !holds() {
				err := Errorf(e.Pos, "assertion failed: %v", message.Get())
				if text := e.Args[1]; text.Op == ir.OpString {
					err.Msg = "assertion failed: " + strconv.Quote(text.Str) // which is never cut short
				}
				err.Assertion = true
				panic(err)
			}
			return value.True
		}
	case ir.OpToString:
		v := c.Value(e.Args[0])
		return func() value.Value { return value.String(v.Get().String()) }
	case ir.OpTLCGet:
		return c.get(e)
	case ir.OpTLCSet:
		return c.put(e)
	}
	return nil
}
