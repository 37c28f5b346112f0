package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	copies "instep/internal/engine/disk/mirror"
	"instep/internal/engine/process/machine"
	"instep/internal/selftest/porttest"
)

// awaitBreak waits until the keeper has taken all that a killed host had sent.
func (c *cluster) awaitBreak(host int) copies.Part {
	c.t.Helper()
	var last copies.Part
	eventually(c.t, "the keeper saw the stream break", func() bool {
		parts, err := copies.Parts(copies.Files(c.Cluster), 0, host)
		must(c.t, err)
		if len(parts) == 0 {
			return false // a keeper lists its first part once it has ranked that
		}
		last = parts[len(parts)-1]
		status, _ := last.Status()
		return status.State == copies.Unavailable
	})
	return last
}

// Only the copy has the bad event, since its host comes back with an empty or an old disk.
func TestWhatALostDiskHeldIsJudgedOrIsAGap(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"empty", "old"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			capped := design(t, "../designs/tickets")
			edit(t, filepath.Join(capped, "tickets.tla"), "last := last + 1;", "assert last < 100; last := last + 1;")
			c := up(t, design(t, "../designs/tickets"), "--unchecked", "--no-check")
			take := func(count int) {
				c.awaitCopies()
				client := c.client(0, 0)
				repeat(func(int) { ask[int](t, client, "take") }, 0, count)
			}
			old := t.TempDir()
			if take(10); disk == "old" {
				c.kill(0)
				must(t, os.CopyFS(old, os.DirFS(c.DataDir(0))))
				c.restart()
			}
			take(200)
			c.kill(0)
			copied := filepath.Join(c.Dir, c.awaitBreak(0).Name)
			must(t, os.RemoveAll(c.DataDir(0)))
			must(t, os.CopyFS(c.DataDir(0), os.DirFS(old)))
			instep(t, 0, "up", "--dir", c.Dir, "--revive")
			take(1)
			c.verify()
			instep(t, 1, "verify", "--dir", c.Dir, "--design", capped)

			segments, _ := filepath.Glob(filepath.Join(copied, "*.log"))
			last := segments[len(segments)-1]
			data, err := os.ReadFile(last)
			must(t, err)
			data[len(data)-100] ^= 4
			must(t, os.WriteFile(last, data, 0o600))
			if out, _ := instep(t, 3, "verify", "--dir", c.Dir); !strings.Contains(string(out), "its copy is damaged") {
				t.Errorf("with a flipped bit, verify says:\n%s", out)
			}
			if must(t, os.RemoveAll(copied)); disk == "empty" {
				instep(t, 3, "verify", "--dir", c.Dir, "--design", capped)
			}
		})
	}
}

// workers lists the processes in which a machine's checker replays.
func (f *fleet) workers(m int) (pids []int) {
	checker, _ := machine.Holder(f.dirs[m], machine.CheckerLock(fmt.Sprint("m", m)))
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", checker))
	for _, list := range lists {
		text, _ := os.ReadFile(list) // the thread may have ended
		for word := range strings.FieldsSeq(string(text)) {
			pid, _ := strconv.Atoi(word)
			pids = append(pids, pid)
		}
	}
	return pids
}

// The logs have been trimmed, so the new checker starts from checkpoints. It is held up there while a disk is lost.
func TestADiskThatIsLostWhileItsCheckerRestartsLeavesNoGap(t *testing.T) {
	t.Parallel()
	const here = "127.0.0.1"
	const settings = "replicas = 3\ngroups = 1\nlayout = 'host'\nretain_mib = 1\n"
	f := planFleet(t, design(t, "../designs/kv"), settings, here, here, here)
	f.runAll("--found")
	f.awaitSure()
	f.awaitVerdict("the first segments were deleted", func(v soFar) bool {
		if v.Behind >= 0 && v.Behind < 3 {
			conn := f.connect(f.leader())
			conn.say("AUTH default " + f.Password + "\r\n")
			repeat(func(i int) { conn.say(setKey(i)) }, 0, 10)
		}
		_, err := os.Stat(filepath.Join(f.dirs[1], "host-1", "00000001.log"))
		return err != nil
	})
	advance := f.keepWriting()
	f.awaitPass()

	checker := 0
	for len(f.workers(checker)) == 0 {
		checker++
	}
	first := f.workers(checker)[0]
	must(t, syscall.Kill(first, syscall.SIGKILL))
	var second int
	eventually(t, "the checker began again", func() bool {
		for _, second = range f.workers(checker) {
		}
		return second != 0 && second != first
	})
	must(t, syscall.Kill(second, syscall.SIGSTOP))
	advance()
	lost := (checker + 2) % 3
	f.awaitCopies()
	f.loseMachine(lost)
	background(t, f.command(lost)...)
	f.awaitSure()
	advance()
	must(t, syscall.Kill(second, syscall.SIGCONT))
	f.awaitPass()
}

// serve runs `verify --serve` for a machine until the result is called.
func (f *fleet) serve(m, port int) (stop func()) {
	cmd := exec.Command(tool, "verify", "--dir", f.dirs[m], "--serve", fmt.Sprint("m", m), "--port", fmt.Sprint(port))
	said, err := cmd.StderrPipe()
	must(f.t, err)
	must(f.t, cmd.Start())
	stop = func() {
		_ = cmd.Process.Kill() // it may have been stopped before
		_ = cmd.Wait()
	}
	f.t.Cleanup(stop)
	_, err = said.Read(make([]byte, 1)) // it says when it listens
	must(f.t, err)
	return stop
}

func TestStoppedMachinesServeTheirLogs(t *testing.T) {
	t.Parallel()
	const settings = "replicas = 3\ngroups = 3\nlayout = 'host'\n"
	f := planFleet(t, design(t, "../designs/kv"), settings, "127.0.0.1", "127.0.0.2", "127.0.0.3")
	f.runAll("--found")
	f.awaitSure()
	f.awaitCopies()
	f.keepWriting()()
	if events, _ := instep(t, 0, "log", "--dir", f.Dir, "--node", "4", "--to", "20"); strings.Count(string(events), "\n") != 20 {
		t.Errorf("a running host has these events:\n%s", events)
	}
	port := porttest.Reserve(t)
	var stop func()
	for m, dir := range f.dirs {
		instep(t, 0, "down", "--dir", dir)
		stop = f.serve(m, port)
	}
	remote := []string{"verify", "--dir", f.Dir, "--remote", "--port", fmt.Sprint(port)}
	out, _ := instep(t, 0, append(remote, "--json", "--lost=-1")...)
	var v verdict
	if must(t, json.Unmarshal(out, &v)); v.Result != "pass" || v.Messages == 0 || v.Cuts == 0 {
		t.Errorf("verify says %s", out)
	}
	instep(t, 1, append(remote, "--invariant", `\A n \in DOMAIN term : term[n] = 0`)...)

	stop()
	if out, _ := instep(t, 1, append(remote, "--lost=-1")...); !strings.Contains(string(out), "does not answer") {
		t.Errorf("without one machine, verify says:\n%s", out)
	}
	edit(t, filepath.Join(f.Dir, "cluster.toml"), f.Secret, strings.Repeat("0", len(f.Secret)))
	if _, said := instep(t, 2, remote...); !strings.Contains(said, "another secret") {
		t.Errorf("with another secret, verify says %s", said)
	}
}
