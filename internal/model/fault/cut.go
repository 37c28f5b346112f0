package fault

import (
	"fmt"
	"slices"

	"instep/internal/front/ir"
)

// Cuts ends a step at each Cut() and makes the rest a step of its own, named
// LABEL_cutN, which follows the process's other steps. Names that are bound
// before a cut and used after it pass through new variables of the process,
// which start as defaultInitValue. Compiled code and its replay both run the
// result. A design with no cut is returned as it is.
func Cuts(d *ir.Design) *ir.Design {
	if len(cutsOf(d)) == 0 {
		return d
	}
	d, _ = clone(d)
	cutAll(d, false)
	return d
}

// WithoutCuts is a copy of d in which each Cut() does nothing.
func WithoutCuts(d *ir.Design) *ir.Design {
	d, _ = clone(d)
	for _, p := range d.Processes {
		for _, step := range p.Steps {
			step.Body = ir.Rewrite(step.Body, func(s ir.Stmt) stmts {
				if _, isCut := s.(*ir.Cut); isCut {
					return nil
				}
				return stmts{s}
			})
		}
	}
	return d
}

func cutsOf(d *ir.Design) []*ir.Cut {
	var cuts []*ir.Cut
	for _, p := range d.Processes {
		for _, step := range p.Steps {
			ir.WalkStmts(step.Body, func(s ir.Stmt) {
				if c, ok := s.(*ir.Cut); ok {
					cuts = append(cuts, c)
				}
			})
		}
	}
	return cuts
}

// cutAll cuts d in place, and returns the new steps, each at its cut's position.
// With forget, they clear the variables that carried names to them, which keeps
// stale values out of the model's states.
func cutAll(d *ir.Design, forget bool) []*ir.Step {
	if len(cutsOf(d)) == 0 {
		return nil
	}
	needPC(d)
	var added []*ir.Step
	for _, p := range d.Processes {
		before := len(p.Steps)
		for _, step := range p.Steps {
			c := &cutter{design: d, step: step, forget: forget, jumps: map[*ir.Cut]stmts{}, ghosts: map[*ir.Bound]bool{}}
			step.Body = c.cut(step.Body, nil, nil)
			ir.NumberSites(step)
		}
		added = append(added, p.Steps[before:]...)
	}
	return added
}

// cutter cuts one step.
type cutter struct {
	design *ir.Design
	step   *ir.Step
	forget bool
	jumps  map[*ir.Cut]stmts  // what replaces each cut
	ghosts map[*ir.Bound]bool // names whose values depend on ghosts
}

// cut copies body up to its first cuts. bound is the names in scope, and after
// is what runs when body ends.
func (c *cutter) cut(body stmts, bound []*ir.Bound, after stmts) stmts {
	var out stmts
	bound = slices.Clip(bound)
	for i, s := range body {
		rest := slices.Concat(body[i+1:], after)
		if cut, ok := s.(*ir.Cut); ok {
			return append(out, ir.CopyStmts(c.jump(cut, bound, rest))...)
		}
		s = ir.CopyStmt(s)
		for _, list := range ir.Blocks(s) {
			*list = c.cut(*list, bound, rest)
		}
		out = append(out, s)
		if !ir.RunsOff(stmts{s}) {
			break
		}
		switch s := s.(type) {
		case *ir.Let:
			bound = append(bound, s.Name)
			c.ghosts[s.Name] = c.readsGhost(s.Value)
		case *ir.Choose:
			bound = append(bound, s.Name)
		case *ir.Read:
			bound = append(bound, s.Into)
		}
	}
	return out
}

func (c *cutter) readsGhost(e *ir.Expr) bool {
	return ir.Reaches(e, func(e *ir.Expr) bool { return e.Var != nil && e.Var.Ghost || c.ghosts[e.Bound] })
}

// jump makes the step that runs rest, and returns the statements that lead to it.
func (c *cutter) jump(cut *ir.Cut, bound []*ir.Bound, rest stmts) stmts {
	if jump, ok := c.jumps[cut]; ok {
		return jump
	}
	p := c.step.Process
	label := c.design.FreshName(fmt.Sprintf("%s_cut%d", c.step.Label, len(c.jumps)+1))
	next := &ir.Step{Label: label, Pos: cut.Pos, Process: p, Fairness: c.step.Fairness}
	p.Steps = append(p.Steps, next)

	used := namesIn(rest)
	live := slices.DeleteFunc(slices.Clone(bound), func(b *ir.Bound) bool { return !used[b] })
	var jump stmts
	for _, b := range live {
		v := c.carrier(label, b)
		assign := func(e *ir.Expr) ir.Stmt {
			return &ir.Assign{At: cut.At, Var: v, Own: v.PerSelf, Value: e, Args: []*ir.Expr{e}}
		}
		value := &ir.Expr{Op: ir.OpVar, Pos: cut.Pos, Var: v}
		if v.PerSelf {
			value.Op = ir.OpOwn
		}
		jump = append(jump, assign(&ir.Expr{Op: ir.OpBound, Pos: cut.Pos, Bound: b}))
		next.Body = append(next.Body, &ir.Let{At: cut.At, Name: b, Value: value})
		if c.forget {
			next.Body = append(next.Body, assign(unset()))
		}
	}
	c.jumps[cut] = append(jump, &ir.Goto{At: cut.At, Label: label})

	next.Body = append(next.Body, c.cut(rest, live, nil)...)
	if ir.RunsOff(next.Body) {
		next.Body = append(next.Body, &ir.Goto{At: cut.At, Label: c.step.Label})
	}
	ir.NumberSites(next)
	return c.jumps[cut]
}

// carrier adds the variable that holds b until the step called label runs.
func (c *cutter) carrier(label string, b *ir.Bound) *ir.Var {
	p := c.step.Process
	v := addVar(c.design, label+"_"+b.Name, unset())
	v.Pos = b.Pos
	v.Process = p
	v.Own = unset()
	v.Ghost = c.ghosts[b]
	if p.IDs != nil {
		v.PerSelf = true
		v.Init = constantOn(p.IDs, unset())
	}
	p.Locals = append(p.Locals, v)
	return v
}

func namesIn(body stmts) map[*ir.Bound]bool {
	used := map[*ir.Bound]bool{}
	ir.WalkModels(body, func(s ir.Stmt) {
		for _, e := range ir.Operands(s) {
			ir.Walk(e, func(e *ir.Expr) bool {
				used[e.Bound] = true
				return true
			})
		}
	})
	return used
}
