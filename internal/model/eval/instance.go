package eval

import "instep/internal/front/value"

// ValueFor evaluates an expression of a step in s, for the instance whose id is self. It compiles t each time. The result lasts.
func (m *Machine) ValueFor(self value.Value, t Term, s State) (v value.Value, err error) {
	defer m.leave(m.height(), m.arena.Mark(), &err)
	return value.Keep(m.scope(t.Scope, &frame{cur: s, self: self, initial: true}).Value(t.Expr).Get()), nil
}
