package serve

import (
	"slices"
	"time"

	"instep/internal/engine/clients/port"
	"instep/internal/engine/host"
	"instep/runtime/declare"
)

const (
	// A host that is told to stop waits for stopTimeout at most to be out of use. Nothing
	// hurries a restart, which waits for restartTimeout if there are nodes to hand over to.
	stopTimeout, restartTimeout = 3 * time.Second, 20 * time.Second
	// drainLinger is how long a host goes on redirecting clients after it was last in use.
	drainLinger = time.Second
	drainCheck  = drainLinger / 20
	// drainLapse is how long a host drains at a tool's order, which leaves the tool the time to fence it.
	drainLapse = 10 * time.Second
)

// drain is a host's wait to be out of use. It is in use while a node of it leads, and also while
// clients send it requests, wait for replies or take them: a node that has just lost the lead still has all three.
// Replies that are left after that are sent as its sockets close.
type drain struct {
	checkAt, stopAt, giveUpAt time.Duration
	requests                  int64 // as of the last check
	buffered                  int   // likewise
}

// startDrain asks each node to give up leading. A second call can only shorten the wait.
func (s *server) startDrain(timeout time.Duration) {
	now := s.config.Net.Now()
	if s.drain != nil {
		s.drain.giveUpAt = min(s.drain.giveUpAt, now+timeout)
		s.drain.stopAt = min(s.drain.stopAt, now+drainLinger)
		return
	}
	clients := s.clients()
	s.drain = &drain{giveUpAt: now, requests: clients.Requests}
	for _, o := range s.orders {
		if o.give(declare.Drain, 0) {
			s.drain.giveUpAt = now + timeout
		}
	}
	if clients.Connections > 0 && s.drain.giveUpAt > now {
		s.drain.stopAt = now + drainLinger
	}
	s.config.Net.Wake()
}

// drained reports whether the host has been out of use for long enough, or has waited long enough.
func (s *server) drained() bool {
	d, now := s.drain, s.config.Net.Now()
	if now < d.checkAt && now < d.stopAt {
		return false
	}
	clients := s.clients()
	leads := slices.ContainsFunc(s.host.Nodes(), func(n host.NodeReport) bool { return n.Status.Role == port.Leader })
	if now < d.giveUpAt && (leads || clients.Owed > 0 || clients.Requests != d.requests || clients.Buffered != d.buffered) {
		d.stopAt = max(d.stopAt, now+drainLinger)
	}
	d.checkAt = now + drainCheck
	d.requests = clients.Requests
	d.buffered = clients.Buffered
	if now < d.stopAt {
		return false
	}
	if clients.Owed > 0 {
		s.config.Log.Warn("stopping with requests unanswered", "requests", clients.Owed, "leads", leads)
		return true
	}
	// Stopping begins with a flush. A request that came meanwhile would be cut off unread.
	for _, g := range s.gateways {
		g.Shutdown()
	}
	s.config.Net.Flush()
	return true
}

// clients adds up the open connections, and their requests, of the host's ports for commands.
func (s *server) clients() (all port.Stats) {
	for _, r := range s.routers {
		stats := r.Stats()
		all.Connections += stats.Connections
		all.Owed += stats.Owed
		all.Requests += stats.Requests - stats.Departed // a client that has left cannot be cut off
		all.Buffered = stats.Buffered                   // the ports share it
	}
	return all
}
