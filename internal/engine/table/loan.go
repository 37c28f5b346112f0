package table

import (
	"iter"
	"sync/atomic"

	"instep/runtime/digest"
)

// A checkpoint's clone lives for a moment, in which a busy table is written all over. Copying
// each page would stop its node for long, and double its memory. So a table of at least
// asideFrom bytes keeps its edits aside while its pages are on loan.
const asideFrom = 4 << 20

// loan is the pages that one owner had when it lent them.
type loan struct {
	owner    uint64
	returned atomic.Bool
}

// overlay is the edits that have been kept aside. No key is in both of its tables.
type overlay struct {
	written, removed Table
	// What they add to the pages' count and size.
	count int
	size  int64
}

// Borrow is Clone for a copy that will soon be given back with Release.
func (t Table) Borrow() Table {
	clone, owner := t.clone()
	if clone.state != nil {
		clone.borrowed = &loan{owner: owner}
		t.lent = clone.borrowed
	}
	return clone
}

// Release says that the result of Borrow will not be used again, so that its original need not copy the pages that they share.
func (t Table) Release() {
	if t.state != nil && t.borrowed != nil {
		t.borrowed.returned.Store(true)
	}
}

// reclaim takes back the pages of a clone that has been released.
func (s *state) reclaim() {
	if s.lent == nil || !s.lent.returned.Load() {
		return
	}
	for _, p := range s.pages {
		if p.owner == s.lent.owner {
			p.owner = s.owner
		}
	}
	s.lent = nil
}

// waitsForPages reports whether edits should go aside.
func (s *state) waitsForPages() bool {
	return s.lent != nil && s.size >= asideFrom && !s.lent.returned.Load()
}

// overlaid reports whether an edit of key has been kept aside.
func (o *overlay) overlaid(key string) bool {
	return o != nil && (o.written.Has(key) || o.removed.Has(key))
}

// uncount starts an edit that goes aside, by taking the key's present entry out of the totals.
func (s *state) uncount(h uint64, key string) *overlay {
	if s.aside == nil {
		s.aside = new(overlay)
	}
	s.look(h, key)
	if s.last.slot.used() {
		s.aside.count--
		s.aside.size -= int64(len(key) + len(s.last.value))
	}
	s.last.valid = false
	return s.aside
}

func (s *state) putAside(h uint64, key, value string) {
	o := s.uncount(h, key)
	o.count++
	o.size += int64(len(key) + len(value))
	o.removed.Delete(key)
	o.written.Put(key, value)
}

func (s *state) removeAside(h uint64, key string) {
	o := s.uncount(h, key)
	o.written.Delete(key)
	o.removed.Put(key, "")
	o.removed.prepare()
}

// putBack makes the edits that were kept aside. They come before the deferred Puts.
func (s *state) putBack() {
	o := s.aside
	later := s.puts
	putting := s.putting
	s.reclaim()
	s.lent = nil
	s.aside = nil
	s.puts = nil
	clear(s.putting[:])
	for key := range o.removed.Scan() {
		s.remove(key)
	}
	for key, value := range o.written.drain() {
		s.enqueue(digest.String(key), key, value)
	}
	s.makePuts()
	s.puts = later
	s.putting = putting
}

// drain is Scan for a table that will not be used again. It lets go of each page as it passes, so that moving the entries does not double them.
func (t Table) drain() iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		if !t.prepare() {
			return
		}
		t.last = lookup{}
		for i := 0; i < len(t.pages); {
			p := t.pages[i]
			run := 1 << (t.depth - p.depth)
			clear(t.pages[i : i+run])
			i += run
			for _, s := range p.slots {
				if !s.used() {
					continue
				}
				if !yield(p.entry(s)) {
					return
				}
				if s.large() {
					p.large[s.offset()] = largeEntry{}
				}
			}
		}
	}
}
