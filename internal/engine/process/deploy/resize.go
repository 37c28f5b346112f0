package deploy

import (
	"cmp"
	"fmt"
	"slices"
)

// A resize moves a node only off a machine that is to be emptied, or onto one that is added. Cells follow from the
// table, as the machines that share groups. Added machines make cells of their own if they are enough, and else join
// the busiest. Two cells become one only if a group has no room left in its own.

// resizer plans a resize. Machines are indexes into its list of them.
type resizer struct {
	*Cluster
	machines  []Machine
	limit     int     // of a group's nodes in a zone
	now, goal []int   // machines, by node
	held      [][]int // the nodes that have each machine as their goal
	cell      []int   // by machine; one without nodes is alone in its own
	isLeaving []bool
	isUsable  []bool
	usable    []int
	// routes counts the nodes that go from a host to a machine. Each such pair costs a process.
	routes map[[2]int]int
}

// Resize is the cluster whose nodes have the goals that give some machines a share of them, and empty others.
// It builds on the goals that they have, so planning the same again changes nothing.
func (c *Cluster) Resize(add, remove []string) (*Cluster, error) {
	for _, name := range slices.Concat(add, remove) {
		if len(c.HostsOf(name)) == 0 {
			return nil, fmt.Errorf("the cluster has no machine %q", name)
		} else if slices.Contains(add, name) && slices.Contains(remove, name) {
			return nil, fmt.Errorf("machine %s cannot be both added and removed", name)
		}
	}
	z, err := newResizer(c, add, remove)
	if err != nil {
		return nil, err
	}
	added := z.machinesWhere(func(m int) bool { return z.isUsable[m] && z.load(m) == 0 })
	z.swap(added)
	added = slices.DeleteFunc(added, func(m int) bool { return z.load(m) > 0 })
	if cells := z.cellsOf(added); cells != nil {
		z.fillCells(cells, len(added))
		added = slices.DeleteFunc(added, func(m int) bool { return z.load(m) > 0 })
	}
	z.joinCells(added)
	if err := z.empty(); err != nil {
		return nil, err
	}
	z.fill(added)
	return c.Revised(func(r *Roster) {
		for id, m := range z.goal {
			r.Nodes[id].Goal = ""
			if m != z.now[id] {
				r.Nodes[id].Goal = z.machines[m].Name
			}
		}
	})
}

func newResizer(c *Cluster, add, remove []string) (z *resizer, err error) {
	z = &resizer{machines: c.plan().Machines, Cluster: c, routes: map[[2]int]int{}}
	index := map[string]int{}
	for m, machine := range z.machines {
		index[machine.Name] = m
		z.cell = append(z.cell, m)
		z.isLeaving = append(z.isLeaving, slices.Contains(remove, machine.Name))
	}
	z.held = make([][]int, len(index))
	for _, n := range c.Nodes {
		m := index[c.Hosts[n.Host].Machine]
		z.now, z.goal, z.held[m] = append(z.now, m), append(z.goal, m), append(z.held[m], n.ID)
		// A group's goals keep the rule for zones only together.
		if n.Goal != "" && !slices.ContainsFunc(c.Group(n.Group), func(n Node) bool { return slices.Contains(remove, n.Goal) }) {
			z.send(n.ID, index[n.Goal])
		}
	}
	for _, n := range c.Nodes {
		z.merge(z.goal[n.ID], z.goal[c.NodeID(n.Group, 0)])
	}
	for m, machine := range z.machines {
		z.isUsable = append(z.isUsable, !z.isLeaving[m] && (z.load(m) > 0 || slices.Contains(add, machine.Name)))
	}
	z.usable = z.machinesWhere(func(m int) bool { return z.isUsable[m] })
	after := z.planOf(z.usable)
	if len(after.Machines) < c.Replicas {
		return nil, fmt.Errorf("groups of %d need as many machines, and %d would be left", c.Replicas, len(after.Machines))
	}
	z.limit, err = after.zoneLimit()
	return z, err
}

func (z *resizer) load(m int) int      { return len(z.held[m]) }
func (z *resizer) zoneOf(m int) string { return z.machines[m].Zone }

func (z *resizer) machinesWhere(holds func(m int) bool) (machines []int) {
	for m := range z.held {
		if holds(m) {
			machines = append(machines, m)
		}
	}
	return machines
}

func (z *resizer) planOf(machines []int) Plan {
	p := Plan{Replicas: z.Replicas}
	for _, m := range machines {
		p.Machines = append(p.Machines, z.machines[m])
	}
	return p
}

