package budget

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/tune"
	"instep/runtime/node"
)

const mib = 1 << 20

func write(t *testing.T, name, text string) {
	t.Helper()
	if err := os.MkdirAll(filepath.Dir(name), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

// hierarchy is how a version of cgroups shows in procfs.
type hierarchy struct{ membership, mount, limitFile string }

var hierarchies = map[string]hierarchy{
	"v1": {"4:memory:%s\n1:cpu:/\n0::/\n", "cgroup cgroup rw,memory", "memory.limit_in_bytes"},
	"v2": {"0::%s\n", "cgroup2 cgroup2 rw", "memory.max"},
}

// machine has 4,000 MiB, five hosts, and folders that stand for procfs and the cgroups.
type machine struct {
	hierarchy
	t       *testing.T
	cluster *deploy.Cluster
	root    string
}

func newMachine(t *testing.T, h hierarchy) machine {
	c, err := deploy.Place(deploy.Plan{Groups: 1, Replicas: 5, Layout: deploy.NodeLayout, Port: 7000})
	if err != nil {
		t.Fatal(err)
	}
	c.Dir = t.TempDir()
	write(t, filepath.Join(c.Dir, "run", "tool"), "")
	return machine{h, t, c, t.TempDir()}
}

func (m machine) limit(path, text string) {
	write(m.t, filepath.Join(m.root, path, m.limitFile), text+"\n")
}

// budget is that of a host in a cgroup, in MiB.
func (m machine) budget(host int, path string) int64 {
	proc := m.t.TempDir()
	write(m.t, filepath.Join(m.root, path, "cgroup.procs"), "")
	write(m.t, filepath.Join(proc, "7", "cgroup"), fmt.Sprintf(m.membership, path))
	write(m.t, filepath.Join(proc, "7", "mountinfo"), "30 20 0:26 / "+m.root+" rw - "+m.mount+"\n")
	if err := os.Symlink("7", filepath.Join(proc, "self")); err != nil {
		m.t.Fatal(err)
	}
	l := NewLimits(m.cluster, host)
	l.cgroups.proc = proc
	l.machine = 4000 * mib
	l.process = math.MaxInt64
	return l.Budget() / mib
}

func TestHostsShareTheLimitsThatTheyAreInside(t *testing.T) {
	for name, h := range hierarchies {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t, h)
			expect := func(what string, got, want int64) {
				t.Helper()
				if got != want {
					t.Errorf("%s: %d MiB, not %d", what, got, want)
				}
			}
			m.limit("/free", "max")
			expect("with no limit", m.budget(0, "/free"), 800)
			m.limit("/all", fmt.Sprint(2000*mib))
			expect("before the others have started", m.budget(0, "/all/0"), 400)
			for host := range 5 {
				m.limit(fmt.Sprint("/own/", host), fmt.Sprint(700*mib))
				m.budget(host, fmt.Sprint("/own/", host))
			}
			expect("in a cgroup of its own", m.budget(0, "/own/0"), 700)
			m.budget(1, "/own/0/inner")
			expect("with one other", m.budget(0, "/own/0"), 350)
			m.limit("/own", fmt.Sprint(1000*mib))
			expect("under a limit for all", m.budget(2, "/own/2"), 200)
			m.cluster.MemoryMiB = 500
			expect("with a given budget", m.budget(2, "/own/2"), 500)
			m.cluster.MemoryMiB = 900
			expect("with one that the cgroup does not allow", m.budget(2, "/own/2"), 700)
		})
	}
}

func TestPressureFollowsWhatIsLive(t *testing.T) {
	c := newMachine(t, hierarchy{}).cluster
	c.MemoryMiB = 128
	levels := make(chan node.Pressure, 16)
	g := NewGauge(NewLimits(c, 0))
	g.OnPressure = func(r Reading) { levels <- r.Pressure }
	defer g.Start()()
	expect := func(want node.Pressure) {
		t.Helper()
		select {
		case got := <-levels:
			if got != want {
				t.Fatalf("memory is %v, not %v: %+v", got, want, g.Reading())
			}
		case <-time.After(30 * time.Second):
			t.Fatalf("memory never became %v: %+v", want, g.Reading())
		}
	}
	var kept [][]byte
	growTo := func(percent int64) {
		runtime.GC()
		kept = append(kept, make([]byte, 128*mib*percent/100-tune.Needed()))
		runtime.GC()
	}
	growTo(67)
	expect(node.MemoryTight)
	growTo(85)
	expect(node.MemoryFull)
	runtime.KeepAlive(kept)
	// Nothing is allocated from here on, so the gauge must look for itself.
	kept = nil
	expect(node.MemoryAmple)
}

// The machine's checker has only the memory that hosts have given back.
func TestMemoryIsGivenBackOnceThePressureHasPassed(t *testing.T) {
	c := newMachine(t, hierarchy{}).cluster
	c.MemoryMiB = 256
	kept := make([][]byte, 8)
	for i := range kept {
		kept[i] = make([]byte, 24*mib)
	}
	runtime.GC()
	g := NewGauge(NewLimits(c, 0))
	defer g.Start()()
	await := func(what string, isSo func() bool) {
		t.Helper()
		for began := time.Now(); !isSo(); time.Sleep(50 * time.Millisecond) {
			if time.Since(began) > 30*time.Second {
				t.Fatalf("%s never came: %+v", what, g.Reading())
			}
		}
	}
	await("pressure", func() bool { return g.Reading().Pressure >= node.MemoryFull })
	clear(kept[4:])
	await("its end", func() bool { return g.Reading().Pressure == node.MemoryAmple })
	clear(kept)
	await("the memory", func() bool {
		var m runtime.MemStats
		runtime.ReadMemStats(&m)
		return m.HeapSys-m.HeapReleased < 24*mib
	})
	runtime.KeepAlive(kept)
}
