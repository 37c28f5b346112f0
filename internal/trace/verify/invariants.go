package verify

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/layout"
)

// invariant is a formula that layer 3 evaluates.
type invariant struct {
	text string
	expr *ir.Expr
	vars []*ir.Var
}

// judge is the invariants, compiled, with room for a state. One goroutine uses it at a time, for any group.
type judge struct {
	formulas []*eval.Formula
	state    eval.State
	arena    *value.Arena
}

// judges holds those that are not in use.
type judges struct {
	mu    sync.Mutex
	spare []*judge
}

// judgeArena has room for the variables of a group of the usual size.
const judgeArena = 4096

func (p *judges) take(m *model) (j *judge) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.spare) - 1; last >= 0 {
		j = p.spare[last]
		p.spare = p.spare[:last]
		return j
	}
	j = &judge{state: make(eval.State, len(m.program.Design.Vars)), arena: value.NewArena(judgeArena)}
	machine := m.program.Machine()
	machine.Shares = true
	for _, inv := range m.invariants {
		j.formulas = append(j.formulas, machine.Formula(eval.Term{Expr: inv.expr}))
	}
	return j
}

func (p *judges) put(j *judge) {
	j.arena.Release(0)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.spare = append(p.spare, j)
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
		}
		if m.program.Level(eval.Term{Expr: e}) > eval.StateLevel {
			return diag.Errorf(e.Pos, "%s is not a formula about one state", text)
		}
		if ir.ReachesOp(e, ir.OpTLCGet, ir.OpTLCSet) {
			return diag.Errorf(e.Pos, "the invariant %s uses TLCGet or TLCSet, which mean nothing in a recording", text)
		}
		inv := invariant{text: text, expr: e}
		for _, v := range ir.Mentions(e) {
			// Cutting steps copies the design, and keeps each variable's index.
			v = m.program.Design.Vars[v.Index]
			if !m.recorded(v) {
				return diag.Errorf(v.Pos, "the invariant %s needs %s, which no recording holds", text, v.Name).
					Notef(diag.Pos{}, "an invariant of a run can use the nodes' own state, but no ghost or resource")
			}
			inv.vars = append(inv.vars, v)
			if !slices.Contains(m.invariantVars, v) {
				m.invariantVars = append(m.invariantVars, v)
				if err := m.addParts(v); err != nil {
					return err
				}
			}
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

// slotsOf lists the places of v among the Slots of a node that runs the group's version.
func (g *group) slotsOf(n *node, v *ir.Var) []int {
	if n.slotsByVar == nil {
		n.slotsByVar = make([][]int, len(g.model.program.Design.Vars))
		for at, s := range n.state.Slots {
			if held := cmp.Or(s.Var, g.model.program.Design.PC); held != nil {
				n.slotsByVar[held.Index] = append(n.slotsByVar[held.Index], at)
			}
		}
	}
	return n.slotsByVar[v.Index]
}

// assemble is v's value in the group's present state.
func (g *group) assemble(a *value.Arena, v *ir.Var) value.Value {
	whole := value.None
	for _, n := range g.nodes {
		for _, at := range g.slotsOf(n, v) {
			s := n.state.Slots[at]
			if s.Process != nil && s.Process.Beside != nil {
				continue // the design's text has no such process
			}
			if s.Process != nil && v.PerSelf {
				if whole.IsNone() {
					whole = value.EmptySeq
				}
				whole = a.Put(whole, n.ids[slices.Index(n.role.Processes, s.Process)], s.Value)
			} else if whole.IsNone() {
				whole = s.Value
			} else if v.Parts != nil {
				whole = withPartsOf(a, whole, s.Value, g.model.parts[v], n.ids)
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
		isBehind := !n.started || n.host.at.Position < n.from || n.item.clock < n.unrecordedUntil
		if n.failure != nil || n.model != g.model || isBehind {
			return nil
		}
		if n.moved && (last == nil || n.item.clock > last.item.clock) {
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
	g.cuts++
	j := g.model.judges.take(g.model)
	defer g.model.judges.put(j)
	state := j.state
	for _, v := range g.model.invariantVars {
		state[v.Index] = g.assemble(j.arena, v)
	}
	for i, inv := range g.model.invariants {
		if g.cuts < g.retryAt[inv.text] {
			continue
		}
		holds, err := j.formulas[i].Holds(state, nil)
		if holds || g.passOverLimit(last, inv, err) {
			continue
		}
		if g.excused = g.hasLostAMajority(); g.excused {
			last.gap(fmt.Sprintf("the invariant %s is false, after half of the group or more had lost events", inv.text))
			return
		}
		f := last.failureAt(LayerInvariant, last.now())
		f.Reason = fmt.Sprintf("the invariant %s is false at the cut after this event", inv.text)
		f.Pos = inv.expr.Pos
		f.Values = true
		if failure, ok := err.(*eval.Error); ok {
			f.Reason = fmt.Sprintf("the invariant %s has no value at the cut after this event: %s", inv.text, failure.Msg)
			f.Pos = failure.Pos
		} else if inv.expr.Op == ir.OpCall {
			f.Pos = inv.expr.Def.Pos
		}
		for _, v := range inv.vars {
			f.Recorded += fmt.Sprintf("%s = %s; ", v.Name, state[v.Index].Brief(brief))
		}
		for _, n := range g.nodes {
			f.Recorded += fmt.Sprintf("node %d is after event %d; ", n.id, n.events)
		}
		f.Recorded = f.Recorded[:len(f.Recorded)-2]
		last.failure = f
		return
	}
}
