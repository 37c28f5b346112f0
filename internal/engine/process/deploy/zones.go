package deploy

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// zone is the machines that can fail together, as indexes into a plan's list.
type zone struct {
	name     string
	machines []int
}

// zones lists the plan's zones in the order of their first machines. A plan that names none has one, with an empty name.
func (p Plan) zones() (zones []zone) {
	for i, m := range p.Machines {
		at := slices.IndexFunc(zones, func(z zone) bool { return z.name == m.Zone })
		if at < 0 {
			at = len(zones)
			zones = append(zones, zone{name: m.Zone})
		}
		zones[at].machines = append(zones[at].machines, i)
	}
	return zones
}

func (p Plan) hasZones() bool {
	return slices.ContainsFunc(p.Machines, func(m Machine) bool { return m.Zone != "" })
}

func (p Plan) validateZoneNames() error {
	if !p.hasZones() {
		return nil
	}
	for _, m := range p.Machines {
		if m.Zone == "" {
			return fmt.Errorf("machine %s has no zone, and others have; name the zone of every machine, or of none", m.Name)
		}
		if !plainName.MatchString(m.Zone) {
			return fmt.Errorf("machine %s needs a zone whose name is made of letters, digits and . _ -; %q is not one", m.Name, m.Zone)
		}
	}
	return nil
}

// spare is how many nodes a group can lose and still have a majority.
func spare(replicas int) int { return (replicas - 1) / 2 }

// zoneLimit is the most nodes of a group that go into one zone. If it can be, it is as many as the group can lose.
// Otherwise a group of even size may have half its nodes in a zone, which is still no majority.
func (p Plan) zoneLimit() (int, error) {
	if !p.hasZones() {
		return p.Replicas, nil
	}
	zones := p.zones()
	room := func(limit int) (nodes int) {
		for _, z := range zones {
			nodes += min(limit, len(z.machines))
		}
		return nodes
	}
	half := p.Replicas / 2
	for _, limit := range []int{spare(p.Replicas), half} {
		if room(limit) >= p.Replicas {
			return limit, nil
		}
	}
	const without = "take the zones out of the file, if a group may stop when one zone does"
	if half == 0 {
		return 0, fmt.Errorf("a group of one node has its majority in one zone, wherever it is; use more replicas, or %s", without)
	}
	var sizes []string
	for _, z := range zones {
		sizes = append(sizes, fmt.Sprintf("%s has %d", z.name, len(z.machines)))
	}
	return 0, fmt.Errorf("a group of %d would have a majority in one zone: a zone may hold %d of its nodes, each on its own machine, "+
		"so there is room for %d (of the machines, %s); add machines in another zone, or %s",
		p.Replicas, half, room(half), strings.Join(sizes, ", "), without)
}

// ring orders the machines so that each zone's are evenly spaced. Those of one zone keep the order of the list.
func (p Plan) ring() []int {
	position := make([]float64, len(p.Machines))
	var ring []int
	for _, z := range p.zones() {
		for i, machine := range z.machines {
			position[machine] = (float64(i) + 0.5) / float64(len(z.machines))
			ring = append(ring, machine)
		}
	}
	slices.SortStableFunc(ring, func(a, b int) int { return cmp.Compare(position[a], position[b]) })
	return ring
}

// machinesOf gives the machine of each node of a group. They are those nearest on the ring
// to its first node's, but for any whose zone has limit nodes of the group already.
func (p Plan) machinesOf(group int, ring []int, limit int) (machines []int) {
	inZone := map[string]int{}
	for step := 0; len(machines) < p.Replicas; step++ {
		machine := ring[p.onRing(group, step, len(ring))]
		if zone := p.Machines[machine].Zone; inZone[zone] < limit {
			inZone[zone]++
			machines = append(machines, machine)
		}
	}
	return machines
}

// FatalZones names the zones whose loss would leave some group without a majority.
func (c *Cluster) FatalZones() (zones []string) {
	for group := range c.Groups {
		inZone := map[string]int{}
		for _, n := range c.Group(group) {
			zone := c.Hosts[n.Host].Zone
			inZone[zone]++
			if zone != "" && inZone[zone] > spare(c.Replicas) && !slices.Contains(zones, zone) {
				zones = append(zones, zone)
			}
		}
	}
	return zones
}
