package freshness

import (
	"maps"
	"slices"
)

// verdict is what follows for a disk from what other hosts have said.
type verdict int

const (
	undecided verdict = iota
	intact
	lost
)

// testimony is what one host's answer says of a log.
type testimony struct {
	knows   bool // it has kept a position
	refutes bool // the log lacks that
	booted  bool // its own disk has been accepted
}

// evidence is all that bears on whether a log is the latest.
type evidence struct {
	panels [][]int
	// others may have been the host's referees before a join or a move.
	others []int
	said   map[int]testimony
	// hasWitness says that the host has not run on beyond the log, on this computer.
	hasWitness bool
	// wasHeard says that the disk knows of a referee that has kept a position.
	wasHeard bool
	// needsNobody says that only proof keeps the host from starting.
	needsNobody bool
}

// verdict lets proof of a loss win over anything. A referee that knows nothing does not stand in for one that has known.
func (e evidence) verdict() verdict {
	knowing := maps.Clone(e.said)
	maps.DeleteFunc(knowing, func(_ int, t testimony) bool { return !t.knows })
	hasAskedAll := len(knowing) > 0 && countIn(e.others, e.said) == len(e.others)
	switch {
	case slices.ContainsFunc(slices.Collect(maps.Values(e.said)), func(t testimony) bool { return t.refutes }):
		return lost
	case e.needsNobody,
		e.hasWitness && countIn(slices.Concat(e.panels...), e.said) > 0,
		e.fillPanels(knowing),
		e.fillPanels(e.said) && (hasAskedAll || !e.wasHeard):
		return intact
	}
	return undecided
}

func (e evidence) fillPanels(said map[int]testimony) bool {
	return !slices.ContainsFunc(e.panels, func(panel []int) bool { return !isEnough(panel, said) })
}

// isEnough reports whether a group's referees have all answered, or so many whose own disks are accepted
// that the host cannot have been in a majority without one of those.
func isEnough(panel []int, said map[int]testimony) bool {
	booted := 0
	for _, referee := range panel {
		if said[referee].booted {
			booted++
		}
	}
	return countIn(panel, said) == len(panel) || 2*booted > len(panel)
}

func countIn[Answer any](hosts []int, answers map[int]Answer) (count int) {
	for _, host := range hosts {
		if _, has := answers[host]; has {
			count++
		}
	}
	return count
}

// ballot is what one referee's answer says of a seal.
type ballot struct {
	vouches bool
	// refutes says that it knows of a later start or life, where another may only have forgotten.
	refutes bool
	// idle has the groups that it holds a node of, and does not serve.
	idle []int
}

// sealEvidence is all that bears on whether a seal counts.
type sealEvidence struct {
	groups []int
	panels [][]int // one for each of those
	said   map[int]ballot
	// spared is how many of a group's nodes may be absent from a quorum of unsure ones.
	spared int
}

func (e sealEvidence) everyPanel(holds func(group int, panel []int) bool) bool {
	for i, panel := range e.panels {
		if !holds(e.groups[i], panel) {
			return false
		}
	}
	return true
}

func (e sealEvidence) isQuorum() bool {
	return e.everyPanel(func(_ int, panel []int) bool { return countIn(panel, e.said) >= quorum(panel) })
}

// verdict is undecided until a quorum has answered, and while the silent could still make a seal count that nobody has refuted.
func (e sealEvidence) verdict() verdict {
	vouching := e
	vouching.said = maps.Clone(e.said)
	maps.DeleteFunc(vouching.said, func(_ int, b ballot) bool { return !b.vouches })
	mayCount := func(_ int, panel []int) bool {
		isRefuted := slices.ContainsFunc(panel, func(referee int) bool { return e.said[referee].refutes })
		return !isRefuted && countIn(panel, vouching.said)+len(panel)-countIn(panel, e.said) >= quorum(panel)
	}
	switch {
	case e.isQuorum() && !e.everyPanel(mayCount):
		return lost
	case vouching.isQuorum():
		return intact
	}
	return undecided
}

// isNeedless reports whether each group serves without the seal, or would once the host has booted unsure.
func (e sealEvidence) isNeedless() bool {
	return e.everyPanel(func(group int, panel []int) bool {
		serves := func(referee int) bool { b, has := e.said[referee]; return has && !slices.Contains(b.idle, group) }
		answered := countIn(panel, e.said)
		return len(panel)-answered <= e.spared || answered >= quorum(panel) && slices.ContainsFunc(panel, serves)
	})
}
