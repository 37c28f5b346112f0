package sim

import (
	"slices"
	"time"

	"instep/runtime/record"
)

// Fault is a kind of thing that goes wrong.
type Fault string

// The faults.
const (
	Kill      Fault = "kill"
	KillAll   Fault = "kill-all"
	Stop      Fault = "stop"
	Pause     Fault = "pause"
	Skew      Fault = "skew" // of a clock, fast or slow
	Partition Fault = "partition"
	OneWay    Fault = "one-way"
	Reset     Fault = "reset" // of a connection, in the middle of a message
	Hang      Fault = "hang"  // of a disk
	FullDisk  Fault = "full-disk"
	BadFlush  Fault = "bad-flush"
	Power     Fault = "power"
	PowerAll  Fault = "power-all"
	Wipe      Fault = "wipe"
	Rollback  Fault = "rollback"
	BitFlip   Fault = "bit-flip"
)

// Faults lists them all.
var Faults = []Fault{Kill, KillAll, Stop, Pause, Skew, Partition, OneWay, Reset, Hang, FullDisk, BadFlush, Power, PowerAll, Wipe, Rollback, BitFlip}

// LosesEvents reports whether a host may lose recorded events, or the witness that shows it has not.
func (f Fault) LosesEvents() bool {
	return slices.Contains([]Fault{BadFlush, Power, PowerAll, Wipe, Rollback, BitFlip}, f)
}

// Nemesis injects faults into a cluster. It never lets more than a minority of a group
// be without flushed data at once; a host counts so until its nodes arm their witness again.
type Nemesis struct {
	// Target, if set, names a machine that is worth hitting, such as a leader's, or gives -1.
	Target func() int
	// Counts has the faults so far.
	Counts map[Fault]int
	// Losses lists the hosts that may have lost recorded events, or the witness that shows they have not.
	Losses []int

	cluster *Cluster
	menu    []Fault
	copies  []map[string][]byte // by machine, an earlier copy of its folder
	lost    []bool
	stopped bool
}

// Unleash starts to inject faults, about gap apart. Each run draws its own mix of the given kinds.
func (c *Cluster) Unleash(gap time.Duration, kinds []Fault) *Nemesis {
	n := &Nemesis{
		Counts: map[Fault]int{}, Losses: []int{}, cluster: c,
		copies: make([]map[string][]byte, len(c.Machines)), lost: make([]bool, len(c.Machines)),
	}
	for len(n.menu) == 0 {
		for _, f := range kinds {
			if c.Rand.IntN(3) == 0 {
				n.menu = append(n.menu, slices.Repeat([]Fault{f}, 1+c.Rand.IntN(4))...)
			}
		}
	}
	var next func()
	next = func() {
		n.strike()
		n.after(time.Duration(c.Rand.ExpFloat64()*float64(gap)), next)
	}
	n.after(gap, next)
	return n
}

// Calm ends every fault, and starts every host.
func (n *Nemesis) Calm() {
	c := n.cluster
	n.stopped = true
	for i, m := range c.Machines {
		for j := range c.Machines {
			c.Cut(i, j, false)
		}
		m.Disk.Full, m.Disk.Failing = false, false
		if p := m.process; p != nil {
			p.fuse = 0
		}
		m.Pause(false)
		m.Skew(100)
		m.Hang(false)
		// A host may be about to stop for a flush that has already failed.
		m.Start()
		c.After(time.Second, m.Start)
	}
}

func (n *Nemesis) after(d time.Duration, f func()) {
	n.cluster.After(d, func() {
		if !n.stopped {
			f()
		}
	})
}

// later calls f when a fault has lasted for anything from a millisecond to some seconds.
func (n *Nemesis) later(f func()) {
	c := n.cluster
	n.after(time.Duration(c.Rand.Int64N(int64(time.Millisecond<<(3+c.Rand.IntN(10))))), f)
}

// revive starts a host later. Now and then it crashes again while it recovers.
func (n *Nemesis) revive(m *Machine) {
	n.later(func() {
		if r := n.cluster.Rand; m.process == nil && r.IntN(8) == 0 {
			m.CrashAt(1+r.IntN(12), false)
			n.revive(m)
		} else if m.Start(); m.process == nil || m.process.fuse > 0 {
			n.revive(m)
		}
	})
}

