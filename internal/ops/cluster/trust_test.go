package cluster

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"instep/internal/compile/build"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/model/project"
	"instep/internal/selftest/porttest"
	"instep/runtime/declare"
)

func TestTrustKeepsWhatANamedNodeHolds(t *testing.T) {
	t.Parallel()
	const groups = 8
	f, _ := store(t, deploy.Plan{Groups: groups, Replicas: 3, Layout: deploy.HostLayout, Hosts: 3})
	client := connect(t, f)
	for i := range 64 {
		expect(t, client, fmt.Sprintf("set k%d %[1]d", i), "OK")
	}
	eventually(t, "no node lagged", func() bool {
		return !slices.ContainsFunc(f.Status(t.Context()).Nodes, func(n Node) bool { return n.Lag > 0 })
	})
	restart := func(lose ...int) {
		must(f.Down(t.Context()))
		succeed(t, os.RemoveAll(f.WitnessDir()))
		for _, host := range lose {
			succeed(t, os.RemoveAll(f.DataDir(host)))
		}
		succeed(t, f.Start(0), f.Start(1), f.Start(2))
		eventually(t, "all were unsure", func() bool {
			return !slices.ContainsFunc(f.Status(t.Context()).Nodes, func(n Node) bool { return !n.Unsure })
		})
	}
	restart(0, 1)
	var all []int
	for _, n := range f.Nodes {
		all = append(all, n.ID)
	}
	succeed(t, f.Trust(t.Context(), all))
	if s := f.Status(t.Context()); s.Serving != groups {
		t.Errorf("trust returned when %d groups served", s.Serving)
	}
	client = connect(t, f)
	for i := range 64 {
		expect(t, client, fmt.Sprint("get k", i), fmt.Sprint(i))
	}
}

// staleSureNode leaves a group of three in which only node 0 has the key k, and is slow to run for election.
// Node 1 is empty, and both are unsure. Node 2 is stopped, and will be sure of a disk from before k.
func staleSureNode(t *testing.T, design string) *Folder {
	f, _ := upStore(t, deploy.Plan{Groups: 1, Replicas: 3}, must(project.Open(design)))
	awaitLevel(t, f)
	succeed(t, syscall.Kill(f.Status(t.Context()).Nodes[2].Pid, syscall.SIGKILL))
	eventually(t, "two served", func() bool { return !f.Running(2) && f.Status(t.Context()).Serving == 1 })
	expect(t, connect(t, f), "set k acknowledged", "OK")
	must(f.Down(t.Context()))
	succeed(t, os.Remove(f.Witness(0)), os.RemoveAll(f.DataDir(1)), f.Start(0), f.Start(1))
	eventually(t, "two were unsure", func() bool {
		nodes := f.Status(t.Context()).Nodes
		return nodes[0].Unsure && nodes[1].Unsure
	})
	must(f.admin.Order(t.Context(), admin.Order{Node: 0, Op: declare.Drain}))
	return f
}

func TestTrustRefusesWhileOnlyItsPeersReachANode(t *testing.T) {
	t.Parallel()
	f := staleSureNode(t, storeDesign)
	succeed(t, f.Start(2))
	eventually(t, "it was connected", func() bool {
		s := f.Status(t.Context())
		return s.Nodes[2].Up() && slices.Contains(s.reports[1].Connected, 2)
	})
	// Nothing listens where the tool now looks for that host.
	succeed(t, f.edit(func(c *deploy.Cluster) error {
		c.Hosts[2].Admin = fmt.Sprint("127.0.0.1:", porttest.Reserve(t))
		return nil
	}))
	if err := f.Trust(t.Context(), []int{0, 1}); err == nil {
		expect(t, connect(t, f), "exists k", "1")
		t.Fatal("trust went on")
	} else if !strings.Contains(err.Error(), "node 2 is unreachable, but its host is connected") {
		t.Fatalf("trust gave %v", err)
	}
	if nodes := f.Status(t.Context()).Nodes; !nodes[0].Unsure || !nodes[1].Unsure {
		t.Errorf("the refusal left %+v", nodes)
	}
}

