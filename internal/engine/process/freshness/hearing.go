package freshness

import (
	"slices"
	"sync"
)

// Hearing is how far a host's referees know its log. A node that is its whole group leaves no other trace of what it confirms,
// so its outputs wait until one of them has heard of their flush. Any goroutine may use a Hearing, once its fields are set.
type Hearing struct {
	// Wake is called when Covers may have another answer.
	Wake func()
	// Comparison, if set, is that of the host's start. Object is called if a referee that it did without refutes the log.
	Comparison *Comparison
	Object     func(error)

	noted sync.Once

	mu                  sync.Mutex
	position            int64
	isAwaited, isWaived bool
}

// awaitsHearing reports false for hosts that come and go as their programs please, and for their neighbours.
func (h Host) awaitsHearing() bool {
	referees := h.referees()
	isEmbedded := func(id int) bool { return h.Machine.Hosts[id].Embedded }
	return h.Machine.Replicas == 1 && len(referees) > 0 && !h.noDiskGoesBack() && !slices.ContainsFunc(append(referees, h.ID), isEmbedded)
}

// Follow must come before each Tell, with the same Host.
func (h *Hearing) Follow(host Host) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.isAwaited = host.awaitsHearing()
}

// Covers reports whether the outputs of a flush up to some position may leave.
func (h *Hearing) Covers(position int64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return !h.isAwaited || h.isWaived || position <= h.position
}

// Waive lets outputs leave unheard, until a referee answers again.
func (h *Hearing) Waive() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.isWaived = true
}

func (h *Hearing) note(position int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.isAwaited && position > h.position {
		h.Wake()
	}
	h.position, h.isWaived = max(h.position, position), false
}
