package host_test

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"instep/internal/engine/clients/port"
	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/internal/engine/host"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/sim"
	"instep/runtime/node"
)

func TestAKillLosesNoEventThatWasNeverFlushed(t *testing.T) {
	r, m := single(t)
	m.Hang(true)
	for range 500 {
		r.burst()
	}
	s := m.Host.Stats().Log
	if s.Unflushed < 100<<10 || s.Spills > 0 {
		t.Fatalf("with a hung disk the tail did not grow: %+v", s)
	}
	m.Kill()
	if _, in, end := r.scan(m.Disk); in.Place.Position != s.Position || end != record.Open {
		t.Fatalf("a reader finds %d of %d bytes, and the end %s", in.Place.Position, s.Position, end)
	}
	r.expect(m, record.Intact, 50005)
	m.PowerCut()
	r.expect(m, record.Unknown, 50005)
}

func TestEventsThatNobodyWaitsForReachTheDiskInTime(t *testing.T) {
	r, m := single(t)
	r.add(0, 0)
	before := m.Host.Stats().Log
	if before.Unflushed == 0 {
		t.Fatal("a read was flushed")
	}
	r.Run(16 * time.Second)
	m.PowerCut()
	if _, in, _ := r.scan(m.Disk); in.Place.Position < before.Position {
		t.Errorf("the disk has %d of %d bytes", in.Place.Position, before.Position)
	}
}

func TestTheTailShrinksAfterABurstAndGoesAtAStop(t *testing.T) {
	r, m := single(t)
	size := func() int { return len(m.Disk.Tail[record.TailFiles[0]]) + len(m.Disk.Tail[record.TailFiles[1]]) }
	small := size()
	m.Hang(true)
	for range 500 {
		r.burst()
	}
	m.Hang(false)
	large := size()
	for range 15 {
		r.Run(time.Second)
		r.add(0, 1)
	}
	calm := size()
	if m.Stop(); large <= small || calm != small || size() != 0 {
		t.Errorf("it took %d, %d, %d and %d bytes", small, large, calm, size())
	}
}

// Blocks here are from a few bytes to several times the size of a buffer.
func TestCrashAnywhereWithATailThatCannotGrow(t *testing.T) {
	var spills int64
	for n := 1; n <= 200; n++ {
		r := newRig(t, uint64(n), 1, 1, node.KindLink)
		r.options.Retain = 256 << 10
		m, power := r.Machines[0], n%2 == 0
		m.Disk.NoMemory = true
		m.Start()
		r.add(0, 1)
		c := r.clients[0]
		for m.CrashAt(n, power); m.Host != nil; r.Run(time.Millisecond) {
			spills += m.Host.Stats().Log.Spills
			for range r.Rand.IntN(2 << r.Rand.IntN(12)) {
				c.add(1)
			}
		}
		r.requireRecovery(t, n, power, c.answers[len(c.answers)-1])
	}
	if spills == 0 {
		t.Error("the tail was never full")
	}
}

func TestATailIsNotAddedToAnotherHistory(t *testing.T) {
	r, m := single(t)
	m.Stop()
	old := m.Disk.Copy()
	r.expect(m, record.Intact, 5)
	m.Hang(true)
	r.burst()
	m.Kill()
	tail := m.Disk.CopyTail()

	m.Disk.Restore(old)
	r.expect(m, record.Unknown, 5)
	r.add(0, 1)
	m.PowerCut()
	m.Disk.Tail = tail
	r.expect(m, record.Unknown, 6)
}

func TestAFlushThatFindsNoRoomInRecoveryIsNotTriedAgain(t *testing.T) {
	r, m := single(t)
	for range 3 {
		m.Stop()
		r.expect(m, record.Intact, 5)
	}
	m.Kill()
	before, _, _ := r.scan(m.Disk)
	m.Disk.Failing = true
	m.Disk.FlushError = syscall.ENOSPC
	m.Start()
	if after, _, _ := r.scan(m.Disk); m.Host != nil || len(after.Segments) != len(before.Segments) {
		t.Fatalf("it kept %d of %d segments", len(after.Segments), len(before.Segments))
	}
	m.Disk.Failing = false
	r.expect(m, record.Unknown, 5)
}

func TestWhicheverFlushOfARecoveryFailsTheWitnessIsErased(t *testing.T) {
	for good := 0; ; good++ {
		r, m := single(t)
		m.Kill()
		m.Disk.Failing = true
		m.Disk.GoodFlushes = good
		if m.Start(); m.Host != nil {
			if good < 3 {
				t.Fatalf("a recovery took only %d flushes", good)
			}
			return
		}
		m.Disk.Failing = false
		r.expect(m, record.Unknown, 5)
	}
}

