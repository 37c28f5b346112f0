package mixed

import (
	"fmt"
	"maps"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/layout"
)

// This file unfolds a version's steps into effects and terms.

// effect is something that a step does, followed by the conditions under which it does so, innermost first.
type effect struct {
	label string
	terms []*term
}

// asserts begins the label of an assertion, which stops its node if it fails.
const asserts = "assert"

// scope says what the local names stand for, and which recursive calls are being unfolded.
type scope struct {
	values    map[*ir.Bound]*term
	operators map[*ir.Bound]func(args []*term) *term
	open      map[*ir.Def][]*term // the parameters, and then the result
}

func with[K comparable, V any](m map[K]V, key K, v V) map[K]V {
	extended := map[K]V{}
	maps.Copy(extended, m)
	extended[key] = v
	return extended
}

// unfolding is the terms of one version.
type unfolding struct {
	code    *nodeCode
	program *eval.Program
	changed map[*ir.Def]string // the changed constants, with their new names
	root    site
	before  *unfolding
	flow
	primitives []*term // which may be jumps
	effects    []*effect
	calls      map[string]uint64   // for each operator, a digest of all its calls
	initial    []*effect           // the values at which its variables start
	stored     map[string]*[]*term // what each variable is ever given
	yielded    *[]*term            // by the Read that is being unfolded
	constants  map[*ir.Expr]*term
}

func unfoldBoth(deployed pair[*nodeCode], changes []change) (versions pair[*unfolding]) {
	for side, code := range deployed {
		changed := map[*ir.Def]string{}
		for _, c := range changes {
			changed[code.constant(c.names[side])] = c.names[1]
		}
		versions[side] = unfold(code, changed, versions[0])
	}
	for _, r := range slices.Concat(deployed[0].rules, deployed[1].rules) {
		versions[1].migrate(r)
	}
	return versions
}

// unfold gives the terms of a version's steps. before is the version whose data and messages it takes over, or nil.
func unfold(code *nodeCode, changed map[*ir.Def]string, before *unfolding) *unfolding {
	u := &unfolding{code: code, program: eval.New(code.Design), changed: changed, before: before}
	u.stored = map[string]*[]*term{}
	u.nodes = map[*term]map[part]*node{}
	u.calls = map[string]uint64{}
	u.constants = map[*ir.Expr]*term{}
	for _, step := range code.steps {
		first := len(u.effects)
		u.block(step.Body, scope{}, u.root.at(step.Pos, intoBody))
		for _, e := range u.effects[first:] {
			e.label += " in " + step.Label
		}
	}
	return u
}

// migrate adds a rule, which makes a variable of this version from those of the old one.
func (u *unfolding) migrate(r rule) {
	var read []*term
	for _, name := range r.Reads {
		read = append(read, cell(name, u.valuesOf(name)))
	}
	in := scope{values: map[*ir.Bound]*term{r.def.Params[0]: record(r.Reads, read...)}}
	made := u.expr(r.def.Body, in, u.root.at(r.def.Body.Pos, r.Number))
	u.give(r.Var, made)
	u.effects = append(u.effects, &effect{"migrate " + r.Var, []*term{made}})
}

func (u *unfolding) give(variable string, t *term) {
	given := u.valuesOf(variable)
	*given = append(*given, t)
}

func (u *unfolding) valuesOf(variable string) *[]*term {
	if u.stored[variable] != nil {
		return u.stored[variable]
	}
	u.stored[variable] = new([]*term)
	if u.before != nil {
		u.give(variable, cell(variable, u.before.valuesOf(variable)))
	}
	for _, v := range u.code.Vars {
		if v.Short != variable || v.Init == nil {
			continue
		}
		initial := v.Init
		if v.Own != nil {
			initial = v.Own
		}
		t := u.expr(initial, scope{}, nil)
		if v.InitIn {
			t = elementOf(variable, t)
		}
		u.give(variable, t)
		u.initial = append(u.initial, &effect{"start " + variable, []*term{t}})
	}
	return u.stored[variable]
}

