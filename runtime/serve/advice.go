package serve

import (
	"os"
	"slices"
	"strconv"

	"instep/internal/engine/clients/advisor"
	"instep/internal/engine/clients/balance"
	"instep/internal/engine/clients/port"
	"instep/internal/engine/process/deploy"
	"instep/runtime/declare"
)

// startAdvice gives the host an advisor if its design has declared commands and takes the order to move.
// A host of several groups also gets a balancer.
func (s *server) startAdvice() {
	s.own = s.config.Cluster.NodesOn(s.config.Host)
	if s.gossip == nil || len(s.orders) < len(s.own) {
		return
	}
	for _, o := range s.orders {
		if _, takes := o.book.Request(declare.Move, 0); !takes {
			return
		}
	}
	s.advisor = advisor.New(s.config.Cluster, s.config.Host, s.host, s.leaders, s.config.Log)
	if len(s.own) > 1 && os.Getenv("INSTEP_BALANCE") != "off" {
		s.balancer = balance.New(s.config.Cluster, s.config.Host, s.gossip)
	}
}

// advise passes on what the advisor and the balancer say to the nodes, as orders.
func (s *server) advise() {
	if s.advisor == nil {
		return
	}
	now := s.config.Net.Now()
	s.advisor.Leaving = s.drain != nil
	for _, order := range s.advisor.Plan(now) {
		s.give(order)
	}
	if s.balancer == nil || !s.balancer.Due(now) || s.drain != nil {
		return
	}
	var nodes []balance.Node
	for status, requests := range s.host.Loads() {
		nodes = append(nodes, balance.Node{Leads: status.Role == port.Leader, Requests: requests, Unfit: s.advisor.Unfit(len(nodes))})
	}
	for _, move := range s.balancer.Plan(now, balance.CPU(), nodes) {
		s.config.Log.Debug("moving a leader off this busy host", "group", s.own[move.Slot].Group)
		s.advisor.Placed(now, move.Slot, move.To)
		s.give(advisor.Order{Slot: move.Slot, Name: declare.Move, Index: move.To})
	}
}

func (s *server) give(order advisor.Order) {
	id, _ := strconv.ParseInt(s.config.Design.Schema.Nodes[order.Index].Name, 10, 64) // the build has checked it
	if s.orders[s.own[order.Slot].ID].give(order.Name, id) {
		s.config.Net.Wake()
	}
}

// keepPlacement tells the advisor of a tool's order to move, which it would otherwise undo.
func (s *server) keepPlacement(nodeID int, to int64) {
	slot := slices.IndexFunc(s.own, func(n deploy.Node) bool { return n.ID == nodeID })
	for index, n := range s.config.Design.Schema.Nodes {
		if s.advisor != nil && slot >= 0 && n.Name == strconv.FormatInt(to, 10) {
			s.advisor.Placed(s.config.Net.Now(), slot, index)
		}
	}
}