func (n *Nemesis) strike() {
	c := n.cluster
	f, m := n.menu[c.Rand.IntN(len(n.menu))], c.Machines[c.Rand.IntN(len(c.Machines))]
	if n.Target != nil && c.Rand.IntN(2) == 0 {
		if i := n.Target(); i >= 0 {
			m = c.Machines[i]
		}
	}
	if n.inject(f, m) {
		n.Counts[f]++
		for id := range c.Machines {
			if f == PowerAll || id == m.id && f.LosesEvents() {
				n.Losses = append(n.Losses, id)
			}
		}
	}
	if i := c.Rand.IntN(len(c.Machines)); slices.Contains(n.menu, Rollback) && c.Rand.IntN(2) == 0 {
		n.copies[i] = c.Machines[i].Disk.Copy()
	}
}

func (n *Nemesis) inject(f Fault, m *Machine) bool {
	c := n.cluster
	switch f {
	case Kill, Power:
		m.CrashAt(1+c.Rand.IntN(16), f == Power)
		n.revive(m)
	case KillAll, PowerAll:
		for _, m := range c.Machines {
			m.CrashAt(1+c.Rand.IntN(3), f == PowerAll)
			n.revive(m)
		}
	case Stop:
		m.Stop()
		n.revive(m)
	case Pause:
		m.Pause(true)
		n.later(func() { m.Pause(false) })
	case Hang:
		m.Hang(true)
		n.later(func() { m.Hang(false) })
	case Skew:
		m.Skew([]int{5, 50, 200, 1000}[c.Rand.IntN(4)])
		n.later(func() { m.Skew(100) })
	case Partition, OneWay:
		n.partition(m, f == OneWay)
	case Reset:
		c.Break(m.id)
	case FullDisk, BadFlush:
		m.Disk.Full, m.Disk.Failing = f == FullDisk, f == BadFlush
		n.later(func() {
			m.Disk.Full, m.Disk.Failing = false, false
			n.after(time.Second, func() { n.revive(m) })
			n.revive(m)
		})
	default:
		return n.damage(f, m)
	}
	return true
}

func (n *Nemesis) partition(m *Machine, oneWay bool) {
	c := n.cluster
	inside := make([]bool, len(c.Machines))
	inside[c.Rand.IntN(len(inside))] = c.Rand.IntN(2) == 0
	inside[m.id] = true
	// With a slow clock, a machine that is cut off goes on believing what it did.
	outward, slow := c.Rand.IntN(2) == 0, slices.Contains(n.menu, Skew) && c.Rand.IntN(2) == 0
	set := func(cut bool) {
		if slow && cut {
			m.Skew(5)
		} else if slow {
			m.Skew(100)
		}
		for i := range inside {
			for j := range inside {
				if inside[i] != inside[j] && (!oneWay || inside[i] == outward) {
					c.Cut(i, j, cut)
				}
			}
		}
	}
	set(true)
	n.later(func() { set(false) })
}

// damage takes flushed data from a machine, if its groups can bear it.
func (n *Nemesis) damage(f Fault, m *Machine) bool {
	c, others := n.cluster, 0
	for i, other := range c.Machines {
		if n.lost[i] = n.lost[i] && !other.armed(); n.lost[i] && other != m {
			others++
		}
	}
	if 2*(others+1) >= c.file.Replicas || f == Rollback && n.copies[m.id] == nil {
		return false
	}
	m.settle()
	m.Kill()
	switch n.lost[m.id] = true; f {
	case Wipe:
		m.Disk.Restore(nil)
	case Rollback:
		m.Disk.Restore(n.copies[m.id])
	default:
		n.flip(m.Disk)
	}
	n.revive(m)
	return true
}

// armed reports whether a running host's witness is armed for all its nodes.
func (m *Machine) armed() bool {
	w := record.ReadWitness(m.Disk.witness)
	if m.Host == nil || w == nil {
		return false
	}
	for slot := range m.cluster.file.NodesOn(m.id) {
		if !w.IsArmed(slot) {
			return false
		}
	}
	return true
}

// flip changes a bit of the log in the part that recovery reads: after the last checkpoint.
func (n *Nemesis) flip(d *Disk) {
	folder, err := record.List(d)
	if err != nil || len(folder.Segments) == 0 {
		return
	}
	s, r := folder.Segments[len(folder.Segments)-1], n.cluster.Rand
	from := s.Body.Position
	for _, c := range folder.Checkpoints {
		from = max(from, c.Position)
	}
	in := folder.Read(from)
	for in.Next() {
	}
	if in.Close(); in.Segment.Number == s.Number && in.Place.Position > from {
		files := d.Copy()
		files[record.SegmentName(s.Number)][from+r.Int64N(in.Place.Position-from)-s.Start.Position] ^= 1 << r.IntN(8)
		d.Restore(files)
	}
}
