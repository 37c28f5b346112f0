package redis

import (
	"cmp"
	"fmt"

	"instep/gateway/respio"
)

// This file keeps the maps of redis-py such that each group is stood for once. That library sends a command for
// several groups to every address that it takes for a master. It adds the address in a MOVED to those, and its
// asyncio client may keep an address's old role when it reloads its map.

// wayTo is the way of a command with a key to a node.
//
// A map that leaves a host out has other addresses for its home groups, so that host must not be added to it. A map
// that sends a group to a host names the group's home. The way to any other host leads through the stand-in, which
// stays in the client's map, and refuses commands for several groups, until that map is reloaded.
//
// So does the way from a node's address: a node that the map lacks would become a second master of its group.
// A client that names no library goes straight, since it may follow a redirect only to a member of the cluster.
// So does that of a node which stops, and takes its stand-in along.
func (c *conn) wayTo(node int) way {
	r := c.router
	n := &r.cluster.Nodes[node]
	var to *member
	switch {
	case c.reloadsOnClose():
		return c.askOn(node)
	case !c.mayPatchMap():
		to = r.front(node, c.byHost)
	case c.atStandIn, !c.atHost && (!c.isLibrary || c.g.stopping):
		to = r.front(node, false)
	case c.atHost && n.Host == r.home(n.Group):
		to = r.front(node, true)
	default:
		to = cmp.Or(r.standIn(), r.lastStandIn)
	}
	if to == nil {
		return way{}
	}
	return way{"MOVED", to.addr}
}

// replicaPort writes a replica's port in a slot map. redis-py's asyncio client, which has said its name and keeps old roles,
// gets it as text with a leading zero. It can dial that, but does not take it for the address that a later map has as a master.
func (c *conn) replicaPort(e *respio.Encoder, port int) {
	if c.isAsyncPy {
		e.Bulk(fmt.Sprint("0", port))
		return
	}
	e.Int(port)
}
