package promise

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/layout"
)

// access is a send or a receive in one instance of a process.
type access struct {
	stmt    ir.Stmt
	view    *ir.View
	process *ir.Process
	id      value.Value
	node    node
	key     value.Value // value.None if it depends on the state
}

// node is the n-th of a role's.
type node struct {
	role *layout.Role
	n    int
}

// mayReach reports whether a can be of the mailbox at key. A send whose destination is not known is taken to go to others.
func (a access) mayReach(key value.Value) bool {
	if !a.key.IsNone() {
		return value.Equal(a.key, key)
	}
	if key.Kind() == value.KindSeq && key.Len() == 2 {
		key = key.Items()[0]
	}
	_, isRead := a.stmt.(*ir.Read)
	return value.Equal(key, a.id) == isRead
}

func (l *link) findAccesses(placed *layout.Layout) {
	for _, role := range placed.Roles {
		for _, p := range role.Processes {
			ids, err := l.machine.Const(p.IDs)
			if err != nil {
				continue
			}
			for n, id := range value.Keep(ids).Items() {
				for _, step := range p.Steps {
					l.findIn(step.Body, access{process: p, id: id, node: node{role, n}}, placed)
				}
			}
		}
	}
}

// findIn adds the accesses of body that the instance of by can reach.
func (l *link) findIn(body []ir.Stmt, by access, placed *layout.Layout) {
	for _, s := range body {
		blocks := ir.Blocks(s)
		if branch, ok := s.(*ir.If); ok {
			if holds := l.machine.ConstOf(branch.Cond, by.process.Self, by.id); !holds.IsNone() && holds.Bool() {
				blocks = blocks[:1]
			} else if !holds.IsNone() {
				blocks = blocks[1:]
			}
		}
		for _, block := range blocks {
			l.findIn(*block, by, placed)
		}
		view, _ := ir.Access(s)
		if view == nil || view.Var != l.Var {
			continue
		}
		how := placed.ViewOf(view).Access()
		by.stmt = s
		by.view = view
		by.key = value.None
		if index := ir.Operands(s)[0]; index != nil {
			by.key = l.machine.ConstOf(index, by.process.Self, by.id)
		}
		isKnown := func(other access) bool {
			return other.view == view && other.node == by.node && value.Equal(other.key, by.key)
		}
		if _, isRead := s.(*ir.Read); isRead && (how.Read == layout.Input || !l.Kind.IsLink()) && !slices.ContainsFunc(l.reads, isKnown) {
			l.reads = append(l.reads, by)
		} else if !isRead && how.Write > layout.Local && !slices.ContainsFunc(l.writes, isKnown) {
			l.writes = append(l.writes, by)
		}
	}
}
