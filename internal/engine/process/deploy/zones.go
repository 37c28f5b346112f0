package deploy

import (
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
			return fmt.Errorf("machine %s needs a zone whose name is made of up to 200 letters, digits and . _ -; %q is not one", m.Name, m.Zone)
		}
	}
	return nil
}

// spare is how many nodes a group can lose and still have a majority.
func spare(replicas int) int { return (replicas - 1) / 2 }

// room is how many nodes of a group fit in some zones, with at most limit in each.
func room(zones []zone, limit int) (nodes int) {
	for _, z := range zones {
		nodes += min(limit, len(z.machines))
	}
	return nodes
}

// zoneLimit is the most nodes of a group that go into one zone. If it can be, it is as many as the group can lose.
// Otherwise a group of even size may have half its nodes in a zone, which is still no majority.
func (p Plan) zoneLimit() (int, error) {
	if !p.hasZones() {
		return p.Replicas, nil
	}
	zones := p.zones()
	half := p.Replicas / 2
	for _, limit := range []int{spare(p.Replicas), half} {
		if room(zones, limit) >= p.Replicas {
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
		p.Replicas, half, room(zones, half), strings.Join(sizes, ", "), without)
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
