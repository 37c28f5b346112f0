package coverage

import (
	"fmt"
	"slices"
	"strings"

	"instep/internal/checker/compiled"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/fault"
	"instep/internal/model/layout"
	"instep/internal/model/project"
)

// This file requires that some check goes on from the start of a new cluster, in which all boots are founded at once.

// findFoundings notes the boots of the nodes that no check has started so.
func (f *finder) findFoundings(placed *layout.Layout, checks []Evidence) {
	for _, role := range placed.Roles {
		for _, v := range standardBoots(role.Processes) {
			isRead := slices.ContainsFunc(role.Processes, func(p *ir.Process) bool { return readsBoot(p, v) })
			wentOn := func(p *ir.Process) bool { return readsBoot(p, v) == isRead && f.happened[foundedEvent(p, v)] }
			if !slices.ContainsFunc(role.Processes, wentOn) {
				f.add(v.Pos, "founding of "+v.Name,
					fmt.Sprintf(`the nodes of a new cluster all read "founded" from %s and from any other boot, but no check is known to have started so and gone on`, v.Short),
					fmt.Sprintf("let each boot start as Boots(ids) in %s, and let its Next and its constraints allow a step that reads it, without using a boot or FaultsSoFar", f.config(checks)))
			}
		}
	}
}

func foundedEvent(p *ir.Process, boot *ir.Var) event { return event{founded: p.Name + " " + boot.Name} }

// probeFoundings notes that the nodes of d start founded, if they can. If the search may go on only from other starts,
// it puts a probe behind each read of a boot instead. It notes nothing if the configuration can tell a new cluster
// from others, and so leave out any one of its steps.
func (p *Probes) probeFoundings(d *ir.Design, settings project.Settings) {
	processes := compiled.Processes(d, settings)
	boots := standardBoots(processes)
	founded, hasOthers := foundedStart(d, boots)
	cutoffs := cutoffsOf(d.Model)
	if founded == nil || slices.ContainsFunc(cutoffs, func(e *ir.Expr) bool { return seesFaults(d, e, boots) }) {
		return
	}
	mayAvoid := hasOthers && len(cutoffs) > 0
	isNew := &ir.Expr{Op: ir.OpAnd}
	for i, v := range boots {
		isNew.Args = append(isNew.Args, testFounded(&ir.Expr{Op: ir.OpVar, Pos: v.Pos, Var: v}, founded[i]))
	}
	for _, process := range processes {
		for _, v := range standardBoots([]*ir.Process{process}) {
			if mayAvoid && readsBoot(process, v) {
				p.probeReads(process, v, isNew)
			} else {
				p.constant[foundedEvent(process, v)] = true
			}
		}
	}
}

// probeReads adds a probe that is hit once a step is taken in which the process read the boot while isNew held.
func (p *Probes) probeReads(process *ir.Process, boot *ir.Var, isNew *ir.Expr) {
	probe := &ir.Expr{Op: ir.OpImplies, Pos: boot.Pos, Args: []*ir.Expr{isNew, p.probe(ir.OpPathProbe, foundedEvent(process, boot))}}
	for _, step := range process.Steps {
		step.Body = ir.Rewrite(step.Body, func(s ir.Stmt) []ir.Stmt {
			if isReadOf(s, boot) {
				return []ir.Stmt{s, compiled.ProbeStmt(probe)}
			}
			return []ir.Stmt{s}
		})
	}
}

func readsBoot(p *ir.Process, boot *ir.Var) (reads bool) {
	for _, step := range p.Steps {
		ir.WalkStmts(step.Body, func(s ir.Stmt) { reads = reads || isReadOf(s, boot) })
	}
	return reads
}

func isReadOf(s ir.Stmt, v *ir.Var) bool {
	read, ok := s.(*ir.Read)
	return ok && read.View.Var == v
}

// cutoffsOf lists the formulas by which a configuration can leave out steps of the design.
func cutoffsOf(m ir.Model) (all []*ir.Expr) {
	for _, c := range slices.Concat(m.Constraints, m.ActionConstraints) {
		all = append(all, c.Expr)
	}
	if m.Next != nil && m.Next.Op != ir.OpNext {
		all = append(all, m.Next)
	}
	return all
}

