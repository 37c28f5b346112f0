// Package wire writes and reads the primitives of which messages, recordings
// and checkpoints are made. Package schema says how values are built from them.
package wire

import (
	"encoding/binary"
	"strings"
)

// AppendUint appends u as a base-128 varint.
func AppendUint(b []byte, u uint64) []byte { return binary.AppendUvarint(b, u) }

// AppendInt appends i as a zigzag varint.
func AppendInt(b []byte, i int64) []byte { return binary.AppendUvarint(b, Zigzag(i)) }

// Zigzag is the Uint that stands for i.
func Zigzag(i int64) uint64 { return uint64(i<<1 ^ i>>63) }

// AppendBool appends one byte, 0 or 1.
func AppendBool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// append grows a large buffer by a quarter, so it would copy a list of strings over longString five times.
const longString = 64 << 10

// AppendString appends the length of s and then its bytes.
func AppendString(b []byte, s string) []byte {
	if len(s) > longString && len(s) >= cap(b)-len(b) {
		b = append(make([]byte, 0, 2*(len(b)+len(s))), b...)
	}
	return append(binary.AppendUvarint(b, uint64(len(s))), s...)
}

// Reader reads from immutable bytes, so the strings it returns are not copies.
// After malformed input every read gives zero, and Bad reports it.
type Reader struct {
	data string
	at   int
	bad  bool
	more *stream // nil if data is the whole input
}

// NewReader reads data from its start.
func NewReader(data string) Reader { return Reader{data: data} }

// Continue goes on to read other data from its start. It is not for a stream, and Bad stays as it is.
func (r *Reader) Continue(data string) {
	r.data = data
	r.at = 0
}

// Bad reports whether any read so far met malformed input.
func (r *Reader) Bad() bool { return r.bad }

// Fail marks the input as malformed and skips the rest of it.
func (r *Reader) Fail() {
	r.bad = true
	r.at = len(r.data)
	r.more = nil
}

// Offset is the number of bytes read. It means nothing for a stream.
func (r *Reader) Offset() int { return r.at }

// Rest is the input that has not been read.
func (r *Reader) Rest() string {
	if r.more != nil {
		r.fetch(r.Left())
	}
	return r.data[r.at:]
}

// Byte reads one byte.
func (r *Reader) Byte() byte { return r.byteOr((*Reader).fetchByte) }

// byteOr and uintOr take their slow paths as parameters, since Go then still inlines them.
func (r *Reader) byteOr(slow func(*Reader) byte) byte {
	if r.at >= len(r.data) {
		return slow(r)
	}
	r.at++
	return r.data[r.at-1]
}

func (r *Reader) fetchByte() byte {
	if !r.fetch(1) {
		return 0
	}
	r.at++
	return r.data[r.at-1]
}

// Bool reads what AppendBool wrote.
func (r *Reader) Bool() bool { return r.Byte() != 0 }

// Uint reads what AppendUint wrote.
func (r *Reader) Uint() uint64 { return r.uintOr((*Reader).longUint) }

func (r *Reader) uintOr(slow func(*Reader) uint64) uint64 {
	if uint(r.at) >= uint(len(r.data)) || r.data[r.at] >= 0x80 {
		return slow(r)
	}
	r.at++
	return uint64(r.data[r.at-1])
}

func (r *Reader) longUint() uint64 {
	var u uint64
	for at, shift := r.at, uint(0); uint(at) < uint(len(r.data)) && shift < 64; at, shift = at+1, shift+7 {
		c := r.data[at]
		u |= uint64(c&0x7f) << shift
		if c < 0x80 {
			r.at = at + 1
			return u
		}
	}
	if held := len(r.data) - r.at; held < binary.MaxVarintLen64 && r.fetch(held+1) {
		return r.longUint()
	}
	r.Fail()
	return 0
}

// Below reads a Uint that must be less than n, and gives 0 if it is not.
func (r *Reader) Below(n uint64) uint64 { return r.belowOr(n, (*Reader).longBelow) }

func (r *Reader) belowOr(n uint64, slow func(*Reader, uint64) uint64) uint64 {
	if r.at >= len(r.data) || uint64(r.data[r.at]) >= min(n, 0x80) {
		return slow(r, n)
	}
	r.at++
	return uint64(r.data[r.at-1])
}

func (r *Reader) longBelow(n uint64) uint64 {
	u := r.Uint()
	if u >= n {
		r.Fail()
		return 0
	}
	return u
}

// Int reads what AppendInt wrote.
func (r *Reader) Int() int64 {
	u := r.Uint()
	return int64(u>>1) ^ -int64(u&1)
}

// Count reads the size of a string or a collection. It is never more than the
// bytes that remain, so it is safe to allocate by.
func (r *Reader) Count() int {
	n := r.Uint()
	if n > uint64(r.Left()) {
		r.Fail()
		return 0
	}
	return int(n)
}

// SkipEmpty reads a string or a collection if it can tell at a glance that it is empty, and reports whether it did.
func (r *Reader) SkipEmpty() bool {
	if uint(r.at) < uint(len(r.data)) && r.data[r.at] == 0 {
		r.at++
		return true
	}
	return false
}

// Text reads what AppendString wrote.
func (r *Reader) Text() string { return r.TextOrCopy(false) }

// TextOrCopy is Text, or if asked a copy, which does not hold on to the input.
func (r *Reader) TextOrCopy(copied bool) string {
	if text, end := shortText(r.data, r.at); end > 0 && !copied {
		r.at = end
		return text
	}
	return r.longText(copied)
}

// Texts is TextOrCopy for each of some strings.
func (r *Reader) Texts(texts []string, copied bool) {
	for i := range texts {
		if text, end := shortText(r.data, r.at); end > 0 && !copied {
			r.at = end
			texts[i] = text
		} else {
			texts[i] = r.longText(copied)
		}
	}
}

// shortText gives the string at an offset, and its end, if it has 1 to 127 bytes and all are there. If not, end is 0.
func shortText(data string, at int) (text string, end int) {
	if uint(at) >= uint(len(data)) || data[at] >= 0x80 {
		return "", 0
	}
	start := uint(at) + 1
	if end := start + uint(data[at]); start < end && end <= uint(len(data)) {
		return data[start:end], int(end)
	}
	return "", 0
}

func (r *Reader) longText(copied bool) string {
	if copied {
		return strings.Clone(r.Text())
	}
	return r.Take(r.Count())
}

// SkipText passes what Text would read.
func (r *Reader) SkipText() {
	if _, end := shortText(r.data, r.at); end > 0 {
		r.at = end
		return
	}
	r.Skip(r.Count())
}

// Skip passes n bytes. It brings only a few of a stream's into memory at a time.
func (r *Reader) Skip(n int) {
	for ; n > 0 && !r.Bad(); n -= streamWindow {
		r.Take(min(n, streamWindow))
	}
}

// Take reads n bytes.
func (r *Reader) Take(n int) string {
	if n > len(r.data)-r.at && !r.fetch(n) {
		return ""
	}
	r.at += n
	return r.data[r.at-n : r.at]
}
