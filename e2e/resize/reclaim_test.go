package resize_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/handover"
	"instep/internal/engine/process/machine"
	"instep/internal/engine/process/placement"
	"instep/internal/ops/cluster"
)

// ask sends a command to a node that serves, until one gives a value or null.
func (f *fleet) ask(command ...any) (reply any) {
	f.eventually(fmt.Sprint(command, " is answered"), func() bool {
		return slices.ContainsFunc(f.status().Nodes, func(n cluster.Node) bool {
			if !n.Serving {
				return false
			}
			db := redis.NewClient(&redis.Options{Addr: n.Addr, Password: f.open("tool").Password})
			defer func() { f.must(db.Close()) }()
			var err error
			reply, err = db.Do(f.Context(), command...).Result()
			return err == nil || errors.Is(err, redis.Nil)
		})
	})
	return reply
}

// strand has a repair give m1's node to m4. The other two then lose their disks, so m1, which is off, has the last copy.
func (f *fleet) strand() {
	f.join("m4")
	f.instep("restart", "--machine", "m1").ends(0) // it returns once m1 has all that the leader has

	// While its supervisor is stopped, the spare starts no host, and so gets no copy.
	f.signal("m4", machine.SupervisorLock("m4"), syscall.SIGSTOP)
	f.cutPower("m1")
	f.eventually("the group has a new leader", func() bool { return len(f.status().AtRisk) == 1 })
	repair := f.spawn(tool, "repair", "--dir", f.dir("tool"), "--machine", "m2", "--silent", "m1")
	f.eventually("the spare has the change", func() bool { return len(f.open("m4").NodesOf("m4")) == 1 })
	f.eventually("m2 has the change", func() bool { return f.open("m2").IsResizing() })
	repair.kill()
	f.wipeOthers()
}

// strandPacked is strand for an m1 that dies when it has packed its node for a move.
func (f *fleet) strandPacked() {
	f.join("m4")
	f.instep("restart", "--machine", "m1").ends(0)
	f.signal("m4", machine.SupervisorLock("m4"), syscall.SIGSTOP)
	resize := f.instep("resize", "--add", "m4", "--remove", "m1")
	f.eventually("the node is packed", func() bool {
		_, err := os.Stat(filepath.Join(f.open("m1").DataDir(0), "parcels", fmt.Sprint(newHost)))
		return err == nil
	})
	resize.kill()
	f.cutPower("m1")

	// This is the change that a further resize makes. That would need the new host to run, which would catch up at once.
	rebuilding, err := f.open("m1").Fork([]int{0}, placement.Rebuilding)
	f.must(err)
	for _, name := range []string{"tool", "m2", "m3", "m4"} {
		_, err := f.open(name).Adopt(rebuilding.Roster())
		f.must(err)
	}
	f.wipeOthers()
}

func (f *fleet) wipeOthers() {
	for _, name := range []string{"m2", "m3"} {
		f.cutPower(name)
		folder := f.open(name)
		f.must(os.RemoveAll(folder.DataDir(folder.HostsOf(name)[0])))
	}
	for _, name := range []string{"m2", "m3"} {
		f.start(name)
	}
	f.eventually("the group waits", func() bool {
		s := f.status()
		return s.Nodes[1].Unsure && s.Nodes[2].Unsure
	})
}

// The host that gets node 0 in these tests, and what the tool says while m1's copy is unused.
const (
	newHost    = 4
	lastCopyAt = `the removed machine m1 may have the last copy; to use it, start m1 and run "instep reclaim --host 4"`
)

func (f *fleet) reclaim() *process {
	return f.instep("reclaim", "--host", fmt.Sprint(newHost), "--accept-loss")
}

func (f *fleet) keptFolder() string {
	return filepath.Join(f.open("m1").DataDir(0), fmt.Sprint("kept-for-", newHost))
}

func (f *fleet) awaitKept() {
	f.eventually("m1 offers its copy", func() bool {
		tool := f.open("tool")
		client, err := admin.NewClient(tool.Cluster)
		f.must(err)
		_, err = handover.Kept(f.Context(), client, tool.Hosts[newHost])
		return err == nil
	})
}

// recoverFromM1 does what status advises.
func (f *fleet) recoverFromM1() {
	f.requireSaid(fmt.Sprint(f.status().Outages), lastCopyAt)
	f.reclaim().ends(0)
	f.reclaim().ends(0)
	if s := f.status(); s.Serving > 0 || !s.Nodes[0].Unsure || s.Nodes[0].Machine != "m4" || f.stateOf("m1") != cluster.MachineSpare {
		f.Fatalf("the copy counts unasked, or on m1: %+v", s)
	}
	f.requireSaid(fmt.Sprint(f.status().Outages), "host 4 has the copy from m1")
	f.requireSaid(f.instep("trust", "1", "2").ends(2), "host 4 has the copy from m1")
	f.requireSaid(f.instep("trust", "--accept-loss", "1", "2").ends(2), "name node 0")
	if said := f.instep("trust", "--accept-loss", "0", "1").ends(0); strings.Contains(said, "warning") {
		f.Fatal(said)
	}
}

func TestARepairedMachineThatReturnsWithTheLastCopyCanBeTrusted(t *testing.T) {
	t.Parallel()
	for name, strand := range map[string]func(*fleet){"from its log": (*fleet).strand, "from a parcel": (*fleet).strandPacked} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := found(t, "kv", 3, loneGroup)
			f.ask("set", "k", "v")
			strand(f)
			f.signal("m4", machine.SupervisorLock("m4"), syscall.SIGCONT)
			f.start("m1")
			f.requireSaid(f.instep("reclaim", "--host", "4").ends(2), "--accept-loss")
			f.requireSaid(f.instep("reclaim", "--host", "1", "--accept-loss").ends(2), "host 1 is not being rebuilt")
			f.awaitKept()
			f.requireSaid(f.instep("trust", "--accept-loss", "1", "2").ends(2), "to give that copy up, stop machine m1")
			f.recoverFromM1()
			f.instep("resize").ends(0)
			if value := f.ask("get", "k"); value != "v" {
				t.Fatal(value)
			}
		})
	}
}

