package host

import (
	"math"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"instep/internal/engine/disk/wal"
	"instep/internal/engine/process/linux"
	"instep/internal/engine/process/tune"
)

// The throttle decides all that holds a host's loop back. It spaces work whose cost is for each batch:
//
//	pace      the least time between turns, while they wait for a core or round trips wait in queues
//	period    the least time between flushes, while each serves several nodes; it is also an epoch's length
//
// And it bounds what the host takes on, the further the disk or the collector is behind:
//
//	room      requests wait at their ports
//	sheds     large messages are lost
//	isHalted  nodes take no steps
//	holdBack  the loop waits for a collection
//
// Each only delays or loses inputs, as any design's model allows. See journal/throttle.md.

const (
	// The pace is corePercent of a turn's wait for a core, or queuePercent of a round trip's wait beyond calmQueueing.
	corePercent, queuePercent = 1200, 60
	calmQueueing              = 5 * time.Millisecond
	minPace, maxPace          = 500 * time.Microsecond, 5 * time.Millisecond
	// The network's queueing is smoothed by one part in queueSmoothing at each tick, and counts from minQueueing.
	queueSmoothing = 8
	minQueueing    = 500 * time.Microsecond
	// A turn that moves bulkTraffic bytes on the links has full packets, which gain nothing by waiting.
	bulkTraffic = 64 << 10

	// The period moves by one part in periodSmoothing towards gapPerNode for each further node of a flush.
	gapPerNode, maxPeriod = 150 * time.Microsecond, 3 * time.Millisecond
	periodSmoothing       = 4

	// One flush takes admitBytes of requests. That is a small part of the tail, since the links fill the rest.
	admitBytes   = wal.MaxTail / 16
	crowdedBytes = wal.MaxTail / 4 * 3
	// bulkBytes is the size above which a message or a request is large.
	bulkBytes = 1 << 10
	// A flush holds requests back for stuckFlush at most. The design should then see them, and send them elsewhere.
	stuckFlush = time.Second
)

type throttle struct {
	pace, period time.Duration
	queueing     time.Duration // that round trips have lately spent in the network's queues
	admitted     int64         // bytes of requests, since the last flush began or a tick found none running

	// Of the last turn.
	began           time.Time // when its steps did
	taken           int       // requests
	traffic, logged int64     // the mesh's and the log's bytes, before it
}

// FlushGap is the period for flushes that serve this many nodes. One node never waits.
func FlushGap(nodes int) time.Duration {
	return min(time.Duration(max(nodes-1, 0))*gapPerNode, maxPeriod)
}

// tickThrottle sets the pace, and ends the period of a host that no longer writes.
func (h *Host) tickThrottle() {
	const most = calmQueueing + maxPace*100/queuePercent
	t := &h.throttle
	t.queueing += (min(h.mesh.Queueing(), most) - t.queueing) / queueSmoothing
	t.pace = (t.queueing - calmQueueing) * queuePercent / 100
	if h.CoreWait != nil {
		t.pace = min(max(t.pace, h.CoreWait(h.now)*corePercent/100), maxPace)
	}
	if t.pace < minPace {
		t.pace = 0
	}
	t.pace = max(t.pace, h.Pace)
	if !h.log.Flushing() {
		t.admitted = 0
		if h.now-h.flushAt > busyTick {
			t.period = 0
		}
	}
}

// flushBegun follows the number of nodes that a flush serves.
func (t *throttle) flushBegun(nodes int) {
	t.admitted = 0
	t.period += (FlushGap(nodes) - t.period) / periodSmoothing
}

// room is how many bytes of requests the nodes may be given now. Those that no step has recorded yet count too.
func (h *Host) room() int64 {
	if h.FlushWait() > stuckFlush {
		return math.MaxInt64
	}
	return admitBytes - max(h.throttle.admitted, h.log.Gathered())
}

// sheds reports whether a message of a lossy link is lost, since it is large and the tail is nearly full.
func (h *Host) sheds(body string) bool {
	return len(body) > bulkBytes && h.log.Gathered() > crowdedBytes
}

// isHalted reports whether nodes take no steps, since the log has outrun the work that frees space for it, or the boot is yet to be heard.
func (h *Host) isHalted() bool { return h.log.Behind() || h.unheardBoot > 0 }

// IsQueued reports whether the host's round trips wait in queues.
func (h *Host) IsQueued() bool { return h.throttle.queueing >= minQueueing }

// holdBack waits between two turns: for a collection if the process is about to pass its memory budget, and then for
// the pace. A turn is paced only after several requests, since a lone client or a follower would gain nothing.
func (h *Host) holdBack() {
	t := &h.throttle
	if logged := h.log.Position() - t.logged; logged > 0 {
		t.logged += logged
		tune.Brake(int(logged)) // a block has all that the nodes took in, so it stands for their garbage
	}
	moved := h.mesh.Traffic() - t.traffic
	t.traffic += moved
	if !h.RealTime || t.pace == 0 || t.taken < 2 || moved >= bulkTraffic || len(h.active)+len(h.outbox.parcels) > 0 {
		return
	}
	// The sleep is short, so it bypasses Go's scheduler, and a signal may end it early.
	if left := t.pace - time.Since(t.began); left > 0 {
		ts := unix.NsecToTimespec(int64(left))
		_, _, _ = unix.RawSyscall(linux.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&ts)), 0, 0)
	}
}
