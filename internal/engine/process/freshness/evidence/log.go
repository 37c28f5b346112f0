package evidence

import (
	"maps"
	"slices"
)

// Testimony is what one host's answer says of a log.
type Testimony struct {
	Knows   bool // it has kept a position
	Refutes bool // the log lacks that
	Booted  bool // its own disk has been accepted, and its position cannot have gone back
	// Contests says that it has answered a start that IsNoted since it was last told a position. That may have been on another computer.
	Contests bool
	// Disputes says that its settings let disks go back.
	Disputes bool
}

// Log is all that bears on whether a log is the latest.
type Log struct {
	// Panels has the host's referees. Those of any one may be alone in having heard of a flush: see ToHear.
	Panels [][]int
	// Others may have been the host's referees before a join or a move.
	Others []int
	Said   map[int]Testimony
	// HasWitness says that the host has not run on beyond the log, on this computer.
	HasWitness bool
	// IsNoted says that each host has noted this start as it answered, and so Contests from now on.
	IsNoted bool
	// WasHeard says that a referee is known to have kept a position: to the disk, or else to the cluster file.
	WasHeard bool
	// NeedsNobody says that only proof keeps the host from starting.
	NeedsNobody bool
	// IsPromised says that the settings on this disk let none go back. An old copy may say so too, so that takes others' word.
	IsPromised bool
}

// ToHear is how many of a panel must have heard of a flush before its outputs leave. With the host, they are a majority of its group.
// Each majority of the panel has one of them.
func ToHear(referees int) int { return (referees + 1) / 2 }

// IsHeard reports whether outputs may leave once some referees have heard of their flush.
func IsHeard[Answer any](panels [][]int, heard map[int]Answer) bool {
	return slices.ContainsFunc(panels, func(panel []int) bool { return len(panel) > 0 && Count(panel, heard) >= ToHear(len(panel)) })
}

// isChallenge reports whether an answer leaves it open that the host has run on another computer.
func (e Log) isChallenge(t Testimony) bool { return t.Contests || e.WasHeard && !t.Knows }

// MustBeNoted reports whether the start is to ask anew, as one that IsNoted.
func (e Log) MustBeNoted() bool {
	return !e.IsNoted && (!e.HasWitness || slices.ContainsFunc(slices.Collect(maps.Values(e.Said)), e.isChallenge))
}

// Verdict lets no referee that knows nothing stand in for one that has known. A majority of each panel has noted any start on
// another computer, so a witness needs only as many referees as a flush does, if those know of no such start.
func (e Log) Verdict() Verdict {
	knowing, unchallenged := maps.Clone(e.Said), maps.Clone(e.Said)
	maps.DeleteFunc(knowing, func(_ int, t Testimony) bool { return !t.Knows })
	maps.DeleteFunc(unchallenged, func(_ int, t Testimony) bool { return e.isChallenge(t) })
	said := slices.Collect(maps.Values(e.Said))
	all := append(slices.Concat(e.Panels...), e.Others...)
	hasAskedAll := Count(all, e.Said) == len(all) && (e.HasWitness || len(knowing) > 0)
	isNew := !e.WasHeard && e.fillPanels(e.Said) && Count(e.Others, e.Said) == len(e.Others)
	switch {
	case slices.ContainsFunc(said, func(t Testimony) bool { return t.Refutes }):
		return Lost
	case e.NeedsNobody,
		e.IsPromised && IsHeard(e.Panels, e.Said) && !slices.ContainsFunc(said, func(t Testimony) bool { return t.Disputes }),
		e.HasWitness && IsHeard(e.Panels, unchallenged),
		e.IsNoted && (e.fillPanels(knowing) || isNew || hasAskedAll):
		return Intact
	}
	return Undecided
}

func (e Log) fillPanels(said map[int]Testimony) bool {
	return !slices.ContainsFunc(e.Panels, func(panel []int) bool { return !isEnough(panel, said) })
}

// isEnough reports whether a group's referees have all answered, or so many whose own disks are accepted
// that the host cannot have been in a majority without one of those.
func isEnough(panel []int, said map[int]Testimony) bool {
	booted := 0
	for _, referee := range panel {
		if said[referee].Booted {
			booted++
		}
	}
	return Count(panel, said) == len(panel) || 2*booted > len(panel)
}
