package audit

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// watchVerdict keeps asking `status` for the checkers' verdict, which must always be good. Its result ends that.
func (c *cluster) watchVerdict(isGood func(liveVerdict) bool) (stop func()) {
	var stopped atomic.Bool
	var wg sync.WaitGroup
	wg.Go(func() {
		passes, wasGood := 0, true
		for ; !stopped.Load(); time.Sleep(200 * time.Millisecond) {
			out, _ := c.instep("status") // Its exit code says whether all groups serve.
			var status struct{ Verdict liveVerdict }
			if err := json.Unmarshal(out, &status); err != nil {
				c.t.Errorf("status: %v: %s", err, out)
				return
			}
			v := status.Verdict
			good := isGood(v)
			if !good && wasGood {
				c.t.Errorf("at %.4f, the verdict in status is %+v", now().Seconds(), v)
			}
			if wasGood = good; v.Result == "pass" {
				passes++
			}
		}
		if c.t.Logf("status showed a pass %d times", passes); passes == 0 {
			c.t.Error("the record proves too little: status never showed a pass")
		}
	})
	stop = func() {
		stopped.Store(true)
		wg.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}

func noFailure(v liveVerdict) bool { return v.Result != "fail" }

func noGap(v liveVerdict) bool { return noFailure(v) && v.Gaps == 0 }

// startSlowly starts a machine whose host is held up, as by a long recovery, while its checker runs.
// If the host has booted before it is caught, it is let go, since a pause would be a second fault.
func (r *trial) startSlowly(delay time.Duration, h int) (held bool) {
	boots := func() int {
		said, err := os.ReadFile(filepath.Join(r.dir, "logs", fmt.Sprintf("host-%d.log", h)))
		must(r.t, err)
		return bytes.Count(said, []byte("msg=booted"))
	}
	before, from := boots(), now()
	r.start(h)
	pid := r.hostProcess(h)
	must(r.t, syscall.Kill(pid, syscall.SIGSTOP))
	time.Sleep(50 * time.Millisecond)
	if held = boots() == before; held {
		r.note("host %d is slow to start", h)
		time.Sleep(delay)
	}
	must(r.t, syscall.Kill(pid, syscall.SIGCONT))
	r.stopped = append(r.stopped, span{from: from, to: now(), nodes: r.nodesOn(h)})
	return held
}

// hostProcess waits until a machine's `run` has started its host.
func (c *cluster) hostProcess(h int) int {
	for deadline := now() + time.Minute; now() < deadline; time.Sleep(time.Millisecond) {
		for _, pid := range children(c.hosts[h].cmd.Process.Pid) {
			words, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)) // It may have ended.
			if bytes.Contains(words, []byte("\x00host\x00")) {
				return pid
			}
		}
	}
	c.t.Fatalf("machine %d has started no host in a minute", h)
	return 0
}

// cutPower kills machines, and takes their witnesses, their tails and the ends of the copies that have not been flushed.
func (r *trial) cutPower(hosts ...int) {
	r.kill(hosts...)
	r.reboot(hosts...)
	for _, h := range hosts {
		ends := r.unflushedEnds(h)
		for _, path := range ends {
			info, err := os.Stat(path)
			must(r.t, err)
			must(r.t, os.Truncate(path, max(0, info.Size()-rand.N[int64](100_000))))
		}
		r.note("host %d loses power, and the ends of %d copies", h, len(ends))
	}
}

// Faults of one machine, which may hold nodes, a checker's work or both.
var machineFaults = []fault{
	{"a machine is lost", onAnyMachine((*trial).loseMachine)},
	{"a machine loses power", onAnyMachine(func(r *trial, h int) { r.cutPower(h) })},
	{"a machine is killed", onAnyMachine(func(r *trial, h int) { r.kill(h) })},
	{"a machine gets an old disk", onAnyMachine((*trial).giveOldDisk)},
}

// giveOldDisk copies a machine's disk, lets the machine run on, and then kills it and puts the copy back.
func (r *trial) giveOldDisk(h int) {
	r.kill(h)
	must(r.t, os.RemoveAll(r.oldDisk(h)))
	must(r.t, os.CopyFS(r.oldDisk(h), os.DirFS(r.hosts[h].data)))
	r.mend("a copy of a disk")
	r.mustServe(r.h)
	r.awaitCopies()
	r.kill(h)
	r.rewind(h)
	r.forget(h)
}

// onAnyMachine gives the fault to one machine, which stays away for a moment or until another checker has taken over.
// Its checker may be back before its host.
func onAnyMachine(do func(r *trial, h int)) func(*trial) {
	return func(r *trial) {
		h := pick(r.all()...)
		r.awaitCopies()
		r.note("it is host %d", h)
		do(r, h)
		r.mustServe(r.h)
		time.Sleep(rand.N(pickByLength(2*time.Second, pick(2*time.Second, 25*time.Second))))
		if oneIn(2) {
			r.startSlowly(rand.N(pickByLength(2*time.Second, 10*time.Second)), h)
		}
	}
}

// While one machine at a time fails, the verdict has no gap and no failure, not even for a moment.
// Of ten machines, each checks groups of which it holds no node.
func TestVerdictAtEveryMoment(t *testing.T) {
	together(t)
	for name, machines := range pickByLength(map[string]int{"ten": 10}, map[string]int{"five": 5, "ten": 10}) {
		t.Run(name, func(t *testing.T) {
			r := newTrial(planMachines(t, machines, design, true, "tls = ['clients', 'peers']"))
			stop := r.watchVerdict(noGap)
			r.inflictAll(machineFaults, pickByLength(1, 3))
			r.conclude()
			stop()
			fits := func(v verdict) bool { return r.showsLoss(v) && v.Result == "pass" }
			r.mustVerify(fits)
			r.mustVerify(fits, "--replay")
		})
	}
}

// A checker and its host lose power together, and the checker is back first. Only another machine has that log's end.
func TestCheckerBackBeforeItsHost(t *testing.T) {
	together(t)
	r := newTrial(planCluster(t, design, true))
	r.watchVerdict(noGap)
	held := 0
	cut := fault{"a checker's machine loses power", func(r *trial) {
		checkers := slices.DeleteFunc(r.all(), func(h int) bool {
			said, err := os.ReadFile(filepath.Join(r.dir, "logs", fmt.Sprintf("checker-m%d.log", h)))
			must(t, err)
			return !bytes.Contains(said, []byte("rank=0"))
		})
		h := pick(checkers...)
		r.awaitCopies()
		r.cutPower(h)
		if r.startSlowly(8*time.Second, h) {
			held++
		}
	}}
	for held < pickByLength(1, 4) {
		if r.inflicted-held == 20 {
			t.Fatal("the record proves too little: 20 hosts were too quick to be held up")
		}
		r.inflictAll([]fault{cut}, 1)
	}
	r.conclude()
	r.mustVerify(func(v verdict) bool { return v.Result == "pass" })
}
