package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/engine/process/tune"
	"instep/internal/engine/process/verdict"
	"instep/internal/ops/cluster"
	"instep/internal/trace/agent"
	"instep/internal/trace/feed"
	"instep/internal/trace/page"
	"instep/internal/trace/verify"
	"instep/internal/trace/watch"
)

// recordingFlags say which recording is read, and with which design.
type recordingFlags struct {
	folderFlag
	Design string   `path:"" placeholder:"DESIGN" help:"Use this design, and not the one that the cluster was built from."`
	Lib    []string `path:"" placeholder:"DIR" sep:"none" help:"A folder to search for modules."`
	Redact bool     `help:"Leave recorded keys and values out."`

	// These are set by open.
	cluster  *deploy.Cluster
	machines *agent.Machines
}

// built is the cluster's copy of its design.
func (f *recordingFlags) built() string { return filepath.Join(f.Dir, "design") }

// open loads the design, and finds the machines through their hosts.
func (f *recordingFlags) open(ctx context.Context) (*verify.Design, error) {
	m, err := cluster.Open(f.Dir)
	if err == nil {
		err = m.TryFollowMoves(ctx)
	}
	if err != nil {
		return nil, err
	}
	f.cluster = m.Cluster
	if f.machines, err = agent.Running(ctx, m.Cluster); err != nil {
		return nil, err
	}
	path := cmp.Or(f.Design, f.built())
	return deploy.AsOperator(path, func() (*verify.Design, error) { return verify.Open(path, m.Replicas, f.Lib...) })
}

// recordingOf is that of the share which has a group.
func (f *recordingFlags) recordingOf(group int) feed.Recording {
	shares := verdict.Shares(f.cluster)
	i := slices.IndexFunc(shares, func(s verdict.Share) bool { return slices.Contains(s.Groups, group) })
	return f.machines.Recording(shares[max(i, 0)])
}

type verifyCmd struct {
	recordingFlags
	Follow     bool     `help:"Keep up with a running cluster until it stops or Ctrl-C, and let it delete what has been checked."`
	Invariant  []string `sep:"none" placeholder:"FORMULA" help:"Also evaluate this after every step of each group. May be repeated."`
	Lost       *[]int   `placeholder:"HOST" help:"The hosts that lost power or a disk; -1 for none. A gap on any other is then a failure, unless it has taken their nodes."`
	SkipMacros bool     `help:"Hold resources to the real ones' rules only, and do not execute the design's own mapping macros."`
	Sample     bool     `help:"Evaluate invariants of several nodes or of large values only now and then, as a busy checker does. It may miss a short violation."`
	HTML       string   `path:"" name:"html" placeholder:"FILE" help:"Also write the report as one HTML page, with a diagram around the bad event."`
	Workers    int      `placeholder:"N" help:"How many cores to use. The default is all."`

	Replay bool   `help:"On several machines, fetch all that the hosts keep and replay it here, instead of asking their checkers."`
	Serve  string `xor:"side" placeholder:"MACHINE" help:"Serve this machine's logs to a --remote check, until Ctrl-C."`
	Remote bool   `xor:"side" help:"Check a cluster on several machines, on each of which verify --serve is running."`
	Port   int    `default:"6999" help:"The port of --serve on each machine."`
}

// progressEvery is the time between lines of progress.
const progressEvery = 5 * time.Second

