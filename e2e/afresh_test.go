package e2e

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

// sendThree has the sender of testdata/afresh count to 3, and waits until the receiver has read all that it will.
func (c *cluster) sendThree() {
	c.t.Helper()
	sender := c.client(0, 0)
	defer sender.close()
	for range 3 {
		ask[int](c.t, sender, 1)
	}
	eventually(c.t, "the receiver has read two messages", func() bool {
		out, _ := exec.Command(tool, "status", "--dir", c.Dir).Output()
		return bytes.Contains(out, []byte("seen=2"))
	})
}

// outlastCut lets the present state last long enough to be in a cut.
func outlastCut() { time.Sleep(300 * time.Millisecond) }

func TestARestartOfAllForgetfulNodesBeginsANewRun(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "testdata/afresh"), "--unchecked")
	for _, stop := range []func(){func() { instep(t, 0, "down", "--dir", c.Dir) }, func() { c.kill(0); c.kill(1) }} {
		c.sendThree()
		stop()
		c.start(0)
		outlastCut()
		c.start(1)
	}
	c.sendThree()
	c.verify("--invariant", "NothingInvented")

	// A revival is no new run.
	c.restart()
	c.sendThree()
	c.kill(0)
	instep(t, 0, "up", "--revive", "--dir", c.Dir)
	outlastCut()
	instep(t, 0, "down", "--dir", c.Dir)
	requireFailure := func() {
		t.Helper()
		out, _ := instep(t, 1, "verify", "--dir", c.Dir, "--invariant", "NothingInvented")
		if !bytes.Contains(out, []byte("NothingInvented is false")) {
			t.Errorf("%s", out)
		}
	}
	requireFailure()

	// Nor does it become one when the other node restarts too.
	c.start(1)
	outlastCut()
	c.start(0)
	outlastCut()
	instep(t, 0, "down", "--dir", c.Dir)
	requireFailure()
}

func TestAKillOfAllDoesNotMakeARevivalANewRun(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "testdata/afresh"), "--unchecked")
	restartAll := func(flags ...string) {
		c.kill(0)
		c.kill(1)
		instep(t, 0, append([]string{"up", "--dir", c.Dir}, flags...)...)
		outlastCut()
	}
	c.sendThree()
	restartAll("--revive") // which revives nothing
	c.sendThree()
	c.verify("--invariant", "NothingInvented")

	c.restart()
	c.sendThree()
	c.kill(0)
	instep(t, 0, "up", "--revive", "--dir", c.Dir)
	outlastCut()
	restartAll()
	instep(t, 0, "down", "--dir", c.Dir)
	if out, _ := instep(t, 1, "verify", "--dir", c.Dir, "--invariant", "NothingInvented"); !bytes.Contains(out, []byte("NothingInvented is false")) {
		t.Errorf("%s", out)
	}
}

func TestANodeThatSitsOutARunDoesNotJoinTwoOthers(t *testing.T) {
	t.Parallel()
	source := design(t, "testdata/afresh")
	edit(t, filepath.Join(source, "afresh.tla"), "    variables network", `    archetype Idler() { idle: await FALSE; }
    variables network`)
	edit(t, filepath.Join(source, "afresh.tla"), "} *)", "    process (I = 3) == instance Idler();\n} *)")
	c := up(t, source, "--unchecked")
	for _, nodes := range [][]int{{0, 1}, {0, 1, 2}} {
		c.sendThree()
		instep(t, 0, "down", "--dir", c.Dir)
		for _, node := range nodes {
			c.start(node)
			outlastCut()
		}
	}
	c.verify("--invariant", "NothingInvented")
}
