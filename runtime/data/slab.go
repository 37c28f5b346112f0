package data

import (
	"unsafe"

	"instep/runtime/wire"
)

const (
	// slabItems is how many items a Slab allocates at once.
	slabItems = 256
	// slabInput is how many bytes of input may share one of those arrays. Items point into their
	// input, so a single live item keeps the inputs of all the others in its array.
	slabInput = 64 << 10
)

// Slab carves the sequences of decoded values out of larger allocations.
type Slab[T any] struct {
	free   []T
	input  uintptr // where the last input began; only compared
	pinned int     // the size of the inputs that the present array has served
}

// Read reads a count from r, and gives that many zero items.
func (s *Slab[T]) Read(r *wire.Reader) []T {
	n := r.Count()
	switch {
	case n == 0:
		return nil
	case n > slabItems/4:
		return make([]T, n)
	}
	size := len(r.Window())
	if input := uintptr(unsafe.Pointer(unsafe.StringData(r.Window()))); input != s.input {
		s.input = input
		s.pinned += size
		if s.pinned > slabInput {
			s.free = nil
		}
	}
	if n > len(s.free) {
		s.free = make([]T, slabItems)
		s.pinned = size
	}
	items := s.free[:n:n]
	s.free = s.free[n:]
	return items
}

// Scratch is a Slab for sequences that do not outlive the step that decodes them.
type Scratch[T any] struct {
	items []T
	used  int
	spare *[]T // holds its own items, while it uses those of a spare
}

// ownItems is the longest sequence that is not worth taking a spare for.
const ownItems = 16

// Reset lets the memory be used again, and lets go of the input that its items point into.
func (s *Scratch[T]) Reset() {
	if s.used > 0 {
		s.release()
	}
}

func (s *Scratch[T]) release() {
	clear(s.items[:s.used])
	s.used = 0
	if s.spare != nil {
		s.items, *s.spare = *s.spare, s.items
		giveBack(s.spare)
		s.spare = nil
	}
}

// Read reads a count from r, and gives that many zero items.
func (s *Scratch[T]) Read(r *wire.Reader) []T { return s.Make(r.Count()) }

// Make gives n zero items.
func (s *Scratch[T]) Make(n int) []T {
	if s.used == 0 && n > ownItems {
		s.spare = takeSpare[[]T]()
		s.items, *s.spare = *s.spare, s.items
	}
	s.used += n
	if s.used > len(s.items) {
		s.items = make([]T, s.used+s.used/2)
	}
	return s.items[s.used-n : s.used : s.used]
}
