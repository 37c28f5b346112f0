package watch

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/verdict"
	"instep/internal/trace/verify"
)

// Verdicts gives the best report on each share, or nil, without waiting for any. No checker can judge a letter from
// another's groups, so what verify.Merge finds of those is added to the report on the reader's share. Nothing is stored.
func Verdicts(ctx context.Context, client *admin.Client, c *deploy.Cluster) []*verdict.Report {
	reports := client.Verdicts(ctx)
	var parts []*verify.Result
	knownGaps := 0
	for _, r := range reports {
		part, err := partOf(r)
		if err != nil {
			r.Problem = err.Error()
			addGap(r)
			continue
		}
		if part.Letters != nil {
			// A node whose log had ended by this report may have come back, and been heard by a checker that is further on.
			for node, clock := range part.Letters.Replayed {
				part.Letters.Replayed[node] = min(clock, part.Clock)
			}
		}
		parts = append(parts, part)
		knownGaps += len(part.Gaps)
	}
	whole := verify.Merge(parts...)
	if whole.FirstBad == nil && len(whole.Gaps) == knownGaps {
		return reports
	}
	shares := verdict.Shares(c)
	for _, gap := range whole.Gaps[knownGaps:] {
		addGap(reports[shareOfGroup(shares, c.Nodes[gap.Node].Group).ID])
	}
	if bad := whole.FirstBad; bad != nil && !slices.ContainsFunc(parts, func(part *verify.Result) bool { return part.FirstBad == bad }) {
		setFailure(reports[shareOfGroup(shares, bad.Group).ID], bad)
	}
	return reports
}

// partOf is what a report, which may be nil, gives to verify.Merge.
func partOf(r *verdict.Report) (*verify.Result, error) {
	part := &verify.Result{}
	if r == nil {
		return part, nil
	}
	if r.Detail != nil {
		if err := json.Unmarshal(r.Detail, part); err != nil {
			return nil, fmt.Errorf("the report of machine %s: %w", r.Machine, err)
		}
	}
	for _, host := range r.Holes {
		part.Gaps = append(part.Gaps, verify.Gap{Kind: verify.Deleted, Host: host, Node: -1, Reason: verdict.HoleReason(host)})
	}
	return part, nil
}

func addGap(r *verdict.Report) {
	r.Gaps++
	if r.Result != verdict.Fail {
		r.Result = verdict.Gaps
	}
}
