package deploy

import (
	"errors"
	"fmt"
	"slices"

	"instep/internal/engine/process/placement"
)

// Roster is the part of a cluster file that changes while the cluster runs.
type Roster struct {
	ID       string
	Revision int
	Hosts    []Host
	Nodes    []Node
	Shares   []placement.Share `json:",omitempty"`
	// Credentials are the passwords and certificates, encrypted with the cluster's secret.
	Credentials []byte
	// Basis, in a tool's change, has the Digest of each roster that the change builds on. A host with another refuses it.
	Basis []string `json:",omitempty"`
}

// Roster is the cluster's hosts, nodes and credentials.
func (c *Cluster) Roster() Roster {
	return Roster{ID: c.ID, Revision: c.Revision, Hosts: c.Hosts, Nodes: c.Nodes, Shares: c.ShareRows, Credentials: c.seal(c.credentials())}
}

// With is the cluster under another roster, or c itself if that is not newer.
func (c *Cluster) With(r Roster) (*Cluster, error) {
	switch {
	case r.ID != c.ID:
		return nil, fmt.Errorf("the roster is of cluster %s, not %s", r.ID, c.ID)
	case r.Revision == c.Revision && !slices.Equal(r.Hosts, c.Hosts):
		return nil, fmt.Errorf("two different cluster files have revision %d", r.Revision)
	case r.Revision <= c.Revision:
		return c, nil
	case len(r.Basis) > 0 && !slices.ContainsFunc(r.Basis, c.hasDigest):
		return nil, ErrOvertaken
	}
	if err := c.requireProgress(r); err != nil {
		return nil, err
	}
	next := *c
	next.Revision = r.Revision
	next.Hosts = r.Hosts
	next.Nodes = r.Nodes
	next.ShareRows = r.Shares
	if err := next.takeCredentials(r.Credentials); err != nil {
		return nil, err
	}
	return &next, next.validate()
}

// requireProgress refuses a roster that would let a host run nodes again from which it has been fenced.
func (c *Cluster) requireProgress(r Roster) error {
	if len(r.Hosts) < len(c.Hosts) || len(r.Nodes) != len(c.Nodes) {
		return errors.New("the roster lacks some of the cluster's hosts or nodes")
	}
	for id, old := range c.Hosts {
		h := r.Hosts[id]
		if h.Stage.IsBefore(old.Stage) || !isSameHost(h, old) {
			return fmt.Errorf("the roster would undo the move to host %d", id)
		}
		if old.Stage = h.Stage; h.Generation < old.Generation || h.Generation == old.Generation && h != old {
			return fmt.Errorf("the roster would undo the replacement of host %d", id)
		}
	}
	for id, old := range c.Nodes {
		if now := r.Nodes[id].Host; now != old.Host && now < len(c.Hosts) {
			return fmt.Errorf("the roster would give node %d to host %d, which has not got its data", id, now)
		}
	}
	return nil
}

// isSameHost compares what never changes in a host's row.
func isSameHost(a, b Host) bool {
	return a.Machine == b.Machine && a.IsFork == b.IsFork && a.Parent == b.Parent
}

// Revised is the cluster under its next roster, which change makes of a copy of the present one.
func (c *Cluster) Revised(change func(*Roster)) (*Cluster, error) {
	r := Roster{ID: c.ID, Revision: c.Revision + 1, Hosts: slices.Clone(c.Hosts), Nodes: slices.Clone(c.Nodes), Shares: c.ShareRows}
	change(&r)
	return c.With(r)
}

// atAddress gives the same port on another machine. An empty address stays so.
func atAddress(addr, address string) string {
	if addr == "" {
		return ""
	}
	_, port, _ := SplitAddr(addr) // the cluster file has been checked
	return joinAddr(address, port)
}

// Replace is the cluster with a machine at a new address, and its hosts in a
// new generation. If the machine is there already, it is c itself.
func (c *Cluster) Replace(machine, address string) (*Cluster, error) {
	hosts := c.HostsOf(machine)
	if machine == "" || len(hosts) == 0 {
		return nil, fmt.Errorf("the cluster has no machine %q", machine)
	}
	if err := (Machine{Name: machine, Address: address}).validateAddress(); err != nil {
		return nil, err
	}
	if peer := c.Hosts[hosts[0]].Peer; atAddress(peer, address) == peer {
		return c, nil
	}
	return c.Revised(func(r *Roster) {
		for id := range r.Hosts { // the closed ones too, since the old machine may not have heard of that
			if h := &r.Hosts[id]; h.Machine == machine {
				h.Peer, h.Admin, h.Client = atAddress(h.Peer, address), atAddress(h.Admin, address), atAddress(h.Client, address)
				h.Generation++
			}
		}
		for _, n := range c.NodesOf(machine) {
			r.Nodes[n.ID].Client = atAddress(n.Client, address)
		}
	})
}
