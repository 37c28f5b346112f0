package types

import (
	"fmt"
	"strings"

	"instep/internal/ir"
)

// scope maps an *ir.Bound, or the *ir.Def of a LET, to its meaning. Nil is empty.
type scope struct {
	outer   *scope
	key     any
	binding *binding
}

// binding is a value, or an operator. A value is typed when it is first used,
// so one that only ghosts need costs nothing and may read them.
type binding struct {
	value    *Expr
	local    *Local
	source   *ir.Expr
	operator *ir.Def
	scope    *scope // of source or operator
	pinned   bool   // by a statement, so it means the value at that point
	once     bool   // it is mentioned once, so its value can stand in its place
}

func (sc *scope) bind(key any, b *binding) *scope { return &scope{sc, key, b} }

func (sc *scope) with(name *ir.Bound, value *Expr) *scope {
	return sc.bind(name, &binding{value: value})
}

func (sc *scope) find(key any) *binding {
	for ; sc != nil; sc = sc.outer {
		if sc.key == key {
			return sc.binding
		}
	}
	return nil
}

// use gives the expression that stands for a bound value.
func (c *checker) use(b *binding) *Expr {
	if b.value == nil {
		b.value = c.expr(b.source, b.scope)
	}
	l, v := b.local, b.value
	if b.pinned && v.Op == ir.OpBound && v.Local.unnamed {
		v.Local.Name, v.Local.unnamed = l.Name, false
	}
	if l == nil || l.Value != nil || isLiteral(v) || v.Op == OpSelf || v.Op == ir.OpBound || v.Op == OpFail {
		return v
	}
	if !b.pinned && (b.once || v.Op == ir.OpVar || v.Op == ir.OpRange && Total(c.op(ir.OpTuple, v.Type, v.Args...), noneKnown)) {
		return v
	}
	l.Type, l.Value = v.Type, v
	if b.value = c.ref(l); !b.pinned && v.Op != ir.OpSet {
		b.value.test = v.test
	}
	return b.value
}

func noneKnown(*Local) bool { return false }

// readsGhost reports whether e may depend on a ghost variable.
func readsGhost(e *ir.Expr, sc *scope) bool {
	return mentions(e, sc, map[any]bool{}, func(v *ir.Var) bool { return v.Ghost })
}

// mentions reports whether e, or what it names, mentions a variable that matches.
func mentions(e *ir.Expr, sc *scope, seen map[any]bool, match func(*ir.Var) bool) (found bool) {
	ir.Walk(e, func(e *ir.Expr) bool {
		switch {
		case e.Var != nil:
			found = found || match(e.Var)
		case e.Op == ir.OpCall && !seen[e.Def]:
			seen[e.Def] = true
			found = found || mentions(e.Def.Body, sc, seen, match)
		case e.Op == ir.OpBound && !seen[e.Bound]:
			seen[e.Bound] = true
			if b := sc.find(e.Bound); b != nil {
				found = found || mentions(b.source, b.scope, seen, match)
			}
		}
		return !found
	})
	return found
}

// mentionedOnce reports whether body evaluates the name at most once.
func mentionedOnce(body *ir.Expr, name *ir.Bound) bool {
	count := 0
	var walk func(e *ir.Expr, weight int)
	walk = func(root *ir.Expr, weight int) {
		ir.Walk(root, func(e *ir.Expr) bool {
			if weight == 1 && (e.Binders != nil || e.Defs != nil || e.Op == ir.OpLambda) {
				walk(e, 2)
				return false
			}
			if e.Op == ir.OpBound && e.Bound == name {
				count += weight
			}
			return true
		})
	}
	walk(body, 1)
	return count <= 1
}

// letExpr types LET defs IN body.
func (c *checker) letExpr(e *ir.Expr, sc *scope) *Expr {
	bindings := make([]*binding, len(e.Defs))
	for i, d := range e.Defs {
		if bindings[i] = (&binding{operator: d}); len(d.Params) == 0 && !d.Recursive && !isMapping(d) {
			bindings[i] = &binding{local: &Local{Name: d.Name}, source: d.Body}
		}
		sc = sc.bind(d, bindings[i])
	}
	for _, b := range bindings {
		b.scope = sc
	}
	return c.around(bindings, c.expr(e.Args[0], sc))
}

// isMapping reports whether d is a function that is better applied than built.
func isMapping(d *ir.Def) bool { return len(d.Params) == 0 && d.Body != nil && d.Body.Op == ir.OpFunc }

// around wraps body in a Let of the bindings that it used.
func (c *checker) around(bindings []*binding, body *Expr) *Expr {
	let := Expr{Op: ir.OpLet, Type: body.Type, Args: []*Expr{body}, test: body.test}
	for _, b := range bindings {
		if b.local != nil && b.local.Value != nil {
			let.Locals = append(let.Locals, b.local)
		}
	}
	if let.Locals == nil || body.Type.Kind == None || isLiteral(body) {
		return body
	}
	return c.node(let)
}

