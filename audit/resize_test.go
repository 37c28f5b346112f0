package audit

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// watchMoves keeps the couriers' addresses current, as an operator would, until the load stops.
func (r *trial) watchMoves() {
	r.moved.Store(new(slices.Clone(r.nodes)))
	r.load.wg.Go(func() {
		for ; !r.load.stopped.Load(); time.Sleep(time.Second) {
			out, _ := r.instep("status") // Its exit code says whether all groups serve.
			var s struct{ Nodes []node }
			if json.Unmarshal(out, &s) == nil && len(s.Nodes) == len(*r.moved.Load()) {
				for i := range s.Nodes {
					s.Nodes[i].access = &r.access
				}
				r.moved.Store(&s.Nodes)
			}
		}
	})
}

// join adds a spare machine. In a cluster that is resized, c.hosts are its machines.
func (c *cluster) join() {
	var invitation struct{ Address, Token string }
	c.launch("token").wait(c.t, &invitation)
	name, h := fmt.Sprint("m", len(c.hosts)), &host{folder: filepath.Join(c.dir, fmt.Sprint("machine-", len(c.hosts)))}
	j := startJob(c.t, exec.Command(c.tool, "join", invitation.Address, "--token", invitation.Token, "--dir", h.folder, "--machine", name, "--address", machineAddress(len(c.hosts))))
	h.cmd, h.exited = j.cmd, j.done
	c.hosts = append(c.hosts, h)
	c.eventually(func() string {
		var s struct {
			Machines []struct{ Name, State string }
		}
		if c.launch("status").wait(c.t, &s); !slices.Contains(s.Machines, struct{ Name, State string }{name, "spare"}) {
			return fmt.Sprintf("%s is no spare: %v", name, s.Machines)
		}
		return ""
	})
}

// freeze pauses all processes of a supervised machine.
func (c *cluster) freeze(m int) (thaw func()) {
	pids := family(c.hosts[m].cmd.Process.Pid)
	return func() {
		for _, pid := range pids {
			_ = syscall.Kill(pid, syscall.SIGCONT)
		}
	}
}

// shake kills or pauses one of the machines for a moment. A killed one may lose its memory, which cut notes.
func (r *trial) shake(cut map[string]bool, machines ...int) {
	m, kind := pick(machines...), pick("kill", "cut the power of", "pause")
	r.note("%s machine %d", kind, m)
	r.inflicted++
	if kind == "pause" {
		defer r.freeze(m)()
		time.Sleep(rand.N(2 * time.Second))
		return
	}
	r.kill(m)
	for _, n := range *r.moved.Load() {
		if kind != "kill" && n.Machine == fmt.Sprint("m", m) {
			r.forget(n.Host)
			cut[n.Machine] = true
		}
	}
	time.Sleep(rand.N(time.Second))
	r.start(m)
}

// lacksMajority reports whether a group is down that has two unsure nodes on machines which have lost power.
func (r *trial) lacksMajority(cut map[string]bool) bool {
	unsure, serving := map[int]int{}, map[int]bool{}
	for _, n := range r.status() {
		serving[n.Group] = serving[n.Group] || n.Serving
		if n.Unsure && cut[n.Machine] {
			unsure[n.Group]++
		}
	}
	for group, count := range unsure {
		if count >= 2 && !serving[group] {
			return true
		}
	}
	return false
}

// resize runs the command until it succeeds, while the machines fail in turn. The first run may be killed.
// If two power cuts leave no majority without a dead machine that is to go, that returns once, and dies again.
func (r *trial) resize(machines []int, add, remove string, dead ...int) {
	cut := map[string]bool{}
	args := []string{"resize", "--remove", remove}
	if add != "" {
		args = append(args, "--add", add)
	}
	for try, shakes := 0, 0; ; try++ {
		r.note("%v", args)
		j := r.launch(args...)
		for time.Sleep(rand.N(time.Second)); j.running() && shakes < 5; shakes++ {
			r.shake(cut, machines...)
			time.Sleep(rand.N(2 * time.Second))
			if try == 0 && oneIn(4) {
				_ = j.cmd.Process.Kill()
				<-j.done
			}
		}
		select {
		case <-j.done:
		case <-time.After(5 * time.Minute):
			r.t.Fatalf("%v has not ended after five minutes", args)
		}
		code := j.cmd.ProcessState.ExitCode()
		if r.t.Logf("%v exited with %d, after %d faults", args, code, shakes); code == 0 {
			break
		} else if code != 3 && code != -1 || try == 5 {
			r.t.Fatalf("run %d of %v exited with %d: %s", try+1, args, code, &j.out)
		}
		if len(dead) > 0 && strings.Contains(j.out.String(), "has no majority without it") && r.lacksMajority(cut) {
			r.start(dead[0])
			r.awaitWhole("the dead machine's return")
			r.kill(dead[0])
			dead = nil
		}
	}
	for _, n := range r.awaitWhole("a resize") {
		if n.Machine == remove {
			r.t.Errorf("node %d is still on %s", n.ID, remove)
		}
	}
}

// Nodes move to new machines, back to an old one, and off a dead one, while machines and the command itself are killed.
func TestResize(t *testing.T) {
	onlyLong(t)
	r := newTrial(planCluster(t, design, true))
	transfers := r.hasFunction(anyTransfer)
	r.watchMoves()
	for i := range 3 * r.groups {
		r.load.wg.Go(func() { r.load.roam(i%r.groups, "", 10*time.Millisecond, func(op) {}) })
	}
	b := r.openBank(transfers, "", 5*time.Millisecond)
	r.join()
	r.join()
	r.resize(r.all(), "m5,m6", "m0")
	r.resize(r.all(), "m0", "m1")
	r.kill(2)
	r.resize([]int{0, 1, 3, 4, 5, 6}, "", "m2", 2)
	r.load.stop()
	b.settle()

	r.nodes = r.awaitWhole("the last resize")
	must(t, r.load.readBack())
	r.excuseDelays()
	r.blame(record{r.load.ops, r.barred, r.stopped})
	r.mustVerify(findsNoFault)
}

// findsNoFault allows gaps, which faults in quick succession may leave.
func findsNoFault(v verdict) bool {
	return v.Events > 0 && (v.Result == "pass" && v.code == 0 || hasGaps(v))
}
