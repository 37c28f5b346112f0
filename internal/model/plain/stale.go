package plain

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// This file makes a check find a client that answers one request with the late message of another.
// Messages do not say what has caused them. But a model tries every order of steps, so if a late message can
// answer a request, it can do so before anybody has sent the client anything new. Mailboxes.tla has the bookkeeping.

// errand is what a path of a client's step does that matters to that.
type errand struct {
	request      []*ir.Expr // its choices, and the places of its branches
	takes, sends bool       // a message
	sendsSeveral bool
	chooses      bool
	givesUp      bool // it is a branch that waits for no message
}

// noteRequests adds the variable with each client's note, and lets other processes' sends end its quiet.
func (a *audit) noteRequests() {
	p := a.process
	a.notes = a.addVar(p.Name+"_request", p.Pos, a.design.script().with("ids", p.IDs).expr(`[id \in ids |-> NoRequest({})]`))
	a.extendModel(a.notes)
	s := a.design.script().with("notes", whole(a.notes))
	s.assign("notes", `[id \in DOMAIN notes |-> [notes[id] EXCEPT !.quiet = FALSE]]`)
	for _, other := range a.Design.Processes {
		for _, step := range other.Steps {
			if other != p && slices.ContainsFunc(a.boxes, func(b *mailbox) bool { return a.reads(b) && assigns(step, b.v) }) {
				step.Body = append(ir.CopyStmts(s.body), step.Body...)
			}
		}
	}
}

func (a *audit) reads(b *mailbox) bool {
	return slices.ContainsFunc(b.slots, func(at slot) bool { return slices.Contains(at.readers, a.process) })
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
		adds := b.isAddedTo([]ir.Stmt{s})
		e.sendsSeveral = e.sendsSeveral || adds && (e.sends || !b.addsOne(s))
		e.sends = e.sends || adds
		e.takes = e.takes || !adds && b.isAssignedBy(s)
	}
	return e
}

// addsOne reports whether a statement that adds to b plainly adds a single message.
func (b *mailbox) addsOne(s ir.Stmt) bool {
	send, ok := s.(*ir.Assign)
	if !ok || len(send.Path) < b.depth {
		return false
	}
	return send.Edit == ir.EditAppend || len(send.Args) == 1 && (send.Args[0].Op == ir.OpSet || send.Args[0].Op == ir.OpTuple) && len(send.Args[0].Args) == 1
}

// naming lets the message that s sends stand for a request that has no choices. It gives the statement that binds that.
func (a *audit) naming(s ir.Stmt, at *path) []ir.Stmt {
	send, ok := s.(*ir.Assign)
	if !ok || at.request == nil || at.errand.chooses || !a.needsRequest(s) || slices.ContainsFunc(ir.Mentions(send.Args...), a.isMailbox) {
		return nil
	}
	message := &ir.Let{Name: &ir.Bound{Name: "message"}, Value: operation(ir.OpTuple, send.Args...)}
	if ir.DependsOnlyOn(message.Value, a.process.Self) { // nothing marks such a request as a retry, so it differs from a lost one
		message.Value = a.script().with("notes", whole(a.notes)).expr(`notes[self].sent \/ notes[self].lost # {}`)
	}
	at.errand.request = append(slices.Clip(at.errand.request), named(message.Name))
	return []ir.Stmt{message}
}

// within is a path's errand in the i-th branch of an either.
func (a *audit) within(i int, b ir.Branch, e errand) errand {
	e.request = append(slices.Clip(e.request), number(i))
	e.givesUp = !e.takes && !hasStmt(b.Body, a.needsMessage)
	return e
}

// note brings the client's note up to date at the end of a path.
func (a *audit) note(s *script, at path, asks bool) {
	s.with("notes", whole(a.notes))
	if asks {
		s.with("request", operation(ir.OpTuple, append([]*ir.Expr{literal(value.String(at.step.Label))}, at.errand.request...)...))
		s.assign("notes[self]", "AfterRequest(notes[self], request)")
	}
	if at.errand.takes {
		s.assign("notes[self]", "AfterTaking(notes[self])")
	}
	if at.errand.givesUp {
		s.assign("notes[self].stale", "FALSE")
	}
	if at.errand.sends { // perhaps to another client
		s.with("several", literal(value.Bool(at.errand.sendsSeveral)))
		s.assign("notes", `[id \in DOMAIN notes |-> IF id = self THEN AfterSending(notes[id], several) ELSE [notes[id] EXCEPT !.quiet = FALSE]]`)
	}
}

// requireFresh asserts that a reply does not follow from another request's message.
func (a *audit) requireFresh(s *script, at path) {
	s.require(at.step.Pos, `owed[self] = ahead \/ ~notes[self].stale`, "client."+a.process.Name+".reply: "+at.reply.name+
		" is reached on a late message for an earlier request, so a client would get that one's reply; number the requests, and drop a message with another number")
}
