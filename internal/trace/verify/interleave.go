package verify

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"instep/internal/trace/feed"
	"instep/internal/trace/parallel"
)

// This file judges the invariants of several nodes at every step. It replays a group's share of a round in the order
// of the clock, so that each event ends a cut, and evaluates those invariants whose variables the event has written.
//
// Whether such a cut is consistent shows only when the round's reads have been matched. So an invariant that is
// false at one is a finding until then.

// interleaving is a group's round, while it is replayed in that order and until its invariants have been judged.
type interleaving struct {
	rest []feed.Batch // by node: the items that it has yet to begin
	// awaited has, by node, the clock of the last read that waited for its log as the round began.
	awaited   []uint64
	findings  []*finding
	cut       []*node                // as cutAfter last gave it
	seen      []*node                // that cut, as the tracker's version reads it
	tracker   *tracker               // nil until it is needed
	laggard   *node                  // for whose sake a cut after the marks was left out, if one was
	slow      func(invariant string) // as in Options
	stopwatch func() time.Time       // what an invariant costs decides only whether it is sampled
}

func momentOf(it *feed.Item) moment { return moment{clock: it.Clock, order: it.Order} }

// next takes the earliest items of a node, up to the first of another. It gives -1 if none is left.
func (in *interleaving) next() (index int, piece feed.Batch) {
	index = -1
	first, second := moment{clock: math.MaxUint64}, moment{clock: math.MaxUint64}
	for i, b := range in.rest {
		if len(b.Items) == 0 {
			continue
		}
		if at := momentOf(&b.Items[0]); index < 0 || at.compare(first) < 0 {
			index, first, second = i, at, first
		} else if at.compare(second) < 0 {
			second = at
		}
	}
	if index < 0 {
		return -1, piece
	}
	b := &in.rest[index]
	count := 1
	for count < len(b.Items) && momentOf(&b.Items[count]).compare(second) < 0 {
		count++
	}
	piece, *b = b.Split(count)
	return index, piece
}

func (g *group) beginInterleaving() {
	in := &interleaving{rest: make([]feed.Batch, len(g.nodes)), awaited: make([]uint64, len(g.nodes)), cut: make([]*node, len(g.nodes))}
	in.seen = make([]*node, len(g.nodes))
	var reached uint64 // the marks may hold later reads
	for _, n := range g.nodes {
		reached = max(reached, n.host.before)
	}
	g.undecided(func(sender *node, reads []receipt) {
		in.awaited[sender.index] = max(in.awaited[sender.index], min(reads[len(reads)-1].at.clock, reached))
	})
	g.interleaving = in
}

// interleave is replay with one worker for each group.
func (r *run) interleave(jobs []job, workers int) {
	turns := schedule(jobs)[:len(r.groups)]
	parallel.For(workers, len(turns), func(w, turn int) {
		g := jobs[turns[turn][0]].node.group
		g.beginInterleaving()
		g.interleaving.slow, g.interleaving.stopwatch = r.Slow, r.Now
		recent := recentMessages{}
		for _, i := range turns[turn] {
			n := jobs[i].node
			n.recent = recent
			g.interleaving.rest[n.index] = *jobs[i].batch
		}
		workerOf := func(m *model) *worker { return &m.workers[w] }
		for i, piece := g.interleaving.next(); i >= 0; i, piece = g.interleaving.next() {
			g.nodes[i].follow(&piece, workerOf)
		}
		for _, n := range g.nodes {
			n.recent = nil
		}
		g.interleaving.tracker.release()
		g.check()
		g.interleaving = nil
	})
}

// A follower must keep up, so it leaves to the cuts what is too dear. It interleaves only rounds of up to
// maxInterleaved bytes, and gives each invariant one part in creditShare of the time, of which that can save maxCredit.
// An evaluation takes at most maxCharge of it, since the process may have been paused meanwhile.
const (
	maxInterleaved = 64 << 10
	creditShare    = 100
	maxCredit      = 250 * time.Millisecond
	maxCharge      = maxCredit / 5
)

// stepping is how an invariant is faring at the steps, in all groups.
type stepping struct {
	hasLapsed atomic.Bool  // it was not judged after some step
	spent     atomic.Int64 // of maxCredit
	excess    atomic.Int64 // how much longer than slowStep its latest evaluations have taken together
	isSlow    atomic.Bool
}

// A replay has no such limit. It calls an invariant slow once that has taken slowExcess more than slowStep for each step.
const (
	slowStep   = 200 * time.Microsecond
	slowExcess = 2 * time.Second
)

// becomesSlow counts an evaluation.
func (s *stepping) becomesSlow(took time.Duration) bool {
	if took < slowStep && s.excess.Load() <= 0 {
		return false
	}
	return s.excess.Add(int64(took-slowStep)) > int64(slowExcess) && !s.isSlow.Swap(true)
}

func (s *stepping) isTooDear() bool { return s.spent.Load() > int64(maxCredit) }

// renewCredit gives the invariants their share of the time since the last call, but for those that have run out.
func (r *run) renewCredit() {
	earned := int64(r.now.Sub(r.credited) / creditShare)
	r.credited = r.now
	for _, m := range r.model.lineage.models {
		for _, inv := range m.invariants {
			if !inv.isTooDear() {
				inv.spent.Store(max(inv.spent.Load()-earned, 0))
			}
		}
	}
}

// spendCredit leaves all invariants to the cuts, so that the round of an interrupted replay ends soon.
func (r *run) spendCredit() {
	for _, m := range r.model.lineage.models {
		for i := range m.invariants {
			m.invariants[i].spent.Store(math.MaxInt64)
		}
	}
}

