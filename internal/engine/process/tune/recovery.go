package tune

import (
	"runtime"
	"runtime/debug"
	"sync/atomic"
)

// Between two collections, a recovery may make one part in recoveryShare of its state in garbage, and at least minRecoveryHeadroom.
const (
	recoveryShare       = 10
	minRecoveryHeadroom = 6 << 20
)

// recovered is false while the process recovers. That makes garbage faster than any load, and
// must fit in the memory of running, so it gets no extra headroom.
var recovered atomic.Bool

// Recovered says that the process has rebuilt its state.
func Recovered() { recovered.Store(true) }

// expected is the argument of ExpectState.
var expected atomic.Uint64

// ExpectState says that a recovery is about to load this many bytes. Until it has, garbage may use their room.
func ExpectState(bytes int64) { expected.Store(uint64(bytes)) }

// keepRecoverySmall holds a recovery to little more memory than its result needs, however large the budget is.
// A collection that ran beside it would let it go on making garbage, so it waits for each.
func keepRecoverySmall() {
	live := metric("/gc/heap/live:bytes")
	headroom := recoveryHeadroom(live)
	if metric("/memory/classes/heap/objects:bytes") <= live+headroom {
		return
	}
	// Free pages that are still there now were too scattered to be used again.
	if metric("/memory/classes/heap/free:bytes") > headroom/2 {
		await(debug.FreeOSMemory)
	} else {
		await(runtime.GC)
	}
}

// recoveryHeadroom is how much garbage a recovery may make before the next collection. It is more if that has much to scan.
func recoveryHeadroom(live uint64) uint64 {
	usual := max(minRecoveryHeadroom, live/recoveryShare) + metric("/gc/scan/heap:bytes")/2
	return max(live+usual, expected.Load()) - live
}
