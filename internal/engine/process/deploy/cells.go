package deploy

import (
	"cmp"
	"slices"
)

// cell is machines that share groups only with each other, by zone. With as many machines as a group has nodes,
// each holds all the cell's groups. In a larger cell, each group lies on neighbours on the cell's ring.
type cell []zone

// seatsOnMachines places the nodes in as many cells as it can, with at most limit nodes of a group in a zone.
// Zones of unequal size can leave a small cell no room for a group, or crowd some of its machines. So there are
// fewer cells if the busiest machine would otherwise have over a tenth and one node more than with a single cell.
func (p Plan) seatsOnMachines(limit int) []seat {
	single := p.seatsIn(p.cells(1), limit)
	most := p.mostOnAMachine(single)*11/10 + 1
	for count := len(p.Machines) / p.Replicas; count > 1; count-- {
		cells := p.cells(count)
		if slices.ContainsFunc(cells, func(c cell) bool { return room(c, limit) < p.Replicas }) {
			continue
		}
		if seats := p.seatsIn(cells, limit); p.mostOnAMachine(seats) <= most {
			return seats
		}
	}
	return single
}

func (p Plan) mostOnAMachine(seats []seat) int {
	nodes := make([]int, len(p.Machines))
	for _, s := range seats {
		nodes[s.machine]++
	}
	return slices.Max(nodes)
}

// cells divides the machines, and those of each zone, as evenly as it can. A cell's machines of one zone are
// neighbours in the list.
func (p Plan) cells(count int) []cell {
	cells := make([]cell, count)
	dealt := 0
	for _, z := range p.zones() {
		sizes := make([]int, count)
		for range z.machines {
			sizes[dealt%count]++
			dealt++
		}
		left := z.machines
		for i, size := range sizes {
			cells[i] = append(cells[i], zone{name: z.name, machines: left[:size]})
			left = left[size:]
		}
	}
	return cells
}

// ring orders the cell's machines so that each zone's are evenly spaced.
func (c cell) ring() (ring []int) {
	position := map[int]float64{}
	for _, z := range c {
		for i, machine := range z.machines {
			position[machine] = (float64(i) + 0.5) / float64(len(z.machines))
			ring = append(ring, machine)
		}
	}
	slices.SortStableFunc(ring, func(a, b int) int { return cmp.Compare(position[a], position[b]) })
	return ring
}

// seatsIn spaces the groups' first nodes evenly over the machines, cell after cell, and seats each group in the
// cell of its first node. Groups with consecutive numbers are checked together, and so are given the same hosts.
func (p Plan) seatsIn(cells []cell, limit int) (seats []seat) {
	group, passed := 0, 0 // passed counts the machines of earlier cells
	for _, c := range cells {
		ring := c.ring()
		var groups [][]seat
		for ; group*len(p.Machines)/p.Groups < passed+len(ring); group++ {
			groups = append(groups, p.seatsOf(group, ring, group*len(p.Machines)/p.Groups-passed, limit))
		}
		// In a lone cell with machines to spare, the same machines matter more: those left out can check the groups.
		if len(cells) > 1 || len(ring) == p.Replicas {
			slices.SortStableFunc(groups, func(a, b []seat) int { return a[0].process - b[0].process })
		}
		seats = append(seats, slices.Concat(groups...)...)
		passed += len(ring)
	}
	return seats
}

// seatsOf seats a group on the machines nearest to a place on a ring, but for any whose zone has limit of its nodes.
func (p Plan) seatsOf(group int, ring []int, middle, limit int) (seats []seat) {
	process := group
	if p.Layout == HostLayout {
		process %= p.Hosts
	}
	inZone := map[string]int{}
	for step := 0; len(seats) < p.Replicas; step++ {
		machine := ring[onRing(middle, step, len(ring))]
		if zone := p.Machines[machine].Zone; inZone[zone] < limit {
			inZone[zone]++
			seats = append(seats, seat{machine: machine, process: process})
		}
	}
	return seats
}
