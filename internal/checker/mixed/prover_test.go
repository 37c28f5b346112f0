package mixed

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
)

// speller makes random expressions of two integers, a string, a sequence and a record.
type speller struct {
	*rand.Rand
	names []*ir.Bound
}

func number(n int) *ir.Expr  { return &ir.Expr{Op: ir.OpInt, Int: int64(n)} }
func text(s string) *ir.Expr { return &ir.Expr{Op: ir.OpString, Str: s} }

func (s speller) name(i int) *ir.Expr   { return &ir.Expr{Op: ir.OpBound, Bound: s.names[i]} }
func (s speller) word() *ir.Expr        { return text([]string{"a", "b"}[s.IntN(2)]) }
func (s speller) op(ops ...ir.Op) ir.Op { return ops[s.IntN(len(ops))] }

func (s speller) integer(depth int) *ir.Expr {
	switch n := s.IntN(12); {
	case depth > 0 && n < 3:
		return operation(s.op(ir.OpAdd, ir.OpSub, ir.OpAdd, ir.OpSub, ir.OpMul, ir.OpDiv), s.integer(depth-1), s.integer(depth-1))
	case depth > 0 && n < 6:
		return operation(ir.OpIf, s.condition(depth-1), s.integer(depth-1), s.integer(depth-1))
	case depth > 0 && n < 7:
		return operation(ir.OpApply, s.record(depth-1), s.word())
	case n == 7 && s.IntN(8) == 0:
		return number(math.MaxInt64 >> s.IntN(4))
	case n == 8:
		return operation(ir.OpLen, s.name(3))
	case n%2 == 0:
		return s.name(s.IntN(2))
	}
	return number(s.IntN(4) - 1)
}

func (s speller) record(depth int) *ir.Expr {
	switch n := s.IntN(3); {
	case depth > 0 && n > 0:
		return &ir.Expr{Op: ir.OpExcept, Bound: &ir.Bound{}, Args: []*ir.Expr{s.record(depth - 1), s.integer(depth - 1), s.word()}}
	case n == 1:
		return &ir.Expr{Op: ir.OpRecord, Names: []string{"a", "b"}, Args: []*ir.Expr{s.integer(0), s.integer(0)}}
	}
	return s.name(4)
}

func (s speller) condition(depth int) *ir.Expr {
	switch n := s.IntN(12); {
	case depth > 0 && n < 4:
		return operation(s.op(ir.OpAnd, ir.OpOr, ir.OpImplies, ir.OpEquiv), s.condition(depth-1), s.condition(depth-1))
	case depth > 0 && n < 5:
		return operation(ir.OpNot, s.condition(depth-1))
	case n == 5:
		return operation(ir.OpEq, s.name(2), s.word())
	case n == 6:
		return operation(ir.OpEq, s.name(3), &ir.Expr{Op: ir.OpTuple})
	case n == 7:
		return operation(ir.OpIn, s.integer(0), operation(s.op(ir.OpRange, ir.OpSet), s.integer(0), s.integer(0)))
	}
	return operation(s.comparison(), s.integer(max(depth-1, 0)), s.integer(max(depth-1, 0)))
}

func (s speller) comparison() ir.Op {
	return s.op(ir.OpLt, ir.OpLe, ir.OpGt, ir.OpGe, ir.OpEq, ir.OpNe)
}

// respelt has e's value.
func (s speller) respelt(e *ir.Expr) *ir.Expr {
	e = withArgs(e, s.respelt)
	not := func(e *ir.Expr) *ir.Expr { return operation(ir.OpNot, e) }
	switch a := e.Args; {
	case s.IntN(2) == 0:
	case e.Op == ir.OpAnd:
		return not(operation(ir.OpOr, not(a[1]), not(a[0])))
	case e.Op == ir.OpOr:
		return operation(ir.OpIf, a[0], &ir.Expr{Op: ir.OpBool, Int: 1}, a[1])
	case e.Op == ir.OpGt:
		return operation(ir.OpGe, a[0], operation(ir.OpAdd, a[1], number(1)))
	case e.Op == ir.OpLe:
		return operation(ir.OpOr, operation(ir.OpEq, a[1], a[0]), operation(ir.OpGt, a[1], a[0]))
	case e.Op == ir.OpIf:
		return operation(ir.OpCase, not(a[0]), a[2], a[0], a[1])
	case e.Op == ir.OpAdd && a[1].Op == ir.OpIf:
		b := a[1].Args
		return operation(ir.OpIf, b[0], operation(ir.OpAdd, b[1], a[0]), operation(ir.OpAdd, a[0], b[2]))
	}
	return e
}

