package layout

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
)

// This file tells a global that has a part for each id from a table with keys of its own.

// valueOf is the value of e in one instance of p, or value.None if the constants do not decide it.
func (b *builder) valueOf(e *ir.Expr, p *ir.Process, id value.Value) value.Value {
	if e == nil {
		return value.None
	}
	if b.machine == nil {
		b.machine = eval.New(b.design).Machine()
	}
	return b.machine.ConstOf(e, p.Self, id)
}

// nodesOf gives the ids of each of a role's nodes, or nil if they are not known.
func (b *builder) nodesOf(r *Role) [][]value.Value {
	var ids [][]value.Value
	for _, p := range r.Processes {
		set := b.valueOf(p.IDs, p, value.True)
		if set.IsNone() || set.Kind() != value.KindSet {
			return nil
		}
		ids = append(ids, set.Items())
	}
	nodes, err := Nodes(r, ids)
	if err != nil {
		return nil // whoever makes the nodes reports it
	}
	return nodes
}

// mayMissItsNode reports whether a use's key may be none of its node's ids.
func (b *builder) mayMissItsNode(u use) bool {
	return slices.ContainsFunc(b.nodesOf(u.role), func(ids []value.Value) bool {
		key := b.valueOf(u.index, u.process, ids[slices.Index(u.role.Processes, u.process)])
		return key.IsNone() || !slices.ContainsFunc(ids, func(id value.Value) bool { return id.Digest() == key.Digest() })
	})
}

// mayBeKeyedByIDs reports false if v is known to start without a part for any id of these roles.
func (b *builder) mayBeKeyedByIDs(v *ir.Var, roles []*Role) bool {
	initial := b.valueOf(v.Init, roles[0].Processes[0], value.True)
	if v.InitIn || initial.IsNone() || !initial.IsFunc() || initial.Len() == 0 {
		return true
	}
	keys := map[uint64]bool{}
	for i := range initial.Len() {
		keys[initial.Key(i).Digest()] = true
	}
	return slices.ContainsFunc(roles, func(r *Role) bool {
		return slices.ContainsFunc(slices.Concat(b.nodesOf(r)...), func(id value.Value) bool { return keys[id.Digest()] })
	})
}
