package wal_test

import (
	"bytes"
	"log/slog"
	"runtime"
	"testing"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/internal/engine/sim"
	"instep/runtime/schema"
)

// weighing is a node that counts its chunks, and notes how much the heap has grown while they are replayed.
type weighing struct {
	restored
	chunks       int
	first, grown int64
}

func (w *weighing) Replay(int, string) error {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	if w.chunks == 0 {
		w.first = int64(stats.HeapAlloc)
	}
	w.chunks++
	w.grown = max(w.grown, int64(stats.HeapAlloc)-w.first)
	return nil
}

// A host whose flush hangs goes on writing, and all of that is rewritten by its next recovery.
func TestRecoveryDoesNotHoldALongUnflushedLogInMemory(t *testing.T) {
	const blocks, size = 48, 1 << 20
	world := sim.NewWorld(1)
	disk := world.NewDisk()
	open := func(mount *sim.Mount, node *weighing) *wal.Log {
		l, _, err := wal.Open(wal.Config{
			Disk: mount, Identity: record.Identity{Nodes: make([]record.NodeID, 1)},
			Schema: new(schema.Schema), Logger: slog.New(slog.DiscardHandler), Wake: func() {}, Random: world.Rand.Uint64,
		}, node)
		if err != nil {
			t.Fatal(err)
		}
		return l
	}
	mount := disk.Mount()
	l := open(mount, new(weighing))
	if err := l.Flush(); err != nil {
		t.Fatal(err)
	}
	for i := range blocks {
		l.Begin(0)
		l.Add(0, bytes.Repeat([]byte{byte(i)}, size))
		if err := l.End(); err != nil {
			t.Fatal(err)
		}
	}
	mount.End()

	var killed, unplugged weighing
	mount = disk.Mount()
	open(mount, &killed)
	mount.End()
	disk.PowerCut()
	open(disk.Mount(), &unplugged)
	if killed.chunks != blocks || unplugged.chunks != blocks || killed.grown > blocks*size/3 {
		t.Errorf("of %d blocks, %d were replayed in %d bytes, and %d after a power cut", blocks, killed.chunks, killed.grown, unplugged.chunks)
	}
}
