package layout

import (
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
)

// findFence marks the Fenced port. Hosts exchange one value for each node, so a design has one fence, and a node one id in it.
func (b *builder) findFence() {
	for _, role := range b.Roles {
		for _, p := range role.Processes {
			for _, v := range p.Views {
				if r := b.ResourceOf(v.Var); r != nil && b.ViewOf(v) == Fence {
					b.checkFence(role, r, v)
					r.Fenced = true
				}
			}
		}
	}
}

func (b *builder) checkFence(role *Role, r *Resource, v *ir.View) {
	var err *diag.Error
	switch {
	case !v.Standard:
		err = diag.Errorf(v.Pos, "the macro %s cannot stand for Fence: map %s via Fence itself", v.Macro, v.Param)
	case v.Indexed || v.Var.PerSelf:
		err = diag.Errorf(v.Pos, "Fence is mapped without [_], on a global that is declared as Ports(nodes)")
	case len(role.Processes) > 1:
		err = diag.Errorf(v.Pos, "a node that uses Fence is one process, but %s has %d", role.Name, len(role.Processes))
	case !r.Fenced && slices.ContainsFunc(b.Resources, func(other *Resource) bool { return other.Fenced }):
		err = diag.Errorf(v.Pos, "only one port can be used via Fence, and %s is the second", v.Var.Short)
	default:
		return
	}
	b.errs = append(b.errs, err)
}
