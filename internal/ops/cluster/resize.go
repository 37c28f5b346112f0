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
	"instep/internal/engine/process/placement"
	"instep/internal/front/diag"
)

// Resized is the result of Resize.
type Resized struct {
	Result string `json:"result"`
	Moved  int    `json:"moved"` // nodes
	// Forgotten lists the removed machines that did not answer, and are no longer part of the cluster.
	Forgotten []string `json:"forgotten,omitempty"`
	// Spares lists the named machines that hold no node.
	Spares []string `json:"spares,omitempty"`
	// Warning says what has become of the secret that the forgotten machines have.
	Warning string `json:"warning,omitempty"`
}

func (r *Resized) String() string {
	text := fmt.Sprintf("Moved %s.", diag.Count(r.Moved, "node"))
	if len(r.Spares) > 0 {
		text += fmt.Sprintf("\nSpare now: %s. To take a spare out of the cluster, stop it, and then name it in --remove.", strings.Join(r.Spares, ", "))
	}
	if len(r.Forgotten) > 0 {
		text += fmt.Sprintf("\nNo longer in the cluster: %s. Their disks still have its password and certificates.", strings.Join(r.Forgotten, ", "))
	}
	return strings.TrimSpace(text + "\n" + r.Warning)
}

// ResizeOptions says which machines are to get a share of the nodes, and which are to have none.
type ResizeOptions struct {
	Added, Removed []string
	Timeout        time.Duration // of each round
	Progress       func(string, ...any)
}

// resize is one run of Resize.
type resize struct {
	*Folder
	ResizeOptions
	dead lostHosts // of the machines to remove that were silent from the start
}

// Resize moves nodes, one of a group at a time, and returns when all have arrived. The plan is in the roster, and the hosts
// finish a move that has begun. So a run that was interrupted does no harm, and any later one takes up what is left.
// The nodes of a removed machine that is dead start on empty disks, and the cluster then forgets that machine and renews its secret.
func (f *Folder) Resize(ctx context.Context, o ResizeOptions) (*Resized, error) {
	unlock, err := f.lock()
	if err != nil {
		return nil, err
	}
	defer unlock()
	result, err := f.resizeLocked(ctx, o)
	if err == nil && len(o.Removed)+len(result.Forgotten) > 0 && f.findDepartedSecret(ctx) {
		result.Warning, err = f.endDeparted(ctx, f.HostIDs(), nil)
	}
	return result, err
}

func (f *Folder) resizeLocked(ctx context.Context, o ResizeOptions) (_ *Resized, err error) {
	r := &resize{Folder: f, ResizeOptions: o}
	if err := r.plan(ctx); err != nil {
		return nil, err
	}
	r.describe()
	before := r.Table
	result := &Resized{Result: "ok"}
	dead := r.machinesOf(slices.Sorted(maps.Keys(r.dead)))
	r.spread(ctx)
	// No dead spare is forgotten while another command has moves under way.
	for isDue := true; isDue; isDue = err == nil && len(dead) > 0 && r.IsResizing() {
		for r.IsResizing() {
			if err := r.round(ctx); err != nil {
				return nil, err
			}
		}
		err = r.reassignChecks(ctx, settlement{forgotten: dead})
	}
	if i := slices.IndexFunc(r.Removed, func(name string) bool { return len(r.NodesOf(name)) > 0 }); i >= 0 && err == nil {
		return nil, &Unfinished{fmt.Sprintf("The resize is not finished: another command has changed its plan, and %s still holds %s.\nRun the same command again.",
			r.Removed[i], diag.Count(len(r.NodesOf(r.Removed[i])), "node"))}
	}
	result.Forgotten = slices.DeleteFunc(before.Machines(), func(name string) bool { return !r.WasRemoved(name) })
	for id, n := range before.Nodes {
		if n.Host != r.Nodes[id].Host || before.Hosts[n.Host].IsPending() {
			result.Moved++
		}
	}
	result.Spares = slices.DeleteFunc(slices.Concat(r.Added, r.Removed), func(name string) bool { return len(r.HostsOf(name)) == 0 || len(r.NodesOf(name)) > 0 })
	return result, err
}

