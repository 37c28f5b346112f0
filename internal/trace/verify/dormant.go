package verify

import (
	"slices"
	"strings"
)

// An invariant that only some of a group's versions have need not hold while a node runs another. But a machine that
// died before an upgrade stays of the old version for good. So such an invariant is also evaluated while the nodes
// that lack it are silent. If it does not hold then, their stale states may be to blame, and it is a gap.
// So it is with one that InMixedModel excuses, which is evaluated as if those nodes had lost their disks.
// A gap goes again if the node turns out to have been running.

// dormantAfter is how long, in microseconds, a node must have been silent for that.
const dormantAfter = 2e6

const (
	whileDormant  = " does not hold, while this node is silent and of a version that lacks it"
	besideDormant = " does not hold of the others, while this node is silent and of another version"
)

// testUndue evaluates an invariant that is not due at a cut, if each node that lacks it is dormant.
func (g *group) testUndue(c *cut, text string) {
	last := g.dormant(c, func(n *node) bool { return !slices.Contains(n.model.wanted, text) })
	if last != nil && c.test(text) != nil {
		g.doubtDormant(last, text, whileDormant)
	}
}

// testSpared evaluates an invariant that asks InMixedModel without that excuse, if only dormant nodes make the cut mixed.
func (g *group) testSpared(c *cut, text string) {
	m := g.mover.model
	if i := m.invariantIndex(text); len(c.versions) == 1 || i < 0 || !m.invariants[i].asksIfMixed() {
		return
	}
	last := g.dormant(c, func(n *node) bool { return n.model != m })
	if last == nil {
		return
	}
	nodes := slices.Clone(c.nodes)
	for i, n := range nodes {
		if n.model != m {
			nodes[i] = (&node{member: &m.members[i], model: m}).unstarted()
		}
	}
	unmixed := newCut(nodes)
	defer unmixed.close()
	if unmixed.test(text) != nil {
		g.doubtDormant(last, text, besideDormant)
	}
}

// dormant gives, of some nodes of a cut, the one that has moved last, if all of them are dormant.
func (g *group) dormant(c *cut, isMeant func(*node) bool) (last *node) {
	for _, n := range c.nodes {
		if isMeant(n) && (last == nil || n.item.Clock > last.item.Clock) {
			last = n
		}
	}
	if last == nil || last.item.Clock+dormantAfter > g.mover.item.Clock {
		return nil
	}
	return last
}

func (g *group) doubtDormant(n *node, text, reason string) {
	gap := g.nodes[n.index].gapAfter(n.events, Unjudged, invariantName(text)+reason)
	gap.Invariant, gap.Clock = text, n.item.Clock
}

// undue lists the invariants that only some of the cut's versions have.
func (c *cut) undue() (texts []string) {
	for _, m := range c.versions {
		texts = union(texts, m.wanted)
	}
	return slices.DeleteFunc(texts, c.isDue)
}

// noteAwake drops the gaps of a silence that the node ends with its current item, unless that is a new start.
func (n *node) noteAwake() {
	if len(n.gaps) == 0 || n.boot == nil {
		return
	}
	n.gaps = slices.DeleteFunc(n.gaps, func(g *Gap) bool {
		isOfSilence := strings.HasSuffix(g.Reason, besideDormant) ||
			strings.HasSuffix(g.Reason, whileDormant) && !slices.Contains(n.model.wanted, g.Invariant)
		return isOfSilence && g.After == n.events && g.Clock < n.item.Clock
	})
}
