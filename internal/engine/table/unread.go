package table

import (
	"math/bits"
	"unsafe"

	"instep/internal/engine/process/lever"
)

var listsPuts = lever.New("lazy-puts", true)

// A table that is written and not read, as a follower's is, only lists its puts.
// When it is read, or the list is about as large as the table, it makes the last put of each key.
const (
	unreadPuts  = 512 // in a row, after which they are listed
	leastListed = 256 << 10
	mostListed  = 4 << 20
)

// unread is the puts that follow the deferred ones.
type unread struct {
	sinceRead   int
	listed      []put
	listedBytes int64
}

// list adds a put to the list, if the table is not being read, and reports whether it did.
func (s *state) list(h uint64, key, value string) bool {
	s.sinceRead++
	if s.sinceRead < unreadPuts || len(value) > maxDeferred || !listsPuts.On() {
		s.catchUp()
		return false
	}
	s.last.valid = false
	s.listed = append(s.listed, put{pair: pair{key, value}, hash: h})
	s.listedBytes += int64(len(key) + len(value))
	if s.listedBytes >= min(max(leastListed, s.size), mostListed) {
		s.catchUp()
	}
	return true
}

// catchUp empties the list.
func (s *state) catchUp() {
	if len(s.listed) > 0 {
		s.putListed()
	}
}

func (s *state) putListed() {
	listed := s.listed
	seen := make([]int32, 2<<bits.Len(uint(len(listed)))) // places in listed, counted from 1
	mask := uint64(len(seen) - 1)
	isLast := func(i int) bool {
		p := &listed[i]
		at := p.hash & mask
		for ; seen[at] != 0; at = (at + 1) & mask {
			if later := &listed[seen[at]-1]; later.hash == p.hash && later.key == p.key {
				return false
			}
		}
		seen[at] = int32(i + 1)
		return true
	}
	for i := len(listed) - 1; i >= 0; i-- {
		ahead := &listed[max(0, i-dataLag)]
		prefetch(addressOf(ahead.key), 0, addressOf(ahead.value), 0)
		if p := &listed[i]; isLast(i) {
			s.enqueue(p.hash, p.key, p.value)
		}
	}
	clear(listed)
	s.listed = listed[:0]
	s.listedBytes = 0
}

func addressOf(text string) uintptr { return uintptr(unsafe.Pointer(unsafe.StringData(text))) }