// block unfolds statements. Each effect in them gets the guards, and what they wait for.
func (u *unfolding) block(body []ir.Stmt, in scope, outer *site, guards ...*term) {
	first := len(u.effects)
	for _, s := range body {
		at := outer
		for _, t := range turnsTo(s) {
			at = at.at(t.pos, t.operand)
		}
		var operands []*term
		for i, e := range operandsOf(s) {
			if *e != nil {
				operands = append(operands, u.expr(*e, in, at.at((*e).Pos, i)))
			}
		}
		does := func(label string) {
			if at != nil {
				u.effects = append(u.effects, &effect{label, []*term{newTerm(ir.OpTuple, "", operands...)}})
			}
		}
		switch s := s.(type) {
		case *ir.Await:
			guards = slices.Insert(guards, 0, operands[0])
		case *ir.If:
			u.block(s.Then, in, outer, operands[0])
			u.block(s.Else, in, outer, newTerm(ir.OpNot, "", operands[0]))
		case *ir.Either:
			for _, b := range s.Branches {
				u.block(b.Body, in, outer)
			}
		case *ir.For:
			bounds := newTerm(ir.OpRange, "", operands...)
			bounds.site = at
			u.primitives = append(u.primitives, bounds)
			loop := in
			loop.values = with(in.values, s.Name, elementOf(s.Name.Name, bounds))
			u.block(s.Body, loop, outer, bounds)
		case *ir.Let:
			in.values = with(in.values, s.Name, operands[0])
		case *ir.Choose:
			in.values = with(in.values, s.Name, elementOf(s.Name.Name, operands[0]))
			guards = slices.Insert(guards, 0, operands[0])
		case *ir.Assert:
			does(asserts)
		case *ir.Goto:
			does("goto " + s.Label)
		case *ir.Assign:
			if !s.Var.Ghost {
				u.give(s.Var.Short, placed(operands[1:], operands[0]))
				does("assign " + s.Var.Short)
			}
		case *ir.Yield:
			if u.yielded != nil {
				*u.yielded = append(*u.yielded, operands[0])
			}
		case *ir.Read:
			read := cell("read "+s.View.Var.Short, u.carriedBy(s.View), operands...)
			if !s.View.Standard {
				u.yielded = read.given
				u.block(s.Model, in, at)
			}
			in.values = with(in.values, s.Into, read)
			does("read " + s.View.Var.Short)
		case *ir.Write:
			if sent := u.carriedBy(s.View); s.View.Standard {
				*sent = append(*sent, messageOf(s.View, operands[0]))
			} else {
				u.block(s.Model, scope{values: with(in.values, s.Arg, operands[0])}, at)
			}
			does("write " + s.View.Var.Short)
		}
	}
	for _, e := range u.effects[first:] {
		e.terms = append(e.terms, guards...)
	}
}

// carriedBy gives the messages of a link. Nothing that a node writes to another standard resource comes back.
func (u *unfolding) carriedBy(view *ir.View) *[]*term {
	if view.Standard && slices.Contains(u.code.links, view.Var) {
		return u.valuesOf("sent on " + view.Var.Short)
	}
	return new([]*term)
}

func messageOf(view *ir.View, written *term) *term {
	if layout.View(view.Macro).Access().Index != layout.InValue {
		return written
	}
	return newTerm(ir.OpApply, "", written, &term{op: ir.OpString, value: value.String("body")})
}

// operandsOf points at the expressions of s that decide what a node does.
func operandsOf(s ir.Stmt) (operands []**ir.Expr) {
	switch s := s.(type) {
	case *ir.Await:
		return append(operands, &s.Cond)
	case *ir.If:
		return append(operands, &s.Cond)
	case *ir.Assert:
		return append(operands, &s.Cond)
	case *ir.For:
		return append(operands, &s.From, &s.To)
	case *ir.Let:
		return append(operands, &s.Value)
	case *ir.Choose:
		return append(operands, &s.Set)
	case *ir.Yield:
		return append(operands, &s.Value)
	case *ir.Read:
		return append(operands, &s.Index)
	case *ir.Write:
		return append(operands, &s.Value, &s.Index)
	case *ir.Assign:
		operands = append(operands, &s.Value)
		for i := range s.Path {
			operands = append(operands, &s.Path[i])
		}
	}
	return operands
}

// expr unfolds e, which is at a site.
func (u *unfolding) expr(e *ir.Expr, in scope, at *site) *term {
	if e == nil {
		return newTerm(ir.OpVar, "")
	}
	if t := u.constant(e); t != nil {
		return t
	}
	in, sets := u.bind(e, in, at)
	var args []*term
	for i, arg := range e.Args {
		if e.Op == ir.OpExcept && i == 1 {
			in.values = with(in.values, e.Bound, u.replaced(e, args[0], in, at))
		}
		args = append(args, u.expr(arg, in, at.at(arg.Pos, i)))
	}
	if at != nil {
		at.text = hashOf("", at.outer.text, textOf(e)) // after the operands, whose texts are without e's
	}
	switch e.Op {
	case ir.OpVar, ir.OpOwn:
		return cell(e.Var.Short, u.valuesOf(e.Var.Short))
	case ir.OpLet:
		return args[0]
	case ir.OpLambda:
		return newTerm(e.Op, "")
	case ir.OpCall:
		return u.call(e.Def, args, u.passOperators(e, in, at), at)
	case ir.OpBound:
		if operator := in.operators[e.Bound]; operator != nil && len(args) > 0 {
			return operator(args)
		}
		if t := in.values[e.Bound]; t != nil {
			return t
		}
		return newTerm(ir.OpVar, e.Bound.Name)
	case ir.OpExcept:
		args = []*term{args[0], placed(args[2:], args[1])}
	case ir.OpSelectSeq, ir.OpSortSeq:
		item := elementOf("", args[0])
		args[1] = u.operator(e.Args[1], in, at.at(e.Args[1].Pos, 1))([]*term{item, item})
	}
	if t := u.folded(e, args); t != nil {
		return t
	}
	t := newTerm(e.Op, fmt.Sprint(e.Str, e.Names), append(args, sets...)...)
	if e.Op == ir.OpApply && u.code.defaults[e.Args[1].Str] != nil {
		t.given = &[]*term{u.expr(u.code.defaults[e.Args[1].Str], scope{}, nil)}
	}
	t.expr = e
	t.site = at
	u.primitives = append(u.primitives, t)
	t.names = e.Names
	return t
}

