package verify

import (
	"cmp"
	"errors"
	"math"
	"time"

	"instep/internal/engine/disk/mirror"
)

// A machine that has been replaced may run on after its successor has started, so two parts of a host's recording
// may overlap in clock. That a copy has gone past a read then does not show that the host never sent the message.
// Such a read is contested. If a later part had begun by then, the check begins again, and takes all the rest of the
// copy just before the read. The old machine was fenced by then, so that rest depends on nothing later.

// errOverlap says that a part must give way to the next before its end. The check begins again from its marks.
var errOverlap = errors.New("two parts of a host's recording overlap")

// handovers has, by the name of a part, the last clock at which it stands for its host.
type handovers map[string]uint64

// successorOf is the clock at which the first of some later parts goes on from a copy, or 0 if none has yet.
func successorOf(p *part, later []*part) uint64 {
	began := firstClock(p.folder, p.first())
	for _, next := range later {
		for i, s := range next.folder.Segments {
			if p.hasBranch(s.BranchID(), 0) {
				continue
			}
			// An old disk has a past from before the copy's.
			if clock := firstClock(next.folder, &next.folder.Segments[i]); clock > began {
				return clock
			}
		}
	}
	return 0
}

// findSuccessor looks for what follows the copy that is being read, given its status.
func (c *cursor) findSuccessor(status mirror.Status) error {
	c.isLive = status.State == mirror.Live
	if c.successor > 0 || !c.isOver(status) {
		return nil
	}
	parts, err := c.list()
	if err != nil {
		return err
	}
	for i, p := range parts {
		if p.Name == c.part.Name {
			c.successor = successorOf(c.part, parts[i+1:])
		}
	}
	if c.successor == 0 && c.Dir != nil {
		c.successor = math.MaxUint64
	}
	return nil
}

// handover is the last clock at which the cursor's part stands for its host.
func (c *cursor) handover() uint64 {
	if c.part == nil {
		return math.MaxUint64
	}
	return cmp.Or(c.handovers[c.part.Name], math.MaxUint64)
}

// contests reports whether what was read of the node at a clock, and is not in its log, may be in a later part.
func (n *node) contests(clock uint64) bool {
	h := n.host
	if h.part == nil || h.part.isOwn() || h.horizon == math.MaxUint64 || clock < h.successor || clock <= h.uncontested {
		return false
	}
	if h.successor == 0 && n.lost != nil && n.boot != nil && clock <= n.boot.began {
		return false // the read lies in that loss
	}
	n.contested = min(clock, cmp.Or(n.contested, clock))
	return true
}

// decideContests follows a round. A keeper hears of a replacement within seconds, and ends the old machine's stream.
// So if a stream stays live for a quarter of Patience, what it has passed is contested no more.
func (r *run) decideContests() error {
	for _, h := range r.hosts {
		var first uint64
		for _, n := range h.nodes {
			first = min(cmp.Or(first, n.contested), cmp.Or(n.contested, first))
			n.contested = 0
		}
		switch {
		case first > 0 && h.successor > 0:
			r.handovers[h.part.Name] = first - 1
			return errOverlap
		case first == 0 || !h.isLive:
			h.contestedUpTo = 0
		case h.contestedUpTo == 0:
			h.contestedUpTo = h.horizon
			h.contestedSince = time.Now()
		case time.Since(h.contestedSince) > cmp.Or(r.Patience, defaultPatience)/4:
			h.uncontested = h.contestedUpTo
			h.contestedUpTo = 0
		}
	}
	return nil
}
