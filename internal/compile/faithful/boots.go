package faithful

import (
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/model/layout"
)

// separateWitnesses refuses a node that writes to one Boot variable and has another, since a real write arms both.
func (c Compiled) separateWitnesses() (errs diag.List) {
	c.statements(func(writer *ir.Process, s ir.Stmt) {
		w, ok := s.(*ir.Write)
		if !ok || c.Layout.ViewOf(w.View) != layout.Boot {
			return
		}
		isOther := func(v *ir.View) bool { return c.Layout.ViewOf(v) == layout.Boot && v.Var != w.View.Var }
		for _, p := range c.Layout.RoleOf(writer).Processes {
			if i := slices.IndexFunc(p.Views, isOther); i >= 0 {
				other := p.Views[i]
				errs = append(errs, hint(diag.Errorf(other.Pos, "%s and %s are apart in the model, but their node has one witness for both", other.Var.Short, w.View.Var.Short).
					Notef(w.Pos, "this write arms or disarms it"),
					"map one variable via Boot in all of the node's processes, and arm it only when each trusts its data"))
			}
		}
	})
	return errs
}
