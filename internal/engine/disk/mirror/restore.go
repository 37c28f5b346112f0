package mirror

import (
	"context"
	"os"
	"slices"
	"time"

	"instep/internal/engine/disk/record"
)

const (
	// restoreTimeout is how long a host that has lost power waits for its keepers before it recovers without them.
	restoreTimeout = 500 * time.Millisecond
	// maxRestored is the most that is taken back: what the tail's buffers could have held.
	maxRestored = 32 << 20
)

// RestoreTail takes back from the keepers the blocks that a power cut took from the log, and gives their size.
// It leaves them in the tail, where recovery finds them as it would after a kill. The log then goes on from the
// last event that another node may have seen. Nothing vouches for the disk, as before: the copy may be short too.
// Call it before the log is opened. It does nothing if the machine has not lost its witness.
func (s *Sender) RestoreTail() (size int, err error) {
	if record.ReadWitness(shelf{s.cluster, s.host}.witnessFile()) != nil {
		return 0, nil
	}
	folder, err := record.List(s.dir)
	if err != nil || len(folder.Segments) == 0 {
		return 0, nil // recovery says what is wrong
	}
	if start, err := folder.TailStart(); err != nil || start < record.NoTail {
		return 0, nil
	}
	// The last header may have reached the disk before the end of the segment before it.
	first := folder.Segments[max(len(folder.Segments)-2, 0)]
	end, err := readToEnd(s.dir, first.Number)
	if err != nil {
		return 0, nil
	}
	lost := s.fetchAfter(logPlace{LogID: LogID{Host: s.host, Log: first.Log}, At: end})
	for i, run := range runsOf(lost, end.Position) {
		if i == len(record.TailFiles) {
			break
		}
		if err := os.WriteFile(s.cluster.Witness(s.host)+record.TailFiles[i], record.TailImage(run.position, run.blocks), 0o600); err != nil {
			return size, err
		}
		size += len(run.blocks)
	}
	return size, nil
}

// fetchAfter gives the most that any keeper has after a place, in the time allowed.
func (s *Sender) fetchAfter(from logPlace) (longest []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), restoreTimeout)
	defer cancel()
	from.Limit = maxRestored
	answers := make(chan []byte, len(s.streams))
	for _, stream := range s.streams {
		go func() { answers <- s.fetchFrom(ctx, stream.keeper, from) }()
	}
	for range s.streams {
		if blocks := <-answers; len(blocks) > len(longest) {
			longest = blocks
		}
	}
	return longest
}

// fetchFrom gives nothing if the keeper has no answer. One on this machine need not be running.
func (s *Sender) fetchFrom(ctx context.Context, keeper int, from logPlace) []byte {
	if s.cluster.Hosts[keeper].Machine == "" {
		piece, _ := shelf{s.cluster, keeper}.blocks(from)
		return piece.Blocks
	}
	blocks, _, _ := s.calls.fetch(ctx, keeper, blocksPath, from)
	return blocks
}

// run is blocks of one segment.
type run struct {
	position int64
	blocks   []byte
}

// runsOf cuts the blocks that follow a position at their headers, which are never in the tail.
func runsOf(blocks []byte, position int64) []run {
	runs := []run{{position: position}}
	for {
		frame, ok := record.ReadFrame(blocks)
		if !ok || frame.Size > len(blocks) {
			return slices.DeleteFunc(runs, func(r run) bool { return len(r.blocks) == 0 })
		}
		position += int64(frame.Size)
		if frame.Kind == record.KindHeader || frame.Kind == record.KindCopy {
			runs = append(runs, run{position: position})
		} else {
			last := &runs[len(runs)-1]
			last.blocks = append(last.blocks, blocks[:frame.Size]...)
		}
		blocks = blocks[frame.Size:]
	}
}
