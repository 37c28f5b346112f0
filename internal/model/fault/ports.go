package fault

import (
	"fmt"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/model/layout"
)

// mergeEnds makes one resource of the parts that the processes of a node have in a
// port or a boot, since the real node has one. Any of them reads the requests of
// all, and a reply goes to the part that has its connection.
func (m *model) mergeEnds() {
	m.rewriteNodeSteps(func(s ir.Stmt, _ *ir.Process, n *node) stmts {
		var before stmts
		switch s := s.(type) {
		case *ir.Read:
			if part := m.partFor(&before, s.View, n, nil); part != nil {
				s.Model = replaceIndex(s.Model, s.Index, part)
				s.Index = part
			}
		case *ir.Write:
			if part := m.partFor(&before, s.View, n, s); part != nil {
				s.Model = replaceIndex(s.Model, s.Index, part)
				s.Index = part
			}
		}
		return append(before, s)
	})
}

// partFor binds the key at which a read, or the write w, uses n's end. It gives nil if there is only one.
func (m *model) partFor(body *stmts, view *ir.View, n *node, w *ir.Write) *ir.Expr {
	r := m.layout.ResourceOf(view.Var)
	if r == nil || !view.Standard || view.Depth != 1 || len(n.ids) < 2 || r.Kind != layout.KindPort && r.Kind != layout.KindBoot {
		return nil
	}
	var ids []*ir.Expr
	for i, id := range m.firstOf(n.role).ids {
		if m.inDomain(r.Var, id) {
			ids = append(ids, n.ids[i])
		}
	}
	switch {
	case len(ids) < 2:
		return nil
	case m.layout.ViewOf(view) == layout.PortBatch:
		m.errs = append(m.errs, diag.Errorf(view.Pos, "a port that is read via PortBatch needs one key for each node, but %s has one for each of a node's processes", view.Var.Short))
		return nil
	case r.Kind == layout.KindBoot:
		return let(body, "part", ids[0])
	case w == nil:
		return choose(body, "part", op(ir.OpSet, ids...))
	}
	w.Value = let(body, "reply", w.Value)
	part := w.Index
	for _, id := range append(ids, w.Index) { // the last is tested first
		part = op(ir.OpIf, m.call("PortIsOpen", at(whole(r.Var), id), field(w.Value, "conn")), id, part)
	}
	return let(body, "part", part)
}

func replaceIndex(body stmts, index, with *ir.Expr) stmts {
	body, _ = substitute(body, func(e *ir.Expr) *ir.Expr {
		if e == index {
			return with
		}
		return nil
	})
	return body
}

// countReplies makes the model fail where a port's protocol would have to drop a reply.
func (m *model) countReplies() {
	for _, r := range m.layout.Resources {
		if r.Kind != layout.KindPort || !r.Settings.RepliesOnce() {
			continue
		}
		unanswered := addVar(m.Design, r.Var.Name+"_unanswered", constantOn(m.nodeKeys(), op(ir.OpSet)))
		m.unanswered = append(m.unanswered, unanswered)
		m.rewriteNodeSteps(func(s ir.Stmt, p *ir.Process, n *node) stmts {
			owed := slot{unanswered, n.key()}
			switch s := s.(type) {
			case *ir.Read:
				if s.View.Var == r.Var && s.View.Standard && m.layout.ViewOf(s.View).ReadsRequests() {
					return stmts{s, owed.set(op(ir.OpUnion, owed.get(), m.requestsIn(s)))}
				}
			case *ir.Write:
				if s.View.Var == r.Var && s.View.Standard && m.layout.ViewOf(s.View) != layout.Fence {
					return m.replyOnce(s, r, owed, p)
				}
			}
			return stmts{s}
		})
	}
}

// requestsIn is the set of the requests that a read has given, each as <<conn, seq>>.
func (m *model) requestsIn(s *ir.Read) *ir.Expr {
	read := named(s.Into)
	view := m.layout.ViewOf(s.View)
	if view == layout.Port {
		return op(ir.OpSet, requestOf(read))
	}
	read = view.RequestsOf(read)
	return over(ir.OpMap, op(ir.OpDomain, read), func(i *ir.Expr) *ir.Expr { return requestOf(at(read, i)) })
}

func requestOf(r *ir.Expr) *ir.Expr { return tuple(field(r, "conn"), field(r, "seq")) }

// replyOnce is the write w, after an assertion that its reply is owed or has nobody to go to.
func (m *model) replyOnce(w *ir.Write, r *layout.Resource, owed slot, p *ir.Process) stmts {
	port := portOf(w, p)
	var body stmts
	w.Value = let(&body, "reply", w.Value)
	request := let(&body, "request", requestOf(w.Value))
	allowed := op(ir.OpIf, op(ir.OpIn, request, owed.get()), truth(true), op(ir.OpNot, m.call("PortIsOpen", port.get(), field(w.Value, "conn"))))
	complaint := fmt.Sprintf("the protocol %s carries one reply for each request, and none is owed for ", r.Settings.Protocol)
	return append(body, require(w.Pos, allowed, complaint, request), owed.set(op(ir.OpMinus, owed.get(), op(ir.OpSet, request))), w)
}
