package audit

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// shutDown stops hosts cleanly, and takes what their machines had in memory.
func (r *trial) shutDown(hosts ...int) {
	r.end(pick(syscall.SIGINT, syscall.SIGTERM), hosts...)
	r.forget(hosts...)
}

// snapshot copies all that a stopped host has on its disk. Putting that back leaves no trace, as with a snapshot of the volume.
func (r *trial) snapshot(h int) (putBack func()) {
	data := filepath.Join(r.t.TempDir(), "data")
	must(r.t, os.CopyFS(data, os.DirFS(r.hosts[h].data)))
	paths, err := filepath.Glob(filepath.Join(r.dir, "run", fmt.Sprintf("host-%d.*", h)))
	must(r.t, err)
	files := map[string][]byte{}
	for _, path := range paths {
		files[path], err = os.ReadFile(path)
		must(r.t, err)
	}
	return func() {
		r.wipe(h)
		must(r.t, os.CopyFS(r.hosts[h].data, os.DirFS(data)))
		for path, content := range files {
			if strings.HasSuffix(path, ".seal") { // It names its own time of birth, which no program can set.
				must(r.t, os.Remove(path))
			} else {
				must(r.t, os.WriteFile(path, content, 0o600))
			}
		}
	}
}

func (r *trial) awaitStatus(words string) {
	r.t.Helper()
	r.eventually(func() string {
		if out, _ := r.instep("status"); !strings.Contains(string(out), words) {
			return fmt.Sprintf("status does not say %q: %s", words, out)
		}
		return ""
	})
}

func TestCleanReboots(t *testing.T) {
	inLayouts(t, "host", func(t *testing.T, layout string) {
		r := newTrial(newCluster(t, layout, 2))
		r.inflictAll([]fault{
			{"one is dead, and two reboot one after the other", func(r *trial) {
				r.kill(r.h[4])
				r.shutDown(r.h[0])
				r.shutDown(r.h[1])
				r.start(r.h[:2]...)
				r.mustServe(r.h[:4])
			}},
			{"all reboot twice, and one never returns", func(r *trial) {
				for range 2 {
					r.shutDown(r.h...)
					r.start(r.h[1:]...)
					r.mustServe(r.h[1:])
				}
			}},
			{"two are dead, and a third restarts", func(r *trial) {
				r.kill(r.h[3:]...)
				r.end(syscall.SIGTERM, r.h[0])
				r.start(r.h[0])
				r.mustServe(r.h[:3])
			}},
			{"all reboot, and three are restarted while they wait for a fourth", func(r *trial) {
				for range 2 {
					r.shutDown(r.h...)
					r.start(r.h[:3]...)
					r.awaitStatus("it stopped cleanly, and starts once it reaches more of")
				}
				r.start(r.h[3])
				r.mustServe(r.h[:4])
			}},
		}, 1)
		r.finish(passes, "--lost=-1")
	})
}

func TestOldSeals(t *testing.T) {
	together(t)
	r := newTrial(newCluster(t, "node", 1))
	// Two hosts go back to their seals, after a life in which they have confirmed writes with only a third, which is then dead.
	after := func(name string, life func(hosts ...int)) fault {
		return fault{"two go back to their seals after " + name, func(r *trial) {
			old := r.h[:2]
			r.end(syscall.SIGINT, old...)
			first, second := r.snapshot(old[0]), r.snapshot(old[1])
			life(old...)
			r.mend(name)
			r.net.split(r.h[:3], r.h[3:])
			r.mustServe(r.h[:3])
			r.kill(r.h[:3]...)
			r.reboot(old...)
			first()
			second()
			r.net.reset()
			r.net.heal()
			r.bar(r.h, func() { r.start(old...) })
			r.awaitStatus(fmt.Sprintf("start host %d, on an empty disk", r.h[2]))
		}}
	}
	r.inflictAll([]fault{
		after("a reboot", r.forget),
		after("a restart", func(...int) {}),
		after("a time on empty disks", func(hosts ...int) {
			for _, h := range hosts {
				seals, err := filepath.Glob(filepath.Join(r.dir, "run", fmt.Sprintf("host-%d.*sealed", h)))
				must(t, err)
				must(t, os.Remove(seals[0]))
				r.wipe(h)
				r.reboot(h)
			}
		}),
		after("their referees have lost their memory", func(hosts ...int) {
			r.mend("the restart")
			r.kill(r.all()...)
			r.reboot(r.all()...)
		}),
	}, 1)
	r.finish(r.showsLoss)
}

