package audit

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// onlyLong skips a test whose verdict needs a machine with time to spare.
func onlyLong(t *testing.T) {
	if *long == 0 {
		t.Skip("needs -long")
	}
}

// hostPid returns the process that has a machine's nodes.
func (r *trial) hostPid(h int) int { return r.status()[r.nodesOn(h)[0]].Pid }

// checkerPids returns all that the machines' `run` have started, but for their hosts.
func (r *trial) checkerPids() (pids []int) {
	for h, machine := range r.hosts {
		host := r.hostPid(h)
		for _, child := range children(machine.cmd.Process.Pid) {
			if child != host {
				pids = append(pids, child)
			}
		}
	}
	if len(pids) < len(r.hosts) {
		r.t.Fatalf("the machines have only the checkers %v", pids)
	}
	return pids
}

// killCheckers kills every checker. Each machine's `run` starts another.
func (r *trial) killCheckers() {
	var pids []int
	for _, checker := range r.checkerPids() {
		pids = append(pids, family(checker)...)
	}
	for _, pid := range pids {
		_ = syscall.Kill(pid, syscall.SIGKILL)
	}
	awaitGone(r.cluster, pids...)
}

// minorityTrial returns five machines with their checkers, under load, whose logs have lost their start.
// A checker that restarts there needs checkpoints. It gets only idle cores, so these tests run alone.
func minorityTrial(t *testing.T) *trial {
	r := newTrial(planCluster(t, design, true, "retain_mib = 32"))
	r.load.start(4 * time.Millisecond)
	r.eventually(func() string {
		r.writeBulk()
		if first, _ := filepath.Glob(filepath.Join(r.dir, "machine-*", "host-*", "00000001.log")); len(first) > 0 {
			r.verify() // A host deletes only what has been checked, so more writes would only fill the disk.
			return fmt.Sprint(first, " are not deleted")
		}
		return ""
	})
	return r
}

// makeBacklog stops the processes that replay, while the copies go on, and writes more than the hosts retain.
// It returns when the verdict shows that those writes are unchecked. Its result lets the processes go on.
func (r *trial) makeBacklog() (release func()) {
	var held []*os.Process
	r.eventually(func() string {
		for _, checker := range r.checkerPids() {
			for _, pid := range children(checker) {
				worker, err := os.FindProcess(pid)
				must(r.t, err)
				_ = worker.Signal(syscall.SIGSTOP) // It may have ended.
				held = append(held, worker)
			}
		}
		r.writeBulk()
		from := now()
		for range 4 {
			r.writeBulk()
		}
		r.awaitCopies()
		if since, v := now()-from, r.liveVerdict(); v.Behind < since.Seconds() {
			return fmt.Sprintf("a checker has caught up: %+v", v)
		}
		return ""
	})
	r.note("the checkers have a backlog")
	return func() {
		for _, worker := range held {
			_ = worker.Signal(syscall.SIGCONT) // It may have been killed.
		}
	}
}

// writeBulk writes 10 MB.
func (r *trial) writeBulk() {
	r.startTraffic(0, "--threads 2 --preload --keys 10000 --value-size 1000").traffic(r.t)
}

// A machine is lost with events that no checker has seen, and every checker restarts. The copy alone must let them go on.
func TestLostMachineAndCheckers(t *testing.T) {
	r := minorityTrial(t)
	for i := range pickByLength(1, 4) {
		r.inflict(fault{"a machine is lost as the checkers restart", func(r *trial) {
			r.makeBacklog()
			r.killCheckers()
			r.loseMachine(r.h[i%2])
			r.mustServe(r.h)
		}})
		r.mustVerify(r.namesJustTheLost)
	}
	r.conclude()
	r.mustVerify(r.namesJustTheLost, "--replay")
}

// A follower hangs while much is written, and then reads old messages. Checkers that restart in between still reach a pass.
func TestLateMessages(t *testing.T) {
	onlyLong(t)
	r := minorityTrial(t)
	for _, restart := range []bool{false, true} {
		r.inflict(fault{"a follower hangs", func(r *trial) {
			if restart {
				r.makeBacklog()
			}
			checkers, host := r.checkerPids(), r.hostPid(r.h[1])
			from := now()
			must(t, syscall.Kill(host, syscall.SIGSTOP))
			r.startTraffic(20*time.Second, "--threads 2 --connections 8 --keys 10000 --writes 1 --rate 5000 --value-size 1000").traffic(t)
			if restart {
				for _, pid := range checkers {
					_ = syscall.Kill(pid, syscall.SIGKILL)
				}
			}
			must(t, syscall.Kill(host, syscall.SIGCONT))
			r.stopped = append(r.stopped, span{from: from, to: now(), nodes: r.nodesOn(r.h[1])})
		}})
		r.mustVerify(passes)
	}
	r.conclude()
	r.mustVerify(passes, "--replay", "--lost=-1")
}

// A follower's disk is replaced while writers go on at tens of megabytes a second. The verdict is a pass.
func TestWipeUnderHeavyWrites(t *testing.T) {
	r := minorityTrial(t)
	for range pickByLength(1, 2) {
		r.inflict(fault{"a follower is wiped under heavy writes", func(r *trial) {
			release := r.makeBacklog()
			j := r.startTraffic(10*time.Second, "--threads 2 --connections 8 --keys 5000 --writes 1 --rate 2500 --value-size 16000")
			from := now()
			time.Sleep(4 * time.Second)
			r.awaitCopies()
			r.kill(r.h[1])
			r.wipe(r.h[1])
			release()
			r.mend("a wipe under heavy writes")
			t.Log(j.traffic(t).Ops, "writes of 16 KB")
			r.stopped = append(r.stopped, span{from: from, to: now(), nodes: r.nodesOn(r.all()...)})
		}})
		r.mustVerify(r.namesJustTheLost)
	}
	r.conclude()
}
