package lower

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/syntax"
)

// generate defines a name of the translation. If the module defines it too, the module's meaning wins.
func (a *algorithm) generate(name string, params int, body func(params []*ir.Expr) *ir.Expr) *definition {
	pos := a.Name.Pos
	d := newDefinition(syntax.Name{Text: a.mod.world.prefix + name, Pos: pos}, a.mod, params, func(params []*ir.Bound) *ir.Expr {
		return body(uses(pos, params))
	})
	for _, p := range d.def.Params {
		p.Name = "self"
	}
	d.onDemand = true
	a.l.add(a.mod, name, member{entity: d, pos: pos, weak: true})
	return d
}

func (a *algorithm) call(d *definition) *ir.Expr {
	a.l.lowerDef(d, a.Name.Pos)
	return call(a.Name.Pos, d.def)
}

// declareTranslation defines the names that the algorithm's TLA+ translation would.
func (a *algorithm) declareTranslation() {
	pos := a.Name.Pos
	formula := func(name string, body func() *ir.Expr) *definition {
		return a.generate(name, 0, func([]*ir.Expr) *ir.Expr { return body() })
	}
	a.l.add(a.mod, defaultInitValue, member{entity: &builtin{op: ir.OpModelValue, text: defaultInitValue}, pos: pos, weak: true})
	vars := formula("vars", func() *ir.Expr {
		tuple := op(ir.OpTuple, pos)
		for _, v := range a.state {
			tuple.Args = append(tuple.Args, a.l.whole(v, pos))
		}
		return tuple
	})
	if a.multi {
		a.procSet = formula("ProcSet", a.allIDs)
	}
	var terminating *definition
	if a.pc != nil {
		terminating = formula("Terminating", func() *ir.Expr { return op(ir.OpAnd, pos, a.allDone(), op(ir.OpUnchanged, pos, a.call(vars))) })
		formula("Termination", func() *ir.Expr { return op(ir.OpEventually, pos, a.allDone()) })
	}
	init := formula("Init", a.init)
	next := formula("Next", func() *ir.Expr { return a.next(terminating) })
	formula("Spec", func() *ir.Expr {
		always := op(ir.OpAlways, pos, square(pos, a.call(next), a.call(vars)))
		if slices.Contains(a.Options, "nof") {
			return op(ir.OpAnd, pos, a.call(init), always)
		}
		fairness := a.fairness(a.call(next), a.call(vars))
		if len(fairness) == 0 {
			if spec := a.translatedSpec(); spec != nil {
				return spec
			}
		}
		return op(ir.OpAnd, pos, append([]*ir.Expr{a.call(init), always}, fairness...)...)
	})
	for _, p := range a.called {
		a.declareActions(&p.unit, a.multi, a.processes)
	}
	for _, p := range a.processes {
		a.declareActions(&p.unit, a.multi && p.syn.Many, []*process{p})
	}
}

// translatedSpec is the Spec of the translation in the file, if that has fairness, or nil. An
// option on the translator's command line adds fairness of which the algorithm's text says nothing.
func (a *algorithm) translatedSpec() *ir.Expr {
	text := a.mod.TranslatedSpec
	if text == nil || a.Modular {
		return nil
	}
	reported := len(a.l.errs)
	spec := a.l.expr(text, scope{mod: a.mod})
	outdated := len(a.l.errs) > reported || contains(spec, func(e *ir.Expr) bool { return a.l.unsupported[e] != nil })
	a.l.errs = a.l.errs[:reported]
	if outdated {
		return nil
	}
	a.l.warn("%s: Spec has the fairness of this translation, since the algorithm declares none", text.Pos)
	return spec
}

func (a *algorithm) allIDs() *ir.Expr {
	all := op(ir.OpSet, a.Name.Pos)
	for i, p := range a.processes {
		if i == 0 {
			all = a.ids(p)
		} else {
			all = op(ir.OpUnion, p.pos, all, a.ids(p))
		}
	}
	return all
}

// at is pc[self] = label, or pc = label if self is nil.
func (a *algorithm) at(self *ir.Expr, label string) *ir.Expr {
	pc := a.l.whole(a.pc, a.Name.Pos)
	if self != nil {
		pc = index(pc, self)
	}
	return op(ir.OpEq, pc.Pos, pc, str(pc.Pos, label))
}

func (a *algorithm) allDone() *ir.Expr {
	if !a.multi {
		return a.at(nil, doneLabel)
	}
	return over(ir.OpForall, "self", a.call(a.procSet), func(self *ir.Expr) *ir.Expr { return a.at(self, doneLabel) })
}