// slipped is e with about one mistake.
func (s speller) slipped(e *ir.Expr) *ir.Expr {
	e = withArgs(e, func(arg *ir.Expr) *ir.Expr { return arg })
	switch {
	case len(e.Args) > 0 && s.IntN(4) > 0:
		i := s.IntN(len(e.Args))
		e.Args[i] = s.slipped(e.Args[i])
	case e.Op >= ir.OpLt && e.Op <= ir.OpGe:
		e.Op = s.comparison()
	case e.Op == ir.OpAnd || e.Op == ir.OpOr:
		e.Op = ir.OpAnd + ir.OpOr - e.Op
	case e.Op == ir.OpString:
		return s.word()
	case e.Op == ir.OpInt || e.Op == ir.OpLen || slices.Contains(s.names[:2], e.Bound):
		return s.integer(0)
	}
	return e
}

func (s speller) state() []*ir.Expr {
	small := func() *ir.Expr { return number(s.IntN(7) - 3) }
	return []*ir.Expr{
		small(), small(), text([]string{"a", "b", "c"}[s.IntN(3)]), {Op: ir.OpTuple, Args: slices.Repeat([]*ir.Expr{small()}, s.IntN(3))},
		{Op: ir.OpRecord, Names: []string{"a", "b"}, Args: []*ir.Expr{small(), small()}},
	}
}

// nested gives a count within a count, and another spelling of it with the same names or a wrong one.
// In the first, the inner count is an argument of an operator, so its form is made outside the outer one.
func (s speller) nested() (old, now *ir.Expr) {
	i, j, given := &ir.Bound{Name: "i"}, &ir.Bound{Name: "j"}, &ir.Bound{Name: "given"}
	named := func(b *ir.Bound) *ir.Expr { return &ir.Expr{Op: ir.OpBound, Bound: b} }
	counting := func(b *ir.Bound, holds *ir.Expr) *ir.Expr {
		over := []ir.Binder{{Names: []*ir.Bound{b}, Set: operation(ir.OpRange, number(-2), number(2))}}
		return operation(ir.OpCardinality, &ir.Expr{Op: ir.OpFilter, Binders: over, Args: []*ir.Expr{holds}})
	}
	inside, outside, bound := s.comparison(), s.comparison(), s.integer(1)
	inner := func(b *ir.Bound) *ir.Expr { return counting(j, operation(inside, named(b), bound)) }
	outer := func(e *ir.Expr) *ir.Expr { return counting(i, operation(outside, named(i), e)) }
	d := &ir.Def{Name: "Outer", Params: []*ir.Bound{given}, Body: outer(named(given))}
	old = &ir.Expr{Op: ir.OpCall, Def: d, Args: []*ir.Expr{inner(j)}}
	if s.IntN(2) == 0 {
		old = outer(inner(j))
	}
	return old, s.respelt(outer(inner([]*ir.Bound{i, j}[s.IntN(2)])))
}

func newProver() (*prover, *nodeCode) {
	code := &nodeCode{machine: eval.New(&ir.Design{}).Machine()}
	n := &naming{pure: map[*ir.Def]bool{}}
	return &prover{naming: n, deployed: pair[*nodeCode]{code, code}, bound: map[*ir.Bound]*form{}, calls: map[callKey]*form{}}, code
}

