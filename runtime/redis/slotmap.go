package redis

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"instep/runtime/deploy"
)

// member is a node as clients know it.
type member struct {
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
		r.members[node] = &member{id: hex.EncodeToString(sum[:20]), host: host, port: port, addr: fmt.Sprint(host, ":", port)}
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

// leaderFirst lists a group's nodes.
func (r *Router) leaderFirst(group int, into []*member) []*member {
	master := r.master(group)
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
		r.slots(e)
	case is(sub, "nodes"):
		r.nodes(e, r.member(c.g.node.ID))
	case is(sub, "shards"):
		r.shards(e)
	case is(sub, "info"):
		// The state is ok even when a group is down: some clients would not start otherwise.
		e.bulk(fmt.Sprintf("cluster_state:ok\r\ncluster_slots_assigned:%d\r\ncluster_slots_ok:%[1]d\r\ncluster_slots_pfail:0\r\n"+
			"cluster_slots_fail:0\r\ncluster_known_nodes:%d\r\ncluster_size:%d\r\n", deploy.Slots, len(r.members), r.cluster.Groups))
	case is(sub, "myid"):
		e.bulk(r.member(c.g.node.ID).id)
	case is(sub, "keyslot") && len(args) == 3:
		e.int(Slot(args[2]))
	default:
		e.error(errSubcommand(args))
	}
}

func (r *Router) slots(e *encoder) {
	var members []*member
	e.array(r.cluster.Groups)
	for group := range r.cluster.Groups {
		first, last := r.cluster.SlotRange(group)
		members = r.leaderFirst(group, members)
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
	var members []*member
	var text []byte
	for group := range r.cluster.Groups {
		first, last := r.cluster.SlotRange(group)
		_, term := r.hints.Leader(group)
		members = r.leaderFirst(group, members)
		for i, m := range members {
			if text = fmt.Appendf(text, "%s %s@%d ", m.id, m.addr, m.port); m == self {
				text = append(text, "myself,"...)
			}
			if i == 0 {
				text = fmt.Appendf(text, "master - 0 0 %d connected %d-%d\n", term, first, last)
			} else {
				text = fmt.Appendf(text, "slave %s 0 0 %d connected\n", members[0].id, term)
			}
		}
	}
	e.bulk(view(text))
}

func (r *Router) shards(e *encoder) {
	var members []*member
	e.array(r.cluster.Groups)
	for group := range r.cluster.Groups {
		first, last := r.cluster.SlotRange(group)
		members = r.leaderFirst(group, members)
		e.pairs(2)
		e.bulk("slots")
		e.array(2)
		e.int(first)
		e.int(last)
		e.bulk("nodes")
		e.array(len(members))
		for i, m := range members {
			e.pairs(7)
			e.bulks("id", m.id, "port")
			e.int(m.port)
			e.bulks("ip", m.host, "endpoint", m.host, "role", role(i == 0, "replica"), "replication-offset")
			e.int(0)
			e.bulks("health", "online")
		}
	}
}
