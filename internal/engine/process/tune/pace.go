package tune

import (
	"fmt"
	"os"
	"runtime"
	"time"
)

const (
	sampleEvery = 100 * time.Millisecond
	// The pace is this many times the mean wait for a core, within these bounds, or none if that is less.
	paceFactor = 12
	minPace    = 500 * time.Microsecond
	maxPace    = 5 * time.Millisecond

	gapPerNode = 150 * time.Microsecond
	maxGap     = 3 * time.Millisecond
)

// Pacer tells a loop how long to let work gather. While cores are free that is
// no time at all. When the loop has to queue for one, its wake-ups cost everyone
// time, and it waits in proportion to the delay that it suffers anyway.
type Pacer struct {
	stats         *os.File
	sampled       time.Duration
	ran           int64
	waited, turns int64
	delay         time.Duration
	share         float64
	queueing      float64
}

// NewPacer ties the calling goroutine to its thread, whose waits it follows.
// A kernel that does not count them gives no pace.
func NewPacer() *Pacer {
	runtime.LockOSThread()
	stats, _ := os.Open("/proc/thread-self/schedstat")
	return &Pacer{stats: stats}
}

// Close undoes NewPacer.
func (p *Pacer) Close() {
	_ = p.stats.Close()
	runtime.UnlockOSThread()
}

// Pace is the least time that a turn of the loop should take.
func (p *Pacer) Pace(now time.Duration) time.Duration {
	if now >= p.sampled+sampleEvery {
		p.sample(now - p.sampled)
		p.sampled = now
	}
	if pace := paceFactor * p.delay; pace >= minPace {
		return min(pace, maxPace)
	}
	return 0
}

// Share is the part of its time for which the loop has lately run.
func (p *Pacer) Share() float64 { return p.share }

// Queueing is the part of its time for which the loop has lately waited for a core.
func (p *Pacer) Queueing() float64 { return p.queueing }

func (p *Pacer) sample(elapsed time.Duration) {
	var text [64]byte
	var ran, waited, turns int64
	n, _ := p.stats.ReadAt(text[:], 0)
	if _, err := fmt.Sscan(string(text[:n]), &ran, &waited, &turns); err != nil {
		return
	}
	p.share = float64(ran-p.ran) / float64(elapsed)
	p.queueing = float64(waited-p.waited) / float64(elapsed)
	p.ran = ran
	if turns > p.turns {
		mean := time.Duration((waited - p.waited) / (turns - p.turns))
		p.delay += (min(mean, maxPace/4) - p.delay) / 8
		p.waited = waited
		p.turns = turns
	}
}

// FlushGap is the least time from the start of a flush, which serves this many nodes, to the start
// of the next. One node never waits. Many are a sign of a load that gains more from fewer flushes.
func FlushGap(nodes int) time.Duration {
	return min(time.Duration(max(nodes-1, 0))*gapPerNode, maxGap)
}
