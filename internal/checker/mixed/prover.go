package mixed

import (
	"fmt"
	"maps"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
)

// prover shows that code of the two versions does the same, in every state, by running it on unknowns.
// Constants have their deployed values, whichever model the code is from.
type prover struct {
	*naming
	deployed pair[*nodeCode]
	levels   map[string]bool // the changed constants that count levels, which a group changes by agreement
	side     int             // whose code is being run

	bound map[*ir.Bound]*form
	store map[string]*form // the variables that have been assigned
	world *form            // all that has been waited for, chosen, read and written
	depth uint64           // of the binders
	open  map[*ir.Def]uint64
	calls map[callKey]*form
	// absent, if it is not nil, makes each string that only one version has equal to no other value. It gets those that are tested for.
	absent map[string]bool
}

// callKey is a call of an operator that reads only its arguments.
type callKey struct {
	def  *ir.Def
	args uint64
}

func (p *prover) agree(old, now *ir.Expr) bool {
	return p.formIn(0, old).digest == p.formIn(1, now).digest
}

func (p *prover) formIn(side int, e *ir.Expr) *form {
	p.side = side
	return p.form(e)
}

func (p *prover) blocksAgree(old, now []ir.Stmt) bool {
	var outcomes pair[uint64]
	for side, body := range [][]ir.Stmt{old, now} {
		p.side = side
		outcomes[side] = p.try(body).digest()
	}
	return outcomes[0] == outcomes[1]
}

func (p *prover) form(e *ir.Expr) *form {
	if e == nil {
		return unknown("nothing")
	}
	switch e.Op {
	case ir.OpBool:
		return known(value.Bool(e.Int != 0))
	case ir.OpInt:
		return known(value.Int(e.Int))
	case ir.OpString:
		return known(value.String(e.Str))
	case ir.OpLet:
		return p.form(e.Args[0])
	case ir.OpVar, ir.OpOwn:
		if e.Op == ir.OpVar && e.Var.PerSelf {
			return applied(e.Op, "", p.held(p.nameOf(e.Var)))
		}
		return p.held(p.nameOf(e.Var))
	case ir.OpLambda:
		f := p.body(e.Def)
		f.operator = func(args []*form) *form { return p.call(e.Def, args) }
		return f
	case ir.OpExcept:
		f, keys := p.form(e.Args[0]), p.forms(e.Args[2:])
		replaced := f
		for _, key := range keys {
			replaced = applied(ir.OpApply, "", replaced, key)
		}
		defer p.bind(e.Bound, replaced)()
		return edited(f, keys, p.form(e.Args[1]))
	}
	var sets []*form
	for _, b := range e.Binders {
		sets = append(sets, unknown(fmt.Sprint(b.Tuple, len(b.Names)), p.form(b.Set).digest))
		for _, name := range b.Names {
			defer p.bindAny(name)()
		}
	}
	args := append(p.forms(e.Args), sets...)
	switch {
	case e.Op == ir.OpCall:
		return p.call(e.Def, args)
	case e.Op != ir.OpBound:
		return p.primitive(e, args)
	case p.bound[e.Bound] == nil:
		return unknown("name " + e.Bound.Name)
	case len(args) == 0:
		return p.bound[e.Bound]
	case p.bound[e.Bound].operator != nil:
		return p.bound[e.Bound].operator(args)
	}
	return applied(ir.OpCall, "", append(args, p.bound[e.Bound])...)
}

func (p *prover) forms(exprs []*ir.Expr) (forms []*form) {
	for _, e := range exprs {
		forms = append(forms, p.form(e))
	}
	return forms
}

func edited(f *form, path []*form, v *form) *form {
	if len(path) == 0 {
		return v
	}
	return applied(ir.OpExcept, "", append([]*form{f, v}, path...)...)
}

