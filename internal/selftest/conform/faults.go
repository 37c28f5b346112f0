package conform

import (
	"maps"
	"slices"
	"time"

	"instep/internal/engine/sim"
	"instep/runtime/node"
)

// The model's fault steps that may explain each way in which a host ends.
var (
	afterStop = []string{"Kill"}
	// A kill loses the steps that were not yet in the log. If it comes before the witness is written, it looks like a reboot.
	afterKill     = []string{"Kill", "Crash", "Reboot"}
	afterPowerCut = []string{"Reboot"}
	afterWipe     = []string{"Wipe"}
	// The old copy of a disk may lack nothing that was flushed, and damage may spare everything or nothing.
	afterRollback = []string{"Rollback", "Kill", "Crash", "Reboot"}
	afterDamage   = []string{"Rollback", "Kill", "Crash", "Reboot", "Wipe"}
)

// striker injects faults. Unlike sim.Nemesis it keeps the model's rule for a minority, which goes by role.
type striker struct {
	*run
	// fragile is the one node whose disk may be damaged, or -1.
	fragile int
	copy    map[string][]byte // of its disk
	endings map[int][]string  // by host, what its next end will be, if no kill
	over    bool
}

// strikeFor schedules faults over the time to come. The result ends them all, and starts every host.
func (r *run) strikeFor(d time.Duration) (heal func()) {
	s := &striker{run: r, fragile: -1, endings: map[int][]string{}}
	if size := r.design.roles[0].size; size >= 3 {
		s.fragile = r.Rand.IntN(size)
	}
	r.Ended = s.ended
	for range 2 + r.Rand.IntN(10) {
		s.within(d, s.strike)
	}
	s.within(d/2, func() {
		if s.fragile >= 0 && r.Machines[r.hostOf(s.fragile)].Host != nil {
			s.copy = r.Machines[r.hostOf(s.fragile)].Disk.Copy()
		}
	})
	return s.heal
}

func (s *striker) within(d time.Duration, f func()) {
	s.After(time.Duration(s.Rand.Int64N(int64(d))), func() {
		if !s.over {
			f()
		}
	})
}

func (s *striker) soon(f func()) { s.within(busyTime/8, f) }

func (s *striker) heal() {
	s.over = true
	for i, m := range s.Machines {
		for j := range s.Machines {
			s.Cut(i, j, false)
		}
		m.Disk.Full = false
		m.Disk.Failing = false
		if m.Doomed() {
			m.Kill()
		}
		m.Pause(false)
		m.Skew(100)
		m.Hang(false)
		// A host may be about to stop for a flush that has already failed.
		s.After(connectTime, m.Start)
	}
}

// ended notes the end of a host's process, and starts another soon.
func (s *striker) ended(host int, powerCut bool) {
	faults := afterKill
	if powerCut {
		faults = afterPowerCut
	} else if s.endings[host] != nil {
		faults = s.endings[host]
	}
	if s.indexOn(host) == s.fragile && s.copy != nil {
		// The copy may bring back steps that this fault took away. The unsplit model then sees two rollbacks.
		faults = append(slices.Clip(faults), "Rollback")
	}
	s.note(host, faults)
	m := s.Machines[host]
	s.soon(func() {
		if !m.Running() && s.Rand.IntN(6) == 0 {
			m.CrashAt(1+s.Rand.IntN(12), false)
		}
		m.Start()
	})
}

func (s *striker) note(host int, faults []string) {
	n := s.nodes[s.indexOn(host)]
	if n.struck == nil || slices.Equal(faults, afterWipe) {
		n.struck = faults
		n.struckAgain = nil
		return
	}
	for _, name := range faults {
		if !slices.Contains(n.struckAgain, name) {
			n.struckAgain = append(n.struckAgain, name)
		}
	}
}

func (s *striker) strike() {
	host := s.Rand.IntN(len(s.Machines))
	m := s.Machines[host]
	if m.Host != nil {
		m.Host.SetPressure(pick(s.Rand, node.MemoryAmple, node.MemoryTight, node.MemoryFull))
	}
	switch fault := pick(s.Rand, append([]sim.Fault{sim.Kill, sim.Kill, sim.Power}, sim.Faults...)...); fault {
	case sim.Kill, sim.Power:
		s.crash(m, fault == sim.Power)
	case sim.KillAll, sim.PowerAll:
		for _, m := range s.Machines {
			s.crash(m, fault == sim.PowerAll)
		}
	case sim.Stop:
		if !m.Disk.Full && !m.Disk.Failing && !m.Doomed() {
			s.endings[host] = afterStop
		}
		m.Stop()
		delete(s.endings, host)
	case sim.Pause:
		m.Pause(true)
		s.soon(func() { m.Pause(false) })
	case sim.Hang:
		m.Hang(true)
		s.soon(func() { m.Hang(false) })
	case sim.Skew:
		m.Skew(pick(s.Rand, 5, 50, 200, 1000))
	case sim.Partition, sim.OneWay:
		other := s.Rand.IntN(len(s.Machines))
		s.Cut(host, other, true)
		s.Cut(other, host, fault == sim.Partition)
	case sim.Reset:
		s.Break(host)
	case sim.FullDisk, sim.BadFlush:
		m.Disk.Full = fault == sim.FullDisk
		m.Disk.Failing = fault == sim.BadFlush
		s.soon(func() {
			m.Disk.Full = false
			m.Disk.Failing = false
		})
	default:
		s.damage(fault)
	}
}

func (s *striker) crash(m *sim.Machine, power bool) {
	if m.Running() {
		m.CrashAt(1+s.Rand.IntN(6), power)
	}
}

// damage takes flushed data from the fragile node.
func (s *striker) damage(fault sim.Fault) {
	if s.fragile < 0 || fault == sim.Rollback && s.copy == nil {
		return
	}
	host := s.hostOf(s.fragile)
	m := s.Machines[host]
	m.Kill()
	switch fault {
	case sim.Wipe:
		m.Disk.Restore(nil)
		s.note(host, afterWipe)
	case sim.Rollback:
		m.Disk.Restore(s.copy)
		if n := s.nodes[s.fragile]; slices.Equal(n.struck, afterWipe) {
			n.struck = afterDamage // the node may never see a wipe that the copy has undone
		}
		s.note(host, afterRollback)
	default:
		m.Disk.Restore(s.flipBit(m.Disk.Copy()))
		s.note(host, afterDamage)
	}
}

// flipBit changes a bit near the end of what has been written to one of the files.
func (s *striker) flipBit(files map[string][]byte) map[string][]byte {
	if len(files) == 0 {
		return files
	}
	data := files[pick(s.Rand, slices.Sorted(maps.Keys(files))...)]
	end := len(data)
	for end > 0 && data[end-1] == 0 {
		end--
	}
	if end > 0 {
		data[end-1-s.Rand.IntN(min(end, 300))] ^= 1 << s.Rand.IntN(8)
	}
	return files
}
