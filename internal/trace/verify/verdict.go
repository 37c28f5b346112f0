package verify

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// conclude judges the ends of the logs, and gives the verdict.
func (r *run) conclude(failed bool) (*Result, error) {
	errs := make([]error, len(r.logs))
	parallel(r.Workers, len(r.logs), func(_, i int) {
		r.logs[i].hurried = failed && r.Follow
		errs[i] = r.logs[i].finish()
	})
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	r.finish()
	result := r.verdict()
	for i, l := range r.logs {
		if r.Follow && !r.Foreign && !failed && result.FirstBad == nil && len(r.awaited) == 0 {
			errs[i] = l.mark(true)
		}
	}
	return result, errors.Join(errs...)
}

// finish judges the reads that were waiting for more of their senders' logs.
func (r *run) finish() {
	r.concluded = true
	for _, g := range r.groups {
		g.finish()
	}
}

// verdict is that on what has been judged so far. It changes nothing.
func (r *run) verdict() *Result {
	result := &Result{
		Result: Pass, Gaps: []Gap{}, LostTails: []LostTail{}, Invariants: r.Invariants,
		Bytes: r.earlierBytes, Clock: r.clock, Seconds: time.Since(r.began).Seconds(),
	}
	for _, g := range r.groups {
		result.Messages += g.messages
		result.Cuts += g.cuts
		result.Unexecuted = r.model.unexecuted
		result.Clock = min(result.Clock, g.judgedUpTo())
	}
	for _, n := range r.nodes {
		r.addNode(result, n)
	}
	for _, l := range r.logs {
		result.Nodes += len(l.wantedSlots())
		if r.Follow && !r.concluded {
			// A log that has just gone quiet may be that of a lost machine, which the verdict does not name yet.
			result.Clock = min(result.Clock, l.known)
		}
		result.Bytes += max(l.checked-l.start, 0)
		if r.concluded && l.failure != nil && (l.checked >= l.position || result.FirstBad == nil) {
			result.FirstBad = earlier(result.FirstBad, r.logFailure(l, l.failure))
		} else if r.model == nil {
			result.Gaps = append(result.Gaps, Gap{Host: l.id, Node: -1, Lost: true, Reason: missingLog})
		}
	}
	if f := result.FirstBad; f != nil && f.Limit {
		reason := fmt.Sprintf("the check ends here, since the evaluator cannot follow: %s: %s", f.Pos, f.Reason)
		result.FirstBad = nil
		result.Gaps = append(result.Gaps, Gap{Host: f.Host, Node: f.Node, After: f.Event - 1, Reason: reason, Limit: true})
	}
	if len(r.awaited) > 0 || slices.ContainsFunc(r.nodes, r.isStarting) {
		result.Awaited = r.awaited
		result.Clock = 0
	}
	r.sortGaps(result)
	if r.behind {
		result.Gaps = append(result.Gaps, Gap{Host: -1, Node: -1, Reason: "the check was interrupted before it had caught up with the logs"})
	}
	if r.concluded && result.Steps == 0 && result.CheckedBefore == 0 && len(result.Gaps) == 0 {
		result.Gaps = append(result.Gaps, Gap{Host: -1, Node: -1, Reason: "the recording holds no step"})
	}
	result.decide()
	return result
}

func (r *run) addNode(result *Result, n *node) {
	result.Events += n.checked()
	result.Steps += n.steps
	result.Checkpoints += n.checkpoints
	result.Restarts += n.restarts
	result.CheckedBefore += n.checkedBefore
	result.Gaps = append(result.Gaps, r.settledGaps(n)...)
	if reason := n.log.quietEnd; reason != "" && !r.concluded {
		result.Gaps = append(result.Gaps, Gap{Host: n.log.id, Node: n.id, After: n.events, Reason: reason, Lost: true})
	}
	result.FirstBad = earlier(result.FirstBad, n.failure)
	if n.stop != nil {
		stop := *n.stop
		if r.Redact {
			stop.Reason = "(left out)"
		}
		result.Stopped = append(result.Stopped, stop)
	}
}

