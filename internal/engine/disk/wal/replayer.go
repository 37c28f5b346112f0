package wal

import (
	"cmp"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/tune"
)

// roundBytes is about how much of the log is replayed while the next part is read. See journal/fast-restart.md.
const roundBytes = 2 << 20

// replayer runs chunks again in rounds. Within a round the nodes run side by side, each in the order of the log.
// What recovery decides about the log never depends on a node's state, so its reader can be a round ahead.
type replayer struct {
	target           Nodes
	filling, running round
	job              sync.WaitGroup
	err              error // of the last round
}

// round is a stretch of the log, sorted by node.
type round struct {
	events []byte
	chunks [][]queuedChunk // by slot
}

// queuedChunk is a range of a round's events, and where the log has it.
type queuedChunk struct {
	from, to int
	segment  int
	offset   int64
}

func newReplayer(target Nodes, slots int) *replayer {
	return &replayer{
		target:  target,
		filling: round{chunks: make([][]queuedChunk, slots)},
		running: round{chunks: make([][]queuedChunk, slots)},
	}
}

// add queues a copy of a chunk that is at an offset of a segment. The error is that of an earlier chunk.
func (p *replayer) add(c record.Chunk, segment int, offset int64) error {
	next := &p.filling
	from := len(next.events)
	next.events = append(next.events, c.Events...)
	next.chunks[c.Slot] = append(next.chunks[c.Slot], queuedChunk{from, len(next.events), segment, offset})
	if len(next.events) < roundBytes {
		return nil
	}
	return p.startRound()
}

// startRound waits for the last round, and starts the next unless that one failed.
func (p *replayer) startRound() error {
	if err := p.wait(); err != nil {
		return err
	}
	tune.Brake(len(p.filling.events))
	p.filling, p.running = p.running, p.filling
	p.filling.events = p.filling.events[:0]
	p.job.Go(func() {
		var jobs errgroup.Group
		jobs.SetLimit(runtime.GOMAXPROCS(0))
		for slot, chunks := range p.running.chunks {
			if len(chunks) > 0 {
				jobs.Go(func() error { return p.run(slot, chunks) })
			}
			p.running.chunks[slot] = chunks[:0]
		}
		p.err = jobs.Wait()
	})
	return nil
}

func (p *replayer) run(slot int, chunks []queuedChunk) error {
	for _, c := range chunks {
		// A node may keep parts of its events, so each chunk gets memory of its own.
		if err := p.target.Replay(slot, string(p.running.events[c.from:c.to])); err != nil {
			return fmt.Errorf("%s, offset %d: %w", record.SegmentName(c.segment), c.offset, err)
		}
	}
	return nil
}

func (p *replayer) wait() error {
	p.job.Wait()
	return p.err
}

// finish replays what is queued, and waits for it.
func (p *replayer) finish() error { return cmp.Or(p.startRound(), p.wait()) }
