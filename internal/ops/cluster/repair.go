package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/placement"
)

// machinesPerRepair is how many machines a cluster needs for each that is silent, if several are. More look like a partition.
const machinesPerRepair = 10

// Repair is the Resize that a machine, the actor, begins by itself when others have been silent for repair_after.
// It removes one of them, and then ends the secret. With none, it takes the next step of one that any machine has left unfinished.
// See journal/repair.md.
func (f *Folder) Repair(ctx context.Context, actor string, silent []string, o ResizeOptions) (result *Resized, err error) {
	result = &Resized{Result: "ok"}
	switch {
	case len(silent) > 0:
		if result, err = f.removeSilent(ctx, actor, silent, o); err != nil {
			return nil, err
		}
	case len(f.VotedOut()) > 0:
		return result, f.withdrawOwnVote(ctx)
	case len(f.GivenUp()) > 0:
		return result, f.finishRepair(ctx, actor, o)
	}
	if f.OwesRenewal() || len(silent) > 0 && f.AcceptsDeparted() {
		if err := f.renewSecret(ctx, f.HostIDs(), nil); err != nil {
			return nil, fmt.Errorf("the secret on the removed machine's disk still works: %w", err)
		}
		result.Warning = "The cluster has a new secret."
	}
	return result, nil
}

func (f *Folder) removeSilent(ctx context.Context, actor string, silent []string, o ResizeOptions) (*Resized, error) {
	// Most supervisors that ask are not the one to act, and learn that from their own cells.
	silent = slices.DeleteFunc(slices.Sorted(slices.Values(silent)), func(name string) bool { return f.repairerOf(ctx, name) != actor })
	if len(silent) == 0 {
		return nil, errors.New("another machine is to repair them")
	}
	delay := f.RepairDelay()
	reached := progressByGroup(f.Status(ctx)) // before the wait, since under load every follower is a little behind
	_, s, err := f.findLost(ctx, f.HostIDs(), min(lostAfter, delay))
	if err != nil {
		return nil, err
	} else if _, _, err := planRepair(f.Cluster, s, reached, silent); err != nil { // without the lock, which an operator may need
		return nil, err
	}
	unlock, err := f.lock()
	if err != nil {
		return nil, err
	}
	defer unlock()
	if mobility, err := f.requireMobile(ctx); err != nil {
		return nil, err
	} else if !mobility.Rebuilds {
		return nil, errors.New("this design cannot do without a node's data")
	}
	// The rules are judged on the very roster that the change replaces, so a rival's repair is never overlooked.
	err = f.revise(ctx, func(c *deploy.Cluster) (*deploy.Cluster, error) {
		name, planned, err := planRepair(c, f.Status(ctx), reached, silent)
		if err != nil {
			return nil, err
		} else if now := c.Current().RepairDelay(); now > delay || now == 0 && delay > 0 {
			return nil, fmt.Errorf("repair_after has been set to %v meanwhile", now)
		} else if err := certifyGoals(planned); err != nil {
			return nil, err
		}
		o.Removed = []string{name}
		return planned.Fork(c.HostsOf(name), placement.Rebuilding)
	})
	if err != nil {
		return nil, err
	}
	f.spread(ctx)
	if len(f.Pending()) > 0 { // a resize would soon give up on a new host that has yet to start
		if err := (&resize{Folder: f, ResizeOptions: o}).round(ctx); err != nil {
			return nil, err
		}
	}
	return f.resizeLocked(ctx, o)
}

// finishRepair settles the moves that have begun, if they are over. It begins no other.
func (f *Folder) finishRepair(ctx context.Context, actor string, o ResizeOptions) error {
	// It waits for nothing under the lock, which an operator may need to make the groups whole.
	if f.firstRunning(ctx, f.ofActiveMachines(f.HostIDs())) != actor {
		return errors.New("another machine is to finish the repair")
	} else if !f.areWhole(f.Status(ctx), f.Pending(), nil) {
		return errors.New("a group that is being rebuilt lacks a node")
	}
	unlock, err := f.lock()
	if err != nil {
		return err
	}
	defer unlock()
	if len(f.GivenUp()) == 0 {
		return nil
	}
	r := &resize{Folder: f, ResizeOptions: o}
	if err := r.round(ctx); err != nil {
		return err
	}
	return r.reassignChecks(ctx, settlement{})
}

