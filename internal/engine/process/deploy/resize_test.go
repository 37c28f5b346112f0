package deploy

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"instep/internal/engine/process/placement"
)

// growing is a cluster whose resizes a test carries out.
type growing struct {
	*testing.T
	*Cluster
	zones int
}

func (g *growing) become(c *Cluster, err error) {
	g.Helper()
	if err != nil {
		g.Fatal(err)
	}
	g.Cluster = c
}

func (g *growing) machine(i int) Machine {
	m := Machine{Name: fmt.Sprint("m", i), Address: fmt.Sprintf("127.0.%d.%d", i/200, 1+i%200)}
	if g.zones > 0 {
		m.Zone = fmt.Sprint("z", i%g.zones)
	}
	return m
}

// grow places groups of five on some machines, and has some spares join.
func grow(t *testing.T, groups, machines, spares, zones int) *growing {
	g := &growing{T: t, zones: zones}
	p := Plan{Groups: groups, Replicas: 5, Port: DefaultPort}
	for i := range machines {
		p.Machines = append(p.Machines, g.machine(i))
	}
	g.become(Place(p))
	for i := range spares {
		g.become(g.Join(g.machine(machines + i)))
	}
	return g
}

func machineNames(from, to int) (names []string) {
	for i := from; i < to; i++ {
		names = append(names, fmt.Sprint("m", i))
	}
	return names
}

// resize moves the nodes of one host after another, and plans again each time. It gives the number of nodes that have moved.
func (g *growing) resize(add, remove []string) (moved int) {
	g.Helper()
	g.become(g.Resize(add, remove))
	for _, id := range rand.Perm(len(g.Nodes)) {
		n := g.Nodes[id]
		if n.Goal == "" {
			continue
		}
		for _, n := range g.NodesOn(n.Host) {
			if from := g.Hosts[n.Host].Machine; n.Goal != "" && !slices.Contains(remove, from) && !slices.Contains(add, n.Goal) {
				g.Fatalf("node %d goes from %s to %s", n.ID, from, n.Goal)
			}
			moved += unless(n.Goal == "")
		}
		g.become(g.Fork([]int{n.Host}, placement.Arriving))
		g.become(g.Settle())
		if again, err := g.Resize(add, remove); err != nil || g.LacksMovesOf(again.Roster()) {
			g.Fatalf("after %d moves, the same resize has another plan: %v", moved, err)
		} else if zones := g.FatalZones(); zones != nil {
			g.Fatalf("after %d moves, a group would not outlast zone %s", moved, zones[0])
		}
	}
	return moved
}

// shape gives the fewest and the most nodes on a machine that has any, and the most machines that share groups with one.
func (g *growing) shape() (fewest, most, neighbours int) {
	fewest = len(g.Nodes)
	for _, name := range g.Machines() {
		others := map[string]bool{}
		for _, host := range g.HostsOf(name) {
			for _, peer := range g.Peers(host) {
				others[g.Hosts[peer].Machine] = true
			}
		}
		if nodes := len(g.NodesOf(name)); nodes > 0 {
			fewest, most, neighbours = min(fewest, nodes), max(most, nodes), max(neighbours, len(others))
		}
	}
	return fewest, most, neighbours
}

func TestAResizeMovesLittleAndKeepsCells(t *testing.T) {
	type outcome struct{ moved, fewest, most, neighbours int }
	for _, c := range []struct {
		name             string
		groups, machines int
		add, remove      []string
		want             outcome
	}{
		{"doubling", 120, 10, machineNames(10, 20), nil, outcome{300, 30, 30, 4}},
		{"one more cell", 120, 10, machineNames(10, 15), nil, outcome{200, 40, 40, 4}},
		{"halving", 120, 20, nil, machineNames(10, 20), outcome{300, 60, 60, 4}},
		{"one more machine", 120, 10, machineNames(10, 11), nil, outcome{50, 50, 60, 5}},
		{"one for each cell", 120, 10, machineNames(10, 12), nil, outcome{100, 50, 50, 5}},
		{"a swap", 120, 10, machineNames(10, 12), []string{"m1", "m7"}, outcome{120, 60, 60, 4}},
		{"a cell that is left too small", 120, 20, nil, machineNames(0, 1), outcome{30, 30, 36, 8}},
		{"no work to give", 2, 10, machineNames(10, 15), nil, outcome{0, 1, 1, 4}},
	} {
		t.Run(c.name, func(t *testing.T) {
			g := grow(t, c.groups, c.machines, len(c.add), 0)
			got := outcome{moved: g.resize(c.add, c.remove)}
			if got.fewest, got.most, got.neighbours = g.shape(); got != c.want {
				t.Errorf("%+v, and not %+v", got, c.want)
			}
		})
	}
}

