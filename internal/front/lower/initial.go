package lower

import (
	"slices"

	"instep/internal/front/ir"
)

// lower gives the variables their initial values and the processes their steps.
func (a *algorithm) lower() {
	if a.finished || !runnable(a.Algorithm) {
		return
	}
	if a.started {
		a.l.errorf(a.Name.Pos, "the algorithm uses `%s`, which is defined by the algorithm itself", a.l.lowering[len(a.l.lowering)-1].def.Name)
		panic(giveUp{})
	}
	a.started = true
	for _, v := range a.globals {
		v.Init = a.initial(v, scope{mod: a.mod})
	}
	for _, p := range a.called {
		for _, v := range p.vars {
			v.Init = a.forEach(nil, func(self *ir.Expr) *ir.Expr {
				return a.initial(v, scope{mod: a.mod, actor: &actor{self: self, locals: p.locals}})
			})
		}
	}
	for _, p := range a.processes {
		if a.multi {
			p.ir.IDs = a.ids(p)
		}
		a.lowerLocals(p)
		a.lowerSteps(p, nil)
	}
	a.stack.Init = a.forEach(nil, func(*ir.Expr) *ir.Expr { return op(ir.OpTuple, a.Name.Pos) })
	if a.pc != nil {
		a.pc.Init = a.forEach(nil, a.firstLabel)
	}
	a.finished = true
	if a != a.l.main {
		return
	}
	for _, p := range a.processes {
		a.l.design.Processes = append(a.l.design.Processes, p.ir)
	}
	if a.pc != nil {
		a.l.design.PC = a.pc.Var
	}
}

func (a *algorithm) ids(p *process) *ir.Expr {
	ids := a.l.expr(p.syn.Self, scope{mod: a.mod})
	if p.syn.Many {
		return ids
	}
	return op(ir.OpSet, ids.Pos, ids)
}

// forEach is the function from ids (or from ProcSet, if nil) to value. Without processes it is the value alone.
func (a *algorithm) forEach(ids *ir.Expr, value func(self *ir.Expr) *ir.Expr) *ir.Expr {
	if !a.multi {
		return value(nil)
	}
	if ids == nil {
		ids = a.call(a.procSet)
	}
	return over(ir.OpFunc, "self", ids, value)
}

func (a *algorithm) firstLabel(self *ir.Expr) *ir.Expr {
	choice := op(ir.OpCase, a.Name.Pos)
	for _, p := range a.processes {
		label := str(p.pos, *p.labels[p.body.labels[0].Name.Text])
		if len(a.processes) == 1 {
			return label
		}
		choice.Args = append(choice.Args, op(ir.OpIn, p.pos, self, p.ir.IDs), label)
	}
	return choice
}

func (a *algorithm) initial(v *declared, sc scope) *ir.Expr {
	if v.decl.Init == nil {
		return &ir.Expr{Op: ir.OpModelValue, Pos: v.Pos, Str: defaultInitValue}
	}
	e := a.chosen(v, a.l.expr(v.decl.Init, sc), sc)
	if i := slices.Index(a.state, v.variable); i >= 0 && a == a.l.main {
		ir.Reach(func(e *ir.Expr) {
			if e.Var != nil && e.Var.Index >= v.Index {
				a.l.errorf(v.Pos, "the initial value of `%s` uses `%s`, which has no value yet", v.Short, e.Var.Short)
			}
		}, e)
	}
	return e
}

// lowerLocals gives a process's variables their initial values.
func (a *algorithm) lowerLocals(p *process) {
	for _, v := range p.vars {
		value := func(self *ir.Expr, own bool) *ir.Expr {
			sc := scope{mod: a.mod, actor: &actor{self: self, own: own, locals: p.locals, archetype: p.ir.Archetype != ""}}
			if v.passed {
				sc.actor.locals = map[string]entity{p.ir.Name: &fixed{expr: self}}
			}
			return a.initial(v, sc)
		}
		each := func(self *ir.Expr) *ir.Expr { return value(self, false) }
		v.Own = value(use(v.Pos, p.ir.Self), true)
		ids := p.ir.IDs
		switch {
		case ids == nil: // an archetype that is only being checked
		case !v.PerSelf:
			v.Init = each(ids.Args[0])
		case !v.InitIn:
			v.Init = a.forEach(ids, each)
		case !contains(v.Own, func(e *ir.Expr) bool { return e.Op == ir.OpOwn || e.Bound == p.ir.Self }):
			v.Init = op(ir.OpFuncSet, v.Pos, ids, v.Own)
		default:
			all := op(ir.OpFuncSet, v.Pos, ids, op(ir.OpBigUnion, v.Pos, over(ir.OpMap, "self", ids, each)))
			v.Init = over(ir.OpFilter, v.Short, all, func(f *ir.Expr) *ir.Expr {
				return over(ir.OpForall, "self", ids, func(self *ir.Expr) *ir.Expr { return op(ir.OpIn, v.Pos, index(f, self), each(self)) })
			})
		}
	}
}
