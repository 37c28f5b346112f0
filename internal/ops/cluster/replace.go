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
	// Outnumbered lists the groups of which the old machines are a majority by themselves.
	Outnumbered []int  `json:"outnumbered,omitempty"`
	Warning     string `json:"warning,omitempty"`
	// Unmoved lists those of Machines that an earlier run gave their addresses. Nothing at those addresses is fenced.
	Unmoved []string `json:"unmoved,omitempty"`
	awaited []string // those of Unheard that share a group with an old machine
	dir     string
}

func (r *Replacement) String() string {
	if len(r.awaited) > 0 {
		return fmt.Sprintf("Do not start the new machines yet: %s did not confirm, and could still count the old ones.\n"+
			"Run this command again with --resume when those are reachable, or name them in it to replace them too.", strings.Join(r.awaited, ", "))
	}
	text := "The old machines are fenced. Copy"
	if !r.Fenced {
		text = fmt.Sprintf("The old machines cannot be fenced: they are a majority of group %d, and would serve by themselves if they came back.\n"+
			"Make sure that they never run again. Only then, copy", r.Outnumbered[0])
	}
	text += " cluster.toml, bin and design from " + r.dir + " to each new one, and run there:"
	for _, name := range r.Machines {
		text += "\n  bin/node run --dir . --machine " + name
	}
	for _, name := range r.Unmoved {
		text += "\nAn earlier run gave " + name + " this address. No machine that has run there since is fenced."
	}
	return strings.TrimSpace(text + "\n" + r.Warning)
}

// Replace gives machines new addresses, by name, tells all hosts to refuse the old ones, and ends the secret that those know.
// It refuses a machine's present address, since a new machine there could not be told from the old one.
func (f *Folder) Replace(ctx context.Context, addresses map[string]string) (*Replacement, error) {
	return f.replace(ctx, addresses, false)
}

// ResumeReplacement is Replace, but takes a machine's present address for the one that an unfinished run gave it.
// What it then fences is the machine that this run replaced.
func (f *Folder) ResumeReplacement(ctx context.Context, addresses map[string]string) (*Replacement, error) {
	return f.replace(ctx, addresses, true)
}

func (f *Folder) replace(ctx context.Context, addresses map[string]string, isResumed bool) (*Replacement, error) {
	unlock, err := f.lock()
	if err != nil {
		return nil, err
	}
	defer unlock()
	r := &Replacement{Machines: slices.Sorted(maps.Keys(addresses)), dir: f.Dir}
	staying := slices.DeleteFunc(f.HostIDs(), func(h int) bool { return addresses[f.Hosts[h].Machine] != "" })
	if _, err := withAddresses(f.Cluster, addresses); err != nil {
		return nil, err
	}
	held, silent := f.survey(ctx, staying)
	if err := f.buildOnSurvey(held, silent, r.Machines); err != nil {
		return nil, err
	}
	planned, err := withAddresses(f.Cluster, addresses)
	if err != nil {
		return nil, err
	}
	if err := f.requireCurrentDesign(ctx, staying); err != nil {
		return nil, err
	}
	leaving := slices.DeleteFunc(f.HostIDs(), func(h int) bool { return planned.Hosts[h].Generation == f.Hosts[h].Generation })
	unmoved := slices.DeleteFunc(f.HostIDs(), func(h int) bool { return slices.Contains(staying, h) || slices.Contains(leaving, h) })
	r.Unmoved = f.machinesOf(unmoved)
	if err := f.refuseReplacedFolder(planned); err != nil {
		return nil, err
	} else if err := f.refuseReusedAddress(unmoved, isResumed); err != nil {
		return nil, err
	} else if err := f.refuseUncertified(planned); err != nil {
		return nil, err
	} else if err := f.refuseLiveMajority(ctx, leaving); err != nil {
		return nil, err
	}
	rotation := 0
	if f.TLS.Member != (deploy.Pair{}) {
		if rotation, err = f.claimRotation(ctx, slices.DeleteFunc(slices.Clone(staying), func(h int) bool { return silent[h] != nil })); err != nil {
			return nil, err
		}
	}
	f.relieve(ctx, leaving)
	// A machine that an earlier run has moved may have started since.
	present := slices.DeleteFunc(f.HostIDs(), func(h int) bool { return slices.Contains(leaving, h) })
	failed, err := f.publish(ctx, present, held, func(c *deploy.Cluster) error { return r.move(c, addresses, rotation) })
	if err != nil {
		return nil, err
	}
	r.judge(f, staying, failed)
	if len(r.awaited) > 0 {
		return r, nil
	}
	warning, err := f.endDeparted(ctx, present, r.Machines)
	if err != nil {
		return nil, err
	}
	r.Warning += warning
	return r, nil
}

// requireCurrentDesign refuses a folder that has missed an upgrade, since the new machines get their design from it.
func (f *Folder) requireCurrentDesign(ctx context.Context, hosts []int) error {
	own := f.versions().Installed()
	from, to := f.versions().UnderWay()
	return firstError(admin.Each(hosts, func(host int) error {
		if report, err := f.admin.Status(ctx, host); err == nil && own != "" && !slices.Contains([]string{own, from, to}, report.Design) {
			return fmt.Errorf("host %d runs another version of the design than %s has for the new machines; run this in the folder of machine %s",
				host, f.Dir, f.Hosts[host].Machine)
		}
		return nil
	}))
}

