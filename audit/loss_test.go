package audit

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// showsLoss says whether the verdict reports lost events: as gaps or, if nobody read from them, as lost tails.
// It must name every node of each host that was wiped, and then give no lost tail to a host that lost nothing.
func (r *trial) showsLoss(v verdict) bool {
	named := v.named()
	for h, wiped := range r.wiped {
		for _, id := range r.nodesOn(h) {
			if wiped && !named[id] {
				r.t.Logf("the verdict does not name node %d, whose host %d was wiped", id, h)
				return false
			}
		}
	}
	for _, tail := range v.LostTails {
		if len(r.lost) > 0 && !r.lost[r.nodes[tail.Node].Host] {
			r.t.Logf("the verdict has a lost tail for node %d, whose host lost nothing", tail.Node)
			return false
		}
	}
	return hasGaps(v) || v.Result == "pass" && v.code == 0 && len(v.LostTails) > 0 && len(v.Gaps) == 0
}

func hasGaps(v verdict) bool { return v.Result == "gaps" && v.code == 3 && len(v.Gaps) > 0 }

// named returns the nodes that have a gap or a lost tail.
func (v verdict) named() map[int]bool {
	nodes := map[int]bool{}
	for _, gap := range v.Gaps {
		nodes[gap.Node] = true
	}
	for _, tail := range v.LostTails {
		nodes[tail.Node] = true
	}
	return nodes
}

// children returns the processes that a process has started.
func children(pid int) (pids []int) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, list := range lists {
		text, _ := os.ReadFile(list) // The thread may have ended.
		for word := range strings.FieldsSeq(string(text)) {
			child, _ := strconv.Atoi(word)
			pids = append(pids, child)
		}
	}
	return pids
}

// family stops a process and all its descendants, and returns them.
func family(pid int) []int {
	_ = syscall.Kill(pid, syscall.SIGSTOP)
	pids := []int{pid}
	for _, child := range children(pid) {
		pids = append(pids, family(child)...)
	}
	return pids
}

// killMachines kills each machine's `run` and all that it has started, as a power cut would.
func (c *cluster) killMachines(hosts []int) {
	var pids []int
	for _, i := range hosts {
		if h := c.hosts[i]; h.cmd != nil {
			pids = append(pids, family(h.cmd.Process.Pid)...)
		}
	}
	for _, pid := range pids {
		_ = syscall.Kill(pid, syscall.SIGKILL)
	}
	awaitGone(c, pids...)
}

// awaitGone waits until the killed processes have closed their files.
func awaitGone(c *cluster, pids ...int) {
	for _, pid := range pids {
		for deadline := now() + time.Minute; ; time.Sleep(time.Millisecond) {
			if files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/fd/*", pid)); len(files) == 0 {
				break
			}
			if now() > deadline {
				c.t.Fatalf("process %d is still there a minute after a kill", pid)
			}
		}
	}
}

// loseMachine kills a machine, and deletes its log, its witness, its checker's progress and the copies that it kept for others.
func (r *trial) loseMachine(h int) {
	r.awaitCopies()
	r.kill(h)
	r.wipe(h)
	must(r.t, os.RemoveAll(r.hosts[h].folder))
	r.forget(h)
	r.install(h)
}

// awaitCopies waits until no host's copy is behind.
func (r *trial) awaitCopies() {
	r.eventually(func() string {
		for _, h := range r.all() {
			if r.metric(h, "instep_copy_live") != 1 {
				return fmt.Sprintf("the copy of host %d is behind", h)
			}
		}
		return ""
	})
}

// namesJustTheLost says whether the verdict is a pass whose lost tails are just the nodes of the wiped hosts.
func (r *trial) namesJustTheLost(v verdict) bool {
	for id := range v.named() {
		if !r.wiped[r.nodes[id].Host] {
			return false
		}
	}
	return r.showsLoss(v) && v.Result == "pass"
}

// Whole machines are lost under load, one at a time. The checkers' verdict is a pass, whose lost tails are just those machines' nodes.
func TestLostMachines(t *testing.T) {
	together(t)
	r := newTrial(planCluster(t, design, true))
	r.watchVerdict(noGap)
	r.load.start(pickByLength(20*time.Millisecond, 2*time.Millisecond))
	for i := range pickByLength(2, 6) {
		r.inflict(fault{"a machine is lost", func(r *trial) {
			r.loseMachine(r.h[i%2])
			r.mustServe(r.h)
		}})
		r.mustVerify(r.namesJustTheLost)
		r.mustVerify(r.namesJustTheLost, "--replay")
	}
	r.conclude()
	r.mustVerify(r.namesJustTheLost)
	r.mustVerify(r.namesJustTheLost, "--replay")
	if v := r.liveVerdict(); v.LostTails+v.Gaps == 0 || v.Result == "fail" {
		t.Errorf("after machines were lost, the verdict in status is %+v", v)
	}
}

// liveVerdict is the checkers' verdict so far, from `instep status`.
type liveVerdict struct {
	Result    string
	Gaps      int
	LostTails int     `json:"lost_tails"`
	Behind    float64 `json:"behind_seconds"`
}

func (c *cluster) liveVerdict() liveVerdict {
	var status struct{ Verdict liveVerdict }
	c.launch("status").wait(c.t, &status)
	return status.Verdict
}

// A leader loses events that its followers have read, and no copy has them. That is never a pass.
func TestLossThatMatters(t *testing.T) {
	inLayouts(t, "host", func(t *testing.T, layout string) {
		losses := map[string]func(r *trial, h int){
			"an empty disk": (*trial).wipe,
			"an old disk": func(r *trial, h int) {
				r.wipe(h)
				must(r.t, os.CopyFS(r.hosts[h].data, os.DirFS(r.oldDisk(h))))
				r.forget(h)
			},
		}
		for name, lose := range losses {
			t.Run(name, func(t *testing.T) {
				options := pick([]string{"--no-check"}, []string{"--no-check", "--no-copy"})
				r := newTrial(recipe{layout: layout, groups: 1, options: options}.create(t))
				r.inflictAll([]fault{{"the leader gets " + name + ", and every copy is deleted", func(r *trial) {
					r.copyDisks(r.h[0])
					r.mustServe(r.h)
					time.Sleep(300*time.Millisecond + rand.N(300*time.Millisecond))
					r.mustServe(r.h)
					r.kill(r.all()...)
					must(t, os.RemoveAll(filepath.Join(r.dir, "copies")))
					lose(r, r.h[0])
				}}}, 1)
				r.finish(func(v verdict) bool { return hasGaps(v) && r.showsLoss(v) })
			})
		}
	})
}
