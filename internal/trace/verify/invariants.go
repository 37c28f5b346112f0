package verify

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/fault"
	"instep/internal/model/layout"
	"instep/internal/model/project"
)

// invariant is a formula that layer 3 evaluates.
type invariant struct {
	text  string
	index int // among its version's
	expr  *ir.Expr
	vars  []*ir.Var
	// unrecorded is how it reads what is only in the model.
	unrecorded unrecordedUse
	// mixed is expr while several versions run, when InMixedModel is TRUE.
	mixed *ir.Expr

	clauses     []clause
	isOfClauses bool // they say all that it does
	*stepping
}

func (inv *invariant) asksIfMixed() bool { return inv.mixed != inv.expr }

// whileMixed gives what a definition is in a mixed model, or nil if it is the same.
func whileMixed(d *ir.Def) *ir.Def {
	if d.Name != "InMixedModel" || len(d.Params) > 0 {
		return nil
	}
	return &ir.Def{Name: d.Name, Pos: d.Pos, Body: &ir.Expr{Op: ir.OpBool, Pos: d.Pos, Int: 1}}
}

// invariantIndex gives -1 if a text is no formula about the version.
func (m *model) invariantIndex(text string) int {
	return slices.IndexFunc(m.invariants, func(inv invariant) bool { return inv.text == text })
}

// failureAfter lays a violation on a node's last event. cause is nil if the invariant is false.
func (inv *invariant) failureAfter(n *node, cause *eval.Error) *Failure {
	f := n.failureAt(LayerInvariant, n.now())
	f.Reason = fmt.Sprintf("the invariant %s is false at the cut after this event", inv.text)
	f.Invariant = inv.text
	f.Pos = inv.expr.Pos
	f.Values = true
	if cause != nil {
		f.Reason = fmt.Sprintf("the invariant %s has no value at the cut after this event: %s", inv.text, cause.Msg)
		f.Pos = cause.Pos
	} else if inv.expr.Op == ir.OpCall {
		f.Pos = inv.expr.Def.Pos
	}
	return f
}

// judge is the invariants, compiled, with room for a state. One goroutine uses it at a time, for any group.
type judge struct {
	formulas []*eval.Formula
	mixed    []*eval.Formula           // for a cut of several versions
	resuming []*eval.Formula           // nil for one that entries.go cannot shorten
	initial  map[*ir.Var]*eval.Formula // of the Summed variables
	state    eval.State
	arena    *value.Arena
}

// spares holds compiled code that no goroutine is using. Unlike a sync.Pool, it never drops any.
type spares[T any] struct {
	mu  sync.Mutex
	all []*T
}

// take gives nil if there is none.
func (p *spares[T]) take() (x *T) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.all) - 1; last >= 0 {
		x = p.all[last]
		p.all = p.all[:last]
	}
	return x
}

func (p *spares[T]) put(x *T) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.all = append(p.all, x)
}

// judges holds those that are not in use.
type judges struct{ spare spares[judge] }

// judgeArena has room for the variables of a group of the usual size.
const judgeArena = 4096

func (p *judges) take(m *model) (j *judge) {
	if j = p.spare.take(); j != nil {
		return j
	}
	j = &judge{state: make(eval.State, len(m.program.Design.Vars)), arena: value.NewArena(judgeArena)}
	machine := m.program.Machine()
	machine.Shares = true
	machine.TrustsDigests = true
	j.initial = map[*ir.Var]*eval.Formula{}
	for _, v := range m.invariantVars {
		if v.Summed {
			j.initial[v] = machine.Formula(eval.Term{Expr: v.Init})
		}
	}
	for _, inv := range m.invariants {
		formula := machine.Formula(eval.Term{Expr: inv.expr})
		j.formulas = append(j.formulas, formula)
		if inv.asksIfMixed() {
			formula = machine.Formula(eval.Term{Expr: inv.mixed})
		}
		j.mixed = append(j.mixed, formula)
		formula = nil
		if e := m.resuming(inv.expr); e != inv.expr && !inv.asksIfMixed() {
			formula = machine.Formula(eval.Term{Expr: e})
		}
		j.resuming = append(j.resuming, formula)
	}
	return j
}

