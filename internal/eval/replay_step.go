package eval

import (
	"slices"

	"instep/internal/ir"
	"instep/internal/value"
	"instep/runtime/digest"
)

// Guard is an await that was false in a replayed step, with the values that it looked at.
type Guard struct {
	Names  []string
	Values []value.Value
}

// Replay runs steps of a Node.
type Replay struct {
	node  *Node
	step  *ir.Step
	pc    *value.Value
	label value.Value
	body  func()
}

// Step prepares to replay a step of one of the node's processes.
func (n *Node) Step(step *ir.Step) *Replay {
	return &Replay{node: n, step: step, pc: &n.slot(nil, step.Process).Value, label: value.Symbol(step.Label)}
}

// Run takes the step. It must be called inside the node's Try.
func (r *Replay) Run() {
	if !value.Equal(*r.pc, r.label) {
		panic(errorf(r.step.Pos, "the process is at label %s, not at %s", r.pc.Text(), r.step.Label))
	} else if r.body == nil {
		r.body = r.compile()
	}
	r.body()
	r.node.m.arena.Release(0)
}

// Try calls steps, which may Run any number of them, and returns the error that
// ended it early, if any. The Guard is set if that was a false await. After an
// error the node's state is that of the middle of a step.
func (n *Node) Try(steps func()) (err *Error, guard *Guard) {
	defer func() {
		n.Settle()
		if r := recover(); r != nil {
			err, guard = n.m.caught(r, height{}), n.failed
		}
	}()
	n.failed = nil
	n.m.arena.Release(0)
	steps()
	return nil, nil
}

// replayer compiles one step for replay. There is one path through it, so nothing is undone.
type replayer struct {
	*Node
	step *ir.Step
	// These are set if the step is compiled for a Probe instead.
	probe     *Probe
	prospects Prospects
}

