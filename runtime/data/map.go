package data

import (
	"cmp"
	"iter"
	"slices"
	"sync/atomic"
	"unsafe"

	"instep/runtime/digest"
)

// Order is the order of a container's keys. Its zero value must work.
type Order[K any] interface {
	// Search is slices.BinarySearch in this order.
	Search(keys []K, key K) (at int, found bool)
	// Is reports whether two keys are the same.
	Is(a, b K) bool
}

// Natural is the order of integers, symbols and strings.
type Natural[K cmp.Ordered] struct{}

// Is implements Order.
func (Natural[K]) Is(a, b K) bool { return a == b }

// Search implements Order.
func (Natural[K]) Search(keys []K, key K) (int, bool) {
	// The loop's one decision compiles to arithmetic, since no predictor can guess it.
	at := 0
	for n := len(keys); n > 0; n >>= 1 {
		below := 0
		if keys[at+n>>1] < key {
			below = 1
		}
		at += -below & ((n + 1) >> 1)
	}
	return at, at < len(keys) && keys[at] == key
}

// Map is a function with a finite domain, as a B-tree. Iteration is in the order
// of keys, so it never depends on history. After Share an edit copies only the
// pages on its path.
type Map[K, V any, O Order[K]] struct {
	root *page[K, V]
	size int64
}

// pageKeys is the most keys that a page holds.
const pageKeys = 32

// page is a leaf, with a value for each key, or a branch, in which keys[i]
// separates kids[i] from kids[i+1]. Pages are dropped when empty and never merged.
type page[K, V any] struct {
	owner  *owner
	keys   []K
	heads  *heads // of the keys, or nil
	values []V
	kids   []*page[K, V]
	// A step tests a key, reads it and edits it, so a root remembers where the last key was found.
	recent      *page[K, V] // nil once a key may have moved
	recentKey   K
	recentValue *V
	// sum is what the entries under the page add to the digest, or 0 if that is not known. Threads share constants.
	sum atomic.Uint64
	// origin, in a root, is what its sum can be derived from.
	origin origin[K, V]
	// index, in a root, has the entries in place of the tree.
	index *index[K, V]
}

// owner marks the pages that one map may write, until it is shared.
type owner struct{ shared bool }

// Share lets the result be kept while m is edited.
func (m Map[K, V, O]) Share() Map[K, V, O] {
	if m.root != nil && !m.root.owner.shared {
		m.sort()
		m.root.owner.shared = true
	}
	return m
}

// Len is the number of keys.
func (m Map[K, V, O]) Len() int64 { return m.size }

// sameWord reports whether two keys are one word long and identical. Unlike a method of an Order, it is inlined.
func sameWord[K any](a, b *K) bool {
	return unsafe.Sizeof(*a) == 8 && unsafe.Alignof(*a) == 8 && *(*uint64)(unsafe.Pointer(a)) == *(*uint64)(unsafe.Pointer(b))
}

// isRecent reports whether a key of one word is the one that was last found under the root p, which may be nil.
func (p *page[K, V]) isRecent(key *K) bool {
	return p != nil && p.recent != nil && sameWord(&p.recentKey, key)
}

func (p *page[K, V]) remember(leaf *page[K, V], at int) {
	p.recent = leaf
	p.recentKey = leaf.keys[at]
	p.recentValue = &leaf.values[at]
}

// find gives the place of a key's value, or nil. Callers that are in a hurry ask isRecent first, and save a call.
func (m Map[K, V, O]) find(key K) *V {
	var order O
	if m.size == 0 {
		return nil
	}
	if m.root.recent != nil && order.Is(m.root.recentKey, key) {
		return m.root.recentValue
	}
	m.sort()
	for p := m.root; ; {
		switch at, found := search[K, V, O](p, key); {
		case p.kids != nil:
			p = p.kid(at)
		case found:
			if !m.root.owner.shared {
				m.root.remember(p, at)
			}
			return &p.values[at]
		default:
			return nil
		}
	}
}

// Has is key \in DOMAIN m.
func (m Map[K, V, O]) Has(key K) bool { return m.root.isRecent(&key) || m.find(key) != nil }

func outside() *Fault { return Failure("a key is outside the function's domain") }

