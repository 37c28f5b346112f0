package ir

import "instep/internal/front/diag"

// RunsAt reports whether a node that runs these steps may come to a position: that of one of
// their statements, or of an expression that those evaluate. What is assigned to a ghost is left out.
func RunsAt(steps []*Step, pos diag.Pos) (found bool) {
	var operands []*Expr
	for _, step := range steps {
		WalkModels(step.Body, func(s Stmt) {
			if a, ok := s.(*Assign); !ok || !a.Var.Ghost {
				found = found || s.Position() == pos
				operands = append(operands, Operands(s)...)
				if ok {
					operands = append(operands, a.Value)
				}
			}
		})
	}
	Reach(func(e *Expr) { found = found || e.Pos == pos }, operands...)
	return found
}
