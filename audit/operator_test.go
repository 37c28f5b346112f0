package audit

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// Three rebooted nodes serve only once they are trusted, and then keep what just one of them holds. A fourth host, on an empty disk, hears of their starts.
var trust = fault{"all reboot, and three are trusted", func(r *trial) {
	r.net.split(r.h[:3], r.h[3:])
	r.mustServe(r.h[:3])
	time.Sleep(300 * time.Millisecond)
	r.kill(r.h...)
	r.forget(r.h...)
	r.net.reset()
	r.net.heal()
	holder := rand.N(3)
	left, empty := []int{r.h[holder], r.h[3], r.h[4]}, r.h[(holder+1)%3]
	r.wipe(empty)
	command := []string{"trust"}
	for _, n := range r.on(left) {
		command = append(command, strconv.Itoa(n.ID))
	}
	r.bar(r.h, func() {
		r.start(append(left, empty)...)
		r.awaitBoot(append(left, empty)...)
		if out, err := r.instep(command...); err == nil {
			r.t.Errorf("trust worked without --accept-loss: %s", out)
		}
	})
	if out, err := r.instep(append(command, "--accept-loss")...); err != nil {
		r.t.Errorf("trust: %v: %s", err, out)
	}
	r.mustServe(left)
	time.Sleep(rand.N(500 * time.Millisecond))
}}

// A limit on the size of files makes writes fail, as a full disk does, and may tear one.
var failedWrites = fault{"writes to the disk fail", func(r *trial) {
	failing := r.h[:pick(1, 3, 5)]
	limited := r.limitLog(failing[0], "")
	for _, h := range failing[1:] {
		r.limitLog(h, "")
	}
	// A host may begin a new segment before it reaches the limit, and would then be far from it.
	for end := now() + 2*time.Second; now() < end && r.isRunning(failing[0]); time.Sleep(100 * time.Millisecond) {
		limited = r.limitLog(failing[0], limited)
	}
	if r.mustEnd(failing[0], "its writes began to fail") == 0 {
		r.t.Errorf("host %d could not write its log, and exited with 0", failing[0])
	}
	time.Sleep(rand.N(500 * time.Millisecond))
	for _, h := range failing[1:] { // Without a majority, the rest may have had too little to write.
		_ = r.hosts[h].cmd.Process.Kill()
		r.mustEnd(h, "a kill")
	}
}}

// limitLog lets a host's last segment grow only a little, unless that is the one already limited. It returns the segment.
func (r *trial) limitLog(h int, limited string) string {
	path, _, used := lastFile(r.t, r.hosts[h].data, ".log")
	if path == limited {
		return path
	}
	size := uint64(len(used) + rand.N(20_000))
	err := unix.Prlimit(r.hosts[h].cmd.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: unix.RLIM_INFINITY}, nil)
	if !errors.Is(err, unix.ESRCH) { // An earlier limit may have just ended it.
		must(r.t, err)
	}
	return path
}

func (c *cluster) isRunning(h int) bool {
	select {
	case <-c.hosts[h].exited:
		return false
	default:
		return true
	}
}

var foreignDisk = fault{"a host is given another's disk", func(r *trial) {
	a, b := r.hosts[r.h[0]].data, r.hosts[r.h[1]].data
	r.kill(r.h[:2]...)
	swap := func() { must(r.t, unix.Renameat2(unix.AT_FDCWD, a, unix.AT_FDCWD, b, unix.RENAME_EXCHANGE)) }
	swap()
	r.start(r.h[0])
	if r.mustEnd(r.h[0], "it got another's disk") == 0 {
		r.t.Errorf("host %d got another's disk, and exited with 0", r.h[0])
	}
	swap()
}}

func TestDiskEmergencies(t *testing.T) {
	t.Parallel()
	r := newTrial(newCluster(t, "node", 1))
	r.inflictAll([]fault{trust, failedWrites, foreignDisk}, pickByLength(1, 8))
	r.conclude()
	r.end(syscall.SIGINT, r.all()...)
	if v := r.verify(); v.code != 0 && v.code != 3 || v.Events == 0 {
		t.Errorf("verify exited with %d: %s", v.code, v.text)
	}
}

// awaitBoot waits until the hosts answer `status`, and have recovered.
func (c *cluster) awaitBoot(hosts ...int) {
	for deadline := now() + time.Minute; now() < deadline; time.Sleep(100 * time.Millisecond) {
		waiting := false
		nodes := c.status()
		for _, id := range c.nodesOn(hosts...) {
			waiting = waiting || nodes[id].Role == "down" || nodes[id].Role == "unreachable" || nodes[id].Role == "starting"
		}
		if !waiting {
			return
		}
	}
	c.t.Fatalf("hosts %v have not booted in a minute", hosts)
}

// machineAddress is a loopback address that stands for a machine.
func machineAddress(i int) string { return fmt.Sprint("127.0.0.", 1+i) }

// install gives host h a new machine's copy of the folder.
func (c *cluster) install(h int) {
	folder, err := os.MkdirTemp(c.dir, "machine-")
	must(c.t, err)
	if out, err := exec.Command("cp", "-a", c.dir+"/cluster.toml", c.dir+"/bin", c.dir+"/design", folder).CombinedOutput(); err != nil {
		c.t.Fatalf("cp: %v: %s", err, out)
	}
	must(c.t, os.Symlink(filepath.Join(c.dir, "logs"), filepath.Join(folder, "logs")))
	c.hosts[h].folder, c.hosts[h].data = folder, filepath.Join(folder, filepath.Base(c.hosts[h].data))
}

