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