func TestOnlyAHostThatShowsNoLifeIsAbsent(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		Node
		isAbsent bool
	}{
		{Node{Role: RoleDown}, true}, {Node{Role: RoleUnreachable}, true},
		{Node{Role: RoleUnreachable, Pid: 7}, false}, {Node{Role: RoleHung}, false}, {Node{Role: string(admin.Starting)}, false},
	} {
		s := &Status{reports: []*admin.Report{nil, {Connected: []int{2}}, {}}}
		if err := s.requireAbsent([]Node{c.Node, {Host: 1}, {Host: 2}}); (err == nil) != c.isAbsent {
			t.Errorf("a node that is %s, with pid %d, gave %v", c.Role, c.Pid, err)
		}
	}
}

func TestASureNodeThatReturnsDuringTrustLeavesTheNamedNodesWrites(t *testing.T) {
	t.Parallel()
	expect(t, connect(t, returnDuringTrust(t, storeDesign)), "exists k", "1")
}

// releasedStore unpacks the store of an earlier release.
func releasedStore(t *testing.T, release string) string {
	dir := t.TempDir()
	succeed(t, exec.Command("tar", "-xzf", "../../../e2e/testdata/releases/"+release+".tar.gz", "-C", dir, "--no-same-owner", "./design").Run())
	return filepath.Join(dir, "design")
}

func TestAReleasedStoreIsTrustedOnlyWithAllItsNodes(t *testing.T) {
	t.Parallel()
	f := staleSureNode(t, releasedStore(t, "513a21a5"))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if err := f.Trust(ctx, []int{0, 1}); err == nil || !strings.Contains(err.Error(), "node 2 is absent") {
		t.Fatalf("trust gave %v", err)
	} else if sure := sureNodes(f.Status(t.Context()).Nodes); len(sure) > 0 {
		t.Fatalf("the refusal left %+v", sure)
	}
	kill(t, f, 0) // that ends its drain
	succeed(t, f.Start(0), os.RemoveAll(f.DataDir(2)), f.Start(2))
	eventually(t, "all were unsure", func() bool {
		return !slices.ContainsFunc(f.Status(t.Context()).Nodes, func(n Node) bool { return !n.Unsure })
	})
	succeed(t, f.Trust(t.Context(), []int{0, 1}))
	awaitLevel(t, f)
	expect(t, connect(t, f), "exists k", "1")
}

// returnDuringTrust trusts the unsure nodes of staleSureNode, and starts the sure one meanwhile.
func returnDuringTrust(t *testing.T, design string) *Folder {
	f := staleSureNode(t, design)
	tool, trusted := must(Open(f.Dir)), make(chan error, 1)
	go func() { trusted <- tool.Trust(t.Context(), []int{0, 1}) }()
	eventually(t, "the empty node was sure", func() bool { return f.Status(t.Context()).Nodes[1].Vars["sure"] == true })
	// The second time, its disk is in the new era, and it has been killed.
	for range 2 {
		succeed(t, f.Start(2))
		eventually(t, "it was in the new era", func() bool { return f.Status(t.Context()).Nodes[2].term >= runTerms })
		time.Sleep(4 * time.Second) // a node that has just started waits 3 s before it runs for election
		if f.Status(t.Context()).Serving > 0 {
			break
		}
		kill(t, f, 2)
	}
	// A restart ends the drain.
	kill(t, f, 0)
	succeed(t, f.Start(0), <-trusted)
	return f
}

func kill(t *testing.T, f *Folder, node int) {
	t.Helper()
	succeed(t, syscall.Kill(f.Status(t.Context()).Nodes[node].Pid, syscall.SIGKILL))
	eventually(t, "it was gone", func() bool { return !f.Running(node) })
}

