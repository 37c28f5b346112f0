package cluster

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
)

// statusWithout is that of a cluster that is well, but for some dead machines.
func statusWithout(c *deploy.Cluster, dead ...string) *Status {
	s := &Status{table: &c.Table, reports: make([]*admin.Report, len(c.Hosts))}
	for _, h := range c.Hosts {
		if s.silent = append(s.silent, slices.Contains(dead, h.Machine)); !s.silent[h.ID] {
			s.reports[h.ID] = new(admin.Report)
		}
	}
	for _, n := range c.Nodes {
		s.Nodes = append(s.Nodes, Node{ID: n.ID, Group: n.Group, Host: n.Host, up: !s.silent[n.Host]})
	}
	s.Machines = s.machineStates()
	return s
}

func TestARemovalNeedsAMajorityThatHasCaughtUp(t *testing.T) {
	plan := deploy.Plan{Groups: 1, Replicas: 5, Port: 7000}
	for i := range 5 {
		plan.Machines = append(plan.Machines, deploy.Machine{Name: fmt.Sprint("m", i), Address: fmt.Sprint("127.0.0.", i+1), Port: 7000})
	}
	const dead, hollow, reached = -2, -1, 100
	for progress, want := range map[[5]int64]string{
		{dead, reached, reached, reached + 1, hollow}: "<nil>",
		{dead, dead, reached, reached, reached + 1}:   "<nil>",
		{dead, dead, reached, reached, hollow}:        "node 4 has not caught up with group 0",
		{dead, reached, reached, reached - 1, hollow}: "node 3 has not caught up with group 0",
		{dead, dead, dead, reached, reached}:          "group 0 has no majority",
	} {
		s := statusWithout(must(deploy.Place(plan)))
		for id, at := range progress {
			s.Nodes[id].up, s.Nodes[id].progress = at != dead, at
		}
		if got := fmt.Sprint(s.requireCopies([]int{0}, map[int]int64{0: reached})); got != want {
			t.Errorf("%v gave %q, and not %q", progress, got, want)
		}
	}
}

func TestWhenASilentMachineIsRepaired(t *testing.T) {
	machine := func(i int) deploy.Machine {
		return deploy.Machine{Name: fmt.Sprint("m", i), Address: fmt.Sprint("127.0.0.", i+1), Port: 7000}
	}
	plan := deploy.Plan{Groups: 8, Replicas: 5, Port: 7000}
	for i := range 20 {
		plan.Machines = append(plan.Machines, machine(i))
	}
	full := must(deploy.Place(plan))
	spared := must(full.Join(machine(20)))
	nameOf := func(group, index int) string { return full.Hosts[full.Group(group)[index].Host].Machine }
	victim, peer, far, farther := nameOf(0, 0), nameOf(0, 1), nameOf(7, 0), nameOf(7, 1)
	with := func(s *Status, change func(*Status)) *Status { change(s); return s }
	// The victim's group was at 100 when the repair began, and has gone on since.
	const reached = 100
	withPeerAt := func(progress int64) *Status {
		s := statusWithout(spared, victim)
		for index := 2; index < 5; index++ {
			s.Nodes[full.NodeID(0, index)].progress = 2 * reached
		}
		s.Nodes[full.NodeID(0, 1)].progress = progress
		return s
	}
	for progress, isRefused := range map[int64]bool{-1: true, reached - 1: true, reached: false} {
		_, _, err := planRepair(spared, withPeerAt(progress), map[int]int64{0: reached}, []string{victim})
		if (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), "has not caught up") {
			t.Errorf("a peer at %d gave %v", progress, err)
		}
	}
	linkedTo := func(peers int) *Status {
		s := statusWithout(spared, victim)
		for _, n := range spared.Group(0)[1:][:peers] {
			s.reports[n.Host].Connected = spared.HostsOf(victim)
		}
		return s
	}
	for _, c := range []struct {
		want    string
		cluster *deploy.Cluster
		status  *Status
	}{
		{"to m20", spared, statusWithout(spared, victim)},
		{"to m20", spared, statusWithout(spared, victim, far)},
		{"to others", full, statusWithout(full, victim)},
		{"to others", spared, statusWithout(spared, victim, "m20")},
		{"to others", spared, with(statusWithout(spared, victim), func(s *Status) { s.reports[20].Design = "an earlier one" })},
		{"answers", spared, statusWithout(spared, far)},
		{"to m20", spared, linkedTo(1)},
		{"still reach it", spared, linkedTo(2)},
		{"to m20", spared, with(linkedTo(4), func(s *Status) { s.hung = spared.HostsOf(victim) })},
		{"may be a partition", spared, statusWithout(spared, victim, far, farther)},
		{"lacks another node", spared, statusWithout(spared, victim, peer)},
		{"lacks another node", spared, with(statusWithout(spared, victim), func(s *Status) { s.Nodes[full.NodeID(0, 1)].Unsure = true })},
		{"has not caught up", spared, withPeerAt(reached)},
		{"does not serve", spared, with(statusWithout(spared, victim), func(s *Status) { s.Down = []int{0} })},
		{"a resize is not finished", must(spared.Resize([]string{"m20"}, []string{far})), statusWithout(spared, victim)},
	} {
		_, planned, err := planRepair(c.cluster, c.status, progressByGroup(c.status), []string{victim})
		got := fmt.Sprint(err)
		if err == nil {
			got = "to others"
			if goal := planned.NodesOf(victim)[0].Goal; goal == "m20" || goal == "" {
				got = "to " + goal
			}
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%q, and not %q", got, c.want)
		}
	}
}
