// Package ltl looks for an infinite path through a graph that satisfies a
// temporal formula. It knows nothing of TLA+: an atom is a number, and each
// edge says which atoms hold on it.
//
// Conjuncts that only speak of what happens infinitely often, which is what
// fairness is, become conditions on a cycle. The rest becomes an automaton,
// whose product with the graph is searched for a strongly connected part that
// meets every condition.
package ltl

import "slices"

type kind uint8

const (
	atom kind = iota
	and
	or
	always
	eventually
)

// Formula is a temporal formula with its negations at the atoms.
type Formula struct {
	kind    kind
	atom    int
	negated bool
	args    []*Formula
}

// Atom holds on the edges whose label has atom n.
func Atom(n int) *Formula { return &Formula{kind: atom, atom: n} }

// And holds if every operand does.
func And(args ...*Formula) *Formula { return junction(and, args) }

// Or holds if any operand does.
func Or(args ...*Formula) *Formula { return junction(or, args) }

// Always is []f.
func Always(f *Formula) *Formula { return &Formula{kind: always, args: []*Formula{f}} }

// Eventually is <>f.
func Eventually(f *Formula) *Formula { return &Formula{kind: eventually, args: []*Formula{f}} }

// Not is ~f.
func Not(f *Formula) *Formula {
	dual := [...]kind{atom: atom, and: or, or: and, always: eventually, eventually: always}
	out := &Formula{kind: dual[f.kind], atom: f.atom, negated: !f.negated}
	for _, a := range f.args {
		out.args = append(out.args, Not(a))
	}
	return out
}

func junction(k kind, args []*Formula) *Formula {
	f := &Formula{kind: k}
	for _, a := range args {
		f.args = append(f.args, a.operands(k)...)
	}
	if len(f.args) == 1 {
		return f.args[0]
	}
	return f
}

// operands reads f as a conjunction or a disjunction.
func (f *Formula) operands(k kind) []*Formula {
	if f.kind == k {
		return f.args
	}
	return []*Formula{f}
}

// IsFinite reports whether f has no [], so that a path which satisfies it does so after finitely many edges.
func (f *Formula) IsFinite() bool {
	return f.kind != always && !slices.ContainsFunc(f.args, func(a *Formula) bool { return !a.IsFinite() })
}

// Disjuncts lists formulas of which f is the disjunction. Searching for each by itself is cheaper.
func (f *Formula) Disjuncts() []*Formula { return f.operands(or) }

func (f *Formula) temporal() bool {
	return f.kind >= always || slices.ContainsFunc(f.args, (*Formula).temporal)
}

// holds evaluates a formula that is not temporal.
func (f *Formula) holds(l Label) bool {
	if f.kind == atom {
		return (l[f.atom] != 0) != f.negated
	}
	for _, a := range f.args {
		if a.holds(l) == (f.kind == or) {
			return f.kind == or
		}
	}
	return f.kind == and
}

// under gives p if f is outer(inner(p)) and p is not temporal.
func (f *Formula) under(outer, inner kind) *Formula {
	if f.kind == outer && f.args[0].kind == inner && !f.args[0].args[0].temporal() {
		return f.args[0].args[0]
	}
	return nil
}

// duty is a condition on a cycle: if it has an edge where trigger holds, it has one where response holds.
type duty struct{ trigger, response *Formula }

// asDuty recognises a disjunction of any number of []<>q and at most one <>[]p.
func (f *Formula) asDuty() (duty, bool) {
	var trigger *Formula
	var responses []*Formula
	for _, a := range f.operands(or) {
		if q := a.under(always, eventually); q != nil {
			responses = append(responses, q)
		} else if p := a.under(eventually, always); p != nil && trigger == nil {
			trigger = Not(p)
		} else {
			return duty{}, false
		}
	}
	if trigger == nil {
		trigger = And()
	}
	return duty{trigger, Or(responses...)}, true
}
