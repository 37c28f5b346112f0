package wal_test

import (
	"io"
	"runtime"
	"testing"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/sim"
	"instep/runtime/wire"
)

// heapWatcher is a node that keeps nothing of its checkpoint, and notes the live heap half way through it.
type heapWatcher struct{ live int64 }

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func (w *heapWatcher) Reset()                   {}
func (w *heapWatcher) Replay(int, string) error { return nil }
func (w *heapWatcher) Restore(_ *record.Checkpoint, state *wire.Reader) error {
	for half := state.Left() / 2; state.Left() > half; {
		state.Take(100)
	}
	w.live = liveHeap()
	runtime.KeepAlive(state)
	return nil
}

func TestRecoveryDoesNotHoldACheckpointInMemory(t *testing.T) {
	const size = 16 << 20
	world := sim.NewWorld(1)
	disk := world.NewDisk()
	var node heapWatcher
	l := &life{t: t}
	l.open(world, disk, 1, &node)
	l.write(1, "event")
	l.must(l.Save(0, record.Progress{}, func(w io.Writer) error {
		_, err := w.Write(make([]byte, size))
		return err
	}))
	before := liveHeap()
	l.open(world, disk, 1, &node)
	if node.live == 0 || node.live-before > size/8 {
		t.Errorf("the heap went from %d bytes to %d while a checkpoint of %d was loaded", before, node.live, size)
	}
}