func (p *prover) primitive(e *ir.Expr, args []*form) *form {
	varies := func(f *form) bool { return f.value.IsNone() }
	if e.Op != ir.OpRange && e.Op != ir.OpNative && !slices.ContainsFunc(args, varies) {
		closed := *e
		closed.Args = nil
		for _, arg := range args {
			closed.Args = append(closed.Args, eval.Literal(arg.value))
		}
		if v, ok := p.deployed[p.side].evaluate(&closed); ok {
			return known(v)
		}
	}
	if f := p.withoutLoneStrings(e.Op, args); f != nil {
		return f
	} else if f := simplified(e.Op, args); f != nil {
		return f
	} else if e.Str == "" && e.Names == nil {
		return applied(e.Op, "", args...)
	}
	return applied(e.Op, fmt.Sprint(e.Str, e.Names), args...)
}

// withoutLoneStrings decides a test for a string that is taken to be absent, or gives nil.
func (p *prover) withoutLoneStrings(op ir.Op, args []*form) *form {
	isAbsent := func(v value.Value) bool {
		isLone := p.absent != nil && v.Kind() == value.KindString && p.strings[0][v.Text()] != p.strings[1][v.Text()]
		if isLone {
			p.absent[v.Text()] = true
		}
		return isLone
	}
	switch {
	case (op == ir.OpEq || op == ir.OpNe) && (isAbsent(args[0].value) || isAbsent(args[1].value)):
		return known(value.Bool(op == ir.OpNe))
	case (op == ir.OpIn || op == ir.OpNotIn) && args[1].value.Kind() == value.KindSet:
		if others := slices.DeleteFunc(slices.Clone(args[1].value.Items()), isAbsent); len(others) < args[1].value.Len() {
			args[1] = known(value.Set(others...))
		}
	}
	return nil
}

// bind gives a name a value, until the result is called.
func (p *prover) bind(name *ir.Bound, f *form) (unbind func()) {
	outer := p.bound[name]
	p.bound[name] = f
	return func() { p.bound[name] = outer }
}

// bindAny makes a name stand for any value.
func (p *prover) bindAny(name *ir.Bound) (unbind func()) {
	p.depth++
	restore := p.bind(name, unknown("bound", p.depth))
	return func() {
		restore()
		p.depth--
	}
}

// constant gives the deployed definition that d stands for, if it is a constant of one side.
func (p *prover) constant(side int, d *ir.Def) *ir.Def {
	if len(d.Params) > 0 || p.isLocal[d] {
		return nil
	}
	return p.deployed[side].constant(d.Name)
}

func (p *prover) call(d *ir.Def, args []*form) *form {
	deployed := p.constant(p.side, d)
	if deployed != nil {
		d = deployed
	}
	if depth, isOpen := p.open[d]; isOpen {
		return unknown("recursion", append(digestsOf(args), depth)...)
	}
	key := callKey{d, hashOf("", append(digestsOf(args), p.depth)...)}
	if f := p.calls[key]; f != nil {
		return f
	}
	f := p.unfold(d, args, deployed != nil)
	if len(p.open) == 0 && !p.isLocal[d] && p.isPure(d) {
		p.calls[key] = f
	}
	return f
}

func (p *prover) unfold(d *ir.Def, args []*form, isConstant bool) *form {
	isLevel := func(e *ir.Expr) bool { return e.Def != nil && p.levels[e.Def.Name] }
	switch {
	case d.Body == nil || isConstant && p.levels[d.Name]:
		return unknown("constant " + d.Name)
	case isConstant && !d.Recursive && !ir.Reaches(d.Body, isLevel):
		if v, ok := p.deployed[p.side].evaluate(d.Body); ok {
			return known(v)
		}
	case d.Recursive:
		p.depth++
		p.open[d] = p.depth
		body := p.body(d)
		delete(p.open, d)
		p.depth--
		return applied(ir.OpCall, "", append(slices.Clip(args), body)...)
	}
	for i, param := range d.Params {
		defer p.bind(param, args[i])()
	}
	return p.form(d.Body)
}

