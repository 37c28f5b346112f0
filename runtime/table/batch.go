package table

import (
	"slices"

	"instep/runtime/digest"
)

// batchSize is about how many cache misses a core can have under way.
const batchSize = 16

// deferred is work that waits for company. Finding an entry misses the cache
// three times in a row, and only the misses of different entries can overlap.
type deferred struct {
	puts    []pair
	putting []uint64 // the digests of their keys
	hints   []uint64 // the digests of keys that are expected
	sink    byte     // keeps the compiler from dropping loads that only warm the cache
}

// Expect says that key will be read soon.
func (t Table) Expect(key string) {
	if t.state == nil {
		return
	}
	if t.hints = append(t.hints, digest.String(key)); len(t.hints) == batchSize {
		t.takeHints()
	}
}

func (s *state) enqueue(key, value string) {
	s.last.valid = false
	s.puts = append(s.puts, pair{key, value})
	s.putting = append(s.putting, digest.String(key))
	if len(s.puts) == batchSize || len(value) > maxInline {
		s.makePuts()
	}
}

// settled makes the deferred Puts, and reports whether the table ever had an entry.
func (t Table) settled() bool {
	if t.state != nil && len(t.puts) > 0 {
		t.makePuts()
	}
	return t.state != nil
}

// prepare does the deferred work that a read of the key with digest h depends on.
func (s *state) prepare(h uint64) {
	if slices.Contains(s.putting, h) {
		s.makePuts()
	}
	if len(s.hints) > 0 && s.hints[0] == h {
		s.takeHints()
	}
}

func (s *state) takeHints() {
	s.warm(s.hints)
	s.hints = s.hints[:0]
}

func (s *state) makePuts() {
	s.warm(s.putting)
	for i, e := range s.puts {
		s.put(s.putting[i], e.key, e.value)
	}
	clear(s.puts)
	s.puts, s.putting = s.puts[:0], s.putting[:0]
}

// warm brings entries into the cache, going through all of them a level at a time.
func (s *state) warm(hashes []uint64) {
	var pages [batchSize]*page
	var slots [batchSize]slot
	var offsets [batchSize]int
	for i, h := range hashes {
		pages[i] = s.pages[s.place(h)]
	}
	for i, h := range hashes {
		slots[i] = pages[i].slots[int(h)&(len(pages[i].slots)-1)]
	}
	for i, h := range hashes {
		offsets[i] = pages[i].guess(h, slots[i])
	}
	var sum byte
	for i, at := range offsets[:len(hashes)] {
		if data := pages[i].data; at < len(data) {
			sum += data[at] + data[min(at+64, len(data)-1)] + data[min(at+127, len(data)-1)]
		}
	}
	s.sink = sum
}