// The node that is sure already needs an order too, or it would not count in the new era.
func TestTrustOpensAGroupWithASureNode(t *testing.T) {
	t.Parallel()
	f := staleSureNode(t, storeDesign)
	kill(t, f, 1)
	kill(t, f, 0)
	succeed(t, f.Start(0), f.Start(2))
	eventually(t, "one of two was sure", func() bool {
		s := f.Status(t.Context())
		return s.Nodes[0].Unsure && len(sureNodes(s.Nodes)) == 1 && s.requireAbsent(s.Nodes) == nil
	})
	succeed(t, f.Trust(t.Context(), []int{0}))
	expect(t, connect(t, f), "exists k", "1")
}

func blankFolder(t *testing.T) *Folder {
	return &Folder{Machine: machine.Machine{Cluster: &deploy.Cluster{Dir: t.TempDir()}}}
}

// unsureIn is a group of today's store whose nodes are in some eras.
func unsureIn(eras ...era) (group []Node) {
	for id, e := range eras {
		group = append(group, Node{ID: id, up: true, Unsure: true, term: e.term, Vars: map[string]any{declare.LineageVar: fmt.Sprintf("<<%q>>", e.lineage)}})
	}
	return group
}

// The second run reaches only emptied disks, from a folder that knows of no other, and draws the terms of the first.
func TestUnconnectedRunsThatDrawOneEraStayApart(t *testing.T) {
	t.Parallel()
	f, _ := store(t, deploy.Plan{Groups: 1, Replicas: 3})
	trustOnly(t, f, []int{0, 1})
	drawn := must(readByGroup[int64](f, eraFile))[0]
	for range 3 { // so that the first history has the higher terms
		must(f.Down(t.Context()))
		succeed(t, f.Start(0), f.Start(1), f.Wait(t.Context()))
	}
	expect(t, connect(t, f), "set k given-up", "OK")
	must(f.Down(t.Context()))
	succeed(t, os.RemoveAll(f.DataDir(1)), os.RemoveAll(f.DataDir(2)), f.Start(1), f.Start(2))
	eventually(t, "two were unsure", func() bool {
		nodes := f.Status(t.Context()).Nodes
		return nodes[1].Unsure && nodes[2].Unsure
	})
	second := must(blankFolder(t).beginEras(f.Status(t.Context()).Nodes, []int{0}))[0]
	second.term = drawn
	succeed(t, f.orderTrust(t.Context(), 1, second), f.orderTrust(t.Context(), 2, second), f.Wait(t.Context()))
	expect(t, connect(t, f), "set k acknowledged", "OK")
	requireLeftOut(t, f)
}

// Release 0.4.0 has left node 0 in a history that was given up, with the higher terms, and no lineage says so.
func TestAReleasedStoresErasStayApartInTodays(t *testing.T) {
	t.Parallel()
	f, _ := upStore(t, deploy.Plan{Groups: 1, Replicas: 3}, must(project.Open(releasedStore(t, "0.4.0"))))
	giveUpAHigherEra(t, f)
	must(f.Down(t.Context()))
	_, unlock, err := prepare(t.Context(), Options{Dir: f.Dir, Build: build.Options{Project: must(project.Open(storeDesign)), Unchecked: true}})
	succeed(t, err)
	unlock()
	succeed(t, f.Start(0), f.Start(1), f.Start(2), f.Wait(t.Context()))
	expect(t, connect(t, f), "get k", "acknowledged")
	must(f.Down(t.Context()))
	succeed(t, os.Remove(f.Witness(1)), f.Start(1), f.Start(2))
	eventually(t, "one of two was sure", func() bool {
		nodes := f.Status(t.Context()).Nodes
		return nodes[1].Unsure && len(sureNodes(nodes)) == 1
	})
	succeed(t, f.Trust(t.Context(), []int{1}))
	requireLeftOut(t, f)
}

