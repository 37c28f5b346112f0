package verify

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/disk/record"
	"instep/internal/trace/feed"
	"instep/internal/trace/parallel"
	"instep/internal/trace/replay"
)

// conclude judges the ends of the logs, and gives the verdict.
func (r *run) conclude(logs *feed.Reader, failed bool) (*Result, error) {
	errs := make([]error, len(r.hosts))
	parallel.For(len(r.hosts), len(r.hosts), func(_, i int) { errs[i] = r.hosts[i].conclude(logs) })
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	r.concluded = true
	for _, g := range r.groups {
		g.checkSightings()
		g.checkLinks()
		g.checkMacros(g.judgedUpTo())
		if !failed {
			g.checkInvariants()
			g.writeOff(g.overdue)
			g.writeOff(g.debt)
		}
		g.closeUncompared(r.SkipMacros)
		r.behind = r.behind || !failed && g.judgedUpTo() != math.MaxUint64
	}
	result := r.verdict()
	if !r.Endless {
		result.SettleLetters(r.recording.Generation)
	}
	return result, nil
}

// verdict is that on what has been judged so far. It changes nothing.
func (r *run) verdict() *Result {
	result := &Result{
		Result: Pass, Gaps: []Gap{}, LostTails: []LostTail{}, Invariants: r.Invariants,
		Clock: r.clock, LastCut: r.clock, Latest: r.latest, Seconds: r.now.Sub(r.began).Seconds(), Pins: map[int]mirror.Pin{},
		Held: map[int]mirror.Pin{}, UnreadAfter: map[int]uint64{}, Letters: r.letters(), FirstBad: r.invented,
	}
	for _, h := range r.hosts {
		r.addHost(result, h)
	}
	for _, g := range r.groups {
		result.Messages += g.messages
		result.Cuts += g.cuts
		switch {
		case g.isWrittenOff || r.concluded:
		case r.isLate(&g.debt):
			if !g.hasGap() {
				result.Gaps = append(result.Gaps, *g.debt.gap())
			}
		case g.debt.isSuspect:
			result.Clock = min(result.Clock, g.debt.from-1)
		}
	}
	if r.model != nil {
		result.Invariants = nil
		for _, m := range r.model.lineage.models {
			result.Invariants = union(result.Invariants, m.wanted)
			result.Unexecuted = union(result.Unexecuted, m.unexecuted)
		}
	}
	feared, judged := r.fearedGaps()
	result.Clock = min(result.Clock, judged)
	for _, n := range r.nodes {
		r.addNode(result, n)
		if gap := feared[n]; gap != nil && !r.isStarting(n.host) {
			result.Gaps = append(result.Gaps, *gap)
		}
	}
	if r.model != nil {
		result.Stepwise = r.stepwise(result.Invariants, result.CheckedBefore)
	}
	if f := result.FirstBad; f != nil && f.Limit {
		reason := fmt.Sprintf("the check ends here, %s: %s: %s", cannotFollow, f.Pos, f.Reason)
		result.FirstBad = nil
		result.Gaps = append(result.Gaps, Gap{Kind: Limit, Host: f.Host, Node: f.Node, After: f.Event - 1, Reason: reason})
	}
	r.sortGaps(result)
	result.Gaps = append(result.Gaps, r.unvouchedGaps(result.CheckedBefore)...)
	if r.behind {
		result.Gaps = append(result.Gaps, RunGap(Unfinished, "the check was interrupted before it had caught up with the logs"))
	}
	if r.Foreign && r.model != nil && len(r.model.lineage.models) > 1 {
		result.Gaps = append(result.Gaps, RunGap(Unjudged, ofOtherVersions))
	}
	if r.Redact {
		result.redactGaps()
	}
	result.decide()
	if r.concluded && (r.Groups == nil || len(r.Groups) == r.recording.Groups) {
		result.RequireAStep()
	}
	return result
}

const ofOtherVersions = "the run has events of other versions of the design, which were held against those, and not against the given one"

// RequireAStep takes a pass back if it rests on no step. It is for the verdict on all of a cluster's groups, since some may be idle.
func (r *Result) RequireAStep() {
	if r.Result == Pass && r.Steps == 0 && r.CheckedBefore == 0 {
		r.Gaps = append(r.Gaps, RunGap(Unfinished, "the recording holds no step"))
		r.decide()
	}
}

// startTime is how long a follower that has just begun withholds its verdict for a host that it has not found.
const startTime = 10 * time.Second

func (r *run) isStarting(h *host) bool {
	return h.Part == nil && r.Follow && !r.concluded && r.now.Sub(r.began) < startTime
}

