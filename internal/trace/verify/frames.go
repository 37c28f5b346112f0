package verify

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// This file completes the stack and the procedures' variables, which only the nodes that use them hold.

// isOfEveryProcess reports whether v is a function on ProcSet: pc, the stack or a procedure's variable.
func isOfEveryProcess(v *ir.Var) bool { return v.PerSelf && v.Process == nil }

// addUnused notes the parts of such a variable that belong to the other nodes. Those keep their initial values.
func (m *model) addUnused(v *ir.Var) {
	if !isOfEveryProcess(v) || v == m.program.Design.PC {
		return
	}
	arena := new(value.Arena)
	unused := value.EmptySeq
	for _, n := range m.members {
		if slices.Contains(n.role.Frames, v) {
			continue
		}
		state, err := m.program.Node(n.role.Processes, n.ids, []*ir.Var{v}, nil)
		if err != nil {
			continue // the design gives that part no value, which matters only to an invariant that reads it
		}
		for _, s := range state.Slots {
			if s.Var == v && s.Process.Beside == nil {
				unused = arena.Put(unused, n.ids[slices.Index(n.role.Processes, s.Process)], s.Value)
			}
		}
	}
	if m.unused == nil {
		m.unused = map[*ir.Var]value.Value{}
	}
	m.unused[v] = value.Keep(unused)
}
