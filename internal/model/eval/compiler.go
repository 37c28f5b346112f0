package eval

import (
	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// Variables says where a process finds variables that are not kept in a State.
// Each function is given an OpVar or an OpOwn, while that is compiled.
type Variables struct {
	Current func(*ir.Expr) Code
	Flushed func(*ir.Expr) Code // for the operand of Flushed
}

// Compiler compiles for the process whose id is self, or None. Its code may give values that are held in tables.
func (m *Machine) Compiler(vars Variables, self value.Value) Compiler {
	return Compiler{m: m, frame: &frame{node: &vars, self: self}}
}

// Self is the id of the process for which c compiles.
func (c Compiler) Self() value.Value { return c.frame.self }

// IsConstant reports whether e has one value, and no effect.
func (c Compiler) IsConstant(e *ir.Expr) bool { return c.traits(e)&changeful == 0 }

// ReadsVariable reports whether e reads a variable.
func (c Compiler) ReadsVariable(e *ir.Expr) bool { return c.traits(e)&variables != 0 }

// ReadsGhost reports whether e reads a ghost variable.
func (c Compiler) ReadsGhost(e *ir.Expr) bool { return c.traits(e)&ghostly != 0 }

// IsSymbolic reports whether e has a set, such as Nat, whose members can be tested without building it.
func (c Compiler) IsSymbolic(e *ir.Expr) bool { return c.traits(e)&symbolic != 0 }

// FreeNames is the names that e uses but does not bind.
func (c Compiler) FreeNames(e *ir.Expr) []*ir.Bound { return c.m.prog.analysis.of(e).free }

// StandsForItself reports whether a name for e can be replaced by e wherever a step uses it.
func (c Compiler) StandsForItself(e *ir.Expr) bool {
	t := c.traits(e)
	_, placed := c.Place(e)
	return t&changeful == 0 || t&ghostly != 0 || t&variables == 0 && (t&infinite != 0 || e.Op == ir.OpBound || placed)
}
