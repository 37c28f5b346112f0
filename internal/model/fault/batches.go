package fault

import (
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
)

// The model offers a step every batch, and a real node only the one that is waiting.
// So a step must take whichever it gets, or the model could go on where the node is stuck.

// refuseChoosyBatches gives an error for each step that can block once it has read a batch.
func (m *model) refuseChoosyBatches() {
	m.eachNodeStep(func(step *ir.Step, _ *node) { m.refuseBlocking(step.Body, nil) })
}

// refuseBlocking looks for such reads in body, which the statements in after follow.
func (m *model) refuseBlocking(body, after stmts) {
	for i, s := range body {
		rest := slices.Concat(body[i+1:], after)
		for _, branch := range ir.Blocks(s) {
			m.refuseBlocking(*branch, rest)
		}
		if cut := slices.IndexFunc(rest, func(s ir.Stmt) bool {
			_, ok := s.(*ir.Cut)
			return ok
		}); cut >= 0 {
			rest = rest[:cut]
		}
		if r, ok := s.(*ir.Read); ok && m.layout.ViewOf(r.View).ReadsBatches() && canBlock(rest) {
			m.errs = append(m.errs, diag.Errorf(r.Pos, "this step may block after it has read a batch from %s, but a node cannot offer it another", r.View.Param).
				Notef(diag.Pos{}, "put each await, and each with over a set, before the read; or read single requests via Port"))
		}
	}
}
