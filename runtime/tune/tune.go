// Package tune fits a process with one busy thread and a mostly pointer-free
// heap to the kernel's scheduler and to Go's collector.
package tune

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"golang.org/x/sys/unix"
)

// Pin keeps the calling goroutine on the n-th of the cores that the process may
// use, until undo is called. Loops that wake each other are otherwise drawn onto
// the same cores, and leave others idle.
func Pin(n int) (undo func(), err error) {
	var allowed, one unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, os.NewSyscallError("sched_getaffinity", err)
	}
	n %= allowed.Count()
	for core := 0; one.Count() == 0; core++ {
		if allowed.IsSet(core) {
			if n--; n < 0 {
				one.Set(core)
			}
		}
	}
	runtime.LockOSThread()
	undo = func() {
		_ = unix.SchedSetaffinity(0, &allowed)
		runtime.UnlockOSThread()
	}
	return undo, os.NewSyscallError("sched_setaffinity", unix.SchedSetaffinity(0, &one))
}

// The heap may grow between two collections by minHeadroom, by a share of what
// is live, and by a multiple of what a collection has to scan.
const (
	minHeadroom = 8 << 20
	liveShare   = 16
	scanFactor  = 4
)

// Collector sets the heap's headroom after each collection by what the next will
// cost. Go's default of as much again as is live would double the size of tables that it never scans.
func Collector() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	for _, class := range []string{"objects", "unused", "free", "released", "stacks"} {
		samples = append(samples, metrics.Sample{Name: "/memory/classes/heap/" + class + ":bytes"})
	}
	metrics.Read(samples)
	var mapped uint64
	for _, s := range samples[2:] {
		mapped += s.Value.Uint64()
	}
	hugePages(mapped &^ (1<<22 - 1))
	if live := samples[0].Value.Uint64(); live > 0 {
		headroom := minHeadroom + live/liveShare + scanFactor*samples[1].Value.Uint64()
		debug.SetGCPercent(int(min(100*headroom/live+1, 300)))
	}
	runtime.AddCleanup(new([32]byte), func(struct{}) { Collector() }, struct{}{})
}
