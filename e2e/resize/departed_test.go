package resize_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"instep/internal/engine/process/machine"
	"instep/internal/ops/cluster"
)

// requireShutOut requires that a machine which has left stops by itself, and that its folder gets and changes nothing.
func (f *fleet) requireShutOut(name, reason, password string) {
	f.Helper()
	f.requireSaid(f.start(name).ends(1), reason)
	for _, command := range [][]string{{"rotate", "password", "--password", "theirs"}, {"backup", "-o", f.dir("copy"), "--timeout", "3s"}} {
		p := f.spawn(tool, append(command, "--dir", f.dir(name))...)
		if <-p.exited; p.ProcessState.Success() {
			f.Errorf("the folder of %s can still run %v", name, command)
		}
	}
	file, err := os.ReadFile(filepath.Join(f.dir(name), "cluster.toml"))
	if f.must(err); strings.Contains(string(file), password) || f.open("m1").Password != password {
		f.Errorf("%s has got or changed the new password", name)
	}
}

const guardedGroup = "groups = 1\nreplicas = 3\nno_check = true\nno_copy = true\npassword = 'first'\n"

func (f *fleet) repairThird() {
	f.instep("set", "repair_after=3s").ends(0)
	f.cutPower("m3")
	f.eventually("m3 is forgotten", func() bool { return f.open("m1").WasRemoved("m3") && f.open("m2").WasRemoved("m3") })
}

// awaitNewSecret returns once no machine takes the secret of one that has left.
func (f *fleet) awaitNewSecret() {
	f.eventually("the secret has ended", func() bool {
		return !slices.ContainsFunc(f.open("m1").Machines(), func(name string) bool {
			c := f.open(name)
			return c.Secret == f.open("m3").Secret || len(c.OtherSecrets) > 0
		})
	})
}

func TestARepairEndsTheSecretByItself(t *testing.T) {
	t.Parallel()
	f := found(t, "kv", 3, guardedGroup)
	f.join("m4")
	for _, name := range []string{"laptop", "unused"} {
		f.must(os.Mkdir(f.dir(name), 0o700))
		f.spawn("cp", f.dir("tool/cluster.toml"), f.dir(name)).ends(0)
	}
	f.spawn(tool, "backup", "-o", f.dir("before"), "--dir", f.dir("laptop")).ends(0)
	f.repairThird()
	f.awaitNewSecret()
	f.awaitWhole()
	f.spawn(tool, "backup", "-o", f.dir("after"), "--dir", f.dir("laptop")).ends(0)
	for _, name := range []string{"m3", "unused"} {
		f.requireSaid(f.spawn(tool, "restart", "--dir", f.dir(name)).ends(2), "copy cluster.toml")
	}
}

// killRepair has m1 give m3's node to m4, and kills that repair. m4's supervisor is left stopped, so nothing can finish it yet.
func (f *fleet) killRepair() {
	f.join("m4")
	f.instep("set", "repair_after=3s").ends(0)
	f.signal("m4", machine.SupervisorLock("m4"), syscall.SIGSTOP)
	f.cutPower("m3")
	f.eventually("m1 has given m3's node away", func() bool { return f.open("m2").IsResizing() && f.open("m4").IsResizing() })
	f.eventually("m1's supervisor has gone", func() bool { return !f.signal("m1", machine.SupervisorLock("m1"), syscall.SIGKILL) })
	f.eventually("its repair has gone", func() bool { return !f.signal("m1", "tool", syscall.SIGKILL) })
}

func TestARepairThatIsKilledStillEndsTheSecret(t *testing.T) {
	t.Parallel()
	f := found(t, "kv", 3, guardedGroup)
	f.killRepair()
	f.start("m1")
	f.signal("m4", machine.SupervisorLock("m4"), syscall.SIGCONT)
	f.eventually("m3 is forgotten", func() bool { return f.open("m1").WasRemoved("m3") })
	f.awaitNewSecret()
}

// m1's host goes on, and so can take a secret. Nothing else of m1 runs again.
func TestAPlainResizeEndsTheSecretWhenTheRepairerIsLost(t *testing.T) {
	t.Parallel()
	f := found(t, "kv", 3, guardedGroup)
	f.killRepair()
	// The other machines would finish the repair too. m4's supervisor has a node to start, so its repairs are only locked out.
	f.eventually("m2's supervisor has gone", func() bool { return !f.signal("m2", machine.SupervisorLock("m2"), syscall.SIGKILL) })
	for _, name := range []string{"m2", "m4"} {
		f.eventually(name+" can repair nothing", func() bool {
			lock, err := machine.Lock(f.dir(name), "tool")
			if err != nil {
				f.signal(name, "tool", syscall.SIGKILL)
				return false
			}
			t.Cleanup(func() { lock.Release() })
			return true
		})
	}
	f.signal("m4", machine.SupervisorLock("m4"), syscall.SIGCONT)
	f.awaitWhole()
	// The lock does not keep it from renewing the secret, which only the resize is to do.
	f.eventually("m4's supervisor has gone", func() bool { return !f.signal("m4", machine.SupervisorLock("m4"), syscall.SIGKILL) })
	resize := f.instep("resize").ends(0)
	f.requireSaid(resize, "No longer in the cluster: m3")
	if c := f.open("m2"); !c.WasRemoved("m3") || c.AcceptsDeparted() {
		t.Errorf("m3 is still in the cluster, or its secret works, after:\n%s", resize)
	}
}

