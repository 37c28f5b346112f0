package cluster

import (
	"context"
	"fmt"
	"slices"

	"instep/internal/engine/process/admin"
	"instep/runtime/declare"
)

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
