package replay

import (
	"slices"

	"instep/internal/checker/compiled"
	"instep/internal/front/ir"
	"instep/internal/front/optimise"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/runtime/digest"
)

// Guard is an await that was false in a replayed step, with the values that it looked at.
type Guard struct {
	Names  []string
	Values []value.Value
}

// Replay runs steps of a Node.
type Replay struct {
	node    *Node
	step    *ir.Step
	pc      *value.Value
	label   value.Value
	first   *instruction // nil until it first runs
	auditor *auditor     // nil unless the step was rewritten
}

// Step prepares to replay a step of one of the node's processes.
func (n *Node) Step(step *ir.Step) *Replay {
	return &Replay{node: n, step: step, pc: &n.slot(nil, step.Process).Value, label: value.Symbol(step.Label)}
}

// Run takes the step. It must be called inside the node's Try.
func (r *Replay) Run() (audit Audit) {
	if *r.pc != r.label && !value.Equal(*r.pc, r.label) {
		panic(eval.Errorf(r.step.Pos, "the process is at label %s, not at %s", r.pc.Text(), r.step.Label))
	}
	if r.first == nil {
		r.compile()
	}
	r.node.m.Assumed = &r.node.Assumed
	if r.auditor != nil {
		audit = r.runWithinBudget()
	} else {
		r.node.finish(r.first)
	}
	r.node.m.Assumed = nil
	r.node.arena.Release(0)
	return audit
}

// finish runs one form of a step to its end.
func (n *Node) finish(next *instruction) {
	for next != nil {
		next = n.attempt(next)
	}
}

// Try calls steps, which may Run any number of them, and returns the error that
// ended it early, if any. The Guard is set if that was a false await. After an
// error the node's state is that of the middle of a step.
func (n *Node) Try(steps func()) (err *eval.Error, guard *Guard) {
	defer func() {
		n.m.Assumed = nil
		n.PutDeferred()
		if r := recover(); r != nil {
			err = n.caught(r)
			guard = n.failed
		}
	}()
	n.failed = nil
	n.arena.Release(0)
	steps()
	return nil, nil
}

// caught turns the result of recover into an Error, and drops what the failed instructions had noted.
func (n *Node) caught(r any) *eval.Error {
	n.stack = n.stack[:0]
	return n.m.Recover(r)
}

// exit says where a list of statements goes on.
type exit struct {
	next  *instruction // after the last statement
	into  *eval.Binding
	yield *instruction // after a Yield, which fills into
}

// compileStep gives the first instruction of one form of a step.
func (n *Node) compileStep(step *ir.Step, form optimise.Marked) *instruction {
	g := &emitter{Node: n, step: step, marks: form.Marks}
	whole := compiled.Branch{Pos: step.Pos, Kind: compiled.Step}
	return g.arm(whole, n.scope(step.Process, n.live(step.Process)), form.Body, exit{next: &instruction{op: opEnd}})
}

// arm is part for the statements of a branch.
// They are compiled when they are first reached, so Entered costs a run nothing.
func (g *emitter) arm(b compiled.Branch, c eval.Compiler, list []ir.Stmt, x exit) *instruction {
	if g.program.Entered == nil {
		return g.part(c, list, x)
	}
	return g.rest(func(g *emitter) {
		g.program.Entered(b)
		g.block(c, list, x)
	})
}

// part gives the first instruction of some statements, which are compiled when they are first reached.
func (g *emitter) part(c eval.Compiler, list []ir.Stmt, x exit) *instruction {
	if len(list) == 0 {
		return x.next
	}
	return g.rest(func(g *emitter) { g.block(c, list, x) })
}

// rest is later for code that leaves no link open.
func (g *emitter) rest(build func(*emitter)) *instruction {
	return g.later(func(g *emitter) links {
		build(g)
		return nil
	})
}

func (g *emitter) do(f func()) { g.emit(instruction{op: opDo, detail: &detail{do: f}}) }

