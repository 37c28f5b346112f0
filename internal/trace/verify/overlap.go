package verify

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// A machine that has been replaced may run on after its successor has started, so two parts of a host's recording
// may overlap in clock. That a copy has gone past a read then does not show that the host never sent the message.
// Such a read is contested. If a later part had begun by then, the check begins again, and takes all the rest of the
// copy just before the read. The old machine was fenced by then, so that rest depends on nothing later.

// errOverlap says that a part must give way to the next before its end. The check begins again from its marks.
var errOverlap = fmt.Errorf("%w: two parts of a host's recording overlap", errAgain)

// contest is about one host's reads from another, for which a live copy has no sending.
type contest struct {
	// No later part can explain a read up to settled. Up to abandoned, it could not be learnt whether one may.
	settled, abandoned uint64
	// The reads up to upTo wait for that. It is 0 if none does.
	upTo         uint64
	since, asked time.Time
}

// mayBeSucceededBy reports whether the host is read from a copy, and a later part may have begun by a clock.
func (h *host) mayBeSucceededBy(clock uint64) bool {
	return h.Part != nil && !h.Part.IsOwn() && h.Horizon != math.MaxUint64 && clock >= h.Successor
}

// contests reports whether what a reader has read of the node at a clock, and is not in its log, may be in a later part.
func (n *node) contests(reader *node, clock uint64) bool {
	h := n.host
	if !h.mayBeSucceededBy(clock) {
		return false
	}
	if c := h.contests[reader.host]; c != nil && clock <= max(c.settled, c.abandoned) {
		return false
	}
	if h.Successor == 0 && n.lost != nil && n.boot != nil && clock <= n.boot.began {
		return false // the read lies in that loss
	}
	if n.contested == nil {
		n.contested = map[*host]uint64{}
	}
	n.contested[reader.host] = min(clock, cmp.Or(n.contested[reader.host], clock))
	return true
}

const mayBeReplaced = "a read has no sending in its copy, and the machine that read it may have talked to a replacement"

// undecidable gives the gap in which such a read lies, if its contest has been abandoned.
func (n *node) undecidable(reader *node, clock uint64) *Gap {
	if c := n.host.contests[reader.host]; c != nil && c.settled < clock && clock <= c.abandoned {
		return n.unreported(mayBeReplaced)
	}
	return nil
}

// decideContests follows a round.
func (r *run) decideContests() error {
	for _, h := range r.hosts {
		first := h.takeContested()
		if len(first) > 0 && h.Successor > 0 {
			r.handovers[h.Part.Name] = slices.Min(slices.Collect(maps.Values(first))) - 1
			return errOverlap
		}
		for reader, c := range h.contests {
			if first[reader] == 0 || !h.IsLive {
				c.upTo = 0
			} else {
				r.pursue(c, reader, h, first[reader])
			}
		}
	}
	return nil
}

// takeContested gives, by reader, the clock of the round's first contested read from the host. Each such reader has a contest then.
func (h *host) takeContested() (first map[*host]uint64) {
	for _, n := range h.nodes {
		for reader, clock := range n.contested {
			if first == nil {
				first = map[*host]uint64{}
			}
			if h.contests == nil {
				h.contests = map[*host]*contest{}
			}
			first[reader] = min(clock, cmp.Or(first[reader], clock))
			h.contests[reader] = cmp.Or(h.contests[reader], &contest{})
		}
		n.contested = nil
	}
	return first
}

// pursue settles a contest if the reader, after those reads, still knows of no later machine than the stream's.
// It asks each quarter of Patience, so that a keeper has first had time to see a stream break. After Patience the reads are a gap.
func (r *run) pursue(c *contest, reader, sender *host, first uint64) {
	patience := cmp.Or(r.Patience, defaultPatience)
	switch now := r.now; {
	case c.upTo == 0:
		c.upTo = max(first, min(sender.Horizon, reader.At.Clock))
		c.since, c.asked = now, now
	case now.Sub(c.asked) <= patience/4:
	case r.recording.Generation != nil && r.recording.Generation(reader.id, sender.id) == sender.Generation:
		c.settled, c.upTo = c.upTo, 0
	case now.Sub(c.since) > patience:
		c.abandoned, c.upTo = c.upTo, 0
	default:
		c.asked = now
	}
}
