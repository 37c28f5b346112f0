package record

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"reflect"
	"slices"

	"github.com/zeebo/xxh3"

	"instep/runtime/wire"
)

const (
	windowSize = 512 << 10
	sectorSize = 512
)

// Chunk is events of one node. Its bytes stay valid, and keep up to 512 KiB of the log in memory.
type Chunk struct {
	Slot   int
	Events string
}

// Reader reads a log's blocks in order, and checks their sums. It can follow a
// log that is being written: call Next again after it has returned false.
type Reader struct {
	// The block that Next read last: its segment, kind, start, end, clock and chunks.
	// Chunks is overwritten by the next call.
	Segment *Segment
	Kind    Kind
	Start   int64
	Place   Place
	Clock   uint64
	Chunks  []Chunk

	dir    fs.FS
	first  *Segment
	file   file
	window string // the file's bytes from Place on
	idle   bool   // the last Next found nothing
	err    error
}

// Next reads a block, headers included. If it returns false, see Err and End.
func (r *Reader) Next() bool {
	if r.err != nil {
		return false
	}
	if r.Segment == nil {
		return r.enter(r.first)
	}
	if r.block() {
		r.idle = false
		return true
	}
	r.window, r.idle = "", true
	next, err := readSegment(r.dir, r.Segment.Number+1)
	if r.err = errors.Join(r.err, err); r.err != nil {
		return false
	}
	// The window may have been read before the writer got there.
	if r.block() {
		return true
	}
	r.window = ""
	if next == nil || next.Start != r.Place || !reflect.DeepEqual(next.Identity, r.Segment.Identity) {
		// A segment that has left the folder may have been written over.
		_, r.err = fs.Stat(r.dir, SegmentName(r.Segment.Number))
		return false
	}
	return r.enter(next)
}

// Err is the first error in reading a file.
func (r *Reader) Err() error { return r.err }

// Close closes the open file.
func (r *Reader) Close() {
	if r.file != nil {
		closeFile(r.file)
		r.file = nil
	}
}

// Offset is where Place is in its segment's file.
func (r *Reader) Offset() int64 { return r.Place.Position - r.Segment.Start.Position }

func (r *Reader) enter(s *Segment) bool {
	r.Close()
	if r.file, _, r.err = openFile(r.dir, SegmentName(s.Number)); r.err != nil {
		return false
	}
	r.Segment, r.Kind, r.Start, r.Place, r.Clock = s, KindHeader, s.Start.Position, s.Body, s.Clock
	r.Chunks, r.idle = r.Chunks[:0], false
	return true
}

// fill makes the window n bytes long, if the file has them.
func (r *Reader) fill(n int) bool {
	if len(r.window) >= n {
		return true
	}
	info, err := r.file.Stat()
	if r.err = err; err != nil || r.Offset()+int64(n) > info.Size() {
		return false
	}
	ahead := windowSize
	if r.idle {
		ahead = windowSize / 32
	}
	b := make([]byte, min(int64(max(n, ahead)), info.Size()-r.Offset()))
	got, err := r.file.ReadAt(b, r.Offset())
	if err != nil && err != io.EOF {
		r.err = err
	}
	r.window = frozen(b[:got])
	return got >= n
}

func (r *Reader) block() bool {
	if !r.fill(frameSize) {
		return false
	}
	length := binary.LittleEndian.Uint32([]byte(r.window[:4]))
	if length == 0 || length > maxBlock || r.window[frameSize-1] != parity(r.window) || !r.fill(frameSize+int(length)) {
		return false
	}
	body := r.window[frameSize : frameSize+length]
	sum := xxh3.HashStringSeed(body, r.Place.Sum)
	if sum != binary.LittleEndian.Uint64([]byte(r.window[4:12])) {
		return false
	}
	in := wire.NewReader(body)
	kind, clock := Kind(in.Byte()), r.Clock+in.Uint()
	r.Chunks = r.Chunks[:0]
	for in.Offset() < len(body) {
		slot := in.Uint()
		if slot >= uint64(len(r.Segment.Nodes)) {
			return false
		}
		r.Chunks = append(r.Chunks, Chunk{int(slot), in.Text()})
	}
	if in.Bad() || kind != KindEvents && kind != KindStop {
		return false
	}
	r.window = r.window[frameSize+length:]
	r.Kind, r.Clock, r.Start = kind, clock, r.Place.Position
	r.Place = Place{r.Start + frameSize + int64(length), sum}
	return true
}

// End says why Next returned false, when Err is nil and nothing is writing the log.
func (r *Reader) End() (End, error) {
	folder, err := List(r.dir)
	if err != nil {
		return "", err
	}
	name := SegmentName(r.Segment.Number)
	data, err := fs.ReadFile(r.dir, name)
	if err != nil {
		return "", err
	}
	end := tail(data, int(min(r.Offset(), int64(len(data)))))
	if r.Segment.Reused {
		end = Open // only a witness, a checkpoint or a later segment can show that there was more
	} else if end == Damaged {
		return Damaged, nil
	}
	for _, number := range folder.Numbers {
		if number <= r.Segment.Number {
			continue
		}
		later, err := r.later(folder, number)
		if err != nil || later == Damaged || later == Shortened {
			return later, err
		}
		if later == Holed {
			end = Holed
		}
	}
	switch {
	case int64(len(data)) < r.Segment.Size:
		return Shortened, nil
	case end == Open && r.Kind == KindStop:
		return Stopped, nil
	}
	return end, nil
}

// later judges a segment file that the log does not reach.
func (r *Reader) later(folder *Folder, number int) (End, error) {
	i := slices.IndexFunc(folder.Segments, func(s Segment) bool { return s.Number == number })
	if i < 0 {
		data, err := fs.ReadFile(r.dir, SegmentName(number))
		return tail(data[:headEnd(data)], 0), err
	}
	switch s := &folder.Segments[i]; {
	case !reflect.DeepEqual(s.Identity, r.Segment.Identity) || s.Start.Position <= r.Place.Position:
		return Damaged, nil
	case !slices.Contains(folder.Numbers, number-1):
		return Shortened, nil
	}
	return Holed, nil
}

// headEnd is where a segment's header would end. An old segment's bytes may follow.
func headEnd(data []byte) int {
	end := frameSize
	if len(data) >= end && data[end-1] == parity(data) {
		end += int(binary.LittleEndian.Uint32(data))
	}
	return min(end, len(data))
}

// tail judges the bytes of a file from at on, where no valid block starts. A write
// that a kill or a power cut interrupts leaves whole sectors blank, or the file short.
func tail(data []byte, at int) End {
	used := len(data)
	for used-sectorSize > at && blank(data[used-sectorSize:used]) {
		used -= sectorSize
	}
	for used > at && data[used-1] == 0 {
		used--
	}
	if used == at {
		return Open
	}
	claimed := at + frameSize
	if len(data) >= claimed && data[claimed-1] == parity(data[at:]) {
		claimed += int(binary.LittleEndian.Uint32(data[at:]))
	}
	for from := at; from < min(claimed, len(data)); from += sectorSize - from%sectorSize {
		if blank(data[from:min(from+sectorSize-from%sectorSize, len(data))]) {
			if from >= used {
				return Open
			}
			return Holed
		}
	}
	if claimed > len(data) {
		return Open
	}
	return Damaged
}

func blank(b []byte) bool {
	var zeros [sectorSize]byte
	return bytes.Equal(b, zeros[:len(b)])
}
