package sequential

import (
	"slices"

	"instep/internal/front/value"
	"instep/internal/ops/workload"
)

// wordAt is a word in one place of a request. All the names that clients make up count as one word.
type wordAt struct{ path, text string }

func (p part) wordAt() wordAt {
	if workload.IsMadeUp(p.Text()) {
		return wordAt{p.path, workload.NameMark}
	}
	return wordAt{p.path, p.Text()}
}

// wordsTaken is the words of the requests that were answered.
func wordsTaken(ops []*operation) map[wordAt]bool {
	taken := map[wordAt]bool{}
	for _, op := range answersOf(ops) {
		for _, p := range partsOf(op.request) {
			if p.isWord() {
				taken[p.wordAt()] = true
			}
		}
	}
	return taken
}

// mayBeUnknown reports whether a design may drop a request for this part, if its specification has no case for it.
// That takes a word which the nodes never compare that field with and never took, in a place where they take no made-up names either.
func (t *translator) mayBeUnknown(p part, taken map[wordAt]bool) bool {
	return p.isWord() && !slices.Contains(t.mentioned[p.field], p.Text()) && !taken[p.wordAt()] && !taken[wordAt{p.path, workload.NameMark}]
}

// findOwed marks the operations that got no reply, although the design should have given one.
// The order of each key must have been searched for.
func (t *translator) findOwed(keys [][]*operation, owed map[*workload.Attempt]bool) {
	isSilent := func(op *operation) bool { return op.Reply == workload.NoReply && !op.keyless }
	all := slices.Concat(keys...)
	if !slices.ContainsFunc(all, isSilent) {
		return
	}
	taken := wordsTaken(all)
	for _, ops := range keys {
		answers := answersOf(ops)
		for _, op := range ops {
			if isSilent(op) {
				owed[op.Attempt] = t.isOwed(op.request, t.statesMet(answers, op), taken)
			}
		}
	}
}

// statesMet lists the states that a key is known to have had around the time in which op was under way.
func (t *translator) statesMet(answers []*operation, op *operation) []value.Value {
	first := countBefore(answers, op)
	states := []value.Value{t.init}
	if first > 0 {
		states[0] = answers[first-1].to
	}
	for i, other := range answers[first:] {
		if i == 0 || other.Call <= op.Return {
			states = append(states, other.from, other.to)
		}
	}
	return slices.CompactFunc(states, value.Equal)
}

// isOwed reports whether the specification gives a request an outcome in each of these states, and the design knows
// its words. It need not know one that the specification treats like any other.
func (t *translator) isOwed(request value.Value, states []value.Value, taken map[wordAt]bool) bool {
	traced := t.trace(states[0], request)
	isStrange := func(p part) bool {
		return t.mayBeUnknown(p, taken) && traced.equal(t.trace(states[0], p.estranged()))
	}
	isRefused := func(state value.Value) bool { return len(t.trace(state, request).outcomes) == 0 }
	return !slices.ContainsFunc(partsOf(request), isStrange) && !slices.ContainsFunc(states, isRefused)
}
