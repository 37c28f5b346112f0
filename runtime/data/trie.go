package data

import (
	"slices"
	"sync/atomic"
)

// trieBits is how many bits of a place choose among a fork's kids, or among a leaf's items.
const (
	trieBits = 5
	trieMask = 1<<trieBits - 1
)

// trie holds items at the places first..end-1. A place spells the path to its item, so
// nothing is searched. A copy that is given a new owner copies each fork before it writes to it.
type trie[T any] struct {
	root       *fork[T]
	shift      uint // of the bits that the root goes by
	first, end int64
	owner      *owner
}

// fork has kids, or if it is a leaf, items. Those before the trie's first place are zero, and none lies beyond its end.
type fork[T any] struct {
	owner *owner
	kids  []*fork[T]
	items []T
	sum   atomic.Uint64 // what its items add to the digest, or 0 if that is not known
}

func (t *trie[T]) size() int64 { return t.end - t.first }

// leaf gives the items of the leaf that has a place, from that place on, for reading.
func (t *trie[T]) leaf(place int64) []T {
	f := t.root
	for shift := t.shift; shift > 0; shift -= trieBits {
		f = f.kids[place>>shift&trieMask]
	}
	return f.items[place&trieMask:]
}

// own makes the fork at *f writable, and gives it. It makes one if there is none.
func (t *trie[T]) own(f **fork[T]) *fork[T] {
	switch old := *f; {
	case old == nil:
		*f = &fork[T]{owner: t.owner}
	case old.owner != t.owner:
		*f = &fork[T]{owner: t.owner, kids: slices.Clone(old.kids), items: slices.Clone(old.items)}
	case old.sum.Load() != 0:
		old.sum.Store(0)
	}
	return *f
}

// edit gives the item at a place, for writing.
func (t *trie[T]) edit(place int64) *T {
	f := t.own(&t.root)
	for shift := t.shift; shift > 0; shift -= trieBits {
		f = t.own(&f.kids[place>>shift&trieMask])
	}
	return &f.items[place&trieMask]
}

// extend adds a zero item at the end, and gives it.
func (t *trie[T]) extend() *T {
	place := t.end
	t.end++
	if place>>t.shift > trieMask {
		t.root = &fork[T]{owner: t.owner, kids: []*fork[T]{t.root}}
		t.shift += trieBits
	}
	f := t.own(&t.root)
	for shift := t.shift; shift > 0; shift -= trieBits {
		at := int(place >> shift & trieMask)
		if at == len(f.kids) {
			f.kids = append(f.kids, nil)
		}
		f = t.own(&f.kids[at])
	}
	var zero T
	f.items = append(f.items, zero)
	return &f.items[len(f.items)-1]
}

// keep drops all but the places first..end-1, of which there is at least one.
func (t *trie[T]) keep(first, end int64) {
	if last := end - 1; end < t.end {
		f := t.own(&t.root)
		for shift := t.shift; shift > 0; shift -= trieBits {
			f.kids = cutAfter(f.kids, last>>shift&trieMask)
			f = t.own(&f.kids[len(f.kids)-1])
		}
		f.items = cutAfter(f.items, last&trieMask)
	}
	if first > t.first {
		f := t.own(&t.root)
		for shift := t.shift; shift > 0; shift -= trieBits {
			at := first >> shift & trieMask
			clear(f.kids[:at])
			f = t.own(&f.kids[at])
		}
		clear(f.items[:first&trieMask])
	}
	t.first = first
	t.end = end
}

func cutAfter[T any](all []T, last int64) []T {
	clear(all[last+1:])
	return all[:last+1]
}

// total adds up a term for each item under f, whose first place is base. The trie's first place must be 0.
func (f *fork[T]) total(base int64, shift uint, term func(place int64, item T) uint64) uint64 {
	sum := f.sum.Load()
	if sum != 0 {
		return sum
	}
	for i, kid := range f.kids {
		sum += kid.total(base+int64(i)<<shift, shift-trieBits, term)
	}
	for i := range f.items {
		sum += term(base+int64(i), f.items[i])
	}
	f.sum.Store(sum)
	return sum
}
