package verify

import (
	"fmt"
	"slices"

	"instep/internal/engine/disk/record"
	"instep/internal/trace/feed"
)

// This file follows a node from one part of its host's recording to the next, and notes what is missing on the way.

// origin is how a node's replay began in the present part.
type origin struct {
	started bool  // the node has a state
	from    int64 // the position of that state. The events before it are passed over.
	isLate  bool  // the replay did not begin with the node's first event
	// savedAt is the clock of the checkpoint at which it began instead, or less until the log has been read up to that.
	savedAt uint64
	// mayBeEarly says that the state may be from later than its clock. Blocks store only how far the clock has moved,
	// so a host that has stepped over damage may be behind its own past until it hears from another.
	mayBeEarly bool
	// hasSavedReads says that the reads before that have yet to be noted, and isUnmarked that no mark has them all.
	hasSavedReads, isUnmarked bool
	// repeating says that this check has replayed the current event before, in another part. It is run only for the
	// state.
	repeating bool
}

// losses is what a node's recording lacks.
type losses struct {
	gaps []*Gap
	// lost is the last gap in which whole boots may have been lost. It is not among the gaps while nothing depends
	// on it.
	lost *Gap
	last int64 // the number of the last event that has been checked, by this check or by an earlier one
	// unattested is as of that event.
	unattested unattested
	// unwitnessed says that the node's host last started without a witness to its disk.
	unwitnessed bool
	// unrecordedUntil is a clock up to which other nodes may have read what the node's state has not sent.
	unrecordedUntil uint64
	// unmatchedAt is the clock of the round's first read of what the node may not have sent by then, or 0.
	unmatchedAt uint64
	past        uint64 // the highest clock in the parts that this check has left
	// uncomparedUntil is the clock of the last read of the node's that this check has not compared with its sending.
	uncomparedUntil uint64
	// contested has, by reader, the clock of the round's first read of the node's that a later part may explain.
	contested map[*host]uint64
	// former is the node as it left a part, while it lags: while its state in the next is not its latest.
	former    *node
	isLagging bool
	// hasForgotten says that the node has lost flushed events since the invariants last held.
	hasForgotten bool
}

// isVouched reports whether the current item has been judged before, by this check or by an earlier one.
func (n *node) isVouched() bool { return n.item.End <= n.host.Part.Trusted }

// wasJudged reports whether an earlier check has judged a read.
func (n *node) wasJudged(read *receipt) bool {
	return n.host.prior != nil && read.at.clock <= n.host.prior.Clock && !read.owed
}

// isPast reports whether a clock is from before the end of a part that the check has left.
// An old disk may bring back events that no copy had, after the reads and boots that really followed them.
func (n *node) isPast(clock uint64) bool { return clock <= n.past }

// passOverRead notes that a read is out of order only because its log is.
func (n *node) passOverRead(read *receipt) {
	if !n.wasJudged(read) {
		n.gapAfter(0, Unmatched, "its disk went back to an earlier log, and some reads in that could not be compared")
	}
}

// hasGap reports whether the node has a gap for a reason, other than one that this check may close.
func (n *node) hasGap(reason string) bool {
	return slices.ContainsFunc(n.gaps, func(gap *Gap) bool { return gap.Reason == reason && !gap.mayClose() })
}

func (n *node) gap(kind GapKind, reason string) *Gap { return n.gapAfter(n.events, kind, reason) }

// gapAfter notes a gap that is no loss, unless it is known.
func (n *node) gapAfter(event int64, kind GapKind, reason string) *Gap {
	return n.keep(n.ownGap(&Gap{Kind: kind, Reason: reason}, event))
}

// unreported makes a gap that counts only once a message is read that was sent in it.
func (n *node) unreported(reason string) *Gap {
	return n.ownGap(&Gap{Kind: Unmatched, Reason: reason}, n.last)
}

// beforeReplay is such a gap for what the node sent before its base.
func (n *node) beforeReplay() *Gap {
	return n.ownGap(&Gap{Kind: Uncompared, Reason: uncompared}, n.last)
}

// ownGap is the node's share of a gap, after one of its events.
func (n *node) ownGap(g *Gap, after int64) *Gap {
	own := *g
	own.Host = n.host.id
	own.Node = n.id
	own.After = after
	return &own
}

// keep adds a gap to the node's, and gives it. If that is known, it gives the known one.
func (n *node) keep(g *Gap) *Gap {
	for _, known := range n.gaps {
		switch {
		case known == g, g.Resumes > 0 && known.Resumes == g.Resumes && known.After <= g.After:
			return known
		case known.After == g.After && known.Reason == g.Reason && (!g.isLoss() || known.Clock == g.Clock):
			known.isRecalled = false
			return known
		}
	}
	n.gaps = append(n.gaps, g)
	return g
}

// lose notes that a gap has taken the end of the node's last boot, and perhaps whole boots after it.
func (n *node) lose(g *Gap) {
	n.lost = g
	n.loseShowings(g, 0)
	if len(n.boots) > 0 && n.boots[len(n.boots)-1].lost == nil {
		n.boots[len(n.boots)-1].lost = g
	}
}

// closeLoss notes that the node runs again, which bounds the loss before its boot.
func (n *node) closeLoss() {
	if g := n.lost; g != nil && g.isLoss() && g.AtMost == 0 && !n.isVouched() {
		g.AtMost = g.millisecondsTo(n.item.Clock)
	}
}

func (n *node) allGaps() (gaps []Gap) {
	for _, g := range n.gaps {
		plain := *g
		plain.isRecalled = false
		gaps = append(gaps, plain)
	}
	return gaps
}

