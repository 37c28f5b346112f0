package mixed

import (
	"fmt"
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
	words    vocabulary
	side     int // whose code is being run

	bound map[*ir.Bound]*form
	store map[string]*form // the variables that have been assigned, the resources that have been used, and the keys below
	world *form            // all that has been chosen, and what the design's own macros have done
	depth uint64           // of the binders
	open  map[*ir.Def]uint64
	calls map[callKey]*form
	// absent, if it is not nil, makes each string that one version cannot hold equal to no other value. It gets those that are tested for.
	absent map[string]bool
	// hazards, if it is not nil, gets those of the code that is run.
	hazards hazards
}

// These are kept as variables are: all that a step has waited for, whether it has ended, and where it goes on.
const awaited, hasEnded, nextLabel = "(awaited)", "(ended)", "(label)"

// callKey is a call of an operator that reads only its arguments.
type callKey struct {
	def  *ir.Def
	args uint64
}

func (p *prover) agree(old, now *ir.Expr) bool {
	return same(p.formIn(0, old), p.formIn(1, now))
}

func (p *prover) formIn(side int, e *ir.Expr) *form {
	p.side = side
	return p.form(e)
}

func (p *prover) blocksAgree(old, now []ir.Stmt) bool {
	var ends pair[ending]
	for side, body := range [][]ir.Stmt{old, now} {
		p.side = side
		ends[side] = p.try(body)
	}
	for side, end := range ends {
		for name, f := range end.store {
			if (side == 0 || ends[0].store[name] == nil) && !same(f, ends[1-side].held(name)) {
				return false
			}
		}
	}
	return same(ends[0].world, ends[1].world)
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
		return p.inside(e)
	case ir.OpVar, ir.OpOwn:
		if e.Op == ir.OpVar && e.Var.PerSelf {
			return applied(e.Op, "", p.held(p.nameOf(e.Var)))
		}
		return p.held(p.nameOf(e.Var))
	case ir.OpLambda:
		var f *form
		inside := p.hazardsOf(func() { f = p.body(e.Def) })
		p.incur(inside, f)
		f.operator = func(args []*form) *form { return p.call(e.Def, args) }
		return f
	case ir.OpExcept:
		f, keys := p.form(e.Args[0]), p.forms(e.Args[2:])
		p.follow(e.Pos, f, keys)
		replaced := f
		for _, key := range keys {
			replaced = selected(replaced, key)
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
	args := append(p.arguments(e, sets), sets...)
	switch {
	case e.Op == ir.OpCall:
		return p.call(e.Def, args)
	case e.Op == ir.OpExists:
		args[0] = args[0].not()
		return p.binding(ir.OpForall, args...).not()
	case e.Binders != nil:
		return p.operate(e, args, p.binding(e.Op, args...))
	case e.Op != ir.OpBound:
		return p.operate(e, args, p.primitive(e, args))
	case p.bound[e.Bound] == nil:
		return unknown("name " + e.Bound.Name)
	case len(args) == 0:
		return p.use(p.bound[e.Bound])
	case p.bound[e.Bound].operator != nil:
		return p.bound[e.Bound].operator(args)
	}
	return p.opaque(applied(ir.OpCall, "", append(args, p.bound[e.Bound])...), args)
}

// opaque is a call that is not unfolded. It may use any of its arguments, but the same call uses the same.
func (p *prover) opaque(call *form, args []*form) *form {
	for _, arg := range args {
		p.under(call, func() { p.use(arg) })
	}
	return call
}

// binding is an operator that binds the innermost names. Those go by their depth, so the form must say which that is:
// it may be used under other binders than it was made under, and its own names would then be taken for theirs.
func (p *prover) binding(op ir.Op, args ...*form) *form {
	return applied(op, fmt.Sprint("binds ", p.depth), args...)
}

// inside is the value of a LET. Its definitions are new ones each time, which see other values,
// so a call of one is no recursion of that which an outer use of the same LET has open.
func (p *prover) inside(let *ir.Expr) *form {
	for _, d := range let.Defs {
		p.isLocal[d] = true
		if depth, isOpen := p.open[d]; isOpen {
			delete(p.open, d)
			defer func() { p.open[d] = depth }()
		}
	}
	return p.form(let.Args[0])
}

func (p *prover) forms(exprs []*ir.Expr) (forms []*form) {
	for _, e := range exprs {
		forms = append(forms, p.form(e))
	}
	return forms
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
	remake := func(parts ...*form) *form { return p.primitive(e, parts) }
	if f := p.withoutLoneStrings(e.Op, args); f != nil {
		return f
	} else if f := simplified(e.Op, args); f != nil && (f.parts != nil || slices.Contains(args, f)) {
		return f
	} else if f != nil {
		return f.from(remake, args...)
	}
	label := ""
	if e.Str != "" || e.Names != nil {
		label = fmt.Sprint(e.Str, e.Names)
	}
	f := applied(e.Op, label, args...).from(remake, args...)
	f.op, f.names, f.isCount = e.Op, e.Names, e.Op == ir.OpCardinality || e.Op == ir.OpSize
	return f
}

// withoutLoneStrings decides a test for a string that is taken to be absent, or gives nil.
func (p *prover) withoutLoneStrings(op ir.Op, args []*form) *form {
	isAbsent := func(v value.Value, from *form) bool {
		isLone := p.absent != nil && v.Kind() == value.KindString && p.words.isNew(v.Text(), from.field)
		if isLone {
			p.absent[v.Text()] = true
		}
		return isLone
	}
	switch {
	case (op == ir.OpEq || op == ir.OpNe) && (isAbsent(args[0].value, args[1]) || isAbsent(args[1].value, args[0])):
		return known(value.Bool(op == ir.OpNe))
	case (op == ir.OpIn || op == ir.OpNotIn) && args[1].value.Kind() == value.KindSet:
		others := slices.DeleteFunc(slices.Clone(args[1].value.Items()), func(v value.Value) bool { return isAbsent(v, args[0]) })
		if len(others) < args[1].value.Len() {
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
		return p.opaque(unknown("recursion", append(digestsOf(args), depth)...), args)
	}
	key := callKey{d, hashOf("", append(digestsOf(args), p.depth)...)}
	if f := p.calls[key]; f != nil && (p.hazards == nil || len(args) == 0) {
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
		var body *form
		inside := p.hazardsOf(func() { body = p.body(d) })
		delete(p.open, d)
		p.depth--
		call := applied(ir.OpCall, "", append(slices.Clip(args), body)...)
		p.incur(inside, call)
		return p.opaque(call, args)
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
	return p.binding(ir.OpLambda, p.form(d.Body))
}

func (p *prover) held(variable string) *form { return ending{store: p.store}.held(variable) }
