package eval

import (
	"instep/internal/ir"
	"instep/internal/optimise"
	"instep/internal/value"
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
)

// compile chooses the form of the step that is to run.
func (r *Replay) compile() func() {
	n := r.node
	form := func(body []ir.Stmt) func() {
		return replayer{Node: n, step: r.step}.block(n.live(r.step.Process), body, ways{next: func() {}})
	}
	rewritten := optimise.Step(r.step)
	if n.AsWritten || rewritten.Audited == nil {
		return form(r.step.Body)
	}
	fast, audited := form(rewritten.Fast), form(rewritten.Audited)
	runs := 0
	return func() {
		runs++
		if (runs <= firstAudits || runs%auditPeriod == 0) && n.isSmall() {
			audited()
		} else {
			fast()
		}
	}
}

func (n *Node) isSmall() bool {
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
	if left -= v.Len(); left >= 0 && !v.IsBig() {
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
