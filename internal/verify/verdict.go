package verify

import (
	"errors"
	"fmt"
	"slices"
)

// conclude judges the ends of the logs, and gives the verdict.
func (r *run) conclude(failed bool) (*Result, error) {
	errs := make([]error, len(r.logs))
	parallel(r.Workers, len(r.logs), func(_, id int) { errs[id] = r.logs[id].finish() })
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	result := r.verdict()
	for _, l := range r.logs {
		if r.Follow && !r.Foreign && !failed && result.FirstBad == nil {
			errs[l.id] = l.mark(true)
		}
	}
	return result, errors.Join(errs...)
}

func (r *run) verdict() *Result {
	result := &Result{Result: Pass, Nodes: r.recording.Groups * r.recording.Replicas, Gaps: []Gap{}, Invariants: r.Invariants}
	for _, g := range r.groups {
		g.finish()
		result.Messages, result.Cuts = result.Messages+g.messages, result.Cuts+g.cuts
		result.Unexecuted = r.model.unexecuted
	}
	for _, n := range r.nodes {
		result.Events, result.Steps = result.Events+n.checked(), result.Steps+n.steps
		result.Checkpoints, result.Restarts = result.Checkpoints+n.checkpoints, result.Restarts+n.restarts
		result.CheckedBefore += n.checkedBefore
		result.Gaps = append(result.Gaps, n.allGaps()...)
		result.FirstBad = earlier(result.FirstBad, n.failure)
		if n.stop != nil {
			stop := *n.stop
			if r.Redact {
				stop.Reason = "(left out)"
			}
			result.Stopped = append(result.Stopped, stop)
		}
	}
	for _, l := range r.logs {
		result.Bytes += max(l.checked-l.start, 0)
		if l.failure != nil && (l.checked >= l.position || result.FirstBad == nil) {
			result.FirstBad = earlier(result.FirstBad, r.logFailure(l, l.failure))
		} else if r.model == nil {
			result.Gaps = append(result.Gaps, Gap{Host: l.id, Node: -1, Lost: true, Reason: l.lostTail})
		}
	}
	if f := result.FirstBad; f != nil && f.Limit {
		reason := fmt.Sprintf("the check ends here, since the evaluator cannot follow: %s: %s", f.Pos, f.Reason)
		result.FirstBad, result.Gaps = nil, append(result.Gaps, Gap{Host: f.Host, Node: f.Node, After: f.Event - 1, Reason: reason})
	}
	for _, gap := range result.Gaps {
		result.Unrecorded += gap.Messages
		if gap.Lost && r.Losses != nil && !slices.Contains(r.Losses, gap.Host) && result.FirstBad == nil {
			result.FirstBad = r.logFailure(r.logs[gap.Host], &Failure{Reason: gap.Reason + ", and no listed fault explains that"})
			if gap.Node >= 0 {
				result.FirstBad.Node, result.FirstBad.Group, result.FirstBad.Event = gap.Node, gap.Node/r.recording.Replicas, gap.After+1
			}
		}
	}
	if r.behind {
		result.Gaps = append(result.Gaps, Gap{Host: -1, Node: -1, Reason: "the check was interrupted before it had caught up with the logs"})
	}
	if result.Steps == 0 && result.CheckedBefore == 0 && len(result.Gaps) == 0 {
		result.Gaps = append(result.Gaps, Gap{Host: -1, Node: -1, Reason: "the recording holds no step"})
	}
	if result.FirstBad != nil {
		result.Result = Fail
	} else if len(result.Gaps) > 0 {
		result.Result = Gaps
	}
	return result
}

// logFailure places a fault of a whole log after the last good event of its first node.
func (r *run) logFailure(l *hostLog, f *Failure) *Failure {
	f.Layer, f.Host, f.Node, f.Event, f.Clock = LayerLog, l.id, -1, 1, l.clock+1
	if len(l.Nodes) > 0 {
		f.Group = l.Nodes[0].Group
		if f.Node = f.Group*r.recording.Replicas + l.Nodes[0].Index; r.model != nil {
			f.Event = r.nodes[f.Node].events + 1
		}
	}
	return f
}
