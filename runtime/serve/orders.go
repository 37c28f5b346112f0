package serve

import (
	"context"
	"fmt"

	"instep/internal/engine/process/admin"
	"instep/runtime/declare"
	"instep/runtime/node"
	"instep/runtime/schema"
)

// operator is the front end of a node's port for orders.
type operator struct {
	*caller
	book *declare.OrderBook
	// oldDisks is the count that the node was last given, or -1.
	oldDisks int64
}

func newOperator(d *node.Design, resource schema.Resource) (*operator, error) {
	book, err := declare.NewOrderBook(d.Schema, resource, d.Declared.Ports[resource.Name].Orders)
	return &operator{newCaller(resource), book, -1}, err
}

// give queues an order, if the design takes it. Nobody waits for the reply.
func (o *operator) give(order string, id int64) (queued bool) {
	body, takes := o.book.Request(order, id)
	if !takes {
		return false
	}
	return o.queue(newCall(), body) == nil
}

// tellOldDisks tells the nodes of a change in how many they must allow for. A design that takes no such order is only more careful.
func (s *server) tellOldDisks() {
	if s.machine.OldDisks == "" {
		return
	}
	for id, o := range s.orders {
		count := s.comparison.oldDisks(s.machine.Nodes[id], s.machine.OldDisks)
		if count != o.oldDisks && !o.give(declare.OldDisks, count) {
			s.config.Log.Warn("old_disks has no effect, since the design declares no such order", "node", id)
		}
		o.oldDisks = count
	}
}

// oldDisks is the most old disks that any of the host's nodes must allow for, by the latest setting.
func (s *server) oldDisks() (most int64) {
	latest := s.machine.Current().OldDisks
	for _, n := range s.machine.NodesOn(s.config.Host) {
		most = max(most, s.comparison.oldDisks(n, latest))
	}
	return most
}

// order serves the tools' orders.
func (s *server) order(ctx context.Context, order admin.Order) (accepted bool, err error) {
	var o *operator
	find := func() {
		o = s.orders[order.Node]
		if order.Op == declare.Move {
			s.keepPlacement(order.Node, order.N)
		}
	}
	if err := s.do(ctx, find); err != nil {
		return false, err
	} else if o == nil {
		return false, fmt.Errorf("node %d is not here, or its design has no port for orders", order.Node)
	}
	body, takes := o.book.Request(order.Op, order.N, order.Lineage...)
	if !takes {
		return false, fmt.Errorf("the design declares no order %q", order.Op)
	}
	if order.Op == declare.Drain {
		// Only a restart ends a node's drain, and the tool may die at any moment. So the host sees to that, or refuses.
		if _, err := s.restartAfter(ctx, drainLapse); err != nil {
			return false, err
		}
	}
	s.config.Log.Info("order", "node", order.Node, "op", order.Op)
	reply, err := s.callThen(ctx, o.caller, body, func() {
		if order.Op == declare.Trust {
			s.host.Resume(order.Node)
		}
	})
	if err == nil && order.Op == declare.Trust {
		err = s.self().EndDistrust(order.Node)
	}
	return err == nil && o.book.Accepted(reply), err
}
