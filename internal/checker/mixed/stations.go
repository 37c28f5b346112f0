package mixed

import (
	"maps"
	"math/big"
	"path/filepath"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/fault"
)

// That a value differs says nothing of each thing that it is made of. So wherever two ways of one edit meet, in an
// expression or in a variable, the searches must see it differ on each. This file finds those places, and watches them.

// station is an expression into which an edit flows, and which is an operand of a statement, or beside another such.
type station struct {
	key    route
	pos    diag.Pos
	demand demand
}

// demand is what the searches must see at a station.
type demand int

const (
	differs        demand = iota // the edit gives it another value
	differsForEach               // it does so for each key or round, as it must for each item of a tuple
	varies                       // it is a gauge, and has two values
	variesForEach                // it has them for each key or round
	isDecided                    // it is a statement, and the edit decides whether that is run
	differsThere                 // it is a statement, and one leaf of what it writes differs
)

func (d demand) isOfGauge() bool { return d == varies || d == variesForEach }

// route is a digest of a place in the code, and of the step, the macros and the calls that lead to it.
// It is the same in the deployed design and in its models.
type route uint64

func routeOf(step *ir.Step) route { return route(hashOf(step.Process.Name + "." + step.Label)) }

func (r route) via(pos diag.Pos, more ...uint64) route {
	return route(hashOf(filepath.Base(pos.File), append(more, uint64(r), uint64(pos.Line), uint64(pos.Col))...))
}

func (r route) to(s ir.Stmt) route {
	for _, t := range turnsTo(s) {
		r = r.via(t.pos)
	}
	return r
}

// keyAt tells e from an operand of its own that starts at the same place.
func keyAt(r route, e *ir.Expr) route {
	if len(e.Args) > 0 {
		r = r.via(e.Args[len(e.Args)-1].Pos)
	}
	return r.via(e.Pos, uint64(e.Op))
}

func (t *tracer) goInto(outer, inner route) route {
	t.outer[inner] = outer
	return inner
}

// meet makes a station of each operand, for the edits that also flow into another, or into another evaluation of itself.
func (t *tracer) meet(e *ir.Expr, given []influence) {
	once, twice := noEdits, noEdits
	if e.Op == ir.OpFunc || e.Op == ir.OpMap {
		t.forEach(e.Args[0])
	}
	for _, f := range given {
		if edits := f.flowing(); edits != noEdits {
			twice = union(twice, new(big.Int).And(once, edits))
			once = union(once, edits)
		}
	}
	for i, f := range given {
		if twice != noEdits && !t.isRunningTotal(e, e.Args[i]) {
			t.station(e.Args[i], new(big.Int).And(twice, f.flowing()), differs)
		}
	}
}

// forEach makes a station of what gives an item for each key or round. An arm of a conditional is that for its own keys,
// and so is each term or part. An item that is only copied must be seen to differ where it is made.
func (t *tracer) forEach(e *ir.Expr) {
	switch {
	case isConditional(e) || isSum(e) || e.Op == ir.OpRecord || e.Op == ir.OpTuple:
		for i, arg := range e.Args {
			if !isConditional(e) || i%2 == 1 || i == len(e.Args)-1 {
				t.forEach(arg)
			}
		}
	case e.Op == ir.OpApply:
		t.station(e, t.ofKeys(e), differsForEach)
	default:
		t.station(e, t.of(e).flowing(), differsForEach)
	}
}

// ofKeys gives the edits that flow into the keys by which e selects an item.
func (t *tracer) ofKeys(e *ir.Expr) *big.Int {
	switch e.Op {
	case ir.OpApply:
		return union(t.ofKeys(e.Args[0]), t.of(e.Args[1]).flowing())
	case ir.OpVar, ir.OpOwn:
		return noEdits
	}
	return t.of(e).flowing()
}

// isRunningTotal reports whether an operand is only what a statement adds to. That hides nothing, and differs only in a second run.
func (t *tracer) isRunningTotal(sum, operand *ir.Expr) bool {
	for operand.Op == ir.OpApply {
		operand = operand.Args[0]
	}
	return isSum(sum) && operand.Var != nil && operand.Var == t.assigned
}

// station makes e one for some edits. Code that only the old version has is not run in later steps, and so has none.
func (t *tracer) station(e *ir.Expr, edits *big.Int, d demand) {
	if edits.Sign() == 0 || e.Pos.Line == 0 || t.old.isCopy[e] || slices.Contains(unwatchable, e.Op) {
		return
	}
	to := target{station: t.stationAt(e, d)}
	t.reached[to] = union(t.reached[to], edits)
}

func (t *tracer) stationAt(e *ir.Expr, d demand) station {
	return station{t.goInto(t.route, keyAt(t.route, e)), use{}.at(e.Pos).Pos, d}
}

// unwatchable are the operators whose values are not built.
var unwatchable = []ir.Op{ir.OpLambda, ir.OpRange, ir.OpPowerSet, ir.OpFuncSet, ir.OpSeqSet, ir.OpRecordSet, ir.OpProduct}

