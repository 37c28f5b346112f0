package host

import (
	"slices"
	"time"
)

// This file has the two ways in which a host waits for others' word on its disk.

// lastHearing is how long a host that stops waits for its last flush to be heard.
const lastHearing = time.Second

func (h *Host) isHeard() bool { return h.IsHeard == nil || h.IsHeard(h.log.Flushed()) }

// hearBoot lets the nodes run once the boot has been heard. The log may end in a flush that never was, and any step could answer from that.
func (h *Host) hearBoot() {
	if h.unheardBoot > 0 && h.IsHeard(h.unheardBoot) {
		h.unheardBoot = 0
	}
}

// UnheardFor is the age of a boot or a flush that waits only for Config.IsHeard, or 0.
func (h *Host) UnheardFor() time.Duration {
	if h.unheardBoot > 0 {
		return h.now - h.bootedAt
	} else if !h.isUnheard {
		return 0
	}
	return h.now - h.flushAt
}

func (h *Host) awaitHearing() bool {
	for end := time.Now().Add(lastHearing); !h.isHeard(); time.Sleep(timerGrain) {
		if time.Now().After(end) {
			return false
		}
	}
	return true
}

// Suspend keeps a node from taking its first step. It must come before the first Step.
func (h *Host) Suspend(id int) {
	m := h.byID[id]
	m.isSuspended, m.isActive, m.status = true, true, m.Status() // nothing activates a node that seems active
	h.active = slices.DeleteFunc(h.active, func(other *member) bool { return other == m })
}

// IsSuspended reports whether a node is between Suspend and Resume.
func (h *Host) IsSuspended(id int) bool { return h.byID[id].isSuspended }

// Resume lets a node run, if it is suspended.
func (h *Host) Resume(id int) {
	if m := h.byID[id]; m.isSuspended {
		m.isSuspended, m.isActive = false, false
		m.activate()
	}
}
