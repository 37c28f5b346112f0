package resize_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/ops/cluster"
)

func TestCommandsFinishWithoutADeadMachineWhichThenCatchesUp(t *testing.T) {
	t.Parallel()
	f := found(t, "kv", 5, "groups = 2\npassword = 'first'")
	f.instep("load", "--keys", "1000", "--preload", "--duration", "0").ends(0)
	f.instep("verify").ends(0)
	f.cutPower("m2")

	upgraded := gives[cluster.Upgraded](f.instep("upgrade", f.storeWithSmallerBatches(), "--unchecked", "--json"))
	if upgraded.From == upgraded.To || !slices.Equal(upgraded.Absent, []string{"m2"}) {
		t.Fatalf("%#v", upgraded)
	}
	f.requireSaid(f.instep("set", "memory_mib=500").ends(0), "Restarted 4 processes for them.\nm2 did not answer")
	f.requireSaid(f.instep("rotate", "password", "--password", "second").ends(0), "m2 did not answer")
	f.requireSaid(f.instep("rotate", "finish").ends(3), "m2 did not answer, and may still take the old password")

	// Until it can make the changes, it takes no part, though the messages of the two versions are alike.
	lock, err := machine.Lock(f.dir("m2"), "tool")
	f.must(err)
	f.start("m2")
	f.eventually("m2 is refused", func() bool {
		said, _ := os.ReadFile(filepath.Join(f.dir("m2"), "logs", "host-1.log"))
		return strings.Contains(string(said), "host 1 has missed an upgrade")
	})
	lock.Release()
	f.eventually("m2 has caught up", func() bool { return len(f.open("m2").Wanted()) == 2 })
	f.awaitWhole()
	if m2 := f.open("m2"); m2.MemoryMiB != 500 || m2.Password != "second" || m2.Accepts("first") {
		t.Errorf("m2 has %+v and the password %q", m2.Settings, m2.Password)
	}
	if nodes := f.status().Nodes; slices.ContainsFunc(nodes, func(n cluster.Node) bool { return n.Design != upgraded.To }) {
		t.Error(nodes)
	}
	f.requireSaid(f.instep("set", "memory_mib=500").ends(0), "Restarted 0 processes")
	f.instep("rotate", "finish").ends(0)
	f.instep("verify").ends(0)
}

func TestAMachineTakesOnlyTheLatestOfWhatItMissed(t *testing.T) {
	t.Parallel()
	f := found(t, "kv", 3, "groups = 1\nreplicas = 3\nno_check = true\nno_copy = true")
	f.cutPower("m1")
	f.requireSaid(f.instep("set", "strict_writes=true").ends(3), "m1 did not answer, and may take part with the earlier strict_writes")
	f.start("m1")
	f.eventually("m1 has caught up", func() bool { return f.open("m1").Wanted()["strict_writes"].Number == 1 })
	f.instep("set", "strict_writes=false").ends(0)
	for _, name := range []string{"m1", "m2", "m3", "tool"} {
		if word := f.open(name).Wanted()["strict_writes"]; word != (deploy.Change{Number: 2, Value: "false"}) {
			t.Errorf("%s has noted %v", name, word)
		}
	}
	// Those that answer are too few to speak for the cluster.
	f.cutPower("m2")
	f.cutPower("m3")
	f.instep("set", "strict_writes=true").ends(3)
}

func TestOldDisksIsNotInForceUntilEveryMachineHasIt(t *testing.T) {
	t.Parallel()
	f := found(t, "kv", 5, "groups = 1\nold_disks = 0\nno_check = true\nno_copy = true")
	f.cutPower("m1")
	f.requireSaid(f.instep("set", "memory_mib=500", "old_disks=2").ends(3), "m1 did not answer, and may take part with the earlier old_disks, so")
	f.start("m1")
	f.eventually("m1 has caught up", func() bool { return f.open("m1").Wanted()["old_disks"].Value == "2" })
	f.requireSaid(f.instep("set", "old_disks=2").ends(0), "Every host has the settings. Restarted 0 processes")
}