// sortGaps turns into lost tails the gaps that no surviving event depends on,
// and into a failure the first loss that no listed fault explains.
func (r *run) sortGaps(result *Result) {
	all := result.Gaps
	result.Gaps = []Gap{}
	for _, gap := range all {
		result.Unrecorded += gap.Messages
		if gap.Lost && r.Losses != nil && !slices.Contains(r.Losses, gap.Host) && result.FirstBad == nil {
			result.FirstBad = r.unexplained(gap)
		}
		group := gap.Node / r.recording.Replicas
		if gap.Lost && !gap.Damaged && gap.Messages == 0 && gap.Node >= 0 && r.group(group).hasEvents() {
			tail := LostTail{Node: gap.Node, Group: group, Host: gap.Host, LastEvent: gap.After, Reason: gap.Reason, Note: unknownReplies}
			result.LostTails = append(result.LostTails, tail)
		} else {
			result.Gaps = append(result.Gaps, gap)
		}
	}
}

func (r *run) unexplained(gap Gap) *Failure {
	l := r.logs[slices.IndexFunc(r.logs, func(l *hostLog) bool { return l.id == gap.Host })]
	f := r.logFailure(l, &Failure{Reason: gap.Reason + ", and no listed fault explains that"})
	if gap.Node >= 0 {
		f.Node = gap.Node
		f.Group = gap.Node / r.recording.Replicas
		f.Event = gap.After + 1
	}
	return f
}

// hasEvents reports whether any of the group's run has been checked.
func (g *group) hasEvents() bool {
	return slices.ContainsFunc(g.nodes, func(n *node) bool { return n.steps > 0 || n.checkedBefore > 0 })
}

// logFailure places a fault of a whole log after the last good event of its first node.
func (r *run) logFailure(l *hostLog, f *Failure) *Failure {
	f.Layer = LayerLog
	f.Host = l.id
	f.Node = -1
	f.Event = 1
	f.Clock = l.seen + 1
	if slots := l.wantedSlots(); len(slots) > 0 {
		first := l.Nodes[slots[0]]
		f.Group = first.Group
		f.Node = first.Group*r.recording.Replicas + first.Index
		if r.model != nil {
			f.Event = r.group(first.Group).nodes[first.Index].events + 1
		}
	}
	return f
}

// decide sets Result by what was found.
func (r *Result) decide() {
	switch {
	case r.FirstBad != nil:
		r.Result = Fail
	case len(r.Gaps) > 0:
		r.Result = Gaps
	default:
		r.Result = Pass
	}
}

// Merge is the verdict on several sets of groups of one cluster, given the verdict on each.
func Merge(results ...*Result) *Result {
	whole := &Result{Gaps: []Gap{}, LostTails: []LostTail{}}
	for i, part := range results {
		whole.Events += part.Events
		whole.Bytes += part.Bytes
		whole.FirstBad = earlier(whole.FirstBad, part.FirstBad)
		whole.Gaps = append(whole.Gaps, part.Gaps...)
		whole.LostTails = append(whole.LostTails, part.LostTails...)
		whole.Stopped = append(whole.Stopped, part.Stopped...)
		whole.Unrecorded += part.Unrecorded
		whole.Nodes += part.Nodes
		whole.Steps += part.Steps
		whole.Messages += part.Messages
		whole.Restarts += part.Restarts
		whole.Checkpoints += part.Checkpoints
		whole.CheckedBefore += part.CheckedBefore
		whole.Unexecuted = union(whole.Unexecuted, part.Unexecuted)
		whole.Invariants = union(whole.Invariants, part.Invariants)
		whole.Cuts += part.Cuts
		whole.Seconds = max(whole.Seconds, part.Seconds)
		if i == 0 || part.Clock < whole.Clock {
			whole.Clock = part.Clock
		}
	}
	whole.decide()
	return whole
}

// union adds to a list those names that it lacks.
func union(names, more []string) []string {
	for _, name := range more {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}
