package explore

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
)

// errExit is why a check ends after TLCSet("exit", TRUE).
var errExit = errors.New(`the specification ended the check with TLCSet("exit", TRUE)`)

var errUnreadable = errors.New(
	"can be read only in the properties, constraints and postconditions of an exhaustive check")

// counts are the names under which TLCGet tells how far a search has come.
var counts = []string{"stats", "diameter", "distinct", "generated", "initial", "queue"}

// facts is how far a check has come. It implements eval.Run.
type facts struct {
	opts     Options
	deadlock bool
	start    time.Time
	exit     func(cause error)

	// exact says that the search has one worker, which counts each state at the moment when TLC does.
	// Otherwise the counts are those of the last finished pieces of work.
	exact bool
	// readable says that the counts are now what TLC's would be.
	readable bool

	initial, distinct, generated, expanded, queued, depth atomic.Int64
}

// count adds to one of the counts, in a search that keeps them exact.
func (f *facts) count(n *atomic.Int64, by int64) {
	if f.exact {
		n.Add(by)
	}
}

// allowReading says whether TLCGet may read the counts, in a search that keeps them exact.
func (f *facts) allowReading(allowed bool) {
	if f.exact {
		f.readable = allowed
	}
}

// reset prepares for another search.
func (f *facts) reset() {
	for _, count := range []*atomic.Int64{&f.initial, &f.distinct, &f.generated, &f.expanded, &f.queued, &f.depth} {
		count.Store(0)
	}
	f.readable = f.exact
}

// Exit implements eval.Run.
func (f *facts) Exit() { f.exit(errExit) }

// Fact implements eval.Run.
func (f *facts) Fact(name string) (value.Value, error) {
	stats := map[string]value.Value{
		"diameter":  value.Int(max(f.depth.Load(), 1)),
		"distinct":  value.Int(f.distinct.Load()),
		"duration":  value.Int(int64(time.Since(f.start).Seconds())),
		"generated": value.Int(f.generated.Load()),
		"initial":   value.Int(f.initial.Load()),
		"queue":     value.Int(f.queued.Load()),
		"worker":    value.Int(0),
	}
	switch {
	case name == "config":
		o := f.opts
		return eval.Config{Deadlock: f.deadlock, Workers: o.Workers, Walks: o.Walks, Depth: o.WalkDepth}.Value(), nil
	case name == "duration":
		return stats[name], nil
	case !slices.Contains(counts, name):
		return value.None, eval.ErrNoFact
	case !f.readable:
		return value.None, errUnreadable
	case name == "stats":
		return eval.Record(stats), nil
	}
	return stats[name], nil
}

// readsCounts reports whether e may ask TLCGet for a count.
func readsCounts(e *ir.Expr) bool {
	isCount := func(e *ir.Expr) bool { return e.Op == ir.OpString && slices.Contains(counts, e.Str) }
	return ir.Reaches(e, func(get *ir.Expr) bool {
		return get.Op == ir.OpTLCGet && (isCount(get.Args[0]) || get.Args[0].Op != ir.OpString && ir.Reaches(e, isCount))
	})
}

// anyFormula reports whether a formula that is checked during the search matches.
func anyFormula(d *ir.Design, matches func(*ir.Expr) bool) bool {
	m := d.Model
	all := slices.Concat(m.Invariants, m.Properties, m.Constraints, m.ActionConstraints, m.Goals)
	return slices.ContainsFunc(all, func(f ir.Named) bool { return matches(f.Expr) })
}

// readsSearch reports whether e depends on how a state was reached, or changes a register.
func readsSearch(e *ir.Expr) bool {
	return ir.ReachesOp(e, ir.OpTLCGet, ir.OpTLCSet) || ir.Reaches(e, ir.IsTrace)
}

// countsInRegisters reports whether a postcondition of d may read a register. Each worker
// has its own, so such a check has one worker unless more are asked for, and only one worker can refute it.
func countsInRegisters(d *ir.Design) bool {
	for _, p := range d.Model.Postconditions {
		if ir.Reaches(p.Expr, func(e *ir.Expr) bool { return e.Op == ir.OpTLCGet && e.Args[0].Op != ir.OpString }) {
			return true
		}
	}
	return false
}

// checkPostconditions evaluates them with the given registers, after a check that found no violation.
func (m *model) checkPostconditions(registers eval.Registers) error {
	m.facts.readable = true
	machine := m.machine()
	machine.Registers = registers
	for _, p := range m.design.Model.Postconditions {
		term := eval.Term{Expr: p.Expr}
		if holds, err := machine.Formula(term).Holds(nil, nil); err != nil {
			return err
		} else if !holds {
			return &failure{Property, p.Name, diag.Errorf(position(term), "postcondition %s is false", p.Name)}
		}
	}
	return nil
}
