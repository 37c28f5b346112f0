package eval

import (
	"instep/internal/ir"
	"instep/internal/value"
)

// In replay, a variable's value is lasting or owned: temporary, but in no
// arena. Only owned parts are changed in place. Whatever outlives a statement
// goes through value.Keep, which copies them, so no change shows anywhere else.
// The functions here take a variable's value, or a part of one, and return what
// it becomes. Their other operands may be in the arena.

// Functions larger than this are held in tables once they are edited. A
// sequence has a higher limit, since most of its operators need its plain form.
const (
	smallFunc = 16
	smallSeq  = 1024
)

func isLarge(f value.Value) bool {
	return f.Kind() == value.KindBig || f.Len() > smallSeq || f.Kind() == value.KindFunc && f.Len() > smallFunc
}

// ownTable gives f's table, which the caller may edit.
func ownTable(f value.Value) *value.Big {
	if f.Kind() == value.KindBig && f.Temporary() {
		return f.Lent()
	} else if f.Kind() == value.KindBig {
		return new(f.Big().Clone())
	}
	b := new(value.Big(new(byteTable)))
	for i, v := range f.Items() {
		tablePut(b, f.Key(i), v)
	}
	return b
}

func tablePut(b *value.Big, key, v value.Value) {
	if (*b).(table).put(key, v) {
		return
	}
	general := &mapTable{entries: map[uint64]entry{}}
	for k, x := range (*b).(*byteTable).all {
		general.put(k, x)
	}
	general.put(key, v)
	*b = general
}

// put is (key :> v) @@ f.
func put(a *value.Arena, f, key, v value.Value) value.Value {
	if isLarge(f) {
		// An operand that holds f itself must be copied before f changes.
		if key.Kind() != value.KindString || v.Kind() != value.KindString {
			key, v = value.Pack(key), value.Pack(v)
		}
		b := ownTable(f)
		tablePut(b, key, v)
		return value.Lend(b)
	}
	i := f.Index(key)
	if i < 0 {
		return value.Keep(a.Put(f, key, v))
	}
	v, f = value.Pack(v), value.Own(f)
	f.Store(i, v)
	return f
}

// merge is g @@ f.
func merge(a *value.Arena, f, g value.Value) value.Value {
	if f.Len()+g.Len() <= smallFunc || f.Len() == 0 {
		return value.Keep(a.Merge(g, f))
	}
	g = value.Keep(g).Plain()
	b := ownTable(f)
	for i, v := range g.Items() {
		tablePut(b, g.Key(i), v)
	}
	return value.Lend(b)
}

// removeAll is RemoveAll(f, keys).
func removeAll(a *value.Arena, f, keys value.Value) value.Value {
	if !isLarge(f) {
		return value.Keep(a.Restrict(f, func(k value.Value) bool { return !keys.Has(k) }))
	}
	b := ownTable(f)
	for _, key := range keys.Items() {
		(*b).(table).remove(key)
	}
	return value.Lend(b)
}

// editor makes the edit of one Assign.
type editor struct {
	kind  ir.Edit
	arena *value.Arena
	e     *ir.Expr    // for errors
	pool  *value.Pool // for appended items, or nil
}

func (ed *editor) grow(seq value.Value, items ...value.Value) value.Value {
	return value.Grow(value.Keep(as(value.KindSeq, ed.e, seq)), ed.pool, items...)
}

// relog is log with another base and other items, which are lasting.
func relog(a *value.Arena, log value.Value, base int64, items value.Value) value.Value {
	if _, ok := log.At(1, itemsField); !ok || log.Len() != 2 {
		return value.Keep(newLog(a, base, items))
	}
	log = value.Own(log)
	log.Store(0, value.Int(base))
	log.Store(1, items)
	return log
}

// apply is old after the edit, whose arguments are x and y.
func (ed *editor) apply(old, x, y value.Value) value.Value {
	a, e, kind := ed.arena, ed.e, ed.kind
	switch kind {
	case ir.EditPut:
		return put(a, asFunc(e, old), x, y)
	case ir.EditMerge:
		return merge(a, asFunc(e, old), asFunc(e, x))
	case ir.EditRemove:
		return removeAll(a, asFunc(e, old), a.SortedSet([]value.Value{x}))
	case ir.EditRemoveAll:
		return removeAll(a, asFunc(e, old), as(value.KindSet, e, x))
	case ir.EditAppend:
		return ed.grow(old, x)
	case ir.EditConcat:
		if old.Kind() != value.KindString {
			return ed.grow(old, as(value.KindSeq, e, x).Items()...)
		}
		x = concat(a, e, old, x)
	case ir.EditTail:
		x = tail(e, old)
	case ir.EditSubSeq:
		x = subSeq(e, old, asInt(e, x), asInt(e, y))
	case ir.EditUnion:
		x = a.Union(as(value.KindSet, e, old), as(value.KindSet, e, x))
	case ir.EditMinus:
		gone := as(value.KindSet, e, x)
		x = a.Filter(as(value.KindSet, e, old), func(v value.Value) bool { return !has(e, gone, v) })
	case ir.EditLogAppend:
		base, items := logParts(e, old)
		return relog(a, old, base, ed.grow(items, x))
	case ir.EditLogConcat:
		base, items := logParts(e, old)
		return relog(a, old, base, ed.grow(items, as(value.KindSeq, e, x).Items()...))
	case ir.EditLogTruncate, ir.EditLogDrop:
		base, items := logParts(e, cutLog(a, e, old, asInt(e, x), kind == ir.EditLogDrop))
		return relog(a, old, base, value.Keep(items))
	}
	return value.Pack(x)
}

// at is f after the edit of its part at path.
func (ed *editor) at(f value.Value, path []value.Value, x, y value.Value) value.Value {
	a, e, kind := ed.arena, ed.e, ed.kind
	if len(path) == 0 {
		return ed.apply(f, x, y)
	} else if !f.IsFunc() {
		panic(outside(e, f, path[0]))
	} else if f.Kind() == value.KindBig || isLarge(f) && f.Items()[0].Kind() < value.KindSeq {
		part := lookup(e, f, path[0])
		if len(path) > 1 || kind != ir.EditSet {
			x = ed.at(value.Keep(part), path[1:], x, y)
		}
		return put(a, f, path[0], x)
	}
	i := f.Index(path[0])
	if i < 0 {
		panic(outside(e, f, path[0]))
	}
	part := ed.at(f.Items()[i], path[1:], x, y)
	f = value.Own(f)
	f.Store(i, part)
	return f
}
