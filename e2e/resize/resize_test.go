package resize_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/engine/process/placement"
	"instep/internal/ops/cluster"
	"instep/runtime/node"
)

func TestTheStoreGrowsAndShrinksUnderLoad(t *testing.T) {
	t.Parallel()
	f := found(t, "kv", 3, "groups = 6\nreplicas = 3\nretain_mib = 1\npassword = 'word'\ntls = ['clients', 'peers']")
	f.join("m4", "m5", "m6", "m7")
	// Only marks can then vouch for a node's first events.
	f.eventually("the start of a log has been deleted", func() bool {
		f.instep("load", "--keys", "20000", "--preload", "--duration", "0").ends(0)
		f.instep("verify").ends(0)
		_, err := os.Stat(filepath.Join(f.open("m1").DataDir(0), record.SegmentName(1)))
		return err != nil
	})
	for _, step := range []struct {
		flag, machines string
		moved          int
	}{{"--add", "m4,m5,m6", 9}, {"--add", "m4,m5,m6", 0}, {"--remove", "m1,m2,m3", 9}, {"--add", "m7", 4}} {
		resize := f.instep("resize", step.flag, step.machines, "--json")
		f.beside(resize, "load", "--keys", "20000", "--rate", "500", "--duration", "4s")
		if r := gives[cluster.Resized](resize); r.Moved != step.moved {
			t.Fatalf("%v: %v", step, &r)
		}
	}
	for _, h := range f.open("tool").Hosts {
		if boots := f.boots(h.Machine, h.ID); h.IsFork && !slices.Equal(slices.Compact(boots), []string{"intact"}) {
			t.Errorf("host %d has booted as %v", h.ID, boots)
		}
	}
	// The first machines are of no use any more, and no command waits for them once they are forgotten.
	for _, name := range []string{"m1", "m2", "m3"} {
		f.requireSaid(f.stateOf(name), cluster.MachineSpare)
		f.cutPower(name)
		f.requireSaid(f.stateOf(name), cluster.MachineDead)
	}
	f.requireSaid(f.instep("resize", "--remove", "m1,m2,m3", "--timeout", "1s").ends(0), "No longer in the cluster: m1, m2, m3")
	f.instep("rotate", "password").ends(0)
	f.instep("set", "retain_mib=2").ends(0)
	f.instep("verify").ends(0)
	f.instep("verify", "--replay").ends(0)
	f.requireSaid(f.start("m1").ends(1), "machine m1 was removed")
}

func TestAMoveOutlastsAPowerCutAtEachStage(t *testing.T) {
	for _, victim := range []string{"source", "target", "tool"} {
		t.Run(victim, func(t *testing.T) {
			t.Parallel()
			f := found(t, "kv", 5, "groups = 2")
			f.join("m6")
			source, target := "m1", "m6"
			for _, stage := range []string{"decided", "packed", "booted"} {
				t.Log(stage)
				judge := f.instep("judge", "--duration", "6s", "--rate", "2000", "--load-rate", "300")
				// Until its supervisor goes on, the target starts no host.
				f.signal(target, machine.SupervisorLock(target), syscall.SIGSTOP)
				resize := f.instep("resize", "--add", target, "--remove", source)
				var heir placement.Host
				f.eventually("the move is decided", func() bool {
					hosts := f.open(source).Hosts
					heir = hosts[len(hosts)-1]
					return heir.IsPending()
				})
				if stage != "decided" {
					f.eventually("the nodes are packed", func() bool {
						_, err := os.Stat(filepath.Join(f.open(source).DataDir(heir.Parent), "parcels", fmt.Sprint(heir.ID)))
						return err == nil
					})
				}
				if stage == "booted" {
					f.signal(target, machine.SupervisorLock(target), syscall.SIGCONT)
					f.eventually("the nodes have booted", func() bool { return f.boots(target, heir.ID) != nil })
				}
				if name := map[string]string{"source": source, "target": target}[victim]; name != "" {
					f.cutPower(name)
					f.start(name)
				} else {
					resize.kill()
					resize = f.instep("resize", "--add", target, "--remove", source)
				}
				f.signal(target, machine.SupervisorLock(target), syscall.SIGCONT)
				resize.ends(0)
				judge.ends(0)
				if nodes := f.open("tool").NodesOf(target); len(nodes) != 2 {
					t.Fatalf("%s has the nodes %v", target, nodes)
				}
				f.eventually("the source is a spare", func() bool { return f.stateOf(source) == cluster.MachineSpare })
				source, target = target, source
			}
			f.instep("verify").ends(0)
			for _, h := range f.open("tool").Hosts[6:8] {
				f.eventually("a closed host is cleared away", func() bool { return !f.open(h.Machine).HasRun(h.ID) && !f.open(h.Machine).Running(h.ID) })
			}
		})
	}
}

