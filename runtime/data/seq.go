package data

import "slices"

// Seq is a sequence. Append and Tail take constant time, and a Seq that is used
// as a queue allocates nothing once it has reached its size.
type Seq[T any] struct {
	items []T        // nil in a rope
	buf   *buffer[T] // nil if the items must never be written
}

// buffer is the array behind one or more sequences.
type buffer[T any] struct {
	array []T
	// spare counts the slots at the end that no sequence has used. One that ends
	// just before them may take the next, even if the buffer is shared.
	spare  int
	shared bool
	copied bool // it was made to edit a shared sequence, and not for room

	digested prefix
	rope     *rope[T]
}

// SeqOf makes a sequence of items, which the caller gives up.
func SeqOf[T any](items ...T) Seq[T] { return Seq[T]{items: items} }

// Share lets the result be kept while s is edited.
func (s Seq[T]) Share() Seq[T] {
	if s.buf != nil {
		s.buf.shared = true
	}
	return s
}

// Len is the number of items.
func (s Seq[T]) Len() int64 {
	if s.items == nil && s.buf != nil {
		return s.buf.rope.end - s.buf.rope.first
	}
	return int64(len(s.items))
}

// Items gives the items, for reading.
func (s Seq[T]) Items() []T {
	if s.items == nil && s.buf != nil {
		return s.buf.ropeItems()
	}
	return s.items
}

// At is s[i].
func (s Seq[T]) At(i int64) T {
	if s.items == nil {
		return *s.buf.ropeRef(i)
	}
	return s.items[i-1]
}

// Ref gives the place of s[i], for reading.
func (s Seq[T]) Ref(i int64) *T {
	if s.items == nil {
		return s.buf.ropeRef(i)
	}
	return &s.items[i-1]
}

// Sub is SubSeq(s, from, to). It borrows from s.
func (s Seq[T]) Sub(from, to int64) Seq[T] {
	if from > to {
		return Seq[T]{}
	}
	if s.isRope() {
		return s.subOfRope(from, to)
	}
	_ = s.items[to-1]
	return Seq[T]{s.items[from-1 : to], s.buf}
}

// Tail is Tail(s). It borrows from s.
func (s Seq[T]) Tail() Seq[T] {
	if s.isRope() {
		return s.subOfRope(2, s.Len())
	}
	return Seq[T]{s.items[1:], s.buf}
}

func (s *Seq[T]) owned() bool { return s.buf != nil && !s.buf.shared }

// reserve makes room for n more items. If they go into a rope instead, it gives that.
func (s *Seq[T]) reserve(n int) *rope[T] {
	if room := cap(s.items) - len(s.items); s.buf == nil || room < n || room != s.buf.spare {
		if r := s.own(n, room >= n); r != nil {
			return r
		}
	}
	s.buf.spare -= n
	return nil
}

// own makes s writable, with room for n more items, and gives its rope if it then is one. It is forced if sharing is the only reason.
func (s *Seq[T]) own(n int, forced bool) *rope[T] {
	if forced && s.copiesTooOften() {
		s.becomeRope()
	}
	if s.isRope() {
		if r := s.ownRope(); r != nil {
			return r
		}
	}
	s.move(n)
	s.buf.copied = forced
	return nil
}

// move puts the items at the start of an array that is ours, with room for n more.
func (s *Seq[T]) move(n int) {
	need := len(s.items) + n
	if s.owned() && 2*need <= len(s.buf.array) && len(s.buf.array) <= 16*need+1024 {
		old := s.items
		s.items = s.buf.array[:copy(s.buf.array, old)]
		clear(old[max(0, len(old)-(len(s.buf.array)-cap(old))):])
	} else {
		size := 2 * need
		if s.owned() && cap(s.items) < len(s.buf.array) {
			size += need // or a queue would need a new array whenever it is a little longer
		}
		s.buf = &buffer[T]{array: make([]T, size)}
		s.items = s.buf.array[:copy(s.buf.array, s.items)]
	}
	s.buf.spare = cap(s.items) - len(s.items)
}

// Append is s := Append(s, v).
func (s *Seq[T]) Append(v T) { *s.Extend() = v }

// Extend adds an item, and gives its place, which the caller must fill.
func (s *Seq[T]) Extend() *T {
	if room := cap(s.items) - len(s.items); s.buf != nil && room > 0 && room == s.buf.spare {
		s.buf.spare--
	} else if r := s.reserve(1); r != nil {
		return r.extend()
	}
	last := len(s.items)
	s.items = s.items[:last+1]
	return &s.items[last]
}