// let names a value for an expression that mentions it more than once.
func (c *checker) let(name string, value *Expr, body func(*Expr) *Expr) *Expr {
	b := &binding{local: &Local{Name: name}, value: value}
	return c.around([]*binding{b}, body(c.use(b)))
}

// signatureKey is an operator and the types of the arguments that it is called with from outside.
type signatureKey struct {
	def  *ir.Def
	args string
}

// signature is the types of a recursive operator's parameters and result, which grow from pass to pass.
type signature struct {
	params []*Type
	result *Type
}

// activation is a recursive operator whose body is being typed.
type activation struct {
	*Function
	*signature
	operators []*binding
}

// arguments binds each argument without typing it.
func (c *checker) arguments(params []*ir.Bound, args []*ir.Expr, sc *scope) []*binding {
	bound := make([]*binding, len(args))
	for i, a := range args {
		switch {
		case params[i].Arity == 0:
			bound[i] = &binding{source: a, scope: sc}
		case a.Op == ir.OpBound:
			bound[i] = sc.find(a.Bound)
		case sc.find(a.Def) != nil:
			bound[i] = sc.find(a.Def)
		default:
			bound[i] = &binding{operator: a.Def, scope: sc}
		}
	}
	return bound
}

// call types a call of def, whose body is in the scope home.
func (c *checker) call(def *ir.Def, home *scope, args []*binding) *Expr {
	if def.Body == nil {
		c.needsValue(def)
		return c.fail("")
	}
	closure := home != nil || mentions(def.Body, nil, map[any]bool{}, func(*ir.Var) bool { return true })
	for _, a := range args {
		closure = closure || a.operator != nil
	}
	switch {
	case def.Recursive && len(def.Params) > 0:
		return c.recursive(def, def.Params, def.Body, home, args, closure)
	case def.Recursive && isMapping(def):
		return c.tabulate(def, home)
	case !closure && len(args) == 0:
		return c.constant(def)
	case !closure:
		if e := c.function(def, args); e != nil {
			return e
		}
	}
	return c.inline(def, home, args)
}

// inline types the body of def in place of the call.
func (c *checker) inline(def *ir.Def, home *scope, args []*binding) *Expr {
	for i, p := range def.Params {
		if a := args[i]; a.operator == nil {
			args[i] = &binding{value: a.value, source: a.source, scope: a.scope, local: &Local{Name: p.Name}, once: mentionedOnce(def.Body, p)}
		}
		home = home.bind(p, args[i])
	}
	return c.around(args, c.expr(def.Body, home))
}

// constant types a definition that depends on nothing. One that takes a loop to compute becomes a function.
func (c *checker) constant(def *ir.Def) *Expr {
	if e := c.constants[def]; e != nil {
		return e
	}
	e, loops := *c.expr(def.Body, nil), false
	Walk(func(e *Expr) {
		loops = loops || e.Op == ir.OpCall || e.Op == ir.OpPowerSet || e.Op == ir.OpFuncSet || e.Binders != nil && e.Type.Kind != Array
	}, &e)
	if e.Op == ir.OpInt {
		e.Str = def.Name
	} else if body := e; loops && e.Op != OpFail {
		e = Expr{Op: ir.OpCall, Pos: e.Pos, Type: e.Type, Function: &Function{Def: def, Result: e.Type, Body: &body}, test: e.test}
	}
	c.constants[def] = &e
	return &e
}

func typesKey(args []*Expr) string {
	var key strings.Builder
	for _, a := range args {
		key.WriteString(a.Type.id)
	}
	return key.String()
}

// function types a call of an operator that can be a Go function. It gives nil
// if the call is better inlined, or must be, because an argument may fail without being needed.
func (c *checker) function(def *ir.Def, bindings []*binding) *Expr {
	var args []*Expr
	literals := true
	for _, b := range bindings {
		a := c.use(b)
		if a.Type.Kind == None || a.test != nil {
			return nil
		}
		args, literals = append(args, a), literals && isLiteral(a)
	}
	if literals {
		return nil
	}
	key := signatureKey{def, typesKey(args)}
	f := c.functions[key]
	if f == nil {
		f = &Function{Def: def}
		var sc *scope
		for i, p := range def.Params {
			f.Params = append(f.Params, &Local{Name: p.Name, Type: args[i].Type})
			sc = sc.with(p, c.ref(f.Params[i]))
		}
		f.Body = c.expr(def.Body, sc)
		f.Result, c.functions[key] = f.Body.Type, f
	}
	body := f.Body
	for body.Op == ir.OpLet {
		body = body.Args[0]
	}
	if f.Result.Kind == None || f.Result.Kind == Set || body.Op == ir.OpRecord || body.Op == ir.OpTuple || isLiteral(body) {
		return nil
	}
	for i, a := range args {
		if !Total(a, noneKnown) && !Needs(f.Body, f.Params[i]) {
			return nil
		}
	}
	return c.node(Expr{Op: ir.OpCall, Type: f.Result, Function: f, Args: args})
}

