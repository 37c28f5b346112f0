package watch

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/verdict"
	"instep/internal/trace/verify"
)

// Overrule makes the failure of a replay the cluster's verdict, unless that has been acknowledged. A checker that
// samples an invariant may have passed the event. client is nil if all of the cluster's machines use this folder.
func Overrule(ctx context.Context, client *admin.Client, c *deploy.Cluster, bad *verify.Failure) error {
	share := shareOfGroup(verdict.Shares(c), bad.Group)
	r, _ := verdict.Load(c, share.ID)
	if client != nil {
		r = bestReport(ctx, client, c, share)
	}
	r = cmp.Or(r, &verdict.Report{Share: share.ID, Machine: share.Checkers[0]})
	if r.Result == verdict.Fail || bad.Clock <= r.AcknowledgedAt {
		return nil
	}
	setFailure(r, bad)
	r.Sent = time.Now()
	if client == nil {
		return verdict.Store(c, r)
	}
	return publishToCheckers(ctx, client, share, r)
}

func shareOfGroup(shares []verdict.Share, group int) verdict.Share {
	return shares[slices.IndexFunc(shares, func(s verdict.Share) bool { return slices.Contains(s.Groups, group) })]
}

func setFailure(r *verdict.Report, bad *verify.Failure) {
	detail := detailOf(r)
	detail.Result, detail.FirstBad = verify.Fail, bad
	r.Result, r.FirstBad, r.RecallsLetters = verdict.Fail, firstLine(bad), true
	r.Detail, _ = json.Marshal(detail) // its types cannot fail
}

// detailOf gives the result in a report, which is empty if that has none.
func detailOf(r *verdict.Report) (detail verify.Result) {
	if json.Unmarshal(r.Detail, &detail) != nil {
		return verify.Result{}
	}
	return detail
}

func firstLine(bad *verify.Failure) string {
	line, _, _ := strings.Cut(bad.String(), "\n")
	return line
}

// isOverruled reports whether this machine has been sent a failure that the duty lacks, or the acknowledgement of one.
func (d *duty) isOverruled() bool {
	last, _ := verdict.Load(d.Cluster, d.share.ID)
	if last == nil || last.Acknowledged < d.report.Acknowledged {
		return false
	}
	return last.Acknowledged > d.report.Acknowledged || last.Result == verdict.Fail && d.report.Result != verdict.Fail
}
