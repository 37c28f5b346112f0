package split

import (
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/model/fault"
)

// Any branch of a node can set up the state in which a split shows. So the comparisons must have run them all.

// isSplit reports whether a statement of the compiled design is where a declared split acts.
func (j *judge) isSplit(s ir.Stmt) bool {
	if a, ok := s.(*ir.Assign); ok && a.Var.Lazy {
		return true
	}
	return slices.ContainsFunc(j.declared, func(d fault.Declaration) bool { return d.Var == nil && d.Pos == s.Position() }) ||
		slices.ContainsFunc(ir.Operands(s), func(e *ir.Expr) bool { return e != nil && ir.ReachesOp(e, ir.OpFlushed) })
}

// requireBranches takes the pass back if the comparisons left out some of the compiled design, which is used up.
func (j *judge) requireBranches(d *ir.Design) error {
	unrun, waived, err := j.ways.Unrun(d, j.evidence)
	if waived > 0 {
		j.Notes = append(j.Notes, "waived, and so not compared: "+diag.Count(waived, "way")+" through the compiled code")
	}
	if len(unrun) > 0 {
		j.Unrun = unrun
		j.giveUp("some compiled code ran in no comparison that reached a hard case; widen the configurations, or list more under split_configs")
	}
	return err
}
