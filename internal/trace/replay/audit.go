package replay

import "slices"

// A node runs its steps as package optimise has rewritten them, and records digests of those edits, so replay
// makes the same. The design as it was written is what counts, though, so replay runs the audited form, which
// also computes each rewritten value as written, and compares. For most spellings the two values share all but
// the change, and every run is audited. A spelling that builds a large value anew runs up a debt, and while
// that is too large, the step runs without the audit. Work is counted in items, so no clock has a say.

const (
	// maxDebt is the work that the audits of one step of one node may do beyond what its runs have paid for.
	maxDebt = 1 << 22
	// repaid is the work that each run pays for.
	repaid = 16
)

// compile chooses the forms of the step that are to run.
func (r *Replay) compile() {
	n := r.node
	body := r.step.Body
	if !n.AsWritten {
		rewritten := n.program.rewritten(r.step)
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
	debt := &n.debts[r.index]
	*debt = max(*debt-repaid, 0)
	if *debt > maxDebt {
		n.finish(r.first)
		return
	}
	before := n.arena.Bulk
	n.finish(r.audited)
	*debt += n.arena.Bulk - before
}