func TestADeadMachinesNodesAreRebuilt(t *testing.T) {
	t.Parallel()
	f := found(t, "kv", 5, "groups = 2")
	f.join("m6")
	f.instep("load", "--keys", "1000", "--preload", "--duration", "0").ends(0)
	f.instep("verify").ends(0)
	judge := f.instep("judge", "--duration", "15s", "--rate", "2000", "--load-rate", "300")
	f.cutPower("m1")
	f.requireSaid(f.instep("resize", "--add", "m6", "--timeout", "1s").ends(3), "name it in --remove")
	f.requireSaid(f.instep("resize", "--remove", "m1").ends(2), "4 would be left")
	if r := gives[cluster.Resized](f.instep("resize", "--add", "m6", "--remove", "m1", "--json")); r.Moved != 2 || len(r.Forgotten) != 1 {
		t.Fatal(&r)
	}
	if boots := f.boots("m6", 6); !slices.Equal(boots, []string{"blank"}) {
		t.Fatal(boots)
	}
	f.requireSaid(f.start("m1").ends(1), "machine m1 was removed")
	judge.ends(0)
	f.instep("verify").ends(0)
	f.instep("verify", "--lost", "0").ends(0)
	f.requireSaid(f.instep("verify", "--lost", "1").ends(1), "no listed fault explains that")
}

func TestADeadMachineStaysWhileItsGroupsMajorityHasAHollowNode(t *testing.T) {
	t.Parallel()
	const keys = 700
	f := found(t, "kv", 3, loneGroup+"\nretain_mib = 64")
	f.join("m4")
	f.spawn(tool, "down", "--dir", f.dir("m3")).ends(0)
	db := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{f.status().Nodes[1].Addr}, Password: f.open("tool").Password})
	defer func() { f.must(db.Close()) }()
	for i := range 3 * keys { // a leader keeps as much log as a snapshot would take
		key := fmt.Sprint(i % keys)
		f.eventually("a key is set", func() bool { return db.Set(t.Context(), key, strings.Repeat("x", 150000), 0).Err() == nil })
	}
	f.ask("set", "k", "v")

	// Node 2 has lost nothing, so it is sure. But it needs a snapshot, in the middle of which its memory fills.
	startWith := func(memoryMiB int64) {
		folder := f.open("m3")
		folder.MemoryMiB = memoryMiB
		f.must(folder.Save())
		f.start("m3")
	}
	startWith(deploy.MinMemoryMiB)
	f.eventually("node 2 is hollow, and sure", func() bool {
		n := f.status().Nodes[2]
		return !n.Unsure && n.Vars["applied"] == -1.0 && n.Vars["pressure"] == float64(node.MemoryFull)
	})
	f.cutPower("m1")
	f.eventually("it follows node 1", func() bool {
		nodes := f.status().Nodes
		return nodes[1].Role == cluster.RoleLeader && nodes[2].Vars["leader"] == nodes[1].Vars["leader"]
	})

	said := f.instep("resize", "--add", "m4", "--remove", "m1", "--timeout", "2s").ends(3)
	if folder := f.open("m2"); len(folder.NodesOf("m1")) != 1 || folder.IsResizing() {
		t.Fatalf("m1's copy is given up: %s", said)
	}
	f.requireSaid(said, "node 2 has not caught up with group 0")

	f.spawn(tool, "down", "--dir", f.dir("m3")).ends(0)
	startWith(0)
	f.eventually("the group serves", func() bool { return f.status().Serving == 1 })
	f.requireSaid(f.instep("resize", "--add", "m4", "--remove", "m1").ends(0), "No longer in the cluster: m1")
	if got := f.ask("get", "k"); got != "v" {
		t.Errorf("the key is %v", got)
	}
}

