package verify

import "instep/internal/engine/disk/record"

// batch is what one node replays in one round. Its events are copied out of their blocks, where they
// lie among those of the host's other nodes, so that the replay reads its memory in order.
type batch struct {
	items  []item
	boots  []*record.Boot
	events []byte // those of each item in turn; they are written over in a later round
}

// item is a chunk of one node's events, or the start of a host's process.
type item struct {
	clock uint64
	order int64 // among the log's items
	end   int64 // the position of the end of its block
	size  int32 // of its events
	boot  int32 // for the start of a process, which has no events: its place in the batch's boots, from 1
}

// itemSize is about what a chunk takes in memory beside its events.
const itemSize = 64

// spareBytes is how much room a batch may keep beyond four times what it last held.
const spareBytes = 64 << 10

// reset empties the batch. It keeps its memory, unless that was made for a burst.
func (b *batch) reset() {
	if cap(b.events) > 4*len(b.events)+spareBytes {
		*b = batch{}
	}
	b.items = b.items[:0]
	b.boots = nil
	b.events = b.events[:0]
}

// backlog is the blocks of a log that have been read, and are in no round yet.
type backlog struct {
	blocks []block
	chunks []record.Chunk // those of each block in turn
	bytes  int            // that the blocks take in memory
	items  int64          // how many have been handed out
}

type block struct {
	boot   *record.Boot // if it is the header with which a process began
	clock  uint64
	end    record.Place
	size   int // in memory
	chunks int
}

// push adds the block that r has just read, with the chunks of the wanted slots.
func (q *backlog) push(r *record.Reader, wanted []bool) {
	b := block{clock: r.Clock, end: r.Place, size: int(r.Place.Position - r.Start)}
	if r.Kind == record.KindHeader {
		b.boot = r.Segment.Boot
	}
	for _, c := range r.Chunks {
		if wanted[c.Slot] {
			q.chunks = append(q.chunks, c)
			b.chunks++
			b.size += itemSize
		}
	}
	q.blocks = append(q.blocks, b)
	q.bytes += b.size
}

// take fills a batch for each slot with the blocks up to a clock. It gives the last of those, if there is one.
func (q *backlog) take(clock uint64, batches []batch) (last block, taken bool) {
	for slot := range batches {
		batches[slot].reset()
	}
	blocks := q.blocks
	chunks := q.chunks
	for ; len(blocks) > 0 && blocks[0].clock <= clock; blocks = blocks[1:] {
		last = blocks[0]
		taken = true
		q.bytes -= last.size
		it := item{clock: last.clock, end: last.end.Position}
		if last.boot != nil {
			q.items++
			it.order = q.items
			for slot := range batches {
				b := &batches[slot]
				b.boots = append(b.boots, last.boot)
				b.items = append(b.items, item{clock: it.clock, order: it.order, end: it.end, boot: int32(len(b.boots))})
			}
		}
		for _, c := range chunks[:last.chunks] {
			q.items++
			it.order = q.items
			it.size = int32(len(c.Events))
			b := &batches[c.Slot]
			b.items = append(b.items, it)
			b.events = append(b.events, c.Events...)
		}
		chunks = chunks[last.chunks:]
	}
	q.blocks = append(q.blocks[:0], blocks...)
	kept := copy(q.chunks, chunks)
	clear(q.chunks[kept:])
	q.chunks = q.chunks[:kept]
	return last, taken
}

func (q *backlog) isEmpty() bool { return len(q.blocks) == 0 }