// A node is away while its group gives up writes that it holds, in later terms than any other node remembers.
func TestANodeThatMissedTrustTakesTheNewHistory(t *testing.T) {
	t.Parallel()
	for name, givenUp := range map[string]int{"longer": 300, "shorter": 3} {
		t.Run(name, func(t *testing.T) {
			f, _ := store(t, deploy.Plan{Groups: 1, Replicas: 3})
			for range 3 {
				must(f.Down(t.Context()))
				succeed(t, f.Start(0), f.Start(1), f.Start(2))
				awaitLevel(t, f)
			}
			client := connect(t, f)
			for i := range givenUp {
				expect(t, client, fmt.Sprint("set given-up ", i), "OK")
			}
			awaitLevel(t, f)
			must(f.Down(t.Context()))
			succeed(t, os.RemoveAll(f.DataDir(1)), os.RemoveAll(f.DataDir(2)), f.Start(1), f.Start(2))
			eventually(t, "two were unsure", func() bool {
				nodes := f.Status(t.Context()).Nodes
				return nodes[1].Unsure && nodes[2].Unsure
			})
			succeed(t, f.Trust(t.Context(), []int{1, 2}))
			client = connect(t, f)
			for i := range 30 {
				expect(t, client, "incr after", fmt.Sprint(i+1))
			}
			succeed(t, f.Start(0))
			awaitLevel(t, f)
			eventually(t, "the node that was away led", func() bool {
				for _, n := range f.Status(t.Context()).Nodes[1:] {
					_, _ = f.admin.Order(t.Context(), admin.Order{Node: n.ID, Op: declare.Move, N: 1}) // only a leader obeys
				}
				return f.Status(t.Context()).Nodes[0].Serving
			})
			client = connect(t, f)
			expect(t, client, "get after", "30")
			expect(t, client, "exists given-up", "0")
		})
	}
}

// trustOnly stops the only group, empties some disks, and starts and trusts a majority.
func trustOnly(t *testing.T, f *Folder, running []int, emptied ...int) {
	t.Helper()
	cutAllPower(t, f)
	for _, id := range emptied {
		succeed(t, os.RemoveAll(f.DataDir(id)))
	}
	for _, id := range running {
		succeed(t, f.Start(id))
		eventually(t, "it was unsure", func() bool { return f.Status(t.Context()).Nodes[id].Unsure })
	}
	trustWithout(t, f, running)
}

// trustWithout is Trust, but for a store without a lineage. To that it gives the orders that earlier tools gave while a node was absent.
func trustWithout(t *testing.T, f *Folder, nodes []int) {
	t.Helper()
	s := f.Status(t.Context())
	if keepsLineage(s.Nodes) {
		succeed(t, f.Trust(t.Context(), nodes))
		return
	}
	e := must(f.beginEras(s.Nodes, []int{0}))[0]
	for _, id := range nodes {
		succeed(t, f.orderTrust(t.Context(), id, e))
	}
	succeed(t, f.finishEra(0))
	eventually(t, "the group served", func() bool { return f.Status(t.Context()).Serving == 1 })
}

// The second run knows nothing of the first, whose terms are higher, and a node that has those comes back.
func TestAnEarlierTrustDoesNotOverruleALaterOne(t *testing.T) {
	t.Parallel()
	f, _ := store(t, deploy.Plan{Groups: 1, Replicas: 3})
	giveUpAHigherEra(t, f)
	requireLeftOut(t, f)
}

