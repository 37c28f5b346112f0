package mixed

import (
	"fmt"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// That a stored or sent value differs in one place says nothing of its other places. So wherever an edit makes a step
// leave a variable otherwise, each leaf that the step writes there is accounted for, with the edit and without it:
//
//   - Either both steps take it from the same source, so that it is the same in every state,
//   - or some search sees the steps differ in that very place, while the other has the leaf in no other either.
//
// Until then it is owed, as a target of the edit. places.go says what the leaves are.

// watchedWriter is a statement that adds what it writes to the trail.
type watchedWriter struct {
	*writing
	provenance
	route   route
	pos     diag.Pos
	origins map[uint64]origin // by the digests of their paths
}

// noteWriting gives a statement that goes before s, and adds to the trail what s writes. It gives none if that is nothing.
func (w *witness) noteWriting(s ir.Stmt, at route) []ir.Stmt {
	written := w.writingOf(s)
	from, isDeployed := w.verdicts.sources[writer{at, w.isNewEffect(s)}]
	if written == nil || !isDeployed {
		return nil
	}
	w.writers = append(w.writers, &watchedWriter{written, from, at, use{}.at(s.Position()).Pos, map[uint64]origin{}})
	number := &ir.Expr{Op: ir.OpInt, Int: -int64(len(w.writers))} // no route is negative
	return []ir.Stmt{w.extendTrail(number, &ir.Expr{Op: ir.OpTuple, Args: written.keys}, written.value)}
}

// write is one run of a watched writer.
type write struct {
	*watchedWriter
	at     []value.Value // the keys that lead to its place
	whole  value.Value
	round  int // how often the step has run it before
	offset int // how many items the step has added to that place before
}

// writesOf lists those of a successor.
func (w *witness) writesOf(s successor) (writes []write) {
	for trail := s.state[w.trail.Index]; trail != value.Bool(false); trail = trail.Items()[1] {
		if entry := trail.Items(); entry[0].Int() < 0 {
			writes = append(writes, write{watchedWriter: w.writers[-entry[0].Int()-1], at: entry[2].Items(), whole: entry[3]})
		}
	}
	slices.Reverse(writes)
	rounds := map[*watchedWriter]int{}
	for i, one := range writes {
		writes[i].round = rounds[one.watchedWriter]
		rounds[one.watchedWriter]++
		writes[i].offset = len(addedBy(writes[:i], one))
	}
	return writes
}

// isBeside reports whether two writes go to the same place.
func (one write) isBeside(other write) bool {
	return one.variable == other.variable && slices.EqualFunc(one.at, other.at, alike)
}

// isSameRun reports whether two steps make a write by the same statement, in the same round and to the same place.
func (one write) isSameRun(twin write) bool {
	return twin.watchedWriter == one.watchedWriter && twin.round == one.round && twin.isBeside(one)
}

// result is a successor with its writes.
type result struct {
	successor
	writes []write
}

// resultsOf gives the successors of a move that another lacks, or else the one that does nothing.
func (w *witness) resultsOf(moved, other *successors) (results []result) {
	for _, s := range moved.all {
		if s.from != nil && s.shown != 0 && other.find(s.shown) == nil {
			results = append(results, result{s, w.writesOf(s)})
		}
	}
	if results == nil {
		return []result{{successor: moved.all[len(moved.all)-1]}}
	}
	return results
}

// writtenBy is a digest of all that one statement has written, and where.
func (r result) writtenBy(statement *watchedWriter) (digest uint64) {
	for _, one := range r.writes {
		if one.watchedWriter != statement {
			continue
		}
		digest = hashOf("", digest, one.whole.Digest())
		for _, key := range one.at {
			digest = hashOf("", digest, key.Digest())
		}
	}
	return digest
}

// basis is what a step is compared with. A leaf that is seen on one basis is still owed on the others.
type basis uint64

const (
	withoutEdit basis = iota // the step with one edit undone, which may be neither version's
	oldStep                  // the old version's whole step
	oldHistory               // that, from the variables that the old version would have by now
	eachKey                  // as withoutEdit, but for the whole value under one key
)

// comparison is one of two moves of a node that differ by an edit, or by more.
type comparison struct {
	number int // of the edit
	self   value.Value
	basis  basis
	// isByData says that the moves may differ only since a stored collection does. An equal size or an equal value
	// in another variable is then no sign that one thing is computed in two ways.
	isByData bool
}

// hasLeaves reports whether this trial of an edit weighs any.
func (w *witness) hasLeaves(number int) bool {
	return w.writers != nil && !w.isAdrift && !w.edits[number].isForStrings()
}

// weighLeaves accounts for each leaf that either of two moves writes.
func (w *witness) weighLeaves(c comparison, a, b *successors) {
	if !w.hasLeaves(c.number) || a.hasFailed || b.hasFailed {
		return
	}
	w.weighTies(c, a, b)
	if w.weighTies(c, b, a); a.shown == b.shown {
		return
	}
	ofA, ofB := w.resultsOf(a, b), w.resultsOf(b, a)
	w.weighResults(c, ofA, ofB)
	w.weighResults(c, ofB, ofA)
}

// weighTies accounts for the successors that both moves have, but by other writes. Nothing is seen there, and leaves may be owed.
func (w *witness) weighTies(c comparison, moved, other *successors) {
	for _, s := range moved.all {
		if s.from == nil || other.find(s.shown) == nil || slices.ContainsFunc(other.all, func(t successor) bool {
			return t.shown == s.shown && alike(t.state[w.trail.Index], s.state[w.trail.Index])
		}) {
			continue
		}
		var ties []result
		for _, t := range other.all {
			if t.shown == s.shown {
				ties = append(ties, result{t, w.writesOf(t)})
			}
		}
		w.weighResults(c, []result{{s, w.writesOf(s)}}, ties)
	}
}

func (w *witness) weighResults(c comparison, results, others []result) {
	deployed := w.verdicts.numbers[w.edits[c.number]]
	for _, r := range results {
		for _, one := range r.writes {
			differs := func(o result) bool { return o.writtenBy(one.watchedWriter) != r.writtenBy(one.watchedWriter) }
			isShared := c.basis != withoutEdit && slices.ContainsFunc(others, func(o result) bool { return !differs(o) })
			hasMoved := c.basis == oldHistory && w.verdicts.isMoving[w.nameOf(one.variable)] // so it is shown to stay the same
			if one.bears.Bit(deployed) == 0 || isShared || hasMoved || !slices.ContainsFunc(others, differs) {
				continue
			}
			for _, l := range w.leavesOf(one) {
				w.weighLeaf(c, r, others, l)
			}
		}
	}
}

func (w *witness) weighLeaf(c comparison, r result, others []result, l leaf) {
	e := w.edits[c.number]
	from, deployed := l.origin(withoutEdit), w.verdicts.numbers[e]
	if from.isFixed || c.isByData && l.kind != aValue || union(l.decides, from.picks).Bit(deployed) == 0 {
		return
	}
	owed := w.claimOf(c, l, others)
	if w.own.isSettled(owed) {
		return
	}
	isOwed := false
	for _, o := range others {
		isEqual, hasSource := o.has(l, c.self) == r.has(l, c.self), o.hasSourceOf(l, deployed, c.basis)
		if isEqual && hasSource {
			return
		}
		isOwed = isOwed || isEqual || !hasSource && w.mayHaveElsewhere(c, o, r, l)
	}
	w.account(c.number, owed, !isOwed)
}

// account notes that a claim of an edit has been met, and whether it has been seen there.
func (w *witness) account(number int, c claim, isSeen bool) {
	if !isSeen {
		w.verdicts.owe(c)
		w.own.owe(c)
		return
	}
	if w.report(c); c.target.field != "" {
		w.lingers[number] = lingering
	}
}

// weighKeys accounts for each key under which both moves store or send a value that an edit goes into. It must differ for each.
func (w *witness) weighKeys(by comparison, now, without *successors) {
	number, e := by.number, w.edits[by.number]
	if !w.hasLeaves(number) || now.hasFailed || without.hasFailed {
		return
	}
	keyed := func(moved *successors) (writes []write) {
		for _, s := range moved.all {
			for _, one := range w.writesOf(s) {
				if one.provenance.value.op == ir.OpPair && one.whole.IsFunc() && one.whole.Len() == 1 {
					one.at = append(slices.Clip(one.at), one.whole.Key(0))
				}
				isKeyed := len(one.at) > 0 && (!one.isSent || !alike(one.at[0], by.self)) // a port has its node's key
				if isKeyed && one.edits.flowing().Bit(w.verdicts.numbers[e]) == 1 {
					writes = append(writes, one)
				}
			}
		}
		return writes
	}
	others := keyed(without)
	by.basis, by.self = eachKey, value.True // any node may show it
	for _, one := range keyed(now) {
		twins := slices.DeleteFunc(slices.Clone(others), func(twin write) bool { return !one.isSameRun(twin) })
		if c := w.claimOf(by, leaf{write: one}, nil); len(twins) > 0 && !w.own.isSettled(c) {
			w.account(number, c, !slices.ContainsFunc(twins, func(twin write) bool { return alike(twin.whole, one.whole) }))
		}
	}
}

// claimOf names a leaf by all that tells its place from another: the node, the statement, its round and keys, and the path.
func (w *witness) claimOf(c comparison, l leaf, others []result) claim {
	// What the edit does to the value says nothing of a step that does not write it.
	isInBoth := slices.ContainsFunc(others, func(o result) bool { return slices.ContainsFunc(o.writes, l.isSameRun) })
	place, name := []uint64{uint64(c.basis), c.self.Digest(), uint64(count(isInBoth))}, l.name
	for _, key := range l.at {
		place = append(place, key.Digest())
	}
	if !l.isSent {
		for _, key := range slices.Backward(l.at) {
			name = "[" + key.String() + "]" + name
		}
	}
	if l.round > 0 {
		name += fmt.Sprint(" in round ", l.round+1)
	}
	return claim{w.edits[c.number], target{w.nameOf(l.variable), name, station{l.route.via(l.pos, place...), l.pos, differsThere}}}
}

// hasSourceOf reports whether r writes to the place of a leaf from that leaf's source, whatever an edit does.
func (r result) hasSourceOf(l leaf, deployed int, on basis) bool {
	from := l.origin(on)
	return slices.ContainsFunc(r.writes, func(twin write) bool {
		if !twin.isBeside(l.write) || l.kind != theKeys && (twin.manner != l.manner || twin.offset != l.offset) {
			return false
		}
		its := l.in(twin).origin(on)
		return its.digest == from.digest && union(its.picks, from.picks).Bit(deployed) == 0
	})
}

// mayHaveElsewhere reports whether o, which lacks a leaf of r in its place, may only have put it in another.
// The versions would then agree in the model by chance, for code that reads both places.
func (w *witness) mayHaveElsewhere(c comparison, o, r result, l leaf) bool {
	deployed := w.verdicts.numbers[w.edits[c.number]]
	return l.kind == aValue && slices.ContainsFunc(o.writes, func(one write) bool {
		isNear := one.variable == l.variable || !c.isByData && !one.isSent && !l.isSent
		return isNear && slices.ContainsFunc(w.leavesOf(one), func(other leaf) bool {
			return other.kind == aValue && alike(other.held, l.held) &&
				(r.has(other, c.self) != o.has(other, c.self) || !r.hasSourceOf(other, deployed, c.basis))
		})
	})
}
