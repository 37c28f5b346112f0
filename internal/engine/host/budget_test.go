package host_test

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/host"
	"instep/internal/engine/sim"
	"instep/runtime/node"
)

// flood writes to a host's first node until its log has grown to a position, with up to window
// requests unanswered. It gives the most that the disk held.
func (r *rig) flood(m *sim.Machine, position, window int64) (peak int) {
	r.t.Helper()
	for m.Host != nil && m.Host.Stats().Log.Position < position {
		for c := r.clients[0]; c.sent-int64(len(c.answers)) < window; {
			c.add(1)
		}
		r.Run(time.Millisecond)
		peak = max(peak, m.Disk.Used())
	}
	if m.Host == nil {
		r.t.Fatalf("the host stopped, with %d bytes on its disk: %v", m.Disk.Used(), r.Err)
	}
	r.Run(time.Second)
	return peak
}

func TestTheRecordingNeverFillsTheDisk(t *testing.T) {
	const size = 512 << 10
	for name, prepare := range map[string]func(*rig, *sim.Disk){
		"a small disk": func(_ *rig, d *sim.Disk) { d.Size = size },
		"a slow one":   func(_ *rig, d *sim.Disk) { d.Size, d.Latency = size, 30*time.Millisecond },
		"a set budget": func(r *rig, _ *sim.Disk) { r.options.DiskBudget = size },
		"one of eight": func(r *rig, d *sim.Disk) { d.Size, r.options.DiskSharers = size, 8 },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, 3, 1, node.KindLink)
			m := r.Machines[0]
			prepare(r, m.Disk)
			m.Start()
			if peak := r.flood(m, 10*size, 2000); peak > size {
				t.Errorf("the folder took %d bytes", peak)
			}
			m.Kill()
			r.expect(m, record.Intact, r.clients[0].sent)
		})
	}
}

func TestAHostStartsOnADiskThatItsRecordingHasFilled(t *testing.T) {
	r, m := single(t)
	r.flood(m, 3<<20, 20000)
	total := r.add(0, 1)
	m.Stop()
	m.Disk.Size = m.Disk.Used()
	r.expect(m, record.Intact, total)
	r.flood(m, 6<<20, 20000)
}

func TestAFileSystemWithoutFallocateWorks(t *testing.T) {
	r, m := single(t)
	m.Disk.NoAllocate = true
	r.flood(m, 6<<20, 100000) // with flushes so large, segments would be allocated and not zeroed
}

func TestASmallBudgetIsNotFullUntilTheStateOutgrowsIt(t *testing.T) {
	var said strings.Builder
	r := newRig(t, 1, 1, 1, node.KindLink)
	r.adjust = func(cfg *host.Config) { cfg.Log = slog.New(slog.NewTextHandler(&said, nil)) }
	m := r.Machines[0]
	m.Disk.Size = 512 << 10
	m.Start()
	r.flood(m, 1<<20, 2000)
	if strings.Contains(said.String(), "no room") {
		t.Fatal(said.String())
	}
	m.Stop()
	r.options.DiskBudget = 8 << 10
	m.Start()
	r.add(0, 1)
	if !strings.Contains(said.String(), "no room for more data") {
		t.Error(said.String())
	}
}
