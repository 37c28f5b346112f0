package fault

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/layout"
)

// NoteKind is something that a step of an observed model can report.
type NoteKind int

// The kinds of note.
const (
	// PortEvents: a model-only process used a port. Node is the port's name, and Value is PortHistory's.
	PortEvents NoteKind = iota
	// Send: the node wrote Value to a link or port, at the early send Split or, if that is -1, on a held lane.
	Send
	// Receive: the node read Value from a link.
	Receive
	// Dirty: after the step, the node has unflushed durable writes.
	Dirty
	// Stale: after the step, the variable of Split differs from its flushed value.
	Stale
	// Flush: a flush of the node ended.
	Flush
	// Restart: the node failed.
	Restart
	// LoseAll: that failure took back all of its unflushed steps, of which there were some.
	LoseAll
	// Pause: the process whose id is Value stopped at the cut Split.
	Pause
	// Resume: it went on from there.
	Resume
	// Run: the process whose id is Value took a step. Only designs with cuts report it.
	Run
	// Fault: the node failed, and Value says what that cost it. It is one of the strings below.
	// A model-only process that changes a node's state or a link is a fault too: Node is its id, and Value names its step.
	Fault
	// Arrive: replies reached the port whose name is Node. Value is a sequence of [to, value], with the node's key and the reply.
	Arrive
	// Break: a connection broke at the port whose name is Node. Value is a tuple of the node's key and the connection.
	Break
	// Letter: Value is a letter that has left for another group.
	Letter
	// Reopen: a restart has ended the connections at the port whose name is Node, and clients may open them again. Value is the node's key.
	Reopen
)

// The values of a Fault note.
const (
	LostMemory  = "restarts"
	LostWitness = "restarts without its witness"
	LostDisk    = "is wiped"
	OldDisk     = "is rolled back"
)

// Note is one report. Split is an index into the design's Declarations, or -1.
type Note struct {
	Kind        NoteKind
	Split       int
	Node, Value value.Value
}

// Notes decodes a value of an observed model's last variable.
func Notes(v value.Value) []Note {
	return each(v.Items(), func(v value.Value) Note {
		f := v.Items()
		return Note{Kind: NoteKind(f[0].Int()), Split: int(f[1].Int()), Node: f[2], Value: f[3]}
	})
}

func (m *model) note(kind NoteKind, split int, n *node, v *ir.Expr) stmts {
	if m.notes == nil {
		return nil
	}
	key := num(0)
	if n != nil {
		key = n.key()
	}
	if v == nil {
		v = num(0)
	}
	return stmts{push(m.notes, tuple(num(int(kind)), num(split), key, v))}
}

// noteFault follows a fault of kind k at n.
func (m *model) noteFault(k *kind, n *node) stmts {
	cost := str(LostMemory)
	switch boots := m.boots(n); {
	case k == wipe:
		cost = str(LostDisk)
	case k == rollback:
		cost = str(OldDisk)
	case len(boots) > 0:
		cost = op(ir.OpIf, field(boots[0].get(), "armed"), cost, str(LostWitness))
	}
	return m.note(Fault, -1, n, cost)
}

func (m *model) splitAt(kind SplitKind, s ir.Stmt) int {
	return slices.IndexFunc(m.splits, func(d Declaration) bool { return d.Kind == kind && d.Pos == s.Position() })
}