func (a *algorithm) init() *ir.Expr {
	if a == a.l.main {
		return op(ir.OpInit, a.Name.Pos)
	}
	a.lower()
	var parts []*ir.Expr
	for _, v := range a.state {
		relation := ir.OpEq
		if v.InitIn {
			relation = ir.OpIn
		}
		parts = append(parts, op(relation, v.Pos, a.l.whole(v, v.Pos), v.Init))
	}
	return junction(ir.OpAnd, a.Name.Pos, parts...)
}

func (a *algorithm) next(terminating *definition) *ir.Expr {
	if a == a.l.main {
		return op(ir.OpNext, a.Name.Pos)
	}
	a.lower()
	var parts []*ir.Expr
	for _, p := range a.processes {
		parts = append(parts, quantify(ir.OpExists, p, func(self *ir.Expr) *ir.Expr { return a.anyStep(p, p.ir.Steps, self) }))
	}
	if terminating != nil {
		parts = append(parts, a.call(terminating))
	}
	return junction(ir.OpOr, a.Name.Pos, parts...)
}

// quantify is \A or \E self \in p's ids : body, or body alone if p is one process.
func quantify(quantifier ir.Op, p *process, body func(self *ir.Expr) *ir.Expr) *ir.Expr {
	switch {
	case p.syn == nil:
		return body(nil)
	case !p.syn.Many:
		return body(p.ir.IDs.Args[0])
	}
	return over(quantifier, "self", p.ir.IDs, body)
}

// anyStep is the action of process self taking one of the steps.
func (a *algorithm) anyStep(p *process, steps []*ir.Step, self *ir.Expr) *ir.Expr {
	var parts []*ir.Expr
	for _, s := range steps {
		action := &ir.Expr{Op: ir.OpStep, Pos: s.Pos, Step: s}
		if a != a.l.main {
			action = a.relation(s, self)
		} else if self != nil {
			action.Args = []*ir.Expr{self}
		}
		parts = append(parts, action)
	}
	return junction(ir.OpOr, p.pos, parts...)
}

// stepsOf returns p's steps that come from u and pass the test.
func (p *process) stepsOf(u *unit, test func(*ir.Step) bool) []*ir.Step {
	return slices.DeleteFunc(slices.Clone(p.ir.Steps), func(s *ir.Step) bool { return p.origins[s].unit != u || !test(s) })
}

// declareActions defines the action of a process or procedure, and that of each of its labels.
func (a *algorithm) declareActions(u *unit, takesSelf bool, runners []*process) {
	params := 0
	if takesSelf {
		params = 1
	}
	declare := func(name, label string) {
		a.generate(name, params, func(args []*ir.Expr) *ir.Expr {
			a.lower()
			var parts []*ir.Expr
			for _, p := range runners {
				steps := p.stepsOf(u, func(s *ir.Step) bool { return label == "" || p.origins[s].label == label })
				action := func(self *ir.Expr) *ir.Expr { return a.anyStep(p, steps, self) }
				switch {
				case len(steps) == 0:
				case !takesSelf:
					parts = append(parts, quantify(ir.OpExists, p, action))
				case len(a.processes) == 1:
					parts = append(parts, action(args[0]))
				default:
					parts = append(parts, op(ir.OpAnd, u.pos, op(ir.OpIn, u.pos, args[0], p.ir.IDs), action(args[0])))
				}
			}
			return junction(ir.OpOr, u.pos, parts...)
		})
	}
	for _, label := range u.body.labels {
		declare(*u.labels[label.Name.Text], label.Name.Text)
	}
	if a.multi || u != &a.processes[0].unit {
		declare(u.name, "")
	}
}

// fairness returns the fairness conjuncts of Spec. A fair process has one for
// its own steps, one for each procedure that it calls, and one for each + label.
func (a *algorithm) fairness(next, vars *ir.Expr) (list []*ir.Expr) {
	a.lower()
	w := a.mod.world
	if a.fairNext() || !a.multi && a.processes[0].ir.Fairness != ir.Unfair {
		list = append(list, a.l.fair(w, false, next, vars))
	}
	for _, p := range a.processes {
		if !a.multi || p.ir.Fairness == ir.Unfair {
			continue
		}
		units := []*unit{&p.unit}
		for _, procedure := range a.called {
			units = append(units, &procedure.unit)
		}
		list = append(list, quantify(ir.OpForall, p, func(self *ir.Expr) *ir.Expr {
			var parts []*ir.Expr
			for _, u := range units {
				steps := p.stepsOf(u, func(s *ir.Step) bool { return s.Fairness != ir.Unfair })
				if len(steps) > 0 {
					parts = append(parts, a.l.fair(w, p.ir.Fairness == ir.Strong, a.anyStep(p, steps, self), vars))
				}
				for _, s := range steps {
					if s.Fairness > p.ir.Fairness {
						parts = append(parts, a.l.fair(w, true, a.anyStep(p, []*ir.Step{s}, self), vars))
					}
				}
			}
			return junction(ir.OpAnd, p.pos, parts...)
		}))
	}
	return list
}
