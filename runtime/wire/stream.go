package wire

import (
	"io"
	"unsafe"
)

// streamWindow is how many bytes of a stream are read at a time.
const streamWindow = 64 << 10

// stream is the part of a Reader's input that is not in memory yet.
type stream struct {
	source  io.Reader
	left    int
	fetched func(bytes int) // may be nil
}

// NewStream reads size bytes from source, and holds only a few of them at a time.
// An error of source counts as malformed input.
func NewStream(source io.Reader, size int) Reader {
	return Reader{more: &stream{source: source, left: size}}
}

// OnFetch has f told of each read from the source of a Reader that NewStream made.
func (r *Reader) OnFetch(f func(bytes int)) { r.more.fetched = f }

// Left is the number of bytes that have not been read.
func (r *Reader) Left() int {
	if r.more == nil {
		return len(r.data) - r.at
	}
	return len(r.data) - r.at + r.more.left
}

// fetch brings the next n bytes into memory. If the input has fewer, it is malformed.
// Each window is new memory, since strings of the last may still be in use.
func (r *Reader) fetch(n int) bool {
	held := r.data[r.at:]
	if n <= len(held) {
		return true
	} else if n > r.Left() {
		r.Fail()
		return false
	}
	window := make([]byte, min(max(n, streamWindow), r.Left()))
	copy(window, held)
	got, err := io.ReadFull(r.more.source, window[len(held):])
	if err != nil {
		r.Fail()
		return false
	}
	r.more.left -= got
	if r.more.fetched != nil {
		r.more.fetched(got)
	}
	r.data = unsafe.String(unsafe.SliceData(window), len(window))
	r.at = 0
	return true
}