// observeClient makes a model-only step report what it does to each port, and to the state of nodes and their links.
func (m *model) observeClient(step *ir.Step) {
	if m.notes == nil {
		return
	}
	var first, last stmts
	done := map[*ir.Var]bool{}
	ir.WalkModels(step.Body, func(s ir.Stmt) {
		a, ok := s.(*ir.Assign)
		if !ok || done[a.Var] {
			return
		}
		done[a.Var] = true
		if r := m.layout.ResourceOf(a.Var); r != nil && r.Kind == layout.KindPort {
			old := let(&first, "old_"+a.Var.Name, whole(a.Var))
			last = append(last, m.note(PortEvents, -1, &node{ids: []*ir.Expr{str(a.Var.Short)}}, m.call("PortHistory", old, whole(a.Var)))...)
		} else if m.isNodeState(a.Var) || r != nil && (r.Kind.IsLink() || r.Kind == layout.KindMail) {
			old := let(&first, "old_"+a.Var.Name, whole(a.Var))
			meddler := &node{ids: []*ir.Expr{named(step.Process.Self)}}
			last = append(last, when(op(ir.OpNe, old, whole(a.Var)), m.note(Fault, -1, meddler, str("takes step "+step.Label))...))
		}
	})
	step.Body = append(first, ir.AtExits(step.Body, last)...)
}

// addReaders lets the other groups see each letter that is on its way to them, at any time. That changes no state.
func (m *model) addReaders() {
	for _, r := range m.layout.Resources {
		if m.notes == nil || r.Kind != layout.KindMail || !m.hasStandardMacros(r) {
			continue
		}
		var body stmts
		letter := choose(&body, "letter", op(ir.OpDomain, whole(r.Var)))
		body = append(body, await(op(ir.OpNe, field(letter, "to"), m.call("OwnGroup"))))
		m.addProcess("ReadLetter", r.Var.Pos, append(body, m.note(Letter, -1, nil, letter)...))
	}
}

// isNodeState reports whether v is a global that nodes hold and read.
func (m *model) isNodeState(v *ir.Var) bool {
	return slices.ContainsFunc(m.layout.Roles, func(r *layout.Role) bool {
		return slices.ContainsFunc(r.Globals, func(g layout.Global) bool { return g.Var == v && g.Sharing != layout.Private })
	})
}

// observe returns s with its notes. Only the split model has these.
func (m *model) observe(s ir.Stmt, n *node, halves []*ir.Step) stmts {
	switch s := s.(type) {
	case *ir.Read:
		if m.disk != nil && m.layout.ViewOf(s.View) == layout.Link {
			return append(stmts{s}, m.note(Receive, -1, n, named(s.Into))...)
		}
	case *ir.Write:
		view := m.layout.ViewOf(s.View)
		sent := named(s.Arg)
		if view.Access().Index == layout.InValue {
			sent = field(sent, "body")
		}
		if m.buffered(n) && (view.Early() || view.Held() && view != layout.Boot) {
			s.Model = append(m.note(Send, m.splitAt(EarlySend, s), n, sent), s.Model...)
		}
	case *ir.Goto:
		if i := slices.IndexFunc(halves, func(h *ir.Step) bool { return h.Label == s.Label }); i >= 0 {
			return append(m.note(Pause, m.splitAt(CutPoint, s), n, named(halves[i].Process.Self)), s)
		}
	}
	return stmts{s}
}

// observeEnd is the notes with which a node's step ends.
func (m *model) observeEnd(step *ir.Step, n *node, halves []*ir.Step) stmts {
	if m.notes == nil {
		return nil
	}
	var body stmts
	if self := named(step.Process.Self); slices.Contains(halves, step) {
		body = m.note(Resume, m.splitAt(CutPoint, &ir.Cut{At: ir.At{Pos: step.Pos}}), n, self)
	} else if len(halves) > 0 {
		body = m.note(Run, -1, n, self)
	}
	if !m.buffered(n) {
		return body
	}
	disk := at(whole(m.disk), n.key())
	then := stmts{when(m.call("DiskIsDirty", disk), m.note(Dirty, -1, n, nil)...)}
	for i, s := range m.slots(n, survives) {
		for split, d := range m.splits {
			if d.Var == s.v {
				flushed := at(field(at(disk, num(1)), "image"), num(i+1))
				then = append(then, when(op(ir.OpNe, s.get(), flushed), m.note(Stale, split, n, nil)...))
			}
		}
	}
	return append(body, when(op(ir.OpAnd, m.canTakeBack(), nonEmpty(disk)), then...))
}
