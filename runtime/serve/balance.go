package serve

import (
	"os"
	"strconv"

	"instep/runtime/balance"
	"instep/runtime/declare"
	"instep/runtime/port"
)

// newBalancer is nil unless the host has several groups, and their design takes the order to move.
func (s *server) newBalancer() *balance.Balancer {
	if s.gossip == nil || len(s.orders) < 2 || os.Getenv("INSTEP_BALANCE") == "off" {
		return nil
	}
	for _, o := range s.orders {
		if _, takes := o.book.Request(declare.Move, 0); !takes {
			return nil
		}
	}
	return balance.New(s.config.Cluster, s.config.Host, s.gossip)
}

// rebalance passes the balancer's advice on to the nodes, as orders.
func (s *server) rebalance() {
	now := s.config.Net.Now()
	if s.balancer == nil || !s.balancer.Due(now) || s.drain != nil {
		return
	}
	var nodes []balance.Node
	for status, requests := range s.host.Loads() {
		nodes = append(nodes, balance.Node{Leads: status.Role == port.Leader, Requests: requests})
	}
	for _, move := range s.balancer.Plan(now, balance.CPU(), nodes) {
		n := s.config.Cluster.NodesOn(s.config.Host)[move.Slot]
		id, _ := strconv.ParseInt(s.config.Design.Schema.Nodes[move.To].Name, 10, 64) // the build has checked it
		if s.orders[n.ID].give(declare.Move, id) {
			s.config.Log.Debug("moving a leader off this host", "group", n.Group, "to", id)
			s.config.Net.Wake()
		}
	}
}
