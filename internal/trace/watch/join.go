package watch

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/engine/process/verdict"
	"instep/internal/trace/feed"
	"instep/internal/trace/verify"
)

// Verdicts gives the best report on each share, or nil, without waiting for any. No checker can judge a letter from
// another's groups, so what verify.Merge finds of those is added to the report on the reader's share. Nothing is stored.
func Verdicts(ctx context.Context, client *admin.Client, c *deploy.Cluster) []*verdict.Report {
	reports, _ := join(ctx, client, c)
	return reports
}

// join is Verdicts, and also gives the failure that no report has by itself, if there is one.
func join(ctx context.Context, client *admin.Client, c *deploy.Cluster) (reports []*verdict.Report, between *verify.Failure) {
	reports = client.Verdicts(ctx)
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
	whole := merge(c, parts)
	if whole.FirstBad == nil && len(whole.Gaps) == knownGaps {
		return reports, nil
	}
	shares := verdict.Shares(c)
	for _, gap := range whole.Gaps[knownGaps:] {
		addGap(reports[shareOfGroup(shares, c.Nodes[gap.Node].Group).ID])
	}
	if bad := whole.FirstBad; bad != nil && !slices.ContainsFunc(parts, func(part *verify.Result) bool { return part.FirstBad == bad }) {
		setFailure(reports[shareOfGroup(shares, bad.Group).ID], bad)
		between = bad
	}
	return reports, between
}

// merge is verify.Merge for the checkers' reports, which rest on copies.
func merge(c *deploy.Cluster, parts []*verify.Result) *verify.Result {
	whole := verify.Merge(parts...)
	whole.SettleLetters(feed.Generations(c))
	return whole
}

const (
	joinEvery = 30 * time.Second
	// A stored failure stays, so it waits for reports that are out of date to be renewed.
	joinPatience = 2 * time.Minute
)

// Joiner makes a bad letter between two checkers the verdict on its reader's share, which the metrics show.
// The zero value is ready.
type Joiner struct {
	since time.Time // since when each look has found such a letter; zero if the last found none
}

// Look joins the reports. It stores a failure once there has been one for joinPatience.
func (j *Joiner) Look(ctx context.Context, client *admin.Client, c *deploy.Cluster, now time.Time) error {
	_, bad := join(ctx, client, c)
	if bad == nil {
		j.since = time.Time{}
		return nil
	}
	if j.since = cmp.Or(j.since, now); now.Sub(j.since) < joinPatience {
		return nil
	}
	return Overrule(ctx, client, c, bad)
}

// joinReports looks at all reports now and then, while this machine's is the latest on the first share.
func (c *checker) joinReports(ctx context.Context) {
	var joiner Joiner
	for machine.Sleep(ctx, joinEvery) == nil {
		if last, _ := verdict.Load(c.Cluster, 0); last == nil || last.Machine != c.name {
			continue
		}
		now := c.Current()
		client, err := admin.NewClient(now)
		if err == nil {
			err = joiner.Look(ctx, client, now, time.Now())
			client.Close()
		}
		if err != nil {
			c.log.Warn("cannot join the checkers' reports", "error", err)
		}
	}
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
