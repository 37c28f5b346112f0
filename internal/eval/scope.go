package eval

import (
	"slices"

	"instep/internal/ir"
	"instep/internal/value"
)

// code is a compiled expression: a slot to read or, failing that, a closure to call.
type code struct {
	slot  *value.Value
	run   func() value.Value
	fixed bool // the slot never changes
}

func (c code) get() value.Value {
	if c.slot != nil {
		return *c.slot
	}
	return c.run()
}

func fixed(v value.Value) code { return code{slot: &v, fixed: true} }

func closure(f func() value.Value) code { return code{run: f} }

// failing is code that stops with err.
func failing(err *Error) code { return closure(func() value.Value { panic(err) }) }

// frame says where compiled code finds the variables.
type frame struct {
	cur, next State
	initial   bool // cur is being filled in, and may hold None
	open      bool // so is next
	primes    int
	self      value.Value // in a step
	node      *nodeFrame  // in replay, in place of cur
	index     *ir.Expr    // in a Macro: the resource's index, whose value is in key
	key       value.Value
	yielded   *ir.Bound // in a Macro: the name whose value was read, which is in read
	read      *value.Value
	primed    *frame // made once, so that frames can be compared
}

// scope is where an expression is compiled.
type scope struct {
	m     *Machine
	env   *env
	frame *frame
	depth int // of inlining
}

// env gives a meaning to one name or LET definition, on top of another env.
type env struct {
	up     *env
	name   *ir.Bound
	def    *ir.Def
	traits traits
	code   code // if expr is nil, and not for def
	// An argument is expr in scope. A definition's body is in scope too.
	expr  *ir.Expr
	scope scope
	cell  *value.Value // if set, it holds the value once that has been needed
}

func (c scope) prime() scope {
	f := c.frame
	if f.primed == nil {
		f.primed = &frame{cur: f.next, initial: f.open, primes: f.primes + 1, self: f.self}
	}
	c.frame = f.primed
	return c
}

func (c scope) with(name *ir.Bound, k code) scope {
	c.env = &env{up: c.env, name: name, code: k}
	if !k.fixed {
		c.env.traits = bound
	}
	return c
}

func (c scope) withConstant(name *ir.Bound, v value.Value) scope { return c.with(name, fixed(v)) }

func (c scope) withSlot(name *ir.Bound) (scope, *value.Value) {
	slot := new(value.Value)
	return c.with(name, code{slot: slot}), slot
}

func (c scope) withArgument(name *ir.Bound, arg *ir.Expr, in scope, cell *value.Value) scope {
	c.env = &env{up: c.env, name: name, traits: in.traits(arg), expr: arg, scope: in, cell: cell}
	return c
}

func (c scope) lookup(name *ir.Bound) *env {
	for n := c.env; n != nil; n = n.up {
		if n.name == name {
			return n
		}
	}
	return &env{traits: bound, code: failing(errorf(name.Pos, "%s has no value here", name.Name))}
}

func (c scope) local(def *ir.Def) *env {
	for n := c.env; n != nil; n = n.up {
		if n.def == def {
			return n
		}
	}
	return nil
}

func (c scope) traits(e *ir.Expr) traits {
	s := c.m.prog.analysis.of(e)
	for _, name := range s.free {
		s.traits |= c.lookup(name).traits
	}
	return s.traits
}

// seenFrom is n's scope, with the primes and ENABLEDs that lie between it and the use.
func (n *env) seenFrom(use scope) scope {
	c := n.scope
	c.depth = use.depth
	if use.frame.primes > c.frame.primes || use.frame.open && use.frame != c.frame {
		c.frame = use.frame
	}
	return c
}

// worthCaching reports whether e is computed, and keeps its value while the name for it is in scope.
func (c scope) worthCaching(e *ir.Expr) bool {
	switch e.Op {
	case ir.OpVar, ir.OpLambda:
		return false
	case ir.OpBound:
		if len(e.Args) == 0 {
			return false
		}
	}
	if _, ok := c.place(e); ok {
		return false
	}
	t := c.traits(e)
	return t&changeful != 0 && t&primes == 0 && (t&variables == 0 || !c.frame.initial)
}

// operator is a definition and the scope of its body.
type operator struct {
	def   *ir.Def
	scope scope
}

// operator resolves the callee of an OpCall or OpBound, or an OpLambda.
func (c scope) operator(e *ir.Expr) operator {
	if e.Op == ir.OpBound {
		n := c.lookup(e.Bound)
		return n.seenFrom(c).operator(n.expr)
	} else if n := c.local(e.Def); n != nil {
		return operator{e.Def, n.seenFrom(c)}
	} else if e.Op == ir.OpCall || e.Def.Recursive {
		c.env = nil
	}
	return operator{e.Def, c}
}

// opened is the inside of a call, a LET or an argument.
type opened struct {
	body  *ir.Expr
	scope scope
	cells []value.Value // to be unset on each entry
	cell  *value.Value  // the cache of the argument or definition itself
}

