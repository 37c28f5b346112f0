package watch

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/engine/process/verdict"
	"instep/internal/trace/verify"
)

const (
	// patience is how long Await waits for checkers that make no progress.
	patience = 20 * time.Second
	// A checker that has taken a share over shows none until it has replayed up to the marks, so one that names no problem gets this long.
	startPatience = 2 * time.Minute
)

// patienceWith is how long to wait without progress, given the reports that are behind.
func patienceWith(behind []*verdict.Report) time.Duration {
	isStuck := func(r *verdict.Report) bool { return !isFresh(r) || r.Problem != "" && !r.Pending }
	if len(behind) == 0 || slices.ContainsFunc(behind, isStuck) {
		return patience
	}
	return startPatience
}

// goals has, by share, the clock that its hosts had reached when they were asked. No time of day comes into that.
type goals map[int]time.Time

// askClocks gives the hosts' clocks, by id. That of one which does not answer is 0.
func askClocks(ctx context.Context, client *admin.Client, c *deploy.Cluster) []uint64 {
	clocks := make([]uint64, len(c.Hosts))
	admin.Each(c.HostIDs(), func(host int) (err error) {
		clocks[host], err = client.Clock(ctx, host)
		return err
	})
	return clocks
}

func goalsOf(shares []verdict.Share, clocks []uint64) goals {
	all := goals{}
	for _, share := range shares {
		for _, host := range share.Hosts {
			if reached := time.UnixMicro(int64(clocks[host])); clocks[host] > 0 && reached.After(all[share.ID]) {
				all[share.ID] = reached
			}
		}
	}
	return all
}

// isReached reports whether a report is final, or covers all that its share had recorded by a time.
func (g goals) isReached(r *verdict.Report, began time.Time) bool {
	goal, ok := g[r.Share]
	if !ok {
		goal = began.Add(r.Ahead) // no host has said, so the checker's reckoning must do
	}
	return r.Result == verdict.Fail || !r.Until.Before(goal)
}

// holdBack takes a report back to before its goal if its checker has not read a host up to the clock with which
// that answered. The host may have recorded anything until then, whatever has become of it since.
func (g goals) holdBack(r *verdict.Report, clocks []uint64) {
	if r == nil || r.Until.Before(g[r.Share]) {
		return
	}
	for host, clock := range clocks {
		if after, isUnread := r.UnreadAfter[host]; isUnread && after < clock {
			r.Until = g[r.Share].Add(-time.Microsecond)
			r.Problem = fmt.Sprintf("host %d has answered, but its checker gets nothing from it", host)
			return
		}
	}
}

// Await gives the checkers' verdict on the whole run up to now. It waits for as long as they are catching up,
// and calls progress meanwhile. What they have not reached is a gap, and it does not wait for one that has a hole ahead.
func Await(ctx context.Context, c *deploy.Cluster, progress func(verdict.Summary)) (*verify.Result, error) {
	client, err := admin.NewClient(c)
	if err != nil {
		return nil, err
	}
	began := time.Now()
	shares := verdict.Shares(c)
	clocks := askClocks(ctx, client, c)
	goals := goalsOf(shares, clocks)
	isBehind := func(r *verdict.Report) bool { return r == nil || !goals.isReached(r, began) }
	var reports []*verdict.Report
	var reached time.Time // by the share that is furthest behind
	var behind []*verdict.Report
	for moved := began; time.Since(moved) < patienceWith(behind); {
		reports = client.Verdicts(ctx)
		for _, r := range reports {
			goals.holdBack(r, clocks)
		}
		behind = slices.DeleteFunc(slices.Clone(reports), func(r *verdict.Report) bool { return !isBehind(r) || hasHoles(r) })
		if len(behind) == 0 || !slices.ContainsFunc(reports, isFresh) && time.Since(began) > verdict.Stale {
			break
		}
		progress(verdict.Summarise(reports))
		if now := earliest(behind); now.After(reached) {
			reached = now
			moved = time.Now()
		}
		if err := machine.Sleep(ctx, reportEvery/2); err != nil {
			return nil, err
		}
	}
	var results []*verify.Result
	for i, r := range reports {
		result, err := partOf(r)
		if err != nil {
			return nil, err
		}
		if r == nil || r.Detail == nil {
			result.Nodes = len(shares[i].Groups) * c.Replicas
		}
		if isBehind(r) {
			result.Gaps = append(result.Gaps, verify.RunGap(verify.Unfinished, lag(shares[i], r)))
		} else if r.Result == verdict.None {
			reason := fmt.Sprintf("machine %s has checked nothing of groups %v, as with no_check; `instep verify --replay` checks them here", r.Machine, shares[i].Groups)
			result.Gaps = append(result.Gaps, verify.RunGap(verify.Unfinished, reason))
		}
		results = append(results, result)
	}
	whole := merge(c, results)
	whole.Seconds = time.Since(began).Seconds()
	return whole, nil
}

