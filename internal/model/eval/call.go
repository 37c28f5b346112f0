package eval

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

const (
	// maxDepth bounds recursion.
	maxDepth = 20000
	// maxHeld bounds the items of the large collections that the calls in progress have made, at 16 bytes each.
	maxHeld = 1 << 24
)

// openCall is a recursive call in progress.
type openCall struct {
	pool *pool
	held int // the items that the calls around it had made as it began
}

// pool has a compiled copy of a recursive definition for each depth that it has reached.
type pool struct {
	copies  []*activation
	busy    int
	compile func() *activation
	known   map[[2]uint64]value.Value // a function's values, by the digests of their keys
}

type activation struct {
	args []value.Value // None until needed
	lazy []func() value.Value
	body Code
}

type poolKey struct {
	op   operator
	keys int // to which a function is applied
}

type operatorKey struct {
	up   *env
	name *ir.Bound
	op   operator
}

func (m *Machine) pool(key poolKey, compile func(Compiler) *activation) *pool {
	key.op.scope.depth = 0
	if m.pools[key] == nil {
		m.pools[key] = &pool{compile: func() *activation { return compile(key.op.scope) }}
	}
	return m.pools[key]
}

func (p *pool) enter(m *Machine, call *ir.Expr) {
	if len(m.calls) >= maxDepth || m.asideDepth > 0 && len(m.calls) >= m.asideDepth {
		err := limitf(call.Pos, "recursion is more than %d calls deep", maxDepth)
		err.isDeep = len(m.calls) >= maxDepth
		panic(err)
	}
	if len(m.calls) == 0 {
		m.released = m.arena.Bulk
	}
	held := m.held(call)
	p.busy++
	m.calls = append(m.calls, openCall{p, held})
}

// held counts the items that the calls in progress have made, and fails if they are too many.
func (m *Machine) held(call *ir.Expr) int {
	held := m.arena.Bulk - m.released
	if held > maxHeld {
		panic(unsupportedf(call, "recursion has built more than %d elements in the calls that are in progress", maxHeld))
	}
	return held
}

func (p *pool) leave(m *Machine) {
	p.busy--
	m.released = m.arena.Bulk - m.calls[len(m.calls)-1].held
	m.calls = m.calls[:len(m.calls)-1]
}

// call compiles a call of the definition in p.
func (p *pool) call(m *Machine, e *ir.Expr, args []Code) Code {
	// An argument is computed when it is needed, which for an accumulator is after the last call has begun.
	counted := make([]func() value.Value, len(args))
	for i := range args {
		counted[i] = func() value.Value {
			v := args[i].Run()
			m.held(e)
			return v
		}
	}
	return Closure(func() value.Value {
		p.enter(m, e)
		for p.busy > len(p.copies) {
			p.copies = append(p.copies, nil)
		}
		a := p.copies[p.busy-1]
		if a == nil {
			a = p.compile()
			p.copies[p.busy-1] = a
		}
		for i := range args {
			if arg := &args[i]; arg.Slot != nil {
				a.args[i] = *arg.Slot
			} else {
				a.args[i], a.lazy[i] = value.None, counted[i]
			}
		}
		v := a.body.Get()
		p.leave(m)
		return v
	})
}

func newActivation(n int) *activation {
	return &activation{args: make([]value.Value, n), lazy: make([]func() value.Value, n)}
}

func (a *activation) argument(i int) Code {
	arg := &a.args[i]
	lazy := &a.lazy[i]
	return Closure(func() value.Value {
		if arg.IsNone() {
			*arg = (*lazy)()
		}
		return *arg
	})
}

// recurse compiles a call of a recursive definition.
func (c Compiler) recurse(e *ir.Expr, op operator) Code {
	var args []Code
	for i, param := range op.def.Params {
		if param.Arity == 0 {
			args = append(args, c.Value(e.Args[i]))
			continue
		}
		// Calls that pass the same operators must find the same pool.
		key := operatorKey{op.scope.env, param, c.operator(e.Args[i])}
		key.op.scope.depth = 0
		if c.m.operators[key] == nil {
			c.m.operators[key] = op.scope.WithArgument(param, e.Args[i], c, nil).env
		}
		op.scope.env = c.m.operators[key]
	}
	params := slices.DeleteFunc(slices.Clone(op.def.Params), func(p *ir.Bound) bool { return p.Arity > 0 })
	return c.m.pool(poolKey{op: op}, func(in Compiler) *activation {
		a := newActivation(len(params))
		for i, param := range params {
			in = in.With(param, a.argument(i))
			in.env.scope.frame = in.frame
		}
		a.body = in.lazily(op.def.Body)
		return a
	}).call(c.m, e, args)
}