func (r *run) addHost(result *Result, h *host) {
	// Each check of some of a host's nodes counts their part of its log, so that merged results count it once.
	result.Bytes += h.bytes * int64(len(h.nodes)) / int64(len(h.Nodes)-len(h.Vacant))
	for _, n := range h.Held() {
		if r.wants(n.Group) {
			result.Nodes++
		}
	}
	if pin := h.pin(r.marks.Hosts[h.id]); pin.Branch != 0 {
		result.Pins[h.id] = pin
	}
	if m := r.marks.Hosts[h.id]; m != nil && m.Held.Branch != 0 && (h.Part == nil || m.Held.Clock <= h.At.Clock) {
		result.Held[h.id] = m.Held.Pin()
	}
	if h.isAwaited {
		result.Awaited = append(result.Awaited, h.id)
	}
	if h.Supply == feed.Stalled {
		result.UnreadAfter[h.id] = h.Horizon
	}
	if h.Loss != nil {
		result.Unavailable = append(result.Unavailable, h.id)
	}
	switch {
	case h.Failure != "":
		result.FirstBad = earlier(result.FirstBad, r.logFailure(h, fmt.Sprintf("host %d: %s", h.id, h.Failure)))
	case r.isStarting(h):
		result.Clock = 0
	case r.model == nil:
		result.Gaps = append(result.Gaps, Gap{Kind: Lost, Host: h.id, Node: -1, Reason: feed.MissingLog})
	}
}

// fearedGaps gives, by node, what is lost if the hosts that have gone silent stay so.
// The clock is that up to which all other reads have been judged, or the highest.
func (r *run) fearedGaps() (feared map[*node]*Gap, judged uint64) {
	feared = map[*node]*Gap{}
	for _, n := range r.nodes {
		if h := n.host; h.Loss != nil && !h.hasEnded {
			feared[n] = n.ownGap(lostIn(h.Loss), n.last)
		}
	}
	judged = math.MaxUint64
	for _, g := range r.groups {
		g.undecided(func(sender *node, reads []receipt) {
			if gap := feared[sender]; gap != nil {
				gap.count(len(reads), reads[len(reads)-1].at.clock)
			} else {
				judged = min(judged, reads[0].at.clock-1)
			}
		})
	}
	return feared, judged
}

func (r *run) addNode(result *Result, n *node) {
	result.Events += n.replayed
	result.Steps += n.taken
	result.Checkpoints += n.checkpoints
	result.Restarts += n.restarts
	result.CheckedBefore += n.checkedBefore()
	result.RewrittenCompared += n.audits[replay.Compared]
	result.RewrittenUncompared += n.audits[replay.Uncompared]
	for _, gap := range n.allGaps() {
		if !r.SkipMacros || gap.Kind != Unrunnable {
			result.Gaps = append(result.Gaps, gap)
		}
	}
	result.Gaps = append(result.Gaps, n.unauditedGaps()...)
	result.FirstBad = earlier(result.FirstBad, n.failure)
	if n.stop != nil {
		stop := *n.stop
		if r.Redact {
			stop.Reason = "(left out)"
		}
		result.Stopped = append(result.Stopped, stop)
	}
}

// sortGaps turns into lost tails the gaps that no surviving event depends on,
// and into a failure the first loss that no listed fault explains.
func (r *run) sortGaps(result *Result) {
	all := result.Gaps
	result.Gaps = []Gap{}
	for _, gap := range all {
		result.Unrecorded += gap.Messages
		if gap.isLoss() && !r.mayHaveLost(gap.Host) && result.FirstBad == nil {
			result.FirstBad = r.unexplained(gap)
		}
		if gap.Loss.Unwatched && gap.AtMost > maxUnwatched && !r.isBlackout(gap, all) {
			gap.Reason += ", and its copy was not live"
			gap.Loss.Extent = feed.Unbounded
		}
		if gap.Loss.Copied && r.isBlackout(gap, all) {
			gap.Loss.Extent = max(gap.Loss.Extent, feed.Unbounded) // its keepers may have gone back with it
		}
		if gap.isHarmless() && gap.Node >= 0 && r.groupOf(gap.Node).hasEvents() {
			result.LostTails = append(result.LostTails, gap.tail(r.groupOf(gap.Node).id))
		} else {
			result.Gaps = append(result.Gaps, gap)
		}
	}
}

// mayHaveLost reports whether Losses allows a gap in a host's log, which has the past of the hosts that its nodes came from.
func (r *run) mayHaveLost(host int) bool {
	isListed := func(host int) bool { return slices.Contains(r.Losses, host) }
	return r.Losses == nil || isListed(host) || slices.ContainsFunc(r.recording.Hosts[host].Ancestors, isListed)
}

func (r *run) groupOf(node int) *group { return r.group(r.recording.Table.Nodes[node].Group) }

// maxUnwatched is the longest loss, in milliseconds, that is a lost tail although no live copy shows where it began.
const maxUnwatched = 2000