// returning gives a copy of f that builds its result in the type t.
func (c *checker) returning(f *Function, t *Type) *Function {
	key := signatureKey{f.Def, fmt.Sprintf("%p %s", f, t.id)}
	if c.functions[key] == nil {
		c.functions[key] = &Function{Def: f.Def, Params: f.Params, Result: t, Body: c.convert(f.Body, t)}
	}
	return c.functions[key]
}

// recursive types a call of a recursive operator. All the calls inside it share one signature.
func (c *checker) recursive(def *ir.Def, params []*ir.Bound, body *ir.Expr, home *scope, bindings []*binding, closure bool) *Expr {
	var args []*Expr
	var operators []*binding
	for _, b := range bindings {
		if b.operator != nil {
			operators = append(operators, b)
		} else {
			args = append(args, c.use(b))
		}
	}
	if dead := deadIn(args); dead != nil {
		return dead
	}
	a := c.active(def, operators)
	if a == nil {
		key := signatureKey{def, typesKey(args)}
		if c.signatures[key] == nil {
			c.signatures[key] = &signature{params: make([]*Type, len(args)), result: NoneType}
			for i, arg := range args {
				c.signatures[key].params[i] = arg.Type
			}
		}
		if a = (&activation{c.functions[key], c.signatures[key], operators}); a.Function == nil {
			a.Function = &Function{Def: def, Recursive: true, Closure: closure}
			c.define(a, params, body, home, bindings)
		}
		if !closure {
			c.functions[key] = a.Function
		}
	}
	for i, arg := range args {
		c.grow(&a.params[i], arg.Type, false, "")
		args[i] = c.convert(arg, a.Params[i].Type)
	}
	return c.node(Expr{Op: ir.OpCall, Type: a.Result, Function: a.Function, Args: args})
}

// active finds the activation that a call belongs to, or nil.
func (c *checker) active(def *ir.Def, operators []*binding) *activation {
	insideFunction := false
	for i := len(c.calling) - 1; i >= 0; i-- {
		a := c.calling[i]
		same := a.Def == def && (!a.Closure || !insideFunction)
		for j := 0; same && j < len(operators); j++ {
			same = operators[j] == a.operators[j]
		}
		if same {
			return a
		}
		insideFunction = insideFunction || !a.Closure
	}
	return nil
}

func (c *checker) define(a *activation, params []*ir.Bound, body *ir.Expr, sc *scope, bindings []*binding) {
	for i, p := range params {
		if bindings[i].operator != nil {
			sc = sc.bind(p, bindings[i])
			continue
		}
		l := &Local{Name: p.Name, Type: a.params[len(a.Params)]}
		a.Params, sc = append(a.Params, l), sc.with(p, c.ref(l))
	}
	a.Result, c.calling = a.result, append(c.calling, a)
	typed := c.expr(body, sc)
	c.calling = c.calling[:len(c.calling)-1]
	c.grow(&a.result, typed.Type, false, "the result of "+a.Def.Name)
	a.Body = c.convert(typed, a.Result)
}

// applyMapping types f[key] for f[x \in S] == e, without building f.
func (c *checker) applyMapping(def *ir.Def, home *scope, key *Expr) *Expr {
	if !def.Recursive {
		return c.applyLambda(def.Body, home, key)
	}
	param := &ir.Bound{Name: "key", Pos: def.Pos}
	body := &ir.Expr{Op: ir.OpApply, Pos: def.Pos, Args: []*ir.Expr{def.Body, {Op: ir.OpBound, Pos: def.Pos, Bound: param}}}
	return c.recursive(def, []*ir.Bound{param}, body, home, []*binding{{value: key}}, true)
}

// applyLambda types [x \in S |-> e][key].
func (c *checker) applyLambda(f *ir.Expr, sc *scope, key *Expr) *Expr {
	return c.let("key", key, func(key *Expr) *Expr {
		value := c.expr(f.Args[0], c.bindKey(f.Binders, sc, key))
		if c.initial && key.Op == OpSelf {
			return value
		}
		return c.choice(c.member(key, c.domainOf(f.Binders, sc)), value, c.fail("a key is outside the function's domain"))
	})
}

// tabulate builds a recursive function.
func (c *checker) tabulate(def *ir.Def, home *scope) *Expr {
	return c.each(ir.OpFunc, c.domainOf(def.Body.Binders, home), "key", func(key *Expr) *Expr { return c.applyMapping(def, home, key) })
}
