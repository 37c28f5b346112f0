package cluster

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"instep/internal/engine/process/admin"
	"instep/runtime/declare"
)

// trustTimeout is how long the groups that have a sure majority again may take to serve.
const trustTimeout = time.Minute

// Trust tells unsure nodes of groups that do not serve that their disks are good enough, and waits for the groups
// that can then serve. It orders a bare majority of a group into a new era, where no other node counts until it has caught up.
// An election then needs the vote of each, so the leader has all that any of them holds. Package seatmodel has the model.
func (f *Folder) Trust(ctx context.Context, nodes []int) error {
	unlock, err := f.lock()
	if err != nil {
		return err
	}
	defer unlock()
	runs, err := readByGroup[lastRun](f, lastRunFile)
	if err != nil {
		return err
	}
	if err := f.requireReclaimed(ctx, nodes); err != nil {
		return err
	}
	s := f.Status(ctx)
	sealed := s.sealedBeside(nodes)
	if len(sealed) > 0 {
		if _, err := f.planTrust(s.unsealed(sealed), nodes, runs); err != nil {
			return err
		} else if s, err = f.forgoSeals(ctx, sealed); err != nil {
			return err
		}
	}
	trusted, err := f.planTrust(s, nodes, runs)
	groups := slices.Sorted(maps.Keys(trusted))
	var eras map[int]era
	if err == nil {
		var chosen []int
		for _, n := range slices.Concat(slices.Collect(maps.Values(trusted))...) {
			chosen = append(chosen, n.ID)
		}
		eras, err = f.beginEras(s.Nodes, groups, chosen...)
	}
	if err != nil && len(sealed) > 0 {
		return afterForgoing(err)
	} else if err != nil {
		return err
	}
	for _, g := range groups {
		// The sure nodes go first, so that a run which is cut short leaves few of them unsure.
		for _, n := range append(sureNodes(s.Group(g)), trusted[g]...) {
			if err := f.orderTrust(ctx, n.ID, eras[g]); err != nil {
				return err
			}
		}
		if err := f.finishEra(g); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, trustTimeout)
	defer cancel()
	_, err = f.await(ctx, func(s *Status) (bool, error) {
		return !slices.ContainsFunc(groups, func(g int) bool { return !compare(s.Group(g)) }), nil
	})
	return err
}

// planTrust gives, by group, the named nodes that are to get the order. It changes nothing.
func (f *Folder) planTrust(s *Status, nodes []int, runs map[int]lastRun) (map[int][]Node, error) {
	nodes = f.leftToTrust(s, nodes, runs)
	if err := s.requireUnsure(nodes); err != nil {
		return nil, err
	}
	trusted := map[int][]Node{}
	for g := range s.Groups {
		group := s.Group(g)
		if err := requireOnceSure(group, nodes, runs[group[0].Group]); err != nil {
			return nil, err
		}
		chosen, err := chooseTrusted(group, nodes, f.statusNames())
		if err != nil {
			return nil, err
		}
		if len(chosen) > 0 {
			if err := s.requireAbsent(group); err != nil {
				return nil, err
			} else if err := f.requireFullest(group, chosen); err != nil {
				return nil, err
			} else if err := requireCandidate(append(sureNodes(group), chosen...)); err != nil {
				return nil, err
			} else if err := requireSafeReturn(group); err != nil {
				return nil, err
			} else if err := f.requireReferees(s, group); err != nil {
				return nil, err
			}
			trusted[group[0].Group] = chosen
		}
	}
	return trusted, nil
}

func (n Node) isSure() bool { return n.Up() && !n.Unsure }

func sureNodes(group []Node) []Node {
	return slices.DeleteFunc(slices.Clone(group), func(n Node) bool { return !n.isSure() })
}

func (f *Folder) orderTrust(ctx context.Context, node int, e era) error {
	accepted, err := f.admin.Order(ctx, admin.Order{Node: node, Op: declare.Trust, N: e.term, Lineage: e.lineage})
	if err != nil {
		return fmt.Errorf("%w: node %d: %w\n    hint: run the command again from this folder, once this node and the named ones answer", ErrUnconfirmed, node, err)
	} else if !accepted {
		return fmt.Errorf("node %d refused the order", node)
	}
	return nil
}

// leftToTrust lets a run that was cut short be repeated. It gives the named nodes but for those that such a run has dealt with.
func (f *Folder) leftToTrust(s *Status, named []int, runs map[int]lastRun) []int {
	if !slices.ContainsFunc(s.Nodes, func(n Node) bool { return slices.Contains(named, n.ID) && runs[n.Group].Unfinished }) {
		return named
	}
	left := slices.Clone(named)
	for g := range s.Groups {
		group := s.Group(g)
		sure := sureNodes(group)
		goesOn := slices.ContainsFunc(group, func(n Node) bool { return n.Unsure && slices.Contains(named, n.ID) })
		for _, n := range sure {
			if (goesOn || len(sure) > f.Replicas/2) && n.term >= runTerms {
				left = slices.DeleteFunc(left, func(id int) bool { return id == n.ID })
			}
		}
	}
	return left
}

