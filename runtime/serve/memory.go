package serve

import (
	"context"
	"time"

	"instep/internal/engine/process/budget"
	"instep/internal/engine/process/tune"
	"instep/runtime/node"
)

// One part in clientShare of the memory budget, within bounds, is for unread replies, and as much again for partial requests.
const (
	clientShare    = 12
	minClientBytes = 24 << 20
	maxClientBytes = 256 << 20
)

// Recovery reads a damaged segment whole, and the tail may be as large, so each takes at most one part in segmentShare.
const segmentShare = 48

// watchMemory finds the host's budget, and passes the pressure on to its nodes. It needs
// the Net, to wake the loop, and comes before recovery, which must fit too.
func (s *server) watchMemory() {
	s.memory = budget.NewGauge(budget.NewLimits(s.config.Cluster, s.config.Host))
	s.memory.OnBudget = func(bytes int64) {
		s.config.Log.Info("memory budget", "mib", bytes>>20)
		// An embedding program tunes its own collector.
		if s.callers == nil {
			tune.Fit(bytes)
		}
		go s.do(context.Background(), s.followMemory) //nolint:errcheck // it fails only if the host has stopped
	}
	var warned time.Time
	s.memory.OnPressure = func(r budget.Reading) {
		// Queues that fill and drain can change the pressure several times a second.
		if r.Pressure >= node.MemoryFull && time.Since(warned) >= time.Minute {
			warned = time.Now()
			s.config.Log.Warn("memory is full", "used_mib", r.Used>>20, "budget_mib", r.Budget>>20)
		}
		go s.do(context.Background(), s.followMemory) //nolint:errcheck // as above
	}
	s.closers = append(s.closers, s.memory.Start())
	s.config.MaxSegment = s.memory.Reading().Budget / segmentShare
}

// followMemory gives the gauge's last reading to the nodes and the clients' buffers.
func (s *server) followMemory() {
	r := s.memory.Reading()
	s.host.SetPressure(r.Pressure)
	s.seats.Buffers = int(min(max(r.Budget/clientShare, minClientBytes), maxClientBytes))
}

func (p *page) memory(r budget.Reading) {
	p.gauge("memory_budget_bytes", "The host's memory budget.", float64(r.Budget))
	p.gauge("memory_used_bytes", "Memory that the host could not give back, as of the last garbage collection.", float64(r.Used))
	p.gauge("memory_pressure", "0 if memory is ample, 1 if it is tight, 2 if it is full.", float64(min(r.Pressure, node.MemoryFull)))
}
