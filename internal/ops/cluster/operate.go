package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/runtime/declare"
)

// Restart restarts every host, or those of some machines, without a stop in
// service. Hosts that share no group go together. Each round starts only when
// the groups that it touches are whole, and may take up to timeout.
func (f *Folder) Restart(ctx context.Context, machines []string, timeout time.Duration, progress func(string, ...any)) (int, error) {
	var hosts []int
	for _, name := range machines {
		if len(f.HostsOf(name)) == 0 {
			return 0, fmt.Errorf("the cluster has no machine %q", name)
		}
	}
	for _, h := range f.Hosts {
		if len(machines) == 0 || slices.Contains(machines, h.Machine) {
			hosts = append(hosts, h.ID)
		}
	}
	if err := f.checkRestart(ctx, hosts); err != nil {
		return 0, err
	}
	rounds := f.rounds(f.Status(ctx).failedFirst(hosts))
	for i, round := range rounds {
		progress("round %d of %d: %d of %d hosts", i+1, len(rounds), len(round), len(hosts))
		if err := f.restartTogether(ctx, round, timeout); err != nil {
			return 0, err
		}
	}
	return len(hosts), nil
}

// checkRestart refuses a restart after which some host could not start. Each machine has a cluster file of its own.
func (f *Folder) checkRestart(ctx context.Context, hosts []int) error {
	return firstError(admin.Each(hosts, func(host int) error {
		// A host that gives no answer is waited for later, and checks again when its turn comes.
		if report, err := f.admin.Check(ctx, host); err == nil && report.Obstacle != "" {
			return fmt.Errorf("nothing was restarted, since host %d could not start again: %s", host, report.Obstacle)
		}
		return nil
	}))
}

// rounds divides hosts into sets that share no group.
func (f *Folder) rounds(hosts []int) (rounds [][]int) {
	for len(hosts) > 0 {
		var round, later []int
		taken := map[int]bool{}
		for _, host := range hosts {
			groups := f.groupsOn(host)
			if slices.ContainsFunc(groups, func(g int) bool { return taken[g] }) {
				later = append(later, host)
				continue
			}
			for _, g := range groups {
				taken[g] = true
			}
			round = append(round, host)
		}
		rounds = append(rounds, round)
		hosts = later
	}
	return rounds
}

func (f *Folder) groupsOn(hosts ...int) (groups []int) {
	for _, n := range f.Nodes {
		if slices.Contains(hosts, n.Host) {
			groups = append(groups, n.Group)
		}
	}
	return groups
}

func (f *Folder) restartTogether(ctx context.Context, hosts []int, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	groups := f.groupsOn(hosts...)
	whole := func(s *Status) (bool, error) {
		return !slices.ContainsFunc(s.Nodes, func(n Node) bool { return !n.Well() && !n.failed && slices.Contains(groups, n.Group) }), nil
	}
	before, err := f.await(ctx, whole)
	if err != nil {
		return err
	}
	if err := firstError(admin.Each(hosts, func(host int) error { return f.admin.Restart(ctx, host) })); err != nil {
		return err
	}
	back, err := f.await(ctx, func(s *Status) (bool, error) {
		return !slices.ContainsFunc(hosts, func(h int) bool { return s.reports[h] == nil || s.reports[h].Started.Equal(before.reports[h].Started) }), nil
	})
	if err != nil {
		return err
	}
	// A node has caught up once it is where its group was when it came back.
	_, err = f.await(ctx, func(s *Status) (bool, error) {
		for _, n := range back.Nodes {
			if slices.Contains(hosts, n.Host) && s.Nodes[n.ID].progress < n.progress+n.Lag {
				return false, nil
			}
		}
		return whole(s)
	})
	return err
}

func firstError(failed map[int]error) error {
	if len(failed) == 0 {
		return nil
	}
	return failed[slices.Min(slices.Collect(maps.Keys(failed)))]
}

// Replacement is the result of Replace.
type Replacement struct {
	// Fenced says that the old machines can be part of no majority, so the new ones may start.
	Fenced   bool     `json:"fenced"`
	Revision int      `json:"revision"`
	Machines []string `json:"machines"`
	Unheard  []string `json:"unheard"` // other machines, that have not confirmed
	Warning  string   `json:"warning,omitempty"`
	dir      string
}

func (r *Replacement) String() string {
	if !r.Fenced {
		return fmt.Sprintf("Do not start the new machines yet: the old ones could still form a majority with %s, which did not confirm.\n"+
			"Run this command again when those are reachable, or name them in it to replace them too.", strings.Join(r.Unheard, ", "))
	}
	text := "The old machines are fenced. Copy cluster.toml, bin and design from " + r.dir + " to each new one, and run there:"
	for _, name := range r.Machines {
		text += "\n  bin/node run --dir . --machine " + name
	}
	return strings.TrimSpace(text + "\n" + r.Warning)
}

