package audit

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// moveAway kills a host, whose next start is then as on another computer. The result kills it, and gives the first one's disk and memory back.
func (r *trial) moveAway(h int) (comeBack func()) {
	r.kill(h)
	putBack := r.snapshot(h)
	paths, err := filepath.Glob(fmt.Sprintf("%s/host-%d.*", r.witnesses, h))
	must(r.t, err)
	aside := filepath.Join(r.witnesses, "aside")
	must(r.t, os.MkdirAll(aside, 0o700))
	for _, path := range paths {
		must(r.t, os.Rename(path, filepath.Join(aside, filepath.Base(path))))
	}
	return func() {
		r.kill(h)
		r.reboot(h)
		putBack()
		for _, path := range paths {
			must(r.t, os.Rename(filepath.Join(aside, filepath.Base(path)), path))
		}
	}
}

// rebootCleanly returns once the hosts have spent their seals.
func (r *trial) rebootCleanly(hosts ...int) {
	r.shutDown(hosts...)
	r.startAndBoot(hosts...)
}

func (r *trial) startAndBoot(hosts ...int) {
	before := r.bootCounts()
	r.start(hosts...)
	for _, h := range hosts {
		r.eventually(func() string {
			if r.bootCounts()[h] == before[h] {
				return fmt.Sprintf("host %d has not booted", h)
			}
			return ""
		})
	}
}

func (r *trial) cutOthersInTurn() {
	for _, h := range r.h[1:] {
		r.mend("the last fault")
		r.kill(h)
		r.reboot(h)
	}
}

// barOldComputer requires that nothing is served once some hosts have started on a whole network. It then empties the old computer's disk.
func (r *trial) barOldComputer(h int, start func()) {
	r.net.reset()
	r.bar(r.h, func() {
		r.net.heal()
		start()
		r.load.served(r.on(r.h), 5*time.Second) // They may need longer than one election to find each other.
	})
	r.kill(h)
	r.wipe(h)
}

// A host confirms writes on another computer, with only two others. Those three die, and its first computer comes back.
func TestAFirstComputerNeverCountsAgain(t *testing.T) {
	after := func(name string, early, late func(*trial)) fault {
		return fault{name, func(r *trial) {
			comeBack := r.moveAway(r.h[0])
			early(r)
			r.mend("a move")
			r.net.split(r.h[:3], r.h[3:])
			r.mustServe(r.h[:3])
			comeBack()
			r.isolate(r.h[0])
			late(r)
			r.kill(r.h[1:3]...)
			r.barOldComputer(r.h[0], func() {})
		}}
	}
	together(t)
	for _, f := range []fault{
		after("the others reboot cleanly", func(*trial) {}, func(r *trial) {
			r.rebootCleanly(r.h[3:]...)
			r.startAndBoot(r.h[0])
		}),
		after("it reboots cleanly, and its referees have lost power in turn", (*trial).cutOthersInTurn, func(r *trial) {
			r.startAndBoot(r.h[0])
			r.rebootCleanly(r.h[0])
		}),
		after("the second began empty, and its referees have lost power in turn", func(r *trial) {
			r.wipe(r.h[0])
			r.cutOthersInTurn()
		}, func(r *trial) { r.startAndBoot(r.h[0]) }),
		after("its disk was too full for the name of its life", func(*trial) {}, func(r *trial) {
			names, err := filepath.Glob(filepath.Join(r.hosts[r.h[0]].data, "*.lives"))
			must(r.t, err)
			must(r.t, os.Remove(names[0]))
			r.startAndBoot(r.h[0])
		}),
	} {
		t.Run(f.name, func(t *testing.T) {
			together(t)
			r := newTrial(newCluster(t, "node", 1))
			r.inflictAll([]fault{f}, 1)
			r.conclude()
		})
	}
}

// outliveWithTwo has host 0 confirm writes on a second computer, with only hosts 3 and 4. Those die, and its first computer comes back.
func (r *trial) outliveWithTwo() {
	comeBack := r.moveAway(0)
	r.mend("a move")
	r.net.split([]int{0, 3, 4}, []int{1, 2})
	r.mustServe([]int{0, 3, 4})
	comeBack()
	r.kill(3, 4)
	r.net.reset()
	r.net.heal()
	r.start(0)
	r.awaitStatus("has since run on another computer")
}

func TestStatusAdvisesBesideAFirstComputer(t *testing.T) {
	together(t)
	r := newTrial(newCluster(t, "node", 1))
	r.inflictAll([]fault{{"a first computer is back, and two others are dead", func(r *trial) {
		r.outliveWithTwo()
		r.awaitStatus("leave it as it is")
		r.awaitStatus("start host 3, host 4, on an empty disk")
		r.reboot(3, 4)
		r.start(3, 4)
		r.awaitStatus("reboot this one")
		r.isolate(0) // so that its peers have last heard of the life that they refused
		r.rebootCleanly(0)
		r.awaitBoot(0)
		if out, _ := r.instep("status"); strings.Contains(string(out), "another computer") {
			t.Errorf("status still blames the computer: %s", out)
		}
	}}}, 1)
	r.conclude()
}

// Here a disk counts after a reboot, however old it is.
func TestTheAdviceForAFirstComputerLosesNoWrite(t *testing.T) {
	together(t)
	r := newTrial(newCluster(t, "node", 1))
	r.end(syscall.SIGINT, r.all()...)
	if out, err := r.instep("set", "old_disks=0"); err != nil {
		t.Fatalf("set: %v: %s", err, out)
	}
	r.inflictAll([]fault{{"an operator does what status says", func(r *trial) {
		r.outliveWithTwo()
		if out, _ := r.instep("status"); strings.Contains(string(out), "reboot this one") {
			r.rebootCleanly(0)
			r.mustServe(r.h)
			return
		}
		r.start(3, 4)
		r.awaitStatus("or else stop host 0, delete")
		r.end(syscall.SIGINT, 0)
		r.wipe(0)
	}}}, 1)
	r.conclude()
}

