package replay

import (
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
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
	Err      *eval.Error  // if it cannot be evaluated; the rest is then zero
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
	editor *eval.Editor
	keys   []value.Value
	x, y   value.Value
	result value.Value // None until it is needed
}

// Probe prepares to probe a step of one of the node's processes.
func (n *Node) Probe(step *ir.Step, prospects Prospects) *Probe {
	p := &Probe{node: n, step: step}
	r := prober{Node: n, step: step, probe: p, prospects: prospects}
	p.body = later(func() func() { return r.block(p.scope(), step.Body, ways{next: func() {}}) })
	return p
}

// Label is the label at which one of the node's processes stands.
func (n *Node) Label(p *ir.Process) string { return n.slot(nil, p).Value.Text() }

// Run visits the ways, as if the process stood at the step, and reports whether it has tried them all.
// Unless it is eager, it overlooks an assignment that fails on a way that then blocks.
func (p *Probe) Run(eager bool, visit func(Way)) (complete bool) {
	n := p.node
	n.PutDeferred()
	pc := n.slot(nil, p.step.Process)
	p.eager = eager
	p.visit = visit
	p.choices = 0
	p.edits = append(p.edits[:0], postponed{slot: pc, result: value.Symbol(p.step.Label)})
	p.try(p.body)
	clear(p.edits[:cap(p.edits)])
	n.arena.Release(0)
	return p.choices <= maxChoices
}

// try runs one alternative of a choice, and takes back what it did.
func (p *Probe) try(alternative func()) {
	p.choices++
	if p.choices > maxChoices {
		return
	}
	edits := len(p.edits)
	branches := len(p.branches)
	var err *eval.Error
	p.node.m.Try(func() value.Value {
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
			e.result = value.Keep(e.editor.At(value.Keep(p.valueBefore(s, i)), e.keys, e.x, e.y))
		}
		return e.result
	}
	return s.Value
}

func (p *Probe) value(s *Slot) value.Value { return p.valueBefore(s, len(p.edits)) }

// scope compiles as for a Replay, but its variables show the postponed edits.
func (p *Probe) scope() eval.Compiler {
	n := p.node
	process := p.step.Process
	variable := func(e *ir.Expr) eval.Code {
		if s := n.slot(e.Var, process); s != nil && (e.Op == ir.OpOwn || !e.Var.PerSelf) {
			return eval.Closure(func() value.Value { return p.value(s) })
		}
		return eval.Closure(func() value.Value {
			return n.whole(e, func(s *Slot) *value.Value { return new(p.value(s)) })
		})
	}
	return n.scope(process, eval.Variables{Current: variable, Flushed: n.live(process).Flushed})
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
