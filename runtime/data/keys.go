package data

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"unsafe"

	"instep/internal/engine/prefetch"
)

// A search of a page of strings would miss the cache at each key that it compares. In a large map, a page
// therefore has heads: the prefix that all its keys share, and each key's next four bytes. A search reads a key
// only if those are the same as in the one that it seeks.

const (
	largeMap  = 4096 // entries
	maxPrefix = 31
	// maxPacked is the most bytes of keys that are copied when a page is split.
	maxPacked = 2048
)

// heads orders a page's keys as far as their first bytes do.
type heads struct {
	prefix [maxPrefix]byte
	skip   uint8 // the prefix's length
	words  [pageKeys]uint32
}

// blank makes an empty page like p. One with heads is a single allocation, so that its parts lie in one page of memory.
func (p *page[K, V]) blank() *page[K, V] {
	switch {
	case p.heads == nil:
		return new(page[K, V])
	case p.kids == nil:
		return newWithHeads(func(p *page[K, V], values *[pageKeys]V) { p.values = values[:0] })
	}
	return newWithHeads(func(p *page[K, V], kids *[pageKeys + 1]*page[K, V]) { p.kids = kids[:0] })
}

func newWithHeads[K, V, Room any](use func(*page[K, V], *Room)) *page[K, V] {
	all := new(struct {
		page  page[K, V]
		heads heads
		keys  [pageKeys]K
		room  Room
	})
	all.page.heads = &all.heads
	all.page.keys = all.keys[:0]
	use(&all.page, &all.room)
	return &all.page
}

// reset makes h the heads of sorted keys, of which there is at least one.
func (h *heads) reset(keys []string) {
	h.skip = 0
	first := keys[0]
	last := keys[len(keys)-1]
	for int(h.skip) < min(len(first), len(last), maxPrefix) && first[h.skip] == last[h.skip] {
		h.skip++
	}
	copy(h.prefix[:], first[:h.skip])
	for i, key := range keys {
		h.words[i] = h.word(key)
	}
}

// word is the bytes of a key after the prefix, with zeros for those that it lacks.
func (h *heads) word(key string) uint32 {
	rest := key[h.skip:]
	if len(rest) >= 4 {
		return binary.BigEndian.Uint32([]byte(rest[:4]))
	}
	var word uint32
	for i := range len(rest) {
		word |= uint32(rest[i]) << (24 - 8*i)
	}
	return word
}

// side compares the start of a key with the prefix.
func (h *heads) side(key string) int {
	start := key[:min(len(key), int(h.skip))]
	if start == string(h.prefix[:h.skip]) {
		return 0
	}
	return cmp.Compare(start, string(h.prefix[:h.skip]))
}

// search is slices.BinarySearch in the keys whose heads these are.
func (h *heads) search(keys []string, key string) (at int, found bool) {
	if side := h.side(key); side != 0 {
		return max(side, 0) * len(keys), false
	}
	word := h.word(key)
	from, _ := Natural[uint32]{}.Search(h.words[:len(keys)], word)
	to := from
	for to < len(keys) && h.words[to] == word {
		to++
	}
	at, found = slices.BinarySearch(keys[from:to], key)
	return from + at, found
}

// maxPrefetch is the most bytes of a page that are loaded ahead.
const maxPrefetch = 2048

// kid is p.kids[at]. In a large map it starts to load all of that page, whose parts a search would miss in turn.
func (p *page[K, V]) kid(at int) *page[K, V] {
	kid := p.kids[at]
	if p.heads != nil {
		size := unsafe.Sizeof(*p) + unsafe.Sizeof(heads{}) + pageKeys*(unsafe.Sizeof(p.keys[0])+unsafe.Sizeof(p.values[0]))
		prefetch.Range(uintptr(unsafe.Pointer(kid)), min(size, maxPrefetch))
	}
	return kid
}

// search finds a key in a leaf, or the kid that would hold it in a branch.
func search[K, V any, O Order[K]](p *page[K, V], key K) (at int, found bool) {
	if p.heads != nil {
		at, found = p.heads.search(*any(&p.keys).(*[]string), *any(&key).(*string))
	} else {
		var order O
		at, found = order.Search(p.keys, key)
	}
	if found && p.kids != nil {
		at++
	}
	return at, found
}

// insertKey adds a key to a page of a map of this size.
func (p *page[K, V]) insertKey(at int, key K, size int64) {
	p.keys = slices.Insert(p.keys, at, key)
	if size <= largeMap && p.heads == nil {
		return
	}
	keys, areStrings := any(&p.keys).(*[]string)
	switch h := p.heads; {
	case h != nil && h.side((*keys)[at]) == 0:
		copy(h.words[at+1:], h.words[at:])
		h.words[at] = h.word((*keys)[at])
	case h != nil:
		h.reset(*keys)
	case areStrings:
		p.heads = new(heads)
		p.heads.reset(*keys)
	}
}

func (p *page[K, V]) deleteKey(at int) {
	p.keys = slices.Delete(p.keys, at, at+1)
	if p.heads != nil {
		copy(p.heads.words[at:], p.heads.words[at+1:])
	}
}

// settle gives a half of a page of strings new heads, and moves its keys together, for the collector's sake.
func (p *page[K, V]) settle() {
	keys := *any(&p.keys).(*[]string)
	p.heads.reset(keys)
	size := 0
	for _, key := range keys {
		size += len(key)
	}
	if size > maxPacked {
		return
	}
	all := strings.Join(keys, "")
	for i, key := range keys {
		keys[i] = all[:len(key)]
		all = all[len(key):]
	}
}