// block emits a list of statements. There is one path through a replayed step, so nothing is undone.
func (g *emitter) block(c eval.Compiler, list []ir.Stmt, x exit) {
	if len(list) == 0 {
		g.jump(x.next)
		return
	}
	rest := func(g *emitter, in eval.Compiler) { g.block(in, list[1:], x) }
	// after is for a statement that can reach the rest in several ways.
	after := func() exit { return exit{g.part(c, list[1:], x), x.into, x.yield} }
	switch s := list[0].(type) {
	case *ir.Await:
		g.require(c, s.Cond, eval.Errorf(s.Pos, "the step is not enabled: this await is false"))
	case *ir.Assert:
		if site, isMark := g.marks[s]; isMark {
			n := g.Node
			g.do(func() { n.reached |= siteBit(site) })
		} else if !c.ReadsGhost(s.Cond) {
			g.require(c, s.Cond, &eval.Error{Pos: s.Pos, Msg: "assertion failed", Assertion: true})
		}
	case *ir.Assign:
		if !s.Var.Ghost {
			g.assign(c, s)
		}
	case *ir.If:
		if !c.ReadsGhost(s.Cond) {
			g.conditional(c, s, after())
			return
		}
	case *ir.Either:
		g.either(c, s, after())
		return
	case *ir.For:
		g.loop(c, s)
	case *ir.Let:
		g.let(c, s.Name, s.Value, rest)
		return
	case *ir.Choose:
		c = g.choose(c, s)
	case *ir.Goto:
		pc := &g.slot(nil, g.step.Process).Value
		g.emit(instruction{op: opGoto, dst: pc, a: new(value.Symbol(s.Label)), detail: &detail{stmt: s, digest: digest.String(s.Label)}})
		g.open = nil
		return
	case *ir.Read:
		g.read(c, s, rest)
		return
	case *ir.Yield:
		g.emit(instruction{op: opTry, other: x.yield, detail: &detail{binding: x.into}})
		g.emit(instruction{op: opYield, a: g.operand(c, s.Value), detail: &detail{binding: x.into}})
		g.jump(x.yield)
		return
	case *ir.Write:
		if !g.write(c, s) {
			inner := after()
			g.let(c, s.Arg, s.Value, func(g *emitter, in eval.Compiler) { g.block(in, s.Model, inner) })
			return
		}
	}
	rest(g, c)
}

// require emits a condition without which the step fails.
func (g *emitter) require(c eval.Compiler, cond *ir.Expr, err *eval.Error) {
	n, held := g.Node, g.swap(g.test(c, cond))
	g.do(func() {
		n.failed = n.explain(c, cond)
		panic(err)
	})
	g.open = held
}

func (g *emitter) conditional(c eval.Compiler, s *ir.If, x exit) {
	failed := g.test(c, s.Cond)
	g.jump(g.arm(compiled.Branch{Pos: s.Pos, Kind: compiled.If}, c, s.Then, x))
	g.open = failed
	g.jump(g.arm(compiled.Branch{Pos: s.Pos, Kind: compiled.If, Index: 1}, c, s.Else, x))
}

func (g *emitter) either(c eval.Compiler, s *ir.Either, x exit) {
	n, taken := g.Node, g.world.Either(g.step, s)
	var branches []*instruction
	for _, b := range s.Branches {
		branches = append(branches, g.arm(compiled.Branch{Pos: b.Pos, Kind: compiled.Either}, c, b.Body, x))
	}
	g.emit(instruction{op: opEither, detail: &detail{taken: func() *instruction {
		i := taken()
		if i < 0 || i >= len(branches) {
			Reject(s, "the recording takes branch %d, but this either has %d", i+1, len(branches))
		} else if n.Trace != nil {
			n.Trace(Effect{Stmt: s, Values: []value.Value{value.Int(int64(i))}})
		}
		return branches[i]
	}}})
	g.open = nil
}

func (g *emitter) loop(c eval.Compiler, s *ir.For) {
	inside, slot := c.WithSlot(s.Name)
	k := eval.NewCounter(s, g.value(c, s.From, nil), g.value(c, s.To, nil), slot)
	g.do(k.Begin)
	advance := g.emit(instruction{op: opAdvance, detail: &detail{counter: k}})
	g.jump(g.arm(compiled.Branch{Pos: s.Pos, Kind: compiled.For}, inside, s.Body, exit{next: advance}))
	g.open = links{&advance.other}
}

// choose emits a choice from a set, and gives the scope of its name.
func (g *emitter) choose(c eval.Compiler, s *ir.Choose) eval.Compiler {
	n := g.Node
	in, slot := c.WithSlot(s.Name)
	chosen := n.world.Choose(g.step, s)
	allowed := c.Member(s.Set)
	g.do(func() {
		*slot = chosen()
		if n.Trace != nil {
			n.Trace(Effect{Stmt: s, Values: []value.Value{*slot}})
		}
		if !allowed(*slot) {
			Reject(s, "the recording chose %s = %v, but the design allows only %v", s.Name.Name, *slot, c.Value(s.Set).Get())
		}
	})
	return in
}

