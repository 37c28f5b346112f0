package layout

import (
	"slices"

	"instep/internal/front/ir"
)

// InitialValues lists the expressions that nodes evaluate as they first start. Some may be nil.
func (l *Layout) InitialValues() (values []*ir.Expr) {
	var vars []*ir.Var
	for _, role := range l.Roles {
		vars = append(vars, l.Vars(role)...)
	}
	// An initial value may read other variables, whose own are then evaluated too.
	for i := 0; i < len(vars); i++ {
		initial := vars[i].Own
		if initial == nil && !vars[i].PerSelf {
			initial = vars[i].Init
		}
		values = append(values, initial)
		vars = append(vars, slices.DeleteFunc(ir.Mentions(initial), func(v *ir.Var) bool { return slices.Contains(vars, v) })...)
	}
	return values
}
