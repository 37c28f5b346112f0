package eval

import (
	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// In replay, a variable's value is lasting or owned: temporary, but in no
// arena. Only owned parts are changed in place. Whatever outlives a statement
// goes through value.Keep, which copies them, so no change shows anywhere else.
// The functions here take a variable's value, or a part of one, and return what
// it becomes. Their other operands may be in the arena.

// Functions larger than this are held in tables once they are edited. Sequences
// and sets have a higher limit, since most of their operators need the plain form.
const (
	smallFunc = 16
	smallSeq  = 1024
)

func isLarge(f value.Value) bool {
	return f.Kind() == value.KindBig || f.Len() > smallSeq || f.Kind() == value.KindFunc && f.Len() > smallFunc
}

// ownTable gives f's table, which the caller may edit.
func ownTable(f value.Value) *value.Big {
	switch {
	case f.IsBig() && f.Temporary():
		return f.Lent()
	case f.IsBig():
		return new(f.Big().Clone())
	case f.Kind() != value.KindFunc && f.Len() > 0:
		return new(value.Big(trieOf(f)))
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
	general := new(trie)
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
			key = value.Pack(key)
			v = value.Pack(v)
		}
		b := ownTable(f)
		tablePut(b, key, v)
		return value.Lend(b)
	}
	i := f.Index(key)
	if i < 0 {
		return value.Keep(a.Put(f, key, v))
	}
	v = value.Pack(v)
	f = value.Own(f)
	f.Store(i, v)
	return f
}

// merge is g @@ f.
func merge(a *value.Arena, f, g value.Value) value.Value {
	if f.Len()+g.Len() <= smallFunc || f.Len() == 0 {
		return value.Keep(a.Merge(g, f))
	}
	g = value.Keep(g).Plain()
	if g.Len() == 0 {
		return f
	}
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
	debt  int         // the items of logs that it has lately had to copy, less those that appends have paid for
}

func (ed *editor) grow(seq value.Value, items ...value.Value) value.Value {
	return value.Grow(value.Keep(as(value.KindSeq, ed.e, seq)), ed.pool, items...)
}

// extend appends to a sequence that is not a log's. One that is cut and extended in turn moves to a trie, and so is not copied each time.
func (ed *editor) extend(seq value.Value, items ...value.Value) value.Value {
	if seq.Kind() == value.KindSeq && seq.Temporary() && len(items) == 1 && seq.Len() < smallSeq {
		return value.Extend(seq, ed.pool.Pack(items[0])) // it has been edited in place, and may be again
	} else if asSequence(seq) == nil && (seq.Kind() != value.KindSeq || seq.Len() <= smallSeq || !value.Overgrown(seq)) {
		return ed.grow(seq, items...)
	}
	return ed.extendTrie(seq, items)
}

// copiesPerItem is how many items of a log may be copied for each that is appended.
const copiesPerItem = 16

// extendLog appends to a log's items. Once its end has been cut off, that copies them.
// A trie is slower to read, so they move to one only if they are copied time and again.
func (ed *editor) extendLog(seq value.Value, items ...value.Value) value.Value {
	ed.debt = max(ed.debt-copiesPerItem*len(items), 0)
	if seq.IsBig() {
		return ed.extendTrie(seq, items)
	} else if seq.Len() > smallSeq && value.Overgrown(seq) {
		ed.debt += seq.Len()
		if ed.debt > 4*seq.Len() {
			return ed.extendTrie(seq, items)
		}
	}
	return ed.grow(seq, items...)
}

func (ed *editor) extendTrie(seq value.Value, items []value.Value) value.Value {
	// An item that holds the sequence itself must be copied before that changes.
	kept := value.Keep(ed.arena.Seq(items)).Items()
	b := ownTable(seq)
	for _, x := range kept {
		tablePut(b, value.Int(int64((*b).Len()+1)), x)
	}
	return value.Lend(b)
}

