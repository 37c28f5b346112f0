package verify

import (
	"errors"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/model/eval"
)

// A recording holds only the part of pc that belongs to compiled processes.

// pcUse is how an invariant reads pc, in a design that has processes which are only in the model.
type pcUse struct {
	places  []diag.Pos // at which it looks up one process
	isWhole bool       // it also uses the function as a whole, other than for its domain
}

func (m *model) pcUseOf(e *ir.Expr) (use pcUse) {
	d := m.program.Design
	if d.PC == nil || !slices.ContainsFunc(d.Processes, func(p *ir.Process) bool { return m.layout.RoleOf(p) == nil }) {
		return use
	}
	ir.Reach(func(e *ir.Expr) {
		for i, arg := range e.Args {
			switch {
			case arg == nil || arg.Op != ir.OpVar || arg.Var.Index != d.PC.Index || e.Op == ir.OpDomain:
			case e.Op == ir.OpApply && i == 0:
				use.places = append(use.places, e.Pos)
			default:
				use.isWhole = true
			}
		}
	}, e)
	return use
}

// needsModel reports whether a breach may only come of the part of pc that no recording holds.
func (b *breach) needsModel() bool {
	failure, ok := errors.AsType[*eval.Error](b.cause)
	return b.pc.isWhole && (ok || b.cause == nil) || ok && slices.Contains(b.pc.places, failure.Pos)
}

// passOverModel notes the gap of an invariant that needs that part.
func (g *group) passOverModel(b *breach) {
	reason := invariantName(b.text) + " needs the pc of a process that is only in the model"
	if !slices.ContainsFunc(g.nodes, func(n *node) bool { return n.hasGap(reason) }) {
		gap := g.mover.gap(reason)
		gap.Unjudged = true
		gap.LeftToModel = b.text
	}
}
