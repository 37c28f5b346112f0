package plain

import (
	"maps"
	"slices"

	"instep/internal/front/ir"
)

// This file tells the sends of which a finite model has only so many. The model keeps each of their copies.
// Any other send may be repeated for ever, so its copies are folded into "one or more". Both cover every real run.
//
// It begins with all jumps from label to label, and strikes out those that no run takes for ever: a jump that is on no
// cycle of the rest, and one that is sure to move a counter. A *counter* is a variable that the remaining jumps only
// increase, or only decrease. So a mailbox becomes one once its senders are struck out, and its readers follow.
// It also strikes out a jump that is on no cycle of values when its process runs alone; see alone.go.

// jump is all the ways through a step that end at one label.
type jump struct {
	step *ir.Step
	to   string
}

// anywhere is the label of a jump whose target is not known.
const anywhere = ""

func (d *design) jumpOf(step *ir.Step, label string) jump {
	if assigns(step, d.Design.PC) {
		label = anywhere
	}
	return jump{step, label}
}

// direction is the set of ways in which assignments may change a variable.
type direction uint8

const (
	up direction = 1 << iota
	down
)

// movement is what a jump does to variables.
type movement struct {
	may  map[*ir.Var]direction
	sure map[*ir.Var]bool // they have moved, however the jump was reached
}

// either is the movement of m or o. A nil one is that of no way at all.
func (m *movement) either(o *movement) *movement {
	if m == nil {
		return o
	} else if o == nil {
		return m
	}
	both := &movement{maps.Clone(m.may), maps.Clone(m.sure)}
	for v, way := range o.may {
		both.may[v] |= way
	}
	maps.DeleteFunc(both.sure, func(v *ir.Var, _ bool) bool { return !o.sure[v] })
	return both
}

// repeats is the jumps that a run may take for ever.
type repeats map[jump]*movement

// findRepeats needs the steps as the design has them.
func (d *design) findRepeats() repeats {
	r := repeats{}
	d.settling = map[*ir.Process][]*ir.Var{}
	for _, p := range d.Design.Processes {
		for _, step := range p.Steps {
			t := tracer{d, r, step, map[*ir.Bound]*ir.Expr{}}
			t.exit(anywhere, t.trace(step.Body, &movement{map[*ir.Var]direction{}, map[*ir.Var]bool{}}))
		}
	}
	graphs := d.runSendersAlone()
	for count := -1; count != len(r); {
		count = len(r)
		for p, instances := range graphs {
			d.strikeAlone(r, p, instances)
		}
		counters := d.countersOf(r)
		maps.DeleteFunc(r, func(j jump, m *movement) bool {
			return slices.ContainsFunc(counters, func(v *ir.Var) bool { return m.sure[v] }) || !r.isOnCycle(j)
		})
	}
	return r
}

// runSendersAlone gives the graphs of the instances of each process that uses a set whose copies may be folded.
func (d *design) runSendersAlone() map[*ir.Process][]*solo {
	graphs := map[*ir.Process][]*solo{}
	for _, in := range d.instances {
		folds := func(b *mailbox) bool {
			return b.kind == set && !b.grows() && slices.ContainsFunc(b.additions, func(a claim) bool { return a.process == in.process })
		}
		if slices.ContainsFunc(d.boxes, folds) && !slices.Contains(graphs[in.process], nil) {
			graphs[in.process] = append(graphs[in.process], d.runAlone(in))
		}
	}
	maps.DeleteFunc(graphs, func(_ *ir.Process, instances []*solo) bool { return slices.Contains(instances, nil) })
	return graphs
}

// strikeAlone strikes out the jumps of p that are on no cycle of any instance, and notes the variables that no cycle changes.
func (d *design) strikeAlone(r repeats, p *ir.Process, instances []*solo) {
	endless := map[jump]bool{}
	settling := slices.Clone(d.Design.Vars)
	for _, g := range instances {
		for _, s := range g.onCycles(r) {
			endless[s.jump] = true
			settling = slices.DeleteFunc(settling, func(v *ir.Var) bool { return !g.keeps(s, v) })
		}
	}
	maps.DeleteFunc(r, func(j jump, _ *movement) bool { return j.step.Process == p && !endless[j] })
	d.settling[p] = settling
}

// countersOf lists the variables that move only so often in a finite model. Under a VIEW, any may be without bound.
func (d *design) countersOf(r repeats) []*ir.Var {
	var all *movement
	for _, m := range r {
		all = all.either(m)
	}
	if all == nil || d.Design.Model.View != nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(d.Design.Vars), func(v *ir.Var) bool { return all.may[v] != up && all.may[v] != down })
}

// isOnCycle reports whether a process may come to a jump again.
func (r repeats) isOnCycle(first jump) bool {
	reached := map[string]bool{first.to: true}
	for count := 0; count != len(reached); {
		count = len(reached)
		for j := range r {
			if j.step.Process == first.step.Process && reached[j.step.Label] {
				reached[j.to] = true
			}
		}
	}
	return reached[first.step.Label] || reached[anywhere]
}