// ApplyDefinition compiles f[x] where f is defined by a constructor. As in TLC, that needs f to have a value only at x.
func (c Compiler) ApplyDefinition(e *ir.Expr) (Code, bool) {
	in, f := c.Resolve(e.Args[0])
	keys := e.Args[1:]
	if f.Op == ir.OpFunc {
		return c.applyBuilt(e, in, f), true
	} else if k, ok := c.applyListing(e); ok {
		return k, true
	} else if inner := e.Args[0]; inner.Op == ir.OpApply { // f[x][y] needs f[x] to have a value only at y
		in, f = c.Resolve(inner.Args[0])
		keys = []*ir.Expr{inner.Args[1], e.Args[1]}
	}
	if f.Op != ir.OpCall || !f.Def.Recursive || len(f.Args) > 0 || f.Def.Body.Op != ir.OpFunc ||
		len(keys) == 2 && f.Def.Body.Args[0].Op != ir.OpFunc {
		return Code{}, false
	}
	p := c.m.pool(poolKey{in.operator(f), len(keys)}, func(in Compiler) *activation {
		a := newActivation(len(keys))
		var args []Code
		for i := range keys {
			args = append(args, a.argument(i))
		}
		a.body = in.applyConstructor(f.Def.Body, args...)
		return a
	})
	if t := in.traits(f); t&(effects|prints) == 0 && branches(f.Def) {
		return p.remembering(c.m, e, c.values(keys), t&changeful == 0), true
	}
	return p.call(c.m, e, c.values(keys)), true
}

// branches reports whether one application of the recursive function f can apply f several times.
func branches(f *ir.Def) bool {
	calls := 0
	ir.Walk(f.Body.Args[0], func(e *ir.Expr) bool {
		if e.Op == ir.OpCall && e.Def == f {
			calls++
		} else if len(e.Binders) > 0 && ir.Reaches(e.Args[0], func(e *ir.Expr) bool { return e.Def == f }) {
			calls += 2
		}
		return true
	})
	return calls > 1
}

// maxRemembered bounds the values that are kept of one constant function.
const maxRemembered = 1 << 20

// remembering is call for a function, which it evaluates once for each key. Unless the function
// is constant, what is known of it holds only until its outermost application returns.
func (p *pool) remembering(m *Machine, e *ir.Expr, keys []Code, constant bool) Code {
	values := make([]value.Value, len(keys))
	args := make([]Code, len(keys))
	for i := range args {
		args[i].Slot = &values[i]
	}
	call := p.call(m, e, args)
	if p.known == nil {
		p.known = map[[2]uint64]value.Value{}
	}
	return Closure(func() value.Value {
		var digests [2]uint64
		for i := range keys {
			values[i] = keys[i].Get()
			digests[i] = values[i].Digest()
		}
		if p.busy == 0 && (!constant || len(p.known) > maxRemembered) {
			clear(p.known)
		}
		v, ok := p.known[digests]
		if !ok {
			v = call.Get()
			if constant {
				v = value.Keep(v)
			}
			p.known[digests] = v
		}
		return v
	})
}

// applyBuilt compiles e, whose function is f in the scope in. It builds the whole function only if that is kept.
func (c Compiler) applyBuilt(e *ir.Expr, in Compiler, f *ir.Expr) Code {
	key := c.Value(e.Args[1])
	pointwise := func() Code { return in.applyConstructor(f, key) }
	domain := in.traits(domainOf(f))
	constant := in.traits(f)&changeful == 0
	if domain&infinite != 0 || !constant && (domain&costly != 0 || !c.cached(e.Args[0])) {
		return pointwise()
	}
	whole := c.Value(e.Args[0])
	m := c.m
	if whole.Slot != nil {
		return apply(e, whole, key)
	}
	var point Code
	var err *Error
	return Closure(func() value.Value {
		if constant && point.Run != nil {
			return point.Run()
		} else if v := m.Try(whole.Run, &err); !v.IsNone() {
			return Lookup(e, v, key.Get())
		} else if point.Run == nil {
			point = pointwise()
		}
		return point.Run()
	})
}

// cached reports whether e is a name whose value is kept once it has been computed.
func (c Compiler) cached(e *ir.Expr) bool {
	o, ok := c.Open(e)
	return ok && (o.Cell != nil || o.Inside.cached(o.Body))
}

// calling makes a call of an operator argument, whose code is to be run after filling the slots.
func (c Compiler) calling(op *ir.Expr, arity int) (in Compiler, call *ir.Expr, slots []value.Value) {
	slots = make([]value.Value, arity)
	callee := &ir.Bound{Arity: arity}
	call = &ir.Expr{Op: ir.OpBound, Pos: op.Pos, Bound: callee}
	in = c.WithArgument(callee, op, c, nil)
	for i := range slots {
		name := new(ir.Bound)
		in = in.With(name, Code{Slot: &slots[i]})
		call.Args = append(call.Args, &ir.Expr{Op: ir.OpBound, Pos: op.Pos, Bound: name})
	}
	return in, call, slots
}