// body is an operator by itself, for any arguments.
func (p *prover) body(d *ir.Def) *form {
	for _, param := range d.Params {
		defer p.bindAny(param)()
	}
	return applied(ir.OpLambda, "", p.form(d.Body))
}

func (p *prover) held(variable string) *form {
	if f := p.store[variable]; f != nil {
		return f
	}
	return unknown("variable " + variable)
}

// ending is where some statements leave the prover.
type ending struct {
	store map[string]*form
	world *form
}

func (e ending) digest() uint64 {
	sum := e.world.digest
	for name, f := range e.store {
		if f.digest != unknown("variable "+name).digest {
			sum += hashOf(name, f.digest)
		}
	}
	return sum
}

// try runs statements, and then forgets what they have assigned.
func (p *prover) try(body []ir.Stmt) ending {
	store, world := p.store, p.world
	p.store = maps.Clone(store)
	for _, s := range body {
		p.run(s)
	}
	end := ending{p.store, p.world}
	p.store, p.world = store, world
	return end
}

func (p *prover) happen(event string, parts ...uint64) *form {
	p.world = unknown(event, append(parts, p.world.digest)...)
	return p.world
}

// forget gives each variable that the statements may assign a value of which only its cause is known.
func (p *prover) forget(cause uint64, body ...ir.Stmt) {
	ir.WalkModels(body, func(s ir.Stmt) {
		if a, ok := s.(*ir.Assign); ok {
			p.store[p.nameOf(a.Var)] = unknown("assigned "+p.nameOf(a.Var), cause)
		}
	})
}

func (p *prover) run(s ir.Stmt) {
	switch s := s.(type) {
	case *ir.Let:
		p.bound[s.Name] = p.form(s.Value)
	case *ir.Await:
		if holds := p.form(s.Cond); holds.value != value.True {
			p.happen("await", holds.digest)
		}
	case *ir.Choose:
		p.bound[s.Name] = p.happen("choose", p.form(s.Set).digest)
	case *ir.Goto:
		p.happen("goto "+p.labelOf(p.side, s.Label), ending{p.store, p.world}.digest())
	case *ir.Yield:
		p.happen("yield", p.form(s.Value).digest, ending{p.store, p.world}.digest())
	case *ir.Assign:
		name := p.nameOf(s.Var)
		p.store[name] = edited(p.held(name), p.forms(s.Path), p.form(s.Value))
	case *ir.Read:
		p.bound[s.Into] = p.access(s, p.form(s.Index))
	case *ir.Write:
		p.bound[s.Arg] = p.form(s.Value)
		p.access(s, p.form(s.Index), p.bound[s.Arg])
	case *ir.If:
		p.branch(p.form(s.Cond), p.try(s.Then), p.try(s.Else))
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

func (p *prover) access(s ir.Stmt, operands ...*form) *form {
	view, model := ir.Access(s)
	if view.Standard {
		return p.happen(view.Macro+" on "+p.nameOf(view.Var), digestsOf(operands)...)
	}
	p.forget(p.happen("macro on "+p.nameOf(view.Var), append(digestsOf(operands), p.try(model).digest())...).digest, s)
	return p.world
}

func (p *prover) branch(holds *form, then, otherwise ending) {
	either := func(e ending, name string) *form {
		if f := e.store[name]; f != nil {
			return f
		}
		return unknown("variable " + name)
	}
	for _, end := range []ending{then, otherwise} {
		for name := range end.store {
			p.store[name] = cases(holds, either(then, name), either(otherwise, name))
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
	round := p.try(s.Body)
	isIdle := round.digest() == ending{p.store, p.world}.digest()
	p.store = before.store
	if isIdle {
		return
	}
	all := hashOf("loop", from.digest, to.digest, before.digest(), round.digest())
	p.forget(all, s)
	if round.world.digest != p.world.digest {
		p.happen("loop", all)
	}
}
