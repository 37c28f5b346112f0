package fault

import (
	"fmt"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/layout"
	"instep/internal/model/migrate"
	"instep/runtime/schema"
)

// This file is what becomes of messages, requests and replies in a mixed model.

// reader is the version whose code reads a value.
type reader struct {
	name string
	// own leads to this version, and other away from it.
	own, other *migrate.Passage
}

// oldCode is the body of an outgoing step, in the model's variables.
func (m *model) oldCode(step *ir.Step) stmts {
	x := m.mixing
	views := map[*ir.View]layout.View{}
	for _, v := range step.Process.Views {
		views[x.cloner.view(v)] = x.layout.ViewOf(v)
	}
	return ir.Rewrite(x.cloner.stmts(step.Body), func(s ir.Stmt) stmts {
		switch s := s.(type) {
		case *ir.Read:
			return m.receive(s, views[s.View], step.Label, reader{oldVersion, x.Backward, x.Forward})
		case *ir.Write:
			s.Value = fit(x.Forward, s.Value, carried(x.Forward.To, s.View.Var, views[s.View], true))
		case *ir.Assign:
			if s.Var.Ghost {
				return m.inNewForm(s)
			}
		}
		return stmts{s}
	})
}

// newCode is the body of one of the model's own steps, ready for messages of old nodes.
func (m *model) newCode(step *ir.Step, own *layout.Layout) stmts {
	x := m.mixing
	return ir.Rewrite(step.Body, func(s ir.Stmt) stmts {
		if read, ok := s.(*ir.Read); ok && carriesMessages(own.ViewOf(read.View)) {
			return m.receive(read, own.ViewOf(read.View), step.Label, reader{newVersion, x.Forward, x.Backward})
		}
		return stmts{s}
	})
}

// inNewForm makes an old assignment to a ghost read the node's variables with the fields that they will have.
func (m *model) inNewForm(a *ir.Assign) stmts {
	x := m.mixing
	body, _ := substitute(stmts{a}, func(e *ir.Expr) *ir.Expr {
		if now := x.mirrors[e.Var]; now != nil && (e.Op == ir.OpOwn || !e.Var.PerSelf) {
			return fit(x.Forward, e, typeOf(x.Forward.To, now))
		} else if e.Op == ir.OpBound {
			return e // mixIn gives it the model's self
		}
		return nil
	})
	return body
}

func carriesMessages(view layout.View) bool {
	return view == layout.Link || view == layout.EarlyLink || view == layout.ReliableLink
}

// carried is the type of what a view reads or writes in a compiled design, or nil if that holds none of the design's values.
func carried(s *schema.Schema, resource *ir.Var, view layout.View, written bool) *schema.Type {
	i := slices.IndexFunc(s.Resources, func(r schema.Resource) bool { return r.Name == resource.Name })
	if i < 0 {
		return nil
	}
	body := s.Resources[i].Read
	if written {
		body = s.Resources[i].Write
	}
	around := func(names ...string) *schema.Type {
		fields := []schema.Field{{Name: "body", Type: body}}
		for _, name := range names {
			fields = append(fields, schema.Field{Name: name, Type: &schema.Type{Kind: schema.Boxed}})
		}
		return &schema.Type{Kind: schema.Record, Shapes: [][]schema.Field{fields}}
	}
	switch {
	case body == nil:
	case carriesMessages(view), view == layout.External:
		return body
	case view == layout.Multicast, view == layout.EarlyMulticast:
		return around("to")
	case view == layout.Port, view == layout.EarlyPort:
		return around("conn", "seq")
	case view == layout.PortBatch:
		return &schema.Type{Kind: schema.Seq, Elem: around("conn", "seq")}
	case view == layout.Fence && !written:
		return &schema.Type{Kind: schema.Record, Shapes: [][]schema.Field{{
			{Name: "requests", Type: carried(s, resource, layout.PortBatch, false)},
			{Name: "seen", Type: &schema.Type{Kind: schema.Boxed}},
		}}}
	}
	return nil
}

// expected is the Expects of a link in a compiled design, or nil.
func expected(s *schema.Schema, link *ir.Var) *schema.Type {
	if i := slices.IndexFunc(s.Resources, func(r schema.Resource) bool { return r.Name == link.Name }); i >= 0 {
		return s.Resources[i].Expects
	}
	return nil
}

