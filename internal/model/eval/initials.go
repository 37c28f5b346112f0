package eval

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// maxInitials bounds the ways to start that Initials goes through.
const maxInitials = 1 << 16

// Initials lists the values with which v may start. It needs only the constants that those depend on.
func (m *Machine) Initials(v *ir.Var) ([]value.Value, error) {
	states, err := m.withInitials(v, []State{m.blank()})
	if err != nil {
		return nil, err
	}
	var all []value.Value
	for _, state := range states {
		all = append(all, state[v.Index])
	}
	return value.Set(all...).Items(), nil
}

// withInitials extends each state with each initial value of v, and of the variables that this reads.
func (m *Machine) withInitials(v *ir.Var, states []State) (all []State, err error) {
	if !states[0][v.Index].IsNone() {
		return states, nil
	}
	earlier := ir.Mentions(v.Init)
	if v.Init == nil || slices.ContainsFunc(earlier, func(w *ir.Var) bool { return w.Index >= v.Index }) {
		return nil, Errorf(v.Pos, "%s has no initial value of its own", v.Short)
	}
	for _, w := range earlier {
		if states, err = m.withInitials(w, states); err != nil {
			return nil, err
		}
	}
	formula := m.Formula(Term{Expr: v.Init})
	for _, state := range states {
		initial, err := formula.Value(state, nil)
		if err != nil {
			return nil, err
		}
		if !v.InitIn {
			initial = value.Set(initial)
		}
		if initial.Kind() != value.KindSet || len(all)+initial.Len() > maxInitials {
			return nil, Errorf(v.Pos, "the initial values of %s cannot be listed", v.Short)
		}
		for _, x := range initial.Items() {
			all = append(all, slices.Clone(state))
			all[len(all)-1][v.Index] = x
		}
	}
	if len(all) == 0 {
		return nil, Errorf(v.Pos, "%s has no initial value", v.Short)
	}
	return all, nil
}
