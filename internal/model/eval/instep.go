package eval

import (
	"strconv"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/runtime/digest"
)

var (
	logShape   = value.Shape("base", "items")
	baseField  = value.Symbol("base")
	itemsField = value.Symbol("items")
)

func newLog(a *value.Arena, base int64, items value.Value) value.Value {
	v, fields := a.NewFunc(logShape)
	fields[0], fields[1] = value.Int(base), items
	return v
}

// logParts takes a log apart. In replay its items may be a sequence in a trie.
func logParts(e *ir.Expr, log value.Value) (int64, value.Value) {
	base, ok := log.At(0, baseField)
	items, also := log.At(1, itemsField)
	if !ok || !also {
		base = log.Field("base")
		items = log.Field("items")
	}
	if items.Kind() != value.KindSeq && asSequence(items) == nil {
		items = items.Plain()
	}
	if !base.IsInt() || items.Kind() != value.KindSeq && items.Kind() != value.KindBig {
		panic(expected(e, "a log", log))
	}
	return base.Int(), items
}

func logSlice(e *ir.Expr, base int64, items value.Value, from, to int64) value.Value {
	if from > to {
		return value.EmptySeq
	} else if last := base + int64(items.Len()); from <= base || to > last {
		panic(errorf(e.Pos, "the log holds %d..%d, and not %d..%d", base+1, last, from, to))
	}
	if items.IsBig() {
		return sliceLarge(items, from-base, to-base, false)
	}
	return items.Slice(int(from-base-1), int(to-base))
}

// logAt is the value of e, which is LogAt(log, index).
func logAt(e *ir.Expr, log, index value.Value) value.Value {
	base, items := logParts(e.Args[0], log)
	i := asInt(e.Args[1], index)
	if at := uint64(i - base - 1); i > base && at < uint64(items.Len()) && items.Kind() == value.KindSeq {
		return items.Items()[at]
	}
	return logSlice(e, base, items, i, i).Items()[0]
}

// cutLog is LogTruncate or LogDrop.
func cutLog(a *value.Arena, e *ir.Expr, log value.Value, i int64, front bool) value.Value {
	base, items := logParts(e, log)
	if front {
		return newLog(a, i, logSlice(e, base, items, add(e, i, 1), base+int64(items.Len())))
	}
	return newLog(a, base, logSlice(e, base, items, base+1, i))
}

func parseInt(s string) (int64, bool) {
	if s == "" || len(s) > 20 || s[0] != '-' && (s[0] < '0' || s[0] > '9') {
		return 0, false
	}
	i, err := strconv.ParseInt(s, 10, 64)
	var room [20]byte
	return i, err == nil && string(strconv.AppendInt(room[:0], i, 10)) == s
}

func size(e *ir.Expr, v value.Value) int64 {
	if v.Kind() == value.KindString {
		return int64(v.Len())
	} else if t := asByteTable(v); t != nil {
		return int64(t.bytes)
	} else if t := asTrie(v); t != nil && t.texts == t.count {
		return int64(t.bytes)
	}
	v = asFunc(e, v).Plain()
	total := 0
	for i, x := range v.Items() {
		total += as(value.KindString, e, v.Key(i)).Len() + as(value.KindString, e, x).Len()
	}
	return int64(total)
}

func bucket(a *value.Arena, e *ir.Expr, f value.Value, i, n int64) value.Value {
	if i < 0 || i >= n {
		panic(errorf(e.Pos, "there is no bucket %d among %d", i, n))
	} else if t := asByteTable(f); t != nil {
		return t.bucket(a, i, n)
	}
	return a.Restrict(f, func(key value.Value) bool { return digest.Bucket(key.Digest(), n) == i })
}

// instep compiles the operators of the module Instep.
func (c scope) instep(e *ir.Expr) func() value.Value {
	if e.Op < ir.OpIsInt || e.Op > ir.OpLogDrop {
		return nil
	}
	var x, y, z code
	for i, operand := range []*code{&x, &y, &z}[:len(e.Args)] {
		*operand = c.value(e.Args[i])
	}
	a := c.m.arena
	first := e.Args[0]
	last := e.Args[len(e.Args)-1]
	switch e.Op {
	case ir.OpIsInt:
		return func() value.Value {
			v := x.get()
			if v.Kind() == value.KindModel {
				return value.False
			}
			_, ok := parseInt(as(value.KindString, first, v).Text())
			return value.Bool(ok)
		}
	case ir.OpToInt:
		return func() value.Value {
			v := as(value.KindString, first, x.get())
			i, ok := parseInt(v.Text())
			if !ok {
				panic(expected(first, "the text of an integer", v))
			}
			return value.Int(i)
		}
	case ir.OpFromInt:
		return func() value.Value { return value.String(strconv.FormatInt(asInt(first, x.get()), 10)) }
	case ir.OpAddFits:
		return func() value.Value { return value.Bool(addFits(asInt(first, x.get()), asInt(last, y.get()))) }
	case ir.OpExpect:
		return func() value.Value { return value.True }
	case ir.OpFingerprint:
		return func() value.Value { return value.Int(int64(x.get().Digest())) }
	case ir.OpInOrder:
		return func() value.Value { return a.Seq(as(value.KindSet, first, x.get()).Items()) }
	case ir.OpSize:
		return func() value.Value { return value.Int(size(first, x.get())) }
	case ir.OpRemove:
		return func() value.Value {
			f := asFunc(first, x.get())
			key := y.get()
			return a.Restrict(f, func(k value.Value) bool { return !value.Equal(k, key) })
		}
	case ir.OpRemoveAll:
		return func() value.Value {
			f := asFunc(first, x.get())
			keys := as(value.KindSet, last, y.get())
			return a.Restrict(f, func(k value.Value) bool { return !keys.Has(k) })
		}
	case ir.OpBucket:
		return func() value.Value {
			return bucket(a, e, asFunc(first, x.get()), asInt(e.Args[1], y.get()), asInt(last, z.get()))
		}
	case ir.OpNewLog:
		return func() value.Value { return newLog(a, asInt(first, x.get()), value.EmptySeq) }
	case ir.OpLogBase:
		return func() value.Value {
			base, _ := logParts(first, x.get())
			return value.Int(base)
		}
	case ir.OpLogLast:
		return func() value.Value {
			base, items := logParts(first, x.get())
			return value.Int(add(e, base, int64(items.Len())))
		}
	case ir.OpLogAt:
		return func() value.Value { return logAt(e, x.get(), y.get()) }
	case ir.OpLogSlice:
		return func() value.Value {
			base, items := logParts(first, x.get())
			return logSlice(e, base, items, asInt(e.Args[1], y.get()), asInt(last, z.get()))
		}
	case ir.OpLogAppend:
		return func() value.Value {
			base, items := logParts(first, x.get())
			return newLog(a, base, a.Append(items.Plain(), y.get()))
		}
	case ir.OpLogConcat:
		return func() value.Value {
			base, items := logParts(first, x.get())
			return newLog(a, base, a.Concat(items.Plain(), as(value.KindSeq, last, y.get())))
		}
	}
	return func() value.Value { return cutLog(a, e, x.get(), asInt(last, y.get()), e.Op == ir.OpLogDrop) }
}