// Concat is s := s \o t.
func (s *Seq[T]) Concat(t Seq[T]) {
	more := t.Items()
	if len(more) == 0 {
		return
	}
	if t.buf == s.buf {
		t.Share()
	}
	if r := s.reserve(len(more)); r != nil {
		for _, item := range more {
			*r.extend() = item
		}
		return
	}
	s.items = append(s.items, more...)
}

// Pop is s := Tail(s).
func (s *Seq[T]) Pop() {
	if len(s.items) > 1 && s.owned() {
		var zero T
		s.items[0] = zero
		s.items = s.items[1:]
		return
	}
	_ = s.Ref(1)
	s.Keep(2, s.Len())
}

// Keep is s := SubSeq(s, from, to).
func (s *Seq[T]) Keep(from, to int64) {
	if s.isRope() {
		s.keepOfRope(from, to)
		return
	}
	kept := s.Sub(from, to)
	switch {
	case !s.owned():
		*s = kept
		s.shedFront()
		return
	case from > to:
		clear(s.items)
		s.items = s.buf.array[:0]
	default:
		clear(s.items[:from-1])
		clear(s.items[to:])
		s.items = kept.items
	}
	s.buf.spare = cap(s.items) - len(s.items)
}

// shedFront moves a shared sequence to an array of its own, once enough of its front is gone to pay
// for that. Until then the shared array keeps the dropped items alive, whether or not anyone else has it.
func (s *Seq[T]) shedFront() {
	if s.buf == nil {
		return
	}
	if dropped := len(s.buf.array) - cap(s.items); dropped > 0 && dropped >= len(s.items)/8 {
		s.move(0)
	}
}

// Clear is s := <<>>. A sequence that has been filled and given away is likely to be filled as far again.
func (s *Seq[T]) Clear() {
	if s.buf != nil && s.buf.shared && len(s.items) > smallSeq {
		room := len(s.items) + len(s.items)/8
		s.buf = &buffer[T]{array: make([]T, room), spare: room}
		s.items = s.buf.array[:0]
		return
	}
	s.Keep(1, 0)
}

// smallSeq is a length that a sequence reaches in few allocations.
const smallSeq = 6

// Edit gives the place of s[i], for writing.
func (s *Seq[T]) Edit(i int64) *T {
	if !s.owned() || s.isRope() {
		if r := s.own(0, true); r != nil {
			return r.edit(r.place(i))
		}
	}
	return &s.items[i-1]
}

// Sorted is SortSeq(s, less).
func (s Seq[T]) Sorted(less func(a, b T) bool) Seq[T] {
	items := slices.Clone(s.Items())
	// Each item goes after those that it is not less than, whatever kind of relation less is.
	for i := 1; i < len(items); i++ {
		for j := i; j > 0 && less(items[j], items[j-1]); j-- {
			items[j], items[j-1] = items[j-1], items[j]
		}
	}
	return SeqOf(items...)
}

// Log is a sequence that can drop its front. It holds the indices Base()+1..Last().
type Log[T any] struct {
	base  int64
	items Seq[T]
}

// LogOf makes a log whose first item has the index base+1.
func LogOf[T any](base int64, items Seq[T]) Log[T] { return Log[T]{base, items} }

// Share lets the result be kept while l is edited.
func (l Log[T]) Share() Log[T] { return Log[T]{l.base, l.items.Share()} }

// Base is the last index that was dropped.
func (l Log[T]) Base() int64 { return l.base }

// Last is the highest index.
func (l *Log[T]) Last() int64 { return Add(l.base, l.items.Len()) }

// Seq borrows the items.
func (l Log[T]) Seq() Seq[T] { return l.items }

// At is LogAt(l, i).
func (l *Log[T]) At(i int64) T { return l.items.At(Sub(i, l.base)) }

// Ref gives the place of LogAt(l, i), for reading.
func (l *Log[T]) Ref(i int64) *T { return l.items.Ref(Sub(i, l.base)) }

// Slice is LogSlice(l, from, to). It borrows from l.
func (l Log[T]) Slice(from, to int64) Seq[T] { return l.items.Sub(Sub(from, l.base), Sub(to, l.base)) }

// Append is l := LogAppend(l, v).
func (l *Log[T]) Append(v T) { l.items.Append(v) }

// Extend adds an item, and gives its place, which the caller must fill.
func (l *Log[T]) Extend() *T { return l.items.Extend() }

// Concat is l := LogConcat(l, s).
func (l *Log[T]) Concat(s Seq[T]) { l.items.Concat(s) }

// Truncate keeps the indices up to i.
func (l *Log[T]) Truncate(i int64) { l.items.Keep(1, Sub(i, l.base)) }

// Drop keeps the indices after i.
func (l *Log[T]) Drop(i int64) {
	l.items.Keep(Add(Sub(i, l.base), 1), l.items.Len())
	l.base = i
}
