// Package explore is the model checker. Check visits every state of a design
// breadth first, Replay follows a saved counterexample, and RunSample lets
// another package choose the states.
//
// Check does not run the evaluator on most states. It holds a state as a vector
// of numbers (store.go), remembers what each step and formula gave for the few
// slots that it read (memo.go), and keeps only a fingerprint of each state that
// it has left behind (table.go). A counterexample is made afterwards, by the
// evaluator alone (trace.go).
package explore

import (
	"instep/internal/checker/explore/ltl"
	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
)

// model is a design's configuration, taken apart for checking. Workers share it.
type model struct {
	design *ir.Design
	prog   *eval.Program
	opts   Options
	main   *eval.Machine // for constants, initial states and counterexamples
	facts  *facts

	parts []part
	// The conjuncts of what each initial state, each state and each step must satisfy.
	initially, invariants, stepwise []claim
	constraints, stepConstraints    []claim
	goals                           []claim
	liveness                        []liveness
	atoms                           []atom
	translated                      map[eval.TermKey]*ltl.Formula
}

// claim is a formula that is not temporal, from the configuration's formula called name.
type claim struct {
	name    string
	verdict Verdict // if it is false
	term    eval.Term
	reads   varSet // a step that changes none of these cannot make it false
	primed  bool   // it is about a step
}

// liveness is a property that is violated by any behaviour that satisfies bad.
type liveness struct {
	name string
	pos  diag.Pos
	bad  *ltl.Formula
	// finite says that a violation shows after finitely many steps.
	finite bool
}

// newModel also checks the assumptions.
func newModel(d *ir.Design, opts Options, f *facts) (*model, error) {
	m := &model{design: d, prog: eval.New(d), opts: opts, facts: f}
	m.main = m.machine()
	if err := m.main.Assumes(); err != nil {
		return nil, err
	}
	if d.Model.Next == nil {
		return m, nil
	}
	if err := m.addParts(part{action: eval.Term{Expr: d.Model.Next}}); err != nil {
		return nil, err
	}
	for _, c := range []struct {
		into  *[]claim
		named []ir.Named
	}{{&m.invariants, d.Model.Invariants}, {&m.constraints, d.Model.Constraints}} {
		for _, n := range c.named {
			*c.into = append(*c.into, m.claims(n.Name, Invariant, eval.Term{Expr: n.Expr})...)
		}
	}
	for _, n := range d.Model.ActionConstraints {
		m.stepConstraints = append(m.stepConstraints, claim{name: n.Name, term: eval.Term{Expr: n.Expr}, reads: allVars, primed: true})
	}
	for _, g := range d.Model.Goals {
		t := eval.Term{Expr: g.Expr}
		if m.prog.Level(t) == eval.Temporal {
			return nil, diag.Errorf(position(t), "the goal %s is temporal; it must be true of a state or of a step", g.Name)
		}
		m.goals = append(m.goals, m.claim(g.Name, OK, t))
	}
	return m, m.addProperties()
}

func (m *model) machine() *eval.Machine {
	machine := m.silentMachine()
	machine.Print = m.opts.Print
	return machine
}

// silentMachine is for steps that are taken again, or at random.
func (m *model) silentMachine() *eval.Machine {
	machine := m.prog.Machine()
	machine.Run = m.facts
	if m.main != nil {
		machine.Registers = m.main.Registers.Clone()
	}
	return machine
}

// unfold opens calls and LETs until it meets an operator.
func unfold(t eval.Term) eval.Term {
	for t.Expr.Op != ir.OpCall || !t.Expr.Def.Recursive {
		inner, ok := t.Unfold()
		if !ok {
			break
		}
		t = inner
	}
	return t
}

func position(t eval.Term) diag.Pos { return unfold(t).Expr.Pos }

func (m *model) constantSet(t eval.Term) ([]value.Value, error) {
	if m.prog.Level(t) != eval.Constant {
		return nil, diag.Errorf(t.Expr.Pos, "this set must be constant")
	}
	set, err := m.main.Formula(t).Value(nil, nil)
	if err != nil {
		return nil, err
	} else if set.Kind() != value.KindSet {
		return nil, diag.Errorf(t.Expr.Pos, "expected a set, found %s", set.Brief(80))
	}
	return value.Keep(set).Items(), nil
}

// claims splits t into its conjuncts, each of which reads less of the state.
func (m *model) claims(name string, verdict Verdict, t eval.Term) []claim {
	open := unfold(t)
	if open.Expr.Op != ir.OpAnd {
		return []claim{m.claim(name, verdict, t)}
	}
	var all []claim
	for _, a := range open.Expr.Args {
		all = append(all, m.claims(name, verdict, open.Sub(a))...)
	}
	return all
}

func (m *model) claim(name string, verdict Verdict, t eval.Term) claim {
	if m.prog.Level(t) == eval.ActionLevel {
		return claim{name: name, verdict: verdict, term: t, reads: allVars, primed: true}
	}
	return claim{name: name, verdict: verdict, term: t, reads: varSet(m.prog.Reads(t)), primed: false}
}