// merge makes the cells of two machines one.
func (z *resizer) merge(a, b int) {
	from, to := z.cell[a], z.cell[b]
	for m := 0; from != to && m < len(z.cell); m++ {
		if z.cell[m] == from {
			z.cell[m] = to
		}
	}
}

func (z *resizer) route(id, m int) [2]int { return [2]int{z.Nodes[id].Host, m} }

func (z *resizer) send(id, m int) {
	from := z.goal[id]
	z.held[from] = slices.DeleteFunc(z.held[from], func(other int) bool { return other == id })
	z.held[m] = append(z.held[m], id)
	z.goal[id] = m
	z.routes[z.route(id, m)]++
}

// fits reports whether a node may go to a machine, in whatever order its group's nodes move.
func (z *resizer) fits(id, m int) bool {
	inZone := 0
	for _, n := range z.Group(z.Nodes[id].Group) {
		switch {
		case n.ID == id:
		case z.goal[n.ID] == m || z.now[n.ID] == m:
			return false
		case z.zoneOf(z.goal[n.ID]) == z.zoneOf(m) || z.zoneOf(z.now[n.ID]) == z.zoneOf(m):
			inZone++
		}
	}
	return z.goal[id] != m && (inZone < z.limit || z.zoneOf(m) == z.zoneOf(z.now[id]))
}

// unless is 0 if a wish is met, so that those which meet it sort first.
func unless(isMet bool) int {
	if isMet {
		return 0
	}
	return 1
}

// least gives the candidate with the lowest cost, or -1 if none has a cost.
func least(candidates []int, cost func(int) []int) int {
	best := -1
	var lowest []int
	for _, candidate := range candidates {
		if c := cost(candidate); c != nil && (best < 0 || slices.Compare(c, lowest) < 0) {
			best, lowest = candidate, c
		}
	}
	return best
}

// swap gives all the nodes of each leaving machine to one of some empty ones, where that keeps the rule for zones.
func (z *resizer) swap(empty []int) {
	for _, from := range z.machinesWhere(func(m int) bool { return z.isLeaving[m] }) {
		nodes := slices.Clone(z.held[from])
		to := least(empty, func(m int) []int {
			if z.load(m) > 0 || slices.ContainsFunc(nodes, func(id int) bool { return !z.fits(id, m) }) {
				return nil
			}
			return []int{unless(z.zoneOf(m) == z.zoneOf(from))}
		})
		for i := 0; to >= 0 && i < len(nodes); i++ {
			z.send(nodes[i], to)
			z.merge(to, from)
		}
	}
}

// cellsOf divides some machines into as many cells as have room for a group, or gives nil.
func (z *resizer) cellsOf(machines []int) (cells [][]int) {
	p := z.planOf(machines)
	for count := len(machines) / p.Replicas; count > 0 && cells == nil; count-- {
		divided := p.cells(count)
		if slices.ContainsFunc(divided, func(c cell) bool { return room(c, z.limit) < p.Replicas }) {
			continue
		}
		for _, c := range divided {
			ring := c.ring()
			for i, m := range ring {
				ring[i] = machines[m]
			}
			cells = append(cells, ring)
		}
	}
	return cells
}

// fillCells gives new cells, of so many machines in all, their share of whole groups from the busiest machines.
func (z *resizer) fillCells(cells [][]int, machines int) {
	groups := make([]int, z.Groups)
	for g := range groups {
		groups[g] = g
	}
	leads := func(m int) int {
		return len(slices.DeleteFunc(slices.Clone(z.held[m]), func(id int) bool { return z.Nodes[id].Index > 0 }))
	}
	due := z.Groups * machines / len(z.usable)
	given, passed := 0, 0
	for _, cell := range cells {
		for passed += len(cell); given < due*passed/machines; given++ {
			g := least(groups, func(g int) []int {
				load, routed, newest := 0, 0, 0
				for _, n := range z.Group(g) {
					if z.goal[n.ID] != z.now[n.ID] {
						return nil
					}
					newest = max(newest, n.Host)
					load += z.load(z.now[n.ID])
					routed += 1 - unless(slices.ContainsFunc(cell, func(m int) bool { return z.routes[z.route(n.ID, m)] > 0 }))
				}
				if load <= z.Replicas {
					return nil // its machines have nothing else to do
				}
				// A new cell takes from one old one for as long as that is above the mean.
				// It takes the nodes of forks first, since a fork that is left empty is closed.
				isAboveMean := (load-z.Replicas)*len(z.usable) >= len(z.Nodes)*z.Replicas
				return []int{unless(isAboveMean && routed > 0), -load, -newest, -leads(z.now[z.NodeID(g, 0)]), -g}
			})
			if g >= 0 {
				z.sendGroup(z.Group(g), cell)
			}
		}
	}
}

