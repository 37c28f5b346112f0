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

// OnFetch has f told of the memory that a Reader from NewStream allocates.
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
	if n <= len(r.data)-r.at {
		return true
	}
	if n > r.Left() {
		r.Fail()
		return false
	}
	window := make([]byte, min(max(n, streamWindow), r.Left()))
	if r.more.fetched != nil {
		r.more.fetched(len(window))
	}
	return r.fill(window)
}

// FetchInto has a stream's next bytes read into scratch, in place of new memory.
// The strings that are read from there are valid only until scratch is used again.
func (r *Reader) FetchInto(scratch []byte) {
	if r.more != nil && len(r.data)-r.at <= len(scratch) {
		r.fill(scratch[:min(len(scratch), r.Left())])
	}
}

// fill moves the unread bytes to a window, and reads the rest of that from the source.
func (r *Reader) fill(window []byte) bool {
	got, err := io.ReadFull(r.more.source, window[copy(window, r.data[r.at:]):])
	if err != nil {
		r.Fail()
		return false
	}
	r.more.left -= got
	r.data = unsafe.String(unsafe.SliceData(window), len(window))
	r.at = 0
	return true
}
