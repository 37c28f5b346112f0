package freshness

import (
	"maps"
	"sync"

	"instep/internal/engine/process/freshness/evidence"
)

// Hearing is how far a host's referees know its log. A node that cannot tell an old disk by itself may leave no other trace of what it
// confirms, so its outputs wait until enough of them have stored the position of their flush. Any goroutine may use a Hearing, once its fields are set.
type Hearing struct {
	// Wake is called when Covers may have another answer.
	Wake func()
	// Comparison, if set, is that of the host's start. Object is called if a referee that it did without refutes the log.
	Comparison *Comparison
	Object     func(error)

	noted sync.Once

	mu                  sync.Mutex
	panels              [][]int
	heard               map[int]int64 // by referee
	position            int64         // that enough of them have
	isAwaited, isWaived bool
}

func (h Host) awaitsHearing() bool { return h.HasReferees() && !h.noDiskGoesBack() }

// Follow must come before each Tell, with the same Host.
func (h *Hearing) Follow(host Host) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.isAwaited, h.panels, h.heard = host.awaitsHearing(), panels(host.Machine.Cluster, host.ID), map[int]int64{}
}

// Covers reports whether the outputs of a flush up to some position may leave.
func (h *Hearing) Covers(position int64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return !h.isAwaited || h.isWaived || position <= h.position
}

// Waive lets outputs leave unheard, until enough referees answer again.
func (h *Hearing) Waive() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.isWaived = true
}

func (h *Hearing) note(referee int, position int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.heard[referee] = position
	for _, reached := range h.heard {
		there := maps.Clone(h.heard)
		maps.DeleteFunc(there, func(_ int, heard int64) bool { return heard < reached })
		if reached <= h.position || !evidence.IsHeard(h.panels, there) {
			continue
		}
		if h.position, h.isWaived = reached, false; h.isAwaited {
			h.Wake()
		}
	}
}