// Get gives m[key], if there is one.
func (m Map[K, V, O]) Get(key K) (value V, ok bool) {
	if m.root.isRecent(&key) {
		return *m.root.recentValue, true
	}
	if v := m.find(key); v != nil {
		return *v, true
	}
	return value, false
}

// At is m[key].
func (m Map[K, V, O]) At(key K) V {
	if m.root.isRecent(&key) {
		return *m.root.recentValue
	}
	v := m.find(key)
	if v == nil {
		panic(outside())
	}
	return *v
}

// own gives p, or a copy of it, that o may write. It is called for each page on the way to an edit.
func (p *page[K, V]) own(o *owner) *page[K, V] {
	if p.owner == o {
		if p.sum.Load() != 0 {
			p.sum.Store(0)
		}
		return p
	}
	return p.copyFrom(0, o)
}

// copyFrom makes a page of p's keys from one on, with their values or kids.
func (p *page[K, V]) copyFrom(at int, o *owner) *page[K, V] {
	copied := p.blank()
	copied.owner = o
	copied.keys = append(copied.keys, p.keys[at:]...)
	if p.kids == nil {
		copied.values = append(copied.values, p.values[at:]...)
	} else {
		copied.kids = append(copied.kids, p.kids[at:]...)
	}
	if p.heads != nil {
		*copied.heads = *p.heads
		copy(copied.heads.words[:], p.heads.words[at:])
	}
	return copied
}

// newRoot makes the first page of a map, its owner and room for an entry in one allocation. Most maps in messages stay that small.
func newRoot[K, V any]() *page[K, V] {
	all := new(struct {
		page[K, V]
		mine  owner
		key   [1]K
		value [1]V
	})
	all.owner = &all.mine
	all.keys = all.key[:0]
	all.values = all.value[:0]
	return &all.page
}

// ownRoot makes the root writable, before an edit that may move keys.
func (m *Map[K, V, O]) ownRoot() {
	m.sort()
	if m.root == nil {
		m.root = newRoot[K, V]()
	} else if m.root.owner.shared {
		old := m.root
		m.root = old.own(new(owner))
		m.root.origin.inherit(old)
	}
	m.root.origin.countEdit()
	m.root = m.root.own(m.root.owner)
	m.root.recent = nil
}

// split moves the upper half of the full page p.kids[at] to a new one. size is the map's.
func (p *page[K, V]) split(at int, size int64) {
	const half = pageKeys / 2
	left := p.kids[at]
	separator := left.keys[half]
	var right *page[K, V]
	if left.kids == nil {
		right = left.copyFrom(half, p.owner)
		left.values = slices.Delete(left.values, half, pageKeys)
	} else {
		right = left.copyFrom(half+1, p.owner)
		left.kids = slices.Delete(left.kids, half+1, pageKeys+1)
	}
	left.keys = slices.Delete(left.keys, half, pageKeys)
	if left.heads != nil {
		left.settle()
		right.settle()
	}
	p.insertKey(at, separator, size)
	p.kids = slices.Insert(p.kids, at+1, right)
}

// slot gives the writable place of a key's value, adding the key if need be.
func (m *Map[K, V, O]) slot(key K) (value *V, found bool) {
	var order O
	if r := m.root; r != nil && r.recent != nil && r.recent.owner == r.owner && r.recent.sum.Load() == 0 && !r.owner.shared && order.Is(r.recentKey, key) {
		return r.recentValue, true
	}
	m.ownRoot()
	if len(m.root.keys) == pageKeys {
		m.root.origin.forget()
		m.root = &page[K, V]{owner: m.root.owner, kids: []*page[K, V]{m.root}}
		m.root.split(0, m.size)
	}
	p := m.root
	for p.kids != nil {
		at, _ := search[K, V, O](p, key)
		p.kids[at] = p.kid(at).own(p.owner)
		if len(p.kids[at].keys) == pageKeys {
			p.split(at, m.size)
		} else {
			p = p.kids[at]
		}
	}
	at, found := search[K, V, O](p, key)
	if !found {
		var zero V
		p.insertKey(at, key, m.size)
		p.values = slices.Insert(p.values, at, zero)
		m.size++
	}
	m.root.remember(p, at)
	return &p.values[at], found
}

// Put is m := (key :> value) @@ m.
func (m *Map[K, V, O]) Put(key K, value V) {
	place, _ := m.slot(key)
	*place = value
}

