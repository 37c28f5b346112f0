package fault

import (
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/layout"
)

// A real node stops if an index names what it cannot reach: a mailbox that no node
// has, or another node's mailbox, port, clock or timer. The model asserts the same.

// guardIndexes puts those assertions before each read and write of a resource.
func (m *model) guardIndexes() {
	m.rewriteNodeSteps(func(s ir.Stmt, p *ir.Process, n *node) stmts {
		var guard stmts
		switch s := s.(type) {
		case *ir.Read:
			guard = m.guardOwn(s.Pos, s.View, s.Index, p, n)
		case *ir.Write:
			guard = m.guardWrite(s, p, n)
		}
		return append(guard, s)
	})
}

// guardOwn asserts that an index names something of n's own.
func (m *model) guardOwn(pos diag.Pos, view *ir.View, index *ir.Expr, p *ir.Process, n *node) stmts {
	meaning := m.layout.ViewOf(view).Access().Index
	if view.Depth != 1 || index.Bound == p.Self || meaning != layout.OwnID && meaning != layout.Mailbox {
		return nil
	}
	if meaning == layout.Mailbox && m.hasBoxes(view.Var) {
		index = at(index, num(1))
	}
	return stmts{require(pos, op(ir.OpIn, index, op(ir.OpSet, n.ids...)), "a node can use only its own part of "+view.Var.Short+", not that of ", index)}
}

func (m *model) guardWrite(w *ir.Write, p *ir.Process, n *node) stmts {
	complaint := w.View.Var.Short + " has no node at "
	switch meaning := m.layout.ViewOf(w.View).Access().Index; {
	case meaning == layout.Mailbox && w.View.Depth == 1:
		return stmts{require(w.Pos, op(ir.OpIn, w.Index, m.mailboxes(w.View.Var)), complaint, w.Index)}
	case meaning == layout.InValue && w.View.Standard:
		var body stmts
		w.Value = let(&body, "cast", w.Value)
		to := field(w.Value, "to")
		known := m.mailboxes(w.View.Var)
		return append(body, require(w.Pos, op(ir.OpSubsetEq, to, known), complaint, op(ir.OpMinus, to, known)))
	}
	return m.guardOwn(w.Pos, w.View, w.Index, p, n)
}

// keysOf lists the keys with which a global starts. It reports false if they are not constant.
func (m *model) keysOf(v *ir.Var) ([]value.Value, bool) {
	keys, err := m.machine.Const(op(ir.OpDomain, v.Init))
	if err != nil {
		return nil, false
	}
	return value.Keep(keys).Items(), true
}

// nodeIDs lists the ids of all the processes that are compiled.
func (m *model) nodeIDs() []value.Value {
	var ids []value.Value
	for _, role := range m.layout.Roles {
		for _, p := range role.Processes {
			ids = append(ids, m.idsOf[p]...)
		}
	}
	return ids
}

func contains(values []value.Value, v value.Value) bool {
	return slices.ContainsFunc(values, func(w value.Value) bool { return value.Equal(v, w) })
}

// hasBoxes reports whether a link's keys are pairs <<id, k>>.
func (m *model) hasBoxes(link *ir.Var) bool {
	keys, _ := m.keysOf(link)
	return len(keys) > 0 && keys[0].Kind() == value.KindSeq && len(keys[0].Items()) == 2 && !contains(m.ids, keys[0])
}

// mailboxesOf lists a link's keys that belong to one of the ids.
func (m *model) mailboxesOf(link *ir.Var, ids []value.Value) []value.Value {
	keys, ok := m.keysOf(link)
	if !ok {
		return ids
	}
	paired := m.hasBoxes(link)
	return slices.DeleteFunc(slices.Clone(keys), func(key value.Value) bool {
		if paired {
			key = key.Items()[0]
		}
		return !contains(ids, key)
	})
}

// mailboxes is the set of a link's keys that belong to a node.
func (m *model) mailboxes(link *ir.Var) *ir.Expr {
	return op(ir.OpSet, each(m.mailboxesOf(link, m.nodeIDs()), eval.Literal)...)
}
