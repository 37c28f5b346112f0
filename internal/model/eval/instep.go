package eval

import (
	"crypto/sha256"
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

// LogParts takes a log apart. In replay its items may be a sequence in a trie.
func LogParts(e *ir.Expr, log value.Value) (int64, value.Value) {
	if log.IsOn(logShape) {
		if parts := (*[2]value.Value)(log.Items()); parts[0].IsInt() && parts[1].Is(value.KindSeq) {
			return parts[0].Int(), parts[1]
		}
	}
	return unusualLogParts(e, log)
}

// LogLast is the highest index of a log, which is the argument of e.
func LogLast(e *ir.Expr, log value.Value) int64 {
	base, items := LogParts(e.Args[0], log)
	if last := base + int64(items.Len()); last >= base {
		return last
	}
	return Add(e, base, int64(items.Len()))
}

func unusualLogParts(e *ir.Expr, log value.Value) (int64, value.Value) {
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
		panic(Errorf(e.Pos, "the log holds %d..%d, and not %d..%d", base+1, last, from, to))
	}
	if items.IsBig() {
		return sliceLarge(items, from-base, to-base, false)
	}
	return items.Slice(int(from-base-1), int(to-base))
}

// LogAt is the value of e, which is LogAt(log, index).
func LogAt(e *ir.Expr, log, index value.Value) value.Value {
	base, items := LogParts(e.Args[0], log)
	i := AsInt(e.Args[1], index)
	if at := uint64(i - base - 1); i > base && at < uint64(items.Len()) && items.Kind() == value.KindSeq {
		return items.Items()[at]
	}
	return logSlice(e, base, items, i, i).Items()[0]
}

