package cluster

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/model/project"
	"instep/internal/selftest/known"
	"instep/internal/selftest/porttest"
	"instep/runtime/declare"
)

func TestTrustKeepsWhatANamedNodeHolds(t *testing.T) {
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
	expect(t, connect(t, returnDuringTrust(t, storeDesign)), "exists k", "1")
}

func TestAReleasedStoreKeepsTheNamedNodesWritesToo(t *testing.T) {
	dir := t.TempDir()
	succeed(t, exec.Command("tar", "-xzf", "../../../e2e/testdata/releases/513a21a5.tar.gz", "-C", dir, "--no-same-owner", "./design").Run())
	var wrong error
	if must(connect(t, returnDuringTrust(t, filepath.Join(dir, "design"))).Exists(t.Context(), "k").Result()) == 0 {
		wrong = errors.New("trust succeeded, and a named node's key is gone")
	}
	known.Issue(t, "trust-loses-writes-on-an-earlier-store", wrong)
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

// Each group stands for a run that reaches only emptied disks, from a folder that knows of no other.
func TestUnconnectedRunsBeginDifferentEras(t *testing.T) {
	f := &Folder{Machine: machine.Machine{Cluster: &deploy.Cluster{Dir: t.TempDir()}}}
	groups := make([]int, eraTags)
	for g := range groups {
		groups[g] = g
	}
	var wrong error
	if eras := slices.Compact(slices.Sorted(maps.Values(must(f.beginEras(nil, groups))))); len(eras) < len(groups) {
		wrong = fmt.Errorf("%d runs began only %d eras", len(groups), len(eras))
	}
	known.Issue(t, "two-unconnected-trusts-can-draw-one-era", wrong)
}

// A node is away while its group gives up writes that it holds, in later terms than any other node remembers.
func TestANodeThatMissedTrustTakesTheNewHistory(t *testing.T) {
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
	must(f.Down(t.Context()))
	succeed(t, os.RemoveAll(f.WitnessDir()))
	for _, id := range emptied {
		succeed(t, os.RemoveAll(f.DataDir(id)))
	}
	for _, id := range running {
		succeed(t, f.Start(id))
		eventually(t, "it was unsure", func() bool { return f.Status(t.Context()).Nodes[id].Unsure })
	}
	succeed(t, f.Trust(t.Context(), running))
}

// The second run knows nothing of the first, whose terms are higher, and a node that has those comes back.
func TestAnEarlierTrustDoesNotOverruleALaterOne(t *testing.T) {
	f, _ := store(t, deploy.Plan{Groups: 1, Replicas: 3})
	for range 3 {
		must(f.beginEras(nil, []int{0}))
	}
	trustOnly(t, f, []int{0, 1})
	expect(t, connect(t, f), "set k given-up", "OK")
	eventually(t, "the first had the write", func() bool { return f.Status(t.Context()).Nodes[0].Lag == 0 })
	succeed(t, os.Remove(filepath.Join(f.Dir, eraFile)))
	// The first node keeps its witness, so that it is sure when it returns.
	succeed(t, syscall.Kill(f.Status(t.Context()).Nodes[0].Pid, syscall.SIGKILL))
	must(f.Down(t.Context()))
	succeed(t, os.RemoveAll(f.DataDir(1)), os.RemoveAll(f.DataDir(2)), f.Start(1), f.Start(2))
	eventually(t, "two were unsure", func() bool {
		nodes := f.Status(t.Context()).Nodes
		return nodes[1].Unsure && nodes[2].Unsure
	})
	succeed(t, f.Trust(t.Context(), []int{1, 2}))
	expect(t, connect(t, f), "set k acknowledged", "OK")
	must(f.Down(t.Context()))
	succeed(t, f.Start(0))
	eventually(t, "it ran for election", func() bool { return f.Status(t.Context()).Nodes[0].Role == "hopeful" })
	succeed(t, f.Start(1), f.Start(2))
	eventually(t, "the group served", func() bool { return f.Status(t.Context()).Serving == 1 })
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
	f, _ := store(t, deploy.Plan{Groups: 1, Replicas: 3})
	for range 3 {
		must(f.beginEras(nil, []int{0}))
	}
	trustOnly(t, f, []int{0, 1})
	expect(t, connect(t, f), "set k given-up", "OK")
	succeed(t, os.Remove(filepath.Join(f.Dir, eraFile)))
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

func TestErasAreOneHistoryIfEachNamesTheOneBefore(t *testing.T) {
	era := func(run, parent, tag int64) int64 { return run*runTerms + (parent*eraTags+tag)*eraTerms }
	a := era(1, 0, 11)
	for name, c := range map[string]struct {
		terms   []int64
		refused bool
	}{
		"one era, and none": {[]int64{a + 9, 0, a, 7}, false},
		"a chain":           {[]int64{era(3, 12, 13), a + 4, era(2, 11, 12)}, false},
		"a missing link":    {[]int64{era(3, 12, 13), a}, true},
		"a fork":            {[]int64{a, era(2, 11, 12), era(2, 11, 13)}, true},
		"two first runs":    {[]int64{a, era(1, 0, 12)}, true},
	} {
		nodes := []Node{{Group: 1, term: era(9, 98, 99)}}
		for _, term := range c.terms {
			nodes = append(nodes, Node{term: term})
		}
		f := &Folder{Machine: machine.Machine{Cluster: &deploy.Cluster{Dir: t.TempDir()}}}
		if _, err := f.beginEras(nodes, []int{0}); (err != nil) != c.refused {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// Only the folder remembers the first run, and a node that was in it and missed the second catches up by itself.
func TestANodeFollowsATrustThatKnewOfItsOwn(t *testing.T) {
	f, _ := store(t, deploy.Plan{Groups: 1, Replicas: 3})
	trustOnly(t, f, []int{0, 1})
	expect(t, connect(t, f), "set k given-up", "OK")
	trustOnly(t, f, []int{1, 2}, 1, 2)
	expect(t, connect(t, f), "set k acknowledged", "OK")
	succeed(t, f.Start(0))
	awaitLevel(t, f)
	expect(t, connect(t, f), "get k", "acknowledged")
}

// Each of two runs ends after its first order. The group has been trusted before, and two of its nodes stay away.
func TestATrustThatWasCutShortCanBeRepeated(t *testing.T) {
	f, _ := store(t, deploy.Plan{Groups: 1, Replicas: 5})
	named := []int{0, 1, 2}
	trustOnly(t, f, named)
	succeed(t, f.Start(3), f.Start(4))
	expect(t, connect(t, f), "set k acknowledged", "OK")
	awaitLevel(t, f)
	must(f.Down(t.Context()))
	succeed(t, os.RemoveAll(f.WitnessDir()))
	for _, id := range named {
		succeed(t, f.Start(id))
		eventually(t, "it was unsure", func() bool { return f.Status(t.Context()).Nodes[id].Unsure })
	}
	for _, id := range named[:2] {
		terms := must(f.beginEras(f.Status(t.Context()).Nodes, []int{0}))
		must(f.admin.Order(t.Context(), admin.Order{Node: id, Op: declare.Trust, N: terms[0]}))
		eventually(t, "it was sure", func() bool { return !f.Status(t.Context()).Nodes[id].Unsure })
	}
	succeed(t, f.Trust(t.Context(), named))
	expect(t, connect(t, f), "get k", "acknowledged")
	succeed(t, f.Start(3), f.Start(4))
	awaitLevel(t, f)
}

// Of five nodes, 0 is sure and stale, 1 is sure and has the key k, and the rest are empty. The first run orders only node 0.
func TestARepeatedTrustKeepsWhatASureNodeHeld(t *testing.T) {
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
	terms := must(f.beginEras(f.Status(t.Context()).Nodes, []int{0}))
	succeed(t, f.orderTrust(t.Context(), 0, terms[0]))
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
	f := &Folder{Machine: machine.Machine{Cluster: &deploy.Cluster{Dir: t.TempDir()}}}
	refuses := func(answers bool, named ...int) bool {
		group := []Node{{ID: 0, up: answers, Unsure: answers}, {ID: 1, up: true, Unsure: true}}
		return requireOnceSure(group, named, must(readByGroup[lineage](f, lineageFile))[0]) != nil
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
	f := &Folder{Machine: machine.Machine{Cluster: &deploy.Cluster{Dir: t.TempDir()}}}
	term := must(f.beginEras([]Node{{ID: 0, up: true}, {ID: 1, up: true}}, []int{0}))[0] + 5
	group := []Node{{ID: 0, Unsure: true}, {ID: 1, Unsure: true}, {ID: 2}, {ID: 3}, {ID: 4}}
	for i := range 4 {
		group[i].up, group[i].term, group[i].progress = true, term, 100
	}
	known.Issue(t, "an-old-cut-trust-refuses-a-later-one", requireOnceSure(group, []int{0}, must(readByGroup[lineage](f, lineageFile))[0]))
}

// The group has been trusted before. One node has only heard of a run that is cut short, and another stays away.
func TestANodeThatHeardOfAnUnfinishedTrustFollowsTheNext(t *testing.T) {
	f := &Folder{Machine: machine.Machine{Cluster: &deploy.Cluster{Dir: t.TempDir()}}}
	away := must(f.beginEras(nil, []int{0}))[0] + 3
	succeed(t, f.finishEra(0))
	heard := must(f.beginEras([]Node{{term: away}}, []int{0}))[0]
	next := must(f.beginEras([]Node{{term: heard}, {term: heard}}, []int{0}))[0]
	if isForeign(next, away) {
		t.Errorf("the node that is away, in term %d, ignores term %d", away, next)
	}
	var wrong error
	if isForeign(next, heard) {
		wrong = fmt.Errorf("a node in term %d ignores term %d", heard, next)
	}
	known.Issue(t, "a-repeated-trust-shuts-out-a-node", wrong)
}

func TestAnEraThatHasElectedNobodyIsNoParent(t *testing.T) {
	for elections, isParent := range []bool{false, true} {
		f := &Folder{Machine: machine.Machine{Cluster: &deploy.Cluster{Dir: t.TempDir()}}}
		away := must(f.beginEras(nil, []int{0}))[0] + 3
		succeed(t, f.finishEra(0))
		unfinished := must(f.beginEras([]Node{{term: away}}, []int{0}))[0] + int64(elections)
		next := must(f.beginEras([]Node{{term: unfinished}, {term: unfinished}}, []int{0}))[0]
		if isForeign(next, away) != isParent || isForeign(next, unfinished) == isParent {
			t.Errorf("term %d followed %d and %d", next, away, unfinished)
		}
	}
}

func TestEachTrustHasALaterTerm(t *testing.T) {
	blank := func() *Folder { return &Folder{Machine: machine.Machine{Cluster: &deploy.Cluster{Dir: t.TempDir()}}} }
	f := blank()
	first := must(f.beginEras(nil, []int{0, 1}))[0] + 7
	for what, term := range map[string]int64{
		"the folder": must(f.beginEras(nil, []int{0}))[0],
		"a node":     must(blank().beginEras([]Node{{term: first}}, []int{0}))[0],
	} {
		if term < first+eraTerms || isForeign(term, first) {
			t.Errorf("with only %s to go by, term %d followed %d", what, term, first)
		}
	}
	if unrelated := must(blank().beginEras(nil, []int{0}))[0] + runTerms; !isForeign(unrelated, first) {
		t.Errorf("term %d claims to follow %d", unrelated, first)
	}
}

func TestJustABareMajorityIsMadeSure(t *testing.T) {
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
