package plain

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// This file tells, in the model, which messages are late: they are for a client's earlier request.
// Each message is noted with the clients that have caused it. A model tries every order of steps, so one that
// does not follow from a request can be sent before that goes out, which is when the late ones are listed.
// LateMessages.tla has the bookkeeping, and shadow.go finds out what a client makes of them.

// errand is what a path of a client's step does that matters to that.
type errand struct {
	request []*ir.Expr // its choices, and the places of its branches
	chooses bool
	takes   bool // a message
	varies  bool // it sends one that is not constant
}

func (a *audit) lateScript() *script {
	s := a.script().with("notes", whole(a.notes)).with("effects", whole(a.effects))
	s.module = "LateMessages"
	return s
}

// addNotes adds the variables with each client's note of its requests, and of what late messages have done to the present one.
func (a *audit) addNotes() {
	a.notes = a.addModelVar("_request", `[id \in ids |-> NoRequest]`)
	a.effects = a.addModelVar("_late", `[id \in ids |-> Unaffected]`)
}

func (a *audit) addModelVar(suffix, init string) *ir.Var {
	s := a.design.script().with("ids", a.process.IDs)
	s.module = "LateMessages"
	v := a.addVar(a.process.Name+suffix, a.process.Pos, s.expr(init))
	a.extendModel(v)
	return v
}

// past is a path's errand beyond the statement s.
func (a *audit) past(s ir.Stmt, e errand) errand {
	if choice, ok := s.(*ir.Choose); ok && !a.drawsMessage(s) {
		e.request = append(slices.Clip(e.request), named(choice.Name))
		e.chooses = true
	} else if isIf(s) {
		return e
	}
	e.takes = e.takes || a.needsMessage(s)
	for _, b := range a.boxes {
		if b.isAddedTo([]ir.Stmt{s}) {
			send, ok := s.(*ir.Assign)
			e.varies = e.varies || !ok || !ir.DependsOnlyOn(operation(ir.OpTuple, send.Args...), a.process.Self)
		} else if b.isAssignedBy(s) {
			e.takes = true
		}
	}
	return e
}

// within is a path's errand in the i-th branch of an either.
func (e errand) within(i int) errand {
	e.request = append(slices.Clip(e.request), number(i))
	return e
}

// note brings the client's note up to date at the end of a path.
func (a *audit) note(at path, asks bool) []ir.Stmt {
	if a.notes == nil {
		return nil
	}
	s := a.lateScript()
	if asks {
		choices := operation(ir.OpTuple)
		if at.errand.chooses {
			choices.Args = append([]*ir.Expr{literal(value.String(at.step.Label))}, at.errand.request...)
		}
		s.with("choices", choices).assign("notes[self]", "Asking(notes[self], choices)")
		s.assign("effects[self]", "Unaffected")
	}
	if at.errand.takes {
		s.assign("notes[self].took", "TRUE")
	}
	if at.errand.varies {
		s.assign("notes[self].varies", "TRUE")
	}
	return s.body
}

// findUnasked notes the nodes that can send in a step that waits for no message. It must come before delay, which changes their steps.
func (a *audit) findUnasked() {
	a.remembers = map[*ir.Process]bool{}
	for _, p := range a.placed() {
		if slices.ContainsFunc(p.Steps, func(step *ir.Step) bool { return a.sendsUnasked(step.Body) }) {
			for _, thread := range a.roleOf(p) {
				a.remembers[thread] = true
			}
		}
	}
}

func (d *design) sendsUnasked(body []ir.Stmt) bool {
	for _, s := range body {
		blocks := ir.Blocks(s)
		if d.needsMessage(s) {
			return false
		} else if slices.ContainsFunc(blocks, func(block *[]ir.Stmt) bool { return d.sendsUnasked(*block) }) {
			return true
		} else if blocks == nil && slices.ContainsFunc(d.boxes, func(b *mailbox) bool { return b.isAddedTo([]ir.Stmt{s}) }) {
			return true
		}
	}
	return false
}

// traceCauses lets each step note what it has sent and taken. It must come after delay, so that it sees the messages that are on their way.
func (a *audit) traceCauses() {
	causes := a.addModelVar("_causes", "NoCauses")
	for _, p := range a.Design.Processes {
		for _, step := range p.Steps {
			if p != a.process && !slices.ContainsFunc(a.boxes, func(b *mailbox) bool { return b.touches[step] || assigns(step, b.v) }) {
				continue
			}
			s := a.lateScript().with("causes", whole(causes)).with("items", a.items("boxes")).with("own", a.boxesOf(p))
			s.let("before", "items")
			s.with("fronts", a.items("Fronts(form, boxes)")).let("next", "ItemsIn(own, fronts)")
			step.Body = append(s.body, ir.AtExits(step.Body, s.nested(func(s *script) { a.traceStep(s, p) }))...)
		}
	}
}

func (a *audit) traceStep(s *script, p *ir.Process) {
	s.let("after", "items")
	s.assign("notes", "Taken(notes, before, after)")
	if p != a.process {
		s.with("node", a.bySelf(p, a.threadsOf)).with("remembers", literal(value.Bool(a.remembers[p])))
		s.assign("causes", "Served(causes, node, remembers, next, before, after)")
		return
	}
	var facts []value.Value
	for _, b := range a.boxes {
		if b.grows() && !slices.Contains(a.drawn, b) {
			facts = append(facts, value.String(b.v.Name))
		}
	}
	s.with("facts", literal(value.Set(facts...)))
	s.assign("notes[self]", "Stepped(notes[self], self, causes, own, facts, before, after)")
	s.assign("causes", "Caused(causes, {self}, before, after)")
}

// aboutBoxes is a script in which boxes is b's variable by the keys of its boxes, and form says how those hold their messages.
func (a *audit) aboutBoxes(b *mailbox) *script {
	form := b.kind.name
	if b.kind == counts {
		form = "counts"
	}
	s := b.about(a.lateScript()).with("name", literal(value.String(b.v.Name))).with("form", literal(value.String(form)))
	if b.route == toAll {
		return s.with("boxes", s.expr("<<mail>>"))
	}
	return s.with("boxes", b.boxes(b.withKeys(s)))
}

// items is the bag of the messages in all mailboxes, or in a part of their boxes.
func (a *audit) items(part string) *ir.Expr {
	all := operation(ir.OpTuple)
	for _, b := range a.boxes {
		all = a.aboutBoxes(b).with("others", all).expr("Items(name, form, " + part + ") @@ others")
	}
	return all
}

// boxesOf is, for a step of p, the set of the boxes that its node reads, each with the name of its mailbox.
func (a *audit) boxesOf(p *ir.Process) *ir.Expr {
	return a.bySelf(p, func(in instance) value.Value {
		var own []value.Value
		for _, b := range a.boxes {
			for _, key := range b.readersOn(in.node).Items() {
				if b.route == toAll {
					key = value.Int(1)
				}
				own = append(own, tuple([]value.Value{value.String(b.v.Name), key}))
			}
		}
		return value.Set(own...)
	})
}

// withoutLate is what b's variable would be for the client, if no message were late.
func (a *audit) withoutLate(b *mailbox) *ir.Expr {
	const boxes = "Without(notes[self].late, name, form, boxes)"
	if b.route == toAll {
		return a.aboutBoxes(b).expr(boxes + "[1]")
	}
	return a.aboutBoxes(b).expr(b.fromBoxes(boxes))
}
