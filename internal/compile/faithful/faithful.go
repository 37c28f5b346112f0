// Package faithful refuses a design whose compiled nodes would leave out part of what
// its model does, or would run other code than its checks ran.
//
// Only `build` asks for this. The model checker and the trace checker take such
// designs, so that an older cluster's recording still gets a verdict.
package faithful

import (
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/model/fault"
	"instep/internal/model/layout"
	"instep/internal/model/project"
)

// Compiled is a design as lowered for production, and its deployment.
type Compiled struct {
	Design   *ir.Design
	Layout   *layout.Layout
	Settings project.Settings
}

// Check reports what the compiled nodes would leave out. The error is a diag.List.
func (c Compiled) Check() error {
	errs := c.leftOutProcesses(false)
	errs = append(errs, c.openChoices()...)
	errs = append(errs, c.waitsInLoops()...)
	errs = append(errs, c.modelsKnowledge()...)
	errs = append(errs, c.separateNonces()...)
	errs = append(errs, c.separateWitnesses()...)
	errs = append(errs, c.initialMessages(c.Design)...)
	errs = append(errs, c.initialEnds(c.Design)...)
	return errs.Distinct().Err()
}

// CheckModel reports where the model of one configuration, before faults are added to it,
// is not the compiled design. The notes name the bounds in which it differs.
func (c Compiled) CheckModel(model *ir.Design) (notes []Note, err error) {
	notes, errs := c.overrides(model)
	errs = append(errs, c.leftOutProcesses(model.Model.ChecksLiveness())...)
	errs = append(errs, c.initialMessages(model)...)
	errs = append(errs, c.initialEnds(model)...)
	return notes, errs.Err()
}

// waitsInLoops refuses a multicast on a reliable link in a for. The lowering cannot tell that it may wait.
func (c Compiled) waitsInLoops() (errs diag.List) {
	c.statements(func(_ *ir.Process, s ir.Stmt) {
		loop, ok := s.(*ir.For)
		if !ok {
			return
		}
		ir.WalkStmts(loop.Body, func(s ir.Stmt) {
			if w, ok := s.(*ir.Write); ok && c.Layout.WaitsForRoom(w.View) {
				errs = append(errs, diag.Errorf(w.Pos, "a `for` runs to its end within one step, so its body cannot send on the reliable link %s, which may be full", w.View.Var.Short))
			}
		})
	})
	return errs
}

// modelsKnowledge refuses the operators whose values the model checker supplies. A node would have their placeholders.
func (c Compiled) modelsKnowledge() (errs diag.List) {
	// What reads a ghost is an assertion that only the model has.
	compiled := slices.DeleteFunc(c.code(), func(e *ir.Expr) bool {
		return slices.ContainsFunc(ir.Mentions(e), func(v *ir.Var) bool { return v.Ghost })
	})
	ir.Reach(func(e *ir.Expr) {
		if e.Def != nil && fault.IsSupplied(e.Def) {
			errs = append(errs, hint(diag.Errorf(e.Pos, "only the model knows %s, so compiled code cannot depend on it", e.Def.Name),
				"use it in goals, constraints and ghosts; a node has `Boot` and `Flushed`"))
		}
	}, compiled...)
	return errs
}

// hint adds advice to an error.
func hint(err *diag.Error, format string, args ...any) *diag.Error {
	return err.Notef(diag.Pos{}, format, args...)
}

// processes lists the compiled processes.
func (c Compiled) processes() (all []*ir.Process) {
	for _, role := range c.Layout.Roles {
		all = append(all, role.Processes...)
	}
	return all
}

// statements calls visit on each compiled statement. It enters a mapping macro only if that is compiled too.
func (c Compiled) statements(visit func(*ir.Process, ir.Stmt)) {
	var walk func(*ir.Process, []ir.Stmt)
	walk = func(p *ir.Process, body []ir.Stmt) {
		ir.WalkStmts(body, func(s ir.Stmt) {
			visit(p, s)
			if view, model := ir.Access(s); view != nil && c.Layout.ViewOf(view) == layout.Inline {
				walk(p, model)
			}
		})
	}
	for _, p := range c.processes() {
		for _, step := range p.Steps {
			walk(p, step.Body)
		}
	}
}

// nodeState lists the variables that some node holds.
func (c Compiled) nodeState() (vars []*ir.Var) {
	for _, role := range c.Layout.Roles {
		vars = append(vars, c.Layout.Vars(role)...)
	}
	return vars
}

// code lists the expressions that a node evaluates, but for those that only give a ghost its value.
func (c Compiled) code() (roots []*ir.Expr) {
	lets := map[*ir.Bound]*ir.Expr{}
	c.statements(func(_ *ir.Process, s ir.Stmt) {
		if let, ok := s.(*ir.Let); ok {
			lets[let.Name] = let.Value
		} else if assign, ok := s.(*ir.Assign); !ok || !assign.Var.Ghost {
			roots = append(roots, ir.Operands(s)...)
		}
	})
	roots = append(roots, c.Layout.InitialValues()...)
	// The value of a `with` counts where its name is used.
	for i := 0; i < len(roots); i++ {
		ir.Walk(roots[i], func(e *ir.Expr) bool {
			if value := lets[e.Bound]; value != nil {
				roots = append(roots, value)
				delete(lets, e.Bound)
			}
			return true
		})
	}
	return roots
}

// isLink reports whether v is a link of either kind.
func (c Compiled) isLink(v *ir.Var) bool {
	r := c.Layout.ResourceOf(v)
	return r != nil && (r.Kind == layout.KindLink || r.Kind == layout.KindReliableLink)
}