// ways says where a list of statements can go.
type ways struct {
	next  func()
	into  *binding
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

func (r replayer) block(c scope, list []ir.Stmt, w ways) func() {
	if len(list) == 0 {
		return w.next
	}
	if r.probe != nil {
		if run := r.probed(c, list, w); run != nil {
			return run
		}
	}
	n := r.Node
	rest := func(in scope) func() { return r.block(in, list[1:], w) }
	inner := func(next func()) ways { return ways{next, w.into, w.yield} }
	switch s := list[0].(type) {
	case *ir.Await:
		holds, next := c.test(s.Cond), rest(c)
		return func() {
			if !holds() {
				n.failed = r.explain(c, s.Cond)
				panic(errorf(s.Pos, "the step is not enabled: this await is false"))
			}
			next()
		}
	case *ir.Assert:
		if c.traits(s.Cond)&ghostly != 0 {
			break
		}
		holds, next := c.test(s.Cond), rest(c)
		return func() {
			if !holds() {
				n.failed = r.explain(c, s.Cond)
				panic(&Error{Pos: s.Pos, Msg: "assertion failed", Assertion: true})
			}
			next()
		}
	case *ir.If:
		if c.traits(s.Cond)&ghostly != 0 {
			break
		}
		after := inner(rest(c))
		if holds, ok := c.settled(s.Cond); ok && holds {
			return r.block(c, s.Then, after)
		} else if ok {
			return r.block(c, s.Else, after)
		}
		cond, yes, no := c.test(s.Cond), r.block(c, s.Then, after), r.block(c, s.Else, after)
		return func() {
			if cond() {
				yes()
			} else {
				no()
			}
		}
	case *ir.Either:
		return r.either(c, s, inner(rest(c)))
	case *ir.For:
		return r.loop(c, s, rest(c))
	case *ir.Let:
		return r.let(c, s.Name, s.Value, rest)
	case *ir.Choose:
		in, slot := c.withSlot(s.Name)
		chosen, allowed, next := n.world.Choose(r.step, s), c.member(s.Set), rest(in)
		return func() {
			if *slot = chosen(); n.Trace != nil {
				n.Trace(Effect{Stmt: s, Values: []value.Value{*slot}})
			}
			if !allowed(*slot) {
				set := c.value(s.Set)
				Reject(s, "the recording chose %s = %v, but the design allows only %v", s.Name.Name, *slot, set.get())
			}
			next()
		}
	case *ir.Goto:
		pc, label, hash := &n.slot(nil, r.step.Process).Value, value.Symbol(s.Label), digest.String(s.Label)
		return func() {
			if *pc, n.Chain = label, digest.Mix(n.Chain, hash); n.Trace != nil {
				n.Trace(Effect{Stmt: s})
			}
		}
	case *ir.Assign:
		if !s.Var.Ghost {
			return r.assign(c, s, rest(c))
		}
	case *ir.Read:
		return r.read(c, s, rest)
	case *ir.Yield:
		return r.fill(c, w.into, s.Value, func(value.Value) { w.yield() })
	case *ir.Write:
		return r.write(c, s, inner(rest(c)))
	}
	return rest(c)
}

func (r replayer) either(c scope, s *ir.Either, w ways) func() {
	n, taken, branches := r.Node, r.world.Either(r.step, s), make([]func(), len(s.Branches))
	return func() {
		i := taken()
		if i < 0 || i >= len(branches) {
			Reject(s, "the recording takes branch %d, but this either has %d", i+1, len(branches))
		} else if branches[i] == nil {
			branches[i] = r.block(c, s.Branches[i].Body, w)
		}
		if n.Trace != nil {
			n.Trace(Effect{Stmt: s, Values: []value.Value{value.Int(int64(i))}})
		}
		branches[i]()
	}
}

// fill compiles the evaluation of e into b, and passes that on. What later statements may edit in place is copied.
func (r replayer) fill(c scope, b *binding, e *ir.Expr, next func(value.Value)) func() {
	m, run, copies := r.m, c.closure(e), c.traits(e)&variables != 0 && r.probe == nil
	return func() {
		v := m.try(run, &b.err)
		if copies && !v.Stable() {
			v = value.Pack(v)
		}
		b.v = v
		next(v)
	}
}

func (r replayer) let(c scope, name *ir.Bound, e *ir.Expr, rest func(scope) func()) func() {
	t := c.traits(e)
	if _, placed := c.place(e); t&changeful == 0 || t&ghostly != 0 || t&variables == 0 && (t&infinite != 0 || e.Op == ir.OpBound || placed) {
		return rest(c.withArgument(name, e, c, nil))
	}
	// An error counts only if the name is used. That rare case has code of its own, so that the usual one needs no test.
	b := new(binding)
	next, failed := r.bind(c, name, rest), later(func() func() { return rest(c.with(name, b.code())) })
	return r.fill(c, b, e, func(v value.Value) {
		if v.IsNone() {
			failed()
		} else {
			next(v)
		}
	})
}

// index compiles a resource's index.
func index(c scope, e *ir.Expr) code {
	if e == nil {
		return fixed(value.None)
	}
	return c.value(e)
}

func (n *Node) traceAccess(s ir.Stmt, index, v value.Value) {
	e := Effect{Stmt: s, Values: []value.Value{v}}
	if !index.IsNone() {
		e.Keys = []value.Value{index}
	}
	n.Trace(e)
}

// inlineRead compiles a read whose mapping macro is part of the step.
func (r replayer) inlineRead(c scope, s *ir.Read, rest func(scope) func()) func() {
	into := new(binding)
	unyielded := func() { Reject(s, "the mapping macro %s yields nothing", s.View.Macro) }
	return r.block(c, s.Model, ways{unyielded, into, rest(c.with(s.Into, into.code()))})
}

// inlineWrite compiles a write whose mapping macro is part of the step.
func (r replayer) inlineWrite(c scope, s *ir.Write, w ways) func() {
	return r.let(c, s.Arg, s.Value, func(in scope) func() { return r.block(in, s.Model, w) })
}

func (r replayer) read(c scope, s *ir.Read, rest func(scope) func()) func() {
	n, read := r.Node, r.world.Read(r.step, s)
	if read == nil {
		return r.inlineRead(c, s, rest)
	}
	at, next := index(c, s.Index), r.bind(c, s.Into, rest)
	return func() {
		key := at.get()
		v := read(key)
		if n.Trace != nil {
			n.traceAccess(s, key, v)
		}
		next(v)
	}
}

func (r replayer) write(c scope, s *ir.Write, w ways) func() {
	n, write := r.Node, r.world.Write(r.step, s)
	if write == nil {
		return r.inlineWrite(c, s, w)
	}
	at, written, name := index(c, s.Index), c.value(s.Value), digest.Send(s.View.Var.Short)
	if n.Unmixed != nil && n.Unmixed(s) {
		return func() {
			key, v := at.get(), written.get()
			if n.Trace != nil {
				n.traceAccess(s, key, v)
			}
			write(key, v, 0)
			w.next()
		}
	}
	return func() {
		key, v := at.get(), written.get()
		if n.Chain = digest.Mix(n.Chain, name); s.Index != nil {
			n.Chain = digest.Mix(n.Chain, key.Digest())
		}
		hash := v.Digest()
		if n.Chain = digest.Mix(n.Chain, hash); n.Trace != nil {
			n.traceAccess(s, key, v)
		}
		write(key, v, hash)
		w.next()
	}
}

// target gives the slot that an assignment edits, or nil if the node has none, and the path inside it.
func (r replayer) target(c scope, s *ir.Assign) (*Slot, []code) {
	path := c.values(s.Path)
	if s.Var.PerSelf && !s.Own {
		if len(path) == 0 || !path[0].fixed || !value.Equal(*path[0].slot, c.frame.self) {
			return nil, nil
		}
		path = path[1:]
	}
	return r.slot(s.Var, r.step.Process), path
}

func (r replayer) assign(c scope, s *ir.Assign, next func()) func() {
	n, args := r.Node, c.values(s.Args)
	target, path := r.target(c, s)
	if target == nil {
		return func() { Reject(s, "%s is not part of this node's state", s.Var.Short) }
	}
	slot, durable, name := &target.Value, s.Var.Durable, digest.Edit(s.Var.Short, uint8(s.Edit))
	keys, operands, source := make([]value.Value, len(path)), make([]value.Value, 2), uint64(0)
	kind := s.Edit
	if kind == ir.EditCopy {
		kind, source = ir.EditSet, digest.String(s.Args[0].Var.Short)
	}
	ed := &editor{arena: r.m.arena, e: &ir.Expr{Pos: s.Pos}, kind: kind}
	if len(path) == 0 {
		ed.pool = &target.pool
	}
	batched := target.batched && kind == ir.EditPut && len(path) == 0
	if len(path) == 0 && len(args) == 1 && source == 0 {
		arg := args[0]
		return func() {
			v := arg.get()
			if n.Chain, n.Dirty = digest.Mix(digest.Mix(n.Chain, name), v.Digest()), n.Dirty || durable; n.Trace != nil {
				n.Trace(Effect{Stmt: s, Values: []value.Value{v}})
			}
			if target.settle(); kind != ir.EditSet {
				v = ed.apply(*slot, v, value.None)
			} else {
				v = value.Pack(v)
			}
			*slot = v
			next()
		}
	}
	return func() {
		chain := digest.Mix(n.Chain, name)
		for i := range path {
			keys[i] = path[i].get()
			chain = digest.Mix(chain, keys[i].Digest())
		}
		digests := [2]uint64{source}
		for i := range args {
			if operands[i] = args[i].get(); source == 0 {
				digests[i] = operands[i].Digest()
			}
			chain = digest.Mix(chain, digests[i])
		}
		if n.Chain, n.Dirty = chain, n.Dirty || durable; n.Trace != nil {
			n.Trace(Effect{s, keys, operands[:len(args)]})
		}
		if !batched || !target.postpone(operands[0], operands[1], digests[0], digests[1]) {
			target.settle()
			*slot = ed.at(*slot, keys, operands[0], operands[1])
		}
		next()
	}
}

// explain gives the values of the variables and names that a condition mentions.
func (r replayer) explain(c scope, cond *ir.Expr) *Guard {
	g, free := new(Guard), r.m.prog.analysis.of(cond).free
	ir.Walk(cond, func(e *ir.Expr) bool {
		var name string
		if e.Var != nil {
			name = e.Var.Short
		} else if e.Op == ir.OpBound && e.Bound.Arity == 0 && slices.Contains(free, e.Bound) {
			name = e.Bound.Name
		}
		var err *Error
		if name != "" && !slices.Contains(g.Names, name) {
			if v := r.m.try(c.closure(e), &err); err == nil {
				g.Names, g.Values = append(g.Names, name), append(g.Values, value.Keep(v))
			}
		}
		return true
	})
	return g
}
