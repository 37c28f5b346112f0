package tune

import (
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
)

const (
	// The brake looks at the heap after minLook bytes, or after one part in lookShare of the budget if that is more.
	minLook   = 256 << 10
	lookShare = 512
	// Go may pass its share by one part in graceShare of the budget, so that a collector which keeps up stops nobody.
	graceShare = 32
)

var brake struct {
	unseen atomic.Int64 // bytes that were counted since the last look

	sync.Mutex // held for a look, and for the collection that follows it
	// kept is what Go still held after the last such collection, if that was more than its share.
	kept int64
}

// Brake counts bytes that the caller allocates, and waits for a collection if the process is about to pass its budget.
// Go's own limit is soft: a goroutine goes on allocating while the collector waits for a core.
// Code that can make megabytes of garbage in a few milliseconds calls Brake. Any goroutine may.
func Brake(bytes int) {
	budget := ceiling.Load()
	if budget == 0 {
		return
	}
	unseen := brake.unseen.Add(int64(bytes))
	if unseen < minLook || unseen < budget/lookShare && recovered.Load() {
		return
	}
	brake.unseen.Store(0)
	brake.Lock()
	defer brake.Unlock()
	if !recovered.Load() {
		keepRecoverySmall()
	}
	now := held()
	if now <= goShare() {
		brake.kept = 0
	} else if now > max(goShare(), brake.kept)+budget/graceShare {
		await(debug.FreeOSMemory)
		brake.kept = held()
	}
}

// await runs a collection on a goroutine of its own. That yields after each span that it sweeps, which is slow on a locked thread.
func await(collect func()) {
	var done sync.WaitGroup
	done.Go(collect)
	done.Wait()
}

// held is the memory that Go has taken from the kernel, and has not given back.
func held() int64 {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64() - samples[1].Value.Uint64())
}
