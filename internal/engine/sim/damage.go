package sim

// This file has the faults that take flushed data from a machine.

import (
	"bytes"
	"maps"
	"slices"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/deploy"
)

// rot is a bit that was flipped under a running host.
type rot struct {
	machine       *Machine
	name          string
	from          int
	before, after []byte // the file's bytes around it
}

// damage wipes a machine's disk, rolls it back or flips a bit of its log, if its groups can bear it.
func (n *Nemesis) damage(f Fault, m *Machine) bool {
	if f == Rollback && n.copies[m.id] == nil || !n.lose(n.cluster.file.NodesOn(m.id)...) {
		return false
	}
	m.finishPowerCut()
	m.Kill()
	switch f {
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

// lose counts nodes as without their data, unless that would be so of half of a group.
func (n *Nemesis) lose(nodes ...deploy.Node) bool {
	file := n.cluster.file
	for _, node := range file.Nodes {
		n.lost[node.ID] = n.lost[node.ID] && !n.sound(node)
	}
	for _, node := range nodes {
		count := 0
		for _, peer := range file.Group(node.Group) {
			if n.lost[peer.ID] || peer.ID == node.ID {
				count++
			}
		}
		if 2*count >= file.Replicas {
			return false
		}
	}
	for _, node := range nodes {
		n.lost[node.ID] = true
	}
	return true
}

// sound reports whether a node is running with its witness armed, on a disk that has no rot.
func (n *Nemesis) sound(node deploy.Node) bool {
	m := n.cluster.Machines[node.Host]
	w := record.ReadWitness(m.Disk.witness)
	if m.Host == nil || w == nil || slices.ContainsFunc(n.rots, func(r rot) bool { return r.machine == m && r.remains() }) {
		return false
	}
	return w.IsArmed(n.slot(node))
}

func (n *Nemesis) slot(node deploy.Node) int {
	return slices.IndexFunc(n.cluster.file.NodesOn(node.Host), func(other deploy.Node) bool { return other.ID == node.ID })
}

// flip changes a bit of the last segment in the part that recovery reads: after the last checkpoint.
func (n *Nemesis) flip(d *Disk) {
	folder, err := record.List(d)
	if err != nil || len(folder.Segments) == 0 {
		return
	}
	s := folder.Segments[len(folder.Segments)-1]
	from := s.Body.Position
	for _, c := range folder.Checkpoints {
		from = max(from, c.Position)
	}
	in := folder.Read(from)
	defer in.Close()
	name := record.SegmentName(s.Number)
	to := from
	for in.Next() {
		if source, _ := in.Source(); source == name {
			to = in.Place.Position
		}
	}
	if to > from {
		d.Rot(name, from+n.cluster.Rand.Int64N(to-from)-s.Start.Position)
	}
}

// damageCheckpoints flips a bit in each checkpoint of one node of every group. The
// first group's node is on the given machine, and the others on the machines after it.
func (n *Nemesis) damageCheckpoints(first *Machine) (damaged bool) {
	c := n.cluster
	for g := range c.file.Groups {
		m := c.Machines[(first.id+g)%len(c.Machines)]
		group := c.file.Group(g)
		i := slices.IndexFunc(group, func(node deploy.Node) bool { return node.Host == m.id })
		if i < 0 || !n.lose(group[i]) {
			continue
		}
		m.finishPowerCut()
		m.Kill()
		if folder, err := record.List(m.Disk); err == nil {
			for _, file := range folder.Checkpoints {
				if file.Slot == n.slot(group[i]) {
					m.Disk.Rot(file.Name(), c.Rand.Int64N(int64(len(m.Disk.files[file.Name()].data))))
				}
			}
		}
		n.revive(m)
		n.Losses = append(n.Losses, m.id)
		damaged = true
	}
	return damaged
}

// rot flips a bit of a segment or a checkpoint, and leaves the host running.
func (n *Nemesis) rot(m *Machine) bool {
	random := n.cluster.Rand
	m.finishPowerCut()
	names := slices.Sorted(maps.Keys(m.Disk.files))
	names = slices.DeleteFunc(names, func(name string) bool { return name[0] < '0' || name[0] > '9' })
	if len(names) == 0 {
		return false
	}
	name := names[random.IntN(len(names))]
	used := bytes.TrimRight(m.Disk.files[name].data, "\x00")
	if len(used) == 0 || !n.lose(n.cluster.file.NodesOn(m.id)...) {
		return false
	}
	at := random.IntN(len(used))
	from := max(0, at-32)
	before := slices.Clone(used[from : at+1])
	m.Disk.Rot(name, int64(at))
	n.rots = append(n.rots, rot{m, name, from, before, slices.Clone(used[from : at+1])})
	return true
}

// remains reports whether the host has neither written over the bit nor got rid of its file.
func (r rot) remains() bool {
	f := r.machine.Disk.files[r.name]
	return f != nil && r.from < len(f.data) && bytes.HasPrefix(f.data[r.from:], r.after)
}

// UndoRot flips back the bits of the fault Rot that remain, in files that
// the hosts no longer need or have yet to scrub. The trace checker would rightly refuse those.
func (n *Nemesis) UndoRot() {
	for _, r := range slices.Backward(n.rots) {
		if r.remains() {
			copy(r.machine.Disk.files[r.name].data[r.from:], r.before)
		}
	}
}
