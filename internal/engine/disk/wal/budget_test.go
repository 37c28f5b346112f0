package wal_test

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"testing"
	"time"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/internal/engine/sim"
	"instep/runtime/schema"
)

// Nodes take turns to keep all that they log, until the log is Full. Then they only log, as a store that refuses writes does.
func TestManyGrowingNodesAreToldBeforeTheDiskIsFull(t *testing.T) {
	const size, write = 16 << 20, 8 << 10
	for _, nodes := range []int{1, 10, 40} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			world := sim.NewWorld(1)
			disk := world.NewDisk()
			disk.Size = size
			l, _, err := wal.Open(wal.Config{
				Disk: disk.Mount(), Identity: record.Identity{Nodes: make([]record.NodeID, nodes)},
				Schema: new(schema.Schema), Logger: slog.New(slog.DiscardHandler), Wake: func() {}, Random: world.Rand.Uint64,
			}, new(counting))
			if err != nil {
				t.Fatal(err)
			}
			states, kept := make([]int, nodes), 0
			for turn := range 2 * size / write {
				slot := turn % nodes
				if !l.Full() {
					states[slot] += write
					kept += write
				}
				l.Tick(time.Duration(turn) * time.Millisecond)
				l.Begin(0)
				l.Add(slot, make([]byte, write))
				if err := errors.Join(l.End(), l.Flush(), saveDue(l, states)); err != nil {
					t.Fatalf("with %d bytes of state, and %d on the disk: %v", kept, disk.Used(), err)
				}
			}
			if !l.Full() || kept < size/4 {
				t.Errorf("full: %v, with %d bytes of state", l.Full(), kept)
			}
		})
	}
}

// saveDue ends the log's jobs, and writes the checkpoint that is due, if one is. The states have these sizes.
func saveDue(l *wal.Log, states []int) error {
	if _, err := l.Wait(); err != nil {
		return err
	}
	slot := l.Due()
	if slot < 0 {
		return nil
	}
	return l.Save(slot, record.Progress{}, func(w io.Writer) error {
		_, err := w.Write(make([]byte, states[slot]))
		return err
	})
}
