package eval

import (
	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// Watcher learns what an evaluation depends on. Two evaluations without an
// Effect, in states that agree on all that the first one touches, touch the same
// parts in the same order and have the same result.
type Watcher interface {
	// Touch comes before a variable is read or assigned, at key or, if key is None, as a whole.
	Touch(variable int, key value.Value)
	// Effect says that the evaluation did or saw something that Touch does not tell.
	Effect()
}

// Watch must come before m compiles anything.
func (m *Machine) Watch(w Watcher) { m.watcher = w }

func (m *Machine) effect() {
	if m.watcher != nil {
		m.watcher.Effect()
	}
}

// touching is k, and tells the watcher of v at key.
func (m *Machine) touching(v *ir.Var, key value.Value, k Code) Code {
	w := m.watcher
	if w == nil {
		return k
	}
	return Closure(func() value.Value {
		w.Touch(v.Index, key)
		return k.Get()
	})
}

// touchingAt is key, and tells the watcher of v at that key.
func (m *Machine) touchingAt(v *ir.Var, key Code) Code {
	w := m.watcher
	if w == nil {
		return key
	}
	return Closure(func() value.Value {
		k := key.Get()
		w.Touch(v.Index, k)
		return k
	})
}

// applyWatched compiles v[key] so that it touches only that key.
func (c Compiler) applyWatched(e *ir.Expr) (Code, bool) {
	if c.m.watcher == nil {
		return Code{}, false
	}
	in, f := c.Resolve(e.Args[0])
	if f.Op != ir.OpVar || in.frame.cur == nil || in.frame.initial {
		return Code{}, false
	}
	whole, key := Code{Slot: &in.frame.cur[f.Var.Index]}, c.Value(e.Args[1])
	if key.Fixed {
		return c.m.touching(f.Var, *key.Slot, apply(e, whole, key)), true
	}
	return apply(e, whole, c.m.touchingAt(f.Var, key)), true
}

// Reads has bit i%64 set if t's value may depend on the variable with index i.
func (p *Program) Reads(t Term) uint64 {
	s := p.analysis.of(t.Expr)
	for _, name := range s.free {
		if arg := t.Scope.argument(name); arg.Expr != nil {
			s.reads |= p.Reads(arg)
		}
	}
	return s.reads
}

// Instance compiles the steps of the process whose id is self. A uniprocess
// algorithm ignores self. The design's variables must all be the algorithm's.
func (m *Machine) Instance(process *ir.Process, self value.Value) *Action {
	a := &Action{m: m, cur: m.blank(), next: m.blank(), direct: true}
	var p *instance
	a.run = func() bool {
		if p == nil {
			p = m.scope(nil, &frame{cur: a.cur}).instance(process, self, a.next, func() bool { return a.yield(a.next) })
		}
		i := p.find(p.pc.Get())
		return i < 0 || p.run(i)
	}
	return a
}

// Chooser decides the order in which an action's alternatives are tried. Each
// method calls try with each index at most once, and gives false as soon as try does.
type Chooser interface {
	// Branch is for an either or a disjunction.
	Branch(at diag.Pos, n int, try func(int) bool) bool
	// Element is for a with, an \E or an x' \in S.
	Element(at diag.Pos, set []value.Value, try func(int) bool) bool
}

// Choose must come before m compiles anything.
func (m *Machine) Choose(c Chooser) { m.chooser = c }

// anyBranch compiles a choice among n alternatives.
func (m *Machine) anyBranch(at diag.Pos, n int, try func(int) bool) cont {
	if c := m.chooser; c != nil {
		return func() bool { return c.Branch(at, n, try) }
	}
	return func() bool {
		for i := range n {
			if !try(i) {
				return false
			}
		}
		return true
	}
}

// anyElement compiles a choice of an element of set, which is the code for e.
func (m *Machine) anyElement(e *ir.Expr, set Code, try func(value.Value) bool) cont {
	var items []value.Value
	tryAt := func(i int) bool { return try(items[i]) }
	c := m.chooser
	return func() bool {
		all := As(value.KindSet, e, set.Get()).Items()
		if c != nil {
			items = all
			return c.Element(e.Pos, all, tryAt)
		}
		for _, x := range all {
			if !try(x) {
				return false
			}
		}
		return true
	}
}

// exists compiles \E in an action.
func (c Compiler) exists(e *ir.Expr, binders []ir.Binder, compile func(Compiler) cont) cont {
	if len(binders) == 0 || binders[0].Set == nil {
		return c.all(e, binders, compile)
	}
	in, pattern := c.pattern(binders[0])
	body := in.exists(e, binders[1:], compile)
	return c.m.anyElement(binders[0].Set, c.Value(binders[0].Set), func(x value.Value) bool {
		pattern.bind(x)
		return body()
	})
}
