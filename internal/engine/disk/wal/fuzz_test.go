package wal_test

import (
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/internal/engine/sim"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

// histories is three nodes whose state is all their events.
type histories [3]string

func (h *histories) Reset() { *h = histories{} }

func (h *histories) Restore(c *record.Checkpoint, state *wire.Reader) error {
	h[c.Slot] = state.Rest()
	return nil
}

func (h *histories) Replay(slot int, events string) error {
	h[slot] += events
	return nil
}

// life is one process's use of a log.
type life struct {
	*wal.Log
	t      testing.TB
	mount  *sim.Mount
	nodes  histories
	states []record.BootState
}

func (l *life) must(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

// open recovers this many nodes.
func (l *life) open(world *sim.World, disk *sim.Disk, size int, nodes wal.Nodes) {
	l.mount = disk.Mount()
	var err error
	l.Log, l.states, err = wal.Open(wal.Config{
		Options: wal.Options{Retain: 48 << 10}, Disk: l.mount,
		Identity: record.Identity{Log: world.Rand.Uint64(), Nodes: make([]record.NodeID, size)},
		Schema:   new(schema.Schema), Logger: slog.New(slog.DiscardHandler), Wake: func() {}, Random: world.Rand.Uint64,
	}, nodes)
	l.must(err)
}

// begin opens a log as a host does.
func begin(t testing.TB, world *sim.World, disk *sim.Disk) *life {
	l := &life{t: t}
	l.open(world, disk, len(l.nodes), &l.nodes)
	for slot := range l.nodes {
		l.Arm(slot, true)
	}
	return l
}

// write adds a block with events of the slots in a mask, flushes it, and writes the checkpoints that are due.
func (l *life) write(mask int, events string) {
	l.Begin(0)
	for slot := range l.nodes {
		if mask>>slot&1 != 0 {
			l.nodes[slot] += events
			l.Add(slot, []byte(events))
		}
	}
	l.must(l.End())
	l.must(l.Flush())
	_, err := l.Wait()
	l.must(err)
	for slot := l.Due(); slot >= 0; slot = l.Due() {
		l.must(l.Save(slot, record.Progress{}, func(w io.Writer) error {
			_, err := io.WriteString(w, l.nodes[slot])
			return err
		}))
	}
}

// spoil makes the edits that a script describes, five bytes to each.
func spoil(files map[string][]byte, script []byte) {
	names := slices.Sorted(maps.Keys(files))
	for ; len(script) >= 5; script = script[5:] {
		name := names[int(script[0])%len(names)]
		data := files[name]
		if len(data) == 0 {
			continue
		}
		at, amount := int(binary.LittleEndian.Uint16(script[1:]))%len(data), int(script[4])
		switch script[3] % 8 {
		case 0:
			delete(files, name)
		case 1:
			files[name] = data[:at]
		case 2:
			clear(data[at:min(len(data), at+8*amount)])
		case 3:
			copy(data[at:], files[names[amount%len(names)]])
		default:
			data[at] ^= byte(amount)
		}
	}
}

// Whatever becomes of its files, a host starts, and each node has a state that it once had. One
// that is told that it is intact has its last. What the nodes then write survives the next start.
func FuzzRecovery(f *testing.F) {
	world := sim.NewWorld(1)
	disk := world.NewDisk()
	var last histories
	for boot := range 3 {
		l := begin(f, world, disk)
		for i := range 500 {
			l.write(1+world.Rand.IntN(7), fmt.Sprintf("%d.%d ", boot, i))
		}
		l.mount.End()
		last = l.nodes
	}
	for range 100 {
		script := make([]byte, 5*(1+world.Rand.IntN(3)))
		for i := range script {
			script[i] = byte(world.Rand.Uint32())
		}
		f.Add(script, script[0]&1 == 0)
	}
	f.Fuzz(func(t *testing.T, script []byte, reboot bool) {
		files := disk.Copy()
		spoil(files, script)
		world := sim.NewWorld(2)
		spoilt := world.NewDisk()
		spoilt.Restore(files)
		if witness, _ := spoilt.Mount().Witness(len(disk.Witness())); !reboot {
			copy(witness, disk.Witness())
		}
		l := begin(t, world, spoilt)
		for slot, got := range l.nodes {
			if state := l.states[slot]; !strings.HasPrefix(last[slot], got) || state == record.Intact && got != last[slot] || state == record.Blank && got != "" {
				t.Fatalf("node %d is %v, with %d bytes of its %d", slot, state, len(got), len(last[slot]))
			}
		}
		l.write(7, "boot ")
		l.write(7, "more ")
		l.mount.End()
		again := begin(t, world, spoilt)
		if again.nodes != l.nodes || slices.ContainsFunc(again.states, func(s record.BootState) bool { return s != record.Intact }) {
			t.Fatalf("after a kill the nodes are %v; they have their state: %v", again.states, again.nodes == l.nodes)
		}
	})
}
