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
	line    [lineSize]uint64
	joined  uint
}

type put struct {
	pair
	hash uint64
}

// Expect says that key will be read soon.
func (t Table) Expect(key string) { t.ExpectDigested(key, 0) }

// ExpectDigested is Expect for a key with a memo.
func (t Table) ExpectDigested(key string, memo digest.Memo) {
	if t.state != nil {
		t.join(memo.Of(key))
	}
}

func (s *state) join(h uint64) {
	s.joined++
	s.line[s.joined%lineSize] = h
	second, third := s.line[(s.joined-slotLag)%lineSize], s.line[(s.joined-dataLag)%lineSize]
	p, q := s.pages[s.place(second)], s.pages[s.place(third)]
	prefetch(uintptr(unsafe.Pointer(s.pages[s.place(h)])), uintptr(unsafe.Pointer(&p.slots[int(second)&(len(p.slots)-1)])), q.guess(third))
}

func (s *state) enqueue(h uint64, key, value string) {
	s.last.valid = false
	s.puts = append(s.puts, put{})
	p := &s.puts[len(s.puts)-1]
	p.key, p.value, p.hash = key, value, h
	s.putting[h>>6&3] |= 1 << (h & 63)
	if len(s.puts) >= maxPuts || len(value) > maxDeferred {
		s.settle(s.waitsForPages())
	}
}

// settled makes the deferred Puts, and reports whether the table ever had an entry.
func (t Table) settled() bool {
	if t.state != nil && (len(t.puts) > 0 || t.aside != nil) {
		t.settle(t.waitsForPages())
	}
	return t.state != nil
}

// settle makes the deferred Puts, aside or in the pages. In the pages, they follow what was kept aside.
func (s *state) settle(aside bool) {
	if !aside {
		if s.aside != nil {
			s.putBack()
		}
		s.makePuts()
		return
	}
	for _, p := range s.puts {
		s.join(p.hash)
	}
	for _, p := range s.puts {
		s.putAside(p.hash, p.key, p.value)
	}
	if s.aside != nil {
		s.aside.written.settled()
	}
	s.forgetPuts()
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
