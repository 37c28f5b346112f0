package data

import (
	"sync/atomic"
	"unsafe"
)

// A step that cannot edit a map in place copies it, puts a key or two, and digests the result. Adding up each copied
// page again would miss the cache at every kid and key. So the digest starts from that of the map which was copied.

// maxEditsFromOrigin is how many edits a copy may have before it lets go of its origin.
const maxEditsFromOrigin = 8

// origin is the root of a digested map from which another has come, by a few edits that replaced whole entries.
type origin[K, V any] struct {
	root  atomic.Pointer[page[K, V]] // nil if there is none; threads share constants
	edits int
}

// inherit gives a new root the origin that follows from its being a copy of old.
func (o *origin[K, V]) inherit(old *page[K, V]) {
	if old.kids != nil && old.sum.Load() != 0 {
		o.root.Store(old)
	} else if root := old.origin.root.Load(); root != nil {
		o.root.Store(root)
		o.edits = old.origin.edits
	}
}

func (o *origin[K, V]) countEdit() {
	if o.edits++; o.edits > maxEditsFromOrigin {
		o.forget()
	}
}

func (o *origin[K, V]) forget() {
	if o.root.Load() != nil {
		o.root.Store(nil)
	}
}

// totalFrom is total, by the differences from another page.
func (p *page[K, V]) totalFrom(old *page[K, V], term func(K, V) uint64) uint64 {
	if old == nil || p.sum.Load() != 0 || len(p.kids) != len(old.kids) {
		return p.total(term)
	}
	sum := old.total(term)
	for i, kid := range p.kids {
		if was := old.kids[i]; kid != was {
			sum += kid.totalFrom(was, term) - was.total(term)
		}
	}
	isKept := func(at, oldAt int) bool {
		return sameBits(&p.keys[at], &old.keys[oldAt]) && sameBits(&p.values[at], &old.values[oldAt])
	}
	from := 0
	to, oldTo := len(p.values), len(old.values)
	for from < min(to, oldTo) && isKept(from, from) {
		from++
	}
	for from < min(to, oldTo) && isKept(to-1, oldTo-1) {
		to--
		oldTo--
	}
	for i := from; i < to; i++ {
		sum += term(p.keys[i], p.values[i])
	}
	for i := from; i < oldTo; i++ {
		sum -= term(old.keys[i], old.values[i])
	}
	p.sum.Store(sum)
	return sum
}

func sameBits[T any](a, b *T) bool {
	size := unsafe.Sizeof(*a)
	return unsafe.String((*byte)(unsafe.Pointer(a)), size) == unsafe.String((*byte)(unsafe.Pointer(b)), size)
}
