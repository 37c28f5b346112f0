package feed

import (
	"cmp"
	"math"
	"slices"
	"time"

	"instep/internal/trace/parallel"
)

const (
	// pollEvery is the time between two rounds once Follow has caught up. It is busyPoll after a round
	// of busyBytes or more, since a round has a cost for each node, however little that has done.
	pollEvery = 250 * time.Millisecond
	busyPoll  = 900 * time.Millisecond
	busyBytes = 1 << 20
	// manyLogs is the number from which it also waits that long while they are all idle, since each look has a cost too.
	manyLogs = 10
	// nearTime is how far behind the clock a follower may be and still count as having caught up.
	nearTime = 4 * time.Second
	// MaxSpan is the most that a round spans of the clock, in microseconds, if invariants are evaluated at its end.
	// So they see every state that lasts longer, however late the logs are read.
	MaxSpan = 250_000
	// maxBacklog is how much of a log an interrupted follower still checks.
	maxBacklog = 64 << 20
)

// Round is the events of all nodes between two consistent cuts.
type Round struct {
	Stretches []Stretch // one for each of the run's hosts
	// Clock is that of the cut. If the logs held nothing more, it is the time at which they were read.
	Clock    uint64
	Latest   uint64 // the highest clock that has been read
	CaughtUp bool   // it is a follower's, and near the present
	// Due is the time from which the next round is worth reading, unless this IsLast.
	Due    time.Time
	IsLast bool
	// IsWhole says that the rounds so far have all that the logs held when the check began, and when it was interrupted.
	IsWhole bool
}

// Bytes is the size of the round's events.
func (r *Round) Bytes() (total int) {
	for _, s := range r.Stretches {
		for _, b := range s.Batches {
			total += len(b.Events)
		}
	}
	return total
}

// Stretch is one host's share of a round. It is all that the judge learns from the host's cursor.
type Stretch struct {
	Part     *Part    // nil until one has been entered
	Batches  []Batch  // by slot
	At       Place    // the end of the batches
	Cut      uint64   // the clock at which its round ends
	Bookmark Bookmark // as far as that. It has a Floor only if its part has one.
	// Overlooked is a loss from before the marks that the earlier checks did not know of, or nil.
	Overlooked *Loss
	// Progress is as of the cut, so its horizon is the clock up to which the host's sendings are in rounds.
	Progress
	Succession
}

// isTurning reports whether a cursor has just left a part, so that its next look may find more.
func (s *Reader) isTurning() bool {
	return !s.all(func(c *cursor) bool { return c.reader != nil || c.dry || !c.pending.isEmpty() || c.Failure != "" })
}

// firstPending is the lowest clock of the blocks that are in no round yet, or the highest there is.
func (s *Reader) firstPending() uint64 {
	first := uint64(math.MaxUint64)
	for _, c := range s.cursors {
		if !c.pending.isEmpty() {
			first = min(first, c.pending.blocks[0].end.Clock)
		}
	}
	return first
}

// roundEnd is the clock at which the next round ends, on the way to a cut. Any lower clock is a consistent cut too.
func (s *Reader) roundEnd(cut uint64) uint64 {
	first := s.firstPending()
	switch {
	case !s.isCut || first >= cut || cut-first <= MaxSpan:
		return cut
	case first == 0:
		return 0 // a log's first header has no clock, so nothing has been judged after it
	}
	return first + MaxSpan
}

func (s *Reader) all(holds func(*cursor) bool) bool {
	return !slices.ContainsFunc(s.cursors, func(c *cursor) bool { return !holds(c) })
}

// pauseAfter is the time from the start of a look, which brought some bytes, to that of the next.
func (s *Reader) pauseAfter(bytes int, cut uint64) time.Duration {
	isIdle := bytes == 0 && s.all((*cursor).isSpent)
	switch {
	case !s.Follow || !s.all(func(c *cursor) bool { return c.dry || c.bound() > cut }):
		return 0
	case bytes >= busyBytes || isIdle && len(s.cursors) >= manyLogs:
		return busyPoll
	}
	return pollEvery
}

