package gogen

import (
	"slices"
	"strconv"

	"instep/internal/compile/gogen/tree"
	"instep/internal/compile/types"
	"instep/internal/front/ir"
)

// plainReport gives the items that a node of plain processes reports besides its @status variables:
// each process's id and label, and the variables that are to be shown.
func (m *machine) plainReport(w *writer, marked []*types.Var) (items []goExpr) {
	placed := slices.DeleteFunc(slices.Clone(m.role.Processes), func(p *types.Process) bool { return p.Beside != nil || !p.Placed })
	add := func(p *types.Process, name string, value goExpr) {
		// The tools give these names a meaning only if they are marked.
		if len(placed) > 1 && p != nil || statusFields[name] != nil && name != "leader" && name != "term" {
			name = choose(p != nil, p, placed[0]).Name + "." + name
		}
		items = append(items, tree.Keyed(strconv.Quote(name), value))
	}
	self := func(p *types.Process) goExpr { return w.convert(m.node.Dot(m.selves[p]), p.ID, types.BoxedType) }
	for _, p := range placed {
		label := w.define("label", tree.String("Done"), nil)
		var cases tree.Block
		for _, step := range p.Steps {
			cases = append(cases, tree.Case(m.stepNames[stepKey{p, step.Label}], tree.Assign(label, tree.String(step.Label))))
		}
		w.emit(tree.Switch(m.label(p), cases...))
		add(p, "pc", label)
		add(p, "self", self(p).Method("Report"))
	}
	for _, v := range m.role.Vars {
		if v.Shown == ir.ShowNothing || slices.Contains(marked, v) {
			continue
		}
		value := w.convert(m.field(v), v.Type, types.BoxedType)
		if v.Shown == ir.ShowOwnPart && len(placed) == 1 {
			value = value.Method("At", self(placed[0]))
		}
		add(v.Owner, v.Short, value.Method("Report"))
	}
	return items
}