// Two machines come up without their volumes, and are told to found the cluster. They confirm writes with only a third, and get their volumes back.
func TestAFoundingThatFailsSpendsTheSeal(t *testing.T) {
	together(t)
	r := newTrial(planCluster(t, design, false))
	r.inflictAll([]fault{{"two go back to their seals after a refused founding", func(r *trial) {
		old := r.h[:2]
		r.shutDown(old...)
		sealed := map[int]host{}
		var runs []*job
		for _, h := range old {
			sealed[h] = *r.hosts[h]
			r.install(h)
			runs = append(runs, r.run(h, "--found"))
		}
		r.awaitWhole("a refused founding")
		r.kill(r.h[3:]...)
		r.mustServe(r.h[:3])
		r.kill(r.h[2])
		for i, h := range old {
			must(t, runs[i].cmd.Process.Signal(syscall.SIGTERM))
			<-runs[i].done
			*r.hosts[h] = sealed[h]
		}
		r.reboot(old...)
		r.start(r.h[3:]...)
		r.bar(r.h, func() { r.startAndBoot(old...) })
	}}}, 1)
	r.conclude()
}

// The second computer is cut off from one peer all along, which must thus hear of it from the leader.
func TestAFirstComputerOfThreeNeverCountsAgain(t *testing.T) {
	together(t)
	r := newTrial(recipe{layout: "node", groups: 1, options: []string{"--replicas", "3"}}.create(t))
	r.inflictAll([]fault{{"the second computer meets only the leader", func(r *trial) {
		leader, moved, third := r.h[0], r.h[1], r.h[2]
		comeBack := r.moveAway(moved)
		r.net.split([]int{moved}, []int{third})
		r.start(moved)
		r.awaitWhole("a move")
		r.kill(third)
		r.mustServe(r.h[:2])
		r.kill(leader)
		comeBack()
		r.barOldComputer(moved, func() { r.start(moved, third) })
	}}}, 1)
	r.conclude()
}

// If the first computer were let in after the power cut, it could confirm writes that the second, which is sure too, lacks.
func TestAFirstComputerStaysOutAfterAPowerCut(t *testing.T) {
	together(t)
	r := newTrial(newCluster(t, "node", 1))
	r.inflictAll([]fault{{"all its peers lose power", func(r *trial) {
		comeBack := r.moveAway(r.h[0])
		r.mend("a move")
		r.mustServe(r.h)
		comeBack()
		r.kill(r.h[1:]...)
		r.reboot(r.h[1:]...)
		r.barOldComputer(r.h[0], func() { r.startAndBoot(r.h...) })
	}}}, 1)
	r.conclude()
}

// The peers keep run/ on a drive that has no block free from before they meet the second computer until they lose power.
func TestAFirstComputerStaysOutAfterAPowerCutOfFullDisks(t *testing.T) {
	together(t)
	d := newCachingDrive(t)
	r := newTrial(newCluster(t, "node", 1))
	r.kill(r.all()...)
	run := filepath.Join(r.dir, "run")
	must(t, os.RemoveAll(run))
	must(t, os.Mkdir(d.mount+"/run", 0o700))
	must(t, os.Symlink(d.mount+"/run", run))
	r.inflictAll([]fault{{"no peer has room for another file", func(r *trial) {
		r.mustServe(r.h)
		comeBack := r.moveAway(r.h[0])
		r.isolate(r.h[0])
		r.startAndBoot(r.h[0]) // A start replaces files, and so would free blocks for the peers.
		r.awaitBoot(r.h[0])
		d.pin("run/*.seal") // Hosts replace these as they run.
		filler := d.fill()
		r.mend("a move")
		r.mustServe(r.h)
		r.kill(r.h...)
		d.requireFull()
		d.cutPower()
		r.reboot(r.h...)
		must(t, os.Remove(filler))
		comeBack()
		r.barOldComputer(r.h[0], func() {
			r.startAndBoot(r.h...)
			if r.load.served(r.on(r.h), time.Minute) {
				t.Error("the group serves with the first computer")
			}
		})
	}}}, 1)
	r.conclude()
}

// pin gives some files a second name, so that they keep their blocks if they are removed.
func (d *cachingDrive) pin(pattern string) {
	paths, err := filepath.Glob(filepath.Join(d.mount, pattern))
	must(d.t, err)
	for i, path := range paths {
		if err := os.Link(path, fmt.Sprint(d.mount, "/pin", i)); !os.IsNotExist(err) {
			must(d.t, err)
		}
	}
}

// fill gives every free block to a file, and returns its name.
func (d *cachingDrive) fill() string {
	f, err := os.Create(d.mount + "/filler")
	must(d.t, err)
	must(d.t, unix.Syncfs(int(f.Fd()))) // The blocks of deleted files are free only then.
	for size, more := int64(0), int64(1<<30); more >= volumeBlock; {
		if err := unix.Fallocate(int(f.Fd()), 0, size, more); errors.Is(err, unix.ENOSPC) {
			more /= 2
		} else if !errors.Is(err, unix.EINTR) {
			must(d.t, err)
			size += more
		}
	}
	must(d.t, errors.Join(unix.Syncfs(int(f.Fd())), f.Close()))
	d.requireFull()
	return f.Name()
}

func (d *cachingDrive) requireFull() {
	if err := os.WriteFile(d.mount+"/probe", []byte{1}, 0o600); !errors.Is(err, unix.ENOSPC) {
		d.t.Fatalf("a byte for the full drive gave %v", err)
	}
}
