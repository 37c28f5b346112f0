package faithful

import (
	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/model/eval"
	"instep/internal/model/layout"
)

// separateNonces refuses nonces that the model draws from more than one count. It would give the same ones twice.
func (c Compiled) separateNonces() (errs diag.List) {
	type count struct {
		v     *ir.Var
		owner *ir.Process // if each instance has its own
	}
	var first count
	for _, p := range c.processes() {
		for _, view := range p.Views {
			if c.Layout.ViewOf(view) != layout.Nonce {
				continue
			}
			own := count{v: view.Var}
			if view.Indexed || view.Var.PerSelf {
				own.owner = p
			}
			if first.v == nil {
				first = own
			}
			if own != first || own.owner != nil && c.hasSeveralInstances(p) {
				errs = append(errs, hint(diag.Errorf(view.Pos, "the model would draw equal nonces here and elsewhere, but real ones all differ"),
					"let every process map one global variable via Nonce, without [_]"))
			}
		}
	}
	return errs
}

func (c Compiled) hasSeveralInstances(p *ir.Process) bool {
	ids, err := eval.New(c.Design).Machine().Const(p.IDs)
	return err != nil || ids.Len() > 1
}