// giveUpAHigherEra leaves node 0 stopped in one history. The others serve another with lower terms, in which k is "acknowledged".
func giveUpAHigherEra(t *testing.T, f *Folder) {
	for range 3 {
		must(f.beginEras(f.Status(t.Context()).Nodes[:1], []int{0}))
		succeed(t, f.finishEra(0))
	}
	trustOnly(t, f, []int{0, 1})
	expect(t, connect(t, f), "set k given-up", "OK")
	eventually(t, "the first had the write", func() bool { return f.Status(t.Context()).Nodes[0].Lag == 0 })
	succeed(t, os.Remove(filepath.Join(f.Dir, eraFile)), os.Remove(filepath.Join(f.Dir, lastRunFile)))
	// The first node keeps its witness, so that it is sure when it returns.
	succeed(t, syscall.Kill(f.Status(t.Context()).Nodes[0].Pid, syscall.SIGKILL))
	must(f.Down(t.Context()))
	succeed(t, os.RemoveAll(f.DataDir(1)), os.RemoveAll(f.DataDir(2)), f.Start(1), f.Start(2))
	eventually(t, "two were unsure", func() bool {
		nodes := f.Status(t.Context()).Nodes
		return nodes[1].Unsure && nodes[2].Unsure
	})
	trustWithout(t, f, []int{1, 2})
	expect(t, connect(t, f), "set k acknowledged", "OK")
}

// requireLeftOut has node 0 come back first, and requires that it changes nothing until its disk is emptied.
func requireLeftOut(t *testing.T, f *Folder) {
	must(f.Down(t.Context()))
	succeed(t, f.Start(0))
	eventually(t, "it ran for election", func() bool { return f.Status(t.Context()).Nodes[0].Role == "hopeful" })
	succeed(t, f.Start(1), f.Start(2))
	eventually(t, "the group served", func() bool { return f.Status(t.Context()).Serving == 1 })
	// An order of the group's history that comes late does not take it in either.
	late := f.Status(t.Context()).Nodes[1].era()
	succeed(t, f.orderTrust(t.Context(), 0, late.next(mostRuns, true)))
	expect(t, connect(t, f), "get k", "acknowledged")
	returned := f.Status(t.Context()).Nodes[0]
	if !strings.Contains(returned.Problem, "stop host 0, empty its disk by deleting "+f.DataDir(0)) {
		t.Errorf("the status of the node that returned is %+v", returned)
	}
	succeed(t, syscall.Kill(returned.Pid, syscall.SIGKILL))
	eventually(t, "it was gone", func() bool { return f.Status(t.Context()).Nodes[0].Pid == 0 })
	succeed(t, os.RemoveAll(f.DataDir(0)), f.Start(0))
	awaitLevel(t, f)
	expect(t, connect(t, f), "get k", "acknowledged")
}

// A node of a given-up era with higher terms answers when the group is trusted again.
func TestTrustDoesNotChooseBetweenUnrelatedHistories(t *testing.T) {
	t.Parallel()
	f, _ := store(t, deploy.Plan{Groups: 1, Replicas: 3})
	for range 3 {
		must(f.beginEras(nil, []int{0}))
	}
	trustOnly(t, f, []int{0, 1})
	expect(t, connect(t, f), "set k given-up", "OK")
	succeed(t, os.Remove(filepath.Join(f.Dir, eraFile)), os.Remove(filepath.Join(f.Dir, lastRunFile)))
	trustOnly(t, f, []int{1, 2}, 1, 2)
	expect(t, connect(t, f), "set k acknowledged", "OK")
	must(f.Down(t.Context()))
	succeed(t, os.RemoveAll(f.WitnessDir()), f.Start(0), f.Start(1))
	eventually(t, "two were unsure", func() bool {
		nodes := f.Status(t.Context()).Nodes
		return nodes[0].Unsure && nodes[1].Unsure
	})
	if err := f.Trust(t.Context(), []int{0, 1}); err == nil || !strings.Contains(err.Error(), "last run of trust began the history of node 1") {
		t.Fatalf("trust gave %v", err)
	}
	trustOnly(t, f, []int{0, 1}, 0)
	expect(t, connect(t, f), "get k", "acknowledged")
}

