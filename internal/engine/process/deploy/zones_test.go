package deploy

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// zoned is a plan with one machine for each letter, which is its zone. A dash is a machine without one.
func zoned(groups, replicas int, zones string) Plan {
	p := Plan{Groups: groups, Replicas: replicas, Layout: HostLayout, Hosts: 1, Port: 7000, Password: "p"}
	for i, zone := range strings.Split(zones, "") {
		p.Machines = append(p.Machines, Machine{Name: fmt.Sprint("m", i), Address: fmt.Sprint("10.0.0.", i+1), Zone: strings.Trim(zone, "-")})
	}
	return p
}

func TestNoZoneHasAMajorityUnlessNoPlacementAvoidsIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		replicas := rapid.IntRange(1, 7).Draw(t, "replicas")
		zones := rapid.StringOfN(rapid.RuneFrom([]rune("aabbcde")), replicas, 30, -1).Draw(t, "zones")
		p := zoned(rapid.IntRange(1, 130).Draw(t, "groups"), replicas, zones)
		p.Layout = rapid.SampledFrom([]Layout{NodeLayout, HostLayout}).Draw(t, "layout")
		fits := func(limit int) bool {
			room := 0
			for _, zone := range "abcde" {
				room += min(limit, strings.Count(zones, string(zone)))
			}
			return room >= replicas
		}
		c, err := Place(p)
		if (err == nil) != fits(replicas/2) {
			t.Fatalf("got %v", err)
		} else if err != nil {
			return
		}
		if fatal := c.FatalZones(); (fatal == nil) != fits((replicas-1)/2) {
			t.Fatalf("the fatal zones are %v", fatal)
		}
		leaders := map[string]int{}
		for g := range c.Groups {
			inZone := map[string]int{}
			for _, n := range c.Group(g) {
				inZone[c.Hosts[n.Host].Zone]++
				if 2*inZone[c.Hosts[n.Host].Zone] > replicas {
					t.Fatalf("group %d has %v", g, inZone)
				}
			}
			first := c.Hosts[c.Group(g)[0].Host].Machine
			if leaders[first]++; leaders[first] > (p.Groups+len(zones)-1)/len(zones) {
				t.Fatalf("%s leads %d of %d groups", first, leaders[first], p.Groups)
			}
		}
	})
}

func TestEqualZonesListedInBlocksGetEqualSharesAndFewPeers(t *testing.T) {
	c, err := Place(zoned(36, 5, "aaaabbbbcccc"))
	if err != nil {
		t.Fatal(err)
	}
	for host := range c.Hosts {
		if nodes, peers := len(c.NodesOn(host)), len(c.Peers(host)); nodes != 15 || peers != 5 {
			t.Errorf("host %d has %d nodes and %d peers", host, nodes, peers)
		}
	}
}

func TestWithoutZonesAGroupLiesOnNeighboursInTheList(t *testing.T) {
	c, err := Place(zoned(2, 5, "-------"))
	if err != nil {
		t.Fatal(err)
	}
	var hosts []int
	for _, n := range c.Nodes {
		hosts = append(hosts, n.Host)
	}
	if !slices.Equal(hosts, []int{0, 1, 6, 2, 5, 3, 4, 2, 5, 1}) || c.FatalZones() != nil {
		t.Errorf("the nodes are on %v, and the fatal zones are %v", hosts, c.FatalZones())
	}
}

func TestZonesThatCannotHoldAGroupAreExplained(t *testing.T) {
	for _, c := range []struct {
		replicas    int
		zones, want string
	}{
		{5, "aaabbb", "a zone may hold 2 of its nodes, each on its own machine, so there is room for 4 (of the machines, a has 3, b has 3)"},
		{5, "aaaabc", "room for 4 (of the machines, a has 4, b has 1, c has 1)"},
		{1, "abc", "a group of one node"},
		{3, "ab-", "machine m2 has no zone"},
		{3, "ab/", `"/" is not one`},
	} {
		if _, err := Place(zoned(3, c.replicas, c.zones)); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%d on %s: got %v", c.replicas, c.zones, err)
		}
	}
}