// Edit gives the place of m[key], for writing.
func (m *Map[K, V, O]) Edit(key K) *V {
	place, found := m.slot(key)
	if !found {
		panic(outside())
	}
	m.root.origin.forget() // the value may change and keep its bits
	return place
}

// Merge is m := f @@ m.
func (m *Map[K, V, O]) Merge(f Map[K, V, O]) {
	if f.root == m.root {
		return
	}
	for key, value := range f.All() {
		m.Put(key, value)
	}
}

// Remove is m := Remove(m, key).
func (m *Map[K, V, O]) Remove(key K) {
	if m.size == 0 {
		return
	}
	m.ownRoot()
	m.remove(m.root, key)
	for len(m.root.kids) == 1 {
		m.root = m.root.kids[0]
	}
}

// remove takes key from under the writable page p, and reports whether p is then empty.
func (m *Map[K, V, O]) remove(p *page[K, V], key K) (empty bool) {
	at, found := search[K, V, O](p, key)
	if p.kids == nil {
		if found {
			p.deleteKey(at)
			p.values = slices.Delete(p.values, at, at+1)
			m.size--
		}
		return len(p.keys) == 0
	}
	p.kids[at] = p.kids[at].own(p.owner)
	if !m.remove(p.kids[at], key) {
		return false
	}
	p.kids = slices.Delete(p.kids, at, at+1)
	if len(p.kids) > 0 {
		at = max(at, 1)
		p.deleteKey(at - 1)
	}
	return len(p.kids) == 0
}

// walk yields the entries under p.
func (p *page[K, V]) walk(yield func(K, V) bool) bool {
	for _, kid := range p.kids {
		if !kid.walk(yield) {
			return false
		}
	}
	for i := range p.values {
		if !yield(p.keys[i], p.values[i]) {
			return false
		}
	}
	return true
}

// All yields the entries in order. m must not be edited meanwhile.
func (m Map[K, V, O]) All() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		if m.size > 0 {
			m.sort()
			m.root.walk(yield)
		}
	}
}

// Sorted is All, under the name that a Table has for its entries in the order of their keys.
func (m Map[K, V, O]) Sorted() iter.Seq2[K, V] { return m.All() }

// Keys yields the domain in order.
func (m Map[K, V, O]) Keys() iter.Seq[K] {
	return func(yield func(K) bool) {
		if m.size > 0 {
			m.sort()
			m.root.walk(func(key K, _ V) bool { return yield(key) })
		}
	}
}

// Nth gives key i, counted from 0.
func (m Map[K, V, O]) Nth(i int) K {
	m.sort()
	return *m.root.nth(&i)
}

// nth gives key *i under p, or takes the number of p's keys from *i.
func (p *page[K, V]) nth(i *int) *K {
	for _, kid := range p.kids {
		if key := kid.nth(i); key != nil {
			return key
		}
	}
	if *i < len(p.values) {
		return &p.keys[*i]
	}
	*i -= len(p.values)
	return nil
}

// Digest is the digest of m, given those of a key and of a value. It takes time for the pages that have changed since the last.
func (m Map[K, V, O]) Digest(key func(K) uint64, value func(V) uint64) uint64 {
	return digest.EmptyFunc + m.sum(func(k K, v V) uint64 { return digest.Entry(key(k), value(v)) })
}

// sum adds up a term for each entry. All calls for one map must give the same terms.
func (m Map[K, V, O]) sum(term func(K, V) uint64) uint64 {
	if m.size == 0 {
		return 0
	}
	m.sort()
	sum := m.root.totalFrom(m.root.origin.root.Load(), term)
	m.root.origin.forget()
	return sum
}

func (p *page[K, V]) total(term func(K, V) uint64) uint64 {
	sum := p.sum.Load()
	if sum != 0 {
		return sum
	}
	for _, kid := range p.kids {
		sum += kid.total(term)
	}
	for i := range p.values {
		sum += term(p.keys[i], p.values[i])
	}
	p.sum.Store(sum)
	return sum
}

// Bucket is Bucket(m, i, n), given the digest of a key.
func (m Map[K, V, O]) Bucket(i, n int64, hash func(K) uint64) (part Map[K, V, O]) {
	for key, value := range m.All() {
		if n > 0 && digest.Bucket(hash(key), n) == i {
			part.Put(key, value)
		}
	}
	return part
}