// cut reads ahead, and gives a clock up to which all blocks are at hand that any of them depends on.
//
// A copy says up to which clock it is complete. A host's own folder does not, but a block is written before
// its messages leave. So a cut is consistent once a look at every log has found no new block up to its clock.
func (s *Reader) cut() (uint64, error) {
	cut := uint64(math.MaxUint64)
	errs := make([]error, len(s.cursors))
	had := make([]int, len(s.cursors))
	for first := true; ; first = false {
		// A log may be on another machine, so each is read at once, however few the workers.
		parallel.For(len(s.cursors), len(s.cursors), func(_, i int) {
			had[i] = len(s.cursors[i].pending.blocks)
			errs[i] = s.cursors[i].look(max(s.RoundBytes, 1))
		})
		if err := cmp.Or(errs...); err != nil {
			return 0, err
		}
		var highest uint64
		oldestFresh := uint64(math.MaxUint64)
		for i, c := range s.cursors {
			highest = max(highest, c.Horizon)
			cut = min(cut, c.bound())
			if fresh := c.pending.blocks[had[i]:]; len(fresh) > 0 {
				oldestFresh = min(oldestFresh, fresh[0].end.Clock)
			}
		}
		cut = min(cut, highest)
		if !first && oldestFresh > cut || s.all(func(c *cursor) bool { return c.Supply != written }) {
			return cut, nil
		}
	}
}

// fill makes the round that ends at a cut, for which the reading began at a time.
func (s *Reader) fill(cut uint64, began time.Time) *Round {
	next := &s.rounds[s.turn%len(s.rounds)]
	s.turn++
	if next.Stretches == nil {
		next.Stretches = make([]Stretch, len(s.cursors))
	}
	parallel.For(s.Workers, len(s.cursors), func(_, i int) { s.cursors[i].hand(&next.Stretches[i], cut) })
	now := uint64(began.UnixMicro())
	next.Clock = cut
	if s.Follow && s.all(func(c *cursor) bool { return c.isSpent() && c.bound() == math.MaxUint64 }) {
		next.Clock = max(cut, now)
	}
	next.CaughtUp = s.Follow && next.Clock+uint64(nearTime.Microseconds()) >= now
	for _, c := range s.cursors {
		next.Latest = max(next.Latest, c.Horizon)
	}
	return next
}

// hand fills a stretch with the blocks up to a cut.
func (c *cursor) hand(s *Stretch, cut uint64) {
	if s.Batches == nil {
		s.Batches = make([]Batch, len(c.Nodes))
	}
	if cut < c.handover() {
		c.take(cut, s.Batches)
	} else {
		c.take(math.MaxUint64, s.Batches)
		cut = c.handover()
	}
	c.isKnown = true
	*s = Stretch{Part: c.part, Batches: s.Batches, At: c.at, Cut: cut, Overlooked: c.overlooked, Progress: c.Progress, Succession: c.Succession}
	switch {
	case !c.pending.isEmpty():
		s.Progress = Progress{Horizon: cut, unread: c.unread}
	case c.Supply == Ended && c.Failure == "" && c.Loss == nil:
		s.Horizon = math.MaxUint64
	case c.Supply == written:
		s.Horizon = cut
	default:
		s.Horizon = min(cut, c.Horizon)
	}
	s.Bookmark = c.bookmark(s.Loss)
}

// Bookmark is that of what has been handed out, given what is lost if nothing follows.
func (c *cursor) bookmark(loss *Loss) Bookmark {
	last := c.checked.Last()
	// That a live stream broke at the last place stays so while the next log is awaited.
	wasLive := last.Position > 0 && last.Log == c.brokeLive.Log && last.Place == c.brokeLive.Place
	if loss != nil {
		wasLive = loss.Extent <= Flushed
	}
	b := Bookmark{Places: c.checked, WasLive: wasLive && c.Dir == nil}
	if c.part != nil {
		b.Floor = c.part.Floor
	}
	return b
}
