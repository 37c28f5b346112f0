package wal

import (
	"cmp"
	"fmt"
	"runtime"
	"strings"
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
	filling, running [][]placedChunk // by slot
	filled           int             // bytes
	round            sync.WaitGroup
	err              error // of the last round
}

// placedChunk is a node's events, with the place to blame for them.
type placedChunk struct {
	events  string
	segment int
	offset  int64
}

func newReplayer(target Nodes, slots int) *replayer {
	return &replayer{target: target, filling: make([][]placedChunk, slots), running: make([][]placedChunk, slots)}
}

// add queues a chunk that is at an offset of a segment. The error is that of an earlier chunk.
func (p *replayer) add(c record.Chunk, segment int, offset int64) error {
	tune.Brake(len(c.Events))
	// What a node keeps of its events must not keep the reader's whole window, with the other nodes' events in it.
	p.filling[c.Slot] = append(p.filling[c.Slot], placedChunk{strings.Clone(c.Events), segment, offset})
	p.filled += len(c.Events)
	if p.filled < roundBytes {
		return nil
	}
	return p.startRound()
}

// startRound waits for the last round, and starts the next unless that one failed.
func (p *replayer) startRound() error {
	if err := p.wait(); err != nil {
		return err
	}
	p.filling, p.running = p.running, p.filling
	p.filled = 0
	p.round.Go(func() {
		var jobs errgroup.Group
		jobs.SetLimit(runtime.GOMAXPROCS(0))
		for slot := range p.running {
			jobs.Go(func() error { return p.run(slot) })
		}
		p.err = jobs.Wait()
	})
	return nil
}

func (p *replayer) run(slot int) error {
	chunks := p.running[slot]
	for _, c := range chunks {
		if err := p.target.Replay(slot, c.events); err != nil {
			return fmt.Errorf("%s, offset %d: %w", record.SegmentName(c.segment), c.offset, err)
		}
	}
	clear(chunks)
	p.running[slot] = chunks[:0]
	return nil
}

func (p *replayer) wait() error {
	p.round.Wait()
	return p.err
}

// finish replays what is queued, and waits for it.
func (p *replayer) finish() error { return cmp.Or(p.startRound(), p.wait()) }
