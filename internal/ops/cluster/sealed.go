package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/freshness"
	"instep/internal/engine/process/freshness/evidence"
)

// This file is what Trust does about hosts that wait to spend their seals. They must give those up, which cannot be undone.

// sealedBeside lists the nodes of such hosts in the groups of some nodes.
func (s *Status) sealedBeside(nodes []int) (sealed []int) {
	isNamed := func(n Node) bool { return slices.Contains(nodes, n.ID) }
	for _, n := range s.Nodes {
		if n.Role == string(admin.Sealed) && slices.ContainsFunc(s.Group(n.Group), isNamed) {
			sealed = append(sealed, n.ID)
		}
	}
	return sealed
}

// unsealed is the status as it would be once some sealed nodes had booted, but for what they hold.
func (s *Status) unsealed(sealed []int) *Status {
	after := *s
	after.Nodes, after.reports = slices.Clone(s.Nodes), slices.Clone(s.reports)
	for _, id := range sealed {
		n := &after.Nodes[id]
		n.up, n.Unsure, after.reports[n.Host] = true, true, &admin.Report{Unlinked: string(admin.Sealed)}
	}
	return &after
}

// requireReferees refuses a group with a host whose start too few peers could hear of, in any of its groups. It would open no links,
// since old copies of its disk and of one peer's could otherwise serve with the absent hosts, and undo what is confirmed from now on.
func (f *Folder) requireReferees(s *Status, group []Node) error {
	oldDisks := f.OldDisksOf(f.OldDisks)
	for _, n := range group {
		if report := s.reports[n.Host]; report == nil || report.Unlinked == "" || !freshness.UsesSeals(f.Cluster) {
			continue
		}
		for _, g := range f.GroupsOn(n.Host) {
			peers := slices.DeleteFunc(slices.Clone(s.Group(g)), func(o Node) bool { return o.Host == n.Host || !o.answers() })
			if lacking := evidence.ToLink(f.Replicas-1, int(oldDisks)) - len(peers); lacking > 0 {
				return refuseTrust("too few hosts of group %d could hear that host %d has started, so old copies of their disks could undo later writes\n"+
					"    hint: start %d more, on an empty disk or a replacement if need be%s", g, n.Host, lacking, f.fewerOldDisks(len(peers)))
			}
		}
	}
	return nil
}

// answers reports whether a node's host runs, and can be a referee.
func (n Node) answers() bool { return n.Up() || n.Role == string(admin.Sealed) }

// fewerOldDisks offers the highest setting with which a host links that has only some referees, if there is one.
func (f *Folder) fewerOldDisks(referees int) string {
	for count := int(f.MostOldDisks()) - 1; count > 0; count-- {
		if evidence.ToLink(f.Replicas-1, count) <= referees {
			return fmt.Sprintf("; or promise that no more than %d of a group's disks will ever be old at once, with \"instep set old_disks=%[1]d\"", count)
		}
	}
	return ""
}

// forgoSeals has the hosts of some sealed nodes boot. Their nodes are then unsure.
func (f *Folder) forgoSeals(ctx context.Context, sealed []int) (*Status, error) {
	for _, id := range sealed {
		if err := f.admin.Post(ctx, f.Nodes[id].Host, admin.ForgoPath, []byte("true"), new(bytes.Buffer)); err != nil {
			return nil, fmt.Errorf("%w: node %d: %w", ErrUnconfirmed, id, err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, trustTimeout)
	defer cancel()
	return f.await(ctx, func(s *Status) (bool, error) {
		return !slices.ContainsFunc(sealed, func(id int) bool { return !s.Nodes[id].Up() }), nil
	})
}

// trustRefusal is the reason for which Trust gives no order.
type trustRefusal string

func (r trustRefusal) Error() string { return "nothing was changed: " + string(r) }

func refuseTrust(format string, args ...any) error { return trustRefusal(fmt.Sprintf(format, args...)) }

// afterForgoing is an error for which the sealed nodes had to boot first.
func afterForgoing(err error) error {
	if reason, isRefusal := errors.AsType[trustRefusal](err); isRefusal {
		err = errors.New(string(reason))
	}
	return fmt.Errorf("%w: the sealed hosts have given up their seals, and no node was trusted: %w", ErrUnconfirmed, err)
}
