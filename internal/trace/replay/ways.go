package replay

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
)

// prober compiles a step for a Probe. Each statement calls the rest once for each way in which it can go on.
type prober struct {
	*Node
	step      *ir.Step
	probe     *Probe
	prospects Prospects
}

// ways says where a list of statements can go.
type ways struct {
	next  func()
	into  *eval.Binding
	yield func()
}

// later compiles a part of a step when it is first reached.
func later(compile func() func()) func() {
	var run func()
	return func() {
		if run == nil {
			run = compile()
		}
		run()
	}
}

func (r prober) block(c eval.Compiler, list []ir.Stmt, w ways) func() {
	if len(list) == 0 {
		return w.next
	}
	p := r.probe
	rest := func(in eval.Compiler) func() { return later(func() func() { return r.block(in, list[1:], w) }) }
	after := ways{rest(c), w.into, w.yield}
	switch s := list[0].(type) {
	case *ir.Await:
		return r.conditional(c, s.Cond, after.next, func() {})
	case *ir.Assert:
		if !c.ReadsGhost(s.Cond) {
			return r.conditional(c, s.Cond, after.next, func() { panic(&eval.Error{Pos: s.Pos, Msg: "assertion failed", Assertion: true}) })
		}
	case *ir.If:
		if !c.ReadsGhost(s.Cond) {
			arm := func(body []ir.Stmt) func() { return later(func() func() { return r.block(c, body, after) }) }
			return r.conditional(c, s.Cond, arm(s.Then), arm(s.Else))
		}
	case *ir.Print:
		if !c.ReadsGhost(s.Value) {
			shown := c.Value(s.Value)
			return func() {
				shown.Get()
				after.next()
			}
		}
	case *ir.Goto:
		return func() { p.end(s) }
	case *ir.Either:
		return r.either(c, s, after)
	case *ir.For:
		return r.loop(c, s, after.next)
	case *ir.Let:
		return r.let(c, s.Name, s.Value, rest)
	case *ir.Choose:
		set := c.Value(s.Set)
		next := r.bind(c, s.Name, rest)
		return func() {
			items := eval.As(value.KindSet, s.Set, set.Get()).Items()
			for _, item := range items[:min(len(items), maxChoices)] {
				p.try(func() { next(item) })
			}
		}
	case *ir.Assign:
		if !s.Var.Ghost {
			return r.assign(c, s, after.next)
		}
	case *ir.Read:
		return r.read(c, s, rest)
	case *ir.Yield:
		return r.fill(c, w.into, s.Value, w.yield)
	case *ir.Write:
		if accept := r.prospects.Accept(s); accept != nil {
			at := index(c, s.Index)
			written := c.Value(s.Value)
			return func() { accept(at.Get(), written.Get(), func() { p.try(after.next) }) }
		}
		return r.let(c, s.Arg, s.Value, func(in eval.Compiler) func() { return r.block(in, s.Model, after) })
	}
	return after.next
}

func (r prober) conditional(c eval.Compiler, cond *ir.Expr, yes, no func()) func() {
	holds := c.Test(cond)
	return func() {
		if holds() {
			yes()
		} else {
			no()
		}
	}
}

// bind compiles the giving of a value to name, followed by rest.
func (r prober) bind(c eval.Compiler, name *ir.Bound, rest func(eval.Compiler) func()) func(value.Value) {
	in, slot := c.WithSlot(name)
	next := rest(in)
	return func(v value.Value) {
		*slot = v
		next()
	}
}

// fill compiles the evaluation of e into b, followed by next.
func (r prober) fill(c eval.Compiler, b *eval.Binding, e *ir.Expr, next func()) func() {
	m, run := r.m, c.Closure(e)
	return func() {
		b.Value = m.Try(run, &b.Err)
		next()
	}
}

func (r prober) let(c eval.Compiler, name *ir.Bound, e *ir.Expr, rest func(eval.Compiler) func()) func() {
	if c.StandsForItself(e) {
		return rest(c.WithArgument(name, e, c, nil))
	}
	b := new(eval.Binding)
	return r.fill(c, b, e, rest(c.With(name, b.Code())))
}

// loop nests the rounds, because a Probe takes a statement's edits back when what follows it returns.
func (r prober) loop(c eval.Compiler, s *ir.For, after func()) func() {
	inside, slot := c.WithSlot(s.Name)
	k := eval.NewCounter(s, c.Value(s.From), c.Value(s.To), slot)
	var body func()
	round := func() {
		if k.Advance() {
			body()
		} else {
			after()
		}
	}
	body = r.block(inside, s.Body, ways{next: round})
	return func() {
		k.Begin()
		round()
	}
}

// index compiles a resource's index.
func index(c eval.Compiler, e *ir.Expr) eval.Code {
	if e == nil {
		return eval.Fixed(value.None)
	}
	return c.Value(e)
}

func (r prober) read(c eval.Compiler, s *ir.Read, rest func(eval.Compiler) func()) func() {
	if offer := r.prospects.Offer(r.step, s); offer != nil {
		at := index(c, s.Index)
		next := r.bind(c, s.Into, rest)
		return func() { offer(at.Get(), func(v value.Value) { r.probe.try(func() { next(v) }) }) }
	}
	// The mapping macro is part of the step.
	into := new(eval.Binding)
	unyielded := func() { Reject(s, "the mapping macro %s yields nothing", s.View.Macro) }
	return r.block(c, s.Model, ways{unyielded, into, rest(c.With(s.Into, into.Code()))})
}

func (r prober) either(c eval.Compiler, s *ir.Either, w ways) func() {
	p := r.probe
	var branches []func()
	for i := range s.Branches {
		body := r.block(c, s.Branches[i].Body, w)
		branches = append(branches, func() {
			p.branches = append(p.branches, &s.Branches[i])
			body()
		})
	}
	return func() {
		for _, branch := range branches {
			p.try(branch)
		}
	}
}

func (r prober) assign(c eval.Compiler, s *ir.Assign, next func()) func() {
	p := r.probe
	target, path := r.targetOf(c, r.step.Process, s)
	if target == nil {
		return func() { Reject(s, "%s is not part of this node's state", s.Var.Short) }
	}
	ed := &eval.Editor{Arena: r.arena, Expr: &ir.Expr{Pos: s.Pos}, Kind: s.Edit}
	if s.Edit == ir.EditCopy {
		ed.Kind = ir.EditSet
	}
	var operands []eval.Code
	for _, e := range slices.Concat(path, s.Args) {
		operands = append(operands, c.Value(e))
	}
	return func() {
		values := make([]value.Value, len(path)+2)
		for i := range operands {
			values[i] = operands[i].Get()
		}
		keys := values[:len(path)]
		args := values[len(path):]
		e := postponed{slot: target, editor: ed, keys: keys, x: args[0], y: args[1], result: value.None}
		if ed.Kind == ir.EditSet && len(path) == 0 {
			e.result = e.x
		}
		p.edits = append(p.edits, e)
		if p.eager {
			p.value(target)
		}
		next()
	}
}