// union is set \cup more.
func (ed *editor) union(set, more value.Value) value.Value {
	more = as(value.KindSet, ed.e, more)
	if set.Class() != value.KindSet || !worthSharing(set, more.Len()) {
		return value.Pack(ed.arena.Union(as(value.KindSet, ed.e, set), more))
	}
	more = value.Keep(more)
	b := ownTable(set)
	for _, x := range more.Items() {
		tablePut(b, x, value.True)
	}
	return value.LendSet(b)
}

// minus is set \ gone.
func (ed *editor) minus(set, gone value.Value) value.Value {
	gone = as(value.KindSet, ed.e, gone)
	if !worthSubtracting(set, gone) {
		return value.Pack(ed.arena.Filter(as(value.KindSet, ed.e, set), func(v value.Value) bool { return !has(ed.e, gone, v) }))
	}
	b := ownTable(set)
	for _, x := range gone.Items() {
		(*b).(table).remove(x)
	}
	return value.LendSet(b)
}

// worthSubtracting reports whether set \ gone is better made by taking members out than by testing each.
// Only the test finds values that cannot be compared.
func worthSubtracting(set, gone value.Value) bool {
	if set.Class() != value.KindSet || !worthSharing(set, gone.Len()) || gone.Len() > set.Len() {
		return false
	}
	return gone.Len() == 0 || !incomparable(anyMember(set), gone.Plain().Items()[0])
}

func anyMember(set value.Value) value.Value {
	if t := asTrie(set); t != nil {
		return t.anyKey()
	}
	return set.Items()[0]
}

// cut is SubSeq(seq, from, to).
func (ed *editor) cut(seq value.Value, from, to int64) value.Value {
	if asSequence(seq) != nil && 1 <= from && from <= to && to <= int64(seq.Len()) {
		return sliceLarge(seq, from, to, true)
	}
	return value.Pack(subSeq(ed.e, seq, from, to))
}

// relog is log with another base and other items, which are lasting or owned.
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
	a := ed.arena
	e := ed.e
	kind := ed.kind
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
		return ed.extend(old, x)
	case ir.EditConcat:
		if old.Kind() != value.KindString {
			return ed.extend(old, as(value.KindSeq, e, x).Items()...)
		}
		x = concat(a, e, old, x)
	case ir.EditTail:
		if old.Kind() == value.KindSeq && old.Len() > 0 && !old.Temporary() {
			return value.Pack(old.Slice(1, old.Len()))
		} else if old.IsBig() {
			return ed.cut(old, 2, int64(old.Len()))
		}
		x = tail(e, old)
	case ir.EditSubSeq:
		return ed.cut(old, asInt(e, x), asInt(e, y))
	case ir.EditUnion:
		return ed.union(old, x)
	case ir.EditMinus:
		return ed.minus(old, x)
	case ir.EditLogAppend:
		base, items := logParts(e, old)
		return relog(a, old, base, ed.extendLog(items, x))
	case ir.EditLogConcat:
		base, items := logParts(e, old)
		return relog(a, old, base, ed.extendLog(items, as(value.KindSeq, e, x).Items()...))
	case ir.EditLogTruncate, ir.EditLogDrop:
		base, items := logParts(e, cutLog(a, e, old, asInt(e, x), kind == ir.EditLogDrop))
		return relog(a, old, base, value.Keep(items))
	}
	return value.Pack(x)
}

// at is f after the edit of its part at path.
func (ed *editor) at(f value.Value, path []value.Value, x, y value.Value) value.Value {
	a := ed.arena
	e := ed.e
	kind := ed.kind
	if len(path) == 0 {
		return ed.apply(f, x, y)
	} else if !f.IsFunc() {
		panic(outside(e, f, path[0]))
	} else if f.Kind() == value.KindBig || f.Len() > smallSeq || isLarge(f) && f.Items()[0].Kind() < value.KindSeq {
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
