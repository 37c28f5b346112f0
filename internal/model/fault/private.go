package fault

import (
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/model/layout"
)

// copyPrivates gives each node its own copy of the globals that the settings call private.
// The global itself then shows properties the copy that was written last.
func (m *model) copyPrivates() {
	for _, v := range slices.Clone(m.Vars) {
		users := slices.DeleteFunc(slices.Clone(m.nodes), func(n *node) bool {
			return !slices.Contains(n.role.Globals, layout.Global{Var: v, Sharing: layout.Copied})
		})
		if len(users) < 2 {
			continue
		}
		copies := addVar(m.Design, v.Name+"_copies", constantOn(op(ir.OpSet, each(users, (*node).key)...), whole(v)))
		m.copies[v] = copies
		m.eachNodeStep(func(step *ir.Step, n *node) {
			if slices.Contains(n.role.Globals, layout.Global{Var: v, Sharing: layout.Copied}) {
				step.Body = m.useCopy(step.Body, v, slot{copies, n.key()})
			}
		})
	}
}

// useCopy makes body read and write own in place of v.
func (m *model) useCopy(body stmts, v *ir.Var, own slot) stmts {
	body, called := substitute(body, func(e *ir.Expr) *ir.Expr {
		if e.Op == ir.OpVar && e.Var == v {
			return own.get()
		}
		return nil
	})
	for _, d := range called {
		if slices.Contains(ir.Mentions(d.Body), v) {
			m.errs = append(m.errs, diag.Errorf(d.Pos, "each node has its own %s, and %s does not say whose it reads", v.Short, d.Name).
				Notef(diag.Pos{}, "pass %s to it as an argument", v.Short))
		}
	}
	return ir.RewriteModels(body, func(s ir.Stmt) stmts {
		a, ok := s.(*ir.Assign)
		if !ok || a.Var != v {
			return stmts{s}
		}
		path := append([]*ir.Expr{own.key}, a.Path...)
		return stmts{&ir.Assign{At: a.At, Var: own.v, Path: path, Value: a.Value, Args: []*ir.Expr{a.Value}}, set(v, own.get())}
	})
}