// load puts v's value in the states of a group's nodes into j's state.
func (j *judge) load(nodes []*node, v *ir.Var) error {
	if !v.Summed {
		j.state[v.Index] = assemble(j.arena, nodes, v)
		return nil
	}
	initial, err := j.initial[v].Value(nil, nil)
	if err == nil {
		j.state[v.Index], err = sumOfShares(j.arena, nodes, v, value.Keep(initial.Plain()))
	}
	return err
}

func (p *judges) put(j *judge) {
	j.arena.Release(0)
	p.spare.put(j)
}

// lower makes an expression about the design as it is replayed.
func (m *model) lower(origin, text string) (*ir.Expr, error) {
	e, err := m.design.loaded.Expr(origin, text)
	if err != nil {
		return nil, err
	}
	ir.Reach(func(part *ir.Expr) {
		if err == nil && isSupplied(part) {
			err = diag.Errorf(part.Pos, "the %s %s uses %s, which only the model knows", origin, text, part.Def.Name)
		}
	}, e)
	return e, err
}

// isSupplied reports whether e names an operator that is a mere placeholder outside a model.
func isSupplied(e *ir.Expr) bool { return e.Def != nil && fault.IsSupplied(e.Def) }

// bindInvariants gives each version those of its own settings, and those that only this check asks for.
// d is the design whose settings the options were taken from.
func (r *run) bindInvariants(d *Design) error {
	r.extras = slices.Clone(r.Invariants)
	var unwanted []string
	for _, text := range d.Settings.Invariants {
		if i := slices.Index(r.extras, text); i >= 0 {
			r.extras = slices.Delete(r.extras, i, i+1)
		} else {
			unwanted = append(unwanted, text)
		}
	}
	for _, m := range r.model.lineage.models {
		own := slices.Clone(m.design.Settings.Invariants)
		m.wanted = union(slices.DeleteFunc(own, func(text string) bool { return slices.Contains(unwanted, text) }), r.extras)
		if m == r.model && (m.design == d || r.recording.Installed != nil && r.recording.Installed() == m.schema.Hash) {
			m.wanted = union(nil, r.Invariants)
		}
		for _, text := range m.wanted {
			// An earlier version may lack a formula's names. Its cuts are then a gap.
			if err := m.addInvariants([]string{text}); err != nil && m == r.model {
				return err
			}
		}
		m.memoGraph = sync.OnceValue(m.newMemoGraph)
	}
	return nil
}

func (v *lineage) hasInvariants() bool {
	return slices.ContainsFunc(v.models, func(m *model) bool { return len(m.wanted) > 0 })
}

