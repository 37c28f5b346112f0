package verify

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/model/eval"
)

// Scope is where a configuration's formulas get their meaning. The zero value is the design as it is deployed.
type Scope struct {
	// Module, if set, is the file of a module that extends the design's.
	Module string
	// Replaced has, by the names of operators, those that take their place.
	Replaced map[string]string
}

// OpenClaimed is Open for evaluating the formulas of a configuration. Of a property, the Invariant is evaluated.
func OpenClaimed(path string, replicas int, scope Scope, lib ...string) (*Design, error) {
	d, err := open(path, replicas, scope, lib)
	if err == nil {
		d.takesProperties = true
	}
	return d, err
}

// Invariant gives what a temporal formula says of every state by its conjuncts of the form []P, or nil if it has none.
func Invariant(p *eval.Program, e *ir.Expr) *ir.Expr {
	if p.Level(eval.Term{Expr: e}) != eval.Temporal {
		return nil
	}
	part := new(*e)
	switch e.Op {
	case ir.OpAlways:
		if p.Level(eval.Term{Expr: e.Args[0]}) <= eval.StateLevel {
			return e.Args[0]
		}
	case ir.OpCall:
		if e.Def.Body != nil && !e.Def.Recursive {
			part.Def = new(*e.Def)
			if part.Def.Body = Invariant(p, e.Def.Body); part.Def.Body != nil {
				return part
			}
		}
	case ir.OpAnd, ir.OpForall, ir.OpLet:
		part.Args = nil
		for _, arg := range e.Args {
			part.Args = append(part.Args, Invariant(p, arg))
		}
		if part.Args = slices.DeleteFunc(part.Args, func(e *ir.Expr) bool { return e == nil }); len(part.Args) > 0 {
			return part
		}
	}
	return nil
}