// leads gives the routes on the way to any station.
func (t *tracer) leads(claims map[edit][]target) map[route]bool {
	leads := map[route]bool{}
	for _, to := range slices.Concat(slices.Collect(maps.Values(claims))...) {
		for r := t.outer[to.station.key]; r != 0 && !leads[r]; r = t.outer[r] {
			leads[r] = true
		}
	}
	return leads
}

// passages has, for each station, digests of the values that it has had in one step, in order.
type passages map[route][]uint64

// differ reports whether both steps have come to a station, and with different values.
func (p passages) differ(other passages, key route) bool {
	own := p[key]
	if own == nil {
		return false
	}
	others := other[key]
	both := min(len(own), len(others))
	return !slices.Equal(own[:both], others[:both])
}

// isEachSeen notes which evaluations of a station differ in two steps, and reports whether by now each has.
func (w *witness) isEachSeen(c claim, now, without passages) bool {
	key, isSeen := c.target.station.key, true
	for i := range min(len(now[key]), len(without[key])) {
		w.rounds[round{c, i}] = w.rounds[round{c, i}] || now[key][i] != without[key][i]
		isSeen = isSeen && w.rounds[round{c, i}]
	}
	return isSeen
}

// round is one of a step's evaluations of a station.
type round struct {
	claim
	number int
}

// stationer copies the code that leads to the stations, so that each call on the way has a definition of its own.
type stationer struct {
	*witness
	isWanted map[watch]bool
	lets     map[*ir.Def]*ir.Expr // by each of its definitions, the last copy of a LET

	wantsLeaves bool
}

// watch is a station without its position.
type watch struct {
	key    route
	demand demand
}

// watchStations makes the merged program report its values at the stations in which an edit is still to be seen.
func (w *witness) watchStations() {
	s := stationer{witness: w, isWanted: map[watch]bool{}, lets: map[*ir.Def]*ir.Expr{}}
	for _, e := range w.edits {
		for _, t := range w.verdicts.lacks(e) {
			s.isWanted[watch{t.station.key, t.station.demand}] = true
			s.wantsLeaves = s.wantsLeaves || !e.isForStrings()
		}
	}
	for _, p := range w.design.Processes {
		for _, step := range p.Steps {
			step.Body = s.block(step.Body, routeOf(step))
		}
	}
}

func (w stationer) block(body []ir.Stmt, outer route) []ir.Stmt {
	sites := w.sitesOf(body, outer)
	return ir.Rewrite(body, func(s ir.Stmt) []ir.Stmt {
		at := outer.to(s)
		var noted []ir.Stmt
		for _, site := range sites[w.lineOf(1, s)] {
			if site == at || !w.isNewEffect(s) {
				noted = append(noted, w.noteRun(site))
			}
		}
		if w.wantsLeaves {
			noted = append(noted, w.noteWriting(s, at)...)
		}
		if view, _ := ir.Access(s); !w.verdicts.leads[at] && (view == nil || view.Standard) {
			return append(noted, s)
		}
		switch s := s.(type) {
		case *ir.Read:
			s.Model = w.block(s.Model, at)
		case *ir.Write:
			s.Model = w.block(s.Model, at)
		}
		return append(noted, withOperands(s, func(_ int, e *ir.Expr) *ir.Expr { return w.expr(e, at, nil) }))
	})
}

// expr copies e. open has the copies of the recursive definitions that e is in.
func (w stationer) expr(e *ir.Expr, at route, open map[*ir.Def]*ir.Def) *ir.Expr {
	if e == nil {
		return nil
	}
	copied, key := new(*e), keyAt(at, e)
	for _, d := range e.Defs {
		w.lets[d] = copied
	}
	copied.Args, copied.Binders = slices.Clone(e.Args), slices.Clone(e.Binders)
	for i, b := range e.Binders {
		copied.Binders[i].Set = w.expr(b.Set, at, open)
	}
	for i, arg := range e.Args {
		copied.Args[i] = w.expr(arg, at, open)
	}
	switch d := e.Def; {
	case open[d] != nil:
		copied.Def = open[d]
	case d != nil && d.Native != ir.NativeGo && (w.verdicts.leads[key] || open != nil && w.lets[d] != nil):
		copied.Def = new(*d)
		copied.Def.Native = 0
		if d.Recursive {
			open = with(open, d, copied.Def)
		}
		copied.Def.Body = w.expr(d.Body, key, open)
		if let := w.lets[d]; let != nil {
			let.Defs = append(slices.Clip(let.Defs), copied.Def)
		}
	}
	if w.isWanted[watch{key, varies}] || w.isWanted[watch{key, variesForEach}] {
		copied = w.noting(copied, key, &w.gauged)
	}
	if (w.isWanted[watch{key, differs}] || w.isWanted[watch{key, differsForEach}]) && !w.old.isCopy[e] {
		copied = w.noting(copied, key, &w.passed)
	}
	return copied
}

// noting is e, which now adds each of its values to some passages.
func (w stationer) noting(e *ir.Expr, key route, in *passages) *ir.Expr {
	pass := func(given value.Value) value.Value {
		(*in)[key] = append((*in)[key], given.Items()[0].Digest())
		return given.Items()[0]
	}
	return fault.Native("Pass", pass, operation(ir.OpTuple, e, &ir.Expr{Op: ir.OpVar, Var: w.clock}))
}