func TestRequestsWaitForASlowDiskAndTheHostDoesNot(t *testing.T) {
	const requests = 3_000_000 // whose recording is larger than the tail
	r, m := single(t)
	m.Disk.Latency = 300 * time.Millisecond
	c := r.clients[0]
	var most int64
	for len(c.answers) <= requests {
		for i := 0; i < 50_000 && c.sent <= requests; i++ {
			c.add(1 << 40)
		}
		if r.Run(time.Millisecond); r.Err != nil {
			t.Fatal(r.Err)
		}
		most = max(most, m.Host.Stats().Log.Unflushed)
	}
	if spills := m.Host.Stats().Log.Spills; spills > 0 || most > 24<<20 {
		t.Errorf("the loop waited for the disk %d times, with up to %d bytes unflushed", spills, most)
	}
	if !slices.IsSorted(c.answers) {
		t.Error("the requests ran out of order")
	}
}

func TestRecoveryMakesRoomForTheTail(t *testing.T) {
	r := newRig(t, 1, 1, 1, node.KindLink)
	r.options.Retain = 512 << 10
	m := r.Machines[0]
	for m.Start(); m.Host.Stats().Log.Position < 400<<10; {
		r.burst()
	}
	m.Stop()
	m.Start()
	for m.Hang(true); m.Host.Stats().Log.Unflushed < 100<<10; {
		r.burst()
	}
	total := m.Host.Nodes()[0].Vars["total"].(int64)
	m.Kill()
	m.Disk.Size = m.Disk.Used()
	r.expect(m, record.Intact, total)
}

// A reader that has seen a place in the witness must reach it, wherever the blocks are by then.
func TestAReaderKeepsUpWithTheWitnessOnRealFiles(t *testing.T) {
	dir := t.TempDir()
	data, witness := filepath.Join(dir, "data"), filepath.Join(dir, "witness")
	r := newRig(t, 1, 1, 1, node.KindLink)
	disk, err := wal.OpenDir(data, witness)
	if err != nil {
		t.Fatal(err)
	}
	net := r.NewNet(sim.Outside, func() {})
	c := &client{net: net}
	h, err := host.New(host.Config{
		Options: host.Options{MaxSegment: 64 << 10}, Design: r.design, Cluster: r.file, Found: true, Net: quietNet{net}, Disk: disk,
		Frontend: func(deploy.Node, int) (port.Frontend, error) { return c, nil },
	})
	if err != nil {
		t.Fatal(err)
	}
	stop, followed := make(chan struct{}), make(chan error)
	go func() { followed <- followWitness(record.DirFS(data, witness), witness, stop) }()
	for h.Stats().Log.Position < 4<<20 && err == nil {
		for range r.Rand.IntN(2 << r.Rand.IntN(10)) {
			c.add(1)
		}
		err = h.Step()
	}
	close(stop)
	if err = errors.Join(err, <-followed, h.Stop(), disk.Close()); err != nil {
		t.Fatal(err)
	}
}

// quietNet is a simulated network that other threads may wake.
type quietNet struct{ *sim.Net }

func (quietNet) Wake() {}

func followWitness(data fs.FS, witness string, stop chan struct{}) error {
	folder, err := record.List(data)
	if err != nil {
		return err
	}
	in := folder.Read(0)
	defer in.Close()
	for {
		file, err := os.ReadFile(witness)
		if err != nil {
			return err
		}
		for w := record.ReadWitness(file); w != nil && in.Place.Position < w.Place.Position; {
			if !in.Next() {
				return errors.Join(errors.New("the log ends before its witness's place"), in.Err())
			}
		}
		select {
		case <-stop:
			return nil
		default:
		}
	}
}

// A copy of the disk that lacks only the running flush has lost nothing, since the tail still has that.
func TestAnOldCopyIsIntactOnlyIfTheTailCompletesIt(t *testing.T) {
	completed := 0
	for n := 1; n <= 12; n++ {
		r, m := single(t)
		r.Run(10 * time.Millisecond)
		old := m.Disk.Copy()
		for m.CrashAt(n, false); m.Host != nil; r.Run(10 * time.Millisecond) {
			r.clients[0].add(1)
		}
		outgrown := !maps.EqualFunc(old, m.Disk.Copy(), bytes.Equal)
		_, whole, _ := r.scan(m.Disk)
		m.Disk.Restore(old)
		_, restored, _ := r.scan(m.Disk)
		m.Start()
		intact := m.Host.Nodes()[0].Boot == record.Intact
		if intact && restored.Place != whole.Place {
			t.Errorf("killed at change %d, the host is intact with %d of %d bytes", n, restored.Place.Position, whole.Place.Position)
		}
		if intact && outgrown {
			completed++
		}
	}
	if completed == 0 {
		t.Error("no kill fell between a flush's write and its end")
	}
}
