package resize_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/machine"
	"instep/internal/ops/cluster"
)

// stalledResize begins one, whose first move cannot end while the supervisor of its goal is paused.
func (f *fleet) stalledResize(goal string, args ...string) *process {
	f.signal(goal, machine.SupervisorLock(goal), syscall.SIGSTOP)
	resize := f.instep(append([]string{"resize", "--timeout", "3m"}, args...)...)
	f.eventually("the move is decided", func() bool { return len(f.open("tool").Pending()) > 0 })
	return resize
}

func TestReplaceRefusesTheRunningSourceOfAMove(t *testing.T) {
	t.Parallel()
	f := found(t, "tickets", 3, "groups = 3")
	f.join("m4")
	f.take()
	f.stalledResize("m4", "--add", "m4", "--remove", "m1").kill()
	client, err := admin.NewClient(f.open("tool").Cluster)
	f.must(err)
	f.eventually("the source has packed its node, and runs again", func() bool {
		report, err := client.Status(t.Context(), 0)
		return err == nil && report.State == "" && len(report.Nodes) == 0
	})
	f.requireSaid(f.instep("replace", "m1=127.0.0.8").ends(2), "writes that no other has")
	f.signal("m4", machine.SupervisorLock("m4"), syscall.SIGCONT)
	f.instep("resize").ends(0)
	if got := f.take(); got != "2" {
		t.Errorf("the second ticket is %s", got)
	}
}

// duringRestart runs a command whose first calls find a machine's host down.
func (f *fleet) duringRestart(name string, args ...string) *process {
	host := f.open(name).HostsOf(name)[0]
	f.signal(name, machine.SupervisorLock(name), syscall.SIGSTOP)
	f.eventually("the host has stopped", func() bool { return !f.signal(name, machine.HostLock(host), syscall.SIGTERM) })
	p := f.instep(args...)
	select {
	case <-p.exited:
	case <-time.After(time.Second):
	}
	f.signal(name, machine.SupervisorLock(name), syscall.SIGCONT)
	return p
}

func TestCommandsTakeNoRestartForADeath(t *testing.T) {
	t.Parallel()
	f := found(t, "tickets", 2, "groups = 2")
	f.join("m3")
	f.requireSaid(f.duringRestart("m1", "replace", "m1=127.0.0.8").ends(2), "writes that no other has")
	f.awaitWhole()
	f.duringRestart("m1", "resize", "--add", "m3", "--remove", "m2").ends(0)
}

func TestAResizeWhosePlanWasDroppedIsNotFinished(t *testing.T) {
	t.Parallel()
	f := found(t, "tickets", 2, "groups = 2")
	f.join("m3")
	first := f.stalledResize("m3", "--add", "m3", "--remove", "m1")
	f.must(first.Process.Signal(syscall.SIGSTOP))
	f.signal("m3", machine.SupervisorLock("m3"), syscall.SIGCONT)
	f.spawn(tool, "resize", "--add", "m1", "--remove", "m3", "--dir", f.dir("m2")).ends(0)
	f.must(first.Process.Signal(syscall.SIGCONT))
	f.requireSaid(first.ends(3), "m1 still holds 1 node")
}

func TestJoinTakesNoFolderOfAnotherCluster(t *testing.T) {
	t.Parallel()
	f, other := found(t, "tickets", 2, "groups = 2"), found(t, "tickets", 2, "groups = 2")
	f.join("m3")
	f.cutPower("m3")
	for owner, refusal := range map[*fleet]string{other: "holds another cluster", f: "has run in"} {
		join := f.joinWith(gives[cluster.Invitation](owner.instep("token", "--json")), "m3", "--machine", "guest")
		f.eventually("the join has ended, or taken effect", func() bool { return join.hasEnded() || f.stateOf("guest") != "unknown" })
		if !join.hasEnded() {
			t.Fatal("the machine has joined the folder's cluster")
		}
		f.requireSaid(join.ends(2), refusal)
	}
}

func TestAJoinThatIsRunAgainFetchesTheProgramsAgain(t *testing.T) {
	t.Parallel()
	f := found(t, "tickets", 2, "groups = 2")
	invitation := gives[cluster.Invitation](f.instep("token", "--json"))
	f.spawn(tool, "down", "--dir", f.dir("m2")).ends(0)
	f.joinWith(invitation, "m3").ends(3)
	source := filepath.Join(f.dir("m3"), "design", "tickets.tla")
	f.must(os.WriteFile(source, []byte("an earlier version"), 0o600))
	f.start("m2")
	f.awaitWhole()
	f.join("m3")
	f.spawn("cmp", source, filepath.Join(f.dir("m1"), "design", "tickets.tla")).ends(0)
}

func TestAPlainNodeIsNotRebuilt(t *testing.T) {
	t.Parallel()
	f := found(t, "commit", 4, "groups = 1")
	f.join("m5")
	f.cutPower("m4")
	f.requireSaid(f.instep("resize", "--add", "m5", "--remove", "m4", "--timeout", "5s").ends(3), "cannot do without its data")
}
