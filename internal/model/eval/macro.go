package eval

import (
	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// Macro runs the Model of one Read or Write of a view with at most one index, apart from its step.
type Macro struct {
	m        *Machine
	frame    *frame
	variable *value.Value
	arg      *value.Value
	run      cont
	yield    func(after, yielded value.Value)
}

// Macro compiles the Model of s, a Read or a Write in a step of the process whose id is self.
func (m *Machine) Macro(s ir.Stmt, process *ir.Process, self value.Value) *Macro {
	f := &frame{cur: m.blank(), initial: true, self: self}
	x := &Macro{m: m, frame: f, arg: new(value.Value)}
	into := &Binding{Value: value.None}
	c := Compiler{m: m, frame: f}.WithConstant(process.Self, self)
	end := func() bool {
		x.yield(value.Keep(*x.variable), value.Keep(into.Value))
		return true
	}
	model, view, index := modelOf(s)
	f.index = index
	if w, ok := s.(*ir.Write); ok {
		c = c.With(w.Arg, Code{Slot: x.arg})
	} else {
		f.yielded = yieldedName(model)
		f.read = x.arg
	}
	x.variable, x.run = &f.cur[view.Var.Index], c.block(model, exits{end, end, into, end})
	return x
}

// yieldedName is the name that each Yield in a model gives, or nil.
func yieldedName(model []ir.Stmt) (name *ir.Bound) {
	same := true
	ir.WalkStmts(model, func(s ir.Stmt) {
		if y, ok := s.(*ir.Yield); ok {
			same = same && y.Value.Op == ir.OpBound && (name == nil || name == y.Value.Bound)
			name = y.Value.Bound
		}
	})
	if !same {
		return nil
	}
	return name
}

// Run takes each way through the macro, with before as the variable's value, which needs no other key than
// index. arg is the value written or read: a choice that is yielded, from a set like Nat, can only be that.
// It yields the variable's next value, and what a read gives.
func (x *Macro) Run(index, before, arg value.Value, yield func(after, yielded value.Value)) (err error) {
	defer x.m.leave(x.m.height(), x.m.arena.Mark(), &err)
	x.frame.key, *x.arg, *x.variable, x.yield, x.m.choices = index, arg, before, yield, x.m.choices[:0]
	x.run()
	return nil
}

// MacroNeeds reports whether the Model of a Read or a Write uses its own variable, and whether it
// needs what a Macro lacks: another variable, or a constant that has no value.
func MacroNeeds(s ir.Stmt) (own, other bool) {
	model, view, index := modelOf(s)
	given := map[*ir.Expr]bool{}
	ir.Walk(index, func(e *ir.Expr) bool { given[e] = true; return true })
	ir.ReachStmts(model, func(e *ir.Expr) {
		if !given[e] {
			own = own || e.Var == view.Var
			other = other || e.Var != nil && e.Var != view.Var || e.Op == ir.OpCall && e.Def.Body == nil
		}
	})
	ir.WalkStmts(model, func(s ir.Stmt) {
		_, assigns := s.(*ir.Assign)
		own = own || assigns
	})
	return own, other
}

func modelOf(s ir.Stmt) ([]ir.Stmt, *ir.View, *ir.Expr) {
	if r, ok := s.(*ir.Read); ok {
		return r.Model, r.View, r.Index
	}
	w := s.(*ir.Write)
	return w.Model, w.View, w.Index
}
