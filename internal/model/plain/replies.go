package plain

import (
	"maps"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// This file makes a check show that a client's replies have values, and that none is left over for a later request.

// What a client of the model waits for.
const (
	owesNothing = iota
	owesReply
	isAhead // it has asked again where a real client would have had to wait, so its replies no longer count
)

// audit is a client process while the model's steps are being changed. Its variable owed has one of those values for each id.
type audit struct {
	*port
	timeouts map[ir.Stmt]bool // the statements that stand where a node would wait for a timer

	// For late.go and shadow.go. notes is nil if the model does not look for late messages.
	notes, effects *ir.Var
	results        map[*ir.Bound]path   // the names that are bound to replies
	remembers      map[*ir.Process]bool // its node keeps the causes of its last step
	drawn          []*mailbox           // the sets that only grow, and from which the client chooses messages
	written        []*ir.Expr           // a read of each variable that has a shadow
	reads          []*ir.Expr           // the guards and sets by which the client waits for a message
}

// auditClients adds the assertions about replies and rounds to the model. It lists the clients that are to be watched for late messages.
func (d *design) auditClients() (watched []*audit) {
	if len(d.Clients) == 0 || len(d.errs) > 0 || d.Design.Model.Next == nil {
		return nil
	}
	for _, p := range d.clients() {
		if len(d.Clients[p.Name].Reply) > 0 {
			if a := d.auditReplies(p); a.notes != nil {
				watched = append(watched, a)
			}
		}
		if d.beginsAgain(p) {
			done := find(p.Steps, func(s *ir.Step) bool { return s.Label == doneLabel })
			done.Body = append(d.requireNoMail(p), done.Body...)
		}
	}
	d.boxes = d.mailboxes()
	return watched
}

// requireNoMail asserts that no message waits for p. A process may stay done for any time, so that covers late messages too.
func (d *design) requireNoMail(p *ir.Process) []ir.Stmt {
	s := d.script()
	for _, b := range d.boxes {
		if !slices.ContainsFunc(b.slots, func(at slot) bool { return slices.Contains(at.readers, p) }) {
			continue
		}
		b.about(s).with("own", d.bySelf(p, func(in instance) value.Value {
			return value.Set(b.keys(func(at slot) bool { return slices.Contains(at.readers, p) && at.owner.node == in.node })...)
		}))
		box := "mail"
		if b.route == byKey {
			box = b.box("key")
		} else if b.to != nil {
			s.with("mail", b.part(s, "mail", `to \in own`))
		}
		s.require(p.Pos, `\A key \in own : LET box == `+box+" IN "+b.kind.isEmpty, "client."+p.Name+".rounds: a round leaves a message in "+b.v.Short+
			", which could answer the next round's request; give the process a loop that numbers its requests instead")
	}
	return s.body
}

func (d *design) auditReplies(p *ir.Process) *audit {
	a := &audit{port: d.newPort(p), timeouts: map[ir.Stmt]bool{}, results: map[*ir.Bound]path{}}
	a.owed = d.addVar(p.Name+"_owed", p.Pos, d.script().with("ids", p.IDs).with("nothing", number(owesNothing)).expr(`[id \in ids |-> nothing]`))
	d.extendModel(a.owed)
	for _, name := range slices.Sorted(maps.Keys(d.Timeouts)) {
		a.mark(name, func(mark ir.Stmt) { a.timeouts[mark] = true })
	}
	a.markReplies()
	if !d.ForTLC {
		a.addNotes()
	}
	for _, step := range p.Steps {
		s, at := a.script(), a.enter(step)
		if step.Label == doneLabel || at.asks && !hasStmt(step.Body, a.hasOwnBranch) {
			s.assign("owed[self]", "IF owed[self] = reply THEN nothing ELSE owed[self]")
		}
		if at.asks || a.replies(step) || slices.ContainsFunc(a.boxes, func(b *mailbox) bool { return b.touches[step] }) {
			s.add(a.findMail(at)...)
			step.Body = a.follow(step.Body, at)
		}
		step.Body = ir.Rewrite(append(s.body, step.Body...), func(stmt ir.Stmt) []ir.Stmt {
			if cut, ok := stmt.(*ir.Cut); ok && cut.Pos.Line == 0 { // a mark, or a copy of one
				return nil
			}
			return []ir.Stmt{stmt}
		})
	}
	return a
}

func (a *audit) script() *script {
	return a.port.script().with("nothing", number(owesNothing)).with("reply", number(owesReply)).with("ahead", number(isAhead))
}

func (a *audit) isTimeout(s ir.Stmt) bool { return a.timeouts[s] }

func (a *audit) isOwnBranch(b ir.Branch) bool {
	return a.port.isOwnBranch(b) || hasStmt(b.Body, a.isTimeout)
}

func (a *audit) hasOwnBranch(s ir.Stmt) bool {
	either, ok := s.(*ir.Either)
	return ok && slices.ContainsFunc(either.Branches, a.isOwnBranch)
}

// follow gives each path of a step its own end, as port.follow does, but leaves the choices to the model.
func (a *audit) follow(body []ir.Stmt, at path) []ir.Stmt {
	if len(body) == 0 || isGoto(body[0]) {
		return a.end(body[:min(len(body), 1)], at)
	}
	first, rest := body[0], body[1:]
	if either, ok := first.(*ir.Either); ok {
		followed := &ir.Either{At: either.At}
		for i, b := range either.Branches {
			inner := at
			inner.errand = at.errand.within(i)
			inner.asks = at.asks && !a.isOwnBranch(b)
			b.Body = a.follow(slices.Concat(b.Body, rest), inner.asked())
			followed.Branches = append(followed.Branches, b)
		}
		return []ir.Stmt{followed}
	} else if r := a.marks[first]; r != nil {
		return a.follow(rest, at.replying(r, rest))
	} else if a.needsRequest(first) {
		at = at.asked()
	}
	at.errand = a.past(first, at.errand)
	if s, ok := first.(*ir.If); ok {
		followed := *s
		followed.Then, followed.Else = a.follow(slices.Concat(s.Then, rest), at), a.follow(slices.Concat(s.Else, rest), at)
		return []ir.Stmt{&followed}
	} else if name := boundBy(first); name != nil {
		at = a.binding(at, name)
	}
	return append([]ir.Stmt{ir.CopyStmt(first)}, a.follow(rest, at)...)
}

// asked is a path of the model beyond the place where a node reads a request, if it reads one.
func (at path) asked() path {
	if at.asks {
		at.asks, at.request = false, literal(value.True)
	}
	return at
}

func (a *audit) end(exit []ir.Stmt, at path) []ir.Stmt {
	s := a.script()
	asks := at.request != nil || a.asksAtEnd(exit, at)
	s.add(a.note(at, asks)...)
	if asks {
		s.assign("owed[self]", "IF owed[self] = nothing THEN reply ELSE ahead")
	}
	if result := a.resultAtEnd(exit, at); result != nil {
		s.require(at.step.Pos, "owed[self] # nothing", "client."+a.process.Name+".reply: "+at.reply.name+
			" is reached when its request already has a reply, so a client could get another request's; reply at a label that only the right message leads to")
		s.with("value", result).let("result", "value")
		a.results[s.names["result"].Bound] = at
		s.require(at.step.Pos, `owed[self] = ahead \/ Cardinality({result}) = 1`, "a reply has no value")
		s.assign("owed[self]", "IF owed[self] = reply THEN nothing ELSE ahead")
	}
	return append(s.body, ir.CopyStmts(exit)...)
}
