package mixed

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/fault"
)

// This file makes a model report what its search sees at the jumps that must be crossed.

// sighting is what one model's search has seen of a jump.
type sighting struct {
	*need
	isWatched      bool // the model has the jump
	hasOtherLimits bool // than the deployed ones

	isEvaluated atomic.Bool

	mu        sync.Mutex
	outcome   value.Value // the first
	varies    bool
	low, high []int64 // of each operand
	// isFar and isHalfway say that an operand has been a little short of the limit, and at about half of it.
	isFar, isHalfway bool
}

// see takes the outcome of one evaluation, and then its operands.
func (s *sighting) see(seen value.Value) value.Value {
	s.mu.Lock()
	defer s.mu.Unlock()
	outcome := seen.Items()[0]
	if s.low == nil {
		s.outcome = outcome
		s.low = slices.Repeat([]int64{math.MaxInt64}, len(s.exact))
		s.high = slices.Repeat([]int64{math.MinInt64}, len(s.exact))
	}
	s.varies = s.varies || outcome != s.outcome
	for i, operand := range seen.Items()[1:] {
		for _, n := range extent(operand, part{}) {
			s.low[i] = min(s.low[i], n)
			s.high[i] = max(s.high[i], n)
			share := math.Abs(float64(n) / float64(s.farthest().number))
			s.isFar = s.isFar || share > 0.75 && share < 1
			s.isHalfway = s.isHalfway || share > 0.25 && share <= 0.75
		}
	}
	return value.True
}

// crosses reports whether the search has been on both sides of the jump, at the farthest of its limits.
func (s *sighting) crosses() bool {
	if s.low == nil || s.rule.outcome != 0 && !s.varies {
		return false
	}
	if s.rule.outcome == ir.OpDiv {
		return s.high[0]-s.low[0] >= s.high[1]-1 // a whole period
	}
	if s.grade >= inOperands && !s.hasOtherLimits && !s.isAtLimit() && s.isFar && !s.isHalfway {
		return false // it may count down from the limit, and have crossed only from a nearer one
	}
	for i, sign := range s.exact {
		reached := sign == 0 || s.varies && s.args[s.rule.from+1-i].isFixed
		for other := range s.exact {
			isAsFar := sign > 0 && s.high[other] >= s.high[i] || sign < 0 && s.low[other] <= s.low[i]
			reached = reached || other != i && isAsFar
		}
		if !reached {
			return false
		}
	}
	return true
}

// passesLimitOf reports whether s has seen an operand between its own limit and the one that its twin has.
func (s *sighting) passesLimitOf(twin *sighting) bool {
	i := slices.IndexFunc(s.args, func(arg *term) bool { return arg.isFixed })
	isOrder := s.op >= ir.OpLt && s.op <= ir.OpGe
	if !isOrder || i < 0 || twin.op != s.op || s.low == nil || twin.low == nil {
		return false
	}
	lesser, greater := min(s.low[i], twin.low[i]), max(s.low[i], twin.low[i])
	return lesser < greater && s.high[1-i] > lesser && s.low[1-i] < greater
}

// watch edits the models of both versions, so that they report to the sightings.
func (l *limits) watch(models pair[*nodeCode]) (all []*sighting) {
	w := watcher{sightings: map[*site]*sighting{}, leads: map[*site]bool{}, lets: map[*ir.Def]*ir.Expr{}}
	scales := pair[map[*jump]int64]{{}, {}}
	scaled := func(j *jump, side int) int64 {
		if _, ok := scales[side][j]; !ok {
			scales[side][j] = j.farthest().in(models[side])
		}
		return scales[side][j]
	}
	for _, n := range l.needs {
		if !n.keepsOrder(scaled) {
			continue
		}
		seen := &sighting{need: n, hasOtherLimits: scaled(n.jump, n.side) != n.farthest().number}
		all = append(all, seen)
		if n.grade <= inUse && seen.hasOtherLimits || n.grade == afar && !n.isSharp() {
			continue
		}
		w.sightings[n.site] = seen
		for s := n.site; s != nil; s = s.outer {
			w.leads[s] = true
		}
	}
	for side, code := range models {
		for _, step := range code.steps {
			step.Body = w.block(step.Body, l.roots[side].inner[turn{step.Pos, intoBody}])
		}
		for _, r := range code.rules {
			r.def.Body = w.expr(r.def.Body, l.roots[1].inner[turn{r.def.Body.Pos, r.Number}], nil)
		}
	}
	return all
}

// keepsOrder reports whether a model has the need's limit before or after its rivals' as it is deployed.
func (n *need) keepsOrder(scaled func(j *jump, side int) int64) bool {
	deployed, modelled := n.farthest().number, scaled(n.jump, n.side)
	for side, rivals := range n.rivals {
		for _, rival := range rivals {
			other, otherModelled := rival.farthest().number, scaled(rival, side)
			// A limit that is not scaled says nothing of the scale of another quantity.
			isComparable := rival.form == n.form || deployed != modelled && other != otherModelled
			if isComparable && cmp.Compare(deployed, other) != cmp.Compare(modelled, otherModelled) {
				return false
			}
		}
	}
	return true
}

// in gives what a model has in the limit's place.
func (l limit) in(model *nodeCode) int64 {
	v, known := model.evaluate(model.counterpart(l.expr))
	modelled := extent(v, l.part)
	switch {
	case !known || l.value.IsNone() || modelled == nil:
		return l.number
	case l.number < 0:
		return modelled[0]
	}
	return modelled[1]
}

