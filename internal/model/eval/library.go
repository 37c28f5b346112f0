package eval

import (
	"math"
	"slices"
	"strconv"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

func overflow(e *ir.Expr, x int64, op string, y int64) *Error {
	return errorf(e.Pos, "%d %s %d overflows 64 bits", x, op, y)
}

func addFits(x, y int64) bool { return (x+y > x) == (y > 0) }

func add(e *ir.Expr, x, y int64) int64 {
	if !addFits(x, y) {
		panic(overflow(e, x, "+", y))
	}
	return x + y
}

func subtractFits(x, y int64) bool { return (x-y < x) == (y > 0) }

func subtract(e *ir.Expr, x, y int64) int64 {
	if !subtractFits(x, y) {
		panic(overflow(e, x, "-", y))
	}
	return x - y
}

func multiply(e *ir.Expr, x, y int64) int64 {
	if x != 0 && (x*y/x != y || x == -1 && y == math.MinInt64) {
		panic(overflow(e, x, "*", y))
	}
	return x * y
}

// divide rounds down.
func divide(e *ir.Expr, x, y int64) int64 {
	if y == 0 {
		panic(errorf(e.Pos, "%d is divided by zero", x))
	} else if x == math.MinInt64 && y == -1 {
		panic(overflow(e, x, `\div`, y))
	} else if x%y != 0 && (x < 0) != (y < 0) {
		return x/y - 1
	}
	return x / y
}

func modulo(e *ir.Expr, x, y int64) int64 {
	if y <= 0 {
		panic(errorf(e.Pos, "the right side of %% must be positive, but it is %d", y))
	} else if x%y < 0 {
		return x%y + y
	}
	return x % y
}

func power(e *ir.Expr, x, y int64) int64 {
	if y < 0 || x == 0 && y == 0 {
		panic(errorf(e.Pos, "%d ^ %d is not defined", x, y))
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

type integerOp = func(e *ir.Expr, x, y int64) int64

var integerOps = map[ir.Op]integerOp{
	ir.OpAdd: add, ir.OpSub: subtract, ir.OpMul: multiply, ir.OpDiv: divide, ir.OpMod: modulo, ir.OpPow: power,
}

// arithmetic compiles the operators of Integers.
func (c scope) arithmetic(e *ir.Expr) func() value.Value {
	if e.Op == ir.OpNeg {
		x := c.value(e.Args[0])
		return func() value.Value { return value.Int(subtract(e, 0, asInt(e.Args[0], x.get()))) }
	}
	op := integerOps[e.Op]
	if op == nil {
		return nil
	}
	l := e.Args[0]
	r := e.Args[1]
	x, y := c.value(l), c.value(r)
	if e.Op == ir.OpAdd {
		return func() value.Value { return value.Int(add(e, asInt(l, x.get()), asInt(r, y.get()))) }
	}
	return func() value.Value { return value.Int(op(e, asInt(l, x.get()), asInt(r, y.get()))) }
}

// subSeq is SubSeq on a sequence or a string.
func subSeq(e *ir.Expr, s value.Value, from, to int64) value.Value {
	text := s.Kind() == value.KindString
	if !text && asSequence(s) == nil {
		s = as(value.KindSeq, e, s)
	}
	if from > to {
		from = 1
		to = 0
	} else if from < 1 || to > int64(s.Len()) {
		panic(errorf(e.Pos, "%d..%d is not within the %d items of %v", from, to, s.Len(), s))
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

// length is the value of e, which is Len(s).
func length(e *ir.Expr, s value.Value) value.Value {
	if s.Kind() != value.KindString && asSequence(s) == nil {
		s = as(value.KindSeq, e.Args[0], s)
	}
	return value.Int(int64(s.Len()))
}

// head is the value of e, which is Head(s).
func head(e *ir.Expr, s value.Value) value.Value {
	if asSequence(s) != nil {
		return lookup(e, s, value.Int(1))
	}
	items := as(value.KindSeq, e.Args[0], s).Items()
	if len(items) == 0 {
		panic(errorf(e.Pos, "an empty sequence has no Head"))
	}
	return items[0]
}

func tail(e *ir.Expr, s value.Value) value.Value {
	if s == value.EmptySeq || s == value.String("") {
		panic(errorf(e.Pos, "an empty sequence has no Tail"))
	}
	return subSeq(e, s, 2, int64(s.Len()))
}

func concat(a *value.Arena, e *ir.Expr, s, t value.Value) value.Value {
	if s.Kind() == value.KindString {
		if s.Len() == 0 || as(value.KindString, e, t).Len() == 0 {
			return value.Borrow(s.Text() + as(value.KindString, e, t).Text()) // Go may not have copied
		}
		return value.String(s.Text() + t.Text())
	}
	return a.Concat(as(value.KindSeq, e, s), as(value.KindSeq, e, t))
}

// sequence compiles the operators of Sequences.
func (c scope) sequence(e *ir.Expr) func() value.Value {
	if (e.Op < ir.OpLen || e.Op > ir.OpSelectSeq) && e.Op != ir.OpSortSeq {
		return nil
	}
	m := c.m
	a := c.m.arena
	first := e.Args[0]
	s := c.value(first)
	switch e.Op {
	case ir.OpLen:
		return func() value.Value { return length(e, s.get()) }
	case ir.OpAppend:
		x := c.value(e.Args[1])
		return func() value.Value { return a.Append(as(value.KindSeq, first, s.get()), x.get()) }
	case ir.OpConcat:
		t := c.value(e.Args[1])
		return func() value.Value { return concat(a, e, s.get(), t.get()) }
	case ir.OpHead:
		return func() value.Value { return head(e, s.get()) }
	case ir.OpTail:
		return func() value.Value { return tail(e, s.get()) }
	case ir.OpSubSeq:
		from, to := c.value(e.Args[1]), c.value(e.Args[2])
		return func() value.Value {
			return subSeq(e, s.get(), asInt(e.Args[1], from.get()), asInt(e.Args[2], to.get()))
		}
	case ir.OpSelectSeq:
		in, call, args := c.calling(e.Args[1], 1)
		pass := in.test(call)
		return func() value.Value {
			items := as(value.KindSeq, first, s.get()).Items()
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
	before := in.test(call)
	return func() value.Value {
		sorted := a.Seq(as(value.KindSeq, first, s.get()).Items())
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
func (c scope) tlc(e *ir.Expr) func() value.Value {
	m := c.m
	switch e.Op {
	case ir.OpPrint:
		out := c.value(e.Args[0])
		v := c.value(e.Args[1])
		return func() value.Value {
			m.print(out.get())
			return v.get()
		}
	case ir.OpAssert:
		holds := c.test(e.Args[0])
		message := c.value(e.Args[1])
		return func() value.Value {
			if !holds() {
				err := errorf(e.Pos, "assertion failed: %v", message.get())
				if text := e.Args[1]; text.Op == ir.OpString {
					err.Msg = "assertion failed: " + strconv.Quote(text.Str) // which is never cut short
				}
				err.Assertion = true
				panic(err)
			}
			return value.True
		}
	case ir.OpToString:
		v := c.value(e.Args[0])
		return func() value.Value { return value.String(v.get().String()) }
	case ir.OpTLCGet:
		return c.get(e)
	case ir.OpTLCSet:
		return c.put(e)
	}
	return nil
}
