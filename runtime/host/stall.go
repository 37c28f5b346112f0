package host

import "time"

// FlushWait is how long the running flush has taken so far, or 0 if none is running.
func (h *Host) FlushWait() time.Duration {
	if !h.log.Flushing() {
		return 0
	}
	return h.now - h.flushAt
}