// textOf is a digest of e with its names, wherever it is written.
func textOf(e *ir.Expr) (digest uint64) {
	ir.Walk(e, func(e *ir.Expr) bool {
		name := e.Str
		switch {
		case e.Var != nil:
			name = e.Var.Short
		case e.Def != nil:
			name = e.Def.Name
		case e.Bound != nil:
			name = e.Bound.Name
		}
		digest = hashOf(name, digest, uint64(e.Op), uint64(e.Int))
		return true
	})
	return digest
}

// replaced is the @ of an EXCEPT on f.
func (u *unfolding) replaced(e *ir.Expr, f *term, in scope, at *site) *term {
	for i, key := range e.Args[2:] {
		f = newTerm(ir.OpApply, "", f, u.expr(key, in, at.at(key.Pos, i+2)))
	}
	return f
}

// bind gives the scope inside e, and the sets of its binders.
func (u *unfolding) bind(e *ir.Expr, in scope, at *site) (_ scope, sets []*term) {
	for i, b := range e.Binders {
		sets = append(sets, u.expr(b.Set, in, at.at(e.Pos, len(e.Args)+i)))
		for _, name := range b.Names {
			in.values = with(in.values, name, elementOf(name.Name, sets[i]))
		}
	}
	return in, sets
}

// constant gives the term of e if that has one value. A range stays a range.
func (u *unfolding) constant(e *ir.Expr) *term {
	if e.Op == ir.OpRange || !u.program.IsConstant(e) {
		return nil
	}
	if t := u.constants[e]; t != nil {
		return t
	}
	v, known := u.code.evaluate(e)
	if !known {
		return nil
	}
	t := &term{op: ir.OpInt, expr: e, value: v, isFixed: true, digest: v.Digest()}
	ir.Reach(func(part *ir.Expr) {
		if part.Op == ir.OpCall && len(part.Args) > 0 {
			u.calls[part.Def.Name] += v.Digest()
		}
		t.count = max(t.count, u.code.counts[part.Def])
		if name, ok := u.changed[part.Def]; ok {
			_, isLevel := u.code.counts[part.Def] // which the models raise and lower as a cluster does
			t.isAltered = t.isAltered || !isLevel
			t.digest = hashOf(name)
		}
	}, e)
	u.constants[e] = t
	return t
}

// folded gives the term of e if its operands have turned out to be constants.
func (u *unfolding) folded(e *ir.Expr, args []*term) *term {
	varies := func(arg *term) bool { return arg.value.IsNone() }
	if e.Binders != nil || e.Bound != nil || args == nil || slices.ContainsFunc(args, varies) {
		return nil
	}
	closed := *e
	closed.Args = nil
	for _, arg := range args {
		closed.Args = append(closed.Args, arg.expr)
	}
	return u.constant(&closed)
}

// operator gives the meaning of an operator that is passed as an argument.
func (u *unfolding) operator(e *ir.Expr, in scope, at *site) func([]*term) *term {
	if e.Op == ir.OpBound {
		return in.operators[e.Bound]
	}
	return func(args []*term) *term { return u.call(e.Def, args, in, at) }
}

func (u *unfolding) passOperators(call *ir.Expr, in scope, at *site) scope {
	inside := in
	for i, arg := range call.Args {
		if param := call.Def.Params[i]; param.Arity > 0 {
			inside.operators = with(inside.operators, param, u.operator(arg, in, at.at(arg.Pos, i)))
		}
	}
	return inside
}

// call unfolds a definition. A recursive one is unfolded once, and its inner calls add to what its parameters may be.
func (u *unfolding) call(d *ir.Def, args []*term, in scope, at *site) *term {
	if open := in.open[d]; open != nil {
		for i := range d.Params {
			*open[i].given = append(*open[i].given, args[i])
		}
		return cell(d.Name, open[len(d.Params)].given, args...)
	}
	var params []*term
	for i, param := range d.Params {
		params = append(params, args[i])
		if d.Recursive {
			params[i] = cell("", &[]*term{args[i]}, args[i])
		}
		in.values = with(in.values, param, params[i])
	}
	result := new([]*term)
	if d.Recursive {
		in.open = with(in.open, d, append(params, cell("", result)))
	}
	*result = []*term{u.expr(d.Body, in, at.at(d.Pos, intoBody))}
	u.calls[d.Name] += (*result)[0].digest
	return (*result)[0]
}
