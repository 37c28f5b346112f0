package explore

import (
	"errors"
	"sync/atomic"
	"time"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
)

// errExit is why a check ends after TLCSet("exit", TRUE).
var errExit = errors.New(`the specification ended the check with TLCSet("exit", TRUE)`)

// facts is how far a check has come. It implements eval.Run. While a level is being
// expanded, the counts are those of the last finished pieces of work.
type facts struct {
	mode     Mode
	workers  int
	deadlock bool
	start    time.Time
	exit     func(cause error)

	initial, distinct, generated, expanded, depth atomic.Int64
}

// reset prepares for another search.
func (f *facts) reset() {
	for _, count := range []*atomic.Int64{&f.initial, &f.distinct, &f.generated, &f.expanded, &f.depth} {
		count.Store(0)
	}
}

// Exit implements eval.Run.
func (f *facts) Exit() { f.exit(errExit) }

// Fact implements eval.Run.
func (f *facts) Fact(name string) (value.Value, bool) {
	stats := map[string]value.Value{
		"diameter":  value.Int(f.depth.Load()),
		"distinct":  value.Int(f.distinct.Load()),
		"duration":  value.Int(int64(time.Since(f.start).Seconds())),
		"generated": value.Int(f.generated.Load()),
		"initial":   value.Int(f.initial.Load()),
		"queue":     value.Int(f.distinct.Load() - f.expanded.Load()),
		"worker":    value.Int(0),
	}
	switch name {
	case "stats":
		return eval.Record(stats), true
	case "config":
		mode := "bfs"
		if f.mode == Simulated {
			mode = "simulate"
		}
		return eval.Record(map[string]value.Value{
			"mode": value.String(mode), "deadlock": value.Bool(f.deadlock), "worker": value.Int(int64(f.workers)),
			"seed": value.String("0"), "fingerprint": value.String("0"), "install": value.String(""),
		}), true
	}
	v, known := stats[name]
	return v, known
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