// open looks inside e. It does not open recursive definitions.
func (c scope) open(e *ir.Expr) (o opened, ok bool) {
	switch {
	case e.Op == ir.OpLet:
		return c.openLet(e), true
	case e.Op == ir.OpBound && len(e.Args) == 0:
		n := c.lookup(e.Bound)
		if n.expr == nil {
			return o, false
		}
		return n.inside(n.expr, c), true
	case e.Op != ir.OpCall && e.Op != ir.OpBound:
		return o, false
	}
	op := c.operator(e)
	if op.def.Body == nil || op.def.Recursive {
		return o, false
	} else if n := c.local(op.def); n != nil && len(e.Args) == 0 {
		return n.inside(op.def.Body, c), true
	}
	o = opened{body: op.def.Body, scope: op.scope, cells: make([]value.Value, 0, len(e.Args))}
	for i, arg := range e.Args {
		o.scope = o.scope.withArgument(op.def.Params[i], arg, c, o.cellFor(c, arg))
	}
	o.scope.depth = c.depth + 1
	return o, true
}

func (n *env) inside(body *ir.Expr, use scope) opened {
	o := opened{body: body, scope: n.seenFrom(use)}
	if o.scope.frame == n.scope.frame {
		o.cell = n.cell
	}
	if n.cell != nil {
		o.scope.depth++
	}
	return o
}

func (o *opened) cellFor(c scope, e *ir.Expr) *value.Value {
	if !c.worthCaching(e) {
		return nil
	}
	o.cells = append(o.cells, value.None)
	return &o.cells[len(o.cells)-1]
}

func (c scope) openLet(e *ir.Expr) opened {
	o := opened{body: e.Args[0], cells: make([]value.Value, 0, len(e.Defs))}
	for _, d := range e.Defs {
		c.env = &env{up: c.env, def: d}
	}
	for i, n := 0, c.env; i < len(e.Defs); i, n = i+1, n.up {
		if n.scope = c; len(n.def.Params) == 0 && !n.def.Recursive {
			n.cell = o.cellFor(c, n.def.Body)
		}
	}
	o.scope = c
	return o
}

// inlineDepth is how many calls are inlined before compiling waits for the
// code to be reached. Without a limit, inlining could take exponential time.
const inlineDepth = 4

// enter compiles the inside of o.
func enter[T any](o opened, compile func(scope, *ir.Expr) func() T) func() T {
	var body func() T
	cells := o.cells
	if o.scope.depth > inlineDepth {
		o.scope.depth = 0
		body = func() T {
			body = compile(o.scope, o.body)
			return body()
		}
	} else if body = compile(o.scope, o.body); len(cells) == 0 {
		return body
	}
	return func() T {
		unset(cells)
		return body()
	}
}

// resolve looks through the parameters and parameterless definitions that e may be.
func (c scope) resolve(e *ir.Expr) (scope, *ir.Expr) {
	for e.Op != ir.OpLet {
		o, ok := c.open(e)
		if !ok || len(o.cells) > 0 {
			break
		}
		c, e = o.scope, o.body
	}
	return c, e
}

// name compiles a call, a LET or a bound name.
func (c scope) name(e *ir.Expr) code {
	o, ok := c.open(e)
	switch {
	case ok && o.cell != nil:
		cell, compute := o.cell, enter(o, scope.closure)
		return closure(func() value.Value {
			if cell.IsNone() {
				*cell = compute()
			}
			return *cell
		})
	case ok && len(o.cells) == 0 && o.scope.depth <= inlineDepth:
		return o.scope.value(o.body)
	case ok:
		return closure(enter(o, scope.closure))
	case e.Op == ir.OpBound && len(e.Args) == 0:
		n := c.lookup(e.Bound)
		if n.scope.frame != nil && c.frame.primes > n.scope.frame.primes {
			return failing(errorf(e.Pos, "a parameter of a recursive operator cannot be primed"))
		}
		return n.code
	}
	op := c.operator(e)
	if op.def.Body == nil {
		return failing(errorf(e.Pos, "the constant %s has no value", op.def.Name))
	}
	return c.recurse(e, op)
}

// maxDepth bounds recursion.
const maxDepth = 20000

// pool has a compiled copy of a recursive definition for each depth that it has reached.
type pool struct {
	copies  []*activation
	busy    int
	compile func() *activation
}

type activation struct {
	args []value.Value // None until needed
	lazy []func() value.Value
	body code
}

type poolKey struct {
	op      operator
	applied bool // a function, applied to one argument
}

type operatorKey struct {
	up   *env
	name *ir.Bound
	op   operator
}

func (m *Machine) pool(key poolKey, compile func(scope) *activation) *pool {
	key.op.scope.depth = 0
	if m.pools[key] == nil {
		m.pools[key] = &pool{compile: func() *activation { return compile(key.op.scope) }}
	}
	return m.pools[key]
}

