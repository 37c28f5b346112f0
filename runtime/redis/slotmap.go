package redis

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"instep/runtime/deploy"
	"instep/runtime/hints"
)

// member is a node as clients know it.
type member struct {
	node int
	id   string // 40 hex digits
	host string
	port int
	addr string // host:port; clients split it at the last colon, so it has no brackets
}

// member is made on first use: most nodes of a large cluster are never asked for the whole map.
func (r *Router) member(node int) *member {
	if r.members[node] == nil {
		sum := sha256.Sum256(fmt.Appendf(nil, "%s/%d", r.cluster.ID, node))
		host, port, _ := deploy.SplitAddr(r.cluster.Nodes[node].ClientAddr(r.Port))
		r.members[node] = &member{node: node, id: hex.EncodeToString(sum[:20]), host: host, port: port, addr: fmt.Sprint(host, ":", port)}
	}
	return r.members[node]
}

// master is the node to which this host sends a group's clients. Redirects and slot maps both use it.
func (r *Router) master(group int) int {
	index, _ := r.hints.Leader(group)
	if g := r.gateways[group]; g != nil {
		index = g.target
	}
	return group*r.cluster.Replicas + index
}

// masterFirst lists a group's nodes, after the one that is given as its master.
func (r *Router) masterFirst(group, master int, into []*member) []*member {
	into = append(into[:0], r.member(master))
	for _, n := range r.cluster.Group(group) {
		if n.ID != master {
			into = append(into, r.member(n.ID))
		}
	}
	return into
}

func (c *conn) cluster(e *encoder, args [][]byte) {
	switch r, sub := c.g.router, args[1]; {
	case is(sub, "slots"):
		r.slots(e, c.g.node.ID)
	case is(sub, "nodes"):
		r.nodes(e, r.member(c.g.node.ID))
	case is(sub, "shards"):
		r.shards(e)
	case is(sub, "info"):
		r.clusterInfo(e)
	case is(sub, "myid"):
		e.bulk(r.member(c.g.node.ID).id)
	case is(sub, "keyslot") && len(args) == 3:
		e.int(Slot(args[2]))
	default:
		e.error(errSubcommand(args))
	}
}

// clusterInfo says what Redis says with cluster-require-full-coverage off: the state
// is ok while some group serves. Some clients would not start otherwise.
func (r *Router) clusterInfo(e *encoder) {
	o := r.outage()
	failed := 0
	for group := range r.cluster.Groups {
		if o.down(group) {
			first, last := r.cluster.SlotRange(group)
			failed += last - first + 1
		}
	}
	state := "ok"
	if failed == deploy.Slots {
		state = "fail"
	}
	e.bulk(fmt.Sprintf("cluster_state:%s\r\ncluster_slots_assigned:%d\r\ncluster_slots_ok:%d\r\ncluster_slots_pfail:0\r\n"+
		"cluster_slots_fail:%d\r\ncluster_known_nodes:%d\r\ncluster_size:%d\r\n",
		state, deploy.Slots, deploy.Slots-failed, failed, len(r.members), r.cluster.Groups))
}

// slots leaves out dead replicas, as Redis does.
func (r *Router) slots(e *encoder, asked int) {
	o := r.outage()
	var members []*member
	e.array(r.cluster.Groups)
	for group := range r.cluster.Groups {
		first, last := r.cluster.SlotRange(group)
		master := o.dialledMaster(group, asked)
		members = slices.DeleteFunc(r.masterFirst(group, master, members), func(m *member) bool { return m.node != master && o.dead(m.node) })
		e.array(2 + len(members))
		e.int(first)
		e.int(last)
		for _, m := range members {
			e.array(3)
			e.bulk(m.host)
			e.int(m.port)
			e.bulk(m.id)
		}
	}
}

func (r *Router) nodes(e *encoder, self *member) {
	o := r.outage()
	var members []*member
	var text []byte
	for group := range r.cluster.Groups {
		first, last := r.cluster.SlotRange(group)
		_, term := r.hints.Leader(group)
		members = r.masterFirst(group, o.reportedMaster(group), members)
		for i, m := range members {
			flags := role(i == 0, "slave")
			if m == self {
				flags = "myself," + flags
			}
			if o.dead(m.node) || i == 0 && o.down(group) {
				flags += ",fail"
			}
			link := "connected"
			if o.conditions[m.node] == hints.Silent {
				link = "disconnected"
			}
			text = fmt.Appendf(text, "%s %s@%d %s ", m.id, m.addr, m.port, flags)
			if i == 0 {
				text = fmt.Appendf(text, "- 0 0 %d %s %d-%d\n", term, link, first, last)
			} else {
				text = fmt.Appendf(text, "%s 0 0 %d %s\n", members[0].id, term, link)
			}
		}
	}
	e.bulk(view(text))
}

func (r *Router) shards(e *encoder) {
	o := r.outage()
	var members []*member
	e.array(r.cluster.Groups)
	for group := range r.cluster.Groups {
		first, last := r.cluster.SlotRange(group)
		members = r.masterFirst(group, o.reportedMaster(group), members)
		e.pairs(2)
		e.bulk("slots")
		e.array(2)
		e.int(first)
		e.int(last)
		e.bulk("nodes")
		e.array(len(members))
		for i, m := range members {
			health := "online"
			if o.dead(m.node) || i == 0 && o.down(group) {
				health = "failed"
			}
			e.pairs(7)
			e.bulks("id", m.id, "port")
			e.int(m.port)
			e.bulks("ip", m.host, "endpoint", m.host, "role", role(i == 0, "replica"), "replication-offset")
			e.int(0)
			e.bulks("health", health)
		}
	}
}