// cutLog is LogTruncate or LogDrop.
func cutLog(a *value.Arena, e *ir.Expr, log value.Value, i int64, front bool) value.Value {
	base, items := LogParts(e, log)
	if front {
		return newLog(a, i, logSlice(e, base, items, Add(e, i, 1), base+int64(items.Len())))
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

// Size is what the standard module's Size gives for v, the value of e.
func Size(e *ir.Expr, v value.Value) int64 {
	if v.Kind() == value.KindString {
		return int64(v.Len())
	} else if t := asByteTable(v); t != nil {
		return int64(t.bytes)
	} else if t := asTrie(v); t != nil && t.texts == t.count {
		return int64(t.bytes)
	}
	v = AsFunc(e, v).Plain()
	total := 0
	for i, x := range v.Items() {
		total += As(value.KindString, e, v.Key(i)).Len() + As(value.KindString, e, x).Len()
	}
	return int64(total)
}

// Bucket is the operator of that name.
func Bucket(a *value.Arena, e *ir.Expr, f value.Value, i, n int64) value.Value {
	if i < 0 || i >= n {
		panic(Errorf(e.Pos, "there is no bucket %d among %d", i, n))
	} else if t := asByteTable(f); t != nil {
		return t.bucket(a, i, n)
	}
	if t := asTrie(f); t != nil && t.dropped == 0 {
		return t.bucket(a, i, n)
	}
	return a.Restrict(f, func(key value.Value) bool { return digest.Bucket(key.Digest(), n) == i })
}

// instep compiles the operators of the module Instep.
func (c Compiler) instep(e *ir.Expr) func() value.Value {
	if e.Op < ir.OpIsInt || e.Op > ir.OpUnpackInt {
		return nil
	}
	var x, y, z Code
	for i, operand := range []*Code{&x, &y, &z}[:len(e.Args)] {
		*operand = c.Value(e.Args[i])
	}
	a := c.m.arena
	first := e.Args[0]
	last := e.Args[len(e.Args)-1]
	switch e.Op {
	case ir.OpIsInt:
		return func() value.Value {
			v := x.Get()
			if v.Kind() == value.KindModel {
				return value.False
			}
			_, ok := parseInt(As(value.KindString, first, v).Text())
			return value.Bool(ok)
		}
	case ir.OpToInt:
		return func() value.Value {
			v := As(value.KindString, first, x.Get())
			i, ok := parseInt(v.Text())
			if !ok {
				panic(expected(first, "the text of an integer", v))
			}
			return value.Int(i)
		}
	case ir.OpFromInt:
		return func() value.Value { return value.String(strconv.FormatInt(AsInt(first, x.Get()), 10)) }
	case ir.OpAddFits:
		return func() value.Value { return value.Bool(AddFits(AsInt(first, x.Get()), AsInt(last, y.Get()))) }
	case ir.OpExpect:
		return func() value.Value { return value.True }
	case ir.OpFingerprint:
		return func() value.Value { return value.Int(int64(x.Get().Digest())) }
	case ir.OpSha256:
		return func() value.Value {
			sum := sha256.Sum256([]byte(As(value.KindString, first, x.Get()).Text()))
			return value.String(string(sum[:]))
		}
	case ir.OpClusterSlot:
		return func() value.Value { return value.Int(clusterSlot(As(value.KindString, first, x.Get()).Text())) }
	case ir.OpSlotKey:
		return func() value.Value {
			v := x.Get()
			slot := AsInt(first, v)
			if slot < 0 || slot >= slots {
				panic(expected(first, "a slot", v))
			}
			return value.String(slotKeys()[slot])
		}
	case ir.OpPack:
		return func() value.Value { return pack(first, x.Get()) }
	case ir.OpUnpack:
		return func() value.Value { return a.Seq(unpack(first, x.Get())) }
	case ir.OpPackInt:
		return func() value.Value { return packInt(AsInt(first, x.Get())) }
	case ir.OpUnpackInt:
		return func() value.Value { return unpackInt(first, x.Get()) }
	case ir.OpInOrder:
		return func() value.Value { return a.Seq(As(value.KindSet, first, x.Get()).Items()) }
	case ir.OpSize:
		return func() value.Value { return value.Int(Size(first, x.Get())) }
	case ir.OpRemove:
		return func() value.Value {
			f := AsFunc(first, x.Get())
			key := y.Get()
			return a.Restrict(f, func(k value.Value) bool { return !value.Equal(k, key) })
		}
	case ir.OpRemoveAll:
		return func() value.Value {
			f := AsFunc(first, x.Get())
			keys := As(value.KindSet, last, y.Get())
			return a.Restrict(f, func(k value.Value) bool { return !keys.Has(k) })
		}
	case ir.OpBucket:
		return func() value.Value {
			return Bucket(a, e, AsFunc(first, x.Get()), AsInt(e.Args[1], y.Get()), AsInt(last, z.Get()))
		}
	case ir.OpNewLog:
		return func() value.Value { return newLog(a, AsInt(first, x.Get()), value.EmptySeq) }
	case ir.OpLogBase:
		return func() value.Value {
			base, _ := LogParts(first, x.Get())
			return value.Int(base)
		}
	case ir.OpLogLast:
		return func() value.Value { return value.Int(LogLast(e, x.Get())) }
	case ir.OpLogAt:
		return func() value.Value { return LogAt(e, x.Get(), y.Get()) }
	case ir.OpLogSlice:
		return func() value.Value {
			base, items := LogParts(first, x.Get())
			return logSlice(e, base, items, AsInt(e.Args[1], y.Get()), AsInt(last, z.Get()))
		}
	case ir.OpLogAppend:
		return func() value.Value {
			base, items := LogParts(first, x.Get())
			return newLog(a, base, a.Append(items.Plain(), y.Get()))
		}
	case ir.OpLogConcat:
		return func() value.Value {
			base, items := LogParts(first, x.Get())
			return newLog(a, base, a.Concat(items.Plain(), As(value.KindSeq, last, y.Get())))
		}
	}
	return func() value.Value { return cutLog(a, e, x.Get(), AsInt(last, y.Get()), e.Op == ir.OpLogDrop) }
}
