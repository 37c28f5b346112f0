package faithful

import (
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/layout"
)

// blankBoot is the other way in which a real boot starts: on a machine whose disk is empty, but was not there at the founding.
func blankBoot(machine *eval.Machine) value.Value {
	blank, _ := machine.Const(&ir.Expr{ // a literal cannot fail
		Op: ir.OpRecord, Names: []string{"armed", "state"}, Args: []*ir.Expr{{Op: ir.OpBool}, {Op: ir.OpString, Str: "blank"}},
	})
	return blank
}

// initialEnds refuses a standard port, clock or boot that starts in d, which is the compiled design or a model
// of it, otherwise than a real one. An initial value that needs a constant that d lacks is left to the designs that have it.
func (c Compiled) initialEnds(d *ir.Design) (errs diag.List) {
	machine := eval.New(d).Machine()
	for _, r := range c.Layout.Resources {
		maker := r.Kind.Traits().PerNode
		def := slices.IndexFunc(d.Defs, func(f *ir.Def) bool { return f.Name == maker && f.Module == "Resources" })
		i := slices.IndexFunc(d.Vars, func(v *ir.Var) bool { return v.Name == r.Var.Name })
		if def < 0 || i < 0 || !c.isStandard(r) {
			continue
		}
		one, err := machine.Const(&ir.Expr{Op: ir.OpCall, Def: d.Defs[def], Args: []*ir.Expr{eval.Literal(value.Set(value.Int(1)))}})
		if err != nil {
			continue
		}
		want := value.Keep(one).Items()[0]
		isOdd := func(end value.Value) bool {
			return !value.Equal(end, want) && (r.Kind != layout.KindBoot || !value.Equal(end, blankBoot(machine)))
		}
		initials, _ := machine.Initials(d.Vars[i]) // none, if d lacks a constant
		for _, initial := range initials {
			ends := []value.Value{initial}
			if !c.Layout.Unkeyed(r) && initial.IsFunc() {
				ends = initial.Items()
			}
			if odd := slices.IndexFunc(ends, isOdd); odd >= 0 {
				err := diag.Errorf(r.Var.Pos, "%s starts with %s, but a real %s starts with %s", r.Var.Short, ends[odd].Brief(100), r.Kind, want.Brief(100))
				errs = append(errs, hint(err, "declare it as %s(ids), and let a step do the rest", maker))
				break
			}
		}
	}
	return errs
}

// isStandard reports whether some node uses r through a standard macro, so that it has that macro's shape.
func (c Compiled) isStandard(r *layout.Resource) bool {
	return slices.ContainsFunc(c.processes(), func(p *ir.Process) bool {
		return slices.ContainsFunc(p.Views, func(v *ir.View) bool { return v.Var == r.Var && v.Standard })
	})
}
