package redis

import "instep/internal/engine/network/hints"

// outage is a host's view of which nodes are dead, and of what follows for their groups.
type outage struct {
	router     *Router
	conditions hints.Conditions
}

func (r *Router) outage() outage { return outage{r, r.hints.Conditions()} }

func (o outage) dead(node int) bool {
	if o.conditions[node] < hints.Failed {
		return false
	}
	n := &o.router.cluster.Nodes[node]
	leader, _ := o.router.hints.Leader(n.Group)
	return leader != n.Index || !o.router.hints.JustElected(n.Group)
}

// down reports whether a group lacks a majority of nodes that run and have a leader.
func (o outage) down(group int) bool {
	if len(o.conditions) == 0 || o.router.hints.JustElected(group) {
		return false
	}
	well := 0
	for _, n := range o.router.cluster.Group(group) {
		if o.conditions[n.ID] == hints.Well {
			well++
		}
	}
	return well <= o.router.cluster.Replicas/2
}

// total reports whether every group is down. A host that is cut off sees that too.
func (o outage) total() bool {
	for group := range o.router.cluster.Groups {
		if !o.down(group) {
			return false
		}
	}
	return true
}

// reportedMaster is a group's master in CLUSTER NODES and SHARDS. In Redis, slots are down when their master has
// failed and no replica can take over. So a group that is down is shown with a dead node as its master, if it has one.
func (o outage) reportedMaster(group int) int {
	if !o.down(group) {
		return o.router.master(group)
	}
	leader, _ := o.router.hints.Leader(group)
	nodes := o.router.cluster.Group(group)
	for i := range nodes {
		if n := nodes[(leader+i)%len(nodes)]; o.dead(n.ID) {
			return n.ID
		}
	}
	return nodes[leader].ID
}

// dialledMaster is a group's master in CLUSTER SLOTS. Some clients do not start unless they can connect to every
// master. So while other groups serve, one that is down gets a node that runs, or else needs a stand-in.
func (o outage) dialledMaster(group int) (master int, needsStandIn bool) {
	master = o.router.master(group)
	if !o.dead(master) || !o.down(group) || o.total() {
		return master, false
	}
	for _, n := range o.router.cluster.Group(group) {
		if !o.dead(n.ID) {
			return n.ID, false
		}
	}
	return master, true
}
