package resize_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"instep/internal/ops/cluster"
	"instep/internal/selftest/known"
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

func TestARepairEndsTheSecretByItself(t *testing.T) {
	t.Parallel()
	f := found(t, "kv", 3, guardedGroup)
	f.join("m4")
	f.repairThird()
	wrong := errors.New("the removed machine's secret still works")
	for end := time.Now().Add(15 * time.Second); wrong != nil && time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if !f.open("m1").AcceptsDeparted() {
			wrong = nil
		}
	}
	known.Issue(t, "a-removed-machine-fetches-the-new-password", wrong)
}

func TestARemovedMachineKeepsNoPower(t *testing.T) {
	t.Parallel()
	for way, remove := range map[string]func(*fleet){
		"resize": func(f *fleet) {
			f.cutPower("m3")
			f.requireSaid(f.instep("resize", "--add", "m4", "--remove", "m3").ends(0), "has a new secret")
		},
		"repair": (*fleet).repairThird,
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
