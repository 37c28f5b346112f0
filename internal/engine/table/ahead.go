package table

import (
	"slices"
	"unsafe"

	"instep/internal/engine/prefetch"
	"instep/runtime/digest"
)

// Finding an entry misses the cache three times in a row: for its page, its slot and its bytes. Only the misses of
// different entries can overlap. So a step lists the keys that it expects, and its lookups start the loads for those
// that follow. Listing loads nothing, since the lookups may never come, or only when the cache has lost the lines.
// See journal/expected-keys.md.
const (
	maxExpected = 4096
	// Entries are loaded from minLead to maxLead keys ahead: the more, the longer lookups have followed the list.
	minLead, maxLead = 8, 32
	// Slots are loaded slotLead keys ahead of their entries.
	slotLead = 24
	// A lookup may pass over maxSkip keys. After maxStrays lookups in a row that are not listed, the list is dropped.
	maxSkip, maxStrays = 256, 32
	// maxLoads is the most keys whose loads are started together.
	maxLoads = 64
)

// expected is the keys that lookups are likely to ask for, in their order.
type expected struct {
	hashes []uint64
	texts  []uintptr // the addresses of the keys, which are only prefetched
	// guesses has the likely slots of the keys whose entries have been loaded, in a ring.
	guesses [maxLoads]uint16
	course
}

// course is how far lookups have followed the expected keys. All but strays and queue are places in that list.
type course struct {
	next               int
	began              int // the stretch of lookups that skipped no key
	due                int // the lookup that starts more loads
	slotsTo, entriesTo int // the ends of what has been loaded
	strays             int
	queue              int
}

// ExpectAnew forgets the keys that were expected.
func (t Table) ExpectAnew() {
	if t.state != nil {
		t.hashes = t.hashes[:0]
		t.texts = t.texts[:0]
		t.course = course{}
	}
}

// ExpectFrom is ExpectAnew for the keys in a queue, which has a number above 0.
// It does nothing and reports false while some of that queue's keys are still expected.
func (t Table) ExpectFrom(queue int) bool {
	if t.state == nil || t.queue == queue && t.next < len(t.hashes) {
		return false
	}
	t.ExpectAnew()
	t.queue = queue
	return true
}

// Expect says that key will be read after those that are already expected. Its memo may be 0.
func (t Table) Expect(key string, memo digest.Memo) {
	if t.state == nil {
		return
	}
	if len(t.hashes) >= maxExpected {
		if t.next == 0 {
			return
		}
		t.ExpectAnew()
	}
	t.hashes = append(t.hashes, memo.Of(key))
	t.texts = append(t.texts, prefetch.Text(key))
}

// follow notes a lookup of digest h, and gives a guess at its slot.
func (s *state) follow(h uint64) int {
	if s.next >= len(s.hashes) || s.hashes[s.next] != h && !s.skipTo(h) {
		return int(h)
	}
	if s.next >= s.due {
		s.loadAhead()
	}
	s.next++
	s.strays = 0
	return int(s.guesses[uint(s.next-1)%maxLoads])
}

// skipTo passes over the expected keys before that of digest h, and reports whether it is among them.
func (e *expected) skipTo(h uint64) bool {
	rest := e.hashes[e.next:]
	if skipped := slices.Index(rest[:min(len(rest), maxSkip)], h); skipped >= 0 {
		e.next += skipped
		e.began = e.next
		return true
	}
	if e.strays++; e.strays >= maxStrays {
		e.next = len(e.hashes)
	}
	return false
}

func (s *state) loadAhead() {
	lead := min(minLead+2*(s.next-s.began), maxLead)
	s.due = s.next + lead/2
	if from, to := max(s.slotsTo, s.next), min(s.next+lead+slotLead, len(s.hashes)); from < to {
		s.loadSlots(s.hashes[from:to])
		s.slotsTo = to
	}
	if from, to := max(s.entriesTo, s.next), min(s.next+lead, len(s.hashes)); from < to {
		prefetch.Each(s.texts[from:to])
		s.loadEntries(s.hashes[from:to], &s.guesses, from)
		s.entriesTo = to
	}
}

// loadSlots starts to load the first slot in which each of up to maxLoads digests is looked for.
func (s *state) loadSlots(hashes []uint64) {
	var due [maxLoads]uintptr
	for i, h := range hashes {
		slots := s.pages[s.place(h)].slots
		due[i] = uintptr(unsafe.Pointer(&slots[int(h)&(len(slots)-1)]))
	}
	prefetch.Each(due[:len(hashes)])
}

// loadEntries starts to load the entry that is likely to be that of each of up to maxLoads digests.
// It leaves their slots in a ring, from a place on.
func (s *state) loadEntries(hashes []uint64, guesses *[maxLoads]uint16, from int) {
	var due [maxLoads]uintptr
	for i, h := range hashes {
		p := s.pages[s.place(h)]
		at, slot := p.guess(h)
		guesses[uint(from+i)%maxLoads] = uint16(at)
		due[i] = p.address(slot)
	}
	prefetch.Spans(due[:len(hashes)])
}