// seesFaults reports whether e reads the number of faults, or a boot other than as a variable of an UNCHANGED or a subscript.
// A conjunct about that number alone does not count if it holds of 0, since it then allows each step before the first fault.
func seesFaults(d *ir.Design, e *ir.Expr, boots []*ir.Var) bool {
	switch {
	case e.Op == ir.OpCall && len(e.Args) == 0 && e.Def.Body != nil && !e.Def.Recursive && !fault.IsSupplied(e.Def):
		return seesFaults(d, e.Def.Body, boots)
	case e.Op == ir.OpAnd:
		return slices.ContainsFunc(e.Args, func(part *ir.Expr) bool { return seesFaults(d, part, boots) })
	}
	isSupplied := func(e *ir.Expr) bool { return e.Op == ir.OpCall && fault.IsSupplied(e.Def) }
	return ir.LooksAt(e, func(e *ir.Expr) bool { return slices.Contains(boots, e.Var) || isSupplied(e) }) && !holdsWithoutFaults(d, e)
}

// holdsWithoutFaults reports whether e depends only on FaultsSoFar, and holds if that is 0.
func holdsWithoutFaults(d *ir.Design, e *ir.Expr) bool {
	calm := ir.Redefined(e, func(f *ir.Def) *ir.Def {
		if fault.IsSupplied(f) && strings.HasSuffix(f.Name, "FaultsSoFar") {
			return &ir.Def{Name: "NoFaults", Pos: f.Pos, Body: &ir.Expr{Op: ir.OpInt, Pos: f.Pos}}
		}
		return nil
	})
	if !ir.DependsOnlyOn(calm) || ir.Reaches(calm, func(e *ir.Expr) bool { return e.Op == ir.OpTLCGet || e.Op == ir.OpCall && fault.IsSupplied(e.Def) }) {
		return false
	}
	holds, err := eval.New(d).Machine().Const(calm)
	return err == nil && holds == value.True
}

// foundedStart gives the values of the boots in an initial state within the constraints in which all are founded, or nil.
// hasOthers says that one of them is not founded in another initial state.
func foundedStart(d *ir.Design, boots []*ir.Var) (founded []value.Value, hasOthers bool) {
	if len(boots) == 0 || d.Model.Init == nil {
		return nil, false
	}
	machine := eval.New(d).Machine()
	machine.Level = 1
	var constraints []*eval.Formula
	for _, c := range d.Model.Constraints {
		constraints = append(constraints, machine.Formula(eval.Term{Expr: c.Expr}))
	}
	// An initial predicate that cannot be evaluated shows no founding.
	_ = machine.Init(func(state eval.State) bool {
		// The check passes, so an error comes only of a constraint that asks about the search, as for its duration.
		if slices.ContainsFunc(constraints, func(c *eval.Formula) bool {
			holds, err := c.Holds(state, nil)
			return err == nil && !holds
		}) {
			return true
		}
		if slices.ContainsFunc(boots, func(v *ir.Var) bool { return !isFounded(state[v.Index]) }) {
			hasOthers = true
		} else if founded == nil {
			for _, v := range boots {
				founded = append(founded, value.Keep(state[v.Index]))
			}
		}
		return founded == nil || !hasOthers
	})
	return founded, hasOthers
}

// isFounded reports whether a boot, or each of its ends, is that of a new cluster.
func isFounded(boot value.Value) bool {
	return isFoundedEnd(boot) || boot.IsFunc() && !slices.ContainsFunc(boot.Items(), func(end value.Value) bool { return !isFoundedEnd(end) })
}

func isFoundedEnd(end value.Value) bool {
	return end.IsRecord() && value.Equal(end.Field("state"), value.String("founded"))
}

// testFounded is isFounded as a formula about boot, which has the form of the founded value like.
func testFounded(boot *ir.Expr, like value.Value) *ir.Expr {
	apply := func(op ir.Op, args ...*ir.Expr) *ir.Expr { return &ir.Expr{Op: op, Pos: boot.Pos, Args: args} }
	testEnd := func(end *ir.Expr) *ir.Expr {
		return apply(ir.OpEq, apply(ir.OpApply, end, &ir.Expr{Op: ir.OpString, Str: "state"}), &ir.Expr{Op: ir.OpString, Str: "founded"})
	}
	if isFoundedEnd(like) {
		return testEnd(boot)
	}
	id := &ir.Bound{Name: "id"}
	all := apply(ir.OpForall, testEnd(apply(ir.OpApply, boot, &ir.Expr{Op: ir.OpBound, Pos: boot.Pos, Bound: id})))
	all.Binders = []ir.Binder{{Names: []*ir.Bound{id}, Set: apply(ir.OpDomain, boot)}}
	return all
}

// standardBoots lists the variables that some of the processes map via Boot. That of a plain process is the tool's own.
func standardBoots(processes []*ir.Process) (all []*ir.Var) {
	for _, p := range processes {
		for _, v := range p.Views {
			if !p.Placed && v.Standard && layout.View(v.Macro) == layout.Boot && !slices.Contains(all, v.Var) {
				all = append(all, v.Var)
			}
		}
	}
	return all
}
