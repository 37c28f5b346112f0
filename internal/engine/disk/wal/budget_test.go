package wal_test

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/internal/engine/sim"
	"instep/internal/selftest/known"
	"instep/runtime/schema"
)

func TestManyGrowingNodesAreToldBeforeTheDiskIsFull(t *testing.T) {
	for _, nodes := range []int{1, 10, 40} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			if err := grow(t, 16<<20, nodes, new(schema.Schema)); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestNodesWhoseSchemasTakeHalfOfTheDiskAreToldBeforeItIsFull(t *testing.T) {
	noise := make([]byte, 24<<10) // which is stored as 32 KiB
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	if err := grow(t, 64<<20, 1000, &schema.Schema{Design: base64.StdEncoding.EncodeToString(noise)}); err != nil {
		t.Fatal(err)
	}
}

// grow has nodes take turns to keep all that they log, until the log is Full. Then they only log, as a store that refuses writes does.
// It gives the error with which the log stops, if it does.
func grow(t *testing.T, size, nodes int, design *schema.Schema) error {
	const write = 8 << 10
	world := sim.NewWorld(1)
	disk := world.NewDisk()
	disk.Size = size
	l, _, err := wal.Open(wal.Config{
		Disk: disk.Mount(), Identity: record.Identity{Nodes: make([]record.NodeID, nodes)},
		Schema: design, Logger: slog.New(slog.DiscardHandler), Wake: func() {}, Random: world.Rand.Uint64,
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
			return fmt.Errorf("with %d bytes of state, and %d on the disk: %w", kept, disk.Used(), err)
		}
	}
	if !l.Full() || kept+nodes*len(design.Design) < size/4 {
		t.Errorf("full: %v, with %d bytes of state", l.Full(), kept)
	}
	return nil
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

// The store's state has the entries that it keeps for a follower, until it takes that for dead.
func TestALogIsNoLongerFullSoonAfterItsStateHasShrunk(t *testing.T) {
	const size, write, idle = 16 << 20, 8 << 10, 10 * time.Second
	world := sim.NewWorld(1)
	disk := world.NewDisk()
	disk.Size = size
	l, _, err := wal.Open(wal.Config{
		Disk: disk.Mount(), Identity: record.Identity{Nodes: make([]record.NodeID, 1)},
		Schema: new(schema.Schema), Logger: slog.New(slog.DiscardHandler), Wake: func() {}, Random: world.Rand.Uint64,
	}, new(counting))
	var now time.Duration
	for state := 0; err == nil && !l.Full(); now += time.Millisecond {
		state += write
		l.Tick(now)
		l.Begin(0)
		l.Add(0, make([]byte, write))
		err = errors.Join(l.End(), l.Flush(), saveDue(l, []int{state}))
	}
	for end := now + idle; err == nil && now < end; now += 100 * time.Millisecond {
		l.Tick(now)
		l.Begin(0)
		l.Add(0, []byte{0})
		err = errors.Join(l.End(), l.Flush(), saveDue(l, []int{write}))
	}
	if err != nil {
		t.Fatal(err)
	}
	var wrong error
	if l.Full() {
		wrong = fmt.Errorf("it is still full %v after its state has shrunk to %d bytes", idle, write)
	}
	known.Issue(t, "a-lost-follower-fills-a-small-disk-for-20-seconds", wrong)
}