// counterpart is a constant expression of the deployed version, with this model's definitions.
func (n *nodeCode) counterpart(e *ir.Expr) *ir.Expr {
	copied := *e
	copied.Args = nil
	for _, arg := range e.Args {
		copied.Args = append(copied.Args, n.counterpart(arg))
	}
	if i := slices.IndexFunc(n.Defs, func(d *ir.Def) bool { return e.Def != nil && d.Name == e.Def.Name }); i >= 0 {
		copied.Def = n.Defs[i]
	}
	return &copied
}

// watcher copies the code that leads to a sighting, and gives each call on the way a definition of its own.
type watcher struct {
	sightings map[*site]*sighting
	leads     map[*site]bool
	lets      map[*ir.Def]*ir.Expr // by each of its definitions, the last copy of a LET
}

func (w watcher) block(body []ir.Stmt, outer *site) []ir.Stmt {
	if !w.leads[outer] {
		return body
	}
	return ir.Rewrite(body, func(s ir.Stmt) []ir.Stmt {
		at := outer
		for _, t := range turnsTo(s) {
			if at = at.inner[t]; !w.leads[at] {
				return []ir.Stmt{s}
			}
		}
		var before []ir.Stmt
		switch s := s.(type) {
		case *ir.Assign:
			s.Path = slices.Clone(s.Path)
		case *ir.Read:
			s.Model = w.block(s.Model, at)
		case *ir.Write:
			s.Model = w.block(s.Model, at)
		case *ir.For:
			if seen := w.sightings[at]; seen != nil {
				before = append(before, &ir.Assert{At: s.At, Cond: seen.report(s.Pos, []*ir.Expr{s.From, s.To})})
			}
		}
		for i, e := range operandsOf(s) {
			if *e != nil {
				*e = w.expr(*e, at.inner[turn{(*e).Pos, i}], nil)
			}
		}
		return append(before, s)
	})
}

// expr copies e. open has the copies of the recursive definitions that e is in.
func (w watcher) expr(e *ir.Expr, at *site, open map[*ir.Def]*ir.Def) *ir.Expr {
	if e == nil || !w.leads[at] && open == nil {
		return e
	}
	var inner map[turn]*site
	if at != nil {
		inner = at.inner
	}
	copied := new(*e)
	for _, d := range e.Defs {
		w.lets[d] = copied
	}
	copied.Args = slices.Clone(e.Args)
	copied.Binders = slices.Clone(e.Binders)
	for i, arg := range e.Args {
		copied.Args[i] = w.expr(arg, inner[turn{arg.Pos, i}], open)
	}
	for i, b := range e.Binders {
		copied.Binders[i].Set = w.expr(b.Set, inner[turn{e.Pos, len(e.Args) + i}], open)
	}
	switch d := e.Def; {
	case open[d] != nil:
		copied.Def = open[d]
	case d != nil && (w.leads[inner[turn{d.Pos, intoBody}]] || open != nil && w.lets[d] != nil):
		copied.Def = new(*d)
		copied.Def.Native = 0
		if d.Recursive {
			open = with(open, d, copied.Def)
		}
		copied.Def.Body = w.expr(d.Body, inner[turn{d.Pos, intoBody}], open)
		if let := w.lets[d]; let != nil {
			let.Defs = append(slices.Clip(let.Defs), copied.Def)
		}
	case w.sightings[at] != nil && w.sightings[at].op == e.Op:
		report := w.sightings[at].report(e.Pos, e.Args)
		return &ir.Expr{Op: ir.OpIf, Pos: e.Pos, Args: []*ir.Expr{report, copied, copied}}
	}
	return copied
}

// report is TRUE, and shows the sighting these operands of its jump.
func (s *sighting) report(pos diag.Pos, args []*ir.Expr) *ir.Expr {
	op := func(o ir.Op, args ...*ir.Expr) *ir.Expr { return &ir.Expr{Op: o, Pos: pos, Args: args} }
	s.isWatched = true
	seen := op(ir.OpTuple, op(ir.OpBool))
	if s.rule.outcome != 0 {
		seen.Args[0] = op(s.rule.outcome, args[s.rule.from:]...)
	}
	for i, arg := range args[s.rule.from:] {
		switch {
		case s.rule.keys && i == 0:
			arg = op(ir.OpDomain, arg)
		case arg.Op == ir.OpRange:
			arg = op(ir.OpTuple, arg.Args...)
		case ir.ReachesOp(arg, ir.OpNat, ir.OpInts, ir.OpStrings, ir.OpSeqSet, ir.OpPowerSet, ir.OpFuncSet):
			arg = op(ir.OpTuple)
		}
		seen.Args = append(seen.Args, arg)
	}
	evaluated := func(v value.Value) value.Value {
		s.isEvaluated.Store(true)
		return v
	}
	// An operand that has no value by itself must not fail the step. The probe keeps the call from being a constant.
	fails := op(ir.OpNative, op(ir.OpString), fault.Native("See", s.see, seen))
	fails.Str = "AssertError"
	probe := &ir.Expr{Op: ir.OpProbe, Int: fault.UpgradeProbe + 1}
	return op(ir.OpAnd, fault.Native("Evaluated", evaluated, probe), op(ir.OpOr, fails, probe))
}
