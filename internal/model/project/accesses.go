package project

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/lower"
	"instep/runtime/schema"
)

// containAccesses lets a Try contain a send to an id that no node has, and an error in a macro that is compiled in place.
func (p *Project) containAccesses(d *lower.Loaded) error {
	nodes := slices.DeleteFunc(slices.Clone(d.Design.Processes), func(process *ir.Process) bool {
		return !process.CanRun() || slices.Contains(p.ModelOnly, process.Name)
	})
	standsFor := func(view *ir.View) string {
		if view.Standard {
			return view.Macro
		}
		return p.Resources[view.Var.Name].Views[view.Macro]
	}
	return d.ContainAccesses(nodes, func(view *ir.View) lower.Access {
		kind, macro := p.Resources[view.Var.Name].Kind, standsFor(view)
		isResource := kind != "" && kind != Private
		for _, node := range nodes {
			isResource = isResource || slices.ContainsFunc(node.Views, func(v *ir.View) bool { return v.Var == view.Var && standsFor(v) != "" })
		}
		switch {
		case !isResource:
			return lower.InPlace
		case macro == "Multicast" || macro == "EarlyMulticast":
			return lower.SendToSet
		case macro == "Link" || macro == "EarlyLink" || macro == "ReliableLink", macro == "" && (kind == schema.KindLink || kind == schema.KindReliable):
			return lower.SendToIndex
		}
		return lower.Other
	})
}
