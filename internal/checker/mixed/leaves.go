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
//   - or some search sees the steps differ in that very leaf.
//
// Until then it is owed, as a target of the edit. A leaf is a scalar or an empty collection.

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
	at    []value.Value // the keys that lead to its place
	whole value.Value
	round int // how often the step has run it before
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
	}
	return writes
}

// isBeside reports whether two writes go to the same place.
func (one write) isBeside(other write) bool {
	return one.variable == other.variable && slices.EqualFunc(one.at, other.at, alike)
}

func (one write) originOf(path []value.Value) origin {
	var digest uint64
	for _, key := range path {
		if digest = hashOf("", digest); !key.IsNone() {
			digest += key.Digest()
		}
	}
	if _, isKnown := one.origins[digest]; !isKnown {
		one.origins[digest] = one.provenance.at(path)
	}
	return one.origins[digest]
}

// leaf is a value with the keys that lead to it. None stands for a member of a set.
type leaf struct {
	path []value.Value
	name string // of its place. One of several members goes by its value, since it has no position.
	held value.Value
}

// leavesOf lists the leaves of v, which is within another.
func leavesOf(v value.Value, outer leaf, isAmongOthers bool) (leaves []leaf) {
	isSet := v.Kind() == value.KindSet
	if !isSet && !v.IsFunc() || v.Len() == 0 {
		if outer.held = v; isAmongOthers {
			outer.name += " = " + v.String()
		}
		return []leaf{outer}
	}
	for i, item := range v.Items() {
		key, name := value.None, "[a member]"
		if !isSet {
			key, name = v.Key(i), "["+v.Key(i).String()+"]"
		}
		inner := leaf{path: append(slices.Clip(outer.path), key), name: outer.name + name}
		leaves = append(leaves, leavesOf(item, inner, isAmongOthers || isSet && v.Len() > 1)...)
	}
	return leaves
}

// occurrences says how often v has a leaf at a path. The members of a function are its keys.
func occurrences(v value.Value, path []value.Value, held value.Value) (n int) {
	switch {
	case len(path) == 0:
		return count(alike(v, held))
	case !v.IsFunc() && (v.Kind() != value.KindSet || !path[0].IsNone()):
		return 0
	}
	for i, item := range v.Items() {
		switch {
		case !v.IsFunc():
			n += occurrences(item, path[1:], held)
		case path[0].IsNone():
			n += occurrences(v.Key(i), path[1:], held)
		case alike(v.Key(i), path[0]):
			n += occurrences(item, path[1:], held)
		}
	}
	return n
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

// occurrences says how often r leaves a leaf of some write in that write's place.
func (r result) occurrences(of write, l leaf, self value.Value) (n int) {
	if of.manner == replacing || of.manner == touching {
		return occurrences(ownPart(r.state, of.variable, self), slices.Concat(of.at, l.path), l.held)
	}
	if of.manner == extending {
		l.path = l.path[1:]
	}
	for _, one := range r.writes {
		switch {
		case !one.isBeside(of):
		case one.manner == appending:
			n += occurrences(one.whole, l.path, l.held)
		case one.manner == extending:
			for _, item := range one.whole.Items() {
				n += occurrences(item, l.path, l.held)
			}
		}
	}
	return n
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

// weighLeaves accounts for each leaf that one move writes, against another that differs from it by an edit.
func (w *witness) weighLeaves(number int, self value.Value, moved, other *successors) {
	deployed := w.verdicts.numbers[w.edits[number]]
	if w.writers == nil || w.isAdrift || w.edits[number].isForStrings() || moved.hasFailed || other.hasFailed || moved.shown == other.shown {
		return
	}
	others := w.resultsOf(other, moved)
	for _, r := range w.resultsOf(moved, other) {
		for _, one := range r.writes {
			differs := func(o result) bool {
				at := one.variable.Index
				return !alike(o.state[at], r.state[at]) && o.writtenBy(one.watchedWriter) != r.writtenBy(one.watchedWriter)
			}
			if one.bears.Bit(deployed) == 0 || !slices.ContainsFunc(others, differs) {
				continue
			}
			for _, l := range leavesOf(one.whole, leaf{}, false) {
				if l.path != nil || one.manner == replacing || one.manner == appending {
					w.weighLeaf(number, self, r, others, one, l)
				}
			}
		}
	}
}

func (w *witness) weighLeaf(number int, self value.Value, r result, others []result, one write, l leaf) {
	from, e := one.originOf(l.path), w.edits[number]
	if one.round > 0 {
		l.name += fmt.Sprint(" in round ", one.round+1)
	}
	c := claim{e, target{w.nameOf(one.variable), l.name, station{one.route, one.pos, differsThere}}}
	isSameRun := func(twin write) bool {
		return twin.watchedWriter == one.watchedWriter && twin.round == one.round && twin.isBeside(one)
	}
	if slices.ContainsFunc(others, func(o result) bool { return slices.ContainsFunc(o.writes, isSameRun) }) {
		c.target.station.key++ // what the edit does to the value says nothing of a step that does not write it
	}
	deployed := w.verdicts.numbers[e]
	if union(one.decides, from.picks).Bit(deployed) == 0 || w.own.isSettled(c) {
		return
	}
	hasSameSource := func(twin write) bool {
		if !twin.isBeside(one) || twin.manner != one.manner {
			return false
		}
		its := twin.originOf(l.path)
		return its.digest == from.digest && union(its.picks, from.picks).Bit(deployed) == 0
	}
	own, isEqual := r.occurrences(one, l, self), false
	for _, o := range others {
		if o.occurrences(one, l, self) != own {
			continue
		}
		if isEqual = true; slices.ContainsFunc(o.writes, hasSameSource) {
			return
		}
	}
	if isEqual {
		w.verdicts.owe(c)
		w.own.owe(c)
		return
	}
	if w.report(c); l.name != "" {
		w.lingers[number] = lingering
	}
}
