package evidence

import (
	"maps"
	"slices"
)

// Quorum is how many of a group's other hosts must have a start, and how many must vouch for a seal.
// Two such sets share a minority of the group, which is as many disks as may have gone back, with the host's own.
func Quorum(referees int) int { return (referees + referees/2 + 1) / 2 }

// ToLink is how many of them must have a start before its host takes part, if at most oldDisks of the group's go back.
// So many share that number with any Quorum. Even if none goes back it takes one, as a group cannot serve with fewer anyway.
func ToLink(referees, oldDisks int) int {
	if oldDisks >= referees/2 {
		return Quorum(referees)
	}
	return referees - Quorum(referees) + max(oldDisks, 1)
}

// Ballot is what one referee's answer says of a seal.
type Ballot struct {
	Vouches bool
	// Refutes says that it knows of a later start or life, where another may only have forgotten.
	Refutes bool
	// Idle has the groups that it holds a node of, and does not serve.
	Idle []int
}

// Seal is all that bears on whether a seal counts.
type Seal struct {
	Groups []int
	Panels [][]int // one for each of those
	Said   map[int]Ballot
	// Spared is how many of a group's nodes may be absent from a quorum of unsure ones.
	Spared int
}

func (e Seal) everyPanel(holds func(group int, panel []int) bool) bool {
	for i, panel := range e.Panels {
		if !holds(e.Groups[i], panel) {
			return false
		}
	}
	return true
}

// IsQuorum reports whether enough of each group's referees have answered.
func (e Seal) IsQuorum() bool {
	return e.everyPanel(func(_ int, panel []int) bool { return Count(panel, e.Said) >= Quorum(len(panel)) })
}

// Verdict is Undecided until a quorum has answered, and while the silent could still make a seal count that nobody has refuted.
func (e Seal) Verdict() Verdict {
	vouching := e
	vouching.Said = maps.Clone(e.Said)
	maps.DeleteFunc(vouching.Said, func(_ int, b Ballot) bool { return !b.Vouches })
	mayCount := func(_ int, panel []int) bool {
		isRefuted := slices.ContainsFunc(panel, func(referee int) bool { return e.Said[referee].Refutes })
		return !isRefuted && Count(panel, vouching.Said)+len(panel)-Count(panel, e.Said) >= Quorum(len(panel))
	}
	switch {
	case e.IsQuorum() && !e.everyPanel(mayCount):
		return Lost
	case vouching.IsQuorum():
		return Intact
	}
	return Undecided
}

// IsNeedless reports whether each group serves without the seal, or would once the host has booted unsure.
func (e Seal) IsNeedless() bool {
	return e.everyPanel(func(group int, panel []int) bool {
		serves := func(referee int) bool { b, has := e.Said[referee]; return has && !slices.Contains(b.Idle, group) }
		answered := Count(panel, e.Said)
		return len(panel)-answered <= e.Spared || answered >= Quorum(len(panel)) && slices.ContainsFunc(panel, serves)
	})
}
