package deploy

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func nodesByMachine(c *Cluster) []int {
	nodes := map[string]int{}
	for _, n := range c.Nodes {
		nodes[c.Hosts[n.Host].Machine]++
	}
	return slices.Collect(maps.Values(nodes))
}

func TestAnyNumberOfMachinesMakesSmallAndEvenCells(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		replicas := rapid.IntRange(1, 7).Draw(t, "replicas")
		machines := rapid.IntRange(replicas, 60).Draw(t, "machines")
		p := zoned(rapid.IntRange(machines, 200).Draw(t, "groups"), replicas, strings.Repeat("-", machines))
		p.Hosts = rapid.IntRange(1, 4).Draw(t, "hosts")
		c, err := Place(p)
		if err != nil {
			t.Fatal(err)
		}
		cells := machines / replicas
		for host := range c.Hosts {
			if peers := len(c.Peers(host)); peers >= (machines+cells-1)/cells {
				t.Fatalf("host %d has %d peers", host, peers)
			}
		}
		nodes := nodesByMachine(c)
		mean := float64(len(c.Nodes)) / float64(machines)
		off := max(float64(slices.Max(nodes))-mean, mean-float64(slices.Min(nodes)))
		if len(nodes) != machines || off >= 2 || off > 0 && p.Groups%machines == 0 {
			t.Fatalf("the machines have %v nodes", nodes)
		}
	})
}

func TestEachHostOfAFullCellHoldsAllItsPeersGroupsAndLeadsItsPart(t *testing.T) {
	for _, zones := range []string{strings.Repeat("-", 40), strings.Repeat("abc", 13) + "a"} {
		p := zoned(120, 5, zones)
		p.Hosts = 3
		c, err := Place(p)
		if err != nil {
			t.Fatal(err)
		}
		for host := range c.Hosts {
			nodes := c.NodesOn(host)
			first := slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return n.Index != 0 })
			if len(nodes) != 5 || len(first) != 1 || len(c.Peers(host)) != 4 {
				t.Errorf("in %s, host %d has the nodes %v and the peers %v", zones, host, nodes, c.Peers(host))
			}
		}
	}
}

func TestCellsGiveWayWhereTheyWouldCrowdAMachine(t *testing.T) {
	// Of two cells, one would have one machine of zone c, which would hold all that cell's groups.
	c, err := Place(zoned(39, 5, "aaaaabbbbbccc"))
	if err != nil {
		t.Fatal(err)
	}
	if nodes := nodesByMachine(c); slices.Max(nodes) != 15 {
		t.Errorf("the machines have %v nodes", nodes)
	}
}
