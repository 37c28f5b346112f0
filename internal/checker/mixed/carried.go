package mixed

import (
	"maps"
	"slices"

	"instep/internal/front/ir"
)

// An assignment that leaves one step and enters another makes both steps differ at once, so no search can show what
// else has changed in it. This file requires that it has stayed the same, but for variables that carry its operands.

// assignment is one of a stored variable, with the forms of its value, of its path and of the conditions above it.
type assignment struct {
	*ir.Assign
	value      uint64
	conditions []uint64
}

// assignments lists one side's, by their variables and then by the new version's names of their steps.
func (m *merger) assignments(side int) map[string]map[string][]assignment {
	code := m.deployed[side]
	p := &prover{naming: m.naming, deployed: m.deployed, levels: m.levels, side: side, open: m.open, calls: m.calls}
	p.bound, p.store = map[*ir.Bound]*form{}, map[string]*form{}
	for range mostRounds {
		m.carry(p, code.steps)
	}
	all := map[string]map[string][]assignment{}
	var add func(step string, body []ir.Stmt, conditions []uint64)
	add = func(step string, body []ir.Stmt, conditions []uint64) {
		for _, s := range body {
			inner := conditions
			switch s := s.(type) {
			case *ir.If:
				holds := p.form(s.Cond)
				inner = append(slices.Clip(conditions), min(holds.digest, holds.not().digest))
			case *ir.Assign:
				if name := m.nameOf(s.Var); m.shown[name] && !slices.Contains(code.sent, s.Var) {
					made := assignment{s, edited(unknown(name), p.forms(s.Path), p.form(s.Value)).digest, conditions}
					all[name] = with(all[name], step, append(all[name][step], made))
				}
			}
			for _, block := range ir.Blocks(s) {
				add(step, *block, inner)
			}
		}
	}
	for _, step := range code.steps {
		add(m.labelOf(side, step.Label), step.Body, nil)
	}
	return all
}

// carry lets each local name stand for its value. So does each volatile variable that only p's side has,
// if it gets just one value that is no constant.
func (m *merger) carry(p *prover, steps []*ir.Step) {
	given := map[string][]*form{}
	for _, step := range steps {
		ir.WalkStmts(step.Body, func(s ir.Stmt) {
			switch s := s.(type) {
			case *ir.Let:
				p.bound[s.Name] = p.form(s.Value)
			case *ir.Assign:
				name := m.nameOf(s.Var)
				if f := edited(unknown(name), p.forms(s.Path), p.form(s.Value)); f.value.IsNone() {
					given[name] = append(given[name], f)
				}
			}
		})
	}
	for name, values := range given {
		if !m.isIn(1-p.side, name) && len(slices.Compact(digestsOf(values))) == 1 {
			p.store[name] = values[0]
		}
	}
}

// isIn reports whether one side has a variable.
func (m *merger) isIn(side int, name string) bool {
	return slices.ContainsFunc(m.deployed[side].Vars, func(v *ir.Var) bool { return m.nameOf(v) == name })
}

// changedInMoving gives, by its id, each assignment that a step gains while another loses one of that variable, and that is like none of those.
func (m *merger) changedInMoving() map[string]use {
	changed := map[string]use{}
	olds := m.assignments(0)
	for name, steps := range m.assignments(1) {
		var gone []assignment
		var texts uint64
		for step, before := range olds[name] {
			if len(before) > len(steps[step]) {
				gone = append(gone, before...)
			}
		}
		for _, old := range gone {
			texts += m.lineOf(0, old.Assign)
		}
		for step, all := range steps {
			for _, now := range all {
				if gone != nil && len(all) > len(olds[name][step]) && !slices.ContainsFunc(slices.Concat(gone, olds[name][step]), now.isLike) {
					changed[shortID(hashOf("moved", texts, now.value, hashOf("", now.conditions...)))] = use{}.at(now.Pos)
				}
			}
		}
	}
	return changed
}

// moving names the variables of which one step loses an assignment, and another gains one.
func (m *merger) moving() map[string]bool {
	hasMore := func(own, others map[string][]assignment) bool {
		return slices.ContainsFunc(slices.Collect(maps.Keys(own)), func(step string) bool { return len(own[step]) > len(others[step]) })
	}
	names, olds := map[string]bool{}, m.assignments(0)
	for name, steps := range m.assignments(1) {
		names[name] = hasMore(steps, olds[name]) && hasMore(olds[name], steps)
	}
	return names
}

// isLike reports whether a has an old assignment's value, and no other conditions. Some of those may have stayed in an earlier step.
func (a assignment) isLike(old assignment) bool {
	return a.value == old.value && !slices.ContainsFunc(a.conditions, func(c uint64) bool { return !slices.Contains(old.conditions, c) })
}
