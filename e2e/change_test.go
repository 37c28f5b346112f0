package e2e

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"instep/gateway/jsonport"
	"instep/internal/engine/process/deploy"
	"instep/internal/selftest/porttest"
)

// switchDesign is a design of two nodes that each remember a mode. Its version
// v2 adds a durable variable, so there is no way back, and lacks the mode "legacy".
func switchDesign(t *testing.T, version string) string {
	return design(t, "../internal/ops/cluster/testdata/switch/"+version)
}

// askMode sends a node of that design a request, and gives its mode.
func (c *cluster) askMode(node int, request string) (mode string) {
	c.t.Helper()
	conn, err := net.Dial("tcp", c.Nodes[node].Client)
	must(c.t, err)
	defer func() { _ = conn.Close() }()
	must(c.t, jsonport.NewClient(conn, c.Password).Call(request, &mode))
	return mode
}

// requireModes asks with "off", which changes nothing.
func (c *cluster) requireModes(modes ...string) {
	c.t.Helper()
	for node, want := range modes {
		if got := c.askMode(node, "off"); got != want {
			c.t.Fatalf("node %d has the mode %q, not %q", node, got, want)
		}
	}
}

func TestAChangeThatOneHostRefusesChangesNone(t *testing.T) {
	t.Parallel()
	v1, v2 := switchDesign(t, "v1"), switchDesign(t, "v2")
	c := up(t, v1, "--unchecked")
	c.askMode(0, "legacy")
	c.askMode(1, "on")
	instep(t, 0, "down", "--dir", c.Dir)
	if _, said := instep(t, 2, "up", v2, "--dir", c.Dir, "--unchecked"); !strings.Contains(said, "legacy") {
		t.Errorf("the refusal is %s", said)
	}
	instep(t, 0, "up", v1, "--dir", c.Dir, "--unchecked")
	c.requireModes("legacy", "on")
	c.verify()
}

func TestAChangeMayBeKilledAtAnyMoment(t *testing.T) {
	t.Parallel()
	v1, v2 := switchDesign(t, "v1"), switchDesign(t, "v2")
	const kills = 12
	var whole time.Duration
	// The first round fills the build cache, and the second finds how long a change takes.
	for round := -2; round < kills; round++ {
		c := up(t, v1, "--unchecked")
		c.askMode(0, "on")
		c.kill(0)
		instep(t, 0, "down", "--dir", c.Dir)
		change := exec.Command(tool, "up", v2, "--dir", c.Dir, "--unchecked")
		began := time.Now()
		must(t, change.Start())
		if round < 0 {
			must(t, change.Wait())
			whole = time.Since(began)
		} else {
			time.Sleep(whole * time.Duration(round+kills/3) / (kills + kills/3))
			_ = change.Process.Kill()
			_ = change.Wait()
		}
		c.restart()
		c.requireModes("on", "off")
		instep(t, 0, "down", "--dir", c.Dir)
		instep(t, 0, "up", v2, "--dir", c.Dir, "--unchecked")
		c.requireModes("on", "off")
		instep(t, 0, "down", "--dir", c.Dir)
	}
}

// fleet is a cluster on several machines: the operator's folder, and a copy of it for each machine.
type fleet struct {
	*cluster
	file string
	dirs []string
}

// planFleet makes the folders. The machines are m0, m1 and so on.
func planFleet(t *testing.T, design, settings string, addresses ...string) *fleet {
	var machines []string
	for _, address := range addresses {
		machines = append(machines, fmt.Sprintf("address = '%s'", address))
	}
	return planMachines(t, design, settings, machines)
}

// planMachines is planFleet, given each machine's settings but its name and port.
func planMachines(t *testing.T, design, settings string, machines []string) *fleet {
	f := &fleet{file: filepath.Join(t.TempDir(), "machines.toml")}
	port := porttest.Reserve(t)
	if !strings.Contains(settings, "strict_writes") {
		settings = "strict_writes = false\n" + settings
	}
	for m, own := range machines {
		settings += fmt.Sprintf("\n[[machine]]\nname = 'm%d'\n%s\nport = %d", m, own, port+10*m)
	}
	must(t, os.WriteFile(f.file, []byte(settings), 0o600))
	dir := t.TempDir()
	instep(t, 0, "plan", design, f.file, "--dir", dir, "--unchecked")
	file, err := deploy.Load(dir)
	must(t, err)
	f.cluster = &cluster{file, t}
	for range machines {
		own := t.TempDir()
		copyPrograms(t, own, dir)
		f.dirs = append(f.dirs, own)
		t.Cleanup(func() { remove(t, own) })
	}
	return f
}

