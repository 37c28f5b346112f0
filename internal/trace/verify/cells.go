package verify

import (
	"cmp"
	"fmt"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/lower"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/layout"
	"instep/internal/model/project"
)

// This file is layer 2 for a resource that carries no messages, and whose mapping macros are the design's own.
//
// A read macro that ignores its variable is run by itself. Otherwise each part of the
// variable is a cell, to which the recorded reads and writes are given in the order of the
// clock. That order is the real one only for a cell that one node has to itself. So
// an access that does not fit is a failure there, and elsewhere it is ambiguous.

// execution is how far the macro of a view is run.
type execution uint8

const (
	unexecuted execution = iota
	stateless            // only reads, each by itself
	private              // on cells that one node uses
	shared               // on cells that several may
)

// viewOf gives the view and the index of a Read or a Write, or nil.
func viewOf(s ir.Stmt) (*ir.View, *ir.Expr) {
	switch s := s.(type) {
	case *ir.Read:
		return s.View, s.Index
	case *ir.Write:
		return s.View, s.Index
	}
	return nil, nil
}

// usage is what a design's steps do with one resource.
type usage struct {
	reads, writes bool // in compiled code
	opaque        bool // it changes in ways that no recording has, or that cannot be executed
	needsModel    bool // a macro of it asks what only the model knows
	isOfModel     bool // a process that is only in the model uses it, or a macro of it needs a constant that only the model has
	foreignIndex  bool // some access is not at self
	members       map[int]bool
	needsState    map[*ir.View]bool
}

func (m *model) usageOf(v *ir.Var) usage {
	u := usage{members: map[int]bool{}, needsState: map[*ir.View]bool{}}
	for _, p := range m.program.Design.Processes {
		role := m.layout.RoleOf(p)
		for _, step := range p.Steps {
			ir.WalkStmts(step.Body, func(s ir.Stmt) {
				view, index := viewOf(s)
				if edit, ok := s.(*ir.Assign); ok && edit.Var == v || view != nil && view.Var == v && role == nil {
					u.opaque = true
					u.isOfModel = u.isOfModel || role == nil
				}
				if view == nil || view.Var != v || role == nil {
					return
				}
				_, isRead := s.(*ir.Read)
				own, other := eval.MacroNeeds(s)
				_, macro := ir.Access(s)
				ir.ReachStmts(macro, func(e *ir.Expr) {
					u.needsModel = u.needsModel || isSupplied(e)
					u.isOfModel = u.isOfModel || e.Op == ir.OpCall && e.Def.Body == nil
				})
				u.reads = u.reads || isRead
				u.writes = u.writes || !isRead
				u.opaque = u.opaque || other || view.Standard || view.Macro == lower.Unmapped || view.Depth > 1
				u.needsState[view] = u.needsState[view] || isRead && (own || other)
				u.foreignIndex = u.foreignIndex || index == nil || index.Op != ir.OpBound || index.Bound != p.Self
				for i, n := range m.members {
					if n.role == role {
						u.members[i] = true
					}
				}
			})
		}
	}
	return u
}

// isWorkload reports whether a resource's macros stand for the model's clients, which bind no real one.
func isWorkload(r *layout.Resource, u usage) bool {
	return r.Kind == layout.KindPort ||
		r.Kind == layout.KindExternal && (r.Settings.Kind != string(layout.KindExternal) || !u.reads || !u.writes)
}

// followsAccesses reports whether the state behind a view that carries no messages is made by the recorded accesses.
// That of the others is the model's picture of its faults and its network, or a bound on its search.
func followsAccesses(r *layout.Resource, view layout.View) bool {
	return view == layout.Timer && r.Settings.Kind != project.Ticker || view == layout.Clock || view == layout.Nonce || view == layout.External
}

// isStandIn reports whether a macro that is not executed only plays the part of the world in the model.
// A run has the real world in its place, so there is nothing to judge.
func (m *model) isStandIn(r *layout.Resource, v *ir.View, u usage) bool {
	view := m.layout.ViewOf(v)
	if carries(view) || view.Access().Index == layout.InValue {
		return false
	}
	return isWorkload(r, u) || !followsAccesses(r, view) || u.isOfModel
}

