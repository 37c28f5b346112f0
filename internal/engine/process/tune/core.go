package tune

import (
	"fmt"
	"os"
	"runtime"
	"time"
)

const (
	sampleEvery = 100 * time.Millisecond
	// The wait for a core moves by one part in waitSmoothing towards each sample, which counts up to longestWait.
	waitSmoothing = 8
	longestWait   = 1250 * time.Microsecond
)

// CoreGauge measures how one thread runs and waits for a core.
type CoreGauge struct {
	stats         *os.File
	sampled       time.Duration
	ran           int64
	waited, turns int64
	wait          time.Duration
	share         float64
	queueing      float64
}

// NewCoreGauge ties the calling goroutine to its thread, which it follows. On a kernel that does not count, all is 0.
func NewCoreGauge() *CoreGauge {
	runtime.LockOSThread()
	stats, _ := os.Open("/proc/thread-self/schedstat")
	return &CoreGauge{stats: stats}
}

// Close undoes NewCoreGauge.
func (g *CoreGauge) Close() {
	_ = g.stats.Close()
	runtime.UnlockOSThread()
}

// Wait is the time that the thread has lately waited each time it wanted a core.
func (g *CoreGauge) Wait(now time.Duration) time.Duration { return g.at(now).wait }

// Share is the part of its time for which the thread has lately run.
func (g *CoreGauge) Share(now time.Duration) float64 { return g.at(now).share }

// Queueing is the part of its time for which the thread has lately waited for a core.
func (g *CoreGauge) Queueing(now time.Duration) float64 { return g.at(now).queueing }

// at takes a sample if one is due.
func (g *CoreGauge) at(now time.Duration) *CoreGauge {
	if now >= g.sampled+sampleEvery {
		g.sample(now - g.sampled)
		g.sampled = now
	}
	return g
}

func (g *CoreGauge) sample(elapsed time.Duration) {
	var text [64]byte
	var ran, waited, turns int64
	n, _ := g.stats.ReadAt(text[:], 0)
	if _, err := fmt.Sscan(string(text[:n]), &ran, &waited, &turns); err != nil {
		return
	}
	g.share = float64(ran-g.ran) / float64(elapsed)
	g.queueing = float64(waited-g.waited) / float64(elapsed)
	g.ran = ran
	if turns > g.turns {
		mean := time.Duration((waited - g.waited) / (turns - g.turns))
		g.wait += (min(mean, longestWait) - g.wait) / waitSmoothing
		g.waited = waited
		g.turns = turns
	}
}
