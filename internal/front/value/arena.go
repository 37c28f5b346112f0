package value

import (
	"slices"
	"strings"
	"unsafe"
)

// Arena makes temporary values. They are good until a Release to a mark taken
// before they were made. What does not fit in its block comes from the heap, so
// the zero Arena works. An Arena belongs to one goroutine.
//
// Its methods take the kinds that their names suggest, and do not check them.
type Arena struct {
	block []Value
	used  int
}

// NewArena makes an arena with room for this many items.
func NewArena(items int) *Arena { return &Arena{block: make([]Value, items)} }

// Mark notes how much of the arena is in use.
func (a *Arena) Mark() int { return a.used }

// Release frees the values made since mark.
func (a *Arena) Release(mark int) { a.used = mark }

// alloc makes a collection of n > 0 items, which the caller fills.
func (a *Arena) alloc(k Kind, n int) (Value, []Value) {
	var s []Value
	if end := a.used + n + 1; end <= len(a.block) {
		s = a.block[a.used:end]
		a.used = end
		s[0].n = 0
	} else {
		s = make([]Value, n+1)
	}
	return Value{unsafe.Pointer(&s[1]), uint64(k)<<kindShift | flagTemp | uint64(n)}, s[1:]
}

// Temporary reports whether Keep would copy v.
func (v Value) Temporary() bool { return v.n&flagTemp != 0 && v.p != nil }

// Keep returns a lasting value equal to v. It copies only the temporary parts.
func Keep(v Value) Value {
	if v.Temporary() {
		return keep(v, Keep)
	}
	return v
}

// keep copies v itself, and makes its items last with part.
func keep(v Value, part func(Value) Value) Value {
	if v.Kind() == KindString {
		return String(strings.Clone(v.Text()))
	} else if v.IsBig() {
		b := v.Big().Clone()
		return Value{unsafe.Pointer(&b), v.n &^ flagMask}
	}
	s := make([]Value, v.Len()+1)
	s[0].n = v.knownDigest()
	if v.Kind() == KindFunc {
		s[0].p = Keep(v.domain()).p
	}
	for i, x := range v.Items() {
		s[i+1] = x
		if x.loose() {
			s[i+1] = part(x)
		}
	}
	return Value{unsafe.Pointer(&s[1]), uint64(v.Kind())<<kindShift | v.n&lenMask}
}

// NewSeq makes a sequence of n items, which the caller fills.
func (a *Arena) NewSeq(n int) (Value, []Value) {
	if n == 0 {
		return EmptySeq, nil
	}
	return a.alloc(KindSeq, n)
}

// NewSet makes a set of n items, which the caller fills in rising order.
func (a *Arena) NewSet(n int) (Value, []Value) {
	if n == 0 {
		return EmptySet, nil
	}
	return a.alloc(KindSet, n)
}

// NewFunc makes a function on domain, whose values the caller fills.
func (a *Arena) NewFunc(domain Value) (Value, []Value) {
	keys := domain.Items()
	n := len(keys)
	if n == 0 || keys[0] == Int(1) && keys[n-1] == Int(int64(n)) {
		return a.NewSeq(n)
	}
	f, values := a.alloc(KindFunc, n)
	f.header().p = domain.p
	f.n |= domain.n & flagTemp << 1
	return f, values
}

// NewRecord is NewFunc for a domain that Shape gave, and that is not empty.
func (a *Arena) NewRecord(shape Value) (Value, []Value) {
	n := shape.Len()
	end := a.used + n + 1
	if end > len(a.block) {
		return a.NewFunc(shape)
	}
	s := a.block[a.used:end]
	s[0] = Value{shape.p, 0}
	a.used = end
	return Value{unsafe.Pointer(&s[1]), uint64(KindFunc)<<kindShift | flagTemp | uint64(n)}, s[1:]
}

// Seq makes a sequence of items.
func (a *Arena) Seq(items []Value) Value {
	v, to := a.NewSeq(len(items))
	copy(to, items)
	return v
}

// Set makes a set of items, which it reorders.
func (a *Arena) Set(items []Value) Value {
	for i := 1; i < len(items); i++ {
		if Compare(items[i-1], items[i]) >= 0 {
			slices.SortFunc(items, Compare)
			items = slices.CompactFunc(items, Equal)
			break
		}
	}
	return a.SortedSet(items)
}

// SortedSet makes a set of items that are in rising order.
func (a *Arena) SortedSet(items []Value) Value {
	v, to := a.NewSet(len(items))
	copy(to, items)
	return v
}

// Func makes a function from keys, which must differ, to values.
func (a *Arena) Func(keys, values []Value) Value {
	domain, sorted := a.NewSet(len(keys))
	copy(sorted, keys)
	inOrder := slices.IsSortedFunc(sorted, Compare)
	if !inOrder {
		slices.SortFunc(sorted, Compare)
	}
	f, to := a.NewFunc(domain)
	if inOrder {
		copy(to, values)
		return f
	}
	for i, k := range keys {
		to[find(sorted, k)] = values[i]
	}
	return f
}

// firstRanges holds the sets 1..n for small n.
var firstRanges = func() (sets [33]Value) {
	for n := range sets {
		sets[n] = Keep(new(Arena).newRange(1, n))
	}
	return sets
}()

// Range makes the set of n integers that starts at from.
func (a *Arena) Range(from int64, n int) Value {
	if from == 1 && n < len(firstRanges) {
		return firstRanges[n]
	}
	return a.newRange(from, n)
}

func (a *Arena) newRange(from int64, n int) Value {
	v, items := a.NewSet(n)
	for i := range items {
		items[i] = Int(from + int64(i))
	}
	return v
}

