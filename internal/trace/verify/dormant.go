package verify

import (
	"slices"
	"strings"
)

// An invariant that only some of a group's versions have need not hold while a node runs another. But a machine that
// died before an upgrade stays of the old version for good. So such an invariant is also evaluated while the nodes
// that lack it are silent. If it does not hold then, their stale states may be to blame, and it is a gap.
// That goes again if the node turns out to have been running.

// dormantAfter is how long, in microseconds, a node must have been silent for that.
const dormantAfter = 2e6

const whileDormant = " does not hold, while this node is silent and of a version that lacks it"

// testUndue evaluates an invariant that is not due at a cut, if each node that lacks it is dormant.
func (g *group) testUndue(c *cut, text string) {
	var last *node // of those, the one that has moved last
	for _, n := range c.nodes {
		if !slices.Contains(n.model.wanted, text) && (last == nil || n.item.Clock > last.item.Clock) {
			last = n
		}
	}
	if last.item.Clock+dormantAfter > g.mover.item.Clock {
		return
	}
	if c.test(text) != nil {
		gap := g.nodes[last.index].gapAfter(last.events, Unjudged, invariantName(text)+whileDormant)
		gap.Invariant, gap.Clock = text, last.item.Clock
	}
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
		return g.After == n.events && g.Clock < n.item.Clock && strings.HasSuffix(g.Reason, whileDormant) && !slices.Contains(n.model.wanted, g.Invariant)
	})
}