// requireOnceSure refuses to trust a group without a node that answers, and that a run which was cut short found sure.
// Such a node may have become unsure only by hearing of that run, and a spare named node would take its place.
func requireOnceSure(group []Node, named []int, known lastRun) error {
	isNamed := func(n Node) bool { return slices.Contains(named, n.ID) }
	if !slices.ContainsFunc(group, isNamed) {
		return nil
	}
	for _, n := range group {
		if n.Up() && n.Unsure && !isNamed(n) && slices.Contains(known.onceSure(group), n.ID) {
			return refuseTrust("node %d was sure in a run of trust that was cut short, and may hold writes that the named nodes lack\n"+
				"    hint: name node %[1]d too; to give up what only it holds, stop host %d instead", n.ID, n.Host)
		}
	}
	return nil
}

func (s *Status) requireUnsure(nodes []int) error {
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
	return nil
}

// requireAbsent refuses a group with a node that gives no report, though its host is there.
// That node may be sure, and in an earlier release's store it could then take a named node's place in the election.
func (s *Status) requireAbsent(group []Node) error {
	for _, n := range group {
		if s.reports[n.Host] != nil {
			continue
		}
		peer := slices.IndexFunc(s.reports, func(r *admin.Report) bool { return r != nil && slices.Contains(r.Connected, n.Host) })
		var sign string
		switch {
		case peer >= 0:
			sign = fmt.Sprintf("is connected to host %d", peer)
		case n.Pid != 0 || n.Role != RoleDown && n.Role != RoleUnreachable:
			sign = "has not stopped"
		default:
			continue
		}
		return refuseTrust("node %d is %s, but its host %s, so it could help to elect a leader that lacks the named nodes' writes\n"+
			"    hint: run the command again once host %d answers, or has been stopped", n.ID, n.Role, sign, n.Host)
	}
	return nil
}

// requireCandidate refuses a majority of which each node has dropped its data for a snapshot, as the library's negative progress says.
// None of them could lead, and their new era would shut out any absent node that still has the data.
func requireCandidate(majority []Node) error {
	if !keepsLineage(majority) || slices.ContainsFunc(majority, func(n Node) bool { return n.progress >= 0 }) {
		return nil
	}
	last := majority[len(majority)-1]
	return refuseTrust("each of these nodes of group %d has dropped its data for a snapshot that did not end, so none could lead\n"+
		"    hint: start and name a node that has data; to open the group empty, start host %d with its data folder moved aside, and run this again", last.Group, last.Host)
}

// requireSafeReturn refuses a group with an absent node, unless the design has a lineage, by which it knows that node when it comes back.
func requireSafeReturn(group []Node) error {
	absent := slices.IndexFunc(group, func(n Node) bool { return !n.Up() })
	if absent < 0 || keepsLineage(group) {
		return nil
	}
	return refuseTrust("node %d is absent, and in this version of the design it could come back and overwrite the named nodes' writes\n"+
		"    hint: start it, on an empty disk if need be; if its machine is gone, replace that and start the new one", group[absent].ID)
}

// chooseTrusted gives those of a group's named nodes that are to get the order, the fullest first.
// With the sure ones they must be a bare majority. It leaves out only nodes that hold nothing, which catch up like any other.
func chooseTrusted(group []Node, named []int, names declare.Status) (chosen []Node, err error) {
	room := len(group)/2 + 1
	for _, n := range group {
		if slices.Contains(named, n.ID) {
			chosen = append(chosen, n)
		} else if n.Up() && !n.Unsure {
			room--
		}
	}
	if len(chosen) == 0 {
		return nil, nil
	} else if room <= 0 {
		return nil, fmt.Errorf("a majority of group %d is sure already, so node %d will catch up by itself", group[0].Group, chosen[0].ID)
	}
	slices.SortStableFunc(chosen, func(a, b Node) int { return cmp.Or(cmp.Compare(b.progress, a.progress), cmp.Compare(b.term, a.term)) })
	// A node that has never been in a term has never had a leader to give it anything.
	isEmpty := func(n Node) bool { return n.Vars[names.Term] != nil && n.term == 0 && n.progress == 0 }
	for len(chosen) > room && isEmpty(chosen[len(chosen)-1]) {
		chosen = chosen[:len(chosen)-1]
	}
	if len(chosen) == room {
		return chosen, nil
	} else if len(chosen) < room {
		// Each run begins an era, and a node that is two behind is left out of its group.
		return nil, refuseTrust("group %d would still lack a majority; start %d of its unsure nodes, and name them in one command", group[0].Group, room)
	}
	var described []string
	for _, n := range chosen {
		holds := fmt.Sprintf("has applied %d and is in term %d", n.progress, n.term)
		if n.Role == string(admin.Sealed) {
			holds = "stopped cleanly"
		}
		described = append(described, fmt.Sprint("node ", n.ID, " ", holds))
	}
	return nil, refuseTrust("name at most %d of the nodes of group %d, or some could elect a leader without the others, and overwrite what those hold\n"+
		"    hint: %s", room, group[0].Group, strings.Join(described, "; "))
}