// bindCounted gives, for each label at which a step may end, the text of a condition: that a run can take the step
// in this way only so often. The script s is at the start of that step.
func (d *design) bindCounted(s *script, step *ir.Step) func(label string) string {
	now := operation(ir.OpTuple)
	for _, v := range slices.Concat(d.countersOf(d.repeats), d.settling[step.Process]) {
		// A step sees only a part of a mailbox.
		if _, isMailbox := d.Mailboxes[v.Name]; !isMailbox && v != d.Design.PC && assigns(step, v) {
			now.Args = append(now.Args, whole(v))
		}
	}
	s.with("counters", now).let("countersBefore", "counters")
	return func(label string) string {
		if d.repeats[d.jumpOf(step, label)] == nil {
			return "TRUE"
		}
		return "counters # countersBefore"
	}
}

// tracer finds the jumps of one step.
type tracer struct {
	*design
	jumps  repeats
	step   *ir.Step
	chosen map[*ir.Bound]*ir.Expr // the set of each `with`
}

func (t tracer) exit(label string, m *movement) {
	if m == nil {
		return
	}
	j := t.jumpOf(t.step, label)
	t.jumps[j] = m.either(t.jumps[j])
}

// trace gives the movement at the end of body, from that at its start. It is nil if no way leads there.
func (t tracer) trace(body []ir.Stmt, m *movement) *movement {
	for _, stmt := range body {
		if m == nil {
			break
		}
		switch s := stmt.(type) {
		case *ir.Goto:
			t.exit(s.Label, m)
			m = nil
		case *ir.Choose:
			t.chosen[s.Name] = s.Set
		case *ir.Assign:
			way, isSure := t.directionOf(s)
			m = &movement{maps.Clone(m.may), maps.Clone(m.sure)}
			m.may[s.Var] |= way
			m.sure[s.Var] = m.sure[s.Var] || isSure
		case *ir.For:
			m = m.either(t.trace(s.Body, m))
		case *ir.If, *ir.Either:
			var after *movement
			for _, block := range ir.Blocks(s) {
				after = after.either(t.trace(*block, m))
			}
			m = after
		default:
			_, model := ir.Access(s)
			m = t.trace(model, m)
		}
	}
	return m
}

// directionOf says how an assignment changes a number, or the size of a set or a sequence, and whether it is sure to.
func (t tracer) directionOf(a *ir.Assign) (way direction, isSure bool) {
	switch e := a.Value; {
	case a.Edit == ir.EditAppend, a.Edit == ir.EditConcat:
		return up, a.Edit == ir.EditAppend
	case a.Edit == ir.EditTail:
		return down, true
	case a.Edit == ir.EditUnion:
		from := t.chosenFrom(a.Args[0])
		return up, from != nil && from.Op == ir.OpMinus && isTarget(from.Args[1], a, a.Path)
	case a.Edit == ir.EditMinus:
		from := t.chosenFrom(a.Args[0])
		return down, from != nil && isTarget(from, a, a.Path)
	case e.Op == ir.OpAdd && isTarget(e.Args[0], a, a.Path):
		return t.by(e.Args[1], up)
	case e.Op == ir.OpAdd && isTarget(e.Args[1], a, a.Path):
		return t.by(e.Args[0], up)
	case e.Op == ir.OpSub && isTarget(e.Args[0], a, a.Path):
		return t.by(e.Args[1], down)
	}
	return up | down, false
}

// by is directionOf for a number that moves one way by an amount, if that is a positive constant.
func (t tracer) by(amount *ir.Expr, way direction) (direction, bool) {
	isConstant := amount.Op == ir.OpInt || amount.Op == ir.OpCall && len(amount.Args) == 0 &&
		slices.Contains(t.Design.Defs, amount.Def) && len(ir.Mentions(amount)) == 0
	if isConstant {
		if n, err := t.machine.Const(amount); err == nil && n.IsInt() && n.Int() > 0 {
			return way, true
		}
	}
	return up | down, false
}

// chosenFrom gives S if e is {x}, in `with (x \in S)`.
func (t tracer) chosenFrom(e *ir.Expr) *ir.Expr {
	if e.Op != ir.OpSet || len(e.Args) != 1 || e.Args[0].Op != ir.OpBound {
		return nil
	}
	return t.chosen[e.Args[0].Bound]
}

// isTarget reports whether e is the part at path of the variable that a assigns.
func isTarget(e *ir.Expr, a *ir.Assign, path []*ir.Expr) bool {
	if len(path) == 0 {
		return e.Var == a.Var && (e.Op == ir.OpOwn) == a.Own
	}
	last := len(path) - 1
	return e.Op == ir.OpApply && ir.Same(e.Args[1], path[last]) && isTarget(e.Args[0], a, path[:last])
}
