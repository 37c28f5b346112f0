package watch

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/verdict"
	"instep/internal/trace/verify"
)

// Acknowledge has the checkers go on past the failures that their reports show, and gives the number of those.
func Acknowledge(ctx context.Context, c *deploy.Cluster) (failures int, err error) {
	client, err := admin.NewClient(c)
	if err != nil {
		return 0, err
	}
	shares := verdict.Shares(c)
	for _, failed := range Verdicts(ctx, client, c) {
		if failed == nil || failed.Result != verdict.Fail {
			continue
		}
		next := &verdict.Report{
			Share: failed.Share, Machine: failed.Machine, Rank: failed.Rank, Sent: time.Now(), Acknowledged: failed.Acknowledged + 1, Skips: true,
			Findings: verdict.Findings{Result: verdict.None, Events: failed.Events},
		}
		if bad := detailOf(failed).FirstBad; bad != nil {
			next.AcknowledgedAt = max(failed.AcknowledgedAt, bad.Clock)
		}
		if failed.Machine == "" {
			err = verdict.Store(c, next)
		} else {
			err = publishToCheckers(ctx, client, shares[failed.Share], next)
		}
		if err != nil {
			return failures, err
		}
		failures++
	}
	return failures, nil
}

// mayBlameARightRun reports whether a report has the failure that a check gave after forgetting which letters were sent.
func mayBlameARightRun(r *verdict.Report) bool {
	return r.Result == verdict.Fail && !r.RecallsLetters && strings.Contains(r.FirstBad, verify.UnsentLetter)
}

// repeatsAcknowledged reports whether a worker has failed where an operator has had the check go on. Only the machine
// that was checking then has fetched the checkpoints after the failure, so any other begins before it.
func (d *duty) repeatsAcknowledged(u *update) bool {
	if u.Result != verdict.Fail || d.skipped {
		return false
	}
	bad := detailOf(&verdict.Report{Findings: u.Findings}).FirstBad
	return bad != nil && d.report.Acknowledged > 0 && bad.Clock <= d.report.AcknowledgedAt
}

// publishToCheckers succeeds if any of a share's checkers has taken the report.
func publishToCheckers(ctx context.Context, client *admin.Client, share verdict.Share, r *verdict.Report) error {
	var refusals []error
	for _, name := range share.Checkers {
		if _, err := client.Publish(ctx, name, r); err != nil {
			refusals = append(refusals, err)
		}
	}
	if len(refusals) < len(share.Checkers) {
		return nil
	}
	return fmt.Errorf("no checker of groups %v answers: %w", share.Groups, errors.Join(refusals...))
}
