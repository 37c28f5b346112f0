package watch

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/process/budget"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/kernel"
	"instep/internal/engine/process/verdict"
	"instep/internal/trace/feed"
	"instep/internal/trace/verify"
)

// update is a line of a worker's output.
type update struct {
	verdict.Findings
	Hosts   []int  `json:"hosts,omitempty"` // of the share, by the cluster file that the worker has read
	Problem string `json:"problem,omitempty"`
	LastGap string `json:"last_gap,omitempty"`
	Awaited []int  `json:"awaited,omitempty"` // the hosts whose logs it waits for
	Silent  []int  `json:"silent,omitempty"`  // the hosts of which the copies bring nothing for now
	// LastCut is the clock after which it needs more log, or 0. That may be long after Until.
	LastCut uint64 `json:"last_cut,omitempty"`
	// Overlooked counts the gaps that no other check can close, since they are what other checks have missed.
	Overlooked int `json:"overlooked,omitempty"`
}

func waitsFor(host int) string { return fmt.Sprintf("the checker waits for the log of host %d", host) }

// lacksMost reports whether the worker goes on without most of a share's hosts.
func (u *update) lacksMost(share verdict.Share) bool { return len(u.Silent) > len(share.Hosts)/2 }

// explainSilence says why it does, if it does. Only the keeper knows which hosts have failed to answer.
func (u *update) explainSilence(share verdict.Share, isUnreachable func(host int) bool) {
	if !u.lacksMost(share) {
		return
	}
	unreachable := 0
	for _, host := range u.Silent {
		if isUnreachable(host) {
			unreachable++
		}
	}
	all := len(share.Hosts)
	u.Problem = fmt.Sprintf("the checker is fetching the recordings of %d of its %d hosts", len(u.Silent)-unreachable, all)
	if unreachable > all/2 {
		u.Problem = fmt.Sprintf("the checker cannot reach %d of its %d hosts", unreachable, all)
	}
}

// worker follows one share's copies.
type worker struct {
	cluster   *deploy.Cluster
	share     verdict.Share
	recording feed.Recording
	out       *json.Encoder
	unkept    error     // why some of the evidence is missing
	until     time.Time // as last reported
	cores     cores
}

// marksFile is where a machine keeps its progress in a share. On one machine, it is where every check looks for it.
func marksFile(c *deploy.Cluster, machine string, share int) string {
	if machine == "" {
		return feed.MarksFile(c)
	}
	return filepath.Join(verdict.Dir(c), fmt.Sprintf("marks-%d-%s.json", share, machine))
}

// Work follows one share until ctx ends or an event is bad. It writes a line of JSON about once a second.
func Work(ctx context.Context, c *deploy.Cluster, machine string, share int, skip verify.Skip, out io.Writer) error {
	shares := verdict.Shares(c)
	if share < 0 || share >= len(shares) {
		return fmt.Errorf("the cluster has no share %d", share)
	}
	design, err := verify.Open(filepath.Join(c.Dir, "design"), c.Replicas)
	if err != nil {
		return err
	}
	w := &worker{cluster: c, share: shares[share], recording: feed.OfKeeper(c, share), out: json.NewEncoder(out)}
	w.cores = cores{most: runtime.GOMAXPROCS(0), measured: time.Now()}
	w.recording.Marks = marksFile(c, machine, share)
	options := verify.Options{
		Follow: true, Endless: true, Skip: skip, Invariants: design.Settings.Invariants,
		Report: w.progress, Alert: w.alert, Memory: budget.OfMachine(c, machine), Saver: mirror.NewSaver(mirror.TaskOf(c, share)),
	}
	_, disk, err := kernel.SpaceAt(c.Dir)
	if err != nil {
		return err
	}
	options.MaxHeld = min(cmp.Or(c.DiskMiB<<20, disk/2)/8, verify.MaxHeld) // a host gives its pin only half of its budget
	if len(shares) > 1 {
		options.Groups = w.share.Groups
	}
	result, err := verify.Run(ctx, design, w.recording, options)
	if err != nil {
		return err
	}
	if result.Result == verify.Fail {
		return w.conclude(ctx, design, result)
	}
	if ctx.Err() == nil {
		w.progress(result) // the evaluator has reached a limit
	}
	return nil
}

// progress reports a verdict so far. A failure is left to alert, since a log's end has yet to be judged.
func (w *worker) progress(result *verify.Result) {
	if result.Result != verify.Fail {
		_ = w.out.Encode(w.describe(result)) // without a reader, the worker is about to be killed
	}
	w.cores.follow(time.Since(w.until) + aheadOf(result))
}

func (w *worker) describe(result *verify.Result) update {
	u := update{Findings: verdict.Findings{
		Result: string(result.Result), Events: result.Events + result.CheckedBefore, Sampled: result.Sampled,
		Gaps: len(result.Gaps), LostTails: len(result.LostTails), Pins: result.Pins, Held: result.Held, UnreadAfter: result.UnreadAfter,
	}}
	if u.Overlooked = result.CountGaps(verify.Overlooked); len(result.Gaps) > 0 {
		u.LastGap = result.Gaps[len(result.Gaps)-1].String()
	}
	if len(result.Awaited) > 0 {
		u.Awaited = result.Awaited
		u.Problem = waitsFor(result.Awaited[0])
	}
	// A keeper that is cut off sees hosts that are down, which says nothing about the present.
	u.Silent = result.Unavailable
	for _, tail := range result.LostTails {
		if tail.AtMost == 0 && slices.Contains(u.Silent, tail.Host) {
			u.Unconfirmed++
		}
	}
	if !u.lacksMost(w.share) && result.Clock > 0 {
		w.until = time.UnixMicro(int64(result.Clock))
		u.LastCut = result.LastCut
	}
	u.Hosts = w.share.Hosts
	u.Until = w.until
	u.Ahead = aheadOf(result)
	if result.FirstBad != nil {
		u.Evidence = w.evidenceDir(result.FirstBad)
		u.FirstBad, u.RecallsLetters = firstLine(result.FirstBad), true
	} else if u.Events == 0 {
		u.Result = verdict.None
		u.Gaps = 0
	}
	u.Detail, _ = json.Marshal(result) // its types cannot fail
	return u
}

// aheadOf is how far the logs' clock is ahead of this machine's time of day, if it is.
func aheadOf(result *verify.Result) time.Duration {
	return max(time.Until(time.UnixMicro(int64(result.Latest))), 0)
}