// misfit says what a value holds that this version has no value for, or gives "".
// What the other version has none for either is only a model's stand-in.
func (r reader) misfit(v value.Value, own, other *schema.Type) string {
	misfits := r.own.Misfits(v, own)
	if len(misfits) > 0 && other != nil {
		shared := r.other.Misfits(v, other)
		misfits = slices.DeleteFunc(misfits, func(text string) bool { return slices.Contains(shared, text) })
	}
	if len(misfits) == 0 {
		return ""
	}
	return misfits[0]
}

// isNewKind reports whether a message is of a kind that this version has never heard of.
// Its kind is the literals that it has at the top, and the other version must have them all.
func (r reader) isNewKind(message value.Value) bool {
	parts := []value.Value{message}
	if message.IsFunc() {
		parts = message.Items()
	}
	isLiteralOf := func(p *migrate.Passage) func(value.Value) bool {
		return func(v value.Value) bool { return v.Kind() == value.KindString && p.Knows(v.Text()) }
	}
	return slices.ContainsFunc(parts, isLiteralOf(r.other)) && !slices.ContainsFunc(parts, isLiteralOf(r.own))
}

// receive makes a read give its value in the reader's form. A real node loses a message that it cannot
// read. That is harmless for a new kind of message on a lossy link. Any other would be lost at every
// attempt, and the group would stand still, so the model fails there.
func (m *model) receive(read *ir.Read, view layout.View, label string, r reader) stmts {
	own := carried(r.own.To, read.View.Var, view, false)
	other := carried(r.other.To, read.View.Var, view, false)
	if own == nil {
		return stmts{read}
	}
	// Only with the limits of both versions can a model's stand-in be told from what one of them really sends.
	if mine, theirs := expected(r.own.To, read.View.Var), expected(r.other.To, read.View.Var); carriesMessages(view) && mine != nil && theirs != nil {
		own, other = mine, theirs
	}
	into := read.Into
	read.Into = &ir.Bound{Name: into.Name + "_sent", Pos: into.Pos}
	sent := named(read.Into)
	body := stmts{read}
	if carriesMessages(view) {
		complaint := func(v value.Value) value.Value {
			misfit := r.misfit(v, own, other)
			if misfit == "" || view != layout.ReliableLink && r.isNewKind(v) {
				return value.String("")
			}
			return value.String(fmt.Sprintf("a node of the %s version cannot read this message, which holds %s", r.name, misfit))
		}
		unreadable := Native("Unreadable", func(v value.Value) value.Value { return value.Bool(r.misfit(v, own, other) != "") }, sent)
		text := Native("Complaint", complaint, sent)
		failure := &ir.Expr{Op: ir.OpAssert, Pos: read.Pos, Args: []*ir.Expr{op(ir.OpEq, text, str("")), text}}
		lose := await(truth(false)) // a later read skips the message
		if len(m.bounds.Urgent) > 0 {
			lose = &ir.Goto{Label: label} // urgent work cannot block after a read
		}
		body = append(body, when(unreadable, &ir.Assert{At: read.At, Cond: failure}, lose))
	}
	return append(body, &ir.Let{At: read.At, Name: into, Value: fit(r.own, sent, own)})
}

// keepRequestsReadable leaves out the states in which an old node has a request that its gateway would have refused.
func (m *model) keepRequestsReadable() {
	x := m.mixing
	r := reader{oldVersion, x.Backward, x.Forward}
	for _, port := range m.layout.Resources {
		own := carried(r.own.To, port.Var, layout.Port, false)
		other := carried(r.other.To, port.Var, layout.Port, false)
		if port.Kind != layout.KindPort || own == nil || other == nil {
			continue
		}
		before, now := commandsOf(x.Settings.Resources[port.Var.Name]), commandsOf(x.next.Resources[port.Var.Name])
		isNewCommand := func(request value.Value) bool {
			return before != nil && now.mayMake(request.Field("body")) && !before.mayMake(request.Field("body"))
		}
		refused := func(request value.Value) bool {
			return isNewCommand(request) || r.misfit(request, own, other) != "" || r.other.Fit(r.own.Fit(request, own), other).Digest() != request.Digest()
		}
		readable := func(end value.Value) value.Value {
			return value.Bool(!end.IsFunc() || end.Field("requests").IsNone() || !slices.ContainsFunc(end.Field("requests").Items(), refused))
		}
		var all []*ir.Expr
		for _, n := range m.nodes {
			for _, end := range m.endsOf(n, port) {
				all = append(all, op(ir.OpImplies, m.isOld(n.key()), Native("Readable", readable, end.get())))
			}
		}
		m.Model.Constraints = append(m.Model.Constraints, ir.Named{Name: "OldNodesGetOldRequests", Expr: op(ir.OpAnd, all...)})
	}
}