// plan gives the nodes their goals.
func (r *resize) plan(ctx context.Context) error {
	r.passOverHung(ctx)
	mobility, err := r.askMobility(ctx, admin.OnlyDead)
	if err != nil {
		return err
	} else if mobility.IsUpgrading && len(r.Removed) == 0 {
		return errUpgrading
	} else if _, err := r.catchUp(ctx, r.HostIDs(), nil); err != nil {
		return err
	} else if err := r.settleOrphans(ctx); err != nil {
		return err
	}
	r.Removed = slices.DeleteFunc(slices.Clone(r.Removed), r.WasRemoved) // an earlier run has forgotten it
	planned, err := r.Cluster.Resize(r.Added, r.Removed)
	if err != nil {
		return err
	} else if err := r.findDead(ctx, planned, mobility.Rebuilds); err != nil {
		return err
	}
	return r.revise(ctx, func(c *deploy.Cluster) (*deploy.Cluster, error) {
		planned, err := c.Resize(r.Added, r.Removed)
		if err != nil {
			return nil, err
		} else if mobility.IsUpgrading && slices.ContainsFunc(planned.Nodes, func(n deploy.Node) bool { return n.Goal != "" && !r.dead[n.Host] }) {
			return nil, errUpgrading
		}
		return planned, certifyGoals(planned)
	})
}

// errUpgrading refuses all moves but those off dead machines, for which the upgrade may be waiting.
var errUpgrading = fmt.Errorf("nothing was changed: %w", admin.ErrUpgrading)

// settleOrphans notes that those moves are over whose new hosts run their nodes, and whose old ones are silent.
func (r *resize) settleOrphans(ctx context.Context) error {
	if len(r.Pending()) == 0 {
		return nil
	}
	s := r.Status(ctx)
	arrived := slices.DeleteFunc(r.Pending(), func(h int) bool {
		return r.Hosts[h].Stage != placement.Arriving || s.reports[h] == nil || !s.silent[r.Hosts[h].Parent]
	})
	if len(arrived) == 0 {
		return nil
	}
	return r.revise(ctx, func(c *deploy.Cluster) (*deploy.Cluster, error) {
		return c.Revised(func(next *deploy.Roster) {
			for _, host := range arrived {
				if c.Hosts[host].IsPending() {
					next.Hosts[host].Stage = placement.Open
				}
			}
		})
	})
}

// findDead refuses a plan that needs a host which does not answer, unless its machine is removed and its nodes can do without their data.
func (r *resize) findDead(ctx context.Context, planned *deploy.Cluster, rebuilds bool) error {
	var needed []int
	for _, name := range r.Removed {
		needed = append(needed, r.HostsOf(name)...)
	}
	for _, host := range r.Pending() {
		if needed = append(needed, host); r.Hosts[host].Stage == placement.Arriving {
			needed = append(needed, r.Hosts[host].Parent)
		}
	}
	for _, n := range planned.Nodes {
		if n.Goal != "" {
			needed = append(needed, n.Host, r.HostsOf(n.Goal)[0])
		}
	}
	slices.Sort(needed)
	r.spread(ctx) // or a fork that an earlier run has added may not have been started
	lost, s, err := r.findLost(ctx, slices.Compact(needed), min(lostAfter, r.Timeout))
	if err != nil {
		return err
	}
	var rebuilt []int // groups
	for _, host := range slices.Sorted(maps.Keys(lost)) {
		name := r.Hosts[host].Machine
		groups := r.GroupsOn(append(r.Heirs(host), host)...)
		hint := ""
		switch short := slices.IndexFunc(groups, func(g int) bool { return !hasSureMajority(s.Group(g)) }); {
		case slices.ContainsFunc(r.HostsOf(name), func(h int) bool { return !s.silent[h] }):
			hint = "its machine does, so see its messages there"
		case len(groups) > 0 && !rebuilds:
			hint = "start it, since this design cannot do without its data"
		case short >= 0:
			hint = fmt.Sprintf("start it, since group %d has no majority without it; if it is gone for good, use \"instep replace\"", groups[short])
		case !slices.Contains(r.Removed, name):
			hint = "start it, or name it in --remove if it is gone for good"
		default:
			rebuilt = append(rebuilt, groups...)
			continue
		}
		return &Unfinished{fmt.Sprintf("No node was moved, since host %d on %s does not answer.\n    hint: %s", host, name, hint)}
	}
	r.dead = lost
	return r.awaitCopies(ctx, rebuilt, progressByGroup(s))
}

