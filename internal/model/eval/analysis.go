package eval

import (
	"slices"
	"sync"

	"instep/internal/front/ir"
)

// traits say what an expression contains, in itself or in what it calls.
type traits uint16

const (
	variables traits = 1 << iota
	primes
	temporal
	bound     // it uses a name whose value changes while running
	effects   // TLCGet and TLCSet
	prints    // Print
	symbolic  // a set that membership need not build
	infinite  // Nat, Int, STRING or Seq
	costly    // it may take long, so it is evaluated only on demand
	ghostly   // it reads a ghost variable
	deciding  // it has an OpDecidingProbe
	changeful = variables | primes | temporal | bound | effects | prints
)

// summary is an expression's traits, and the names that it uses but does not bind.
type summary struct {
	traits traits
	reads  uint64 // see Program.Reads
	free   []*ir.Bound
}

func (s *summary) add(t summary) {
	s.traits |= t.traits
	s.reads |= t.reads
	for _, name := range t.free {
		if !slices.Contains(s.free, name) {
			s.free = append(s.free, name)
		}
	}
}

func (s summary) without(names ...*ir.Bound) summary {
	s.free = slices.DeleteFunc(slices.Clone(s.free), func(n *ir.Bound) bool { return slices.Contains(names, n) })
	return s
}

// analysis remembers summaries. Those of recursive definitions are found by iteration.
type analysis struct {
	// settled has the results of `of`. Each worker of a search compiles the whole design, and would queue for mu.
	settled sync.Map // *ir.Expr to *summary

	mu    sync.Mutex
	exprs map[*ir.Expr]summary
	open  map[*ir.Def]*summary // guesses for the recursive definitions in progress
	trail []*ir.Expr           // what was summarized under those guesses
}

func (a *analysis) of(e *ir.Expr) summary {
	if s, ok := a.settled.Load(e); ok {
		return *s.(*summary)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	s := a.expr(e)
	a.settled.Store(e, &s)
	return s
}

var opTraits = map[ir.Op]traits{
	ir.OpVar: variables, ir.OpOwn: variables, ir.OpInit: variables, ir.OpEnabled: variables,
	ir.OpPrime: primes, ir.OpUnchanged: primes, ir.OpNext: variables | primes, ir.OpStep: variables | primes,
	ir.OpAlways: temporal, ir.OpEventually: temporal, ir.OpLeadsTo: temporal, ir.OpWF: temporal, ir.OpSF: temporal,
	ir.OpCompose: variables | primes, ir.OpNative: costly, ir.OpPrint: prints, ir.OpTLCGet: effects, ir.OpTLCSet: effects,
	ir.OpNat: symbolic | infinite, ir.OpInts: symbolic | infinite, ir.OpStrings: symbolic | infinite,
	ir.OpSeqSet: symbolic | infinite, ir.OpRange: symbolic, ir.OpPermutations: costly,
	ir.OpPowerSet: symbolic | costly, ir.OpFuncSet: symbolic | costly, ir.OpRecordSet: symbolic | costly,
	ir.OpProduct: symbolic | costly, ir.OpProbe: bound, ir.OpPathProbe: bound, ir.OpDecidingProbe: bound | deciding,
	ir.OpRecall: bound | deciding,
}

func (a *analysis) expr(e *ir.Expr) summary {
	if e == nil {
		return summary{}
	} else if s, ok := a.exprs[e]; ok {
		return s
	}
	s := summary{traits: opTraits[e.Op]}
	for _, arg := range e.Args {
		s.add(a.expr(arg))
	}
	for _, b := range e.Binders {
		s.add(a.expr(b.Set))
	}
	for _, b := range e.Binders {
		s = s.without(b.Names...)
	}
	switch e.Op {
	case ir.OpVar, ir.OpOwn:
		s.reads = 1 << (e.Var.Index % 64)
		if e.Var.Ghost {
			s.traits |= ghostly
		}
	case ir.OpBound:
		s.add(summary{free: []*ir.Bound{e.Bound}})
	case ir.OpExcept:
		s = s.without(e.Bound)
	case ir.OpCall, ir.OpLambda:
		s.add(a.def(e.Def))
		// As in TLC, a constant is computed once, even if it prints.
		if len(e.Def.Params) == 0 && s.traits&changeful == prints && len(s.free) == 0 {
			s = summary{traits: s.traits&^prints | costly}
		}
	case ir.OpInit, ir.OpNext, ir.OpStep, ir.OpPrint, ir.OpTLCGet, ir.OpTLCSet:
		s.reads = ^uint64(0)
	case ir.OpNative:
		if ir.IsTrace(e) {
			s.add(summary{traits: variables | effects, reads: ^uint64(0)})
		}
	case ir.OpEnabled:
		s.traits &^= primes
	}
	a.exprs[e] = s
	if len(a.open) > 0 {
		a.trail = append(a.trail, e)
	}
	return s
}

func (a *analysis) def(d *ir.Def) summary {
	if guess := a.open[d]; guess != nil {
		return *guess
	} else if _, known := a.exprs[d.Body]; known || !d.Recursive {
		return a.expr(d.Body).without(d.Params...)
	}
	guess := &summary{traits: costly}
	a.open[d] = guess
	defer delete(a.open, d)
	for from := len(a.trail); ; {
		before := *guess
		guess.add(a.expr(d.Body).without(d.Params...))
		if guess.traits == before.traits && guess.reads == before.reads && len(guess.free) == len(before.free) {
			return *guess
		}
		for _, e := range a.trail[from:] {
			delete(a.exprs, e)
		}
		a.trail = a.trail[:from]
	}
}
