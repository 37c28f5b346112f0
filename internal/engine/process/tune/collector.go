package tune

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// The heap may grow between two collections by minHeadroom, by a share of what
	// is live, and by a multiple of what a collection has to scan.
	minHeadroom = 8 << 20
	liveShare   = 16
	// A process that would then collect more often than once a cycle gets up to a burst more.
	// It gives that back once it has not needed it for calm.
	cycle = time.Second
	calm  = 30 * time.Second
)

// Collector sets the heap's headroom after each collection by what the next will
// cost. Go's default of as much again as is live would double the size of tables that it never scans.
func Collector() { (&collector{scanFactor: 4, maxBurst: 192 << 20}).start() }

// LeanCollector is Collector for a process that shares a machine with hosts, and that no client waits for.
// It collects more often, and so takes less memory.
func LeanCollector() { (&collector{scanFactor: 1, maxBurst: 32 << 20}).start() }

// BatchCollector is Collector for a process that keeps all cores busy, and so makes garbage in proportion to them.
func BatchCollector() {
	(&collector{scanFactor: 4, maxBurst: uint64(max(runtime.GOMAXPROCS(0), 8)) * 24 << 20}).start()
}

func (c *collector) start() {
	c.at = time.Now()
	c.giveBack = time.AfterFunc(calm, debug.FreeOSMemory)
	afterEachCollection(c.collected)
}

// afterEachCollection calls f now, and then once after each collection that begins after the last call.
func afterEachCollection(f func()) {
	f()
	runtime.AddCleanup(new([32]byte), afterEachCollection, f)
}

type collector struct {
	scanFactor, maxBurst uint64

	giveBack  *time.Timer
	at        time.Time // of the last collection
	allocated uint64    // by then
	perCycle  uint64    // what it has lately allocated in a cycle, at most
}

func metric(name string) uint64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

func (c *collector) collected() {
	now := time.Now()
	allocated := metric("/gc/heap/allocs:bytes")
	live := metric("/gc/heap/live:bytes")
	perCycle := uint64(float64(allocated-c.allocated) * float64(cycle) / float64(now.Sub(c.at)+1))
	// It fades slowly, since memory that is given back and taken again costs more than a collection.
	perCycle = max(perCycle, uint64(float64(c.perCycle)*max(0, 1-float64(now.Sub(c.at))/float64(calm))))
	c.at = now
	c.allocated = allocated
	c.perCycle = min(perCycle, 2*c.maxBurst)
	c.giveBack.Stop()
	if live > 0 {
		headroom := minHeadroom + live/liveShare + c.scanFactor*metric("/gc/scan/heap:bytes")
		if perCycle > headroom && recovered.Load() {
			headroom = min(perCycle, headroom+c.maxBurst)
			c.giveBack.Reset(calm)
		}
		if !recovered.Load() && ceiling.Load() > 0 {
			headroom = 2 * recoveryHeadroom(live) // the brake collects first
		}
		headroom = min(headroom, mostHeadroom(live))
		debug.SetGCPercent(int(min(100*headroom/live+1, 400)))
	}
}
