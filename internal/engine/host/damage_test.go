package host_test

import (
	"io/fs"
	"slices"
	"testing"
	"time"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/sim"
	"instep/runtime/node"
)

const neighbours = 4

// crowd is one running host of several nodes. Each has acknowledged the total that is returned.
func crowd(t *testing.T, retain int64, rounds int) (r *rig, m *sim.Machine, total int64) {
	r = newRig(t, 1, neighbours, 1, node.KindLink)
	r.options.Retain = retain
	r.StartAll()
	for range rounds {
		r.addToAll()
	}
	return r, r.Machines[0], int64(rounds)
}

// addToAll adds 1 to every node's total, in one block.
func (r *rig) addToAll() {
	for _, c := range r.clients[1:] {
		c.add(1)
	}
	r.add(0, 1)
	r.Run(5 * time.Millisecond)
}

// hurt starts a host, and lists the nodes that do not have their whole total. None of those may be told that it is intact.
func (r *rig) hurt(m *sim.Machine, total int64) (slots []int) {
	r.t.Helper()
	if m.Start(); m.Host == nil {
		r.t.Fatalf("it did not start: %v", r.Err)
	}
	for slot, n := range m.Host.Nodes() {
		if got := n.Vars["total"].(int64); got > total || got < total && n.Boot == record.Intact {
			r.t.Fatalf("node %d booted %v with %d of %d", slot, n.Boot, got, total)
		} else if got < total {
			slots = append(slots, slot)
		}
	}
	return slots
}

// expectMended checks that a host's disk is whole again: its log can be read, and a kill costs nothing.
func (r *rig) expectMended(m *sim.Machine) {
	r.t.Helper()
	r.addToAll()
	r.Run(100 * time.Millisecond)
	before := m.Host.Nodes()
	m.Kill()
	if _, _, end := r.scan(m.Disk); end != record.Open {
		r.t.Fatalf("the log ends %s", end)
	}
	m.Start()
	for slot, n := range m.Host.Nodes() {
		if n.Boot != record.Intact || n.Vars["total"] != before[slot].Vars["total"] {
			r.t.Fatalf("node %d had %v, and booted %v with %v", slot, before[slot].Vars["total"], n.Boot, n.Vars["total"])
		}
	}
}

func (r *rig) rotCheckpoints(m *sim.Machine, slot int) {
	folder, _, _ := r.scan(m.Disk)
	for _, c := range folder.Checkpoints {
		if c.Slot == slot {
			m.Disk.Rot(c.Name(), r.Rand.Int64N(int64(len(m.Disk.Copy()[c.Name()]))))
		}
	}
}

func TestADamagedCheckpointCostsOnlyItsNode(t *testing.T) {
	r, m, total := crowd(t, 16<<10, 500)
	m.Kill()
	r.rotCheckpoints(m, 2)
	if hurt := r.hurt(m, total); !slices.Equal(hurt, []int{2}) {
		t.Fatalf("nodes %v lost data", hurt)
	}
	for slot, n := range m.Host.Nodes() {
		if want := map[bool]record.BootState{true: record.Blank, false: record.Intact}[slot == 2]; n.Boot != want {
			t.Errorf("node %d booted %v", slot, n.Boot)
		}
	}
	r.expectMended(m)
}

// Each trial flips one bit of the log, anywhere before the last blocks: in a header, a frame or a chunk.
func TestAFlippedBitInTheLogCostsOneNodeAtMost(t *testing.T) {
	t.Parallel()
	for _, reboot := range []bool{false, true} {
		r, m, total := crowd(t, 256<<10, 300)
		last := m.Host.Stats().Log.Position
		for range 3 {
			r.addToAll()
			total++
		}
		m.Kill()
		whole, witness := m.Disk.Copy(), slices.Clone(m.Disk.Witness())
		folder, _, _ := r.scan(m.Disk)
		counts := map[int]int{}
		for range 400 {
			m.Disk.Restore(whole)
			copy(m.Disk.Witness(), witness)
			at := r.Rand.Int64N(last)
			s := folder.Segments[0]
			for _, later := range folder.Segments {
				if later.Start.Position <= at {
					s = later
				}
			}
			m.Disk.Rot(record.SegmentName(s.Number), at-s.Start.Position)
			if reboot {
				m.PowerCut()
			}
			hurt := r.hurt(m, total)
			if counts[len(hurt)]++; len(hurt) > 1 {
				t.Fatalf("reboot %v: a flip at %d cost nodes %v", reboot, at, hurt)
			}
			r.expectMended(m)
			m.Kill()
		}
		if counts[0] == 0 || counts[1] == 0 {
			t.Errorf("reboot %v: the trials, by the number of nodes that they cost, are %v", reboot, counts)
		}
	}
}

