package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/handover"
	"instep/internal/engine/process/placement"
)

// While a node is being rebuilt, the machine that it was taken from may have its group's last copy.
// See journal/bugs/repair-strands-a-last-copy.md.

// Reclaim has a host that waits to be rebuilt start on the copy that its parent has kept, and waits for its nodes.
// To them that is an old disk, so they are unsure. It overwrites nothing, and the parent stays fenced.
func (f *Folder) Reclaim(ctx context.Context, host int, timeout time.Duration) error {
	unlock, err := f.lock()
	if err != nil {
		return err
	}
	defer unlock()
	if host < 0 || host >= len(f.Hosts) || f.Hosts[host].Stage != placement.Rebuilding || len(f.NodesOn(host)) == 0 {
		return fmt.Errorf("host %d is not being rebuilt", host)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	f.spread(ctx) // the parent sets the copy aside when it hears of the move
	if err := f.awaitKept(ctx, f.Hosts[host]); err != nil {
		return err
	}
	first := f.NodesOn(host)[0].ID
	s, err := f.await(ctx, func(s *Status) (bool, error) {
		switch n := s.Nodes[first]; {
		case n.Role == string(admin.Arriving):
			if refused, isRefusal := errors.AsType[*admin.Refusal](f.admin.Reclaim(ctx, host)); isRefusal {
				return false, refused
			}
			return false, nil
		case s.reports[host] != nil && !handover.HasReclaimed(context.WithoutCancel(ctx), f.admin, host):
			return false, s.refuseLateReclaim(n)
		}
		return s.reports[host] != nil, nil
	})
	if _, isLate := errors.AsType[*NotReady](err); isLate {
		n := s.Nodes[first]
		return &Unfinished{fmt.Sprintf("Host %d is still %s: %s\nRun the same command again.", host, n.Role, cmp.Or(n.Problem, "see machine "+n.Machine))}
	}
	return err
}

// refuseLateReclaim says what to do about a node whose host has started without the copy.
func (s *Status) refuseLateReclaim(n Node) error {
	if !slices.ContainsFunc(s.Nodes, func(o Node) bool { return o.Host == n.Host && slices.Contains(s.Down, o.Group) }) {
		return fmt.Errorf("nothing was changed: the groups of host %d serve, and would overwrite the copy\n"+
			"    hint: finish the repair with \"instep resize\"", n.Host)
	}
	return fmt.Errorf("nothing was changed: host %d has started without the copy, and may hold later writes than that\n"+
		"    hint: if \"instep status\" shows that its nodes hold none that you need, stop it, move %s to a safe place, start it, and run this again",
		n.Host, n.whereItsDataIs())
}

func (f *Folder) awaitKept(ctx context.Context, heir deploy.Host) (lack error) {
	ctx, cancel := context.WithTimeout(ctx, lostAfter)
	defer cancel()
	_, err := f.await(ctx, func(*Status) (bool, error) {
		_, err := handover.Kept(ctx, f.admin, heir)
		if lack == nil || ctx.Err() == nil {
			lack = err
		}
		return err == nil, nil
	})
	if _, isLate := errors.AsType[*NotReady](err); isLate {
		return &Unfinished{fmt.Sprintf("Nothing was changed, since %s gives no copy: %v\n    hint: start it on the disk that it had, and run this again",
			f.Hosts[heir.Parent].Machine, lack)}
	}
	return err
}

// isRebuilt reports whether a node is on a host that is being rebuilt.
func (f *Folder) isRebuilt(node int) bool {
	return f.Hosts[f.Nodes[node].Host].Stage == placement.Rebuilding
}

// lastCopy says where the earlier data of a node that is being rebuilt is, and how to use it.
func (f *Folder) lastCopy(host int, hasReclaimed bool) string {
	old := f.Hosts[f.Hosts[host].Parent].Machine
	if hasReclaimed {
		return fmt.Sprintf("host %d has the copy from %s, which may be the last; to use it, name that host's node in \"instep trust\"", host, old)
	}
	return fmt.Sprintf("the removed machine %s may have the last copy; to use it, start %[1]s and run \"instep reclaim --host %d\" before any \"instep trust\"", old, host)
}

// CopiesLeftOut has a line for each removed machine's copy that a Trust of some nodes would do without.
func (f *Folder) CopiesLeftOut(ctx context.Context, named []int) (lines []string) {
	for _, host := range f.Pending() {
		nodes := f.rebuiltBeside(host, named)
		hasReclaimed := len(nodes) > 0 && handover.HasReclaimed(ctx, f.admin, host)
		for _, n := range nodes {
			if !hasReclaimed || !slices.Contains(named, n.ID) {
				lines = append(lines, fmt.Sprintf("group %d: %s", n.Group, f.lastCopy(host, hasReclaimed)))
			}
		}
	}
	return lines
}

// rebuiltBeside gives those of a host's nodes that are being rebuilt, and share a group with a named one.
func (f *Folder) rebuiltBeside(host int, named []int) []deploy.Node {
	isNamed := func(n deploy.Node) bool { return slices.Contains(named, n.ID) }
	return slices.DeleteFunc(f.NodesOn(host), func(n deploy.Node) bool { return !f.isRebuilt(n.ID) || !slices.ContainsFunc(f.Group(n.Group), isNamed) })
}

// requireReclaimed refuses to trust some nodes while a removed machine offers a copy of their group's data that the new host has not started on.
// Nothing shows how far that copy goes, so no other node stands for it.
func (f *Folder) requireReclaimed(ctx context.Context, named []int) error {
	for _, host := range f.Pending() {
		if len(f.rebuiltBeside(host, named)) == 0 || handover.HasReclaimed(ctx, f.admin, host) {
			continue
		}
		f.spread(ctx) // the parent sets the copy aside when it hears of the move
		if f.awaitKept(ctx, f.Hosts[host]) == nil && !f.beganAsKept(ctx, host) {
			return refuseTrust("%s\n    hint: to give that copy up, stop machine %s", f.lastCopy(host, false), f.Hosts[f.Hosts[host].Parent].Machine)
		}
	}
	return ctx.Err()
}

// beganAsKept reports whether a host runs its nodes on a log that began as its parent's copy. They then show what that holds.
func (f *Folder) beganAsKept(ctx context.Context, host int) bool {
	ctx, cancel := context.WithTimeout(ctx, lostAfter)
	defer cancel()
	kept, err := handover.Kept(ctx, f.admin, f.Hosts[host])
	return err == nil && f.ask(ctx, host).report != nil && handover.BeganAs(ctx, f.admin, host, kept)
}

// requireFullest refuses to trust a group without its fullest node, if one of them may run on a reclaimed copy.
// That copy can be the last, or older than another node's disk.
func (f *Folder) requireFullest(group, chosen []Node) error {
	running := slices.DeleteFunc(slices.Clone(group), func(n Node) bool { return !n.Up() })
	if !slices.ContainsFunc(running, func(n Node) bool { return f.isRebuilt(n.ID) }) {
		return nil
	}
	fullest := slices.MaxFunc(running, func(a, b Node) int { return cmp.Compare(a.progress, b.progress) })
	if slices.ContainsFunc(append(sureNodes(group), chosen...), func(n Node) bool { return n.progress >= fullest.progress }) {
		return nil
	}
	return fmt.Errorf("nothing was changed: node %d has applied more than the named nodes of group %d\n"+
		"    hint: name node %[1]d; to give up what only it holds, stop host %[3]d instead", fullest.ID, fullest.Group, fullest.Host)
}

// noteLastCopies puts an Outage first for each host that is being rebuilt, with those of its groups that have no sure majority.
func (f *Folder) noteLastCopies(ctx context.Context, s *Status) {
	for _, host := range f.Pending() {
		var groups []int
		for _, n := range f.NodesOn(host) {
			if group := s.Group(n.Group); f.isRebuilt(n.ID) && slices.Contains(s.Down, n.Group) && len(sureNodes(group)) <= len(group)/2 {
				groups = append(groups, n.Group)
			}
		}
		if groups != nil {
			s.Outages = slices.Insert(s.Outages, 0, Outage{groups, f.lastCopy(host, !s.silent[host] && handover.HasReclaimed(ctx, f.admin, host))})
		}
	}
}
