package verify

import "instep/internal/engine/disk/record"

// batch is what one node replays in one round. Its events are copied out of their blocks, where they
// lie among those of the host's other nodes, so that the replay reads its memory in order.
type batch struct {
	items  []item
	boots  []*record.Segment // with which processes began
	events []byte            // those of each item in turn; they are written over in a later round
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
	wanted []bool // by slot
	blocks []block
	chunks []record.Chunk // those of each block in turn
	bytes  int            // that the blocks take in memory
	items  int64          // how many have been handed out
}

type block struct {
	boot   *record.Segment // if it is the header with which a process began
	end    place
	size   int // in memory
	chunks int
}

// newBacklog makes one that keeps the chunks of some of a host's slots.
func newBacklog(nodes int, slots []int) backlog {
	q := backlog{wanted: make([]bool, nodes)}
	for _, slot := range slots {
		q.wanted[slot] = true
	}
	return q
}

// push adds the block that r has just read.
func (q *backlog) push(r *record.Reader) {
	b := block{end: placeOf(r), size: int(r.Place.Position - r.Start)}
	if r.Kind == record.KindHeader && r.Segment.Boot != nil {
		b.boot = r.Segment
	}
	for _, c := range r.Chunks {
		if q.wanted[c.Slot] {
			q.chunks = append(q.chunks, c)
			b.chunks++
			b.size += itemSize
		}
	}
	q.blocks = append(q.blocks, b)
	q.bytes += b.size
}

// take fills a batch for each slot with the blocks up to a clock. It gives the end of the last of those on each branch.
func (q *backlog) take(clock uint64, batches []batch) (ends []place) {
	for slot := range batches {
		batches[slot].reset()
	}
	blocks := q.blocks
	chunks := q.chunks
	for ; len(blocks) > 0 && blocks[0].end.Clock <= clock; blocks = blocks[1:] {
		next := &blocks[0]
		if len(blocks) == 1 || blocks[1].end.Clock > clock || blocks[1].end.Branch != next.end.Branch {
			ends = append(ends, next.end)
		}
		q.bytes -= next.size
		it := item{clock: next.end.Clock, end: next.end.Position}
		if next.boot != nil {
			q.items++
			for slot := range batches {
				b := &batches[slot]
				b.boots = append(b.boots, next.boot)
				b.items = append(b.items, item{clock: it.clock, order: q.items, end: it.end, boot: int32(len(b.boots))})
			}
		}
		for _, c := range chunks[:next.chunks] {
			q.items++
			it.order = q.items
			it.size = int32(len(c.Events))
			b := &batches[c.Slot]
			b.items = append(b.items, it)
			b.events = append(b.events, c.Events...)
		}
		chunks = chunks[next.chunks:]
	}
	q.blocks = append(q.blocks[:0], blocks...)
	kept := copy(q.chunks, chunks)
	clear(q.chunks[kept:])
	q.chunks = q.chunks[:kept]
	return ends
}

func (q *backlog) isEmpty() bool { return len(q.blocks) == 0 }

// end is that of the last block.
func (q *backlog) end() place { return q.blocks[len(q.blocks)-1].end }