func TestAMachineOnAnOldDiskTakesTheSettingsAgain(t *testing.T) {
	t.Parallel()
	f := found(t, "kv", 3, "groups = 1\nreplicas = 3\nold_disks = 0\nno_check = true\nno_copy = true")
	f.cutPower("m1")
	f.spawn("cp", "-a", f.dir("m1"), f.dir("snapshot")).ends(0)
	f.start("m1")
	f.awaitWhole()
	f.instep("set", "old_disks=1", "strict_writes=true").ends(0)

	f.cutPower("m1")
	f.must(os.RemoveAll(f.dir("m1")), os.Rename(f.dir("snapshot"), f.dir("m1")))
	f.start("m1")
	f.eventually("m1 has caught up", func() bool { return len(f.open("m1").Wanted()) == 2 })
	if m1 := f.open("m1"); m1.OldDisks != "1" || !m1.StrictWrites {
		t.Errorf("m1 has %+v", m1.Settings)
	}
	f.requireSaid(f.instep("set", "old_disks=1").ends(0), "Restarted 0 processes")
}

func TestAMachineOnAnOldDiskTakesTheVersionAgain(t *testing.T) {
	t.Parallel()
	f := found(t, "kv", 3, "groups = 1\nreplicas = 3\nno_check = true\nno_copy = true")
	f.cutPower("m1")
	f.spawn("cp", "-a", f.dir("m1"), f.dir("snapshot")).ends(0)
	f.start("m1")
	f.awaitWhole()
	upgraded := gives[cluster.Upgraded](f.instep("upgrade", f.storeWithSmallerBatches(), "--unchecked", "--json"))
	if word := f.open("m2").Wanted()[deploy.DesignKey]; word.Value != upgraded.To {
		t.Fatalf("a machine on an old disk would find %v after %#v", word, upgraded)
	}

	f.cutPower("m1")
	f.must(os.RemoveAll(f.dir("m1")), os.Rename(f.dir("snapshot"), f.dir("m1")))
	f.start("m1")
	f.eventually("m1 has caught up", func() bool { return f.open("m1").Wanted()[deploy.DesignKey].Value == upgraded.To })
	f.awaitWhole()
	if nodes := f.status().Nodes; slices.ContainsFunc(nodes, func(n cluster.Node) bool { return n.Design != upgraded.To }) {
		t.Error(nodes)
	}
}

func TestSetLeavesWordFromAFolderWithOnlyTheClusterFile(t *testing.T) {
	t.Parallel()
	f := found(t, "kv", 3, loneGroup)
	f.must(os.Mkdir(f.dir("laptop"), 0o700))
	f.spawn("cp", f.dir("tool/cluster.toml"), f.dir("laptop")).ends(0)
	f.spawn(tool, "set", "strict_writes=true", "--dir", f.dir("laptop")).ends(0)
	if word := f.open("m2").Wanted(); word["strict_writes"].Value != "true" {
		t.Errorf("a machine on an old disk would find only %v", word)
	}
}

func TestSetNamesDeadMachinesThoughNoOtherCanRestart(t *testing.T) {
	t.Parallel()
	f := found(t, "kv", 3, "groups = 1\nreplicas = 3\nno_check = true\nno_copy = true")
	f.cutPower("m1")
	f.requireSaid(f.instep("set", "memory_mib=500").ends(3), "m1 did not answer, and may lack the settings; the machines that answered have saved")
}

// No command has told the tool's folder of the fourth machine.
func TestAnUpgradeTakesAMachineThatHasJoined(t *testing.T) {
	t.Parallel()
	f := found(t, "kv", 3, "groups = 1\nreplicas = 3\nno_check = true\nno_copy = true")
	stale := f.dir("stale")
	f.must(os.CopyFS(stale, os.DirFS(f.dir("tool"))), os.Chmod(stale, 0o700), os.Chmod(filepath.Join(stale, deploy.FileName), 0o600))
	f.join("m4")
	upgraded := gives[cluster.Upgraded](f.spawn(tool, "upgrade", f.storeWithSmallerBatches(), "--dir", stale, "--unchecked", "--json"))
	if installed, err := os.ReadFile(filepath.Join(f.dir("m4"), "bin", "design-hash")); upgraded.Hosts != 4 || string(installed) != upgraded.To {
		t.Errorf("m4 has the design %s (%v) after %#v", installed, err, upgraded)
	}
}

func (f *fleet) storeWithSmallerBatches() string {
	f.spawn(tool, "new", f.dir("next"), "--from", "kv").ends(0)
	settings := filepath.Join(f.dir("next"), "instep.toml")
	text, err := os.ReadFile(settings)
	f.must(err, os.WriteFile(settings, regexp.MustCompile(`(?m)^BatchBytes = .*`).ReplaceAll(text, []byte(`BatchBytes = "131072"`)), 0o600))
	return f.dir("next")
}