func (m *model) addInvariants(texts []string) error {
	for _, text := range texts {
		e, err := m.lower("invariant", text)
		if err != nil {
			return err
		}
		if m.design.takesProperties {
			e = cmp.Or(Invariant(m.program.Program, e), e)
		}
		if m.program.Level(eval.Term{Expr: e}) > eval.StateLevel {
			return diag.Errorf(e.Pos, "%s is not a formula about one state", text)
		}
		if ir.ReachesOp(e, ir.OpTLCGet, ir.OpTLCSet) {
			return diag.Errorf(e.Pos, "the invariant %s uses TLCGet or TLCSet, which mean nothing in a recording", text)
		}
		if ir.ReachesOp(e, ir.OpInit, ir.OpNext, ir.OpStep) {
			return diag.Errorf(e.Pos, "the invariant %s uses the algorithm's Init or steps, which need the whole state of the model", text)
		}
		if ir.ReachesOp(e, ir.OpFlushed) {
			return diag.Errorf(e.Pos, "the invariant %s uses Flushed, which a cut does not hold", text).
				Notef(diag.Pos{}, "let a step read it into a variable, and use that")
		}
		if constant := unvalued(e); constant != nil {
			return diag.Errorf(constant.Pos, "the invariant %s uses the constant %s, which has no production value", text, constant.Name).
				Notef(diag.Pos{}, "give it one under [constants] in %s, or move the invariant to a .cfg file", project.FileName)
		}
		inv := invariant{text: text, expr: e, unrecorded: m.unrecordedUseOf(e), mixed: ir.Redefined(e, whileMixed), stepping: new(stepping)}
		for _, v := range ir.Mentions(e) {
			// Cutting steps copies the design, and keeps each variable's index.
			v = m.program.Design.Vars[v.Index]
			if !m.recorded(v) || v.FromShare {
				return unrecordedError(text, v)
			}
			inv.vars = append(inv.vars, v)
			if !slices.Contains(m.invariantVars, v) {
				m.invariantVars = append(m.invariantVars, v)
				m.addUnused(v)
				if err := m.addParts(v); err != nil {
					return err
				}
			}
		}
		inv.clauses, inv.isOfClauses = m.newSplitter().takeApart(e, maxExpanded)
		inv.index = len(m.invariants)
		m.invariants = append(m.invariants, inv)
	}
	return nil
}

// unvalued gives a constant without a value that e uses, or nil.
func unvalued(e *ir.Expr) (constant *ir.Def) {
	ir.Reach(func(e *ir.Expr) {
		if constant == nil && e.Op == ir.OpCall && e.Def.Body == nil {
			constant = e.Def
		}
	}, e)
	return constant
}

// recorded reports whether the nodes' states together give v's value.
func (m *model) recorded(v *ir.Var) bool {
	return v == m.program.Design.PC || slices.ContainsFunc(m.layout.Roles, func(r *layout.Role) bool {
		return slices.Contains(m.layout.Vars(r), v) && (v.Summed || !slices.Contains(r.Globals, layout.Global{Var: v, Sharing: layout.Private}))
	})
}

// slotsOf lists the places of v among the node's Slots.
func (n *node) slotsOf(v *ir.Var) []int {
	if n.slotsByVar == nil {
		n.slotsByVar = make([][]int, len(n.model.program.Design.Vars))
		for at, s := range n.state.Slots {
			if held := cmp.Or(s.Var, n.model.program.Design.PC); held != nil {
				n.slotsByVar[held.Index] = append(n.slotsByVar[held.Index], at)
			}
		}
	}
	return n.slotsByVar[v.Index]
}

// assemble is v's value in the states of a group's nodes, which are of its version.
func assemble(a *value.Arena, nodes []*node, v *ir.Var) value.Value {
	whole, ok := nodes[0].model.unused[v]
	if !ok {
		whole = value.None
	}
	ids, parts := make([]value.Value, 0, 8), make([]value.Value, 0, 8) // of a variable of processes
	for _, n := range nodes {
		for _, at := range n.slotsOf(v) {
			s := n.state.Slots[at]
			if s.Process != nil && s.Process.Beside != nil {
				continue // the design's text has no such process
			}
			if s.Process != nil && v.PerSelf {
				ids = append(ids, n.ids[slices.Index(n.role.Processes, s.Process)])
				parts = append(parts, s.Value)
			} else if whole.IsNone() {
				whole = s.Value
			} else if v.Parts != nil {
				whole = withPartsOf(a, whole, s.Value, n.model.parts[v], n.ids)
			} else if whole.IsFunc() && n.role.HoldsPart(v) {
				for _, id := range n.ids {
					if own, ok := s.Value.Get(id); ok {
						whole = a.Put(whole, id, own)
					}
				}
			}
		}
	}
	switch {
	case len(ids) == 0:
		return whole
	case whole.IsNone():
		return a.Func(ids, parts)
	}
	return a.Merge(a.Func(ids, parts), whole)
}
