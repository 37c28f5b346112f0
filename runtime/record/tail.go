package record

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"slices"
)

// The tail is the blocks that no flush has yet put in their segment. It is in two buffers, which are
// files beside the witness, so it outlives a process but not the machine's boot. Blocks go to one
// buffer while the other is flushed. A buffer begins with an index of TailHead bytes:
//
//	position | offset | position | offset | zeros
//
// Each pair, of 8 bytes a number, says that a run of blocks from that position of the log begins at that
// offset of the buffer. Position 0 marks an unused pair. A buffer has a second run if a segment
// began while it was being filled. Segments' headers are never in the tail.
//
// Nothing marks the end of a run, and the index has no checksum: a block is valid only
// in its own place in its own log, so a reader takes exactly the blocks that continue its log.
const (
	TailHead = 4096
	TailRuns = 2

	runSize = 16
)

// TailFiles are the names under which a data folder's fs.FS gives the buffers, and the suffixes that make
// their paths from the witness's.
var TailFiles = [2]string{".tail0", ".tail1"}

// DirFS gives a data folder together with its tail.
func DirFS(folder, witness string) fs.FS { return dirFS{os.DirFS(folder), witness} }

type dirFS struct {
	folder  fs.FS
	witness string
}

func (d dirFS) Open(name string) (fs.File, error) {
	if slices.Contains(TailFiles[:], name) {
		return os.Open(d.witness + name)
	}
	return d.folder.Open(name)
}

// IndexRun enters a run in a buffer's index.
func IndexRun(buffer []byte, run int, position int64, offset int) {
	binary.LittleEndian.PutUint64(buffer[run*runSize+8:], uint64(offset))
	binary.LittleEndian.PutUint64(buffer[run*runSize:], uint64(position))
}

// ClearIndex empties a buffer, as far as readers can tell.
func ClearIndex(buffer []byte) { clear(buffer[:TailRuns*runSize]) }

// tailBlock reads the block at Place from the tail, if that has it. A block leaves
// the tail only once it is in its segment, so a caller that then tries the segment misses none.
func (r *Reader) tailBlock() bool {
	for _, name := range TailFiles {
		f, size, err := openFile(r.dir, name)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			r.err = err
			return false
		}
		found := r.bufferedBlock(name, f, size)
		closeFile(f)
		if found || r.err != nil {
			return found
		}
	}
	return false
}

func (r *Reader) bufferedBlock(name string, f *file, size int64) bool {
	read := func(from, length int64) []byte {
		data, err := f.readRange(from, min(from+length, size))
		r.err = errors.Join(r.err, err)
		return data
	}
	for index := read(0, TailRuns*runSize); len(index) >= runSize; index = index[runSize:] {
		position := int64(binary.LittleEndian.Uint64(index))
		offset := int64(binary.LittleEndian.Uint64(index[8:]))
		if position <= 0 || position > r.Place.Position || offset < 0 || offset > size {
			continue
		}
		offset += r.Place.Position - position
		length := int64(blockSize(frozen(read(offset, frameSize))))
		if length == 0 || offset+length > size {
			continue
		}
		r.window = frozen(read(offset, max(length, idleWindow)))
		r.buffer = name
		r.shift = offset - r.Place.Position
		if r.err == nil && r.block() {
			return true
		}
		r.window = ""
	}
	return false
}