// requireAlike evaluates two expressions in random states, and counts those in which both are defined.
func (s speller) requireAlike(t *testing.T, code *nodeCode, round int, old, now *ir.Expr) (compared int) {
	t.Helper()
	for range 60 {
		state, holes := s.state(), computation{holes: s.names}
		var values pair[value.Value]
		var isDefined pair[bool]
		for side, e := range []*ir.Expr{old, now} {
			values[side], isDefined[side] = code.evaluate(holes.filled(e, state))
		}
		if !isDefined[0] || !isDefined[1] {
			continue
		}
		if compared++; !alike(values[0], values[1]) {
			t.Fatalf("round %d: the prover takes %s for %s", round, values[0], values[1])
		}
	}
	return compared
}

func newSpeller() speller {
	return speller{rand.New(rand.NewPCG(1, 2)), []*ir.Bound{{Name: "x"}, {Name: "y"}, {Name: "w"}, {Name: "s"}, {Name: "r"}}}
}

func TestTheProverTellsBoundNamesApart(t *testing.T) {
	t.Parallel()
	s, compared := newSpeller(), 0
	for round := range 200 {
		p, code := newProver()
		if old, now := s.nested(); p.agree(old, now) {
			compared += s.requireAlike(t, code, round, old, now)
		}
	}
	if compared < 1000 {
		t.Errorf("only %d states were compared", compared)
	}
}

func TestWhatTheProverShowsTheEvaluatorFinds(t *testing.T) {
	t.Parallel()
	s := newSpeller()
	const rounds = 4000
	var missed, slipsShown int
	for round := range rounds {
		p, code := newProver()
		old := []func(int) *ir.Expr{s.integer, s.condition, s.record}[round%3](1 + round/3%3)
		missed += count(!p.agree(old, s.respelt(old)))
		now := s.respelt(s.slipped(old))
		if textOf(old) == textOf(now) || !p.agree(old, now) {
			continue
		}
		slipsShown++
		s.requireAlike(t, code, round, old, now)
	}
	t.Logf("%d of %d respellings were missed, and %d slips were harmless", missed, rounds, slipsShown)
	if missed > rounds/50 || slipsShown < rounds/10 {
		t.Fail()
	}
}

func TestWhereTheProverFindsNoNewHazardTheEvaluatorFindsNoNewFailure(t *testing.T) {
	t.Parallel()
	s := newSpeller()
	var vouched, refused int
	for round := range 1500 {
		p, code := newProver()
		old := []func(int) *ir.Expr{s.integer, s.condition}[round%2](2 + round/2%2)
		now := s.respelt(old)
		m := &merger{prover: p, newHazards: map[string]use{}}
		code.Design = &ir.Design{}
		if !m.isRespelt(old, now) || len(m.newHazards) > 0 {
			refused++
			continue
		}
		vouched++
		for range 30 {
			state, holes := s.state(), computation{holes: s.names}
			state[s.IntN(2)] = number([]int{0, math.MaxInt64, math.MinInt64}[s.IntN(3)])
			_, wasDefined := code.evaluate(holes.filled(old, state))
			if _, isDefined := code.evaluate(holes.filled(now, state)); wasDefined && !isDefined {
				t.Fatalf("round %d: only the new spelling fails", round)
			}
		}
	}
	if t.Logf("%d respellings were vouched for, and %d were not", vouched, refused); vouched < 500 || refused < 25 {
		t.Fail()
	}
}

// All searches ask a deployed version for the values of constants, and its evaluator serves one caller at a time.
func TestSearchesMayShareAVersionsEvaluator(t *testing.T) {
	t.Parallel()
	_, code := newProver()
	var all sync.WaitGroup
	for search := range 8 {
		all.Go(func() {
			i := &ir.Bound{Name: "i"}
			for round := range 500 {
				sum := operation(ir.OpAdd, &ir.Expr{Op: ir.OpBound, Bound: i}, number(1000*search+round))
				table := &ir.Expr{Op: ir.OpFunc, Binders: []ir.Binder{{Names: []*ir.Bound{i}, Set: operation(ir.OpRange, number(1), number(200))}}, Args: []*ir.Expr{sum}}
				if v, ok := code.evaluate(table); !ok || v.Items()[199].Int() != int64(200+1000*search+round) {
					t.Errorf("search %d gets %s", search, v.Brief(40))
					return
				}
			}
		})
	}
	all.Wait()
}
