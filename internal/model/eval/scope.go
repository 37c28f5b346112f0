package eval

import (
	"instep/internal/front/ir"
	"instep/internal/front/value"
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
	// recursive says that replay has opened a call of a recursive definition.
	recursive bool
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
	if op.def.Body == nil || op.def.Recursive || op.def.Native != 0 {
		return o, false
	} else if n := c.local(op.def); n != nil && len(e.Args) == 0 {
		return n.inside(op.def.Body, c), true
	}
	return c.openCall(op, e.Args), true
}

func (c scope) openCall(op operator, args []*ir.Expr) opened {
	o := opened{body: op.def.Body, scope: op.scope, cells: make([]value.Value, 0, len(args))}
	for i, arg := range args {
		o.scope = o.scope.withArgument(op.def.Params[i], arg, c, o.cellFor(c, arg))
	}
	o.scope.depth = c.depth + 1
	return o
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
		n.scope = c
		if len(n.def.Params) == 0 && !n.def.Recursive {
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
		c = o.scope
		e = o.body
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
	if op.def.Native != 0 {
		return c.accelerated(e)
	} else if op.def.Body == nil {
		return failing(errorf(e.Pos, "the constant %s has no value", op.def.Name))
	}
	return c.recurse(e, op)
}