func TestErasAreOneHistoryIfEachFollowsTheOneBefore(t *testing.T) {
	t.Parallel()
	at := func(run, parent, tag int64, lineage ...string) era {
		return era{run*runTerms + (parent*eraTags+tag)*eraTerms, lineage}
	}
	a := at(1, 0, 11)
	for name, c := range map[string]struct {
		eras    []era
		refused bool
	}{
		"one era, and none":         {[]era{{term: a.term + 9}, {}, a, {term: 7}}, false},
		"a chain":                   {[]era{at(3, 12, 13), a, at(2, 11, 12)}, false},
		"a missing link":            {[]era{at(3, 12, 13), a}, true},
		"a fork":                    {[]era{a, at(2, 11, 12), at(2, 11, 13)}, true},
		"two first runs":            {[]era{a, at(1, 0, 12)}, true},
		"a lineage":                 {[]era{a, at(2, 11, 5, "X"), at(4, 11, 6, "X", "Y", "Z")}, false},
		"a lineage after another":   {[]era{a, at(2, 12, 5, "X")}, true},
		"one tag for two runs":      {[]era{at(1, 0, 5, "X"), at(1, 0, 5, "Y")}, true},
		"tags that chain by chance": {[]era{at(1, 0, 5, "X"), at(2, 5, 6, "Y")}, true},
	} {
		nodes := append(unsureIn(c.eras...), Node{Group: 1, term: at(9, 98, 99).term})
		if _, err := blankFolder(t).beginEras(nodes, []int{0}); (err != nil) != c.refused {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// Only the folder remembers the first run, and a node that was in it and missed the second catches up by itself.
func TestANodeFollowsATrustThatKnewOfItsOwn(t *testing.T) {
	t.Parallel()
	f, _ := store(t, deploy.Plan{Groups: 1, Replicas: 3})
	trustOnly(t, f, []int{0, 1})
	expect(t, connect(t, f), "set k given-up", "OK")
	trustOnly(t, f, []int{1, 2}, 1, 2)
	expect(t, connect(t, f), "set k acknowledged", "OK")
	succeed(t, f.Start(0))
	awaitLevel(t, f)
	expect(t, connect(t, f), "get k", "acknowledged")
}

// cutAllPower leaves the hosts neither witnesses nor seals.
func cutAllPower(t *testing.T, f *Folder) {
	must(f.Down(t.Context()))
	succeed(t, os.RemoveAll(f.WitnessDir()), f.PrepareWitnesses())
	for _, seal := range must(filepath.Glob(filepath.Join(f.Dir, "run", "*.sealed"))) {
		succeed(t, os.Remove(seal))
	}
}

// stoppedFive is a store of five that allows for one old disk, so that three of its hosts can be trusted alone.
func stoppedFive(t *testing.T) *Folder {
	f, _ := store(t, deploy.Plan{Groups: 1, Replicas: 5})
	must(f.Down(t.Context()))
	f.OldDisks = "1"
	succeed(t, f.Save())
	return f
}

// Each of two runs ends after its first order. The group has been trusted before, and two of its nodes stay away.
func TestATrustThatWasCutShortCanBeRepeated(t *testing.T) {
	t.Parallel()
	f, named := stoppedFive(t), []int{0, 1, 2}
	trustOnly(t, f, named)
	succeed(t, f.Start(3), f.Start(4))
	expect(t, connect(t, f), "set k acknowledged", "OK")
	awaitLevel(t, f)
	cutAllPower(t, f)
	for _, id := range named {
		succeed(t, f.Start(id))
		eventually(t, "it was unsure", func() bool { return f.Status(t.Context()).Nodes[id].Unsure })
	}
	for _, id := range named[:2] {
		eras := must(f.beginEras(f.Status(t.Context()).Nodes, []int{0}, named...))
		succeed(t, f.orderTrust(t.Context(), id, eras[0]))
		eventually(t, "it was sure", func() bool { return !f.Status(t.Context()).Nodes[id].Unsure })
	}
	succeed(t, f.Trust(t.Context(), named))
	expect(t, connect(t, f), "get k", "acknowledged")
	succeed(t, f.Start(3), f.Start(4))
	awaitLevel(t, f)
}

// Of five nodes, 0 is sure and stale, 1 is sure and has the key k, and the rest are empty. The first run orders only node 0.
func TestARepeatedTrustKeepsWhatASureNodeHeld(t *testing.T) {
	t.Parallel()
	f, _ := store(t, deploy.Plan{Groups: 1, Replicas: 5})
	awaitLevel(t, f)
	kill(t, f, 0)
	eventually(t, "four served", func() bool { return f.Status(t.Context()).Serving == 1 })
	expect(t, connect(t, f), "set k acknowledged", "OK")
	eventually(t, "the second had the write", func() bool { return f.Status(t.Context()).Nodes[1].Lag == 0 })
	must(f.Down(t.Context()))
	succeed(t, os.RemoveAll(f.DataDir(2)), os.RemoveAll(f.DataDir(3)), f.Start(0), f.Start(1), f.Start(2), f.Start(3))
	eventually(t, "two of four were sure", func() bool {
		nodes := f.Status(t.Context()).Nodes
		return len(sureNodes(nodes)) == 2 && nodes[2].Unsure && nodes[3].Unsure
	})
	eras := must(f.beginEras(f.Status(t.Context()).Nodes, []int{0}))
	succeed(t, f.orderTrust(t.Context(), 0, eras[0]))
	eventually(t, "the second was unsure", func() bool { return f.Status(t.Context()).Nodes[1].Unsure })
	if err := f.Trust(t.Context(), []int{2, 3}); err == nil {
		expect(t, connect(t, f), "exists k", "1")
		t.Fatal("trust went on")
	} else if !strings.Contains(err.Error(), "name node 1 too") {
		t.Fatalf("trust gave %v", err)
	}
	succeed(t, f.Trust(t.Context(), []int{1, 2}))
	expect(t, connect(t, f), "get k", "acknowledged")
}

func TestOnlyAnUnfinishedRunAsksForItsSureNodes(t *testing.T) {
	t.Parallel()
	f := blankFolder(t)
	refuses := func(answers bool, named ...int) bool {
		group := []Node{{ID: 0, up: answers, Unsure: answers}, {ID: 1, up: true, Unsure: true}}
		return requireOnceSure(group, named, must(readByGroup[lastRun](f, lastRunFile))[0]) != nil
	}
	must(f.beginEras([]Node{{ID: 0, up: true}}, []int{0}))
	must(f.beginEras([]Node{{ID: 0}}, []int{0}))
	if !refuses(true, 1) {
		t.Error("a second unfinished run forgot the node")
	}
	if refuses(true, 0, 1) || refuses(false, 1) || refuses(true, 7) {
		t.Error("it asked for a node that is named, stopped, or of another group")
	}
	succeed(t, f.finishEra(0))
	if refuses(true, 1) {
		t.Error("it asked for a node of a finished run")
	}
}

// A run is cut short, and the group elects leaders all the same. Later, two of the nodes that it found sure lose their power.
func TestAnUnfinishedRunIsOverOnceItsGroupHasServed(t *testing.T) {
	t.Parallel()
	f := blankFolder(t)
	in := func(e era, id int, isSure bool) Node {
		return Node{ID: id, up: true, Unsure: !isSure, term: e.term, Vars: map[string]any{declare.LineageVar: fmt.Sprint(e.lineage)}}
	}
	run := must(f.beginEras([]Node{in(era{}, 0, true), in(era{}, 1, true), in(era{}, 2, false), {ID: 3}, {ID: 4}}, []int{0}, 2))[0]
	known := must(readByGroup[lastRun](f, lastRunFile))[0]
	beside := func(returned Node) []Node {
		return []Node{in(run, 0, false), in(run, 1, false), in(run, 2, true), returned, {ID: 4}}
	}
	for what, returned := range map[string]Node{"has only heard of the run": in(run, 3, false), "has not heard of it": in(era{}, 3, true)} {
		if requireOnceSure(beside(returned), []int{0}, known) == nil {
			t.Errorf("the run was taken to be over, though node 3 %s", what)
		}
	}
	served := beside(in(run, 3, true))
	noError(t, requireOnceSure(served, []int{0}, known))
	must(f.beginEras(served, []int{0}, 0))
	if sure := must(readByGroup[lastRun](f, lastRunFile))[0].Sure; !slices.Equal(sure, []int{2, 3}) {
		t.Errorf("the next run would ask for nodes %v", sure)
	}
}

// The group has been trusted before. Node 3 has only heard of a run that is cut short, and node 4 stays away.
func TestANodeThatHeardOfAnUnfinishedTrustFollowsTheNext(t *testing.T) {
	t.Parallel()
	f, named := stoppedFive(t), []int{0, 1, 2}
	trustOnly(t, f, named)
	succeed(t, f.Start(3), f.Start(4))
	expect(t, connect(t, f), "set k acknowledged", "OK")
	awaitLevel(t, f)
	cutAllPower(t, f)
	succeed(t, f.Start(0), f.Start(3), f.Start(4))
	eventually(t, "three were unsure, and had links", func() bool {
		nodes := f.Status(t.Context()).Nodes
		return !slices.ContainsFunc([]int{0, 3, 4}, func(id int) bool { return !nodes[id].Unsure || nodes[id].Problem != "" })
	})
	kill(t, f, 4) // it was only a referee, and is not to hear of the run
	unfinished := must(f.beginEras(f.Status(t.Context()).Nodes, []int{0}))[0]
	succeed(t, f.orderTrust(t.Context(), 0, unfinished))
	eventually(t, "the other had heard", func() bool { return f.Status(t.Context()).Nodes[3].term >= unfinished.term })
	trustOnly(t, f, named)
	succeed(t, f.Start(3), f.Start(4))
	awaitLevel(t, f)
	expect(t, connect(t, f), "get k", "acknowledged")
}

func TestEachTrustFollowsWhatItKnowsOf(t *testing.T) {
	t.Parallel()
	begin := func(f *Folder, nodes ...era) era { return must(f.beginEras(unsureIn(nodes...), []int{0}))[0] }
	f := blankFolder(t)
	first := begin(f, era{})
	unfinished := begin(f, era{})
	for what, c := range map[string]struct{ earlier, later era }{
		"the folder":        {first, unfinished},
		"an unfinished run": {unfinished, begin(f, first)},
		"a node":            {first, begin(blankFolder(t), first)},
	} {
		if c.later.term < c.earlier.term+eraTerms || !c.later.follows(c.earlier) {
			t.Errorf("with only %s to go by, %v followed %v", what, c.later, c.earlier)
		}
	}
	if unrelated := begin(blankFolder(t), era{}); unrelated.isKin(first) {
		t.Errorf("%v claims to be kin to %v", unrelated, first)
	}
}

func TestJustABareMajorityIsMadeSure(t *testing.T) {
	t.Parallel()
	names := declare.Status{Term: "term"}
	// A letter is a node: sure, down, empty, or with data. Capitals are named.
	for nodes, want := range map[string]string{
		"EEEWW": "[3 4 0] <nil>", "WWWdd": "[0 1 2] <nil>", "sWWdd": "[1 2] <nil>", "sEEWd": "[3 1] <nil>", "Wwwdd": "start 3 of",
		"WWWWd": "at most 3", "ssWWd": "at most 1", "sssWd": "sure already",
	} {
		var group []Node
		var named []int
		for id, kind := range nodes {
			n := Node{ID: id, up: kind != 'd', Unsure: kind != 's', Vars: map[string]any{names.Term: 0}}
			if kind == 'W' {
				n.term = 1
			}
			if group = append(group, n); kind < 'a' {
				named = append(named, id)
			}
		}
		chosen, err := chooseTrusted(group, named, names)
		var ids []int
		for _, n := range chosen {
			ids = append(ids, n.ID)
		}
		if got := fmt.Sprint(ids, err); !strings.Contains(got, want) {
			t.Errorf("%s: got %s, want %s", nodes, got, want)
		}
	}
}