// copyPrograms copies a folder whose programs will be run. No other test may fork meanwhile:
// its child would hold a program open for writing, and Linux then refuses to run it.
func copyPrograms(t testing.TB, to, from string) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	must(t, os.CopyFS(to, os.DirFS(from)))
}

func (f *fleet) command(m int, flags ...string) []string {
	return append([]string{filepath.Join(f.dirs[m], "bin", "node"), "run", "--dir", f.dirs[m], "--machine", fmt.Sprint("m", m)}, flags...)
}

// background starts a command that the test's cleanup will make end.
func background(t testing.TB, command ...string) {
	cmd := exec.Command(command[0], command[1:]...)
	must(t, cmd.Start())
	go func() { _ = cmd.Wait() }()
}

func (f *fleet) runAll(flags ...string) {
	for m := range f.dirs {
		background(f.t, f.command(m, flags...)...)
	}
}

// change follows the documented procedure, up to starting the machines again.
func (f *fleet) change(design string) {
	for _, dir := range f.dirs {
		instep(f.t, 0, "down", "--dir", dir)
	}
	instep(f.t, 0, "plan", design, f.file, "--dir", f.Dir, "--unchecked")
	for _, dir := range f.dirs {
		for _, part := range []string{"bin", "design"} {
			must(f.t, os.RemoveAll(filepath.Join(dir, part)))
			copyPrograms(f.t, filepath.Join(dir, part), filepath.Join(f.Dir, part))
		}
	}
}

// awaitRoles waits until the first nodes have these roles.
func (c *cluster) awaitRoles(roles ...string) {
	c.t.Helper()
	eventually(c.t, fmt.Sprint("the nodes were ", roles), func() bool {
		nodes := c.status()
		for i, role := range roles {
			if nodes[i].Role != role {
				return false
			}
		}
		return true
	})
}

// awaitLog waits until a host's messages, in a folder, have some text.
func awaitLog(t *testing.T, dir string, host int, text string) {
	t.Helper()
	eventually(t, fmt.Sprintf("host %d logged %q", host, text), func() bool {
		log, _ := os.ReadFile(filepath.Join(dir, "logs", fmt.Sprintf("host-%d.log", host)))
		return strings.Contains(string(log), text)
	})
}

func TestMachinesChangeTheirDesignTogetherOrNotAtAll(t *testing.T) {
	t.Parallel()
	v1, v2 := switchDesign(t, "v1"), switchDesign(t, "v2")
	f := planFleet(t, v1, "", "127.0.0.1", "127.0.0.1")
	f.runAll("--found")
	f.awaitRoles("running", "running")
	f.askMode(0, "legacy")
	f.askMode(1, "on")

	f.change(v2)
	f.runAll()
	awaitLog(t, f.dirs[0], 0, "is no longer in the design")
	f.awaitRoles("down", "waiting")

	// A host that has promised to change does not run the old design until it knows that no other has converted.
	f.change(v1)
	background(t, f.command(1)...)
	f.awaitRoles("down", "waiting")
	background(t, f.command(0)...)
	f.awaitRoles("running", "running")
	f.requireModes("legacy", "on")

	f.askMode(0, "on")
	f.change(v2)
	f.runAll()
	f.awaitRoles("running", "running")
	f.requireModes("on", "on")
}

func TestAChangeNeedNotWaitForAnAbsentMachine(t *testing.T) {
	t.Parallel()
	f := planFleet(t, switchDesign(t, "v1"), "", "127.0.0.1", "127.0.0.1")
	f.runAll("--found")
	f.awaitRoles("running", "running")
	f.askMode(1, "on")
	f.change(switchDesign(t, "v2"))
	background(t, f.command(0, "--absent", "m1")...)
	f.awaitRoles("running", "down")
	background(t, f.command(1)...)
	f.awaitRoles("running", "running")
	f.requireModes("off", "on")
}
