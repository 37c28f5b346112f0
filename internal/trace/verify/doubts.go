package verify

import (
	"maps"
	"slices"
)

// This file judges a cut that may join several runs of the design. In a run, a node that has not booted since its start
// is in its initial state. An invariant is broken if it is false in each run that the cut may be in, and holds if it is
// true in each. Anything else is a doubt, which is a gap until the recording rules out enough of those runs.

// births has the clock of each node's boot at a cut. It is 0 where that is unknown or does not matter.
type births []uint64

// birthsOf gives those of a cut, whose nodes may be copies of the group's or replays of them.
func (g *group) birthsOf(nodes []*node) births {
	all := make(births, len(nodes))
	if slices.ContainsFunc(nodes, func(n *node) bool { return !g.hasRuns(n.model) }) {
		return all
	}
	for i, n := range nodes {
		if l := g.nodes[i].lifetimeOf(n.nonce); l != nil {
			all[i] = l.From
		}
	}
	return all
}

// firsts gives, for each run that the cut may be in, the first birth that is of it. The earliest run is the last.
// Runs with the same nodes count as one.
func (g *group) firsts(born births) (firsts []uint64) {
	last := slices.Max(born)
	for _, start := range g.runsUntil(last) {
		first := last
		for _, clock := range born {
			if clock >= start {
				first = min(first, clock)
			}
		}
		firsts = append(firsts, first)
	}
	return slices.Compact(firsts)
}

// views is a cut in each run that it may be in.
type views struct {
	born   births
	firsts []uint64
	cuts   []*cut
}

func (g *group) viewsOf(nodes []*node) *views {
	v := &views{born: g.birthsOf(nodes)}
	v.firsts = g.firsts(v.born)
	for _, first := range v.firsts {
		inRun := slices.Clone(nodes)
		for i, n := range nodes {
			if v.born[i] < first && n.started {
				inRun[i] = n.unstarted()
			}
		}
		v.cuts = append(v.cuts, newCut(inRun))
	}
	return v
}

// unstarted gives the node in its initial state.
func (n *node) unstarted() *node {
	fresh := *n
	fresh.state, _ = n.model.initial(n.member, nil) // it had one when it took this version
	return &fresh
}

func (v *views) close() {
	for _, c := range v.cuts {
		c.close()
	}
}

// due lists the invariants that are to be evaluated.
func (v *views) due() []string { return v.cuts[0].due() }

// test gives an invariant's violations, by the index of their cuts, and a breach that is no violation, if it has one.
func (v *views) test(text string) (violations map[int]*breach, unjudged *breach) {
	for i, c := range v.cuts {
		if b := c.test(text); b != nil && c.isViolation(b) {
			if violations == nil {
				violations = map[int]*breach{}
			}
			violations[i] = b
		} else if b != nil {
			unjudged = b
		}
	}
	return violations, unjudged
}

// failure lays on a node's last event an invariant that is violated in each run.
func (v *views) failure(violations map[int]*breach, n *node) *Failure {
	earliest := len(v.cuts) - 1
	return v.cuts[earliest].failure(violations[earliest], n)
}

// finding is an invariant that is false at a cut, in some of the runs which that may be in.
type finding struct {
	text     string
	born     births
	failures map[uint64]*Failure // by the first births of those runs
	mover    *node               // whose event is the cut's last
	clock    uint64              // of that
	unknown  *node               // one of which the check had no state, or none with a sure clock, if any
	broken   *broken             // nil if it is that event which broke the invariant

	// These are set for one at a step.
	invariant *invariant
	isVouched bool
	latest    uint64 // the clock of the cut's latest event, which is not the mover's if its log came late
}

// find tests an invariant at a cut. It gives nil if that is no violation, or will end as one of some earlier ones.
func (g *group) find(v *views, nodes []*node, text string, earlier []*finding) *finding {
	violations, unjudged := v.test(text)
	if unjudged != nil {
		g.passOverLimit(unjudged)
	}
	if len(violations) == 0 {
		return nil
	}
	f := &finding{text: text, born: v.born, failures: map[uint64]*Failure{}, mover: g.mover, clock: g.mover.item.Clock}
	if at := slices.IndexFunc(nodes, func(n *node) bool { return !n.started || n.mayBeEarly }); at >= 0 {
		f.unknown = nodes[at]
	}
	for i := range violations {
		f.failures[v.firsts[i]] = nil
	}
	if slices.ContainsFunc(earlier, f.endsAs) {
		return nil
	}
	for i, b := range violations {
		f.failures[v.firsts[i]] = v.cuts[i].failure(b, g.mover)
	}
	return f
}

func (f *finding) endsAs(other *finding) bool {
	return f.text == other.text && f.unknown == other.unknown && slices.Equal(f.born, other.born) &&
		maps.EqualFunc(f.failures, other.failures, func(_, _ *Failure) bool { return true })
}

// weigh gives a finding's failure if that is in each run which the recording leaves possible by now.
// It reports whether it is in any.
func (g *group) weigh(f *finding) (sure *Failure, isPossible bool) {
	firsts := g.firsts(f.born)
	if !slices.ContainsFunc(firsts, func(first uint64) bool { return f.failures[first] == nil }) {
		return f.failures[firsts[len(firsts)-1]], true
	}
	return nil, slices.ContainsFunc(firsts, func(first uint64) bool { return f.failures[first] != nil })
}

// doubt is a finding that is in only some of those runs.
type doubt struct {
	*finding
	gap *Gap
}

// noteDoubt adds a doubt, unless an earlier one will end as it does.
func (g *group) noteDoubt(f *finding) {
	if slices.ContainsFunc(g.doubts, func(d *doubt) bool { return d.endsAs(f) }) {
		return
	}
	gap := f.mover.gap(Unjudged, invariantName(f.text)+" may be false, depending on whether all nodes had stopped before a restart")
	g.doubts = append(g.doubts, &doubt{f, gap})
}

// convict fails the run for a finding.
func (g *group) convict(f *finding, failure *Failure) {
	f.mover.failure = earlier(f.mover.failure, failure)
	if g.broken = f.broken; f.broken != nil {
		f.broken.provisional = failure
	}
}

func (g *group) isOfDoubt(gap *Gap) bool {
	return slices.ContainsFunc(g.doubts, func(d *doubt) bool { return d.gap == gap })
}

// resolveDoubts ends the doubts that the recording has decided by now. It reports false if one fails the run.
func (g *group) resolveDoubts() bool {
	for _, d := range slices.Clone(g.doubts) {
		sure, isPossible := g.weigh(d.finding)
		if sure == nil && isPossible {
			continue
		}
		g.doubts = slices.DeleteFunc(g.doubts, func(other *doubt) bool { return other == d })
		d.mover.gaps = slices.DeleteFunc(d.mover.gaps, func(gap *Gap) bool { return gap == d.gap && !g.isOfDoubt(gap) })
		if sure != nil {
			g.convict(d.finding, sure)
			return false
		}
	}
	return true
}
