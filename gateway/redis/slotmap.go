package redis

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"instep/gateway/respio"
	"instep/internal/engine/network/hints"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/placement"
)

// member is a node or a host, as clients know it.
type member struct {
	id   string // 40 hex digits
	host string
	port int
	addr string // host:port; clients split it at the last colon, so it has no brackets
}

// member is made on first use: most nodes of a large cluster are never asked for the whole map.
func (r *Router) member(i int, on *deploy.Host, addr func(k int) string) *member {
	if r.members[i] == nil {
		host, port, _ := deploy.SplitAddr(on.Announced(addr(r.Port)))
		r.members[i] = newMember(fmt.Sprint(r.cluster.ID, "/", i), host, port)
	}
	return r.members[i]
}

func newMember(name, host string, port int) *member {
	sum := sha256.Sum256([]byte(name))
	return &member{id: hex.EncodeToString(sum[:20]), host: host, port: port, addr: fmt.Sprint(host, ":", port)}
}

// front is where a client reaches a node: at the node's own address or, if byHost is set and there is one, at its host's.
func (r *Router) front(node int, byHost bool) *member {
	n := &r.cluster.Nodes[node]
	if byHost && r.mayName(n.Host) {
		return r.hostMember(n.Host)
	}
	return r.member(node, &r.cluster.Hosts[n.Host], n.ClientAddr)
}

func (r *Router) hostMember(id int) *member {
	host := &r.cluster.Hosts[id]
	return r.member(len(r.cluster.Nodes)+id, host, host.ClientAddr)
}

// fronts gives the address of each group's master in a map, given those nodes.
//
// A host's address stands for all its home groups, and a node's for its own. So that each group is stood for
// once, either a host is in the map and its home groups all have hosts' addresses, or it is not and
// they all have nodes'.
//
// With onlyAtHome, each group's master is also the address that stands for it: a host is in the map only if it leads all its home groups.
func (r *Router) fronts(masters []int, byHost, onlyAtHome bool) []*member {
	hosts := r.cluster.Hosts
	named := make([]bool, len(hosts))
	for id := range hosts {
		named[id] = byHost && r.mayName(id)
	}
	for group, master := range masters {
		if home := r.home(group); onlyAtHome && r.cluster.Nodes[master].Host != home {
			named[home] = false
		}
	}
	for changed := byHost; changed; {
		kept := make([]bool, len(hosts))
		for group, master := range masters {
			if host := r.cluster.Nodes[master].Host; named[r.home(group)] {
				kept[host] = named[host]
			}
		}
		for group, master := range masters {
			if !named[r.cluster.Nodes[master].Host] {
				kept[r.home(group)] = false
			}
		}
		changed = !slices.Equal(kept, named)
		named = kept
	}
	fronts := make([]*member, len(masters))
	for group, master := range masters {
		fronts[group] = r.front(master, named[r.home(group)])
	}
	return fronts
}

// self is the address that the client connected to.
func (c *conn) self() *member {
	if c.atHost {
		return c.router.hostMember(c.g.node.Host)
	}
	return c.router.front(c.g.node.ID, false)
}

// master is the node to which this host sends a group's clients. Redirects and slot maps both use it.
func (r *Router) master(group int) int {
	index, _ := r.hints.Leader(group)
	switch g := r.gateways[group]; {
	case g == nil:
	case !g.stopping || !g.leads() && index == g.node.Index:
		index = g.target
	default:
		index = g.guess(index)
	}
	return r.outage().inPlaceOf(r.cluster.NodeID(group, index))
}

func (c *conn) cluster(e *respio.Encoder, args [][]byte) {
	c.router.hints.Referrals.Visit()
	switch r, sub := c.router, args[1]; {
	case mapCommand(sub) != "":
		c.writeMap(e, mapCommand(sub))
		if respio.Is(sub, "slots") && c.forgetsOldMasters() {
			c.holdFor = mapHold
		}
	case respio.Is(sub, "info"):
		r.clusterInfo(e)
	case respio.Is(sub, "myid"):
		e.Bulk(c.self().id)
	case respio.Is(sub, "keyslot") && len(args) == 3:
		e.Int(Slot(args[2]))
	default:
		e.Error(respio.ErrSubcommand(args))
	}
}

// clusterInfo says what Redis says with cluster-require-full-coverage off: the state
// is ok while some group serves. Some clients would not start otherwise.
func (r *Router) clusterInfo(e *respio.Encoder) {
	o := r.outage()
	failed := 0
	for _, slots := range r.cluster.SlotRanges() {
		if o.down(slots.Group) {
			failed += slots.Len()
		}
	}
	state := "ok"
	if failed == deploy.Slots {
		state = "fail"
	}
	e.Bulk(fmt.Sprintf("cluster_state:%s\r\ncluster_slots_assigned:%d\r\ncluster_slots_ok:%d\r\ncluster_slots_pfail:0\r\n"+
		"cluster_slots_fail:%d\r\ncluster_known_nodes:%d\r\ncluster_size:%d\r\n",
		state, deploy.Slots, deploy.Slots-failed, failed, len(r.cluster.Nodes), r.cluster.Groups))
}

