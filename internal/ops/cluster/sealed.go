package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"instep/internal/engine/process/admin"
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
		n.up, n.Unsure, after.reports[n.Host] = true, true, new(admin.Report)
	}
	return &after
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
