package table

import (
	"unsafe"

	"instep/runtime/digest"
)

// Finding an entry misses the cache three times in a row: for its page, its slot and its
// bytes. Only the misses of different entries can overlap. So keys that are known in advance
// join a line, and each that joins starts the next level's load for those ahead of it.
const (
	slotLag  = 3
	dataLag  = 10
	lineSize = 32 // a power of two
	// Puts wait until there are this many, and each is made putLag places after it has joined the line.
	maxPuts = 64
	putLag  = 18
	// A longer value is stored at once, while it is in the cache.
	maxDeferred = 1024
)

// deferred is work that waits for company.
type deferred struct {
	puts    []put
	putting [4]uint64 // a bit for the low byte of each of their digests
	aside   Table     // earlier Puts, while the pages are on loan
	line    [lineSize]uint64
	joined  uint
}

type put struct {
	pair
	hash uint64
}

// Expect says that key will be read soon.
func (t Table) Expect(key string) {
	if t.state != nil {
		t.join(digest.String(key))
	}
}

func (s *state) join(h uint64) {
	s.joined++
	s.line[s.joined%lineSize] = h
	second, third := s.line[(s.joined-slotLag)%lineSize], s.line[(s.joined-dataLag)%lineSize]
	p, q := s.pages[s.place(second)], s.pages[s.place(third)]
	prefetch(uintptr(unsafe.Pointer(s.pages[s.place(h)])), uintptr(unsafe.Pointer(&p.slots[int(second)&(len(p.slots)-1)])), q.guess(third))
}

func (s *state) enqueue(key, value string) {
	h := digest.String(key)
	s.last.valid = false
	s.puts = append(s.puts, put{})
	p := &s.puts[len(s.puts)-1]
	p.key, p.value, p.hash = key, value, h
	s.putting[h>>6&3] |= 1 << (h & 63)
	switch {
	case len(s.puts) < maxPuts && len(value) <= maxDeferred:
	case s.waitsForPages():
		s.putAside()
	default:
		s.makePuts()
	}
}

// settled makes the deferred Puts, and reports whether the table ever had an entry.
func (t Table) settled() bool {
	if t.state != nil && (len(t.puts) > 0 || t.aside.state != nil) {
		t.makePuts()
	}
	return t.state != nil
}

// waiting is the last deferred Put of a key, or nil.
func (s *state) waiting(h uint64, key string) *put {
	if s.putting[h>>6&3]>>(h&63)&1 != 0 {
		for i := len(s.puts) - 1; i >= 0; i-- {
			if p := &s.puts[i]; p.hash == h && p.key == key {
				return p
			}
		}
	}
	return nil
}

func (s *state) makePuts() {
	if s.aside.state != nil {
		s.putBack()
	}
	n := len(s.puts)
	for i := range n + min(n, putLag) {
		s.join(s.puts[min(i, n-1)].hash)
		if i -= min(n, putLag); i >= 0 {
			s.put(s.puts[i].hash, s.puts[i].key, s.puts[i].value)
		}
	}
	s.forgetPuts()
}

func (s *state) forgetPuts() {
	clear(s.puts)
	s.puts, s.putting = s.puts[:0], [4]uint64{}
}
