package mixed

import (
	"maps"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// This file runs statements on the prover's unknowns.

// ending is where some statements leave the prover.
type ending struct {
	store map[string]*form
	world *form
}

func (e ending) held(variable string) *form {
	if f := e.store[variable]; f != nil {
		return f
	} else if variable == hasEnded {
		return known(value.Bool(false))
	}
	return unknown("variable " + variable)
}

func (e ending) digest() uint64 {
	sum := e.world.digest
	for name, f := range e.store {
		if f.digest != (ending{}).held(name).digest {
			sum += hashOf(name, f.digest)
		}
	}
	return sum
}

// try runs statements, and then forgets what they have assigned.
func (p *prover) try(body []ir.Stmt) ending {
	store, world := p.store, p.world
	p.store = maps.Clone(store)
	delete(p.store, hasEnded) // or they would not be run
	var taken []*form         // what has been chosen or read, which the later statements wait for
	for i, s := range body {
		if ended := p.held(hasEnded); ended.value != value.Bool(false) {
			stays := ending{with(p.store, hasEnded, known(value.True)), p.world}
			p.incur(p.hazardsOf(func() { p.branch(ended, stays, p.tryIf(ended.not(), body[i:])) }), taken...)
			break
		}
		guards := append(slices.Clip(taken), p.held(awaited))
		p.incur(p.hazardsOf(func() { p.run(s) }), guards...)
		switch s := s.(type) {
		case *ir.Choose:
			taken = append(taken, unknown("taken", p.bound[s.Name].digest))
		case *ir.Read:
			taken = append(taken, unknown("taken", p.bound[s.Into].digest))
		}
	}
	end := ending{p.store, p.world}
	p.store, p.world = store, world
	return end
}

// tryIf is try, for statements that are reached only if a condition holds.
func (p *prover) tryIf(holds *form, body []ir.Stmt) (end ending) {
	p.under(holds, func() { end = p.try(body) })
	return end
}

// event is something that happens, of which only its parts are known.
func event(label string, parts ...*form) *form {
	return unknown(label, digestsOf(parts)...).from(func(parts ...*form) *form { return event(label, parts...) }, parts...)
}

func (p *prover) happen(label string, parts ...uint64) *form {
	p.world = unknown(label, append(parts, p.world.digest)...)
	return p.world
}

// forget gives all that the statements may change a value of which only its cause is known.
func (p *prover) forget(cause uint64, body ...ir.Stmt) {
	changes := func(names ...string) {
		for _, name := range names {
			p.store[name] = unknown("assigned "+name, cause)
		}
	}
	ir.WalkModels(body, func(s ir.Stmt) {
		switch s := s.(type) {
		case *ir.Assign:
			changes(p.nameOf(s.Var))
		case *ir.Read, *ir.Write:
			view, _ := ir.Access(s)
			changes(p.nameOf(view.Var))
		case *ir.Goto:
			changes(hasEnded, nextLabel)
		}
	})
}

func (p *prover) run(s ir.Stmt) {
	switch s := s.(type) {
	case *ir.Let:
		p.bound[s.Name] = p.named(s.Value)
	case *ir.Await:
		p.store[awaited] = conjunction(p.held(awaited), p.form(s.Cond))
	case *ir.Choose:
		p.world = event("choose", p.form(s.Set), p.world)
		p.bound[s.Name] = p.world
	case *ir.Goto:
		p.store[hasEnded] = known(value.True)
		p.store[nextLabel] = unknown("label " + p.labelOf(p.side, s.Label))
	case *ir.Yield:
		p.happen("yield", p.form(s.Value).digest, ending{p.store, p.world}.digest())
	case *ir.Assign:
		name, path := p.nameOf(s.Var), p.forms(s.Path)
		p.follow(s.Pos, p.held(name), path)
		p.store[name] = edited(p.held(name), path, p.form(s.Value))
	case *ir.Read:
		p.bound[s.Into] = p.access(s, p.form(s.Index))
	case *ir.Write:
		p.bound[s.Arg] = p.form(s.Value)
		p.access(s, p.form(s.Index), p.bound[s.Arg])
	case *ir.If:
		holds := p.form(s.Cond)
		p.branch(holds, p.tryIf(holds, s.Then), p.tryIf(holds.not(), s.Else))
	case *ir.Either:
		var ends []uint64
		for _, b := range s.Branches {
			ends = append(ends, p.try(b.Body).digest())
		}
		slices.Sort(ends)
		p.forget(p.happen("either", ends...).digest, s)
	case *ir.For:
		p.loop(s)
	}
}

// access uses a resource. A standard one touches only its own variable, so two of those may be used in either order.
func (p *prover) access(s ir.Stmt, operands ...*form) *form {
	view, model := ir.Access(s)
	name := p.nameOf(view.Var)
	if view.Standard {
		p.store[name] = event(view.Macro, append(operands, p.held(name))...)
		return event("read", p.store[name])
	}
	p.forget(p.happen("macro on "+name, append(digestsOf(operands), p.try(model).digest())...).digest, s)
	return p.world
}

func (p *prover) branch(holds *form, then, otherwise ending) {
	for _, end := range []ending{then, otherwise} {
		for name := range end.store {
			p.store[name] = cases(holds, then.held(name), otherwise.held(name))
		}
	}
	p.world = cases(holds, then.world, otherwise.world)
}

// loop runs one round on any values. What the loop does follows from that, its bounds and what came before.
func (p *prover) loop(s *ir.For) {
	before := ending{p.store, p.world}
	from, to := p.form(s.From), p.form(s.To)
	defer p.bindAny(s.Name)()
	p.store = maps.Clone(p.store)
	p.forget(p.depth, s)
	var round ending
	inside := p.hazardsOf(func() { round = p.try(s.Body) })
	all := hashOf("loop", p.depth, from.digest, to.digest, before.digest(), round.digest())
	p.incur(inside, unknown("round", all))
	isIdle := round.digest() == ending{p.store, p.world}.digest()
	p.store = before.store
	if isIdle {
		return
	}
	p.forget(all, s)
	if round.world.digest != p.world.digest {
		p.happen("loop", all)
	}
}
