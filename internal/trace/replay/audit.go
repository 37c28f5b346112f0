package replay

import (
	"slices"

	"instep/internal/model/eval"
)

// A node runs its steps as package optimise has rewritten them, and records digests of those edits, so replay
// runs the same. The design as it was written is what counts, though. While a node's state is small enough for
// that to be quick, replay therefore also computes each rewritten assignment as written, and compares.

const (
	// The first runs of a step are audited, and then one in auditPeriod.
	firstAudits = 2048
	auditPeriod = 512
	// maxAudited is the most values that the state may have for an audit.
	maxAudited = 2048
	// skippedAudits is how many go by before a state that was too large is measured again.
	skippedAudits = 16
)

// audit is the form of a step that compares.
type audit struct {
	first *instruction
	runs  int // of the step, in either form
}

// compile chooses the forms of the step that are to run.
func (r *Replay) compile() {
	n := r.node
	if !n.AsWritten {
		if rewritten := n.program.rewritten(r.step); rewritten.Audited != nil {
			r.first = n.compileStep(r.step, rewritten.Fast)
			r.audit = &audit{first: n.compileStep(r.step, rewritten.Audited)}
			return
		}
	}
	r.first = n.compileStep(r.step, r.step.Body)
}

func (a *audit) isDue(n *Node) bool {
	a.runs++
	switch {
	case a.runs > firstAudits && a.runs%auditPeriod != 0:
	case n.unaudited > 0:
		n.unaudited--
	case n.isSmall():
		return true
	default:
		n.unaudited = skippedAudits
	}
	return false
}

func (n *Node) isSmall() bool {
	if slices.ContainsFunc(n.Slots, func(s *Slot) bool { return s.Value.IsBig() && s.Value.Len() > maxAudited }) {
		return false
	}
	left := maxAudited
	for _, s := range n.Slots {
		left = eval.SubtractSize(left, s.Value)
	}
	return left >= 0
}