// The spare is away for the repairer's only try, and another machine makes the next.
func TestARepairEndsTheSecretOnceASpareIsBack(t *testing.T) {
	t.Parallel()
	f := found(t, "kv", 3, guardedGroup)
	f.join("m4")
	f.join("m5")
	f.eventually("m1's supervisor has gone", func() bool { return !f.signal("m1", machine.SupervisorLock("m1"), syscall.SIGKILL) })
	f.cutPower("m5")
	f.cutPower("m3")
	f.eventually("the group has a leader", func() bool { return len(f.status().AtRisk) == 1 })
	f.requireSaid(f.spawn(tool, "repair", "--dir", f.dir("m1"), "--machine", "m1", "--silent", "m3").ends(3), "still works")
	f.start("m5")
	f.awaitNewSecret()
}

// No supervisor runs, so only the rotation can end the secret.
func TestARotationEndsTheSecretOfARemovedMachine(t *testing.T) {
	t.Parallel()
	f := found(t, "kv", 3, guardedGroup)
	f.join("m4", "m5")
	for _, name := range []string{"m1", "m2", "m3"} {
		f.eventually(name+"'s supervisor has gone", func() bool { return !f.signal(name, machine.SupervisorLock(name), syscall.SIGKILL) })
	}
	f.cutPower("m4")
	f.cutPower("m5")
	f.requireSaid(f.instep("resize", "--remove", "m4", "--timeout", "3s").ends(0), "still works")
	f.requireSaid(f.instep("rotate", "password", "--password", "the-second").ends(3), "nothing was rotated")
	f.spawn(f.open("m5").Binary(), "host", "--dir", f.dir("m5"), "--id", fmt.Sprint(f.open("m5").HostsOf("m5")[0]))
	f.eventually("m5 is back", func() bool { return f.stateOf("m5") == cluster.MachineSpare })
	f.spawn(tool, "backup", "-o", f.dir("before"), "--dir", f.dir("m4")).ends(0)
	f.instep("rotate", "password", "--password", "the-second").ends(0)
	f.requireShutOut("m4", `no machine \"m4\"`, "the-second") // its backup has shown it the removal
}

func TestARemovedMachineKeepsNoPower(t *testing.T) {
	t.Parallel()
	for way, remove := range map[string]func(*fleet){
		"resize": func(f *fleet) {
			f.cutPower("m3")
			f.requireSaid(f.instep("resize", "--add", "m4", "--remove", "m3").ends(0), "has a new secret")
		},
		"repair": func(f *fleet) {
			f.repairThird()
			f.awaitNewSecret()
		},
	} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			f := found(t, "kv", 3, guardedGroup)
			f.join("m4")
			earlier := gives[cluster.Invitation](f.instep("token", "--json"))
			remove(f)
			f.requireSaid(f.joinWith(earlier, "m9").ends(2), "replaced or removed")
			f.join("m5")
			f.instep("rotate", "password", "--password", "the-second").ends(0)
			if c := f.open("m1"); c.Secret == f.open("m3").Secret || len(c.OtherSecrets) > 0 {
				t.Error("the new password can be fetched with the removed machine's secret")
			}
			f.instep("rotate", "finish").ends(0)
			f.requireSaid(f.joinWith(earlier, "m3").ends(2), "m3 is no longer in the cluster")
			f.requireShutOut("m3", "machine m3 was removed", "the-second")
		})
	}
}

// The machine had joined after the others' hosts started, and a spare is away when it is replaced.
func TestAReplacedMachineKeepsNoPower(t *testing.T) {
	t.Parallel()
	f := found(t, "kv", 3, guardedGroup)
	f.join("m4", "m5")
	earlier := gives[cluster.Invitation](f.instep("token", "--json"))
	f.cutPower("m4")
	f.cutPower("m5")
	f.requireSaid(f.instep("replace", "m4=127.0.0.8").ends(0), "still works")
	f.requireSaid(f.joinWith(earlier, "m9").ends(2), "replaced or removed")
	f.requireSaid(f.instep("rotate", "password", "--password", "the-second").ends(3), "nothing was rotated")
	if got := f.open("m1").Password; got != "first" {
		t.Fatalf("the password is %q", got)
	}
	f.requireSaid(f.start("m4").ends(1), "was replaced")
	f.requireSaid(f.instep("resize", "--remove", "m4,m5", "--timeout", "3s").ends(0), "has a new secret")
	f.instep("rotate", "password", "--password", "the-second").ends(0)
	f.instep("rotate", "finish").ends(0)
	f.requireShutOut("m4", "was replaced", "the-second")
}
