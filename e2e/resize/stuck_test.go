package resize_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/placement"
)

func TestAMachineThatDiesOnceItIsEmptyCanBeRemoved(t *testing.T) {
	t.Parallel()
	f := found(t, "tickets", 3, "groups = 3")
	f.join("m4")
	first := f.take()
	// This is how a resize leaves the cluster if it is killed as the move begins.
	planned, err := f.open("m4").Cluster.Resize([]string{"m4"}, []string{"m1"})
	f.must(err)
	begun, err := planned.Fork([]int{0}, placement.Arriving)
	f.must(err)
	for _, name := range append(begun.Machines(), "tool") {
		_, err := f.open(name).Adopt(begun.Roster())
		f.must(err)
	}
	f.awaitWhole()
	f.cutPower("m1")
	f.requireSaid(f.instep("resize", "--remove", "m1").ends(0), "No longer in the cluster: m1")
	if f.take() == first {
		t.Error("the node has lost its data")
	}
}

func TestADeadMachineThatHoldsUpAnUpgradeCanBeRemoved(t *testing.T) {
	t.Parallel()
	f := found(t, "tickets", 3, "groups = 3")
	f.join("m4")
	f.spawn(tool, "new", f.dir("next"), "--from", "tickets").ends(0)
	sources, _ := filepath.Glob(f.dir("next/*.tla"))
	text, err := os.ReadFile(sources[0])
	f.must(err, os.WriteFile(sources[0], []byte(strings.ReplaceAll(string(text), "last + 1", "last + 2")), 0o600))
	f.cutPower("m4")
	upgrade := []string{"upgrade", f.dir("next"), "--stop", "--unchecked"}
	f.instep(upgrade...).ends(3)
	f.requireSaid(f.instep("resize", "--remove", "m4").ends(0), "No longer in the cluster: m4")
	f.instep(upgrade...).ends(0)
}

func TestTheClustersCertificateComesBackValidForMachinesThatHaveJoined(t *testing.T) {
	t.Parallel()
	f := found(t, "tickets", 1, "groups = 1\nno_check = true\nno_copy = true\ntls = ['clients']")
	f.join("m2")
	other := f.open("m2").Cluster
	authority, err := deploy.NewAuthority("other")
	f.must(err, other.Recertify(authority))
	f.must(os.WriteFile(f.dir("cert"), []byte(other.TLS.Member.Cert), 0o600), os.WriteFile(f.dir("key"), []byte(other.TLS.Member.Key), 0o600))
	f.instep("rotate", "certificate", "--cert", f.dir("cert"), "--key", f.dir("key")).ends(0)
	f.instep("resize", "--add", "m2", "--remove", "m1").ends(0)
	f.instep("rotate", "certificate", "--revert").ends(0)
	if c := f.open("m2"); c.TLS.Cert != "" || !(deploy.TLS{Cert: c.TLS.Member.Cert}).ShowsFor(c.Nodes[0].Client) {
		t.Error("clients would refuse the node's certificate")
	}
}