// repairerOf gives the first machine that shares a group with another, and runs its nodes.
func (f *Folder) repairerOf(ctx context.Context, name string) string {
	var peers []int
	for _, host := range f.HostsOf(name) {
		peers = append(peers, f.Peers(host)...)
	}
	slices.Sort(peers)
	return f.firstRunning(ctx, slices.Compact(peers))
}

// firstRunning gives the machine of the first of some hosts that runs steps.
func (f *Folder) firstRunning(ctx context.Context, hosts []int) string {
	for _, host := range hosts {
		if report, err := f.admin.Status(ctx, host); err == nil && report.State == "" {
			return f.Hosts[host].Machine
		}
	}
	return ""
}

// planRepair gives the first of some silent machines that may be removed unasked, and the cluster in which its nodes have goals.
func planRepair(c *deploy.Cluster, s *Status, reached map[int]int64, silent []string) (name string, planned *deploy.Cluster, err error) {
	active := slices.DeleteFunc(slices.Clone(s.Machines), func(m MachineState) bool { return m.Nodes == 0 })
	dead := slices.DeleteFunc(slices.Clone(active), func(m MachineState) bool { return m.State != MachineDead })
	if len(dead) > max(1, len(active)/machinesPerRepair) {
		return "", nil, fmt.Errorf("%d of %d machines are silent, which may be a partition", len(dead), len(active))
	} else if slices.ContainsFunc(c.Nodes, func(n deploy.Node) bool { return n.Goal != "" || c.Hosts[n.Host].Stage == placement.Arriving }) {
		return "", nil, errors.New("a resize is not finished")
	}
	for _, name := range silent {
		if !slices.ContainsFunc(dead, func(m MachineState) bool { return m.Name == name }) {
			err = fmt.Errorf("%s answers, or has no node", name)
		} else if s.isReachedByPeers(name) {
			err = fmt.Errorf("%s does not answer here, but half of its peers or more still reach it", name)
		} else if planned, err = planRemoval(c, s, reached, name); err == nil {
			return name, planned, nil
		}
	}
	return "", nil, err
}

// isReachedByPeers reports whether a machine does not hang, and at least half of the peers that answer have links to it.
func (s *Status) isReachedByPeers(name string) bool {
	linked, all := 0, 0
	for _, host := range s.table.HostsOf(name) {
		for _, peer := range s.table.Peers(host) {
			if report := s.reports[peer]; report != nil {
				if all++; slices.Contains(report.Connected, host) && !slices.Contains(s.hung, host) {
					linked++
				}
			}
		}
	}
	return linked > 0 && 2*linked >= all
}

// planRemoval refuses unless each group of a machine serves and lacks no other node, and its nodes can go to machines that are well.
func planRemoval(c *deploy.Cluster, s *Status, reached map[int]int64, name string) (*deploy.Cluster, error) {
	design := ""
	for _, own := range c.NodesOf(name) {
		group := s.Group(own.Group)
		if slices.Contains(s.Down, own.Group) || !hasSureMajority(group) || countWell(group) < len(group)-1 {
			return nil, fmt.Errorf("group %d does not serve, or lacks another node", own.Group)
		} else if err := requireCaughtUp(group, reached, len(group)-1); err != nil {
			return nil, err
		}
		design = group[slices.IndexFunc(group, Node.Well)].Design
	}
	isWell := func(machine string) bool {
		return !slices.ContainsFunc(c.HostsOf(machine), func(h int) bool { return s.reports[h] == nil || s.reports[h].Design != design })
	}
	var added []string
	zone := c.Hosts[c.HostsOf(name)[0]].Zone
	if i := slices.IndexFunc(s.Machines, func(m MachineState) bool { return m.State == MachineSpare && m.Zone == zone && isWell(m.Name) }); i >= 0 {
		added = []string{s.Machines[i].Name}
	}
	planned, err := c.Resize(added, []string{name})
	if err != nil {
		return nil, err
	}
	for _, n := range planned.Nodes {
		if n.Goal != "" && c.Hosts[n.Host].Machine != name {
			return nil, fmt.Errorf("node %d would have to move too", n.ID)
		} else if n.Goal != "" && !isWell(n.Goal) {
			return nil, fmt.Errorf("node %d would go to %s, which is not well", n.ID, n.Goal)
		}
	}
	return planned, nil
}
