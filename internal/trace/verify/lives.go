package verify

import (
	"slices"

	"instep/internal/model/fault"
)

// If no node keeps anything on disk, a restart of them all begins a new run of the design, from its initial state.
// A cut at which only some have restarted then joins two runs, and is no state of either. It is one if those nodes
// were revived among the others. The recording tells the two apart: in a restart of all, each node begins one new
// life, and no message passes between an old life and a new one.

// isForgetful reports whether each node comes back from a restart in its initial state.
func (m *model) isForgetful() bool {
	return !slices.ContainsFunc(m.members, func(n member) bool { return fault.HasDisk(m.layout, n.role) })
}

// lives has, for each node of a group, how many restarts came before its life in one run of the design.
type lives []int64

func livesOf(nodes []*node) (l lives) {
	for _, n := range nodes {
		l = append(l, n.restarts)
	}
	return l
}

// firstLives gives the run of a check's first cut, which may be in the middle of a restart.
func firstLives(nodes []*node) lives {
	l := livesOf(nodes)
	for i, n := range nodes {
		if slices.ContainsFunc(nodes, func(other *node) bool { return other.restarts < n.restarts && other.item.clock < n.bootedAt }) {
			l[i]--
		}
	}
	return l
}

func (l lives) isReborn(n *node) bool { return n.restarts > l[n.index] }

// from gives the same run for a replay that counts restarts from a cut.
func (l lives) from(nodes []*node) (counted lives) {
	for i := range l {
		counted = append(counted, l[i]-nodes[i].restarts)
	}
	return counted
}

// stragglers lists the nodes that have not restarted since this run.
func (l lives) stragglers(nodes []*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), l.isReborn)
}

// haveMet reports whether a life of this run has read a message of a later one, or the other way round.
func (l lives) haveMet(nodes []*node) bool {
	for _, n := range nodes {
		for i := range n.inboxes {
			sender := nodes[i/2%len(nodes)]
			nonce := n.inboxes[i].expected.nonce
			if nonce != 0 && l.isReborn(n) != (l.isReborn(sender) && sender.nonce == nonce) {
				return true
			}
		}
	}
	return false
}

// areOutlived reports whether a straggler has an event that comes after another node's restart.
func (l lives) areOutlived(nodes []*node) bool {
	return slices.ContainsFunc(l.stragglers(nodes), func(old *node) bool {
		return slices.ContainsFunc(nodes, func(n *node) bool { return l.isReborn(n) && n.bootedAt < old.item.clock })
	})
}

// holdsInNextRun reports whether a cut may join this run and the next, and an invariant holds in the next.
// The stragglers have yet to start there.
func (l lives) holdsInNextRun(nodes []*node, text string) bool {
	if l == nil {
		return false
	}
	stragglers := l.stragglers(nodes)
	if len(stragglers) == 0 || len(stragglers) == len(nodes) {
		return false
	}
	next := slices.Clone(nodes)
	for _, n := range stragglers {
		initial, err := n.model.initial(n.member, nil)
		if err != nil {
			return false
		}
		unstarted := *n
		unstarted.state = initial
		next[n.index] = &unstarted
	}
	c := newCut(next)
	defer c.close()
	return c.test(text) == nil
}

// doubt is a breach at a cut that may join two runs. It is a gap until the recording shows whether it does.
type doubt struct {
	broken     *broken
	mover      *node
	failure    *Failure
	gap        *Gap
	isOutlived bool // a straggler has gone on since
}

// doubts reports whether a breach is none yet, since the nodes may all be restarting.
func (g *group) doubts(c *cut, b *breach) bool {
	if !g.lives.holdsInNextRun(c.nodes, b.text) {
		return false
	}
	isOutlived := g.lives.areOutlived(c.nodes)
	mayRun := slices.ContainsFunc(g.lives.stragglers(c.nodes), func(n *node) bool { return !n.hasQuit })
	if g.doubt == nil && (isOutlived || mayRun) {
		gap := g.mover.gap(invariantName(b.text) + " is false, unless the nodes that have not restarted yet had all stopped")
		gap.Unjudged = true
		g.doubt = &doubt{g.sinceLastGood(c.nodes), g.mover, c.failure(b, g.mover), gap, isOutlived}
		g.doubt.broken.lives = nil // it is searched only after a revival
	}
	return true
}

// followLives notes the run that a cut belongs to. It reports false if that turns a doubt into a failure.
func (g *group) followLives(nodes []*node) bool {
	if g.revives || slices.ContainsFunc(nodes, func(n *node) bool { return !n.model.isForgetful() }) {
		g.lives = nil
		return true
	}
	if g.lives == nil {
		g.lives = firstLives(nodes)
		g.goodLives = make(lives, len(nodes))
	}
	isRevival := g.lives.haveMet(nodes)
	if d := g.doubt; d != nil {
		d.isOutlived = d.isOutlived || g.lives.areOutlived(nodes)
		isRevival = isRevival || d.isOutlived && slices.ContainsFunc(nodes, func(n *node) bool { return n.restarts > g.lives[n.index]+1 })
	}
	if !isRevival && len(g.lives.stragglers(nodes)) > 0 {
		return true
	}
	g.lives = livesOf(nodes)
	if isRevival {
		g.goodLives = nil
	}
	return g.resolve(isRevival)
}

// resolve ends the doubt, if there is one, and reports false if that fails the run.
func (g *group) resolve(isRevival bool) bool {
	d := g.doubt
	if d == nil {
		return true
	}
	g.doubt = nil
	d.mover.gaps = slices.DeleteFunc(d.mover.gaps, func(gap *Gap) bool { return gap == d.gap })
	if isRevival {
		d.mover.failure = d.failure
		d.broken.provisional = d.failure
		g.broken = d.broken
	}
	return !isRevival
}

// concludeDoubt fails a recording that ends with a straggler which has gone on beside a new life.
func (g *group) concludeDoubt() {
	if g.broken == nil && g.doubt != nil && g.doubt.isOutlived {
		g.resolve(true)
	}
}

// noteLife updates what a node's present life has heard of the others' lives, for one of its accesses.
func (m *macros) noteLife(a *access) (since []int64) {
	i := a.node.index
	if m.nonces[i] != a.life {
		m.nonces[i] = a.life
		clear(m.since[i])
		m.since[i][i] = a.at.event
	}
	return m.since[i]
}

// beginRun empties a mailbox if a read is its first in a new run: the reader and the sender have both restarted,
// and neither of these lives has used it before. The senders' unread messages go once their new lives are known.
func (box *modelBox) beginRun(read, sent *access) {
	isNew := box.reader != read.life && !read.isFirstLife && !sent.isFirstLife && box.lastGiven[sent.sender] < sent.since[sent.sender]
	box.reader = read.life
	if !isNew || box.isUnknown || !read.node.model.isForgetful() {
		return
	}
	if read.site != nil {
		start, ok := initialOf(read)
		if !ok {
			return
		}
		box.candidates = startingAt(start, read.site.model.schema.Hash)
	}
	box.given = nil
	for sender := range box.isStale {
		box.isStale[sender] = true
	}
}

// dropStale forgets the messages of an earlier run that come from the senders whose new lives a send has heard of.
func (box *modelBox) dropStale(sent *access) {
	for sender, since := range sent.since {
		if box.isStale[sender] && since > 0 {
			box.isStale[sender] = false
			box.waiting[sender] = slices.DeleteFunc(box.waiting[sender], func(a *access) bool { return a.at.event < since })
		}
	}
}