// awaitCopies refuses to go on unless a majority of each of some groups soon has the progress that the group had reached.
func (r *resize) awaitCopies(ctx context.Context, groups []int, reached map[int]int64) error {
	if len(groups) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, min(lostAfter, r.Timeout))
	defer cancel()
	_, err := r.await(ctx, func(s *Status) (bool, error) { return s.requireCopies(groups, reached) == nil, nil })
	if late, isLate := errors.AsType[*NotReady](err); isLate {
		return &Unfinished{fmt.Sprintf("No node was moved, since a dead machine may have one of the last copies: %v.\n"+
			"    hint: run this again when \"instep status\" shows that the group has caught up, or start %s; if neither can be, use \"instep replace\"",
			late.Last.requireCopies(groups, reached), strings.Join(r.machinesOf(slices.Sorted(maps.Keys(r.dead))), ", "))}
	}
	return err
}

// requireCopies refuses the first of some groups in which no majority is well and has caught up.
func (s *Status) requireCopies(groups []int, reached map[int]int64) error {
	for _, g := range groups {
		if group := s.Group(g); !hasSureMajority(group) {
			return fmt.Errorf("group %d has no majority", g)
		} else if err := requireCaughtUp(group, reached, len(group)/2+1); err != nil {
			return err
		}
	}
	return nil
}

func hasSureMajority(group []Node) bool { return 2*countWell(group) > len(group) }

// certifyGoals makes the certificate for clients valid on the machines that nodes are to go to.
func certifyGoals(c *deploy.Cluster) error {
	for _, n := range c.Nodes {
		if n.Goal == "" || !c.TLS.Clients {
			continue
		}
		h := c.Hosts[c.HostsOf(n.Goal)[0]]
		addr := h.Announced(h.Peer)
		if c.TLS.ShowsFor(c.AnnouncedAddr(n, 0)) && !c.TLS.ShowsFor(addr) {
			return fmt.Errorf("nothing was changed: clients would refuse your certificate on %s\n"+
				"    hint: first give one for the old and the new machines, with \"instep rotate certificate --cert\"", n.Goal)
		} else if c.TLS.Cert == "" && !(deploy.TLS{Cert: c.TLS.Member.Cert}).ShowsFor(addr) {
			c.Rotation++
			return recertify(c)
		}
	}
	return nil
}

// describe prints the moves that are left.
func (r *resize) describe() {
	routes := map[[2]string]int{}
	for _, n := range r.Nodes {
		if h := r.Hosts[n.Host]; n.Goal != "" {
			routes[[2]string{h.Machine, n.Goal}]++
		} else if h.IsPending() {
			routes[[2]string{r.Hosts[h.Parent].Machine, h.Machine}]++
		}
	}
	for _, route := range slices.SortedFunc(maps.Keys(routes), func(a, b [2]string) int { return slices.Compare(a[:], b[:]) }) {
		r.Progress("plan: %s from %s to %s", diag.Count(routes[route], "node"), route[0], route[1])
	}
}

// round takes the resize one step on.
func (r *resize) round(whole context.Context) (err error) {
	ctx, cancel := context.WithTimeout(whole, r.Timeout)
	defer cancel()
	sources := slices.DeleteFunc(r.HostIDs(), func(h int) bool {
		return !slices.ContainsFunc(r.NodesOn(h), func(n deploy.Node) bool { return n.Goal != "" })
	})
	dead := slices.DeleteFunc(r.HostIDs(), func(h int) bool { return !r.dead[h] || !slices.Contains(sources, h) && len(r.Heirs(h)) == 0 })
	switch {
	case len(dead) > 0:
		r.Progress("rebuilding the nodes of %s from their groups", strings.Join(r.machinesOf(dead), ", "))
		err = r.revise(ctx, func(c *deploy.Cluster) (*deploy.Cluster, error) { return c.Fork(dead, placement.Rebuilding) })
	case len(r.Pending()) > 0:
		pending := r.Pending()
		if err = r.awaitMoves(ctx, pending); err == nil {
			err = r.settle(whole, pending)
		}
	default:
		slices.Reverse(sources) // as for a restart
		rounds := r.rounds(sources)
		r.Progress("moving nodes off %s; %s to go after that", strings.Join(r.machinesOf(rounds[0]), ", "), diag.Count(len(rounds)-1, "round"))
		err = r.beginMoves(ctx, rounds[0])
	}
	if late, isLate := errors.AsType[*NotReady](err); isLate {
		return unfinishedResize(late.Last)
	} else if errors.Is(err, errOvertaken) {
		return nil
	}
	r.spread(whole)
	return err
}

