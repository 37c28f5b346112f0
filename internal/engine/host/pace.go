package host

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This file spaces the loop's iterations. Each sends a packet to each peer, however little it has for them,
// so a loop that turns as fast as it can fills whatever carries its packets, and then waits in that queue.

const (
	// The pace for the network's sake is queuePercent of the time that a round trip spends in queues beyond calmQueueing,
	// and at most maxQueuePace. In calm a pace would save a quarter of the processor time, but add as much to latency
	// and take a seventh of a pipelined rate. See journal/queue-pacing.md.
	queuePercent = 60
	calmQueueing = 5 * time.Millisecond
	maxQueuePace = 5 * time.Millisecond
	// The queueing is smoothed by one part in queueSmoothing at each tick, and counts from minQueueing.
	queueSmoothing = 8
	minQueueing    = 500 * time.Microsecond
	// An iteration that moves bulkTraffic bytes on the links has full packets, which gain nothing by waiting.
	bulkTraffic = 64 << 10
)

// followQueueing brings the host's estimate of the queueing up to date.
func (h *Host) followQueueing() {
	const most = calmQueueing + maxQueuePace*100/queuePercent
	h.queueing += (min(h.mesh.Queueing(), most) - h.queueing) / queueSmoothing
}

// isQueued reports whether the host's round trips wait in queues.
func (h *Host) isQueued() bool { return h.FollowQueueing && h.queueing >= minQueueing }

// queuePace is the pace for the network's sake.
func (h *Host) queuePace() time.Duration { return max(h.queueing-calmQueueing, 0) * queuePercent / 100 }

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
	if h.FollowQueueing && moved < bulkTraffic && !onlyAnswers {
		pace = max(pace, h.queuePace())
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