// checkStep follows an event, given the bits of the variables that it wrote.
func (n *seat) checkStep(written uint64) {
	n.untracked |= written
	if !n.isNoted() {
		return
	}
	n.checkClauses(written)
	g := n.group
	// Another version may make its variables of any of the node's.
	isMixed := g.interleaving != nil && slices.ContainsFunc(g.nodes, func(other *node) bool { return other.model != n.model })
	due := n.due[:0]
	for i, reads := range n.reads {
		inv := &n.model.invariants[i]
		isOfClauses := inv.isOfClauses && (!inv.asksIfMixed() || len(n.model.lineage.models) == 1)
		switch {
		case reads&written == 0 && !isMixed:
		case isOfClauses && !slices.ContainsFunc(n.lapses, func(l lapse) bool { return l.invariant == inv }):
		case g.interleaving == nil || g.retryAt[inv.text] > 0 || inv.isTooDear():
			n.noteLate(inv)
			n.leaveUnjudged(inv, n.isVouched())
		default:
			n.noteLate(inv)
			due = append(due, inv)
		}
	}
	if n.due = due; len(due) > 0 {
		g.testStep(n.node, due)
	}
}

// leaveUnjudged notes that an invariant is not judged after an event, which an earlier check may have passed.
func (n *node) leaveUnjudged(inv *invariant, isVouched bool) {
	if isVouched {
		n.reliesOnMarks = true
	} else if !inv.hasLapsed.Load() { // a store would take the line from the other cores
		inv.hasLapsed.Store(true)
	}
}

// testStep evaluates some invariants at the cut that ends with a node's last event.
func (g *group) testStep(mover *node, due []*invariant) {
	in := g.interleaving
	nodes, laggard := g.cutAfter(mover)
	if laggard != nil && mover.item.Clock > g.marked() {
		in.laggard = laggard
	} else if laggard != nil {
		for _, inv := range due {
			mover.leaveUnjudged(inv, mover.isVouched())
		}
	}
	if laggard != nil || slices.ContainsFunc(g.nodes, func(n *node) bool { return n.failure != nil || n.err != nil }) {
		return
	}
	mover.state.PutDeferred()
	g.mover = mover
	t := g.trackerAt(nodes)
	var v *views
	began := in.stopwatch()
	for _, inv := range due {
		if !t.confirms(inv) {
			if v == nil {
				v = g.viewsOf(nodes)
			}
			g.testWhole(v, nodes, inv)
		}
		ended := in.stopwatch()
		if mover.host.follows {
			inv.spent.Add(int64(min(ended.Sub(began), maxCharge)))
		} else if in.slow != nil && inv.becomesSlow(ended.Sub(began)) {
			in.slow(inv.text)
		}
		began = ended
	}
	if v != nil {
		v.close()
	}
}

// testWhole evaluates an invariant as it was written, at the cut after a step.
func (g *group) testWhole(v *views, nodes []*node, inv *invariant) {
	in := g.interleaving
	if !v.cuts[0].isDue(inv.text) {
		g.testUndue(v.cuts[0], inv.text)
		return
	}
	g.testSpared(v.cuts[0], inv.text)
	if f := g.find(v, nodes, inv.text, in.findings); f != nil {
		f.invariant, f.isVouched = inv, g.mover.isVouched()
		for _, n := range nodes {
			f.latest = max(f.latest, n.item.Clock)
		}
		in.findings = append(in.findings, f)
	}
}

// cutAfter is consistentCut for the middle of a round, as far as earlier rounds show.
func (g *group) cutAfter(mover *node) (nodes []*node, laggard *node) {
	nodes = g.interleaving.cut
	for i, n := range g.nodes {
		rest := g.interleaving.rest[i].Items
		awaitsCheckpoint := mover.item.Clock < n.savedAt || len(rest) > 0 && rest[0].End <= n.from
		if awaited := g.interleaving.awaited[i]; n == mover && n.item.Clock <= awaited || len(rest) > 0 && 0 < awaited && rest[0].Clock <= awaited {
			return nil, n
		}
		if nodes[i] = n.standIn(n.isCurrent() && !awaitsCheckpoint, max(n.host.before, n.item.Clock)); nodes[i] == nil {
			return nil, n
		}
	}
	return nodes, nil
}

// judgeFindings follows the matching of an interleaved round's reads. It reports false if it fails the run.
func (g *group) judgeFindings() bool {
	in := g.interleaving
	if in == nil {
		return true
	}
	if in.laggard != nil {
		g.leaveOut(in.laggard)
	}
	for _, f := range in.findings {
		isOwed := f.clock > g.marked()
		switch sender := g.unprovenBy(max(f.clock, f.latest)); {
		case sender != nil && isOwed:
			g.leaveOut(sender)
		case sender != nil || f.unknown != nil && !isOwed:
			f.mover.leaveUnjudged(f.invariant, f.isVouched)
		case !g.admits(f) && f.unknown == nil:
			return false
		}
	}
	return true
}

// unprovenBy gives a node whose state, at a clock of the round, may not have sent all that had been read from it.
func (g *group) unprovenBy(clock uint64) (found *node) {
	for _, n := range g.nodes {
		if 0 < n.unmatchedAt && n.unmatchedAt <= clock {
			found = n
		}
	}
	g.undecided(func(sender *node, reads []receipt) {
		if reads[0].at.clock <= clock {
			found = sender
		}
	})
	return found
}
