package data

import (
	"math"
	"sync/atomic"
	"unsafe"

	"instep/runtime/digest"
	"instep/runtime/wire"
)

// A long sequence of strings that has been decoded stays flat: it is a view of its encoding, with the place and the
// digest of each item. So each string is hashed once, sending or storing the sequence is one copy, and the collector
// has no pointers to follow. To a Seq it is a rope without a trie, and any edit makes an array of it.

// minFlat is the fewest items that are worth allocations of their own.
const minFlat = 8

// flat is a sequence of strings as it was encoded.
type flat struct {
	encoding string // which begins with the count
	texts    []flatText
	digest   uint64
	array    atomic.Pointer[[]string] // made when first needed, on any thread
}

// flatText is one item of a flat sequence.
type flatText struct {
	from, to uint32
	memo     digest.Memo
}

// IsLong reports whether the sequence that r has next is worth reading with ReadFlat. r must not be a stream.
func IsLong(r *wire.Reader) bool {
	rest := r.Rest()
	return rest != "" && rest[0] >= minFlat && len(rest) <= math.MaxUint32
}

// ReadFlat reads a sequence of strings, which holds on to the input.
func ReadFlat(r *wire.Reader) Seq[string] {
	all := new(struct {
		buffer buffer[string]
		rope   rope[string]
		flat   flat
	})
	if !all.flat.scan(r.Rest()) {
		items := make([]string, r.Count())
		r.Texts(items, false)
		return SeqOf(items...)
	}
	r.Take(len(all.flat.encoding))
	all.rope.end = int64(len(all.flat.texts))
	all.rope.flat = &all.flat
	all.buffer.shared = true
	all.buffer.rope = &all.rope
	return Seq[string]{buf: &all.buffer}
}

// scan makes f the sequence at the start of input. It reports false unless that is well formed and in its one encoding.
func (f *flat) scan(input string) bool {
	count, end, ok := countAt(input, 0)
	texts := make([]flatText, count)
	sum := digest.EmptyFunc
	for i := range texts {
		size, from := 0, end+1
		if end < len(input) && input[end] < 0x80 {
			size = int(input[end])
		} else if size, from, ok = countAt(input, end); !ok {
			return false
		}
		if end = from + size; end > len(input) {
			return false
		}
		memo := digest.MemoOf(input[from:end])
		texts[i] = flatText{uint32(from), uint32(end), memo}
		sum += digest.Entry(digest.Int(int64(i+1)), uint64(memo))
	}
	f.encoding = input[:end]
	f.texts = texts
	f.digest = sum
	return ok
}

// countAt reads a count that is neither zero nor padded, and gives the offset after it.
func countAt(input string, at int) (count, end int, ok bool) {
	r := wire.NewReader(input[at:])
	count = r.Count()
	end = at + r.Offset()
	if r.Bad() || input[end-1] == 0 {
		return 0, 0, false
	}
	return count, end, true
}

// AppendTexts appends the encoding of s.
func AppendTexts(b []byte, s Seq[string]) []byte {
	if s.isRope() && s.buf.rope.flat != nil {
		return append(b, s.buf.rope.flat.encoding...)
	}
	b = wire.AppendUint(b, uint64(s.Len()))
	for _, text := range s.Items() {
		b = wire.AppendString(b, text)
	}
	return b
}

// MemoAt is the memo of s[i], which exists.
func MemoAt(s Seq[string], i int64) digest.Memo {
	if !s.isRope() || s.buf.rope.flat == nil {
		return 0
	}
	return s.buf.rope.flat.texts[i-1].memo
}

// at is the item at an index, counted from 0.
func (f *flat) at(i int64) string {
	t := &f.texts[i]
	return f.encoding[t.from:t.to]
}

// items gives the items in an array, for reading.
func (f *flat) items() []string {
	if made := f.array.Load(); made != nil {
		return *made
	}
	items := make([]string, len(f.texts))
	for i := range items {
		items[i] = f.at(int64(i))
	}
	f.array.Store(&items)
	return items
}

// flatItems is items for a rope that is flat, whose T is therefore string.
func (r *rope[T]) flatItems() []T {
	items := r.flat.items()
	return *(*[]T)(unsafe.Pointer(&items))
}

// TextAt is s[i].
func TextAt(s Seq[string], i int64) string { return textOr(s, i, ropeText) }

// textOr takes its slow path as a parameter, since Go then still inlines it.
func textOr(s Seq[string], i int64, slow func(*buffer[string], int64) string) string {
	if s.items == nil {
		return slow(s.buf, i)
	}
	return s.items[i-1]
}

func ropeText(b *buffer[string], i int64) string {
	if b == nil || b.rope.flat == nil {
		return *b.ropeRef(i)
	}
	return b.rope.flat.at(i - 1)
}
