package verify

import (
	"fmt"
	"math"
	"slices"

	"instep/internal/diag"
	"instep/internal/eval"
	"instep/internal/ir"
	"instep/internal/layout"
	"instep/internal/value"
)

// invariant is a formula that layer 3 evaluates.
type invariant struct {
	text string
	expr *ir.Expr
	vars []*ir.Var
}

// lower makes an expression about the design as it is replayed.
func (m *model) lower(origin, text string) (*ir.Expr, error) {
	return m.design.loaded.Expr(origin, text)
}

func (m *model) addInvariants(texts []string) error {
	for _, text := range texts {
		e, err := m.lower("invariant", text)
		if err != nil {
			return err
		} else if m.program.Level(eval.Term{Expr: e}) > eval.StateLevel {
			return diag.Errorf(e.Pos, "%s is not a formula about one state", text)
		}
		inv := invariant{text: text, expr: e}
		for _, v := range ir.Mentions(e) {
			// Cutting steps copies the design, and keeps each variable's index.
			if v = m.program.Design.Vars[v.Index]; !m.recorded(v) {
				return diag.Errorf(v.Pos, "the invariant %s needs %s, which no recording holds", text, v.Name).
					Notef(diag.Pos{}, "an invariant of a run can use the nodes' own state, but no ghost or resource")
			}
			inv.vars = append(inv.vars, v)
		}
		m.invariants = append(m.invariants, inv)
	}
	return nil
}

// recorded reports whether the nodes' states together give v's value.
func (m *model) recorded(v *ir.Var) bool {
	return v == m.program.Design.PC || slices.ContainsFunc(m.layout.Roles, func(r *layout.Role) bool {
		return slices.Contains(m.layout.Vars(r), v) && !slices.Contains(r.Globals, layout.Global{Var: v, Sharing: layout.Private})
	})
}

// assemble is v's value in the group's present state.
func (g *group) assemble(a *value.Arena, v *ir.Var) value.Value {
	whole := value.None
	for _, n := range g.nodes {
		for _, s := range n.state.Slots {
			if s.Var != v && (s.Var != nil || v != g.model.program.Design.PC) {
				continue
			} else if s.Process != nil && s.Process.Beside != nil {
				continue // the design's text has no such process
			} else if s.Process != nil && v.PerSelf {
				if whole.IsNone() {
					whole = value.EmptySeq
				}
				whole = a.Put(whole, n.ids[slices.Index(n.role.Processes, s.Process)], s.Value)
			} else if whole.IsNone() {
				whole = s.Value
			} else if whole.IsFunc() && n.role.HoldsPart(v) {
				for _, id := range n.ids {
					if own, ok := s.Value.Get(id); ok {
						whole = a.Put(whole, id, own)
					}
				}
			}
		}
	}
	return whole
}

// lastMover is the node whose event ends the round, if the nodes' states are those of a consistent cut and are new.
func (g *group) lastMover() (last *node) {
	if g.judgedUpTo() != math.MaxUint64 {
		return nil
	}
	for _, n := range g.nodes {
		// A node is behind the cut while it waits for its checkpoint, or stands before a gap in which it has sent.
		if n.failure != nil || n.state == nil || n.model != g.model || !n.started || n.log.reader == nil || n.log.checked < n.from || n.item.clock < n.unrecordedUntil {
			return nil
		} else if n.moved && (last == nil || n.item.clock > last.item.clock) {
			last = n
		}
	}
	return last
}

// hasLostAMajority reports whether half of the nodes or more have lost events. No design can promise much after that.
func (g *group) hasLostAMajority() bool {
	losers := 0
	for _, n := range g.nodes {
		if slices.ContainsFunc(n.gaps, func(gap *Gap) bool { return gap.Lost }) {
			losers++
		}
	}
	return 2*losers >= len(g.nodes)
}

// checkInvariants evaluates the invariants at the cut that ends a round.
func (g *group) checkInvariants() {
	if len(g.model.invariants) == 0 || g.excused {
		return
	}
	last := g.lastMover()
	if last == nil {
		return
	}
	if g.formulas == nil {
		machine := g.model.program.Machine()
		for _, inv := range g.model.invariants {
			g.formulas = append(g.formulas, machine.Formula(eval.Term{Expr: inv.expr}))
		}
	}
	g.cuts++
	state, arena := make(eval.State, len(g.model.program.Design.Vars)), new(value.Arena)
	for i, inv := range g.model.invariants {
		for _, v := range inv.vars {
			state[v.Index] = g.assemble(arena, v)
		}
		holds, err := g.formulas[i].Holds(state, nil)
		if holds {
			continue
		} else if g.excused = g.hasLostAMajority(); g.excused {
			last.gap(false, fmt.Sprintf("the invariant %s is false, after half of the group or more had lost events", inv.text))
			return
		}
		f := last.failureAt(LayerInvariant, last.now())
		f.Reason, f.Pos, f.Values = fmt.Sprintf("the invariant %s is false at the cut after this event", inv.text), inv.expr.Pos, true
		if failure, ok := err.(*eval.Error); ok {
			f.Reason, f.Pos = fmt.Sprintf("the invariant %s has no value at the cut after this event: %s", inv.text, failure.Msg), failure.Pos
		} else if inv.expr.Op == ir.OpCall {
			f.Pos = inv.expr.Def.Pos
		}
		for _, v := range inv.vars {
			f.Recorded += fmt.Sprintf("%s = %s; ", v.Name, state[v.Index].Brief(brief))
		}
		for _, n := range g.nodes {
			f.Recorded += fmt.Sprintf("node %d is after event %d; ", n.id, n.events)
		}
		f.Recorded, last.failure = f.Recorded[:len(f.Recorded)-2], f
		return
	}
}