func TestTrustOpensAGroupThatWaitsForReferees(t *testing.T) {
	together(t)
	r := newTrial(newCluster(t, "node", 1))
	r.load.start(2 * time.Millisecond)
	r.mustServe(r.all())
	r.load.stop()
	r.awaitNoLag()
	r.shutDown(r.all()...)
	r.startSealed(0, 1, 2)
	if out, err := r.trust(0, 1, 2); err == nil || !strings.Contains(string(out), "nothing was changed") || !strings.Contains(string(out), "old_disks=1") {
		t.Fatalf("trust gave %v: %s", err, out)
	}
	if out, _ := r.instep("set", "old_disks=1"); !strings.Contains(string(out), "have saved the settings") { // two hosts are off
		t.Fatalf("set says %s", out)
	}
	if out, err := r.trust(0, 1, 2); err != nil {
		t.Fatalf("trust: %v: %s", err, out)
	}
	r.load.start(2 * time.Millisecond)
	r.mustServe(r.all()[:3])
	r.conclude()
	r.end(syscall.SIGINT, r.all()...)
	if out, err := r.instep("down"); err != nil { // set has started a checker
		t.Errorf("down: %v: %s", err, out)
	}
}

func TestOldDisks(t *testing.T) {
	together(t)
	r := newTrial(newCluster(t, "node", 1))
	set := func(value string) ([]byte, error) {
		r.end(syscall.SIGINT, r.all()...)
		defer r.mend("a change of old_disks")
		return r.instep("set", "old_disks="+value)
	}
	if out, err := set("3"); err == nil || !strings.Contains(string(out), "from 0 to 2") {
		t.Errorf("set gave %v: %s", err, out)
	}
	for oldDisks := range 2 {
		if out, err := set(strconv.Itoa(oldDisks)); err != nil {
			t.Fatalf("set: %v: %s", err, out)
		}
		needed := 3 + oldDisks
		r.inflictAll([]fault{
			{"all lose power, and just enough return", func(r *trial) {
				r.kill(r.h...)
				r.reboot(r.h...)
				r.bar(r.h, func() { r.start(r.h[1:needed]...) })
				r.start(r.h[needed])
				r.mustServe(r.h[1 : needed+1])
			}},
			{"all lose power, and one of those that return is blank", func(r *trial) {
				r.kill(r.h...)
				r.wipe(r.h[0])
				r.reboot(r.h...)
				r.bar(r.h, func() { r.start(r.h[:needed]...) })
				r.start(r.h[needed])
				r.mustServe(r.h[:needed+1])
			}},
		}, 1)
	}
	r.finish(r.showsLoss)
}

// trustThenGoBack has three hosts confirm writes after a trust, beside as few others as that allows. All die, and some of the three go back to their seals.
func trustThenGoBack(t *testing.T, old ...int) *trial {
	together(t)
	r := newTrial(newCluster(t, "node", 1))
	r.shutDown(r.all()...)
	var snapshots []func()
	for _, h := range old {
		snapshots = append(snapshots, r.snapshot(h))
	}
	r.startSealed(0, 1, 2)
	running := []int{0, 1, 2}
	out, err := r.trust(0, 1, 2)
	if err != nil && strings.Contains(string(out), "start 1 more") {
		running = append(running, 3)
		r.wipe(3)
		r.startAndBoot(3)
		r.eventually(func() string { // trust rightly refuses beside a host that gives no report yet
			if role := r.status()[3].Role; slices.Contains([]string{"starting", "down", "unreachable", "hung"}, role) {
				return "node 3 is " + role
			}
			return ""
		})
		out, err = r.trust(0, 1, 2)
	}
	if err != nil {
		t.Fatalf("trust: %v: %s", err, out)
	}
	r.load.start(20 * time.Millisecond)
	r.mustServe(r.all()[:3])
	r.kill(running...)
	r.reboot(old...)
	for _, putBack := range snapshots {
		putBack()
	}
	return r
}

func TestOneOldSealDoesNotUndoATrust(t *testing.T) {
	r := trustThenGoBack(t, 0)
	r.bar(r.all(), func() { r.startAndBoot(0, 1, 3, 4) })
	r.conclude()
}

func TestTwoOldSealsDoNotUndoATrust(t *testing.T) {
	r := trustThenGoBack(t, 0, 1)
	r.bar(r.all(), func() {
		r.startAndBoot(0, 1, 3, 4)
		r.load.served(r.on(r.all()), time.Minute) // hosts that wait for referees ask again and again
	})
	r.conclude()
}

// startSealed starts hosts that are too few for their seals.
func (r *trial) startSealed(hosts ...int) {
	r.start(hosts...)
	for _, h := range hosts {
		r.eventually(func() string {
			if role := r.status()[h].Role; role != "sealed" {
				return fmt.Sprintf("node %d is %s", h, role)
			}
			return ""
		})
	}
	r.awaitStatus("instep trust")
}

func (r *trial) trust(nodes ...int) ([]byte, error) {
	args := []string{"trust", "--accept-loss"}
	for _, id := range nodes {
		args = append(args, strconv.Itoa(id))
	}
	return r.instep(args...)
}