func TestALostStretchOfLogCostsOnlyTheNodesThatWroteIt(t *testing.T) {
	r, m, total := crowd(t, 256<<10, 10)
	from := m.Host.Stats().Log.Position
	for range 100 {
		r.add(1, 1)
	}
	r.add(1, -100)
	to := m.Host.Stats().Log.Position
	for range 3 {
		r.addToAll()
		total++
	}
	m.Kill()
	files := m.Disk.Copy()
	clear(files[record.SegmentName(1)][from:to])
	m.Disk.Restore(files)
	if hurt := r.hurt(m, total); !slices.Equal(hurt, []int{1}) {
		t.Fatalf("nodes %v lost data", hurt)
	}
	r.expectMended(m)
}

func TestCrashesWhileRecoveryMendsLoseNoMore(t *testing.T) {
	for n := 1; n <= 160; n++ {
		r, m, total := crowd(t, 256<<10, 10)
		from := m.Host.Stats().Log.Position
		r.add(1, 1)
		r.add(1, -1)
		r.addToAll()
		r.addToAll()
		m.Kill()
		m.Disk.Rot(record.SegmentName(1), from+20)
		m.CrashAt((n+1)/2, n%2 == 0)
		r.Run(time.Millisecond)
		m.Kill()
		m.Start()
		for slot, got := range m.Host.Nodes() {
			if slot != 1 && got.Vars["total"] != total+2 {
				t.Fatalf("crash %d: node %d has %v", n, slot, got.Vars["total"])
			}
		}
		r.expectMended(m)
	}
}

func TestTheScrubMendsRotWhileTheNodesRun(t *testing.T) {
	for name, rot := range map[string]func(*rig, *sim.Machine){
		"a checkpoint": func(r *rig, m *sim.Machine) { r.rotCheckpoints(m, 1) },
		"a deleted checkpoint": func(r *rig, m *sim.Machine) {
			names, _ := fs.Glob(m.Disk, "0001-*")
			for _, name := range names {
				if err := m.Disk.Mount().Remove(name); err != nil {
					t.Fatal(err)
				}
			}
		},
		"the segment being written": func(r *rig, m *sim.Machine) {
			_, in, _ := r.scan(m.Disk)
			m.Disk.Rot(record.SegmentName(in.Segment.Number), in.Offset()/2)
		},
		"the segment before": func(r *rig, m *sim.Machine) {
			_, in, _ := r.scan(m.Disk)
			m.Disk.Rot(record.SegmentName(in.Segment.Number-1), 5000)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, m, _ := crowd(t, 64<<10, 2000)
			r.Run(time.Minute)
			if s := m.Host.Stats().Log; s.Rotten != 0 || s.Scrubbed == 0 {
				t.Fatalf("before any rot, the counts are %+v", s)
			}
			rot(r, m)
			r.Run(10 * time.Second)
			if s := m.Host.Stats().Log; s.Rotten != 1 {
				t.Errorf("the counts are %+v", s)
			}
			r.expectMended(m)
		})
	}
}

// The disk lacks what the failed flush covered, but the cache goes on showing it until it is evicted.
func TestWritesAfterAFailedFlushSurviveTheCache(t *testing.T) {
	for seed := range uint64(20) {
		r := newRig(t, seed, 1, 1, node.KindLink)
		m := r.Machines[0]
		m.Start()
		r.add(0, 5)
		m.Disk.Failing = true
		for range 2000 {
			r.clients[0].add(1)
		}
		r.Run(time.Second)
		m.Disk.Failing = false
		m.Start()
		total := r.add(0, 20)
		m.Kill()
		m.Disk.DropCache()
		r.expect(m, record.Intact, total)
		m.PowerCut()
		r.expect(m, record.Unknown, total)
	}
}

func TestAFailedFlushInRecoveryErasesTheWitness(t *testing.T) {
	r, m := single(t)
	m.Kill()
	m.Disk.Failing = true
	if m.Start(); m.Host != nil {
		t.Fatal("it started")
	}
	m.Disk.Failing = false
	r.expect(m, record.Unknown, 5)
}

// The bit is wrong only in the cache, so the block is whole again after a power cut.
func TestABlockAtWhichTheLogWasCutNeverComesBack(t *testing.T) {
	for seed := range uint64(20) {
		r := newRig(t, seed, 1, 1, node.KindLink)
		r.options.Retain = 256 << 10
		m := r.Machines[0]
		m.Start()
		r.add(0, 5)
		r.Run(10 * time.Millisecond)
		m.Hang(true)
		from := m.Host.Stats().Log.Position
		r.clients[0].add(1)
		r.Run(10 * time.Millisecond)
		m.Kill()
		m.Disk.Rot(record.SegmentName(1), from+15)
		m.Start()
		total := r.add(0, 100)
		m.PowerCut()
		r.expect(m, record.Unknown, total)
	}
}

func TestAHoleInAnOldRecordingIsClearedAway(t *testing.T) {
	r, m := single(t)
	for range 3 {
		m.Stop()
		m.Start()
	}
	m.Stop()
	files := m.Disk.Copy()
	clear(files[record.SegmentName(2)])
	m.Disk.Restore(files)
	r.expect(m, record.Intact, 5)
	r.expectMended(m)
}
