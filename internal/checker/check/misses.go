package check

import (
	"path/filepath"
	"slices"

	"instep/internal/checker/compiled"
	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/lower"
	"instep/internal/model/eval"
	"instep/internal/model/project"
)

// Misses describes the user's assignments and EXCEPTs that changed nothing in a check of d, for want of a key.
// A compiled node does not go on from such an assignment, so stops has those apart from the others.
func Misses(misses []eval.Miss, d *ir.Design, settings project.Settings) (stops, others diag.List) {
	for _, miss := range misses {
		isResource := func(v *ir.View) bool { return v.Var == miss.Var }
		switch {
		case miss.Pos.Line == 0 || filepath.Dir(miss.Pos.File) == lower.StandardDir:
		case miss.Var == nil:
			others = append(others, diag.Errorf(miss.Pos, "a key of this EXCEPT is outside the function's domain, so it changes nothing"))
		case slices.Contains(compiled.Processes(d, settings), miss.Process) && !miss.Var.Ghost && !slices.ContainsFunc(miss.Process.Views, isResource):
			stops = append(stops, diag.Errorf(miss.Pos, "a key of %s is outside its domain here, which changes nothing in the model but stops a compiled node; "+
				"f := (k :> v) @@ f adds a key", miss.Var.Short))
		default:
			others = append(others, diag.Errorf(miss.Pos, "a key or a field of %s is outside its domain here, so the assignment changes nothing", miss.Var.Short))
		}
	}
	return stops.Distinct(), others.Distinct()
}