// call compiles a call of the definition in p.
func (p *pool) call(m *Machine, e *ir.Expr, args []code) code {
	return closure(func() value.Value {
		if len(m.calls) >= maxDepth {
			panic(errorf(e.Pos, "recursion is more than %d calls deep", maxDepth))
		}
		p.busy++
		m.calls = append(m.calls, p)
		for p.busy > len(p.copies) {
			p.copies = append(p.copies, nil)
		}
		a := p.copies[p.busy-1]
		if a == nil {
			a = p.compile()
			p.copies[p.busy-1] = a
		}
		for i := range args {
			if arg := &args[i]; arg.slot != nil {
				a.args[i] = *arg.slot
			} else {
				a.args[i], a.lazy[i] = value.None, arg.run
			}
		}
		v := a.body.get()
		p.busy--
		m.calls = m.calls[:len(m.calls)-1]
		return v
	})
}

func newActivation(n int) *activation {
	return &activation{args: make([]value.Value, n), lazy: make([]func() value.Value, n)}
}

func (a *activation) argument(i int) code {
	arg, lazy := &a.args[i], &a.lazy[i]
	return closure(func() value.Value {
		if arg.IsNone() {
			*arg = (*lazy)()
		}
		return *arg
	})
}

// recurse compiles a call of a recursive definition.
func (c scope) recurse(e *ir.Expr, op operator) code {
	var args []code
	for i, param := range op.def.Params {
		if param.Arity == 0 {
			args = append(args, c.value(e.Args[i]))
			continue
		}
		// Calls that pass the same operators must find the same pool.
		key := operatorKey{op.scope.env, param, c.operator(e.Args[i])}
		key.op.scope.depth = 0
		if c.m.operators[key] == nil {
			c.m.operators[key] = op.scope.withArgument(param, e.Args[i], c, nil).env
		}
		op.scope.env = c.m.operators[key]
	}
	params := slices.DeleteFunc(slices.Clone(op.def.Params), func(p *ir.Bound) bool { return p.Arity > 0 })
	return c.m.pool(poolKey{op: op}, func(in scope) *activation {
		a := newActivation(len(params))
		for i, param := range params {
			in = in.with(param, a.argument(i))
			in.env.scope.frame = in.frame
		}
		a.body = in.lazily(op.def.Body)
		return a
	}).call(c.m, e, args)
}

// applyDefinition compiles f[x] where f is defined by a constructor. As in TLC, that needs f to have a value only at x.
func (c scope) applyDefinition(e *ir.Expr) (code, bool) {
	in, f := c.resolve(e.Args[0])
	if f.Op == ir.OpFunc {
		return c.applyBuilt(e, in, f), true
	} else if f.Op != ir.OpCall || !f.Def.Recursive || len(f.Args) > 0 || f.Def.Body.Op != ir.OpFunc {
		return code{}, false
	}
	return c.m.pool(poolKey{in.operator(f), true}, func(in scope) *activation {
		a := newActivation(1)
		a.body = in.applyConstructor(f.Def.Body, a.argument(0))
		return a
	}).call(c.m, e, []code{c.value(e.Args[1])}), true
}

// applyBuilt compiles e, whose function is f in the scope in. It builds the whole function only if that is kept.
func (c scope) applyBuilt(e *ir.Expr, in scope, f *ir.Expr) code {
	key := c.value(e.Args[1])
	pointwise := func() code { return in.applyConstructor(f, key) }
	domain, constant := in.traits(domainOf(f)), in.traits(f)&changeful == 0
	if domain&infinite != 0 || !constant && (domain&costly != 0 || !c.cached(e.Args[0])) {
		return pointwise()
	}
	whole, m := c.value(e.Args[0]), c.m
	if whole.slot != nil {
		return apply(e, whole, key)
	}
	var point code
	var err *Error
	return closure(func() value.Value {
		if constant && point.run != nil {
			return point.run()
		} else if v := m.try(whole.run, &err); !v.IsNone() {
			return lookup(e, v, key.get())
		} else if point.run == nil {
			point = pointwise()
		}
		return point.run()
	})
}

// cached reports whether e is a name whose value is kept once it has been computed.
func (c scope) cached(e *ir.Expr) bool {
	o, ok := c.open(e)
	return ok && (o.cell != nil || o.scope.cached(o.body))
}

// callable compiles an operator argument, to be run after filling the slots.
func (c scope) callable(op *ir.Expr, arity int) (func() bool, []value.Value) {
	slots := make([]value.Value, arity)
	callee := &ir.Bound{Arity: arity}
	call := &ir.Expr{Op: ir.OpBound, Pos: op.Pos, Bound: callee}
	in := c.withArgument(callee, op, c, nil)
	for i := range slots {
		name := new(ir.Bound)
		in = in.with(name, code{slot: &slots[i]})
		call.Args = append(call.Args, &ir.Expr{Op: ir.OpBound, Pos: op.Pos, Bound: name})
	}
	return in.test(call), slots
}
