package freshness

import (
	"fmt"
	"slices"
	"testing"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
)

// forEachShape tries clusters of various machines, groups and replicas.
func forEachShape(t *testing.T, try func(c *deploy.Cluster, refereesOf func(int) []int)) {
	for _, shape := range [][3]int{{2, 2, 1}, {3, 7, 1}, {4, 14, 1}, {3, 4, 3}, {5, 7, 3}, {11, 30, 5}} {
		for _, layout := range []deploy.Layout{deploy.NodeLayout, deploy.HostLayout} {
			plan := deploy.Plan{Groups: shape[1], Replicas: shape[2], Layout: layout, Port: 7000}
			for m := range shape[0] {
				plan.Machines = append(plan.Machines, deploy.Machine{Name: fmt.Sprint("m", m), Address: fmt.Sprint("127.0.0.", m+1)})
			}
			c, err := deploy.Place(plan)
			if err != nil {
				t.Fatal(err)
			}
			try(c, func(id int) []int { return Host{machine.Machine{Cluster: c}, id}.referees() })
		}
	}
}

// A founder boots once it has seen its own referees' tickets. One that it had not waited for would never be founded.
func TestEachHostIsARefereeOfItsRefereesOnOtherMachines(t *testing.T) {
	forEachShape(t, func(c *deploy.Cluster, of func(int) []int) {
		for id, h := range c.Hosts {
			isWrong := func(other int) bool { return c.Hosts[other].Machine == h.Machine || !slices.Contains(of(other), id) }
			if len(of(id)) == 0 || slices.ContainsFunc(of(id), isWrong) {
				t.Errorf("%d groups of %d: host %d of %d has %v", c.Groups, c.Replicas, id, len(c.Hosts), of(id))
			}
		}
	})
}

// Each machine's program embeds its hosts, and starts one when the one before has heard from all its referees.
func TestHostsThatStartInOrderDoNotWaitForEachOther(t *testing.T) {
	forEachShape(t, func(c *deploy.Cluster, of func(int) []int) {
		booted := map[int]bool{}
		isDown := func(id int) bool {
			return slices.ContainsFunc(c.HostsOf(c.Hosts[id].Machine), func(other int) bool { return other < id && !booted[other] })
		}
		for range c.Hosts {
			for id := range c.Hosts {
				if !isDown(id) && !slices.ContainsFunc(of(id), isDown) {
					booted[id] = true
				}
			}
		}
		if len(booted) < len(c.Hosts) {
			t.Errorf("%d groups of %d: %d of %d hosts boot", c.Groups, c.Replicas, len(booted), len(c.Hosts))
		}
	})
}