var errOvertaken = errors.New("another command has changed the placement")

// awaitInRound is await, but ends with errOvertaken once the folder has taken a later placement.
// The nodes that it waits for may then be elsewhere.
func (r *resize) awaitInRound(ctx context.Context, done func(*Status) (bool, error)) (*Status, error) {
	known := *r.Cluster
	return r.await(ctx, func(s *Status) (bool, error) {
		if ok, err := done(s); ok || err != nil {
			return ok, err
		} else if err := r.TryFollowMoves(ctx); err != nil || !known.LacksMovesOf(r.Roster()) {
			return false, err
		}
		return false, errOvertaken
	})
}

func unfinishedResize(s *Status) error {
	text := "The resize is not finished: " + s.summary() + "."
	if i := slices.IndexFunc(s.Nodes, func(n Node) bool { return n.Problem != "" }); i >= 0 {
		text += fmt.Sprintf("\nNode %d on %s: %s", i, s.Nodes[i].Machine, s.Nodes[i].Problem)
	}
	return &Unfinished{text + "\nRun the same command again."}
}

// beginMoves has some hosts, which share no group, give up the nodes that have goals.
func (r *resize) beginMoves(ctx context.Context, sources []int) error {
	before, err := r.awaitInRound(ctx, func(s *Status) (bool, error) {
		return r.areWhole(s, sources, nil) && !slices.ContainsFunc(sources, func(h int) bool { return s.reports[h] == nil }), nil
	})
	if err != nil {
		return err
	} else if err := r.checkRestart(ctx, sources); err != nil {
		return err
	}
	r.relieve(ctx, sources)
	err = r.revise(ctx, func(c *deploy.Cluster) (*deploy.Cluster, error) {
		if len(c.Pending()) > 0 { // another command has begun a round
			return c, nil
		}
		return c.Fork(sources, placement.Arriving)
	})
	if err != nil {
		return err
	}
	// They hear of it first, since they can redirect their last clients only while their peers still talk to them.
	unheard := r.tell(ctx, sources, r.Cluster)
	_, err = r.await(ctx, func(s *Status) (bool, error) {
		return !slices.ContainsFunc(sources, func(h int) bool {
			return unheard[h] == nil && s.reports[h] != nil && s.reports[h].Draining && s.reports[h].Started.Equal(before.reports[h].Started)
		}), nil
	})
	return err
}

// awaitMoves waits for the moves to some hosts.
func (r *resize) awaitMoves(ctx context.Context, pending []int) error {
	var hosts []int
	for _, host := range pending {
		hosts = append(hosts, host, r.Hosts[host].Parent)
	}
	hosts = slices.DeleteFunc(hosts, func(h int) bool { return len(r.NodesOn(h)) == 0 })
	back, err := r.awaitInRound(ctx, func(s *Status) (bool, error) {
		return !slices.ContainsFunc(hosts, func(h int) bool { return s.reports[h] == nil || len(s.reports[h].Connected) < len(r.Peers(h)) }), nil
	})
	if err != nil {
		return err
	}
	_, err = r.awaitInRound(ctx, func(s *Status) (bool, error) { return r.haveCaughtUp(s, back, hosts, nil), nil })
	return err
}

// settle notes that the moves to some hosts are over. Only those say which machines have been given up,
// so the same change forgets the ones that are still silent.
func (r *resize) settle(ctx context.Context, pending []int) error {
	var hosts []int
	for _, name := range r.GivenUp() {
		hosts = append(hosts, r.HostsOf(name)...)
	}
	if len(hosts) > 0 {
		lost, _, err := r.findLost(ctx, hosts, min(lostAfter, r.Timeout))
		if err != nil {
			return err
		}
		isBack := func(name string) bool {
			return slices.ContainsFunc(r.HostsOf(name), func(h int) bool { return !lost[h] })
		}
		if gone := slices.DeleteFunc(r.GivenUp(), isBack); len(gone) > 0 {
			return r.reassignChecks(ctx, settlement{pending, gone})
		}
	}
	return r.revise(ctx, func(c *deploy.Cluster) (*deploy.Cluster, error) {
		if !slices.Equal(c.Pending(), pending) { // another command has gone on
			return c, nil
		}
		return c.Settle()
	})
}