// bestReport asks this folder and a share's machines for the report that is furthest on, with its marks. It gives nil if there is none.
func bestReport(ctx context.Context, client *admin.Client, c *deploy.Cluster, share verdict.Share) *verdict.Report {
	best, _ := verdict.Load(c, share.ID)
	if c.Local() {
		return best
	}
	for _, r := range client.Reports(ctx, share.Audience(c), admin.ReportsQuery{Share: share.ID, Detail: true}) {
		if r.Share == share.ID && r.Supersedes(best) {
			best = r
		}
	}
	return best
}

// FetchMarks writes to a file the progress of a share's checker on another machine. The file is empty if there is none.
func FetchMarks(ctx context.Context, client *admin.Client, c *deploy.Cluster, share verdict.Share, file string) error {
	best := bestReport(ctx, client, c, share)
	var marks []byte
	if best != nil {
		marks = best.Marks
	}
	return os.WriteFile(file, marks, 0o600)
}

// MayClose reports whether a checker in this folder is at work, and has found fewer gaps than these.
func MayClose(c *deploy.Cluster, gaps []verify.Gap) bool {
	return slices.ContainsFunc(verdict.LoadAll(c), func(r *verdict.Report) bool {
		_, isRunning := machine.Holder(c.Dir, machine.CheckerLock(r.Machine))
		return isRunning && r.Result != verdict.Fail && r.Gaps < len(gaps) && time.Since(r.Sent) < verdict.Stale
	})
}

func hasHoles(r *verdict.Report) bool { return r != nil && len(r.Holes) > 0 }

func isFresh(r *verdict.Report) bool { return r != nil && time.Since(r.Sent) < patience }

func earliest(reports []*verdict.Report) (until time.Time) {
	for i, r := range reports {
		if r == nil {
			return time.Time{}
		}
		if i == 0 || r.Until.Before(until) {
			until = r.Until
		}
	}
	return until
}

// lag says how much of a share has not been checked.
func lag(share verdict.Share, r *verdict.Report) string {
	text := fmt.Sprintf("no checker has reported on groups %v", share.Groups)
	if r != nil && !r.Until.IsZero() {
		text = fmt.Sprintf("the last %.0f s of groups %v have not been checked", r.Behind(time.Now()).Seconds(), share.Groups)
	}
	if r != nil && r.Problem != "" {
		text += ": " + r.Problem
	}
	return text
}

// Remembered adds to the result of a replay what the cluster's checkers have found in events that may since have been
// deleted, or between that replay's cuts: a bad event, unless admits turns it down, or the gap of an acknowledged one.
func Remembered(ctx context.Context, client *admin.Client, c *deploy.Cluster, result *verify.Result, admits func(*verify.Failure) *verify.Failure) *verify.Result {
	var found verify.Result
	for _, share := range verdict.Shares(c) {
		r := bestReport(ctx, client, c, share)
		if r == nil {
			continue
		}
		if r.Skips {
			found.Gaps = append(found.Gaps, verify.RunGap(verify.Acknowledged, verify.AcknowledgedFailure))
		}
		if r.Result != verdict.Fail || result.FirstBad != nil || found.FirstBad != nil {
			continue
		}
		// Damage to the checker's copy says nothing about the logs that the replay has read.
		if bad := detailOf(r).FirstBad; bad != nil && bad.Layer != verify.LayerLog {
			found.FirstBad = admits(bad)
		}
	}
	found.Clock = result.Clock
	return verify.Merge(result, &found)
}
