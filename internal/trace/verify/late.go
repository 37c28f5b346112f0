package verify

import (
	"cmp"
	"slices"

	"instep/internal/trace/feed"
)

// A follower goes on without a host whose log has stalled. If nothing was read from that host meanwhile, no cut is left
// out, but its steps of that time then come after the other nodes' later ones. So the follower holds the others' logs
// from where it left the host behind, and begins again there to take such steps in the order of the clock.
// Where it cannot, their time is a gap, unless it is no longer than that between two sampled cuts.

// lateness is what a host has missed of the check, and what is kept of its log for others that have missed some.
type lateness struct {
	// missedUntil is the clock up to which a check has gone on in its groups while it was stalled. It is 0 once it has caught up.
	missedUntil uint64
	// holds has, by each such host of its groups, the place in its own log before which that has missed nothing.
	// The place is zero once it is more than MaxHeld ago. The map is never changed after its round.
	holds map[int]feed.Place
}

// lateSteps stands for those of a node's steps in a round that are of a missed time, and wrote an invariant's variable.
type lateSteps struct {
	clock      uint64 // of the first
	after      int64  // the event before that
	invariants []*invariant
}

// noteLate follows a step that bears on an invariant of several nodes.
func (n *node) noteLate(inv *invariant) {
	if n.item.Clock > n.host.missedUntil || n.isVouched() || slices.Contains(n.late.invariants, inv) {
		return
	}
	if n.late.invariants == nil {
		n.late = lateSteps{clock: n.item.Clock, after: n.events - 1}
	}
	n.late.invariants = append(n.late.invariants, inv)
}

// lead is how much later than a node's late steps the other nodes' states were, which they have met.
func (n *node) lead() uint64 {
	met := n.late.clock
	for _, other := range n.group.nodes {
		if other.host == n.host || !other.started {
			continue
		}
		met = max(met, other.host.before, other.savedAt)
		if !other.isCurrent() && other.former == nil { // it has yet to come to its checkpoint
			met = max(met, n.host.missedUntil)
		}
	}
	return met - n.late.clock
}

const cameTooLate = "its log came after the other nodes' logs of that time had been released, so the invariants were not evaluated there"

// reorder follows a round. It gives errUncut if that had late steps, and going back may judge them better.
func (r *run) reorder() error {
	if r.model == nil || !r.model.lineage.hasInvariants() {
		return nil
	}
	for _, n := range r.nodes {
		if n.late.invariants != nil && r.goesBackFor(n) {
			return errUncut
		}
		n.late = lateSteps{}
	}
	r.noteMissed()
	return nil
}

// goesBackFor reports whether the check is to begin again for a node's late steps. If not, it notes what they have lacked.
func (r *run) goesBackFor(n *node) bool {
	h, lead := n.host, n.lead()
	if lead == 0 {
		return false
	}
	isStepwise := slices.ContainsFunc(n.late.invariants, func(inv *invariant) bool {
		return len(r.stepwise([]string{inv.text}, 1)) > 0 // the marks count too
	})
	mayGoBack := r.Follow && !r.Foreign && n.late.clock > r.marks.reordered[h.id] && !n.group.hasGap()
	if mayGoBack && (isStepwise || lead > feed.MaxSpan) {
		r.marks.reordered[h.id] = h.At.Clock // once for these steps
		return true
	}
	for _, inv := range n.late.invariants {
		inv.hasLapsed.Store(true)
	}
	if lead > feed.MaxSpan && !n.group.hasGap() {
		gap := n.gapAfter(n.late.after, Unjudged, cameTooLate)
		gap.Clock = n.late.clock
		gap.Milliseconds = gap.millisecondsTo(n.late.clock + lead)
	}
	return false
}

// noteMissed notes how far the groups have gone without their stalled hosts, and holds the others' logs for those.
func (r *run) noteMissed() {
	for _, h := range r.hosts {
		if !h.isMissing() && h.Horizon >= h.missedUntil {
			h.missedUntil = 0
		}
	}
	holds := map[*host]map[int]feed.Place{}
	for _, n := range r.nodes {
		h := n.host
		if !h.isMissing() && h.missedUntil == 0 {
			continue
		}
		for _, other := range n.group.nodes {
			peer := other.host
			place, isHeld := peer.holds[h.id]
			if h.isMissing() && peer.At.Clock > h.Bookmark.Places.Last().Clock && peer != h {
				h.missedUntil = max(h.missedUntil, peer.At.Clock)
				if !isHeld {
					place, isHeld = peer.from, true
				}
			}
			if !isHeld {
				continue
			}
			if peer.loggedSince(place) > cmp.Or(r.MaxHeld, MaxHeld) {
				place = feed.Place{}
			}
			if holds[peer] == nil {
				holds[peer] = map[int]feed.Place{}
			}
			holds[peer][h.id] = place
		}
	}
	for _, h := range r.hosts {
		h.holds = holds[h]
	}
}

// isMissing reports whether the host is stalled by more than a witness that is a block behind.
func (h *host) isMissing() bool { return h.Supply == feed.Stalled && (h.Loss != nil || h.Dir == nil) }

// loggedSince is how many bytes of its present log the host has written after a place.
func (h *host) loggedSince(p feed.Place) int64 {
	if p.Log != h.At.Log {
		return h.At.Position
	}
	return h.At.Position - p.Position
}

// held is the earliest place that is held, or zero.
func (l *lateness) held() (first feed.Place) {
	for _, p := range l.holds {
		if p.Branch != 0 && (first.Branch == 0 || cmp.Or(cmp.Compare(p.Clock, first.Clock), cmp.Compare(p.Position, first.Position)) < 0) {
			first = p
		}
	}
	return first
}