// take gives the next ticket of node 0.
func (f *fleet) take() string { return strings.TrimSpace(f.instep("call", `"take"`).ends(0)) }

func TestAnotherDesignMovesAndItsOldDiskDoesNotServe(t *testing.T) {
	t.Parallel()
	f := found(t, "tickets", 3, "groups = 3")
	f.join("m4")
	tickets := []string{f.take(), f.take()}
	// The folder itself stays, as with a snapshot of the disk.
	old := filepath.Join(t.TempDir(), "old")
	f.cutPower("m1")
	f.spawn("cp", "-a", f.dir("m1"), old).ends(0)
	f.must(os.RemoveAll(filepath.Join(old, "bin")))
	f.requireSaid(f.instep("resize", "--add", "m4", "--remove", "m1", "--timeout", "1s").ends(3), "cannot do without its data")
	f.start("m1")
	f.awaitWhole()
	f.instep("resize", "--add", "m4", "--remove", "m1").ends(0)
	if tickets = append(tickets, f.take()); len(slices.Compact(slices.Sorted(slices.Values(tickets)))) != 3 || f.status().Nodes[0].Machine != "m4" {
		t.Fatal(tickets, f.status().Nodes[0])
	}
	f.instep("verify").ends(0)

	f.cutPower("m1")
	boots := f.boots("m1", 0)
	data := f.open("m1").DataDir(0)
	files, err := os.ReadDir(data)
	for _, file := range files {
		f.must(err, os.RemoveAll(filepath.Join(data, file.Name())))
	}
	f.spawn("cp", "-aT", old, f.dir("m1")).ends(0)
	f.must(os.RemoveAll(f.open("m1").Receipt(0) + ".seal"))
	f.start("m1")
	f.eventually("the old machine has heard of the move", func() bool { return len(f.open("m1").NodesOf("m1")) == 0 })
	if now := f.boots("m1", 0); len(now) > len(boots)-1 {
		t.Fatalf("the node has booted on the old disk: %v", now)
	}
}

func TestAJoinLetsNoOldDiskCount(t *testing.T) {
	t.Parallel()
	f := found(t, "tickets", 3, "groups = 3")
	data, old := f.open("m1").DataDir(0), filepath.Join(t.TempDir(), "old")
	f.cutPower("m1")
	f.spawn("cp", "-a", data, old).ends(0)
	f.start("m1")
	f.awaitWhole()
	f.take()
	f.cutPower("m1")
	f.join("m4")

	// Only m3, which is no neighbour of m1 any more, still knows of that ticket.
	heard, err := filepath.Glob(filepath.Join(f.dir("m2"), "run", "*.heard-0.*"))
	f.must(err, os.Remove(heard[0]), os.RemoveAll(data), os.Rename(old, data), os.Remove(f.open("m1").Receipt(0)))
	f.spawn("cp", filepath.Join(f.dir("m2"), "cluster.toml"), f.dir("m1")).ends(0)
	f.start("m1")
	f.eventually("the old disk is refused", func() bool {
		n := f.status().Nodes[0]
		if n.Role == "running" {
			t.Fatal("it runs")
		}
		return strings.Contains(n.Problem, "machine m3 knows")
	})
}