// run starts host h's machine as an operator does. It takes over a host that is running.
func (c *cluster) run(h int, options ...string) *job {
	folder := c.hosts[h].folder
	words := onMachine(h, filepath.Join(folder, "bin", "node"), "run", "--dir", folder, "--machine", fmt.Sprint("m", h))
	cmd := exec.CommandContext(c.t.Context(), words[0], append(words[1:], options...)...)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) } // A kill would leave its host running.
	j := startJob(c.t, cmd)
	c.t.Cleanup(func() { <-j.done })
	return j
}

// mustFail waits for a job that ought to give up.
func (j *job) mustFail(t *testing.T, why string) {
	select {
	case <-j.done:
	case <-time.After(time.Minute):
		t.Fatalf("%v is still there a minute after %s", j.cmd.Args, why)
	}
	if j.cmd.ProcessState.Success() {
		t.Errorf("%v exited with 0 after %s", j.cmd.Args, why)
	}
}

// planCluster creates a cluster of five machines, each with one host and its own folder. The settings are lines of the plan.
func planCluster(t *testing.T, design string, supervised bool, settings ...string) *cluster {
	return planMachines(t, 5, design, supervised, settings...)
}

func planMachines(t *testing.T, count int, design string, supervised bool, settings ...string) *cluster {
	return planWithTool(t, binary, count, design, supervised, settings...)
}

func planWithTool(t *testing.T, tool string, count int, design string, supervised bool, settings ...string) *cluster {
	return planInZones(t, tool, make([]string, count), design, supervised, settings...)
}

// planInZones takes the zone of each machine.
func planInZones(t *testing.T, tool string, zones []string, design string, supervised bool, settings ...string) *cluster {
	port := freePorts(t, 20)
	c := recipe{tool: tool, groups: 2, password: fmt.Sprint("p", rand.Uint64())}.empty(t)
	plan := fmt.Sprintf("groups = %d\nlayout = 'host'\nhosts = 1\nport = %d\npassword = %q\n", c.groups, port, c.access.password)
	for _, line := range settings {
		plan += line + "\n"
	}
	for i, zone := range zones {
		plan += fmt.Sprintf("[[machine]]\nname = 'm%d'\naddress = %q\n", i, machineAddress(i))
		if zone != "" {
			plan += fmt.Sprintf("zone = %q\n", zone)
		}
	}
	machines := filepath.Join(t.TempDir(), "machines.toml")
	must(t, os.WriteFile(machines, []byte(plan), 0o600))
	if out, err := c.instep("plan", design, machines, "--unchecked"); err != nil {
		t.Fatalf("plan: %v: %s", err, out)
	}
	must(t, os.MkdirAll(filepath.Join(c.dir, "logs"), 0o700))
	c.adopt(true)

	var runs []*job
	for h := range c.hosts {
		c.install(h)
		runs = append(runs, c.run(h, "--found"))
	}
	c.awaitWhole("the founding")
	for _, j := range runs {
		must(t, j.cmd.Cancel())
	}
	for _, j := range runs {
		<-j.done
	}
	c.run(0, "--found").mustFail(t, "it was told to found a folder that has data")
	c.supervised = supervised
	c.nodes = c.mend("the start")
	c.readSlots()
	return c
}

// Every machine is replaced in turn, so that the last answers come from disks that were all empty.
// The old machine is alive, paused or dead, and serves nothing afterwards.
func TestReplace(t *testing.T) {
	t.Parallel()
	r := newTrial(planCluster(t, design, false))
	first := rand.N(3)
	for i, h := range rand.Perm(pickByLength(3, 5)) {
		state := []string{"alive", "paused", "dead"}[(first+i)%3]
		r.note("replacing host %d, which is %s", h, state)
		r.load.start(pickByLength(20*time.Millisecond, 2*time.Millisecond))
		var old *job
		if state != "dead" {
			old = r.run(h)
		}
		time.Sleep(time.Second)
		switch state {
		case "paused":
			r.pause(h)
		case "dead":
			r.kill(h)
		}
		if out, err := r.instep("replace", fmt.Sprintf("m%d=%s", h, machineAddress(5+i))); err != nil {
			t.Fatalf("replace: %v: %s", err, out)
		}
		gone := span{from: now(), nodes: r.nodesOn(h), why: "its machine replaced"}
		r.resume(h)
		if state == "dead" {
			old = r.run(h)
		} else {
			r.mustEnd(h, "its machine was replaced")
		}
		old.mustFail(t, "its machine was replaced")
		gone.to = now()
		r.barred = append(r.barred, gone)

		r.install(h)
		r.forget(h)
		nodes := r.mend("a replacement")
		r.load.stop()
		r.nodes = nodes
		r.inflicted++
		for _, id := range gone.nodes {
			if !strings.HasPrefix(nodes[id].Addr, machineAddress(5+i)+":") {
				t.Errorf("after the replacement, node %d is at %s", id, nodes[id].Addr)
			}
		}
	}
	r.inflictAll(kills, 1)
	r.conclude()
}
