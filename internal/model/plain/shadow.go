package plain

import (
	"maps"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// This file asserts that a client's reply owes nothing to a late message. Each of the client's expressions gets a
// *shadow*: its value had the late messages not been there. A reply must equal its shadow, and so must what is sent on.
//
// A guard that differs from its shadow *misleads* the client, which must not reply until it has looked at that
// mailbox again, or has *rejected* the message (see rejection.go). Until then it may send only acknowledgements and retries.

// shadows is the scope of a statement of a client's step.
type shadows struct {
	*audit
	step    *ir.Step
	names   map[*ir.Bound]*ir.Expr // the shadow of each name that a `with` has bound
	source  *env                   // and what it is made from
	looked  []*mailbox             // by the step so far
	drawing bool                   // a set that only grows has no late message in its shadow, even after a settled request
	ignored *ir.Var                // a mailbox that is its own shadow
}

// addShadows must come after all analyses of the steps, which are not to see these reads of mailboxes.
func (a *audit) addShadows() {
	for _, step := range a.process.Steps {
		ir.WalkStmts(step.Body, func(s ir.Stmt) {
			if assign, ok := s.(*ir.Assign); ok && a.isShadowed(assign.Var) && !slices.ContainsFunc(a.written, assignedBy(assign)) {
				a.written = append(a.written, targetOf(assign))
			}
		})
	}
	for _, step := range a.process.Steps {
		step.Body = shadows{audit: a, step: step}.block(step.Body)
	}
}

func (h shadows) label() *ir.Expr { return literal(value.String(h.step.Label)) }

func (a *audit) isShadowed(v *ir.Var) bool {
	return !v.Ghost && !a.isMailbox(v) && !slices.Contains([]*ir.Var{a.Design.PC, a.owed, a.notes, a.effects}, v)
}

// targetOf reads the variable that s assigns, or the process's own value of it.
func targetOf(s *ir.Assign) *ir.Expr {
	if s.Own {
		return ownValue(s.Var)
	}
	return whole(s.Var)
}

func assignedBy(s *ir.Assign) func(*ir.Expr) bool {
	return func(read *ir.Expr) bool { return read.Var == s.Var }
}

// block keeps the statements of body themselves, since mailboxes know them by their addresses.
func (h shadows) block(body []ir.Stmt) (out []ir.Stmt) {
	h.names = maps.Collect(maps.All(h.names))
	for i, stmt := range body {
		s := h.lateScript()
		s.when("notes[self].exposed", func(s *script) { h.before(s, stmt) })
		if len(s.body[0].(*ir.If).Then) > 0 {
			out = append(out, s.body...)
		}
		for _, block := range ir.Blocks(stmt) {
			*block = h.block(*block)
		}
		out = append(append(out, stmt), h.bind(stmt, body[i+1:])...)
	}
	return out
}

// before adds to s what precedes a statement.
func (h *shadows) before(s *script, stmt ir.Stmt) {
	if h.needsMessage(stmt) {
		h.read(s, ir.Operands(stmt)[0])
	}
	switch stmt := stmt.(type) {
	case *ir.Either:
		ir.WalkStmts([]ir.Stmt{stmt}, func(inner ir.Stmt) {
			if h.needsMessage(inner) {
				h.look(s, ir.Operands(inner)[0])
			}
		})
	case *ir.Await:
		h.guard(s, stmt.Cond, literal(value.False))
	case *ir.If:
		h.guard(s, stmt.Cond, h.hasContent(stmt.Cond))
	case *ir.Choose:
		h.look(s, stmt.Set)
	case *ir.Assign:
		if h.isShadowed(stmt.Var) {
			h.assignment(s, stmt)
		} else if h.isSend(stmt) {
			h.send(s, stmt)
		}
	case *ir.Let:
		h.reject(s, stmt.Value)
		if at, isResult := h.results[stmt.Name]; isResult {
			h.reply(s, stmt.Value, at)
		}
	}
}

// bind gives the name of a `with` its shadow. That of a choice has no value if only a late message offers it.
func (h *shadows) bind(stmt ir.Stmt, rest []ir.Stmt) []ir.Stmt {
	s := h.lateScript()
	switch stmt := stmt.(type) {
	case *ir.Let:
		s.with("meaning", h.shadow(closure{Expr: stmt.Value})).let("shadow", "meaning")
		h.source = h.source.bind(stmt.Name, closure{stmt.Value, h.source})
	case *ir.Choose:
		s.with("set", h.plainShadow(stmt.Set)).with("chosen", named(stmt.Name)).let("shadow", `CHOOSE m \in {chosen} : m \in set`)
		s.with("differs", differs(named(stmt.Name), s.expr("shadow")))
		s.when(`notes[self].exposed /\ differs`, func(s *script) { h.mislead(s, stmt.Set) })
		h.preferFresh(s, stmt, rest)
		h.source = h.source.bind(stmt.Name, closure{stmt.Set, h.source})
	default:
		return nil
	}
	h.names[boundBy(stmt)] = s.expr("shadow")
	return s.body
}

// boxesIn lists the mailboxes that e reads, also through names.
func (h shadows) boxesIn(e *ir.Expr) []*mailbox {
	return slices.DeleteFunc(slices.Clone(h.boxes), func(b *mailbox) bool { return !closure{e, h.source}.mentions(b.v) })
}

// look lets the client begin afresh at a step's first use of a mailbox.
func (h *shadows) look(s *script, e *ir.Expr) {
	for _, b := range h.boxesIn(e) {
		if !slices.Contains(h.looked, b) {
			h.looked = append(slices.Clip(h.looked), b)
			s.with("box", literal(value.String(b.v.Name))).with("label", h.label()).assign("effects[self]", "Looking(effects[self], box, label)")
		}
	}
}

// read notes how the client gets a message. The copies of a statement are one way.
func (h shadows) read(s *script, e *ir.Expr) {
	if !slices.Contains(h.reads, e) {
		h.reads = append(h.reads, e)
	}
	s.with("way", number(slices.Index(h.reads, e)+1)).assign("effects[self]", "Reading(effects[self], way)")
}

func (h shadows) mislead(s *script, e *ir.Expr) {
	for _, b := range h.boxesIn(e) {
		s.with("box", literal(value.String(b.v.Name))).assign("effects[self]", "Meeting(effects[self], box)")
	}
	s.assign("effects[self].misled", "TRUE")
}

func (h shadows) reject(s *script, e *ir.Expr) {
	if mismatch := h.mismatch(closure{Expr: e}); len(mismatch.Args) > 0 {
		s.with("mismatch", mismatch).when("mismatch", func(s *script) { s.assign("effects[self]", "Rejecting(effects[self])") })
	}
}

// guard follows a condition. branches says that the client's way depends on what a late message says, should it mislead.
func (h *shadows) guard(s *script, cond, branches *ir.Expr) {
	h.look(s, cond)
	h.reject(s, cond)
	s.with("differs", h.differs(cond)).with("branches", branches).when("differs", func(s *script) {
		h.mislead(s, cond)
		s.when("branches", func(s *script) { s.assign("effects[self].branched", "TRUE") })
	})
}

// assignment makes the same change to the variable's shadow, unless only a late message has led to it.
func (h *shadows) assignment(s *script, assign *ir.Assign) {
	operands, target := operation(ir.OpTuple, operands(assign)...), targetOf(assign)
	var path []*ir.Expr
	for _, key := range assign.Path {
		path = append(path, h.plainShadow(key))
	}
	h.look(s, operands)
	h.reject(s, assign.Value)
	changed := except(target, assign.Path, assign.Value, &ir.Bound{})
	shadow := except(h.plainShadow(target), path, h.shadow(closure{Expr: assign.Value}), &ir.Bound{})
	s.with("name", literal(value.String(assign.Var.Name))).with("old", h.plainShadow(target)).with("shadow", shadow)
	s.with("mismatch", h.mismatch(closure{Expr: assign.Value})).with("hasValue", operation(ir.OpDefined, shadow))
	s.with("differs", differs(changed, shadow)).with("isFromBox", h.isFromBox(operands)).with("hasContent", h.hasContent(operands))
	if !slices.ContainsFunc(h.boxesIn(operands), func(b *mailbox) bool { return b.removes }) {
		s.with("isFromBox", literal(value.False)) // elsewhere the shadow would get a fresh message now, and again when that is taken
	}
	s.with("isTally", literal(value.Bool(h.isTally(assign.Var))))
	s.assign("effects[self]", `IF isTally /\ ~differs THEN Forgetting(effects[self], {name})
		ELSE IF effects[self].misled \/ ~hasValue \/ (isFromBox /\ ~mismatch) THEN Keeping(effects[self], name, old, hasContent)
		ELSE IF differs THEN Keeping(effects[self], name, shadow, hasContent)
		ELSE Forgetting(effects[self], {name})`)
}

// isTally reports whether the client only ever adds to v or takes from it. No request starts it anew, so it may count the late messages.
func (h shadows) isTally(v *ir.Var) bool {
	return !slices.ContainsFunc(h.process.Steps, func(step *ir.Step) bool {
		return hasStmt(step.Body, func(s ir.Stmt) bool {
			assign, ok := s.(*ir.Assign)
			return ok && assign.Var == v && (assign.Value.Op != ir.OpAdd && assign.Value.Op != ir.OpSub || !isTarget(assign.Value.Args[0], assign, assign.Path))
		})
	})
}

func (a *audit) isSend(s ir.Stmt) bool {
	return slices.ContainsFunc(a.boxes, func(b *mailbox) bool { return b.isAddedTo([]ir.Stmt{s}) })
}

// send notes a message that is made of a late one, or that only a late one has led to. The client may acknowledge one that it rejects.
func (h shadows) send(s *script, assign *ir.Assign) {
	if assign.Edit == ir.EditSet { // its value has all that is in the box
		h.ignored = assign.Var
	}
	s.with("differs", h.differs(operation(ir.OpTuple, ir.Operands(assign)...)))
	s.when(`~effects[self].rejected /\ (effects[self].misled \/ differs)`, func(s *script) {
		s.assign("effects[self]", "Passing(effects[self], differs)")
	})
}

func (h shadows) reply(s *script, result *ir.Expr, at path) {
	s.with("differs", h.differs(result))
	s.require(at.step.Pos, `owed[self] = ahead \/ ~(effects[self].misled \/ effects[self].passed \/ differs)`, "client."+h.process.Name+".reply: "+at.reply.name+
		" is reached on a late message for an earlier request, so a client would get that one's reply; number the requests, and drop a message with another number")
	s.assign("effects[self]", "Unaffected")
	s.assign("notes[self].exposed", "FALSE")
}

// differs says that e has a value, and other has not the same. As parts of tuples, values of different kinds are unequal, and no error.
func differs(e, other *ir.Expr) *ir.Expr {
	return operation(ir.OpAnd, operation(ir.OpDefined, e), operation(ir.OpNot, holds(operation(ir.OpEq, operation(ir.OpTuple, e), operation(ir.OpTuple, other)))))
}

// holds is a condition, or FALSE if that has no value.
func holds(e *ir.Expr) *ir.Expr { return operation(ir.OpAnd, operation(ir.OpDefined, e), e) }

func (h shadows) differs(e *ir.Expr) *ir.Expr { return differs(e, h.shadow(closure{Expr: e})) }

// inBoxes is e with the shadows of the mailboxes and of the names.
func (h shadows) inBoxes(e *ir.Expr) *ir.Expr {
	for _, b := range h.boxes {
		if b.v != h.ignored && slices.Contains(ir.Mentions(e), b.v) {
			shadow := h.withoutLate(b)
			if b.grows() && !h.drawing {
				shadow = b.about(h.lateScript()).with("without", shadow).expr("IF notes[self].settled THEN mail ELSE without")
			}
			e = h.lowered(h.Replace(e, b.v, shadow, nil))
		}
	}
	return h.lowered(h.Replace(e, nil, nil, h.names))
}

// plainShadow is e with the shadow of all that it reads.
func (h shadows) plainShadow(e *ir.Expr) *ir.Expr { return h.freshly(closure{Expr: e}, h.inAll) }

// inAll is inBoxes with the shadows of the variables too.
func (h shadows) inAll(e *ir.Expr) *ir.Expr {
	for _, read := range h.written {
		if slices.Contains(ir.Mentions(e), read.Var) {
			s := h.lateScript().with("name", literal(value.String(read.Var.Name))).with("real", read)
			e = h.lowered(h.ReplaceRead(e, read, s.expr("Shadow(effects[self], name, real)"), nil))
		}
	}
	return h.inBoxes(e)
}

// shadow is plainShadow, but a condition that rejects a message keeps its value.
func (h shadows) shadow(c closure) *ir.Expr {
	mismatch := h.mismatch(c)
	if len(mismatch.Args) == 0 {
		return h.plainShadow(c.standalone())
	} else if c = c.follow(); c.Op == ir.OpIf || c.Op == ir.OpCase {
		arms := operation(c.Op)
		for i := range c.Args {
			arms.Args = append(arms.Args, h.shadow(c.arg(i)))
		}
		return arms
	}
	return operation(ir.OpIf, mismatch, c.standalone(), h.plainShadow(c.standalone()))
}

// isFromBox says that e depends on a late message that is still in its box, or that the step has bound to a name.
func (h shadows) isFromBox(e *ir.Expr) *ir.Expr {
	if len(h.boxesIn(e)) == 0 {
		return literal(value.False)
	}
	return differs(e, h.freshly(closure{Expr: e}, h.inBoxes))
}

// hasContent says that e has something of a late message, which may be in a variable.
func (h shadows) hasContent(e *ir.Expr) *ir.Expr {
	var names []value.Value
	for _, read := range h.written {
		if (closure{e, h.source}).mentions(read.Var) {
			names = append(names, value.String(read.Var.Name))
		}
	}
	return h.lateScript().with("names", literal(value.Set(names...))).with("isFromBox", h.isFromBox(e)).expr(`HoldsContent(effects[self], names) \/ isFromBox`)
}
