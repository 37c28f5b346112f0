package record

import (
	"encoding/binary"

	"instep/runtime/wire"
)

// A copy of a log has the log's own headers. In place of the other blocks it has excerpts, which hold the chunks
// of some slots only, and say which block they stand for. So a Reader gives the same places and clocks for both.
// An excerpt has the frame of a block, whose sum is seeded by the place before it, and this body:
//
//	Uint bytes of log left out before the block, Uint the block's size, Word its sum, its kind,
//	Word its clock, Uint unflushed, then for each chunk: Uint slot, String events
//
// A block without a wanted chunk has an excerpt only where the copy must reach its end, as before a header.

// Excerpter turns a log's blocks into excerpts.
type Excerpter struct {
	// Wanted says, by slot, whose chunks are kept.
	Wanted []bool
	// At is the end of the last block that was given to it.
	At Cursor

	written Place // the end of the last excerpt or header
	omitted Block // the last block, without its chunks, if that came after
}

// NewExcerpter makes an Excerpter for the blocks after a place.
func NewExcerpter(wanted []bool, at Cursor) Excerpter {
	return Excerpter{Wanted: wanted, At: at, written: at.Place}
}

// AppendRaw appends the blocks that begin a segment, which end at a place.
func (e *Excerpter) AppendRaw(b []byte, blocks string, end Cursor) []byte {
	b = append(e.CatchUp(b), blocks...)
	e.At = end
	e.written = end.Place
	return b
}

// Append appends a block's excerpt, unless the block has nothing of interest.
func (e *Excerpter) Append(b []byte, block *Block) []byte {
	e.At.Place = block.Place
	e.At.Clock = block.Clock
	for _, c := range block.Chunks {
		if e.Wanted[c.Slot] {
			return e.append(b, block)
		}
	}
	if block.Kind == KindStop {
		return e.append(b, block)
	}
	e.omitted = *block
	e.omitted.Chunks = nil
	return b
}

// CatchUp appends what makes the copy end where the log does.
func (e *Excerpter) CatchUp(b []byte) []byte {
	if e.written == e.At.Place {
		return b
	}
	return e.append(b, &e.omitted)
}

func (e *Excerpter) append(b []byte, block *Block) []byte {
	start := len(b)
	b = BeginFrame(b, KindExcerpt)
	b = wire.AppendUint(b, uint64(block.Start-e.written.Position))
	b = wire.AppendUint(b, uint64(block.Place.Position-block.Start))
	b = append(wire.AppendWord(b, block.Place.Sum), byte(block.Kind))
	b = wire.AppendWord(b, block.Clock)
	b = wire.AppendUint(b, uint64(block.Start-min(block.Flushed, block.Start)))
	for _, c := range block.Chunks {
		if e.Wanted[c.Slot] {
			b = wire.AppendString(wire.AppendUint(b, uint64(c.Slot)), c.Events)
		}
	}
	seal(b[start:], excerptSeed(e.written))
	e.written = block.Place
	return b
}

func excerptSeed(after Place) uint64 { return after.Sum + uint64(after.Position) }

// OpenExcerpt makes the block the one that an excerpt stands for. It reports whether the excerpt is whole and follows
// the block's old place, in a log of so many slots. The chunks are parts of data.
func (b *Block) OpenExcerpt(data []byte, slots int) bool { return b.openExcerpt(frozen(data), slots) }

func (b *Block) openExcerpt(data string, slots int) bool {
	body, whole := openBlock(data, excerptSeed(b.Place))
	if !whole {
		return false
	}
	in := wire.NewReader(body[1:])
	omitted := in.Uint()
	size := in.Uint()
	next := Block{Start: b.Place.Position + int64(omitted), Chunks: b.Chunks[:0]}
	next.Place = Place{next.Start + int64(size), wire.ReadWord(&in)}
	next.Kind = Kind(in.Byte())
	next.Clock = wire.ReadWord(&in)
	next.Flushed = max(b.Flushed, next.Start-int64(min(in.Uint(), uint64(next.Start))))
	for in.Rest() != "" && !in.Bad() {
		slot := in.Uint()
		if slot >= uint64(slots) {
			return false
		}
		next.Chunks = append(next.Chunks, Chunk{Slot: int(slot), Events: in.Text()})
	}
	isPlausible := omitted < maxPosition && size < maxPosition && next.Start < maxPosition && size > 0
	if in.Bad() || !isPlausible || next.Kind != KindEvents && next.Kind != KindStop {
		return false
	}
	*b = next
	return true
}

// Frame is what the first bytes of a block say of it.
type Frame struct {
	Size int // of the whole block
	Sum  uint64
	Kind Kind
}

// FrameSize is how many of a block's bytes ReadFrame needs. The block's body follows them.
const FrameSize = frameSize + 1

// ReadFrame reads the start of a block, and reports whether it is one. It does not check the sum.
func ReadFrame(data []byte) (Frame, bool) {
	size := blockSize(frozen(data))
	if size == 0 || len(data) < FrameSize {
		return Frame{}, false
	}
	return Frame{size, storedSum(frozen(data)), Kind(data[frameSize])}, true
}

// BeginFrame appends the start of a block.
func BeginFrame(b []byte, kind Kind) []byte {
	return append(append(b, make([]byte, frameSize)...), byte(kind))
}

// EndFrame fills in the length of a block that is never stored, and so has no sum.
func EndFrame(block []byte) {
	binary.LittleEndian.PutUint32(block, uint32(len(block)-frameSize))
	block[frameSize-1] = parity(block)
}
