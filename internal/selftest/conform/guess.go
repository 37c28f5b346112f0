package conform

import (
	"slices"
	"strings"

	"instep/internal/model/eval"
)

// A restart can leave a reliable link in many states, and only much later steps show which.
// This file looks ahead in the trace, so that the search tries the right one early.

// use is a step that sent a message or read it.
type use struct {
	event int
	read  bool
}

// findUses lists the uses of each message, in order.
func findUses(trace []*event) map[int64][]use {
	type place struct {
		node int
		name string
	}
	uses := map[int64][]use{}
	held := map[place]int64{}
	for i, e := range trace {
		for _, s := range e.states {
			for name, x := range s.variables {
				read := strings.HasPrefix(name, heardVar)
				if at := (place{e.node, name}); (read || strings.HasPrefix(name, sentVar)) && held[at] != x {
					held[at] = x
					uses[x] = append(uses[x], use{i, read})
				}
			}
		}
	}
	return uses
}

// owed is how many copies of a message must be on their way after event i, for the reads that follow.
// A restarted sender may send the same message again.
func (f *follower) owed(message int64, i int) (copies int) {
	balance := 0
	for _, u := range f.uses[message] {
		switch {
		case u.event <= i:
		case u.read:
			balance++
			copies = max(copies, balance)
		default:
			balance--
		}
	}
	return copies
}

// promise guesses how well a state will explain the events after i: it should
// keep the messages that are still to be read, and those that a guard refuses for ever.
func (f *follower) promise(i int, s eval.State) (score int) {
	for _, l := range f.design.links {
		if !l.reliable {
			continue
		}
		copies := map[int64]int{}
		for _, message := range f.messages(l, s) {
			copies[message]++
			switch {
			case copies[message] <= f.owed(message, i):
				score += 1000
			case l.guarded && !slices.ContainsFunc(f.uses[message], func(u use) bool { return u.read }):
				score++
			default:
				score--
			}
		}
	}
	return score
}

// sortByPromise puts first the positions after event i that promise most.
func (f *follower) sortByPromise(i int, positions []position) {
	for j := range positions {
		positions[j].promise = f.promise(i, positions[j].state)
	}
	slices.SortStableFunc(positions, func(a, b position) int { return b.promise - a.promise })
}