func (c *verifyCmd) Run(ctx context.Context, out *Output) error {
	if c.Workers < 0 {
		return errors.New("--workers cannot be negative")
	}
	design, err := c.open(ctx)
	if err != nil {
		return err
	}
	if c.Serve != "" {
		return agent.Serve(ctx, c.cluster, c.Serve, c.Port, func(address string) {
			out.Progress("machine %s serves its logs for `instep verify --remote` at %s", c.Serve, address)
		})
	}
	if c.Remote {
		if c.machines, err = agent.Served(ctx, c.cluster, c.Port); err != nil {
			return err
		}
	}
	verify.TuneCollector(tune.Batch)
	opts := verify.Options{
		Workers: c.Workers, Follow: c.Follow, Foreign: c.Design != "", Redact: c.Redact, SkipMacros: c.SkipMacros,
		Invariants: append(design.Settings.Invariants, c.Invariant...), Samples: c.Sample,
		Slow: func(invariant string) {
			out.Progress("the invariant %s is slow to evaluate at every step; --sample is quicker, but may miss a short violation", invariant)
		},
	}
	// A follower does the checker's part for hosts that run without one.
	_, isChecked := machine.Holder(c.Dir, machine.CheckerLock(""))
	isOneMachine := c.cluster.Local()
	opts.Guest = !c.cluster.NoCheck && (isChecked || !isOneMachine)
	if c.Follow && isOneMachine && !opts.Guest {
		opts.Report = func(sofar *verify.Result) {
			c.release(out, sofar.Pins)
		}
	}
	if opts.Foreign {
		opts.Built, _ = verify.Open(c.built(), c.cluster.Replicas, c.Lib...) // it only adds to a report
	}
	if c.Lost != nil {
		opts.Losses = append([]int{}, *c.Lost...)
	}
	result, err := c.check(ctx, out, design, opts)
	if beyond := verify.BeyondLimit(err); beyond != nil {
		result, err = beyond, nil
	}
	if errors.Is(err, context.Canceled) {
		out.Progress("interrupted before a verdict")
		return Incomplete
	} else if err != nil {
		return err
	} else if err := out.Result(result); err != nil {
		return err
	}
	if c.HTML != "" {
		if err := c.writePage(context.WithoutCancel(ctx), design, result); err != nil {
			return err
		}
	}
	return map[verify.Verdict]error{verify.Fail: Violation, verify.Gaps: Incomplete}[result.Result]
}

// release lets the hosts delete what has been checked.
func (c *verifyCmd) release(out *Output, pins map[int]mirror.Pin) {
	for host, pin := range pins {
		if err := mirror.ReleaseHere(c.cluster, host, pin); err != nil {
			out.Progress("host %d keeps what has been checked: %v", host, err)
		}
	}
}

func (c *verifyCmd) writePage(ctx context.Context, design *verify.Design, result *verify.Result) error {
	group := 0
	if result.FirstBad != nil {
		group = result.FirstBad.Group
	}
	var html bytes.Buffer
	if err := page.Write(ctx, &html, design, c.recordingOf(group), result, c.Redact); err != nil {
		return err
	}
	_, err := deploy.AsOperator(c.HTML, func() (any, error) { return nil, os.WriteFile(c.HTML, html.Bytes(), 0o600) })
	return err
}

// check replays the logs if they are all here, or if it must. Otherwise the cluster's own checkers have done that.
func (c *verifyCmd) check(ctx context.Context, out *Output, design *verify.Design, opts verify.Options) (*verify.Result, error) {
	if !c.Remote && !c.machines.AreHere() {
		if err := admin.RequireCurrent(ctx, c.cluster); err != nil {
			return nil, err
		}
	}
	isCustom := opts.Foreign || c.Invariant != nil || c.Lost != nil || c.SkipMacros || c.Redact
	if !isCustom && !c.Replay && !c.Remote && !c.Follow && !c.cluster.NoCheck && !c.machines.AreHere() {
		return watch.Await(ctx, c.cluster, showProgress(out))
	}
	result, err := c.replay(ctx, out, design, opts)
	if err != nil || opts.Foreign {
		return result, err
	}
	// Hosts may have deleted what the running checker had passed only after this check began.
	if result.Result == verify.Gaps && !c.Follow && c.machines.AreHere() && watch.MayClose(c.cluster, result.Gaps) {
		if _, err := watch.Await(ctx, c.cluster, showProgress(out)); err != nil {
			return nil, err
		}
		if result, err = c.replay(ctx, out, design, opts); err != nil {
			return nil, err
		}
	}
	ctx = context.WithoutCancel(ctx)
	if err := c.overrule(ctx, design, result.FirstBad); err != nil {
		out.Progress("`instep status` will not show this failure: %v", err)
	}
	return watch.Remembered(ctx, c.machines.Client, c.cluster, result, c.admit), nil
}

