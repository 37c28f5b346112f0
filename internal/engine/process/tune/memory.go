package tune

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
)

// programBytes is about what is resident of a node's binary, which Go does not count.
const programBytes = 16 << 20

// ceiling is the resident size that the process is to stay under, or 0.
var ceiling atomic.Int64

// Fit keeps the process's resident size under a budget, for as long as what is live
// allows. A tenth is left for the kernel, which charges a cgroup for sockets and dirty pages.
func Fit(budget int64) {
	ceiling.Store(budget)
	limitHeap()
}

// goShare is the part of the budget that is for the memory which Go manages.
func goShare() int64 {
	budget := ceiling.Load()
	return budget - budget/10 - programBytes - shared.Load()
}

func limitHeap() {
	if ceiling.Load() > 0 && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(goShare())
	}
}

// shared is the bytes of shared memory that the process has mapped.
var shared atomic.Int64

// CountShared notes a change in the shared memory that the process holds, of which Go knows nothing.
func CountShared(bytes int64) {
	shared.Add(bytes)
	limitHeap()
}

// Needed is the memory that the process cannot give back: what the last collection
// found live, and what the program, Go's runtime and shared memory take beside the heap.
func Needed() int64 {
	added := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"}}
	samples := added
	for _, class := range []string{"objects", "unused", "free", "released"} {
		samples = append(samples, metrics.Sample{Name: "/memory/classes/heap/" + class + ":bytes"})
	}
	metrics.Read(samples) // in one call, or an allocation in between would be subtracted and never added
	needed := programBytes + uint64(shared.Load())
	for i, sample := range samples {
		if i < len(added) {
			needed += sample.Value.Uint64()
		} else {
			needed -= sample.Value.Uint64()
		}
	}
	return int64(needed)
}

// mostHeadroom is how far the heap may grow before the next collection. Near the
// budget that is little, since only a collection shows that the budget is running out.
func mostHeadroom(live uint64) uint64 {
	budget := ceiling.Load()
	if budget == 0 {
		return math.MaxUint64
	}
	return uint64(max(budget/24, budget*2/3-int64(live)))
}

// Collections signals soon after each garbage collection, until ctx is done.
func Collections(ctx context.Context) <-chan struct{} {
	signals := make(chan struct{}, 1)
	var collected func(struct{})
	collected = func(struct{}) {
		select {
		case signals <- struct{}{}:
		default:
		}
		if ctx.Err() == nil {
			runtime.AddCleanup(new([32]byte), collected, struct{}{})
		}
	}
	collected(struct{}{})
	return signals
}