// The new node stands for the copy only if its log began as that, however much it has been sent.
func TestATrustOfARebuiltNodeAsksForTheRemovedMachinesCopy(t *testing.T) {
	t.Parallel()
	f := found(t, "kv", 3, loneGroup)
	f.ask("set", "k", "early")
	f.strand()
	f.instep("trust", "--accept-loss", "1", "2").ends(0) // m1 is off
	f.ask("set", "other", "late")
	f.signal("m4", machine.SupervisorLock("m4"), syscall.SIGCONT)
	f.awaitWhole()
	f.cutPower("m4")
	f.wipeOthers()
	f.start("m4")
	f.start("m1")
	f.awaitKept()
	f.eventually("the new node waits", func() bool { return f.status().Nodes[0].Unsure })
	f.requireSaid(f.instep("trust", "--accept-loss", "0", "1").ends(2), "to give that copy up, stop machine m1")

	f.cutPower("m4")
	data := f.open("m4").DataDir(newHost)
	f.must(os.RemoveAll(data))
	f.must(os.CopyFS(data, os.DirFS(f.keptFolder())), os.WriteFile(filepath.Join(data, "start-blank"), nil, 0o600))
	f.start("m4")
	f.eventually("it runs on a copy that was put there by hand", func() bool { return f.status().Nodes[0].Unsure })
	f.instep("trust", "--accept-loss", "0", "1").ends(0)
	if value := f.ask("get", "k"); value != "early" {
		t.Fatal(value)
	}
}

func TestATrustWithoutTheLastCopyWarnsAndLeavesIt(t *testing.T) {
	t.Parallel()
	f := found(t, "kv", 3, loneGroup)
	const value = "only m1 has this"
	f.ask("set", "k", value)
	f.strand()
	f.requireSaid(f.reclaim().ends(3), "m1 gives no copy")
	f.requireSaid(f.instep("trust", "1", "2").ends(2), lastCopyAt)
	f.requireSaid(f.instep("trust", "--accept-loss", "1", "2").ends(0), lastCopyAt)
	f.signal("m4", machine.SupervisorLock("m4"), syscall.SIGCONT)
	f.instep("resize").ends(0)

	// The resize has forgotten m1, which is turned away when it returns, and deletes nothing.
	returned := f.start("m1")
	f.eventually("m1 has ended", func() bool {
		select {
		case <-returned.exited:
			return true
		default:
			return false
		}
	})
	f.requireSaid(returned.said.String(), "removed")
	files, _ := filepath.Glob(filepath.Join(f.open("m1").DataDir(0), "*"))
	kept, _ := filepath.Glob(filepath.Join(f.keptFolder(), "*"))
	if files = append(files, kept...); !slices.ContainsFunc(files, func(name string) bool {
		content, _ := os.ReadFile(name)
		return strings.Contains(string(content), value)
	}) {
		t.Fatalf("the value is in none of %v", files)
	}
}

func (f *fleet) rebootM1() {
	f.cutPower("m1")
	f.start("m1")
	f.eventually("m1 runs without its node", func() bool {
		return slices.ContainsFunc(f.status().Recordings, func(r cluster.Recording) bool { return r.Host == 0 })
	})
}

func TestTheLastCopyCanBeTakenFromARepairedMachine(t *testing.T) {
	t.Parallel()
	t.Run("before the new node has booted", func(t *testing.T) { takeLastCopy(t, false) })
	t.Run("after that", func(t *testing.T) { takeLastCopy(t, true) })
}

func takeLastCopy(t *testing.T, hasBooted bool) {
	t.Parallel()
	const keys = 100
	f := found(t, "kv", 3, loneGroup+"\nretain_mib = 64")
	valueOf := func(key int) string { return fmt.Sprint(key, strings.Repeat("x", 1000000)) }
	for key := range keys { // more than the log keeps
		f.ask("set", key, valueOf(key))
	}
	f.strand()
	f.start("m1")
	f.eventually("m1 has heard of the repair", func() bool { return len(f.open("m1").NodesOf("m1")) == 0 })
	f.rebootM1()
	f.rebootM1()

	data := f.open("m4").DataDir(newHost)
	waiver := filepath.Join(data, "start-blank")
	f.signal("m4", machine.SupervisorLock("m4"), syscall.SIGCONT)
	f.eventually("the new node waits", func() bool { return strings.Contains(f.status().Nodes[0].Problem, waiver) })
	if hasBooted {
		f.must(os.WriteFile(waiver, nil, 0o600))
		f.eventually("it runs on an empty disk", func() bool { return f.status().Nodes[0].Unsure })
		f.requireSaid(f.reclaim().ends(2), "move host-4 from the cluster's folder on m4")
		f.spawn(tool, "down", "--dir", f.dir("m4")).ends(0)
		f.must(os.RemoveAll(data))
		f.start("m4")
	}
	f.recoverFromM1()
	for key := range keys {
		if f.ask("get", key) != valueOf(key) {
			t.Fatalf("key %d is lost", key)
		}
	}
	f.instep("resize").ends(0)
	f.rebootM1()
	_, err := os.Stat(f.keptFolder())
	f.must(err)
}
