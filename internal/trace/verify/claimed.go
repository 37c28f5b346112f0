package verify

import (
	"cmp"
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

// Invariant gives what a temporal formula says of every state, or nil if it finds nothing of the kind.
func Invariant(p *eval.Program, e *ir.Expr) *ir.Expr {
	return (&reduction{Program: p}).invariant(e, true)
}

// IsInvariant reports whether a formula says no more than its Invariant.
func IsInvariant(p *eval.Program, e *ir.Expr) bool {
	r := reduction{Program: p}
	return r.invariant(e, true) != nil && !r.isPartial
}

// reduction takes the invariant out of a temporal formula.
type reduction struct {
	*eval.Program
	isPartial bool        // something has been left out
	varying   []*ir.Bound // the parameters, of the calls that it is in, whose arguments depend on the state
}

func (r *reduction) level(e *ir.Expr) eval.Level { return r.Level(eval.Term{Expr: e}) }

// varies reports whether e depends on the state.
func (r *reduction) varies(e *ir.Expr) bool {
	return r.level(e) > eval.Constant || ir.Reaches(e, func(e *ir.Expr) bool { return slices.Contains(r.varying, e.Bound) })
}

// invariant gives what follows for every state from e or, unless holds, from its negation.
func (r *reduction) invariant(e *ir.Expr, holds bool) *ir.Expr {
	made := func(op ir.Op, args ...*ir.Expr) *ir.Expr { return &ir.Expr{Op: op, Pos: e.Pos, Args: args} }
	part := new(*e)
	switch {
	case r.level(e) != eval.Temporal:
	case slices.ContainsFunc(e.Binders, func(b ir.Binder) bool { return b.Set != nil && r.varies(b.Set) }):
		// Such a quantifier ranges over its set in the first state alone.
	case e.Op == ir.OpNot:
		return r.invariant(e.Args[0], !holds)
	case e.Op == ir.OpAlways && holds, e.Op == ir.OpEventually && !holds:
		if r.level(e.Args[0]) > eval.StateLevel {
			return r.invariant(e.Args[0], holds)
		} else if holds {
			return e.Args[0]
		}
		return made(ir.OpNot, e.Args[0])
	case e.Op == ir.OpCall && e.Def.Body != nil && !e.Def.Recursive:
		defer func(outer []*ir.Bound) { r.varying = outer }(r.varying)
		for i, arg := range e.Args {
			if r.varies(arg) {
				r.varying = append(r.varying, e.Def.Params[i])
			}
		}
		part.Def = new(*e.Def)
		if part.Def.Body = r.invariant(e.Def.Body, holds); part.Def.Body != nil {
			return part
		}
	case e.Op == ir.OpImplies && holds && isInit(e.Args[0]):
		return r.invariant(e.Args[1], holds)
	case e.Op == ir.OpLet, holds && (e.Op == ir.OpAnd || e.Op == ir.OpForall), !holds && (e.Op == ir.OpOr || e.Op == ir.OpExists):
		part.Op = cmp.Or(duals[e.Op], e.Op)
		part.Args = nil
		for _, arg := range e.Args {
			if inner := r.invariant(arg, holds); inner != nil {
				part.Args = append(part.Args, inner)
			}
		}
		if len(part.Args) > 0 {
			return part
		}
	}
	r.isPartial = true
	return nil
}

var duals = map[ir.Op]ir.Op{ir.OpOr: ir.OpAnd, ir.OpExists: ir.OpForall}

// isInit reports whether e is the algorithm's Init, with which every run begins.
func isInit(e *ir.Expr) bool {
	for e.Op == ir.OpCall && len(e.Args) == 0 && e.Def.Body != nil && !e.Def.Recursive {
		e = e.Def.Body
	}
	return e.Op == ir.OpInit
}
