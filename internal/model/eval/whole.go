package eval

import (
	"instep/internal/front/value"
	"instep/runtime/digest"
)

// This file gives a trie's digest and its plain form, both of which it remembers between edits.

//go:norace
func (w *twig) digest(isSet bool) uint64 {
	sum := w.sum
	if sum != 0 {
		return sum
	}
	for i := range w.slots {
		switch s := &w.slots[i]; {
		case s.below != nil:
			sum += s.below.digest(isSet)
		case isSet:
			sum += digest.Member(s.key.Digest())
		default:
			sum += digest.Entry(s.key.Digest(), s.v.Digest())
		}
	}
	w.sum = sum
	return sum
}

func (t *trie) Digest() uint64 {
	switch {
	case t.isSet:
		return digest.EmptySet + t.root.digest(true)
	case t.dropped != 0:
		return t.shiftedDigest()
	}
	return digest.EmptyFunc + t.root.digest(false)
}

// shiftedDigest is that of a sequence in which each item's index has changed.
//
//go:norace
func (t *trie) shiftedDigest() uint64 {
	if t.shifted == 0 {
		t.shifted = digest.EmptyFunc + t.root.shiftedSum(t.dropped)
	}
	return t.shifted
}

func (w *twig) shiftedSum(dropped int64) (sum uint64) {
	for i := range w.slots {
		if s := &w.slots[i]; s.below != nil {
			sum += s.below.shiftedSum(dropped)
		} else {
			sum += digest.Entry(digest.Int(s.key.Int()-dropped), s.v.Digest())
		}
	}
	return sum
}

// resorted is the Plain form of a set that remembers an earlier one.
func (t *trie) resorted() value.Value {
	var a value.Arena
	var keys []value.Value
	for k := t.edited; k != nil; k = k.earlier {
		keys = append(keys, k.key)
	}
	edited := a.Set(keys)
	isMember := func(x value.Value) bool {
		_, ok := t.Get(x)
		return ok
	}
	removed := a.Filter(edited, func(x value.Value) bool { return !isMember(x) })
	kept := t.sorted
	if removed.Len() > 0 {
		kept = a.Filter(kept, func(x value.Value) bool { return !removed.Has(x) })
	}
	return value.Keep(a.Union(kept, a.Filter(edited, isMember)))
}

func (t *trie) Plain() value.Value {
	if !t.plain.IsInt() || !t.isSet && !t.isSequence {
		return t.flatten(t.all)
	} else if !t.sorted.IsInt() {
		t.plain = t.resorted()
		return t.plain
	}
	items := make([]value.Value, 0, t.count)
	if t.isSet {
		for key := range t.all {
			items = append(items, key)
		}
		t.plain = value.Set(items...)
		return t.plain
	}
	items = items[:t.count]
	for key, v := range t.all {
		items[key.Int()-1] = v
	}
	t.plain = value.Keep(new(value.Arena).Seq(items))
	return t.plain
}
