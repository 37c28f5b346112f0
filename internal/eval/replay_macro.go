package eval

import (
	"instep/internal/ir"
	"instep/internal/value"
)

// Macro runs the Model of one Read or Write of a view with one index, apart
// from its step. It knows only the part of the variable at that index.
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
	x, into := &Macro{m: m, frame: f, arg: new(value.Value)}, &binding{v: value.None}
	c := scope{m: m, frame: f}.withConstant(process.Self, self)
	end := func() bool {
		x.yield(value.Keep(x.variable.Items()[0]), value.Keep(into.v))
		return true
	}
	var model []ir.Stmt
	var view *ir.View
	switch s := s.(type) {
	case *ir.Read:
		model, view, f.index = s.Model, s.View, s.Index
	case *ir.Write:
		model, view, f.index = s.Model, s.View, s.Index
		c = c.with(s.Arg, code{slot: x.arg})
	}
	x.variable, x.run = &f.cur[view.Var.Index], c.block(model, exits{end, end, into, end})
	return x
}

// Run takes each way through the macro, with before at the index and, for a
// write, arg as the value. It yields what is then at the index, and what a read gives.
func (x *Macro) Run(index, before, arg value.Value, yield func(after, yielded value.Value)) (err error) {
	defer x.m.leave(x.m.height(), x.m.arena.Mark(), &err)
	x.frame.key, *x.arg, x.yield, x.m.choices = index, arg, yield, x.m.choices[:0]
	*x.variable = x.m.arena.Put(value.EmptySeq, index, before)
	x.run()
	return nil
}
