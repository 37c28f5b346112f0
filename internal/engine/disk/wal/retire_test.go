package wal_test

import (
	"io"
	"log/slog"
	"testing"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/internal/engine/sim"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

// restored is the state of one node: that of its checkpoint.
type restored string

func (s *restored) Reset()                   { *s = "" }
func (s *restored) Replay(int, string) error { return nil }
func (s *restored) Restore(_ *record.Checkpoint, state *wire.Reader) error {
	*s = restored(state.Rest())
	return nil
}

// A checkpoint at the very end of a segment does not make it spare until the next one's header is on disk.
func TestTheLastFlushedSegmentIsKept(t *testing.T) {
	must := func(_ bool, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for seed := range uint64(40) {
		world := sim.NewWorld(seed)
		disk, state := world.NewDisk(), new(restored)
		open := func(mount *sim.Mount) *wal.Log {
			l, _, err := wal.Open(wal.Config{
				Options: wal.Options{Retain: 64 << 10}, Disk: mount, Identity: record.Identity{Nodes: make([]record.NodeID, 1)},
				Schema: new(schema.Schema), Logger: slog.New(slog.DiscardHandler), Wake: func() {}, Random: world.Rand.Uint64,
			}, state)
			must(true, err)
			return l
		}
		mount := disk.Mount()
		l := open(mount)
		write := func(size int) {
			l.Begin(0)
			l.Add(0, make([]byte, size))
			must(true, l.End())
		}
		write(10 << 10) // This fills the first segment.
		must(true, l.Flush())
		l.Checkpoint(0, record.Progress{}, func(w io.Writer) error {
			_, err := io.WriteString(w, "flushed")
			return err
		})
		must(l.Wait())

		disk.Crowded = 1
		write(1)
		must(l.Wait())
		mount.End()
		disk.PowerCut()
		if open(disk.Mount()); *state != "flushed" {
			t.Fatalf("seed %d: after a power cut, the state is %q", seed, *state)
		}
	}
}
