package verify

import (
	"cmp"
	"math"
	"time"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/disk/record"
	"instep/internal/trace/feed"
)

// host is what the judge knows of one host's recording. It belongs to the goroutine that checks.
type host struct {
	feed.Host
	id           int
	nodes        []*node // those that are checked
	prior        *mark   // when the check began, if any
	follows      bool
	replayed     func(clock uint64) // as in Options
	isOutgrown   bool               // its floor, if it has one, is for lack of memory
	isAwaited    bool               // too many reads wait for it, so cuts do too
	awaitedSince time.Time
	contests     map[*host]*contest // by reader

	feed.Stretch            // the last, whose batches are valid only in its round
	before       uint64     // the clock of the last block before it
	bytes        int64      // that have been replayed, without repeats
	from         feed.Place // where the stretch begins
	hasEnded     bool       // the nodes have been told that nothing more comes, and nothing has
	lateness
}

// begin takes the host's stretch of a round, and gives its nodes' jobs.
func (h *host) begin(s *feed.Stretch) (jobs []job) {
	enters := s.Part != h.Part && !s.Part.Continues
	from := h.At.Position
	h.from = h.At
	if enters {
		from = s.Part.Start
		h.from = cmp.Or(h.from, feed.Place{Log: s.At.Log, Branch: s.At.Branch, Place: record.Place{Position: from}, Clock: s.At.Clock})
		for _, n := range h.nodes {
			n.past = max(n.past, h.At.Clock)
		}
	}
	h.before = h.At.Clock
	h.Stretch = *s
	if h.Part != nil {
		h.bytes += max(h.At.Position-max(from, h.Part.Repeated), 0)
	}
	if h.hasEnded = h.hasEnded && h.Supply >= feed.Stalled; h.hasEnded {
		h.Horizon = math.MaxUint64
	}
	for _, n := range h.nodes {
		n.moved = len(s.Batches[n.slot].Items) > 0
		jobs = append(jobs, job{n, &s.Batches[n.slot], enters})
	}
	return jobs
}

// end follows the replay of a round.
func (h *host) end() {
	for _, n := range h.nodes {
		if h.Part != nil && h.At.Position > h.Part.Trusted && n.started && n.from <= h.At.Position {
			n.last = n.events
			if h.At.Position > h.Part.Repeated {
				n.noteUnattested(h.At.Position)
			}
		}
	}
	if h.Overlooked != nil && len(h.nodes) > 0 {
		h.nodes[0].gapAfter(0, Overlooked, h.Overlooked.Reason).Clock = h.Overlooked.Clock
	}
	if h.Supply == feed.Ended {
		h.acceptLoss(Lost)
	}
}

// acceptLoss tells the nodes that what has not come by now is lost, if anything may be.
func (h *host) acceptLoss(kind GapKind) {
	if h.hasEnded || h.Loss == nil || h.Failure != "" {
		return
	}
	h.hasEnded = true
	h.Horizon = math.MaxUint64
	for _, n := range h.nodes {
		gap := n.ownGap(lostIn(h.Loss), n.last)
		gap.Kind = kind
		n.lose(n.keep(gap))
	}
}

// conclude judges the end of the recording, if the check has come to it.
func (h *host) conclude(logs *feed.Reader) error {
	if err := logs.Conclude(h.id, &h.Stretch); err != nil {
		return err
	}
	if h.Part != nil && h.Failure == "" && !h.follows {
		if err := h.Part.StrayCheckpoint(h.accountsFor); err != nil {
			h.Failure = err.Error()
		}
	}
	h.acceptLoss(Lost)
	return nil
}

// pin is the place of the host's saved mark, which may be nil, or the place that is being replayed if that is earlier.
func (h *host) pin(saved *mark) mirror.Pin {
	if saved == nil {
		return mirror.Pin{}
	}
	if h.Part != nil && h.At.Position < h.Part.Trusted && h.At.Clock < saved.Places.Last().Clock {
		return h.At.Pin()
	}
	return saved.Places.Last().Pin()
}

// The defaults of Options.MaxWaiting and Options.Patience.
const (
	maxWaiting      = 1 << 17
	defaultPatience = time.Minute
)

// limitWaiting bounds the memory that hosts cost whose messages are read, while their logs do not come.
func (r *run) limitWaiting() {
	waiting := map[*host]int{}
	for _, g := range r.groups {
		accesses := 0 // of macros, which wait for every read before them
		for _, n := range g.nodes {
			accesses += len(n.accesses)
		}
		g.undecided(func(sender *node, reads []receipt) { waiting[sender.host] += len(reads) + accesses })
	}
	for _, h := range r.hosts {
		isAwaited := h.Supply == feed.Stalled && waiting[h] > cmp.Or(r.MaxWaiting, maxWaiting)
		if !h.isAwaited {
			h.awaitedSince = r.now
		} else if isAwaited && r.now.Sub(h.awaitedSince) > cmp.Or(r.Patience, defaultPatience) {
			h.Loss = cmp.Or(h.Loss, &feed.Loss{Reason: feed.NoAnswer, Clock: h.At.Clock})
			h.acceptLoss(Abandoned)
		}
		h.isAwaited = isAwaited
	}
}
