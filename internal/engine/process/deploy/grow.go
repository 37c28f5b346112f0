package deploy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"instep/internal/engine/process/placement"
)

// This file makes the rosters by which machines join and nodes move.

// Join is the cluster with one more machine, whose one host holds no node. If the machine is there already, it is c itself.
func (c *Cluster) Join(m Machine) (*Cluster, error) {
	if i := slices.IndexFunc(c.Hosts, func(h Host) bool { return h.Machine == m.Name }); i >= 0 {
		switch known := c.machineOf(c.Hosts[i]); {
		case len(c.HostsOf(m.Name)) == 0:
			return nil, fmt.Errorf("a machine %s has been removed from the cluster; give this one another name", m.Name)
		case known.Address != m.Address || known.Zone != m.Zone:
			return nil, fmt.Errorf("the cluster has a machine %s already, at %s in zone %q", m.Name, known.Address, known.Zone)
		}
		return c, nil
	}
	p := c.plan()
	p.Machines = append(p.Machines, m)
	if !plainName.MatchString(m.Name) {
		return nil, fmt.Errorf("machine %q needs a name made of up to 200 letters, digits and . _ -", m.Name)
	} else if err := errors.Join(m.validateAddress(), p.validateZoneNames()); err != nil {
		return nil, err
	}
	return c.Revised(func(r *Roster) { c.addHost(r, m, cmp.Or(m.Port, c.firstPort(c.Hosts[0])), Host{}, nil) })
}

func (c *Cluster) machineOf(h Host) Machine {
	address, _, _ := SplitAddr(h.Peer) // the cluster file has been checked
	return Machine{Name: h.Machine, Address: address, Zone: h.Zone, Announce: h.Announce}
}

// plan has the cluster's present machines, in order.
func (c *Cluster) plan() Plan {
	p := Plan{Groups: c.Groups, Replicas: c.Replicas}
	for _, name := range c.Machines() {
		p.Machines = append(p.Machines, c.machineOf(c.Hosts[c.HostsOf(name)[0]]))
	}
	return p
}

// firstPort is the one with which the plan began on a machine, given its first host. Its nodes' ports came before its hosts'.
func (c *Cluster) firstPort(first Host) int {
	_, port, _ := SplitAddr(first.Peer) // the cluster file has been checked
	for _, h := range c.Hosts {
		if h.Machine == first.Machine && !h.IsFork {
			port -= len(c.Logged(h.ID)) * max(c.Ports, 1)
		}
	}
	return port
}

// LeftAddress gives the first address for clients that the plan gave a machine, if the host is its first and has lost all its nodes.
func (c *Cluster) LeftAddress(host int) (addr string, isLeft bool) {
	h := c.Hosts[host]
	if h.IsFork || len(c.NodesOn(host)) > 0 || len(c.Logged(host)) == 0 || c.HostsOf(h.Machine)[0] != host {
		return "", false
	}
	return joinAddr(c.machineOf(h).Address, c.firstPort(h)), true
}

// Fork is the cluster in which the nodes of some hosts that have a Goal are on new hosts there.
// All their heirs are then at a stage.
func (c *Cluster) Fork(parents []int, stage placement.Stage) (*Cluster, error) {
	return c.Revised(func(r *Roster) {
		for _, parent := range parents {
			for _, heir := range c.Heirs(parent) {
				r.Hosts[heir].Stage = stage
			}
		}
		for id := range r.Nodes {
			first := r.Nodes[id]
			if first.Goal == "" || !slices.Contains(parents, first.Host) {
				continue
			}
			nodes := slices.DeleteFunc(c.NodesOn(first.Host), func(n Node) bool { return n.Goal != first.Goal })
			// No port is used again, so a client that comes late finds nobody, and not another group's node.
			goal, port := c.machineOf(c.Hosts[c.HostsOf(first.Goal)[0]]), 0
			for _, h := range r.Hosts {
				if c.machineOf(h).Address == goal.Address {
					port = max(port, c.lastPort(h)+1)
				}
			}
			c.addHost(r, goal, port, Host{IsFork: true, Parent: first.Host, Stage: stage}, nodes)
		}
	})
}

func (c *Cluster) lastPort(h Host) int {
	_, admin, _ := SplitAddr(h.Admin)
	_, client, _ := SplitAddr(h.Client) // 0 if it has none
	return max(admin, client+max(c.Ports, 1)-1)
}

// addHost completes a host's row, and adds it with some nodes to a roster. They get the first free run of ports from one on.
func (c *Cluster) addHost(r *Roster, m Machine, port int, h Host, nodes []Node) {
	each := max(c.Ports, 1)
	port = r.freePorts(m.Address, port, (len(nodes)+1)*each+2, each)
	take := func(count int) string {
		port += count
		return joinAddr(m.Address, port-count)
	}
	h.ID, h.Generation = len(r.Hosts), 1
	h.Machine, h.Zone, h.Announce, h.Data = m.Name, m.Zone, m.Announce, fmt.Sprintf("host-%d", h.ID)
	for _, n := range nodes {
		n.Host, n.Client, n.Goal = h.ID, take(each), ""
		r.Nodes[n.ID] = n
	}
	h.Peer, h.Admin = take(1), take(1)
	if len(nodes) > 1 && c.Hosts[h.Parent].Client != "" {
		h.Client = take(each)
	}
	r.Hosts = append(r.Hosts, h)
}

// freePorts finds so many ports in a row at an address, which machines may share. A node has each of them.
func (r *Roster) freePorts(address string, from, count, each int) int {
	used := map[int]bool{}
	note := func(addr string, ports int) {
		if at, first, _ := SplitAddr(addr); at == address {
			for k := range ports {
				used[first+k] = true
			}
		}
	}
	for _, h := range r.Hosts {
		note(h.Peer, 1)
		note(h.Admin, 1)
		note(h.Client, each)
	}
	for _, n := range r.Nodes {
		note(n.Client, each)
	}
	for port := from; port < from+count; port++ {
		if used[port] {
			from = port + 1
		}
	}
	return from
}

// Settle is the cluster in which all moves that have begun are over. It closes the hosts that have no node, but for each
// machine's first, by which a folder that has missed all moves still finds the cluster. Some machines are to keep none.
func (c *Cluster) Settle(forgotten ...string) (*Cluster, error) {
	return c.Revised(func(r *Roster) {
		for _, name := range c.Machines() {
			for i, id := range c.HostsOf(name) {
				r.Hosts[id].Stage = placement.Open
				if len(c.NodesOn(id)) == 0 && (i > 0 || slices.Contains(forgotten, name)) {
					r.Hosts[id].Stage = placement.Closed
				}
			}
		}
	})
}

// BeforeFork is the cluster as if a host still held the nodes of its Heirs.
func (c *Cluster) BeforeFork(host int) (*Cluster, error) {
	before := *c
	before.Nodes = slices.Clone(c.Nodes)
	for _, heir := range c.Heirs(host) {
		for _, n := range c.NodesOn(heir) {
			before.Nodes[n.ID].Host = host
		}
	}
	return &before, before.Reindex()
}

// KnowsMoves reports whether a node program can read a cluster file after a join or a move. Release 0.4.0 cannot, and lacks the command.
func KnowsMoves(ctx context.Context, program string) bool {
	return Program(ctx, program, SettingsCommand).Run() == nil
}