// Replace gives machines new addresses, by name, and tells all hosts to refuse the old ones.
func (f *Folder) Replace(ctx context.Context, addresses map[string]string) (*Replacement, error) {
	r := &Replacement{Machines: slices.Sorted(maps.Keys(addresses)), Unheard: []string{}, dir: f.Dir}
	staying := slices.DeleteFunc(f.allHosts(), func(h int) bool { return addresses[f.Hosts[h].Machine] != "" })
	// This folder may be behind the cluster, and a replacement must build on all earlier ones.
	f.tell(ctx, staying)
	f, err := Open(f.Dir)
	if err != nil {
		return nil, err
	}
	next := f.Cluster
	for _, name := range r.Machines {
		next, err = next.Replace(name, addresses[name])
		if err != nil {
			return nil, err
		}
	}
	if next != f.Cluster && next.TLS.Member != (deploy.Pair{}) {
		// A missing key must not keep a dead machine in its groups. Peers do not check addresses.
		if err := recertify(next); errors.Is(err, errNoKey) {
			r.Warning = fmt.Sprintf("Clients that use TLS will refuse the new addresses until you run \"instep rotate certificate\", since %v", err)
		} else if err != nil {
			return nil, err
		}
		next.Rotation++
	}
	f.relieve(ctx, slices.DeleteFunc(f.allHosts(), func(h int) bool { return next.Hosts[h].Generation == f.Hosts[h].Generation }))
	f.Machine, err = f.Adopt(next.Roster())
	if err != nil {
		return nil, err
	}
	unheard := f.tell(ctx, staying)
	r.Fenced = true
	r.Revision = f.Revision
	for group := range f.Groups {
		// A seat may side with an old machine if it has not confirmed, or has an old machine of its own.
		doubtful := 0
		silent := false
		for _, n := range f.Group(group) {
			if h := f.Hosts[n.Host]; unheard[h.ID] != nil || h.Generation > 1 {
				doubtful++
				silent = silent || unheard[h.ID] != nil
			}
		}
		touched := slices.ContainsFunc(f.Group(group), func(n deploy.Node) bool { return !slices.Contains(staying, n.Host) })
		r.Fenced = r.Fenced && (!touched || !silent || doubtful <= f.Replicas/2)
	}
	for _, host := range slices.Sorted(maps.Keys(unheard)) {
		r.Unheard = slices.Compact(append(r.Unheard, f.Hosts[host].Machine))
	}
	return r, nil
}

// reliefTimeout is how long a host that is about to be fenced has to hand over what it leads.
const reliefTimeout = 5 * time.Second

// relieve has those of some hosts that still answer hand over their groups, so that fencing them cuts off no
// request. It is a courtesy: they are fenced all the same if they cannot, or if their design takes no such order.
func (f *Folder) relieve(ctx context.Context, hosts []int) {
	ctx, cancel := context.WithTimeout(ctx, reliefTimeout)
	defer cancel()
	names := f.statusNames()
	busy := func(r admin.NodeReport) bool {
		var n Node
		n.take(r, names)
		return n.Role == RoleLeader || n.leaderless
	}
	admin.Each(hosts, func(host int) error {
		report, err := f.admin.Status(ctx, host)
		if err != nil {
			return err
		}
		for _, n := range report.Nodes {
			if accepted, err := f.admin.Order(ctx, admin.Order{Node: n.ID, Op: declare.Drain}); !accepted {
				return err
			}
		}
		for {
			report, err = f.admin.Status(ctx, host)
			if err != nil || !slices.ContainsFunc(report.Nodes, busy) {
				return err
			}
			_ = machine.Sleep(ctx, 20*time.Millisecond) // if ctx has ended, so will the next call
		}
	})
}

// tell offers the folder's roster to hosts, saves any newer one, and gives the hosts that do not hold it now.
func (f *Folder) tell(ctx context.Context, hosts []int) map[int]error {
	return admin.Each(hosts, func(host int) error {
		held, err := f.admin.Exchange(ctx, host, f.Roster())
		if err == nil && held.Revision > f.Revision {
			_, err = f.Adopt(held)
		}
		return err
	})
}

// Trust tells unsure nodes of groups that do not serve that their disks are good enough.
func (f *Folder) Trust(ctx context.Context, nodes []int) error {
	s := f.Status(ctx)
	for _, id := range nodes {
		if id < 0 || id >= len(s.Nodes) {
			return fmt.Errorf("the cluster has no node %d", id)
		}
		switch n := s.Nodes[id]; {
		case !n.Up():
			return fmt.Errorf("node %d is %s", id, n.Role)
		case slices.ContainsFunc(s.Nodes, func(o Node) bool { return o.Group == n.Group && o.Serving }):
			return fmt.Errorf("group %d serves, so node %d will catch up by itself", n.Group, id)
		case !n.Unsure:
			return fmt.Errorf("node %d is not unsure", id)
		}
	}
	for _, id := range nodes {
		if accepted, err := f.admin.Order(ctx, admin.Order{Node: id, Op: declare.Trust}); err != nil {
			return err
		} else if !accepted {
			return fmt.Errorf("node %d refused the order", id)
		}
	}
	return nil
}
