package host_test

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"testing"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/internal/engine/host"
	"instep/internal/engine/sim"
	"instep/runtime/node"
)

// needy is one running node that has flushed 300 additions one by one, and must from now on find them all.
func needy(t *testing.T) (*rig, *sim.Machine) {
	return needyAfter(t, wal.Need{Latest: true}, 300)
}

// needyAfter is needy for a node that has had these needs so far.
func needyAfter(t *testing.T, needs wal.Need, additions int) (*rig, *sim.Machine) {
	r := newRig(t, 1, 1, 1, node.KindLink)
	r.adjust = func(cfg *host.Config) { cfg.Needs = needs }
	r.StartAll()
	r.add(0, 5)
	m := r.Machines[0]
	for range additions {
		r.add(0, 1)
	}
	r.adjust = func(cfg *host.Config) { cfg.Needs = wal.Need{Data: true, Latest: true} }
	return r, m
}

// editLog changes the last segment of a host that is down. The edit is told where the log ends.
func (r *rig) editLog(m *sim.Machine, edit func(segment []byte, end int)) {
	_, in, _ := r.scan(m.Disk)
	files := withoutShadows(m.Disk.CopyFlushed())
	clear(m.Disk.Tail)
	edit(files[record.SegmentName(in.Segment.Number)], int(in.Offset()))
	m.Disk.Restore(files)
}

func TestWhatTheDiskProvesLostIsRefusedWithoutAWitness(t *testing.T) {
	for name, test := range map[string]struct {
		end  func(*sim.Machine)
		edit func(segment []byte, end int)
	}{
		"a blank sector that later blocks call flushed": {(*sim.Machine).Kill, func(s []byte, end int) { clear(s[end/512*512-2048:][:512]) }},
		"a blank end before a checkpoint":               {(*sim.Machine).Stop, func(s []byte, end int) { clear(s[end/512*512-2048:]) }},
	} {
		t.Run(name, func(t *testing.T) {
			r, m := needy(t)
			test.end(m)
			r.editLog(m, test.edit)
			clear(m.Disk.Witness())
			names := slices.Sorted(maps.Keys(m.Disk.Copy()))
			for try := range 2 {
				if m.Start(); m.Host != nil || !errors.Is(r.Err, wal.ErrLostData) {
					t.Fatalf("start %d gave %v", try, r.Err)
				}
				r.Err = nil
			}
			if now := slices.Sorted(maps.Keys(m.Disk.Copy())); !slices.Equal(now, names) {
				t.Errorf("the refusals turned %v into %v", names, now)
			}
		})
	}
}

func TestNothingAfterTheWitnessesBlockCostsANode(t *testing.T) {
	for name, edit := range map[string]func(segment []byte, end int){
		"a bit in unused space":    func(s []byte, _ int) { s[len(s)-100] = 1 },
		"a bit just after the end": func(s []byte, end int) { s[end+2] = 1 },
		"the start of a long block with zeros in it": func(s []byte, end int) {
			copy(s[end:], "\x00\x00\x01\x00its  sum\xfeE")
			s[end+8192] = 'x'
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, m := needy(t)
			m.Kill()
			r.editLog(m, edit)
			r.expect(m, record.Intact, 305)
			if kept, _ := fs.Glob(m.Disk, "damaged-*"); kept != nil {
				t.Errorf("it kept %v", kept)
			}
		})
	}
}

func TestAnOldWitnessDoesNotVouchForDamageAfterItsBlock(t *testing.T) {
	r, m := single(t)
	old := slices.Clone(m.Disk.Witness())
	for range 300 {
		r.add(0, 1)
	}
	m.Kill()
	r.editLog(m, func(s []byte, end int) { clear(s[end/512*512-2048:][:512]) })
	copy(m.Disk.Witness(), old)
	if m.Start(); m.Host.Nodes()[0].Boot != record.Unknown {
		t.Errorf("it booted %v", m.Host.Nodes()[0].Boot)
	}
}

func TestHostsShareAllOfTheFreeSpace(t *testing.T) {
	const sharers, size = 100, 100 << 20
	r := newRig(t, 1, 1, 1, node.KindLink)
	m := r.Machines[0]
	m.Disk.Size, r.options.DiskSharers = size, float64(sharers)
	m.Start()
	if budget := m.Host.Stats().Log.Budget; budget > size/sharers {
		t.Errorf("each of %d hosts on %d bytes has a budget of %d", sharers, size, budget)
	}
}