func TestDoublingAndHalvingAddsNoProcessesForGood(t *testing.T) {
	g := grow(t, 120, 10, 10, 0)
	for range 3 {
		g.resize(machineNames(10, 20), nil)
		g.resize(nil, machineNames(10, 20))
		if hosts := len(g.HostIDs()); hosts > 30 {
			t.Fatalf("20 machines have %d hosts", hosts)
		}
	}
}

func TestResizesKeepTheRuleForZonesAtEveryStep(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		g := grow(t, 1+random.IntN(30), 6+random.IntN(10), 10, 3+random.IntN(3))
		for range 4 {
			var add, remove []string
			for _, name := range g.Machines() {
				if isSpare := len(g.NodesOf(name)) == 0; isSpare && random.IntN(2) == 0 {
					add = append(add, name)
				} else if !isSpare && random.IntN(4) == 0 {
					remove = append(remove, name)
				}
			}
			if _, err := g.Resize(add, remove); err != nil && (strings.Contains(err.Error(), "as many machines") || strings.Contains(err.Error(), "majority in one zone")) {
				continue
			}
			t.Log(seed, add, remove)
			g.resize(add, remove)
			if slices.ContainsFunc(remove, func(name string) bool { return len(g.NodesOf(name)) > 0 }) {
				t.Fatal("a removed machine still has nodes")
			}
		}
	}
}

func TestAResizeTakesBackGoalsThatLeaveNoRoom(t *testing.T) {
	g := grow(t, 2, 7, 1, 3)
	if g.resize([]string{"m7"}, []string{"m0", "m2"}); len(g.NodesOf("m0"))+len(g.NodesOf("m2")) > 0 {
		t.Error("a removed machine still has nodes")
	}
	g = grow(t, 6, 5, 1, 0)
	g.become(g.Resize([]string{"m5"}, nil))
	g.become(g.Resize(nil, []string{"m0"}))
	if i := slices.IndexFunc(g.NodesOf("m0"), func(n Node) bool { return n.Goal == "" }); i >= 0 {
		t.Errorf("%+v is to stay", g.NodesOf("m0")[i])
	}
}

func TestNoRosterUndoesAMove(t *testing.T) {
	g := grow(t, 2, 5, 2, 0)
	before := g.Cluster
	g.resize([]string{"m5"}, []string{"m0"})
	moved := g.Cluster
	g.Cluster = before
	g.resize([]string{"m6"}, []string{"m0"})
	rival := g.Cluster
	back, pending := moved.Roster(), moved.Roster()
	back.Nodes = before.Nodes
	pending.Hosts = slices.Clone(moved.Hosts)
	pending.Hosts[7].Stage = placement.Arriving
	for name, r := range map[string]Roster{"earlier": before.Roster(), "rival": rival.Roster(), "back": back, "pending": pending} {
		r.Revision = 99
		if _, err := moved.With(r); err == nil {
			t.Errorf("the roster %q was taken", name)
		}
	}
	if new(*moved).Reconcile([]Roster{rival.Roster()}, nil) == nil {
		t.Error("two moves of one node were merged")
	}
}

func TestAReplacementThatMissedAMoveIsMergedWithIt(t *testing.T) {
	g := grow(t, 2, 5, 1, 0)
	before := g.Cluster
	g.become(before.Replace("m1", "127.0.9.9"))
	replaced := g.Cluster
	g.Cluster = before
	g.resize([]string{"m5"}, []string{"m0"})
	merged := *before
	if err := merged.Reconcile([]Roster{replaced.Roster(), g.Roster()}, nil); err != nil {
		t.Fatal(err)
	} else if len(merged.NodesOf("m5")) != 2 || !strings.HasPrefix(merged.NodesOf("m1")[0].Client, "127.0.9.9:") {
		t.Fatal(merged.Nodes)
	}
	for _, c := range []*Cluster{replaced, g.Cluster} {
		if next, err := c.With(merged.Roster()); err != nil || next == c {
			t.Errorf("a host does not take the merged roster: %v", err)
		}
	}
}
