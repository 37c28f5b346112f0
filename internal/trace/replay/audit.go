package replay

import (
	"slices"

	"instep/internal/model/eval"
)

// A node runs its steps as package optimise has rewritten them, and records digests of those edits, so replay
// makes the same. The design as it was written is what counts, though, so replay runs the audited form, which
// also computes each rewritten value as written, and compares. That is free while the values are small. For a
// large one it copies a path of a tree or, in some spellings, the whole value, and the step runs up a debt.
// Work is counted in items of collections, so no clock has a say in which runs are audited.

const (
	// maxDebt is the work after which the audits of one step of one node pause. Each run repays one item.
	maxDebt = 1 << 22
	// resumeDebt is that at which they go on. They come in long bursts, since a tree
	// that an audit has shared is copied bit by bit by all the edits that follow.
	resumeDebt = maxDebt * 3 / 4
)

// budget is what the audits of one step of one node have cost.
type budget struct {
	debt   int
	paused bool
}

// compile chooses the forms of the step that are to run.
func (r *Replay) compile() {
	n := r.node
	body := r.step.Body
	if !n.AsWritten {
		rewritten := n.program.rewritten(r.step)
		if rewritten.OutOfFuel && n.HalfRewritten {
			panic(&eval.Error{Pos: r.step.Pos, Limit: true, Msg: "release 0.3.0 may have miscompiled this step"})
		}
		body = rewritten.Fast
		if rewritten.Audited != nil {
			r.audited = n.compileStep(r.step, rewritten.Audited)
		}
	}
	r.first = n.compileStep(r.step, body)
	r.index = slices.Index(r.step.Process.Steps, r.step)
	for _, p := range n.processes[:slices.Index(n.processes, r.step.Process)] {
		r.index += len(p.Steps)
	}
}

// runWithinBudget runs the audited form of the step, unless its audits are too far in debt.
func (r *Replay) runWithinBudget() {
	n := r.node
	b := &n.budgets[r.index]
	b.debt = max(b.debt-1, 0)
	b.paused = b.debt > maxDebt || b.paused && b.debt > resumeDebt
	if b.paused {
		n.finish(r.first)
		return
	}
	before := n.arena.Bulk
	n.finish(r.audited)
	b.debt += n.arena.Bulk - before
}
