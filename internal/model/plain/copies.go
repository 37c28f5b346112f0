package plain

import (
	"fmt"
	"maps"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// This file is the model of one set of all messages, of which each node has a copy. A node's copy is the set without
// the messages that are late for it, and without those that it may forget. Only a watched message is ever late.

func (d *design) delayCopies(b *mailbox) {
	if len(b.watched) == 0 && len(b.forget) == 0 && b.to == nil {
		return // a step can do no more with a part of the set than with the whole
	}
	var ids []value.Value
	for _, in := range d.instances {
		ids = append(ids, in.id)
	}
	s := b.about(d.script()).with("ids", literal(value.Set(ids...)))
	late := d.addTransit(b, s.expr(`[id \in ids |-> {}]`))
	s.with("late", whole(late))
	for _, p := range d.placed() {
		for _, step := range p.Steps {
			if b.touches[step] || b.forget[p] != nil {
				step.Body = s.nested(func(s *script) { d.copyStep(s, b, step) })
			}
		}
	}
	params := []*ir.Bound{s.bind("id")}
	s.with("coming", s.expr("late[id]"))
	if b.to != nil {
		var ids, readers []value.Value
		for _, reader := range b.slots {
			ids = append(ids, reader.key)
			readers = append(readers, b.readersOn(reader.owner.node))
		}
		s.with("readers", table(s.expr("id"), ids, readers))
		s.with("coming", b.part(s, "late[id]", `to \in readers`))
	}
	arrive := d.arrival("Arrive_", b, params, s.expr(`\E m \in coming : late' = [late EXCEPT ![id] = @ \ {m}]`), late)
	for _, reader := range b.slots {
		if len(b.watched[reader.owner.process]) > 0 {
			d.addFairAction(*reader.owner, arrive, late, reader.key)
		}
	}
}

func (d *design) copyStep(s *script, b *mailbox, step *ir.Step) {
	p := step.Process
	s.with("self", named(p.Self)).let("all", "mail")
	forgotten := func(s *script, from string) {
		s.with("stale", literal(value.EmptySet))
		if b.forget[p] != nil {
			s.with("stale", filter(b.message, s.expr(from), b.forget[p]))
		}
	}
	forgotten(s, "all")
	s.let("forgotten", "stale")
	s.let("seen", `(all \ late[self]) \ forgotten`)
	s.assign("mail", "seen")
	leave := s.nested(func(s *script) {
		s.let("sent", `mail \ seen`)
		s.assign("mail", `all \cup sent`)
		s.when("sent # {}", func(s *script) { d.makeLate(s, b) })
		if b.forget[p] != nil {
			forgotten(s, "forgotten")
			s.require(step.Pos, "stale = forgotten", fmt.Sprintf(
				"after this step %s may no longer forget a message of %s that it may have forgotten; the condition under forget must stay true once it is", p.Name, b.v.Short))
		}
	})
	refines := b.Refines == nil || *b.Refines
	s.add(ir.AtExits(d.besideAll(b, step.Body, s.expr(`all \cup mail`), refines), leave)...)
}

// makeLate delays the messages that a step has sent, for each other node that watches them or is not to get them.
func (d *design) makeLate(s *script, b *mailbox) {
	s.let("new", `sent \ all`)
	for _, reader := range b.slots {
		p := reader.owner.process
		s.with("id", literal(reader.key)).with("watched", literal(value.EmptySet)).with("astray", literal(value.EmptySet))
		if filters := b.watched[p]; len(filters) > 0 {
			messages := &ir.Bound{Name: "messages"}
			watched := &ir.Def{Name: "Watched", Params: []*ir.Bound{p.Self, messages}, Body: filter(b.message, named(messages), operation(ir.OpOr, filters...))}
			s.with("watched", &ir.Expr{Op: ir.OpCall, Def: watched, Args: []*ir.Expr{s.expr("id"), s.expr("new")}})
		}
		s.with("threads", literal(d.threadsOf(*reader.owner)))
		if b.to != nil {
			s.with("readers", literal(b.readersOn(reader.owner.node)))
			s.with("astray", b.part(s, "new", `to \notin readers`))
		}
		s.assign("late[id]", `IF self \in threads THEN late[id] \ sent ELSE late[id] \cup watched \cup astray`)
	}
}

// threadsOf is the set of the ids on an instance's node, which all have one copy.
func (d *design) threadsOf(in instance) value.Value {
	var ids []value.Value
	for _, other := range d.instances {
		if other.node == in.node {
			ids = append(ids, other.id)
		}
	}
	return value.Set(ids...)
}

// twins rewrites a step that runs on a node's copy of a mailbox, so that it can also evaluate its expressions on all the messages.
type twins struct {
	*design
	box     *mailbox
	all     *ir.Expr
	refines bool
}

// besideAll lets the assertions, prints and ghosts of body see all messages. If refines is
// set, it also asserts that body does nothing which it could not do if it saw them all.
func (d *design) besideAll(b *mailbox, body []ir.Stmt, all *ir.Expr, refines bool) []ir.Stmt {
	needed := false
	ir.WalkStmts(body, func(s ir.Stmt) {
		needed = needed || slices.ContainsFunc(operands(s), func(e *ir.Expr) bool { return b.observing[e] || refines && b.watching[e] })
	})
	if !needed {
		return body
	}
	return twins{design: d, box: b, all: all, refines: refines}.stmts(body, map[*ir.Bound]*ir.Expr{})
}

// stmts rewrites body. names has the twin of each name that has one.
func (t twins) stmts(body []ir.Stmt, names map[*ir.Bound]*ir.Expr) []ir.Stmt {
	names = maps.Clone(names)
	twin := func(e *ir.Expr) *ir.Expr {
		copied := t.lowered(t.Replace(e, t.box.v, t.all, names))
		for _, other := range t.boxes {
			other.observing[copied] = other.observing[e]
		}
		return copied
	}
	s := t.script()
	for _, stmt := range body {
		stmt = ir.CopyStmt(stmt)
		for _, block := range ir.Blocks(stmt) {
			*block = t.stmts(*block, names)
		}
		switch let, isLet := stmt.(*ir.Let); {
		case isLet && ir.Reaches(let.Value, func(e *ir.Expr) bool { return e.Var == t.box.v || names[e.Bound] != nil }):
			name := new(*let.Name)
			s.add(&ir.Let{Name: name, Value: twin(let.Value)}, stmt)
			names[let.Name] = named(name)
		case slices.ContainsFunc(operands(stmt), func(e *ir.Expr) bool { return t.box.observing[e] }):
			s.add(observingAll(stmt, twin))
		case t.refines && slices.ContainsFunc(operands(stmt), func(e *ir.Expr) bool { return t.box.watching[e] }):
			t.agree(s, stmt, twin)
		default:
			s.add(stmt)
		}
	}
	return s.body
}

// observingAll changes the operands of a statement that only observes to their twins.
func observingAll(stmt ir.Stmt, twin func(*ir.Expr) *ir.Expr) ir.Stmt {
	switch s := stmt.(type) {
	case *ir.Assert:
		s.Cond = twin(s.Cond)
	case *ir.Print:
		s.Value = twin(s.Value)
	case *ir.If:
		s.Cond = twin(s.Cond)
	case *ir.Assign:
		s.Path = slices.Clone(s.Path)
		for i, key := range s.Path {
			s.Path[i] = twin(key)
		}
		s.Value = twin(s.Value)
		s.Edit = ir.EditSet
		s.Args = []*ir.Expr{s.Value}
	}
	return stmt
}

// agree adds stmt, with the assertion that it could have done the same with all messages.
func (t twins) agree(s *script, stmt ir.Stmt, twin func(*ir.Expr) *ir.Expr) {
	name := t.box.v.Short
	const wayOut = "; if the design's properties hold all the same, set refines = false under [mailbox.%[1]s] in instep.toml to check just those"
	differs := fmt.Sprintf("this comes out differently on a node's copy of %[1]s, which lacks messages that are on their way, as a CHOOSE, a maximum or a count can. "+
		"Choose the messages that the step goes by with `with`, or wait for all of them"+wayOut, name)
	switch stmt := stmt.(type) {
	case *ir.Await:
		s.add(stmt)
		s.with("onAll", twin(stmt.Cond)).require(stmt.Pos, "onAll", fmt.Sprintf(
			"this guard holds on a node's copy of %[1]s only because a message has not arrived, or has been forgotten. "+
				"A guard may need a message to be absent only if this node alone sends it, and keeps it"+wayOut, name))
		return
	case *ir.Choose:
		s.add(stmt)
		s.with("onAll", twin(stmt.Set)).with("chosen", named(stmt.Name)).require(stmt.Pos, `chosen \in onAll`, differs)
		return
	}
	for _, e := range operands(stmt) {
		s.with("onAll", twin(e)).with("onCopy", e).with("all", t.all)
		if assign, ok := stmt.(*ir.Assign); ok && assign.Var == t.box.v {
			s.require(stmt.Position(), `onAll = onCopy \cup all`, differs)
		} else {
			s.require(stmt.Position(), "onAll = onCopy", differs)
		}
	}
	s.add(stmt)
}
