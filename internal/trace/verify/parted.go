package verify

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// This file puts together a global of which each plain process writes its own parts.

// addParts notes which parts of v the processes write, if it is such a global.
func (m *model) addParts(v *ir.Var) error {
	if v.Parts == nil {
		return nil
	}
	parts, err := m.program.Machine().Const(v.Parts)
	if err != nil {
		return err
	}
	if m.parts == nil {
		m.parts = map[*ir.Var]value.Value{}
	}
	m.parts[v] = value.Keep(parts)
	return nil
}

// holdersOfPart lists the members whose copies of v have the true value at a path of keys: those beside which
// no node writes at, above or below that path.
func (m *model) holdersOfPart(v *ir.Var, path []value.Value) []int {
	return slices.DeleteFunc(m.holdersOf(v), func(i int) bool {
		return slices.ContainsFunc(m.parts[v].Items(), func(part value.Value) bool {
			writer, written := part.Items()[0], part.Items()[1].Items()
			common := min(len(path), len(written))
			return !m.members[i].hosts(writer) && slices.EqualFunc(path[:common], written[:common], value.Equal)
		})
	})
}

// withPartsOf is whole, with the parts that the processes with these ids write taken from their node's copy.
func withPartsOf(a *value.Arena, whole, copied, parts value.Value, ids []value.Value) value.Value {
	for _, part := range parts.Items() {
		writer := part.Items()[0]
		if slices.ContainsFunc(ids, func(id value.Value) bool { return value.Equal(id, writer) }) {
			whole = withPart(a, whole, copied, part.Items()[1].Items())
		}
	}
	return whole
}

func withPart(a *value.Arena, whole, copied value.Value, path []value.Value) value.Value {
	if len(path) == 0 || !whole.IsFunc() || !copied.IsFunc() {
		return copied
	}
	own, ok := copied.Get(path[0])
	if !ok {
		return whole
	}
	if other, ok := whole.Get(path[0]); ok {
		own = withPart(a, other, own, path[1:])
	}
	return a.Put(whole, path[0], own)
}