// withAddresses is a cluster with machines at new addresses, or c itself if all are there already.
func withAddresses(c *deploy.Cluster, addresses map[string]string) (_ *deploy.Cluster, err error) {
	for _, name := range slices.Sorted(maps.Keys(addresses)) {
		if c, err = c.Replace(name, addresses[name]); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// move puts the new addresses into a cluster file, and into its certificate.
func (r *Replacement) move(c *deploy.Cluster, addresses map[string]string, rotation int) error {
	next, err := withAddresses(c, addresses)
	if err != nil || next == c {
		return err
	}
	*c = *next
	if c.TLS.Member == (deploy.Pair{}) {
		return nil
	}
	c.Rotation = max(c.Rotation, rotation) + 1
	// A missing key must not keep a dead machine in its groups. Peers do not check addresses.
	if err = recertify(c); errors.Is(err, errNoKey) {
		r.Warning = fmt.Sprintf("Clients that use TLS will refuse the new addresses until you run \"instep rotate certificate\", since %v\n", err)
		return nil
	}
	return err
}

// judge says whether the old machines are fenced. In each of their groups, every host that stays must refuse them, since
// a leader that does not would count them, and they must be no majority by themselves. Package seatmodel has the model.
func (r *Replacement) judge(f *Folder, staying []int, failed map[int]error) {
	var awaited []int
	for group := range f.Groups {
		old := 0
		var silent []int
		for _, n := range f.Group(group) {
			holders := f.Holders(n)
			// A silent host from which the node is being moved may not have heard of that either.
			if slices.ContainsFunc(holders, func(h int) bool { return !slices.Contains(staying, h) || h != n.Host && failed[h] != nil }) {
				old++
			}
			if slices.Contains(staying, n.Host) && failed[n.Host] != nil {
				silent = append(silent, n.Host)
			}
		}
		if old > 0 {
			awaited = append(awaited, silent...)
		}
		if old > f.Replicas/2 {
			r.Outnumbered = append(r.Outnumbered, group)
		}
	}
	slices.Sort(awaited)
	r.awaited = f.machinesOf(awaited)
	r.Unheard = f.machinesOf(slices.DeleteFunc(slices.Clone(staying), func(h int) bool { return failed[h] == nil }))
	r.Fenced = len(r.awaited) == 0 && len(r.Outnumbered) == 0
	r.Revision = f.Revision
}

// refuseReusedAddress refuses hosts that are named with their present address, unless the run that gave it is resumed.
func (f *Folder) refuseReusedAddress(unmoved []int, isResumed bool) error {
	for _, host := range unmoved {
		h := f.Hosts[host]
		hint := "give the new machine another address; or, if the old one's disk is gone for good, just start the new one in its place"
		if h.Generation > 1 {
			if isResumed {
				continue
			}
			hint = "to finish the run that gave it that address, add --resume; otherwise " + hint
		}
		return fmt.Errorf("nothing was changed: machine %s has that address now, and a new one there could not be told from it\n    hint: %s", h.Machine, hint)
	}
	return nil
}

// refuseUncertified refuses to move a node from an address that the operator's own certificate has to one that it lacks.
func (f *Folder) refuseUncertified(planned *deploy.Cluster) error {
	for id, n := range planned.Nodes {
		if addr := planned.AnnouncedAddr(n, 0); f.TLS.ShowsFor(f.AnnouncedAddr(f.Nodes[id], 0)) && !f.TLS.ShowsFor(addr) {
			return fmt.Errorf("nothing was changed: clients would refuse your certificate at %s\n"+
				"    hint: first give one for the old and the new addresses, with \"instep rotate certificate --cert\"; a dead machine need not confirm that", addr)
		}
	}
	return nil
}

// refuseLiveMajority keeps a majority of a group from leaving at once while some of it runs, since it may hold writes that the rest lacks.
func (f *Folder) refuseLiveMajority(ctx context.Context, leaving []int) error {
	var doubtful []int
	for group := range f.Groups {
		var hosts []int
		nodes := 0
		for _, n := range f.Group(group) {
			if held := slices.DeleteFunc(f.Holders(n), func(h int) bool { return !slices.Contains(leaving, h) }); len(held) > 0 {
				hosts, nodes = append(hosts, held...), nodes+1
			}
		}
		if nodes > f.Replicas/2 {
			doubtful = append(doubtful, hosts...)
		}
	}
	slices.Sort(doubtful)
	doubtful = slices.Compact(doubtful)
	if len(doubtful) == 0 {
		return nil
	}
	lost, _, err := f.findLost(ctx, doubtful, lostAfter) // a host is silent while it restarts, as the source of each move does
	if err != nil {
		return err
	} else if running := slices.DeleteFunc(doubtful, func(h int) bool { return lost[h] }); len(running) > 0 {
		return fmt.Errorf("nothing was changed: these machines are a majority of a group, so they may hold writes that no other has, and not all have stopped (%s)\n"+
			"    hint: replace fewer at a time, the dead ones first, and let each new one catch up", strings.Join(f.machinesOf(running), ", "))
	}
	return nil
}

// relieve has those of some hosts that still answer hand over their groups, so that fencing them cuts off no
// request. It is a courtesy: they are fenced all the same if they cannot, or if their design takes no such order.
// A host that takes the order restarts some seconds later, so it leads again if it was never fenced.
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
