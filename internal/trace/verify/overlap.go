package verify

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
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
	c.generation = max(status.Generation, 1)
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

// contest is about one host's reads from another, for which a live copy has no sending.
type contest struct {
	// No later part can explain a read up to settled. Up to abandoned, it could not be learnt whether one may.
	settled, abandoned uint64
	// The reads up to upTo wait for that. It is 0 if none does.
	upTo         uint64
	since, asked time.Time
}

// contests reports whether what a reader has read of the node at a clock, and is not in its log, may be in a later part.
func (n *node) contests(reader *node, clock uint64) bool {
	h := n.host
	if h.part == nil || h.part.isOwn() || h.horizon == math.MaxUint64 || clock < h.successor {
		return false
	}
	if c := h.contests[reader.host]; c != nil && clock <= max(c.settled, c.abandoned) {
		return false
	}
	if h.successor == 0 && n.lost != nil && n.boot != nil && clock <= n.boot.began {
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
		if len(first) > 0 && h.successor > 0 {
			r.handovers[h.part.Name] = slices.Min(slices.Collect(maps.Values(first))) - 1
			return errOverlap
		}
		for reader, c := range h.contests {
			if first[reader] == 0 || !h.isLive {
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
	switch now := time.Now(); {
	case c.upTo == 0:
		c.upTo = max(first, min(sender.horizon, reader.at.Clock))
		c.since, c.asked = now, now
	case now.Sub(c.asked) <= patience/4:
	case r.recording.Generation != nil && r.recording.Generation(reader.id, sender.id) == sender.generation:
		c.settled, c.upTo = c.upTo, 0
	case now.Sub(c.since) > patience:
		c.abandoned, c.upTo = c.upTo, 0
	default:
		c.asked = time.Now()
	}
}

// askGeneration is Recording.Generation for a cluster. A host talks only to the machines in its cluster file, whose revisions go one way.
func askGeneration(c *deploy.Cluster, reader, sender int) int {
	known := c.Hosts[sender].Generation
	if c.Hosts[sender].Machine == c.Hosts[reader].Machine {
		return known // they are replaced together, or never
	}
	client, err := admin.NewClient(c)
	if err != nil {
		return 0
	}
	report, err := client.Status(context.Background(), reader)
	if err != nil || report.State != "" || report.Revision > c.Revision {
		return 0
	}
	return max(known, report.Met[sender])
}
