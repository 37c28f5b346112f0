package eval

import (
	"slices"

	"instep/internal/ir"
	"instep/internal/value"
)

// maxChoices bounds the alternatives that one run of a Probe tries.
const maxChoices = 4096

// Prospects is what a node's resources would answer now. Each method is asked once for a
// statement, and gives nil for a view whose Model is to be run. The function that it returns
// calls next for each way in which the statement could go on. It may fail the way with Reject.
type Prospects interface {
	Offer(*ir.Step, *ir.Read) func(index value.Value, next func(value.Value))
	Accept(*ir.Write) func(index, v value.Value, next func())
}

// Way is one way through a step that does not block.
type Way struct {
	Branches []*ir.Branch // of the eithers that it passes; valid only during the call that is given the Way
	Err      *Error       // if it cannot be evaluated; the rest is then zero
	Label    string       // at which it ends
	Changed  *ir.Var      // a variable that it leaves with another value, or nil
}

// Probe finds the ways through a step from a Node's present state, which it does not change.
type Probe struct {
	node *Node
	step *ir.Step
	body func()

	eager    bool // edits are made at once, and not when their variable is next read
	visit    func(Way)
	choices  int
	branches []*ir.Branch
	edits    []postponed
}

// postponed is an assignment on the way that is being tried. Most ways block before
// anything reads its result, and making it means copying the variable.
type postponed struct {
	slot   *Slot
	editor *editor
	keys   []value.Value
	x, y   value.Value
	result value.Value // None until it is needed
}

// Probe prepares to probe a step of one of the node's processes.
func (n *Node) Probe(step *ir.Step, prospects Prospects) *Probe {
	p := &Probe{node: n, step: step}
	r := replayer{Node: n, step: step, probe: p, prospects: prospects}
	p.body = later(func() func() { return r.block(p.scope(), step.Body, ways{next: func() {}}) })
	return p
}

// Label is the label at which one of the node's processes stands.
func (n *Node) Label(p *ir.Process) string { return n.slot(nil, p).Value.Text() }

// Run visits the ways, as if the process stood at the step, and reports whether it has tried them all.
// Unless it is eager, it overlooks an assignment that fails on a way that then blocks.
func (p *Probe) Run(eager bool, visit func(Way)) (complete bool) {
	n := p.node
	n.Settle()
	pc := n.slot(nil, p.step.Process)
	p.eager, p.visit, p.choices = eager, visit, 0
	p.edits = append(p.edits[:0], postponed{slot: pc, result: value.Symbol(p.step.Label)})
	p.try(p.body)
	clear(p.edits[:cap(p.edits)])
	n.m.arena.Release(0)
	return p.choices <= maxChoices
}

// try runs one alternative of a choice, and takes back what it did.
func (p *Probe) try(alternative func()) {
	if p.choices++; p.choices > maxChoices {
		return
	}
	edits, branches := len(p.edits), len(p.branches)
	var err *Error
	p.node.m.try(func() value.Value {
		alternative()
		return value.None
	}, &err)
	if err != nil {
		p.visit(Way{Branches: p.branches, Err: err})
	}
	p.edits = p.edits[:edits]
	p.branches = p.branches[:branches]
}

// valueBefore is a slot's value after the first count edits.
func (p *Probe) valueBefore(s *Slot, count int) value.Value {
	for i := count - 1; i >= 0; i-- {
		e := &p.edits[i]
		if e.slot != s {
			continue
		}
		if e.result.IsNone() {
			e.result = value.Keep(e.editor.at(value.Keep(p.valueBefore(s, i)), e.keys, e.x, e.y))
		}
		return e.result
	}
	return s.Value
}

func (p *Probe) value(s *Slot) value.Value { return p.valueBefore(s, len(p.edits)) }

// scope is like Node.live, but its variables show the postponed edits.
func (p *Probe) scope() scope {
	n, process := p.node, p.step.Process
	variable := func(e *ir.Expr) code {
		if s := n.slot(e.Var, process); s != nil && (e.Op == ir.OpOwn || !e.Var.PerSelf) {
			return closure(func() value.Value { return p.value(s) })
		}
		return closure(func() value.Value {
			return n.whole(e, func(s *Slot) *value.Value { return new(p.value(s)) })
		})
	}
	return n.scope(process, &nodeFrame{variable: variable, flushed: n.live(process).frame.node.flushed})
}

