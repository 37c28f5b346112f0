package serve

import (
	"fmt"

	"instep/runtime/declare"
)

// A node that is its whole group has no peer to tell it that it has gone back, and would use the numbers of its lost messages
// and terms again. So after an accepted loss it takes no step until "instep trust" begins a new incarnation, if its design takes that order.

// goBack lets this start go on without data that may have been confirmed. It comes before the boot, which spends the evidence.
func (s *server) goBack() error {
	s.config.Needs.Waived = true
	if s.config.Cluster.Replicas > 1 {
		return nil
	}
	for _, n := range s.config.Cluster.NodesOn(s.config.Host) {
		if err := s.self().Distrust(n.ID); err != nil {
			return err
		}
	}
	return nil
}

// holdUntrusted follows the boot, before any step.
func (s *server) holdUntrusted() error {
	for _, n := range s.config.Cluster.NodesOn(s.config.Host) {
		if !s.self().IsDistrusted(n.ID) {
			continue
		} else if s.takesTrust(n.ID) {
			s.host.Suspend(n.ID)
		} else if err := s.self().EndDistrust(n.ID); err != nil {
			return err
		}
	}
	return nil
}

func (s *server) takesTrust(node int) (takes bool) {
	if o := s.orders[node]; o != nil {
		_, takes = o.book.Request(declare.Trust, 0)
	}
	return takes
}

// whyUntrusted is empty unless some node is suspended.
func (s *server) whyUntrusted() string {
	for _, n := range s.config.Cluster.NodesOn(s.config.Host) {
		if s.host.IsSuspended(n.ID) {
			return fmt.Sprintf("its host's disk has gone back, so node %d waits for \"instep trust\"", n.ID)
		}
	}
	return ""
}