// Lone nodes' hosts are each other's referees. Two of them must answer while they wait to pack, and so must their heirs.
func TestMovesOutlastAPowerCutOfAllMachines(t *testing.T) {
	t.Parallel()
	f := found(t, "tickets", 2, "groups = 2")
	f.join("m3", "m4")
	first := f.take()
	planned, err := f.open("tool").Cluster.Resize([]string{"m3", "m4"}, []string{"m1", "m2"})
	f.must(err)
	forked, err := planned.Fork([]int{0, 1}, placement.Arriving)
	f.must(err)
	for _, name := range forked.Machines() {
		f.cutPower(name)
	}
	for _, name := range forked.Machines() {
		_, err := f.open(name).Adopt(forked.Roster())
		f.must(err)
		f.start(name)
	}
	f.awaitWhole()
	if next := f.take(); next == first || f.status().Nodes[0].Host == 0 {
		t.Fatalf("ticket %s follows %s, at %v", next, first, f.status().Nodes[0])
	}
	f.requireSaid(f.instep("resize").ends(0), "Moved 2 nodes")
	// The second machine to go off had no keeper by then, so the end of its log may be a gap.
	p := f.instep("verify")
	if <-p.exited; p.ProcessState.ExitCode() != 3 {
		p.ends(0)
	}
	f.requireSaid(p.out.String(), " 4 restarts")
}

func TestWhatJoinRefuses(t *testing.T) {
	t.Parallel()
	f := found(t, "tickets", 2, "groups = 2")
	good := gives[cluster.Invitation](f.instep("token", "--json"))
	with := func(token string) cluster.Invitation { return cluster.Invitation{Address: good.Address, Token: token} }
	f.requireSaid(f.joinWith(with("open-sesame"), "m3").ends(2), "is not one that")
	f.requireSaid(f.joinWith(with("9"+good.Token), "m3").ends(2), "of another cluster")
	f.requireSaid(f.joinWith(with(f.open("tool").NewToken(good.Expires.AddDate(0, 0, -1)).String()), "m3").ends(2), "has expired")
	f.requireSaid(f.joinWith(good, "m3", "--machine", "m2").ends(2), "has a machine m2 already")
	f.requireSaid(f.joinWith(good, "m3", "--machine", strings.Repeat("m", 300)).ends(2), "up to 200")
	f.requireSaid(f.joinWith(good, "m3", "--zone", "a").ends(2), "has no zone")
	f.must(os.MkdirAll(filepath.Join(f.dir("m3"), "bin"), 0o700))
	f.requireSaid(f.joinWith(good, "m3").ends(2), "is not empty")
	if machines := f.status().Machines; len(machines) != 2 {
		t.Fatal(machines)
	}
	// A later start needs no token.
	f.join("m4")
	f.cutPower("m4")
	f.joinWith(with("expired"), "m4")
	f.eventually("m4 is back", func() bool { return f.stateOf("m4") == cluster.MachineSpare })
}

func TestAResizeThatAnotherHasOvertakenEnds(t *testing.T) {
	t.Parallel()
	f := found(t, "tickets", 2, "groups = 2")
	f.join("m3", "m4")
	f.signal("m3", machine.SupervisorLock("m3"), syscall.SIGSTOP)
	first := f.instep("resize", "--add", "m3", "--remove", "m1", "--timeout", "90s")
	f.eventually("the move is decided", func() bool { return len(f.open("tool").Pending()) > 0 })
	f.must(first.Process.Signal(syscall.SIGSTOP))
	f.signal("m3", machine.SupervisorLock("m3"), syscall.SIGCONT)
	f.spawn(tool, "resize", "--add", "m4", "--remove", "m3", "--dir", f.dir("m4")).ends(0)
	f.must(first.Process.Signal(syscall.SIGCONT))
	first.ends(0)
}
