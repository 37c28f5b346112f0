package host

import (
	"iter"
	"time"

	"instep/internal/engine/clients/port"
	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/internal/engine/network/link"
	"instep/internal/engine/process/deploy"
)

// Stats counts what a host has done since it started.
type Stats struct {
	Iterations, Steps, Requests int64
	// StepTime is the time spent on steps, aborted ones included.
	StepTime time.Duration
	// FlushTime has each flush. HoldTime has, for each, the time from its first durable write to its end.
	FlushTime, HoldTime port.Histogram
	// Held outputs and Inputs wait in the nodes now.
	Held, Inputs int
	// Overflowed messages were dropped because a node had too many waiting.
	Overflowed int64
	// Pace is the least time between iterations that the throttle now calls for.
	Pace  time.Duration
	Log   wal.Stats
	Links link.Stats
}

// Met gives the generation of each host that has been connected to this one since it started.
func (h *Host) Met() map[int]int { return h.mesh.Met() }

// Connected lists the hosts that are connected to this one now.
func (h *Host) Connected() []int { return h.mesh.Connected() }

// Outlived has the last life of each host that this one has refused.
func (h *Host) Outlived() map[int]string { return h.mesh.Outlived() }

// Stats is the counts so far.
func (h *Host) Stats() Stats {
	s := h.stats
	s.Log = h.log.Stats()
	s.Links = h.mesh.Stats()
	s.Pace = h.throttle.pace
	for _, m := range h.members {
		s.Steps += int64(m.Steps())
		s.Requests += m.requests
		s.Held += m.Held()
		s.Inputs += m.Inputs()
	}
	return s
}

// Loads yields, by slot, each node's status and the number of requests that it has been given.
func (h *Host) Loads() iter.Seq2[port.Status, int64] {
	return func(yield func(port.Status, int64) bool) {
		for _, m := range h.members {
			if !yield(m.status, m.requests) {
				return
			}
		}
	}
}

// NodeReport is what a node says of itself.
type NodeReport struct {
	Node   deploy.Node
	Boot   record.BootState
	Nonce  uint64 // of that boot
	Status port.Status
	Vars   map[string]any // the @status variables
	Steps  uint64
	// Requests counts those that it has been given since its boot.
	Requests int64
	// Failure says which step has stopped the node, and where in the design. Status and Vars are then empty.
	Failure string
	// Held outputs and Inputs wait in the node now.
	Held, Inputs int
}

// Nodes reports on the host's nodes.
func (h *Host) Nodes() []NodeReport {
	reports := make([]NodeReport, len(h.members))
	for i, m := range h.members {
		reports[i] = NodeReport{
			Node: m.place, Boot: m.state, Nonce: m.Nonce(), Status: m.Status(), Vars: m.Machine().Report(),
			Steps: m.Steps(), Requests: m.requests, Held: m.Held(), Inputs: m.Inputs(),
		}
		if err := m.Failure(); err != nil {
			reports[i].Failure = m.blame(err).Error()
		}
	}
	return reports
}