// slots has a range for each run of slots with one master's address.
// Its replicas are the other nodes of its first group, less the dead ones, as in Redis.
func (c *conn) slots(e *respio.Encoder) {
	r := c.router
	o := r.outage()
	masters := make([]int, r.cluster.Groups)
	needsStandIn := make([]bool, r.cluster.Groups)
	for group := range masters {
		masters[group], needsStandIn[group] = o.dialledMaster(group)
	}
	fronts := r.fronts(masters, c.byHost, c.scansByTag())
	for group := range fronts {
		if needsStandIn[group] {
			fronts[group] = cmp.Or(r.standIn(), fronts[group])
		}
	}
	ranges := r.cluster.SlotRanges()
	var starts []int
	for i, slots := range ranges {
		if i == 0 || fronts[slots.Group] != fronts[ranges[i-1].Group] {
			starts = append(starts, i)
		}
	}
	var members []*member
	e.Array(len(starts))
	starts = append(starts, len(ranges))
	for i, start := range starts[:len(starts)-1] {
		run := ranges[start:starts[i+1]]
		group, first, last := run[0].Group, run[0].First, run[len(run)-1].Last
		master := masters[group]
		members = append(members[:0], fronts[group])
		for _, n := range r.cluster.Group(group) {
			if n.ID != master && !o.dead(n.ID) {
				members = append(members, r.front(n.ID, false))
			}
		}
		// A leader that is away from home is listed too. An older map may have had it as a master,
		// and some clients close the connections to what a map leaves out, with requests under way.
		for _, slots := range run {
			leader := masters[slots.Group]
			own := r.front(leader, false)
			if r.cluster.Nodes[leader].Index != 0 && !o.dead(leader) && !slices.Contains(members, own) {
				members = append(members, own)
			}
		}
		e.Array(2 + len(members))
		e.Int(first)
		e.Int(last)
		for j, m := range members {
			e.Array(3)
			e.Bulk(m.host)
			if j == 0 {
				e.Int(m.port)
			} else {
				c.replicaPort(e, m.port)
			}
			e.Bulk(m.id)
		}
	}
}

// shard is a master, with the slots and the nodes of the groups that it leads.
type shard struct {
	servers []server // the master, and then its replicas
	slots   []placement.SlotRange
	term    int64 // the highest
}

// server is a member and its health.
type server struct {
	*member
	failed, silent bool
}

// allShards is what CLUSTER NODES and SHARDS report. A master has failed if it has for each of its groups.
func (r *Router) allShards(byHost, onlyAtHome bool) (shards []*shard) {
	o := r.outage()
	byMaster := map[*member]*shard{}
	masters := make([]int, r.cluster.Groups)
	for group := range masters {
		masters[group] = o.reportedMaster(group)
	}
	for group, master := range r.fronts(masters, byHost, onlyAtHome) {
		node := masters[group]
		if byMaster[master] == nil {
			byMaster[master] = &shard{servers: []server{{master, true, o.conditions[node] == hints.Silent}}}
			shards = append(shards, byMaster[master])
		}
		s := byMaster[master]
		_, term := r.hints.Leader(group)
		s.term = max(s.term, term)
		s.slots = append(s.slots, r.cluster.SlotsOf(group)...)
		s.servers[0].failed = s.servers[0].failed && (o.dead(node) || o.down(group))
		for _, n := range r.cluster.Group(group) {
			if m := r.front(n.ID, false); m != master {
				s.servers = append(s.servers, server{m, o.dead(n.ID), o.conditions[n.ID] == hints.Silent})
			}
		}
	}
	return shards
}

func (c *conn) allShards() []*shard { return c.router.allShards(c.byHost, c.scansByTag()) }

func (c *conn) nodes(e *respio.Encoder) {
	self, shards := c.self(), c.allShards()
	if c.atHost && !slices.ContainsFunc(shards, func(s *shard) bool { return s.servers[0].member == self }) {
		// As a master it would be asked for its home groups, for which this map has other addresses.
		shards[0].servers = append(shards[0].servers, server{member: self})
	}
	var text []byte
	for _, s := range shards {
		if c.atHost && !c.isLibrary {
			// redis-cli --cluster asks every address that is listed, and a node's would show it another map.
			master := s.servers[0].member
			isOther := func(m server) bool { return m.member != master && m.member != self }
			s.servers = slices.DeleteFunc(s.servers, isOther)
		}
		for i := range s.servers {
			text = s.appendLine(text, i, self)
			for j := 0; i == 0 && j < len(s.slots); j++ {
				text = fmt.Appendf(text, " %d-%d", s.slots[j].First, s.slots[j].Last)
			}
			text = append(text, '\n')
		}
	}
	e.Bulk(view(text))
}

// appendLine writes the line of CLUSTER NODES for the shard's i-th server, up to its slots.
func (s *shard) appendLine(text []byte, i int, self *member) []byte {
	m := s.servers[i]
	flags := "master"
	master := "-"
	link := "connected"
	if i > 0 {
		flags = "slave"
		master = s.servers[0].id
	}
	if m.member == self {
		flags = "myself," + flags
	}
	if m.failed {
		flags += ",fail"
	}
	if m.silent {
		link = "disconnected"
	}
	return fmt.Appendf(text, "%s %s@%d %s %s 0 0 %d %s", m.id, m.addr, m.port, flags, master, s.term, link)
}

func (c *conn) shards(e *respio.Encoder) { writeShards(e, c.allShards()) }

func writeShards(e *respio.Encoder, shards []*shard) {
	e.Array(len(shards))
	for _, s := range shards {
		e.Pairs(2)
		e.Bulk("slots")
		e.Array(2 * len(s.slots))
		for _, slots := range s.slots {
			e.Int(slots.First)
			e.Int(slots.Last)
		}
		e.Bulk("nodes")
		e.Array(len(s.servers))
		for i, m := range s.servers {
			health := "online"
			if m.failed {
				health = "failed"
			}
			e.Pairs(7)
			e.Bulks("id", m.id, "port")
			e.Int(m.port)
			e.Bulks("ip", m.host, "endpoint", m.host, "role", role(i == 0, "replica"), "replication-offset")
			e.Int(0)
			e.Bulks("health", health)
		}
	}
}
