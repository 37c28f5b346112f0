package data

import "instep/runtime/digest"

// A sequence is an array, which is quickest, for as long as it is not copied again and again. A long one that is
// overwritten or cut while another holder keeps its old value becomes a rope: a Map from indices to items, which
// shares all but a path with that old value. Once it has been edited alone for long enough, it is an array again.

// longSeq is the length from which a copy costs more than the edits of a rope.
const longSeq = 512

const outsideSeq = "an index is outside the domain"

// rope holds a sequence's item i under the key i+dropped.
type rope[T any] struct {
	items   Map[int64, T, Natural[int64]]
	dropped int64
	calm    int64 // edits since it was last shared
}

// isRope reports whether the items are in s.buf.rope.
func (s Seq[T]) isRope() bool { return s.items == nil && s.buf != nil }

func (r *rope[T]) seq() Seq[T] { return Seq[T]{buf: &buffer[T]{rope: r}} }

func (r *rope[T]) key(i int64) int64 {
	if i < 1 || i > r.items.size {
		panic(Failure(outsideSeq))
	}
	return i + r.dropped
}

// ropeRef is Ref for a sequence that has no array.
func (b *buffer[T]) ropeRef(i int64) *T {
	if b == nil {
		panic(Failure(outsideSeq))
	}
	return b.rope.items.find(b.rope.key(i))
}

func (b *buffer[T]) ropeItems() []T { return b.rope.slice(1, b.rope.items.size) }

// slice copies the items from..to.
func (r *rope[T]) slice(from, to int64) []T {
	items := make([]T, 0, to-from+1)
	if from == 1 && to == r.items.size {
		// A checkpoint comes this way, on another thread, and a search would write to the root.
		for _, item := range r.items.All() {
			items = append(items, item)
		}
		return items
	}
	for i := from; i <= to; i++ {
		items = append(items, *r.items.find(r.key(i)))
	}
	return items
}

// copiesTooOften reports whether s, which has to be copied to be edited, came from such a copy itself.
func (s *Seq[T]) copiesTooOften() bool {
	return len(s.items) >= longSeq && s.buf != nil && s.buf.shared && s.buf.copied
}

func (s *Seq[T]) becomeRope() {
	var r rope[T]
	for i, item := range s.items {
		r.items.Put(int64(i+1), item)
	}
	*s = r.seq()
}

// ownRope gives the rope of s, which the caller may edit. It gives nil if s is better off as an array, and makes it one.
func (s *Seq[T]) ownRope() *rope[T] {
	r := s.buf.rope
	switch {
	case r.calm > r.items.size, r.items.size < longSeq/2:
		*s = SeqOf(r.slice(1, r.items.size)...)
		return nil
	case s.buf.shared:
		*s = (&rope[T]{items: r.items.Share(), dropped: r.dropped}).seq()
	}
	s.buf.rope.calm++
	return s.buf.rope
}

func (r *rope[T]) extend() *T {
	place, _ := r.items.slot(r.dropped + r.items.size + 1)
	return place
}

// keepOfRope is Keep, in time for what it keeps or for what it drops, whichever is less.
func (s *Seq[T]) keepOfRope(from, to int64) {
	if from > to {
		*s = Seq[T]{}
		return
	}
	s.buf.rope.key(from)
	s.buf.rope.key(to)
	if 2*(to-from+1) <= s.Len() {
		*s = SeqOf(s.buf.rope.slice(from, to)...)
		return
	}
	r := s.ownRope()
	if r == nil {
		s.Keep(from, to)
		return
	}
	for r.items.size > to {
		r.items.Remove(r.dropped + r.items.size)
	}
	for range from - 1 {
		r.dropped++
		r.items.Remove(r.dropped)
	}
}

// subOfRope is Sub.
func (s Seq[T]) subOfRope(from, to int64) Seq[T] {
	if 2*(to-from+1) > s.Len() {
		s.Share()
	}
	s.keepOfRope(from, to)
	return s
}

// prefix is the sum of the digest's terms for the first items of a sequence in a shared array, which never change.
type prefix struct {
	room  int // the capacity of that sequence, which says where it starts
	count int
	sum   uint64
}

// Digest is the digest of s, given that of an item. A sequence that differs from the last one
// digested only at its end, or a rope that differs anywhere, takes time for the difference.
func (s Seq[T]) Digest(item func(T) uint64) uint64 {
	term := func(i int64, x T) uint64 { return digest.Entry(digest.Int(i), item(x)) }
	if s.isRope() && s.buf.rope.dropped == 0 {
		return digest.EmptyFunc + s.buf.rope.items.sum(term)
	}
	items := s.Items()
	known := new(prefix)
	if len(s.items) >= longSeq && s.buf != nil && s.buf.shared {
		known = &s.buf.digested
	}
	if known.room != cap(items) || known.count > 2*len(items) {
		*known = prefix{room: cap(items)}
	}
	for ; known.count > len(items); known.count-- {
		known.sum -= term(int64(known.count), items[:known.count][known.count-1])
	}
	for ; known.count < len(items); known.count++ {
		known.sum += term(int64(known.count+1), items[known.count])
	}
	return digest.EmptyFunc + known.sum
}
