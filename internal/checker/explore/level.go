package explore

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// pieceTime is about how long a piece of a narrow level should take, so that sharing it out is worth while.
const pieceTime = 200 * time.Microsecond

// smallSearch is the number of states before which no level is cut finer, so that a small model gives the same counterexample each time.
// A level that would take longer than slowLevel is cut all the same, and Check then looks for the counterexample again.
const (
	smallSearch = 1024
	slowLevel   = 200 * time.Millisecond
)

// Each worker compiles the design for itself. In a crowded search, one beyond the first few needs this much of a level to pay for that.
const (
	fewWorkers      = 4
	chunksPerWorker = 8
)

// piece is the states of a chunk from index from up to index to. A worker takes one at a time.
type piece struct {
	*chunk
	from, to uint32
}

// pieces divides the last level. One with few chunks of costly states is cut finer, so that every worker has some.
func (s *search) pieces() (all []piece) {
	level := s.levels[len(s.levels)-1]
	last := level[len(level)-1]
	states := int(last.first) + len(last.origins)
	even := states / (8 * s.opts.Workers)
	worthwhile := int(pieceTime / max(s.stateCost, 1))
	size := uint32(min(max(even, worthwhile, 1), chunkStates))
	if isSmall := s.facts.expanded.Load() < smallSearch; isSmall && s.stateCost*time.Duration(states) < slowLevel {
		size = chunkStates
	} else if isSmall {
		s.hurried = s.opts.Workers > 1
	}
	for i := range level {
		n := uint32(len(level[i].origins))
		for from := uint32(0); from < n; from += size {
			all = append(all, piece{&level[i], from, min(from+size, n)})
		}
	}
	return all
}

// expandLevel gives the failure in the earliest piece, if any has one.
func (s *search) expandLevel() *finding {
	pieces := s.pieces()
	var (
		taken atomic.Int64
		spent atomic.Int64
		mu    sync.Mutex
		first *finding
		wg    sync.WaitGroup
	)
	work := func(w *worker) {
		start := time.Now()
		for i := taken.Add(1) - 1; i < int64(len(pieces)) && s.ctx.Err() == nil; i = taken.Add(1) - 1 {
			if f := w.expandPiece(pieces[i]); f != nil {
				taken.Store(math.MaxInt32)
				mu.Lock()
				if first == nil || f.from.parent < first.from.parent {
					first = f
				}
				mu.Unlock()
			}
		}
		spent.Add(int64(time.Since(start)))
	}
	busy := min(s.opts.Workers, len(pieces))
	if s.opts.Crowded {
		busy = min(busy, max(fewWorkers, len(s.levels[len(s.levels)-1])/chunksPerWorker))
	}
	for len(s.workers) < busy {
		s.workers = append(s.workers, s.newWorker())
	}
	before := s.facts.expanded.Load()
	for _, w := range s.workers[1:busy] {
		wg.Go(func() { work(w) })
	}
	work(s.workers[0])
	wg.Wait()
	s.stateCost = time.Duration(spent.Load() / max(s.facts.expanded.Load()-before, 1))
	for _, p := range pieces {
		p.data = nil
	}
	return first
}

func (w *worker) expandPiece(p piece) *finding {
	distinct := w.output.count()
	generated := w.generated
	data := p.data
	if int(p.to-p.from) == len(p.origins) {
		p.data = nil // no other piece needs it
	}
	for i := range p.to {
		data = readState(data, w.at)
		if i < p.from {
			continue
		}
		if ordinal, err := w.expand(p.first+i, len(w.levels)); err != nil {
			return &finding{err, origin{p.first + i, ordinal}}
		} else if i%32 == 0 && w.ctx.Err() != nil {
			break
		}
	}
	w.facts.expanded.Add(int64(p.to - p.from))
	if !w.facts.exact {
		w.facts.distinct.Add(int64(w.output.count() - distinct))
		w.facts.generated.Add(w.generated - generated)
	}
	return nil
}