// executionOf decides about a view of r that carries no messages.
func (m *model) executionOf(r *layout.Resource, v *ir.View, u usage) execution {
	view := m.layout.ViewOf(v)
	if isWorkload(r, u) || view.Access().Index == layout.InValue {
		return unexecuted
	}
	stateful := !u.opaque && followsAccesses(r, view)
	for _, needed := range u.needsState {
		if stateful && needed && (r.Var.PerSelf || !u.foreignIndex || len(u.members) == 1) {
			return private
		}
		if stateful && needed {
			return shared
		}
	}
	if u.needsState[v] {
		return unexecuted
	}
	return stateless
}

// use is a read or a write that a macro is to be run for.
type use struct {
	access
	execution
	key cellKey
}

// cellKey names a cell in any version of the design, and in the marks.
type cellKey struct {
	Variable string `json:"variable"`
	Owner    string `json:"owner,omitempty"` // of a variable of processes; it is in this node
	Node     int    `json:"node,omitempty"`
	Index    uint64 `json:"index,omitempty"` // its digest
}

// noteUse queues an access for checkCells.
func (n *node) noteUse(s *site, how execution, index, v value.Value) {
	if !n.isNoted() {
		return
	}
	_, isRead := s.stmt.(*ir.Read)
	a := access{read: isRead, node: n, at: n.now(), isVouched: n.isVouched(), site: s, index: value.Keep(index), message: value.Keep(v)}
	u := use{a, how, cellKey{Variable: s.view.Var.Name}}
	if s.view.Var.PerSelf {
		u.key.Owner = s.process.Name
		u.key.Node = n.index
	}
	if how != stateless {
		u.key.Index = index.Digest()
	}
	n.uses = append(n.uses, u)
}

// checkCells goes through the round's uses.
func (g *group) checkCells() {
	var all []use
	for _, n := range g.nodes {
		all = append(all, n.uses...)
		n.uses = n.uses[:0]
	}
	if g.macros == nil && len(all) > 0 {
		g.startMacros()
	}
	all = slices.DeleteFunc(all, func(u use) bool { return u.isVouched && g.isRestored })
	slices.SortStableFunc(all, func(a, b use) int { return a.at.compare(b.at) })
	for i := range all {
		u := &all[i]
		if g.cells[u.key] == nil {
			g.cells[u.key] = new(candidates)
		}
		if c := g.cells[u.key]; !c.gaveUp && !g.apply(c, u) {
			return
		}
	}
}

// apply reports false if the macro rules a use out.
func (g *group) apply(c *candidates, u *use) bool {
	giveUp := func(reason string) bool {
		c.gaveUp = true
		u.node.unheld(&u.access, reason)
		return true
	}
	if u.execution == stateless {
		c.states = []value.Value{value.None}
	} else if !g.begin(c, &u.access) {
		return giveUp("the state in which the resource starts is not known")
	}
	after, yields, err := g.advance(c.states, &u.access)
	c.states = after
	if u.execution == stateless {
		c.states = nil
	}
	switch {
	case err != nil:
		return giveUp(err.Error())
	case len(after) > maxCandidates:
		return giveUp(fmt.Sprintf("more than %d states of the resource fit the recording", maxCandidates))
	case len(after) > 0:
		return true
	case c.isMixed:
		return giveUp(mixedMacros)
	case u.execution == shared:
		return giveUp("it is ambiguous: the macro does not allow the accesses of several nodes in the clock's order, and their real order is not recorded")
	case u.execution == private && len(u.node.gaps) > 0:
		return giveUp("it is ambiguous: the macro does not allow this access, but earlier ones may be in a gap")
	}
	f := u.node.failureAt(LayerResource, u.at)
	f.Reason = fmt.Sprintf("the macro %s cannot %s this value: it promises more than the real resource gives %s",
		u.site.view.Macro, map[bool]string{true: "yield", false: "take"}[u.read], macroHint)
	f.Pos, f.Values, f.Recorded = u.site.stmt.Position(), true, u.message.Brief(brief)
	if u.read {
		f.Allowed = u.site.view.Param + " yields " + cmp.Or(alternatives(yields), "no such value")
	}
	u.node.failure = earlier(u.node.failure, f)
	return false
}
