package mixed

import (
	"math/big"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// Code that only one version runs has no two values to compare, and a difference that it makes says nothing of the rest of it.
// So this file asks two things, neither of which depends on where in a variable a result ends up:
//
//   - Each statement whose running an edit decides must itself be seen to make a difference.
//   - Each gauge that an edit selects or scales must be seen with two values. A gauge is a computation on the state.
//     One that has a single value in the model, as a fee that is 0 for all its deposits, may have others in a cluster.

// These numbers in asMade are no gauges'.
const (
	fromState = iota // any variable or message
	fromIndex        // a name that runs through a range of integers, whose bounds depend on the state
	firstGauge
)

var ofState = influence{"": {asMade: only(fromState)}}

// made is only what all of f is made of.
func (f influence) made() influence { return influence{"": {asMade: f.whole()[""][asMade]}} }

func (f influence) isFrom(source int) bool { return union(f.made()[""][asMade]).Bit(source) == 1 }

func (f influence) isFixed() bool { return !f.isFrom(fromState) && !f.isFrom(fromIndex) }

// index is the influence on a name that runs through a range with the influence f. It is the same in each first round.
func (f influence) index() influence {
	if !f.isFrom(fromState) {
		return f
	}
	m := f.whole()[""]
	m[asMade] = union(new(big.Int).AndNot(m[asMade], only(fromState)), only(fromIndex))
	return influence{"": m}
}

// losing are the operators that may give one result for many operands. So may a table, and a sum or a product of two unknowns.
var losing = []ir.Op{ir.OpDiv, ir.OpMod, ir.OpPow, ir.OpFilter, ir.OpChoose}

// gaugeOf makes a gauge of e, if it computes on the state. given has the influences on its operands.
func (t *tracer) gaugeOf(e *ir.Expr, given []influence) influence {
	var all influence
	switch {
	case (isSum(e) || e.Op == ir.OpMul) && !given[0].isFixed():
		all = given[1]
	case e.Op == ir.OpApply && given[0].isFixed():
		all = given[1]
	case slices.Contains(losing, e.Op):
		for _, operand := range given {
			all = all.and(operand)
		}
	}
	if all.isFixed() || e.Pos.Line == 0 || t.isInLibrary {
		return nil
	}
	g := t.stationAt(e, varies)
	if all.isFrom(fromState) {
		g.demand = variesForEach
	}
	if t.gauges[g] == 0 {
		t.gauges[g] = firstGauge + len(t.gauges)
	}
	return influence{"": {asMade: only(t.gauges[g])}}
}

// scaled notes that some edits decide whether, or how much, the gauges of f count. It returns f.
func (t *tracer) scaled(f influence, edits *big.Int) influence {
	if edits.Sign() == 0 {
		return f
	}
	gauges := f.made()[""][asMade]
	for number := range edits.BitLen() {
		if edits.Bit(number) == 1 {
			t.scales[number] = union(t.scales[number], gauges)
		}
	}
	return f
}

// reachBy says that some edits decide whether s is run, which changes a target. The zero target is for a volatile variable.
func (t *tracer) reachBy(s ir.Stmt, to target, edits *big.Int) {
	if edits.Sign() != 0 && t.isNewEffect(s) {
		to.station = station{t.route, use{}.at(s.Position()).Pos, isDecided}
		t.reached[to] = union(t.reached[to], edits)
	}
}

// isNewEffect reports whether s is an assignment or a write that the new version has.
func (m *merger) isNewEffect(s ir.Stmt) bool {
	switch s := s.(type) {
	case *ir.Assign:
		return !m.old.isCopy[s.Value]
	case *ir.Write:
		return !m.old.isCopy[s.Value]
	}
	return false
}

// sitesOf gives, by their texts, the routes of the watched statements of a block. An old statement with such a text counts
// as the same, so that a statement that gains a condition is seen where it is no longer run.
func (w stationer) sitesOf(body []ir.Stmt, outer route) map[uint64][]route {
	sites := map[uint64][]route{}
	ir.WalkStmts(body, func(s ir.Stmt) {
		if at := outer.to(s); w.isNewEffect(s) && w.isWanted[watch{at, isDecided}] {
			sites[w.lineOf(1, s)] = append(sites[w.lineOf(1, s)], at)
		}
	})
	return sites
}

// noteRun adds a statement's route to the trail.
func (w *witness) noteRun(at route) ir.Stmt {
	return w.extendTrail(&ir.Expr{Op: ir.OpInt, Int: at.short()})
}

// extendTrail adds an entry to the trail, which is FALSE or a tuple of a number, a trail and any details.
func (w *witness) extendTrail(number *ir.Expr, details ...*ir.Expr) ir.Stmt {
	longer := operation(ir.OpTuple, append([]*ir.Expr{number, {Op: ir.OpVar, Var: w.trail}}, details...)...)
	return &ir.Assign{Var: w.trail, Value: longer, Edit: ir.EditSet, Args: []*ir.Expr{longer}}
}

// short is a route as an integer of the model.
func (r route) short() int64 { return int64(r >> 8) }

// runsOf gives each successor of a move as often as it has run a statement.
func (w *witness) runsOf(moved *successors, at route) (runs []successor) {
	for _, s := range moved.all {
		for trail := s.state[w.trail.Index]; trail != value.Bool(false); trail = trail.Items()[1] {
			if trail.Items()[0].Int() == at.short() {
				runs = append(runs, s)
			}
		}
	}
	return runs
}

// isDecidedIn reports whether one of two moves runs a statement more often, and so leaves in its target what the other cannot.
func (w *witness) isDecidedIn(t target, a, b *successors) bool {
	runs, fewer := w.runsOf(a, t.station.key), w.runsOf(b, t.station.key)
	switch {
	case a.hasFailed != b.hasFailed:
		return true
	case len(runs) == len(fewer):
		return false
	case t.variable == "":
		return true
	case len(runs) < len(fewer):
		runs, b = fewer, a
	}
	others := w.changesOf(t, b.all)
	for digest := range w.changesOf(t, runs) {
		if !others[digest] {
			return true
		}
	}
	return false
}

// reading is one of a step's evaluations of a gauge, or with anyRound all of them.
type reading struct {
	gauge  route
	number int
}

const anyRound = -1

// readings is what one of those has given so far.
type readings struct {
	first    uint64
	hasOther bool
}

// isSecond notes a value, and reports whether there have been two.
func (w *witness) isSecond(at reading, digest uint64) bool {
	r, isKnown := w.readings[at]
	if !isKnown {
		r.first = digest
	}
	r.hasOther = r.hasOther || digest != r.first
	w.readings[at] = r
	return r.hasOther
}

// readGauges notes which gauges of the last step have by now had two values, and which in each of their evaluations.
func (w *witness) readGauges() {
	for gauge, digests := range w.gauged {
		inAny, inEach := false, true
		for i, digest := range digests {
			inAny = w.isSecond(reading{gauge, anyRound}, digest)
			inEach = w.isSecond(reading{gauge, i}, digest) && inEach
		}
		for d, isMet := range map[demand]bool{varies: inAny, variesForEach: inEach} {
			if isMet && !w.hasVaried[watch{gauge, d}] {
				w.hasVaried[watch{gauge, d}], w.isUnsaid = true, true
			}
		}
	}
}

// reportGauges reports the gauges that have varied, for each of some edits.
func (w *witness) reportGauges(numbers []int) {
	if !w.isUnsaid {
		return
	}
	w.isUnsaid = false
	var seen []claim
	for _, number := range numbers {
		for _, t := range w.wanted(number) {
			if w.hasVaried[watch{t.station.key, t.station.demand}] {
				seen = append(seen, claim{w.edits[number], t})
			}
		}
	}
	w.report(seen...)
}
