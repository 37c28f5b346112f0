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
	// A process gives back the headroom of a burst once it has not needed it for calm.
	calm = 30 * time.Second
)

// Headroom says how much memory a process gives for fewer collections.
type Headroom struct {
	scanFactor uint64
	// A process that would collect more often than once a cycle gets up to maxBurst more.
	cycle    time.Duration
	maxBurst uint64
	// burstShare, unless it is 0, bounds that by one part in so many of what is live.
	burstShare uint64
}

var (
	// Lean is for a process that takes memory from hosts, and that no client waits for.
	Lean = Headroom{scanFactor: 1, cycle: time.Second / 2, maxBurst: 128 << 20, burstShare: 4}
	// Least is Lean for one whose collections have little to scan.
	Least = Headroom{scanFactor: 1}
	// Batch is for one that keeps all cores busy, and so makes garbage in proportion to them.
	Batch = Headroom{scanFactor: 4, cycle: time.Second, maxBurst: uint64(max(runtime.GOMAXPROCS(0), 8)) * 24 << 20}
)

// Collector starts a host's Headroom.
func Collector() { Headroom{scanFactor: 4, cycle: time.Second, maxBurst: 192 << 20}.Start() }

// Start sets the heap's headroom after each collection by what the next will
// cost. Go's default of as much again as is live would double the size of tables that it never scans.
func (h Headroom) Start() {
	c := &collector{Headroom: h, at: time.Now()}
	c.giveBack = time.AfterFunc(calm, debug.FreeOSMemory)
	afterEachCollection(c.collected)
}

// afterEachCollection calls f now, and then once after each collection that begins after the last call.
func afterEachCollection(f func()) {
	f()
	runtime.AddCleanup(new([32]byte), afterEachCollection, f)
}

type collector struct {
	Headroom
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
	perCycle := uint64(float64(allocated-c.allocated) * float64(c.cycle) / float64(now.Sub(c.at)+1))
	// It fades slowly, since memory that is given back and taken again costs more than a collection.
	perCycle = max(perCycle, uint64(float64(c.perCycle)*max(0, 1-float64(now.Sub(c.at))/float64(calm))))
	c.at = now
	c.allocated = allocated
	c.perCycle = min(perCycle, 2*c.maxBurst)
	c.giveBack.Stop()
	if live > 0 {
		headroom := minHeadroom + live/liveShare + c.scanFactor*metric("/gc/scan/heap:bytes")
		if perCycle > headroom && recovered.Load() {
			burst := c.maxBurst
			if c.burstShare > 0 {
				burst = min(burst, live/c.burstShare)
			}
			headroom = min(perCycle, headroom+burst)
			c.giveBack.Reset(calm)
		}
		if !recovered.Load() && ceiling.Load() > 0 {
			headroom = 2 * recoveryHeadroom(live) // the brake collects first
		}
		headroom = min(headroom, mostHeadroom(live))
		debug.SetGCPercent(int(min(100*headroom/live+1, 400)))
	}
}
