package redis

import (
	"slices"

	"instep/gateway/respio"
	"instep/internal/engine/process/deploy"
	"instep/runtime/declare"
)

// This file serves the commands that have no key, and are meant for the groups behind the client's address.
//
// A client sends such a command to each master of its map, however old that is, and the command does not say which map
// it has. So an address always stands for the same groups, whoever leads them. A node's stands for its own group, and a
// host's for its home groups: those whose first node it holds.
// Once one of those has moved away, the host's address stands for none, refuses such commands, and is in no new map.
// Each map has just one address that stands for each group.

const (
	errNodeOnly = "ERR this command is for a node's address, and this is a host's"
	errOldMap   = "CLUSTERDOWN this node does not lead its group; reload the slot map"
	errStandIn  = "CLUSTERDOWN this address stands in for a group that was down; reload the slot map"
	errShrunk   = "CLUSTERDOWN groups have moved away from this address; reload the slot map"
	errAllDown  = "CLUSTERDOWN no group has a majority"
	errMiscount = "ERR this client's library may count a group twice in a failover, or skip one: send this command through instep proxy"
)

// checkGroups finds a mistake in a form's way of joining groups.
func (f *form) checkGroups() error {
	at := declare.Place{Source: f.groups}
	switch {
	case f.groups == "":
	case !slices.Contains([]string{declare.Sum, declare.Scan, declare.Own, declare.Any}, f.groups):
		return at.Errorf("`groups` is %q, %q, %q or %q", declare.Sum, declare.Scan, declare.Own, declare.Any)
	case len(f.keys)+len(f.inGroup) > 0 || f.syntax.Wraps:
		return at.Errorf("a command with `groups` takes no key, and no other command")
	case f.writes && f.groups != declare.Own:
		return at.Errorf("only a read can go to several groups").Hintf("add reads = true, if it is one")
	case f.groups == declare.Scan && f.syntax.Fixed == 0:
		return at.Errorf("a scan needs a cursor as its first argument")
	}
	return nil
}

// home is the host whose address stands for a group.
func (r *Router) home(group int) int { return r.cluster.Group(group)[0].Host }

// homeGroups gives a host's, from one group on.
func (r *Router) homeGroups(host, from int) (groups []int) {
	for _, n := range r.cluster.NodesOn(host) {
		if n.Index == 0 && n.Group >= from {
			groups = append(groups, n.Group)
		}
	}
	return groups
}

// shrunkHosts marks the hosts that were once home to a group which has another now. A node only ever moves to a new host.
func shrunkHosts(c *deploy.Cluster) []bool {
	shrunk := make([]bool, len(c.Hosts))
	for group := range c.Groups {
		for h := c.Hosts[c.Group(group)[0].Host]; h.IsFork; h = c.Hosts[h.Parent] {
			shrunk[h.Parent] = true
		}
	}
	return shrunk
}

// mayName reports whether clients may be given a host's address.
func (r *Router) mayName(host int) bool { return r.cluster.Hosts[host].Client != "" && !r.shrunk[host] }

// routeByAddress is route for such a command.
func (c *conn) routeByAddress(q *request, args [][]byte, size int) (taken bool) {
	coversAll := q.form.groups == declare.Scan || q.form.groups == declare.Sum
	switch {
	case coversAll && c.mayMiscount(), q.form.groups == declare.Scan && c.scansAcrossMaps():
		c.refuse(errMiscount)
	case c.atStandIn && c.reloadsOnClose():
		out := c.router.encoder(c.RESP3)
		out.Redirect("ASK", 0, c.door.standIn.addr)
		c.say(out.Buf)
	case c.atStandIn:
		c.refuse(errStandIn)
	case c.atHost && c.router.shrunk[c.g.node.Host] && coversAll:
		c.refuse(errShrunk)
	case q.form.groups == declare.Scan:
		return c.scan(q, args, size)
	case !c.atHost && c.loadsForeignKey(q):
		c.refuse(errForeignKey)
	case !c.mayRestore && declare.IsRestoreStep(q.form.syntax.Name):
		c.refuse(errNotRestorer)
	case q.form.groups == declare.Sum && c.relaysAtNode():
		c.relay(c.g.node.Group, q.form, args)
	case q.form.groups == declare.Any && !c.reaches(c.g.node.Group) && (c.hasLanes || c.own.owed == 0):
		c.relay(c.g.node.Group, q.form, args)
	case !c.atHost || q.form.groups == declare.Any:
		return c.routeTo(c.g.node.Group, q, size)
	case q.form.groups == declare.Sum:
		c.sum(q, args)
	default:
		c.refuse(errNodeOnly)
	}
	return true
}

func (c *conn) routeTo(group int, q *request, size int) (taken bool) {
	q.slot = c.router.cluster.FirstSlot(group)
	return c.route(q, size, false)
}

// reaches reports whether a read at a host's address goes to the host's own node of a group, and not by a relay.
// A read stays behind the connection's earlier commands for as long as those may run.
func (c *conn) reaches(group int) bool {
	g := c.router.gateways[group]
	if g == nil || g.stopping {
		return false
	}
	l := c.laneTo(g)
	return !l.barred && (g.leads() || l.owed > 0)
}

// relaysAtNode reports whether such a read at a node's address goes by a relay, as at a host's. That is for node-redis 4,
// which never has two addresses of one group. Only a command with a key makes it reload its map, or lifts its bar.
func (c *conn) relaysAtNode() bool {
	return !c.atHost && c.hasLanes && c.laneTo(c.g).owed == 0 && !c.reaches(c.g.node.Group)
}

// sayNothingIsHere answers at a host that is home to no group.
// No group can refuse for it, so it refuses when all would.
func (c *conn) sayNothingIsHere(reply string) {
	if c.router.outage().total() {
		c.refuse(errAllDown)
		return
	}
	c.say([]byte(reply))
}

// rewriteWith has the replies to a request, and its errors, pass through a function.
func (q *request) rewriteWith(rewrite func(reply *respio.Encoder)) {
	own := *q.form
	own.rewrite = rewrite
	q.form = &own
}

// sum asks each of the host's home groups.
func (c *conn) sum(q *request, args [][]byte) {
	r := c.router
	groups := r.homeGroups(c.g.node.Host, 0)
	if len(groups) == 0 {
		c.sayNothingIsHere(":0\r\n")
		return
	}
	isSwamped := func(group int) bool { return c.reaches(group) && r.gateways[group].abandoned.bytes >= maxPending }
	if slices.ContainsFunc(groups, isSwamped) {
		c.refuse(errBusy)
		return
	}
	q.rewriteWith((&respio.Total{Left: len(groups)}).Add)
	c.active = r.net.Now()
	for _, group := range groups {
		if !c.reaches(group) {
			c.relay(group, q.form, args)
			continue
		}
		q.slot = r.cluster.FirstSlot(group)
		c.submit(c.laneTo(r.gateways[group]), q)
	}
}
