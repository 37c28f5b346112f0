package ltl

import (
	"errors"
	"fmt"
	"slices"
)

// ErrTooLarge says that a formula's automaton, or its product with the graph, is beyond reach.
var ErrTooLarge = errors.New("the temporal formula is too large to check")

const maxMoves = 1 << 22

// move is one way to meet a set of obligations on one edge.
type move struct {
	next      []*Formula // the obligations from the next edge on
	postponed []*Formula // the eventualities that are owed and not met on this edge
}

// automaton has a state for each set of obligations, and is built as far as the
// graph's labels lead. It accepts a run that postpones no eventuality for ever.
type automaton struct {
	sets          [][]*Formula // by state; state 0 is the first
	states        map[string]int32
	numbers       map[*Formula]int
	eventualities []*Formula
	count         int // of moves
}

func newAutomaton(obligations []*Formula) *automaton {
	a := &automaton{states: map[string]int32{}, numbers: map[*Formula]int{}}
	a.number(obligations)
	a.state(obligations)
	return a
}

func (a *automaton) number(list []*Formula) {
	for _, f := range list {
		if _, ok := a.numbers[f]; ok {
			continue
		}
		a.numbers[f] = len(a.numbers)
		if f.kind == eventually {
			a.eventualities = append(a.eventualities, f)
		}
		a.number(f.args)
	}
}

func (a *automaton) state(set []*Formula) int32 {
	var key []int
	for _, f := range set {
		key = append(key, a.numbers[f])
	}
	slices.Sort(key)
	text := fmt.Sprint(key)
	if _, ok := a.states[text]; !ok {
		a.states[text] = int32(len(a.sets))
		a.sets = append(a.sets, set)
	}
	return a.states[text]
}

// plus appends without touching the array that other branches of expand share.
func plus(list []*Formula, more ...*Formula) []*Formula { return append(slices.Clip(list), more...) }

// expand emits the moves that extend m to meet todo on an edge with label l.
func (a *automaton) expand(l Label, todo, done []*Formula, m move, emit func(move)) {
	if a.count > maxMoves {
		return
	}
	if len(todo) == 0 {
		a.count++
		emit(m)
		return
	}
	f := todo[0]
	rest := todo[1:]
	if slices.Contains(done, f) {
		a.expand(l, rest, done, m, emit)
		return
	}
	done = plus(done, f)
	metNow := func(f *Formula) bool { return !f.temporal() && f.holds(l) }
	switch {
	case !f.temporal():
		if f.holds(l) {
			a.expand(l, rest, done, m, emit)
		}
	case f.kind == and:
		a.expand(l, plus(rest, f.args...), done, m, emit)
	case f.kind == always:
		m.next = plus(m.next, f)
		a.expand(l, plus(rest, f.args[0]), done, m, emit)
	case slices.ContainsFunc(f.args, metNow):
		a.expand(l, rest, done, m, emit)
	case f.kind == or:
		for _, arg := range f.args {
			a.expand(l, plus(rest, arg), done, m, emit)
		}
	default:
		a.expand(l, plus(rest, f.args[0]), done, m, emit)
		m.next = plus(m.next, f)
		m.postponed = plus(m.postponed, f)
		a.expand(l, rest, done, m, emit)
	}
}