// isBlackout reports whether each node of a loss's group lost its tail at that time, as when all lose their power.
func (r *run) isBlackout(loss Gap, all []Gap) bool {
	outlasts := func(a, b Gap) bool { return a.AtMost == 0 || a.millisecondsTo(b.Clock) <= a.AtMost }
	return loss.Node >= 0 && !slices.ContainsFunc(r.groupOf(loss.Node).nodes, func(n *node) bool {
		return !slices.ContainsFunc(all, func(other Gap) bool {
			return other.isLoss() && other.Node == n.id && outlasts(other, loss) && outlasts(loss, other)
		})
	})
}

func (r *run) unexplained(gap Gap) *Failure {
	h := r.hosts[slices.IndexFunc(r.hosts, func(h *host) bool { return h.id == gap.Host })]
	f := r.logFailure(h, gap.Reason+", and no listed fault explains that")
	if gap.Node >= 0 {
		f.Node = gap.Node
		f.Group = r.recording.Table.Nodes[gap.Node].Group
		f.Event = gap.After + 1
	}
	return f
}

// hasEvents reports whether any of the group's run has been checked.
func (g *group) hasEvents() bool {
	return slices.ContainsFunc(g.nodes, func(n *node) bool { return n.taken > 0 || n.checkedBefore() > 0 })
}

// logFailure places a fault of a whole log after the last good event of its first node.
func (r *run) logFailure(h *host, reason string) *Failure {
	var first record.NodeID
	for _, first = range h.Held() {
		if r.wants(first.Group) {
			break
		}
	}
	f := &Failure{
		Layer: LayerLog, Host: h.id, Group: first.Group, Node: h.Table.NodeID(first.Group, first.Index),
		Event: 1, Clock: h.At.Clock + 1, Reason: reason,
	}
	if len(h.nodes) > 0 {
		f.Event = h.nodes[0].events + 1
	}
	return f
}

// decide sets Result and Sampled by what was found.
func (r *Result) decide() {
	r.Sampled = r.sampled()
	r.judgeLetters()
	switch {
	case r.FirstBad != nil:
		r.Result = Fail
	case len(r.Gaps) > 0:
		r.Result = Gaps
	default:
		r.Result = Pass
	}
}

// Merge is the verdict on several sets of groups of one cluster, given the verdict on each.
func Merge(results ...*Result) *Result {
	whole := &Result{Gaps: []Gap{}, LostTails: []LostTail{}}
	var sampled []string
	for i, part := range results {
		whole.Events += part.Events
		whole.Bytes += part.Bytes
		whole.FirstBad = earlier(whole.FirstBad, part.FirstBad)
		whole.Gaps = append(whole.Gaps, part.Gaps...)
		whole.LostTails = append(whole.LostTails, part.LostTails...)
		whole.Stopped = append(whole.Stopped, part.Stopped...)
		whole.Unrecorded += part.Unrecorded
		whole.Letters = whole.Letters.merge(part.Letters)
		whole.Nodes += part.Nodes
		whole.Steps += part.Steps
		whole.Messages += part.Messages
		whole.Restarts += part.Restarts
		whole.Checkpoints += part.Checkpoints
		whole.RewrittenCompared += part.RewrittenCompared
		whole.RewrittenUncompared += part.RewrittenUncompared
		whole.CheckedBefore += part.CheckedBefore
		whole.Unexecuted = union(whole.Unexecuted, part.Unexecuted)
		whole.Invariants = union(whole.Invariants, part.Invariants)
		sampled = union(sampled, part.sampled())
		whole.Cuts += part.Cuts
		whole.Seconds = max(whole.Seconds, part.Seconds)
		if i == 0 || part.Clock < whole.Clock {
			whole.Clock = part.Clock
		}
	}
	whole.Stepwise = without(whole.Invariants, sampled)
	whole.decide()
	return whole
}

// union adds to a list those names that it lacks.
func union(names, more []string) []string {
	for _, name := range more {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// without is a copy of a list that lacks some names.
func without(names, unwanted []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(unwanted, name) })
}

// sampled lists the invariants that were judged only at cuts.
func (r *Result) sampled() []string { return without(r.Invariants, r.Stepwise) }

// Unjudged says which limit of the evaluator kept a part of the recording from being checked. It is empty if none did.
func (r *Result) Unjudged() string {
	for _, g := range r.Gaps {
		if g.isOfLimit() {
			return "a recording was not checked to its end: " + g.String()
		}
	}
	return ""
}

// CountGaps counts those of a kind.
func (r *Result) CountGaps(kind GapKind) int {
	return len(slices.DeleteFunc(slices.Clone(r.Gaps), func(g Gap) bool { return g.Kind != kind }))
}