// let binds name to what e is now. An error counts only if the name is used.
// That rare case has code of its own, so that the usual one needs no test.
func (g *emitter) let(c eval.Compiler, name *ir.Bound, e *ir.Expr, rest func(*emitter, eval.Compiler)) {
	if c.StandsForItself(e) {
		rest(g, c.WithArgument(name, e, c, nil))
		return
	} else if e.Op == ir.OpRange {
		lo, hi, between := ir.NameBounds(e)
		g.let(c, lo, e.Args[0], func(g *emitter, c eval.Compiler) {
			g.let(c, hi, e.Args[1], func(g *emitter, c eval.Compiler) { rest(g, c.WithArgument(name, between, c, nil)) })
		})
		return
	}
	b := new(eval.Binding)
	before := g.open
	failed := g.rest(func(g *emitter) { rest(g, c.With(name, b.Code())) })
	try := g.emit(instruction{op: opTry, other: failed, detail: &detail{binding: b}})
	k := g.value(c, e, nil)
	if len(g.open) == 1 && g.open[0] == &try.next {
		g.open = before // nothing is computed, so nothing can fail
		if k.Fixed {
			rest(g, c.With(name, k))
			return
		}
	}
	g.bind(c, name, k.Slot, c.ReadsVariable(e), rest)
}

// index emits a resource's index.
func (g *emitter) index(c eval.Compiler, e *ir.Expr) *value.Value {
	if e == nil {
		return &value.None
	}
	return g.operand(c, e)
}

func (n *Node) traceAccess(s ir.Stmt, index, v value.Value) {
	e := Effect{Stmt: s, Values: []value.Value{v}}
	if !index.IsNone() {
		e.Keys = []value.Value{index}
	}
	n.Trace(e)
}

func (g *emitter) read(c eval.Compiler, s *ir.Read, rest func(*emitter, eval.Compiler)) {
	if read := g.world.Read(g.step, s); read != nil {
		k := g.result(nil, instruction{op: opRead, a: g.index(c, s.Index), detail: &detail{read: read, stmt: s}})
		g.bind(c, s.Into, k.Slot, false, rest)
		return
	}
	// The mapping macro is part of the step.
	into := new(eval.Binding)
	unyielded := &instruction{op: opDo, detail: &detail{do: func() { Reject(s, "the mapping macro %s yields nothing", s.View.Macro) }}}
	g.block(c, s.Model, exit{unyielded, into, g.rest(func(g *emitter) { rest(g, c.With(s.Into, into.Code())) })})
}

// write emits a write to a resource. It reports false, and emits nothing, if the mapping macro is part of the step.
func (g *emitter) write(c eval.Compiler, s *ir.Write) bool {
	n, write := g.Node, g.world.Write(g.step, s)
	if write == nil {
		return false
	}
	name := digest.Send(s.View.Var.Short)
	mixed := n.Unmixed == nil || !n.Unmixed(s)
	key := g.index(c, s.Index)
	g.emit(instruction{op: opWrite, a: key, b: g.operand(c, s.Value), detail: &detail{write: func(key, v value.Value) {
		var hash uint64
		if mixed {
			n.Chain = digest.Mix(n.Chain, name)
			if s.Index != nil {
				n.Chain = digest.Mix(n.Chain, key.Digest())
			}
			hash = v.Digest()
			n.Chain = digest.Mix(n.Chain, hash)
		}
		if n.Trace != nil {
			n.traceAccess(s, key, v)
		}
		write(key, v, hash)
	}}})
	return true
}

// explain gives the values of the variables and names that a condition mentions.
func (n *Node) explain(c eval.Compiler, cond *ir.Expr) *Guard {
	g := new(Guard)
	free := c.FreeNames(cond)
	ir.Walk(cond, func(e *ir.Expr) bool {
		var name string
		if e.Var != nil {
			name = e.Var.Short
		} else if e.Op == ir.OpBound && e.Bound.Arity == 0 && slices.Contains(free, e.Bound) {
			name = e.Bound.Name
		}
		var err *eval.Error
		if name != "" && !slices.Contains(g.Names, name) {
			if v := n.m.Try(c.Closure(e), &err); err == nil {
				g.Names, g.Values = append(g.Names, name), append(g.Values, value.Keep(v))
			}
		}
		return true
	})
	return g
}