// Domain is DOMAIN f.
func (a *Arena) Domain(f Value) Value {
	f = f.Plain()
	if f.Kind() == KindSeq {
		return a.Range(1, f.Len())
	}
	return f.domain()
}

// Replace is the Seq or Func f with x as its i-th item, counted from 0.
func (a *Arena) Replace(f Value, i int, x Value) Value {
	old := f.Items()
	if old[i] == x {
		return f
	}
	g, items := a.alloc(f.Kind(), len(old))
	if f.Kind() == KindFunc {
		g.header().p = f.header().p
		g.n |= f.n & flagTempDomain
	}
	copy(items, old)
	items[i] = x
	return g
}

// Append is Append(s, x).
func (a *Arena) Append(s, x Value) Value {
	v, items := a.alloc(KindSeq, s.Len()+1)
	items[copy(items, s.Items())] = x
	return v
}

// Concat is s \o t, for sequences.
func (a *Arena) Concat(s, t Value) Value {
	if s.Len() == 0 {
		return t
	} else if t.Len() == 0 {
		return s
	}
	v, items := a.alloc(KindSeq, s.Len()+t.Len())
	copy(items[copy(items, s.Items()):], t.Items())
	return v
}

// shrink cuts a set that was just made down to its first n items.
func shrink(set Value, n int) Value {
	if n == 0 {
		return EmptySet
	}
	return Value{set.p, set.n&^lenMask | uint64(n)}
}

// Union is s \cup t.
func (a *Arena) Union(s, t Value) Value {
	if s.Len() < t.Len() {
		s, t = t, s
	}
	if t.Len() == 0 {
		return s
	}
	rest := s.Items()
	v, out := a.alloc(KindSet, s.Len()+t.Len())
	n := 0
	for _, x := range t.Items() {
		i, found := search(rest, x)
		n += copy(out[n:], rest[:i])
		rest = rest[i:]
		if !found {
			out[n] = x
			n++
		}
	}
	n += copy(out[n:], rest)
	if n == s.Len() {
		return s
	}
	return shrink(v, n)
}

// Filter is the set of the elements of s that pass.
func (a *Arena) Filter(s Value, pass func(Value) bool) Value {
	v, out := a.NewSet(s.Len())
	n := 0
	for _, x := range s.Items() {
		if pass(x) {
			out[n] = x
			n++
		}
	}
	if n == s.Len() {
		return s
	}
	return shrink(v, n)
}

// Put is (key :> x) @@ f.
func (a *Arena) Put(f, key, x Value) Value {
	f = f.Plain()
	if i := f.Index(key); i >= 0 {
		return a.Replace(f, i, x)
	}
	keys := a.Domain(f).Items()
	at, _ := search(keys, key)
	insert := func(to, from []Value, x Value) {
		copy(to, from[:at])
		to[at] = x
		copy(to[at+1:], from[at:])
	}
	domain, newKeys := a.alloc(KindSet, len(keys)+1)
	insert(newKeys, keys, key)
	g, values := a.NewFunc(domain)
	insert(values, f.Items(), x)
	return g
}

// Merge is f @@ g.
func (a *Arena) Merge(f, g Value) Value {
	if g.Len() == 0 {
		return f
	} else if f.Len() == 0 {
		return g
	}
	f = f.Plain()
	g = g.Plain()
	if f.Len() == 1 {
		return a.Put(g, f.Key(0), f.Items()[0])
	}
	domain := a.Union(a.Domain(f), a.Domain(g))
	h, values := a.NewFunc(domain)
	for i, key := range domain.Items() {
		x, ok := f.Get(key)
		if !ok {
			x, _ = g.Get(key)
		}
		values[i] = x
	}
	return h
}

// Restrict is f on those of its keys that pass.
func (a *Arena) Restrict(f Value, pass func(key Value) bool) Value {
	f = f.Plain()
	domain := a.Filter(a.Domain(f), pass)
	if domain.Len() == f.Len() {
		return f
	}
	g, values := a.NewFunc(domain)
	from := 0
	for i, key := range domain.Items() {
		for f.Key(from) != key {
			from++
		}
		values[i] = f.Items()[from]
	}
	return g
}

// Rename is v with each model value, boolean, integer and string x in it
// replaced by to(x), except for the indices of sequences. to must be one-to-one.
// Parts that do not change are shared.
func (a *Arena) Rename(v Value, to func(Value) Value) Value {
	k := v.Kind()
	if k < KindSeq {
		return to(v)
	}
	v = v.Plain()
	items, changed := a.renameAll(v.Items(), to)
	if v.Kind() == KindFunc {
		if keys, moved := a.renameAll(v.keys(), to); moved {
			return a.Func(keys, items)
		}
	}
	if !changed {
		return v
	} else if k == KindSet {
		return a.Set(items)
	}
	f, values := a.NewFunc(a.Domain(v))
	copy(values, items)
	return f
}

func (a *Arena) renameAll(items []Value, to func(Value) Value) (out []Value, changed bool) {
	out = items
	for i, x := range items {
		if y := a.Rename(x, to); y != x {
			if !changed {
				out = a.Seq(items).Items()
				changed = true
			}
			out[i] = y
		}
	}
	return out, changed
}

// Permute applies to v a permutation of model values, given as a function.
func (a *Arena) Permute(v, permutation Value) Value {
	return a.Rename(v, func(x Value) Value {
		if x.Kind() == KindModel {
			if y, ok := permutation.Get(x); ok {
				return y
			}
		}
		return x
	})
}
