package data

import (
	"iter"
	"slices"
	"sort"
)

// KeysFrom yields, in order, the keys that have reached a bound. reached must hold for every key after one for which it holds.
func (m Map[K, V, O]) KeysFrom(reached func(K) bool) iter.Seq[K] {
	return func(yield func(K) bool) {
		if m.size > 0 {
			m.sort()
			m.root.walkFrom(reached, func(key K, _ V) bool { return yield(key) })
		}
	}
}

// KeysFrom is that of a Map.
func (s Set[T, O]) KeysFrom(reached func(T) bool) iter.Seq[T] { return s.members.KeysFrom(reached) }

func (p *page[K, V]) walkFrom(reached func(K) bool, yield func(K, V) bool) bool {
	at := sort.Search(len(p.keys), func(i int) bool { return reached(p.keys[i]) })
	rest := page[K, V]{keys: p.keys[at:]}
	if p.kids == nil {
		rest.values = p.values[at:]
		return rest.walk(yield)
	}
	rest.kids = p.kids[at+1:]
	return p.kids[at].walkFrom(reached, yield) && rest.walk(yield)
}

// InOrder is InOrder(S), given the members of S in order.
func InOrder[T any](members iter.Seq[T]) Seq[T] { return SeqOf(slices.Collect(members)...) }
