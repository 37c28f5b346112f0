package placement

import "slices"

// Nodes move by a fork: a new host, on another machine, goes on from a copy of their host's log. So a host never gains
// a node, no host's id is used twice, and the id of a node's host only rises. See journal/moves.md.

// Stage is how far a host has come. It never goes back.
type Stage string

// The stages.
const (
	Arriving   Stage = "arriving"   // a fork that may have yet to take its nodes' data from its parent
	Rebuilding Stage = "rebuilding" // one that may have yet to start them on an empty disk, since its parent is dead
	Open       Stage = ""
	Closed     Stage = "closed" // it has no node, and never runs again
)

var stages = []Stage{Arriving, Rebuilding, Open, Closed}

// IsBefore reports whether a stage comes before another.
func (s Stage) IsBefore(other Stage) bool {
	return slices.Index(stages, s) < slices.Index(stages, other)
}

// IsPending reports whether a host's move is not known to be over.
func (h Host) IsPending() bool { return h.Stage.IsBefore(Open) }

// HostIDs lists the hosts that are not closed.
func (t *Table) HostIDs() []int { return t.hostsWhere(func(h Host) bool { return h.Stage != Closed }) }

// Pending lists the hosts whose moves are not known to be over.
func (t *Table) Pending() []int { return t.hostsWhere(Host.IsPending) }

// Heirs lists the hosts that are Arriving from a host.
func (t *Table) Heirs(host int) []int {
	return t.hostsWhere(func(h Host) bool { return h.Stage == Arriving && h.Parent == host })
}

// Holders lists the hosts that may have a node's latest data, or still run it: its own, and each that a move which is
// not known to be over has taken it from.
func (t *Table) Holders(n Node) []int {
	hosts := []int{n.Host}
	for h := t.Hosts[n.Host]; h.IsPending(); h = t.Hosts[h.Parent] {
		hosts = append(hosts, h.Parent)
	}
	return hosts
}

func (t *Table) hostsWhere(holds func(Host) bool) (ids []int) {
	for _, h := range t.Hosts {
		if holds(h) {
			ids = append(ids, h.ID)
		}
	}
	return ids
}

// Origin is the host in whose name a host's log is written: itself, or the first of its ancestors.
func (t *Table) Origin(host int) int { return t.index.origins[host] }

// Logged is the nodes of a host's log, by slot. They are those with which its Origin began, so some may be elsewhere.
func (t *Table) Logged(host int) (nodes []Node) {
	for _, id := range t.index.logged[t.Origin(host)] {
		nodes = append(nodes, t.Nodes[id])
	}
	return nodes
}

// Vacant lists the slots of a host's log whose nodes are elsewhere.
func (t *Table) Vacant(host int) (slots []int) {
	for slot, n := range t.Logged(host) {
		if n.Host != host {
			slots = append(slots, slot)
		}
	}
	return slots
}

// NodesOf is the nodes that a machine holds.
func (t *Table) NodesOf(machine string) (nodes []Node) {
	for _, host := range t.index.hostsOf[machine] {
		nodes = append(nodes, t.NodesOn(host)...)
	}
	return nodes
}

// IsResizing reports whether any node has yet to get where it is to be.
func (t *Table) IsResizing() bool {
	return len(t.Pending()) > 0 || slices.ContainsFunc(t.Nodes, func(n Node) bool { return n.Goal != "" })
}

// GivenUp lists the machines that have no node left, and whose data a Rebuilding host does without.
func (t *Table) GivenUp() (machines []string) {
	for _, host := range t.hostsWhere(func(h Host) bool { return h.Stage == Rebuilding }) {
		if name := t.Hosts[t.Hosts[host].Parent].Machine; len(t.HostsOf(name)) > 0 && len(t.NodesOf(name)) == 0 && !slices.Contains(machines, name) {
			machines = append(machines, name)
		}
	}
	return machines
}
