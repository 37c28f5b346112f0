package host

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This file spaces the loop's iterations. Each sends a packet to each peer, however little it has for them,
// so a loop that turns as fast as it can fills whatever carries its packets, and then waits in that queue.

const (
	// The pace for the network's sake is queuePercent of the time that a round trip spends in queues. That time includes
	// half a pace at each end, so the pace settles at one and a half times the network's own queueing, and ends with it.
	queuePercent = 60
	// It moves by one part in queueSmoothing at each tick, up to maxQueuePace. Below minQueuePace it is not worth a sleep.
	queueSmoothing = 8
	minQueuePace   = 300 * time.Microsecond
	maxQueuePace   = 5 * time.Millisecond
	// An iteration that moves bulkTraffic bytes on the links has full packets, which gain nothing by waiting.
	bulkTraffic = 64 << 10
)

// followQueueing brings queuePace up to date.
func (h *Host) followQueueing() {
	wanted := min(h.mesh.Queueing()*queuePercent/100, maxQueuePace)
	h.queuePace += (wanted - h.queuePace) / queueSmoothing
}

// isQueuePaced reports whether the host spaces its iterations for the network's sake.
func (h *Host) isQueuePaced() bool { return h.FollowQueueing && h.queuePace >= minQueuePace }

// nextPace is the least time from the last steps to the next iteration. Call it once for each.
// Options.Pace counts only after several requests: a lone client that waits for each reply would gain nothing.
func (h *Host) nextPace() (pace time.Duration) {
	moved := h.mesh.Traffic() - h.traffic
	h.traffic += moved
	if h.taken >= 2 {
		pace = h.Pace
	}
	// A lone node without clients only answers its peers, whose pace already spaces its packets.
	onlyAnswers := len(h.members) == 1 && h.taken == 0
	if h.isQueuePaced() && moved < bulkTraffic && !onlyAnswers {
		pace = max(pace, h.queuePace)
	}
	return pace
}

// pace lets requests and messages gather. The sleep is short, so it bypasses Go's scheduler, and a signal may end it early.
func (h *Host) pace() {
	pace := h.nextPace()
	if pace == 0 || len(h.active)+len(h.outbox.parcels) > 0 {
		return
	}
	if left := pace - time.Since(h.began); left > 0 {
		ts := unix.NsecToTimespec(int64(left))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&ts)), 0, 0)
	}
}
