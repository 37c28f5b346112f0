package resize_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"instep/internal/engine/process/machine"
	"instep/internal/ops/cluster"
)

func (f *fleet) hasLogged(name string, host int, text string) bool {
	said, _ := os.ReadFile(filepath.Join(f.dir(name), "logs", machine.HostLock(host)+".log"))
	return strings.Contains(string(said), text)
}

// holdTool keeps a machine from catching up, and from repairing.
func (f *fleet) holdTool(name string) {
	lock, err := machine.Lock(f.dir(name), "tool")
	f.must(err)
	f.Cleanup(lock.Release)
}

// anyAnswers reports whether one of the nodes that a folder knows gives a reply to a command.
func (f *fleet) anyAnswers(folder, reply string, command ...any) bool {
	c := f.open(folder)
	for _, n := range c.Nodes {
		db := redis.NewClient(&redis.Options{Addr: n.Client, Password: c.Password, MaxRetries: -1, DialerRetries: 1, ReadTimeout: time.Second})
		got := db.Do(f.Context(), command...).Val()
		if f.must(db.Close()); got == reply {
			return true
		}
	}
	return false
}

func TestAHostStartsWithTheSettingsThatItsDiskHasLost(t *testing.T) {
	t.Parallel()
	f := found(t, "kv", 3, loneGroup+"\nmemory_mib = 128")
	f.cutPower("m1")
	f.spawn("cp", "-a", f.dir("m1"), f.dir("snapshot")).ends(0)
	f.start("m1")
	f.awaitWhole()
	f.instep("set", "memory_mib=300").ends(0)

	f.cutPower("m1")
	f.must(os.RemoveAll(f.dir("m1")), os.Rename(f.dir("snapshot"), f.dir("m1")))
	f.holdTool("m1")
	f.start("m1")
	if f.awaitWhole(); !f.hasLogged("m1", 0, "mib=300") {
		t.Error("the host has its earlier budget")
	}
}

func TestAnEditIsTakenBackOnlyIfItIsLessSafe(t *testing.T) {
	t.Parallel()
	f := found(t, "kv", 3, loneGroup)
	f.instep("set", "old_disks=0", "strict_writes=libraries").ends(0)
	edit := func(assignments ...string) *cluster.Folder {
		edited := f.open("m1")
		f.must(edited.Assign(assignments...))
		f.must(edited.Save())
		return edited
	}
	edit("strict_writes=false")
	f.requireSaid(f.spawn(tool, "restart", "--machine", "m1", "--dir", f.dir("m1")).ends(2), "every machine must have strict_writes=libraries")

	f.cutPower("m1")
	edited := edit("old_disks=1", "strict_writes=true")
	f.start("m1")
	if f.awaitWhole(); f.open("m1").Settings != edited.Settings {
		t.Errorf("m1 has %+v", f.open("m1").Settings)
	}
	f.instep("set", "old_disks=0").ends(0)
	if has := f.open("m1").OldDisks; has != "0" {
		t.Errorf("after a later set, m1 has old_disks = %s", has)
	}
}

func TestACopiedClusterFileTakesNoSettingBack(t *testing.T) {
	t.Parallel()
	f := found(t, "kv", 3, loneGroup+"\nold_disks = 0")
	earlier := f.open("m1")
	f.instep("set", "old_disks=1", "strict_writes=true", "repair_after=1h").ends(0)
	f.cutPower("m1")
	f.must(earlier.Save())
	f.holdTool("m1")
	f.start("m1")
	if f.awaitWhole(); f.open("m1").Settings != f.open("m2").Settings {
		t.Errorf("m1 has %+v", f.open("m1").Settings)
	}
}

// threeEarlierDisks gives a cluster that is off. Two disks have gone back to before old_disks was raised and k became "new",
// and m5 was removed before that. Those three are a majority of the group as they know it.
func threeEarlierDisks(t *testing.T) *fleet {
	f := found(t, "kv", 5, "groups = 1\nold_disks = 0\nno_check = true\nno_copy = true")
	f.eventually("k is written", func() bool { return f.anyAnswers("tool", "OK", "SET", "k", "old") })
	for _, name := range []string{"m1", "m2"} {
		f.cutPower(name)
		f.spawn("cp", "-a", f.dir(name), f.dir("old-"+name)).ends(0)
		f.start(name)
		f.awaitWhole()
	}
	f.join("m6")
	f.cutPower("m5")
	f.eventually("the group serves without m5", func() bool { return f.status().Serving == 1 })
	f.instep("resize", "--add", "m6", "--remove", "m5").ends(0)
	f.requireSaid(f.instep("set", "old_disks=2").ends(3), "with disks that go back: m5.")
	f.eventually("k is written again", func() bool { return f.anyAnswers("tool", "OK", "SET", "k", "new") })
	for _, name := range f.open("tool").Machines() {
		f.cutPower(name)
	}
	for _, name := range []string{"m1", "m2"} {
		f.must(os.RemoveAll(f.dir(name)), os.Rename(f.dir("old-"+name), f.dir(name)))
	}
	return f
}

// startEarlierHosts starts the hosts of those three without supervisors, which would soon stop m5's.
func (f *fleet) startEarlierHosts() {
	for name, id := range map[string]string{"m1": "0", "m2": "1", "m5": "4"} {
		f.spawn(f.open(name).Binary(), "host", "--dir", f.dir(name), "--id", id)
	}
}

// awaitNodesOf returns once a folder sees the nodes of some machines run.
func (f *fleet) awaitNodesOf(folder string, names ...string) {
	f.eventually("the nodes run", func() bool {
		return !slices.ContainsFunc(f.open(folder).Status(f.Context()).Nodes, func(n cluster.Node) bool { return slices.Contains(names, n.Machine) && !n.Up() })
	})
}

func TestEarlierDisksHeedOneMachineThatKnowsBetter(t *testing.T) {
	t.Parallel()
	f := threeEarlierDisks(t)
	f.start("m3")
	f.awaitNodesOf("tool", "m3")
	f.startEarlierHosts()
	f.awaitNodesOf("m5", "m1", "m2", "m5")
	for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if f.anyAnswers("m5", "old", "GET", "k") {
			t.Fatal("k has the value from before a confirmed write")
		}
	}
}

func TestOldDisksIsNotInForceWhileARemovedMachineHasItsFolder(t *testing.T) {
	t.Parallel()
	f := found(t, "kv", 5, "groups = 1\nold_disks = 0\nno_check = true\nno_copy = true")
	f.join("m6")
	f.cutPower("m5")
	f.eventually("the group serves without m5", func() bool { return f.status().Serving == 1 })
	f.instep("resize", "--add", "m6", "--remove", "m5").ends(0)
	f.instep("set", "old_disks=1").ends(0) // two are no majority
	for _, assignment := range []string{"old_disks=2", "old_disks=2", "old_disks="} {
		f.requireSaid(f.instep("set", assignment).ends(3), "with disks that go back: m5.")
	}
	f.must(os.RemoveAll(f.dir("m5")))
	f.instep("set", "old_disks=2", "--departed-erased").ends(0)
}
