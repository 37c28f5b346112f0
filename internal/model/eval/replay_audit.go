package eval

import (
	"slices"
	"sync"

	"instep/internal/front/ir"
	"instep/internal/front/optimise"
	"instep/internal/front/value"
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
		if rewritten := n.m.prog.rewritten(r.step); rewritten.Audited != nil {
			r.first = n.compileStep(r.step, rewritten.Fast)
			r.audit = &audit{first: n.compileStep(r.step, rewritten.Audited)}
			return
		}
	}
	r.first = n.compileStep(r.step, r.step.Body)
}

// rewritten optimises a step once for all nodes.
func (p *Program) rewritten(step *ir.Step) optimise.Rewritten {
	once, _ := p.rewrites.LoadOrStore(step, sync.OnceValue(func() optimise.Rewritten { return optimise.Step(step) }))
	return once.(func() optimise.Rewritten)()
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
		left = subtractSize(left, s.Value)
	}
	return left >= 0
}

// subtractSize takes the number of values in v from left. It stops counting below zero.
func subtractSize(left int, v value.Value) int {
	if v.Kind() < value.KindSeq || left < 0 {
		return left
	}
	left -= v.Len()
	if left >= 0 && !v.IsBig() {
		for _, item := range v.Items() {
			left = subtractSize(left, item)
		}
	} else if t := asTrie(v); t != nil && left >= 0 {
		for _, item := range t.all {
			left = subtractSize(left, item)
		}
	}
	return left
}