// noteUnrecorded counts a message that the node sent in a gap, and that was read at a clock.
func (n *node) noteUnrecorded(gap *Gap, clock uint64) {
	n.keep(gap).count(1, clock)
	n.noteUncompared(clock)
}

const uncompared = "its older segments were deleted before all their messages had been compared"

// enter starts the node at its base in its host's new part.
func (n *node) enter() {
	p := n.host.Part
	base := p.Bases[n.slot]
	n.keepFormer()
	n.origin = origin{isLate: base != 0, started: base == 0, repeating: base == 0 && p.Repeated > 0}
	n.events = 0
	n.uncompared = nil
	n.opened = nil
	n.forgetBoot()
	version := n.model
	if base == 0 {
		version = n.model.lineage.modelOf(p.First().Schema)
	}
	if n.err = n.become(version); n.err != nil || base == 0 {
		return
	}
	var before *boot // the last one of the parts before
	if len(n.boots) > 0 {
		before = n.boots[len(n.boots)-1]
	}
	for file := range p.BasesOf(n.slot) {
		if n.load(file) || n.failure != nil || n.err != nil {
			break
		}
	}
	if n.repeating {
		return
	}
	if n.group != nil {
		n.group.postbook.interrupt(n.id)
	}
	n.lost = n.beforeReplay()
	n.hasSavedReads = n.started
	if n.isUnmarked = n.started && n.from > p.Trusted; n.isUnmarked {
		n.lost = n.keep(n.skippedGap(fmt.Sprintf(", so it is followed from event %d", n.events+1), n.events+1))
	}
	n.loseShowings(n.lost, untilFurtherNotice)
	if n.started {
		n.boot.before = n.lost
	}
	if before != nil && before.lost == nil {
		before.lost = n.lost
	}
}

// skippedGap is the gap between the node's last checked event and its base.
func (n *node) skippedGap(outcome string, resumes int64) *Gap {
	p := n.host.Part
	kind, reason := Deleted, deletedFirst
	switch {
	case p.Floor.Position > 0 && n.host.isOutgrown:
		kind, reason = Outgrown, skippedBacklog
	case p.Floor.Position > 0:
		kind, reason = Acknowledged, skippedFailure
	case p.LostAt(n.slot, p.Trusted) > 0:
		kind, reason = Unreplayable, "damage to its host's disk took its state"
	case p.IsUpgraded():
		kind, reason = Unreplayable, "its older events were recorded by another design"
	}
	return n.ownGap(&Gap{Kind: kind, Reason: reason + outcome, Clock: p.CheckedBefore(), Resumes: resumes}, n.last)
}

// passOver notes that an item is not replayed, since the node has no state.
func (n *node) passOver() {
	if n.item.Size > 0 && !n.isVouched() && n.lost.Kind == Uncompared {
		n.lost = n.keep(n.skippedGap(", and it has no checkpoint to be followed from", 0))
	}
}

// rejoin ends the repeating. If the node goes on in the same boot, that takes over what layer 2 has not matched yet.
func (n *node) rejoin() {
	n.repeating = false
	b := n.boot
	if b == nil || n.item.Boot != nil {
		return
	}
	old := n.bootOf(b.nonce)
	for i := range b.outboxes {
		box := &b.outboxes[i]
		box.origin = box.first
		if old != nil && old.outboxes != nil && old.outboxes[i].next() == box.first {
			left := box.left
			*box = old.outboxes[i]
			box.left = max(box.left, left)
		}
	}
	b.before = n.beforeReplay()
	if old == nil {
		n.boots = append(n.boots, b)
		return
	}
	b.number = old.number
	n.boots[slices.Index(n.boots, old)] = b
}

// hostBoot notes that the node's process has started, perhaps without the end of its log.
func (n *node) hostBoot(s *record.Segment) {
	n.boot = nil
	n.logEnd = s.Clock
	n.beside = s.Boot.Beside
	n.unwitnessed = feed.IsUnwitnessed(s.Boot)
	loss := n.host.LossBefore(s, n.hasCheckedAround(s.Boot.Flushed, s.Clock))
	if loss == nil || n.repeating {
		return
	}
	if n.isVouched() {
		n.lose(n.knownLoss())
		n.hasForgotten = n.lost.tookFlushed()
		return
	}
	after := n.events
	if s.Start.Position == 0 || n.host.Part.GoesBack(s.Start) {
		after = n.last
	}
	n.lose(n.keep(n.ownGap(lostIn(loss), after)))
	n.hasForgotten = n.hasForgotten || loss.Extent >= feed.Flushed
}

// hasCheckedAround reports whether a receipt's clock is in no loss of the node's, and before one that began before
// its log's end. The receipt's block has then been checked, and its absence was judged with that loss.
func (n *node) hasCheckedAround(flushed, end uint64) bool {
	covers := func(g *Gap) bool {
		return g.isLoss() && g.Clock < flushed && (g.AtMost == 0 || g.millisecondsTo(flushed) <= g.AtMost)
	}
	follows := func(g *Gap) bool { return g.isLoss() && flushed <= g.Clock && g.Clock < end }
	return slices.ContainsFunc(n.gaps, follows) && !slices.ContainsFunc(n.gaps, covers)
}

// knownLoss is the last loss that an earlier check found.
func (n *node) knownLoss() *Gap {
	for _, g := range slices.Backward(n.gaps) {
		if g.isLoss() {
			return g
		}
	}
	return n.beforeReplay()
}