// overrule tells the cluster's checkers of a failure, which may be nil, if the cluster has broken its own design.
// A damaged file, or a formula that only this command has asked for, is no such thing.
func (c *verifyCmd) overrule(ctx context.Context, design *verify.Design, bad *verify.Failure) error {
	if bad == nil || bad.Layer == verify.LayerLog || c.cluster.NoCheck || c.Lib != nil ||
		bad.Layer == verify.LayerInvariant && !slices.Contains(design.Settings.Invariants, bad.Invariant) {
		return nil
	}
	if c.machines.AreHere() {
		return watch.Overrule(ctx, nil, c.cluster, bad)
	}
	return watch.Overrule(ctx, c.machines.Client, c.cluster, bad)
}

// admit gives a checker's failure as the flags want it, or nil if they leave it out.
func (c *verifyCmd) admit(bad *verify.Failure) *verify.Failure {
	switch {
	case c.SkipMacros && bad.IsOfMacro():
		return nil
	case c.Redact:
		return bad.Redacted()
	}
	return bad
}

// replay checks one share at a time, which needs only about one machine's memory. A follower checks all at once.
func (c *verifyCmd) replay(ctx context.Context, out *Output, design *verify.Design, opts verify.Options) (*verify.Result, error) {
	scratch, err := os.MkdirTemp("", "instep-verify-")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(scratch) }()
	began := time.Now()
	shares := verdict.Shares(c.cluster)
	results := make([]*verify.Result, len(shares))
	meter := &meter{out: out, shown: began, events: make([]int64, len(shares)), bytes: make([]int64, len(shares))}
	checks, ctx := errgroup.WithContext(ctx)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if !c.Follow {
		checks.SetLimit(1)
	}
	for i, share := range shares {
		checks.Go(func() (err error) {
			recording := c.machines.Recording(share)
			if recording.Marks, err = c.marksOf(ctx, share, scratch); err != nil {
				return err
			}
			opts := opts
			opts.Groups = share.Groups
			opts.Progress = func(events, bytes int64) { meter.note(i, events, bytes) }
			own := design
			if c.Follow && i > 0 { // a design is used by one check at a time
				if own, err = verify.Open(cmp.Or(c.Design, c.built()), c.cluster.Replicas, c.Lib...); err != nil {
					return err
				}
			}
			if results[i], err = verify.Run(ctx, own, recording, opts); err == nil && c.Follow && results[i].FirstBad != nil {
				stop()
			}
			return err
		})
	}
	if err := checks.Wait(); err != nil {
		return nil, err
	}
	whole := verify.Merge(results...)
	whole.SettleLetters(feed.Generations(c.cluster))
	whole.RequireAStep()
	whole.Seconds = time.Since(began).Seconds()
	return whole, nil
}

// marksOf gives a file with what has been checked of a share, since that is no gap if nobody keeps it any more.
func (c *verifyCmd) marksOf(ctx context.Context, share verdict.Share, scratch string) (string, error) {
	name := fmt.Sprintf("checked-%d.json", share.ID)
	if c.cluster.Local() {
		return feed.MarksFile(c.cluster), nil
	}
	if c.cluster.NoCheck {
		followed := filepath.Join(c.Dir, name)
		if _, err := os.Stat(followed); err != nil && !c.Follow {
			return feed.MarksFile(c.cluster), nil
		}
		return followed, nil
	}
	fetched := filepath.Join(scratch, name)
	return fetched, watch.FetchMarks(ctx, c.machines.Client, c.cluster, share, fetched)
}

// meter now and then shows how much of all shares has been checked.
type meter struct {
	out           *Output
	mu            sync.Mutex
	shown         time.Time
	events, bytes []int64 // by share
}

func (m *meter) note(share int, events, bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.events[share] = events
	m.bytes[share] = bytes
	if time.Since(m.shown) < progressEvery {
		return
	}
	m.shown = time.Now()
	events, bytes = 0, 0
	for i := range m.events {
		events += m.events[i]
		bytes += m.bytes[i]
	}
	m.out.Progress("%d events checked (%.0f MB)", events, float64(bytes)/1e6)
}

// showProgress gives a function that now and then shows the checkers' verdict so far.
func showProgress(out *Output) func(verdict.Summary) {
	shown := time.Now()
	return func(s verdict.Summary) {
		if time.Since(shown) >= progressEvery {
			shown = time.Now()
			out.Progress("%s", s)
		}
	}
}