// sendGroup sends some nodes of one group to the best of some machines, and reports whether all found room.
// Those that can stay in their zones go first.
func (z *resizer) sendGroup(nodes []Node, machines []int) bool {
	for _, keepsZone := range []bool{true, false} {
		nodes = slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool {
			var home []int // those of the machines that have the group's other nodes
			for _, other := range z.Group(n.Group) {
				if slices.Contains(machines, z.goal[other.ID]) {
					home = append(home, z.goal[other.ID])
				}
			}
			to := least(machines, func(m int) []int {
				if !z.fits(n.ID, m) {
					return nil
				}
				// A group that leaves whole follows its host's others, for as long as that machine is below the mean.
				routed := z.routes[z.route(n.ID, m)]
				isHome := routed > 0 && z.load(m)*len(z.usable) < len(z.Nodes)
				if home != nil {
					isHome = z.cell[m] == z.cell[home[0]]
				}
				return []int{unless(isHome), z.load(m), unless(z.zoneOf(m) == z.zoneOf(z.now[n.ID])), -routed}
			})
			if to < 0 || keepsZone && z.zoneOf(to) != z.zoneOf(z.now[n.ID]) {
				return false
			}
			z.send(n.ID, to)
			z.merge(to, append(home, to)[0])
			return true
		})
	}
	return len(nodes) == 0
}

// joinCells puts each of some empty machines in the cell that has the most nodes for each of its machines.
func (z *resizer) joinCells(empty []int) {
	for _, joiner := range empty {
		nodes, machines := make([]int, len(z.cell)), make([]int, len(z.cell))
		for m, cell := range z.cell {
			nodes[cell] += z.load(m)
			machines[cell] += 1 - unless(z.isUsable[m])
		}
		z.cell[joiner] = slices.MaxFunc(z.cell, func(a, b int) int {
			return cmp.Or(nodes[a]*machines[b]-nodes[b]*machines[a], nodes[a]-nodes[b])
		})
	}
}

// empty finds a place for each node of the leaving machines. A group whose goals leave none is planned afresh.
func (z *resizer) empty() error {
	leaving := func(g int) []Node {
		return slices.DeleteFunc(slices.Clone(z.Group(g)), func(n Node) bool { return !z.isLeaving[z.goal[n.ID]] })
	}
	for g := range z.Groups {
		if z.sendGroup(leaving(g), z.usable) {
			continue
		}
		for _, n := range z.Group(g) {
			z.send(n.ID, z.now[n.ID])
		}
		for _, n := range leaving(g) { // one that stays in its zone takes up no room in another
			z.sendGroup([]Node{n}, z.machinesWhere(func(m int) bool { return z.isUsable[m] && z.zoneOf(m) == z.zoneOf(z.now[n.ID]) }))
		}
		if !z.sendGroup(leaving(g), z.usable) {
			return fmt.Errorf("the machines that would be left have no room for group %d", g)
		}
	}
	return nil
}

// fill gives some machines nodes of the busiest in their cells, for as long as that evens them out.
func (z *resizer) fill(machines []int) {
	for machines = slices.Clone(machines); len(machines) > 0; {
		to := least(machines, func(m int) []int { return []int{z.load(m)} })
		withIndex := make([]int, z.Replicas) // the first node leads, so a machine should get as many of each
		for _, id := range z.held[to] {
			withIndex[z.Nodes[id].Index]++
		}
		var offered []int
		for _, m := range z.machinesWhere(func(m int) bool { return z.cell[m] == z.cell[to] && z.load(m) > z.load(to)+1 }) {
			offered = append(offered, z.held[m]...)
		}
		id := least(offered, func(id int) []int {
			if !z.fits(id, to) {
				return nil
			}
			return []int{-z.load(z.goal[id]), withIndex[z.Nodes[id].Index], -z.routes[z.route(id, to)]}
		})
		if id < 0 {
			machines = slices.DeleteFunc(machines, func(m int) bool { return m == to })
		} else {
			z.send(id, to)
		}
	}
}
