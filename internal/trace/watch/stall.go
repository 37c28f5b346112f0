package watch

import (
	"time"

	"instep/internal/engine/process/verdict"
)

// Nodes may once have held more than a worker can ever have beside them. No worker then gets past that part of the
// recording, however little they hold now. So the check leaves a gap, and goes on from new checkpoints.

const (
	// A stall lasts for stallPatience before that, which gives the stand-ins their turns. It doubles with each skip
	// that has not let the check catch up, at most maxDoublings times.
	stallPatience = time.Minute
	maxDoublings  = 6
)

// stall is a place in the recording at which workers are evicted, though they have ample room.
type stall struct {
	until       time.Time // as the reports have it
	first, last time.Time // of those evictions; zero if there is no stall
	skips       int       // since the check last kept up
}

// noteEnd follows the end of a worker. e is nil if that was not evicted.
func (d *duty) noteEnd(e *eviction) {
	s := &d.stall
	switch {
	case e == nil || !e.isAmple():
	case s.first.IsZero() || !s.until.Equal(d.report.Until):
		*s = stall{until: d.report.Until, first: e.at, last: e.at, skips: s.skips}
		d.keeper.AskForCheckpoints()
	default:
		s.last = e.at
	}
}

// mustSkipBacklog reports whether the next worker is to go on from the last checkpoints.
func (d *duty) mustSkipBacklog() bool {
	s := &d.stall
	if s.last.Sub(s.first) < stallPatience<<min(s.skips, maxDoublings) || !d.spareMemory().isAmple() {
		return false
	}
	last, _ := verdict.Load(d.Cluster, d.share.ID)
	return s.until.Equal(d.report.Until) && (last == nil || !last.Until.After(s.until))
}
