package feed

import (
	"cmp"
	"context"
	"math"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
)

// A machine that has been replaced may run on after its successor has started, so two parts may overlap in clock.

// Succession is what is known of the part that follows a copy.
type Succession struct {
	Successor  uint64 // the clock at which it begins; 0 if that is not known yet, and the highest if none is to come
	IsLive     bool   // the copy's stream goes on
	Generation int    // of the machine from which that comes
}

// Handovers has, by the name of a part, the last clock at which it stands for its host.
type Handovers map[string]uint64

// successorOf is the clock at which the first of some later parts goes on from a copy, or 0 if none has yet.
func successorOf(p *Part, later []*Part) uint64 {
	began := firstClock(p.Folder, p.First())
	for _, next := range later {
		for i, s := range next.Folder.Segments {
			if p.hasBranch(s.BranchID(), 0) {
				continue
			}
			// An old disk has a past from before the copy's.
			if clock := firstClock(next.Folder, &next.Folder.Segments[i]); clock > began {
				return clock
			}
		}
	}
	return 0
}

// findSuccessor looks for what follows the copy that is being read, given its status.
func (c *cursor) findSuccessor(status mirror.Status) error {
	c.IsLive = status.State == mirror.Live
	c.Generation = max(status.Generation, 1)
	if c.Successor > 0 || !c.isOver(status) {
		return nil
	}
	parts, err := c.list()
	if err != nil {
		return err
	}
	for i, p := range parts {
		if p.Name == c.part.Name {
			c.Successor = successorOf(c.part, parts[i+1:])
		}
	}
	if c.Successor == 0 && c.Dir != nil {
		c.Successor = math.MaxUint64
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

// Generations gives Recording.Generation for a cluster.
func Generations(c *deploy.Cluster) func(reader, sender int) int {
	return func(reader, sender int) int { return askGeneration(c.Current(), reader, sender) }
}

// askGeneration asks the reader. A host talks only to the machines in its cluster file, whose revisions go one way.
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