// end visits a way that has reached its goto.
func (p *Probe) end(s *ir.Goto) {
	if s.Label == "Error" {
		Reject(s, "a procedure has run past its end")
	}
	way := Way{Branches: p.branches, Label: s.Label}
	for _, e := range p.edits {
		if e.slot.Var != nil && !value.Equal(p.value(e.slot), e.slot.Value) {
			way.Changed = e.slot.Var
		}
	}
	p.visit(way)
}

// probed compiles a statement that a Probe runs otherwise than a Replay does, and gives nil for any other.
func (r replayer) probed(c scope, list []ir.Stmt, w ways) func() {
	p := r.probe
	rest := func(in scope) func() { return later(func() func() { return r.block(in, list[1:], w) }) }
	switch s := list[0].(type) {
	case *ir.Await:
		holds, next := c.test(s.Cond), rest(c)
		return func() {
			if holds() {
				next()
			}
		}
	case *ir.Print:
		if c.traits(s.Value)&ghostly == 0 {
			shown, next := c.value(s.Value), rest(c)
			return func() {
				shown.get()
				next()
			}
		}
	case *ir.Goto:
		return func() { p.end(s) }
	case *ir.Either:
		return r.probeEither(c, s, ways{rest(c), w.into, w.yield})
	case *ir.Choose:
		set, next := c.value(s.Set), r.bind(c, s.Name, rest)
		return func() {
			items := as(value.KindSet, s.Set, set.get()).Items()
			for _, item := range items[:min(len(items), maxChoices)] {
				p.try(func() { next(item) })
			}
		}
	case *ir.Assign:
		if !s.Var.Ghost {
			return r.probeAssign(c, s, rest(c))
		}
	case *ir.Read:
		if offer := r.prospects.Offer(r.step, s); offer != nil {
			at, next := index(c, s.Index), r.bind(c, s.Into, rest)
			return func() { offer(at.get(), func(v value.Value) { p.try(func() { next(v) }) }) }
		}
		return r.inlineRead(c, s, rest)
	case *ir.Write:
		if accept := r.prospects.Accept(s); accept != nil {
			at, written, next := index(c, s.Index), c.value(s.Value), rest(c)
			return func() { accept(at.get(), written.get(), func() { p.try(next) }) }
		}
		return r.inlineWrite(c, s, ways{rest(c), w.into, w.yield})
	}
	return nil
}

func (r replayer) probeEither(c scope, s *ir.Either, w ways) func() {
	p := r.probe
	var branches []func()
	for i := range s.Branches {
		body := r.block(c, s.Branches[i].Body, w)
		branches = append(branches, func() {
			p.branches = append(p.branches, &s.Branches[i])
			body()
		})
	}
	return func() {
		for _, branch := range branches {
			p.try(branch)
		}
	}
}

func (r replayer) probeAssign(c scope, s *ir.Assign, next func()) func() {
	p := r.probe
	target, path := r.target(c, s)
	if target == nil {
		return func() { Reject(s, "%s is not part of this node's state", s.Var.Short) }
	}
	ed := &editor{arena: r.m.arena, e: &ir.Expr{Pos: s.Pos}, kind: s.Edit}
	if s.Edit == ir.EditCopy {
		ed.kind = ir.EditSet
	}
	operands := slices.Concat(path, c.values(s.Args))
	return func() {
		values := make([]value.Value, len(path)+2)
		for i := range operands {
			values[i] = operands[i].get()
		}
		keys, args := values[:len(path)], values[len(path):]
		e := postponed{slot: target, editor: ed, keys: keys, x: args[0], y: args[1], result: value.None}
		if ed.kind == ir.EditSet && len(path) == 0 {
			e.result = e.x
		}
		p.edits = append(p.edits, e)
		if p.eager {
			p.value(target)
		}
		next()
	}
}
