package verify

import (
	"errors"
	"fmt"
	"regexp"
	"slices"

	"instep/internal/model/eval"
)

// What is beyond a limit of the evaluator may be right or wrong, so it makes a gap, and never a failure.

const cannotFollow = "since the evaluator cannot follow"

func notJudged(what string, limit *eval.Error) string {
	return fmt.Sprintf("%s is not judged, %s: %s: %s", what, cannotFollow, limit.Pos, limit.Msg)
}

// quoting matches the ends of those reasons of gaps that have a message of the evaluator, which may quote recorded values.
var quoting = regexp.MustCompile(`(?s)(` + cannotFollow + `(?:: \S+:\d+:\d+)?|` + noLongerHeld + ` \S+): .*`)

// redactGaps leaves those messages out. It goes by the text, which is all that the marks have.
func (r *Result) redactGaps() {
	for i, gap := range r.Gaps {
		r.Gaps[i].Reason = quoting.ReplaceAllString(gap.Reason, "$1 (values are left out)")
	}
}

// noteLimit notes a gap at the first event at which something could not be judged.
func (n *node) noteLimit(what string, limit *eval.Error) {
	reason := notJudged(what, limit)
	if !n.hasGap(reason) {
		n.gap(Limit, reason)
	}
}

// unauditedGaps has a gap for each rewritten statement that the node ran, and that was never compared with the design.
func (n *node) unauditedGaps() (gaps []Gap) {
	for _, pos := range n.state.NeverCompared() {
		reason := fmt.Sprintf("%s: instep has rewritten this statement, and no run of it could be compared with "+
			"the design's spelling, which builds too large a value", pos)
		gaps = append(gaps, *n.ownGap(&Gap{Kind: Limit, Reason: reason}, n.events))
	}
	return gaps
}

// passOverLimit notes the gap of an invariant that could not be judged at a cut. No node computes an
// invariant, so an overflow in one is a limit too. Reaching a limit is slow, so the tries become ever rarer.
func (g *group) passOverLimit(b *breach) {
	if b.needsModel() {
		g.passOverModel(b)
		return
	}
	limit, ok := errors.AsType[*eval.Error](b.cause)
	if !ok || !limit.Limit && !limit.Overflow {
		reason := invariantName(b.text) + " could not be evaluated on another version of the design"
		if !slices.ContainsFunc(g.nodes, func(n *node) bool { return n.hasGap(reason) }) {
			g.mover.gap(Unjudged, reason)
		}
		return
	}
	if g.retryAt == nil {
		g.retryAt = map[string]int64{}
	}
	if g.retryAt[b.text] == 0 {
		g.mover.noteLimit(invariantName(b.text), limit)
	}
	g.retryAt[b.text] = max(2*g.cuts, 1)
}

// BeyondLimit gives the result of a check that ended with err because a node's initial state is beyond a limit, or nil.
func BeyondLimit(err error) *Result {
	limit, ok := errors.AsType[*eval.Error](err)
	if !ok || !limit.Limit {
		return nil
	}
	result := &Result{Gaps: []Gap{RunGap(Limit, notJudged("the recording", limit))}}
	result.decide()
	return result
}
