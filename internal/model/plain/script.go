package plain

import (
	"maps"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/lower"
	"instep/internal/front/value"
	"instep/internal/model/eval"
)

// script collects the statements that a transformation adds. Their expressions are
// TLA+ text, which may use a standard module, by default Mailboxes, and the script's names.
type script struct {
	*design
	module string
	names  lower.Names
	body   []ir.Stmt
}

func (d *design) script() *script {
	return &script{design: d, module: "Mailboxes", names: lower.Names{}}
}

// with gives a name a meaning.
func (s *script) with(name string, meaning *ir.Expr) *script {
	s.names[name] = meaning
	return s
}

func (s *script) expr(text string) *ir.Expr {
	return s.lowered(s.Standard(s.module, text, s.names))
}

// lowered reports the error of a text, and then gives FALSE in its place.
func (d *design) lowered(e *ir.Expr, err error) *ir.Expr {
	if err != nil {
		d.errs = append(d.errs, diag.Merge(err)...)
		return literal(value.False)
	}
	return e
}

// nested gives the statements that write adds to a copy of s.
func (s *script) nested(write func(*script)) []ir.Stmt {
	inner := &script{design: s.design, module: s.module, names: maps.Clone(s.names)}
	write(inner)
	return inner.body
}

func (s *script) add(stmts ...ir.Stmt) { s.body = append(s.body, stmts...) }

func (s *script) bind(name string) *ir.Bound {
	bound := &ir.Bound{Name: name}
	s.names[name] = named(bound)
	return bound
}

func (s *script) await(cond string) { s.add(&ir.Await{Cond: s.expr(cond)}) }

// require asserts cond, with a message for when it is false.
func (s *script) require(pos diag.Pos, cond, message string) {
	failure := &ir.Expr{Op: ir.OpAssert, Pos: pos, Args: []*ir.Expr{s.expr(cond), literal(value.String(message))}}
	s.add(&ir.Assert{At: ir.At{Pos: pos}, Cond: failure})
}

func (s *script) let(name, text string) {
	meaning := s.expr(text)
	s.add(&ir.Let{Name: s.bind(name), Value: meaning})
}

func (s *script) choose(name, set string) {
	members := s.expr(set)
	s.add(&ir.Choose{Name: s.bind(name), Set: members})
}

// assign adds target := text. The target is a global, or a part of one.
func (s *script) assign(target, text string) {
	assign := &ir.Assign{Value: s.expr(text)}
	place := s.expr(target)
	for ; place.Op == ir.OpApply; place = place.Args[0] {
		assign.Path = slices.Insert(assign.Path, 0, place.Args[1])
	}
	assign.Var = place.Var
	assign.Args = []*ir.Expr{assign.Value}
	s.add(assign)
}

func (s *script) when(cond string, then func(*script)) {
	s.add(&ir.If{Cond: s.expr(cond), Then: s.nested(then)})
}

// each repeats body for name \in 1..count.
func (s *script) each(name string, count int, body func(*script)) {
	loop := &ir.For{From: number(1), To: number(count)}
	loop.Body = s.nested(func(s *script) {
		loop.Name = s.bind(name)
		body(s)
	})
	s.add(loop)
}

// read binds name to what p reads from a resource through a standard macro.
func (s *script) read(name string, p *ir.Process, resource *ir.Var, macro string) {
	read := &ir.Read{View: viewOf(p, resource, macro)}
	if read.View.Indexed {
		read.Index = named(p.Self)
	}
	read.Into = s.bind(name)
	s.add(read)
}

// write lets p write to a resource through a standard macro. A link needs an index.
func (s *script) write(p *ir.Process, resource *ir.Var, macro, index, text string) {
	write := &ir.Write{View: viewOf(p, resource, macro), Value: s.expr(text), Arg: &ir.Bound{Name: "value"}}
	if write.View.Indexed {
		write.Index = s.expr(index)
	}
	s.add(write)
}

// The standard macros that compiled steps are given. Only a recording runs those steps, so they need no Model.
const (
	lossyLink    = "Link"
	reliableLink = "ReliableLink"
	timerMacro   = "Timer"
	portMacro    = "Port"
	bootMacro    = "Boot"
)

// viewOf gives p's view of a resource, which it makes at the first use.
func viewOf(p *ir.Process, resource *ir.Var, macro string) *ir.View {
	if view := find(p.Views, func(v *ir.View) bool { return v.Var == resource }); view != nil {
		return view
	}
	view := &ir.View{Param: resource.Short, Pos: resource.Pos, Var: resource, Macro: macro, Standard: true}
	if macro != timerMacro {
		view.Indexed = true
		view.Depth = 1
	}
	p.Views = append(p.Views, view)
	return view
}

// addVar gives the design one more global.
func (d *design) addVar(name string, pos diag.Pos, init *ir.Expr) *ir.Var {
	name = d.Design.FreshName(name)
	v := &ir.Var{Name: name, Short: name, Pos: pos, Index: len(d.Design.Vars), Init: init}
	d.Design.Vars = append(d.Design.Vars, v)
	return v
}

func named(b *ir.Bound) *ir.Expr { return &ir.Expr{Op: ir.OpBound, Bound: b} }
func whole(v *ir.Var) *ir.Expr   { return &ir.Expr{Op: ir.OpVar, Var: v} }
func number(n int) *ir.Expr      { return literal(value.Int(int64(n))) }

func literal(v value.Value) *ir.Expr { return eval.Literal(v) }

// table is an expression of key that has the i-th value where key is the i-th of keys.
func table(key *ir.Expr, keys, values []value.Value) *ir.Expr {
	if len(keys) == 0 {
		return literal(value.EmptySet)
	} else if len(keys) == 1 {
		return literal(values[0])
	}
	cases := &ir.Expr{Op: ir.OpCase}
	for i := range keys {
		cases.Args = append(cases.Args, &ir.Expr{Op: ir.OpEq, Args: []*ir.Expr{key, literal(keys[i])}}, literal(values[i]))
	}
	return cases
}

// bySelf is an expression, for a step of p, that has the given value for each instance.
func (d *design) bySelf(p *ir.Process, valueOf func(instance) value.Value) *ir.Expr {
	var ids, values []value.Value
	for _, in := range d.instancesOf(p) {
		ids = append(ids, in.id)
		values = append(values, valueOf(in))
	}
	return table(named(p.Self), ids, values)
}

func tuple(items []value.Value) value.Value { return value.Keep(new(value.Arena).Seq(items)) }
