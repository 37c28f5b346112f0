package verify

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"runtime"
	"sync"
	"time"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/tune"
	"instep/internal/trace/feed"
)

// Run checks a recording. An error means that it could not: the design does
// not load, a file cannot be read, or the context ended without Follow.
func Run(ctx context.Context, d *Design, recording feed.Recording, opts Options) (*Result, error) {
	result, err := runFromMarks(ctx, d, recording, opts)
	if err != nil || opts.Follow || !result.lacksOnlyABacklog() {
		return result, err
	}
	// The marks take a skipped backlog for judged. A replay that does without them may have all of it.
	recording.Marks = ""
	if whole, err := runFromMarks(ctx, d, recording, opts); err != nil || whole.Result != Gaps {
		return whole, err
	}
	return result, nil
}

func runFromMarks(ctx context.Context, d *Design, recording feed.Recording, opts Options) (*Result, error) {
	c, err := NewCheck(d, recording, opts)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	for {
		result, due, err := c.Step(ctx)
		if result != nil || err != nil {
			return result, err
		}
		select {
		case <-time.After(due.Sub(c.opts.Now())):
		case <-ctx.Done():
		}
	}
}

// Check takes rounds from a recording's reader to the judge, and keeps the judge's marks. It never waits for a log,
// so a simulator can drive it as Run does. One goroutine calls its methods.
type Check struct {
	design    *Design
	recording feed.Recording
	opts      Options
	began     time.Time
	marks     *marks
	handovers feed.Handovers
	deletions int // how many times it has begun again because a host's folder was being deleted

	attempt
}

// attempt is what a Check drops when it begins again from its marks.
type attempt struct {
	judge    *run // nil before the first step
	logs     *feed.Reader
	ahead    func() (*feed.Round, error) // gives the round that was read during the last, if one was
	reported time.Time
	hasRead  bool
	isWhole  bool // as the last round that was judged says
}

// errAgain is in the errors after which a check begins again from its marks.
var errAgain = errors.New("the check must begin again")

const (
	// maxDeletions bounds Check.deletions.
	maxDeletions = 10
	// reportEvery is a little short of the time between a busy follower's rounds, so that an early one skips no report.
	reportEvery = 800 * time.Millisecond
)

// NewCheck reads the marks that earlier checks have left.
func NewCheck(d *Design, recording feed.Recording, opts Options) (*Check, error) {
	opts.Workers = cmp.Or(opts.Workers, runtime.GOMAXPROCS(0))
	if opts.Now == nil {
		opts.Now = time.Now
	}
	if opts.Foreign {
		recording.Marks = ""
	}
	text, err := os.ReadFile(recording.Marks)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	marks := parseMarks(text, &recording, &opts)
	if marks.isAhead {
		return nil, feed.ErrMoved
	}
	return &Check{design: d, recording: recording, opts: opts, began: opts.Now(), marks: marks, handovers: feed.Handovers{}}, nil
}

// Close closes the logs.
func (c *Check) Close() {
	if c.logs != nil {
		c.logs.Close()
	}
	c.attempt = attempt{}
}

// Step judges one round. It gives the verdict if that was the last, or else the time from which another step is due.
// Once ctx has ended, the next few steps end the check as Run describes.
func (c *Check) Step(ctx context.Context) (_ *Result, due time.Time, _ error) {
	result, due, err := c.step(ctx)
	if errors.Is(err, errAgain) || result != nil && c.isOfDeletion(result.FirstBad) {
		if c.marks.hasMoved {
			c.opts.Skip = SkipNothing // the marks have the floors
		}
		c.Close()
		return nil, c.began, nil
	}
	if result == nil {
		return nil, due, err
	}
	if result.FirstBad != nil {
		c.judge.blame(ctx, result)
		if c.opts.Alert != nil {
			c.opts.Alert(result)
		}
		c.judge.explainSending(ctx, c.design, result.FirstBad)
		c.judge.explainEvent(ctx, c.design, result.FirstBad)
	}
	result.Seconds = c.opts.Now().Sub(c.began).Seconds()
	return result, due, nil
}

func (c *Check) step(ctx context.Context) (result *Result, due time.Time, err error) {
	if c.judge == nil {
		if err := c.begin(); err != nil {
			return nil, due, err
		}
	}
	next, err := c.next(ctx)
	if next == nil {
		result, err = c.end(ctx, err)
		return result, due, err
	}
	failed, err := c.judgeRound(ctx, next)
	if err == nil && (failed || next.IsLast) {
		result, err = c.end(ctx, nil)
	}
	return result, next.Due, err
}

// begin lists the recording, and binds the design to it.
func (c *Check) begin() error {
	o := &c.opts
	reading := feed.ReadOptions{
		Groups: o.Groups, Follow: o.Follow, Endless: o.Endless, Skips: o.Skip != SkipNothing, Marks: map[int]feed.Bookmark{},
		Handovers: maps.Clone(c.handovers), RoundBytes: o.RoundBytes, Memory: o.Memory, Workers: o.Workers,
	}
	for id, m := range c.marks.Hosts {
		if m != nil {
			reading.Marks[id] = m.Bookmark
		}
	}
	c.logs = feed.NewReader(&c.recording, reading)
	r := &run{Options: *o, recording: c.recording, marks: c.marks, handovers: c.handovers, vouched: c.marks.JudgedBy, began: c.began, now: c.began}
	c.judge = r
	var slots [][]int
	for id, checked := range c.logs.Hosts() {
		prior := c.marks.Hosts[id]
		slots = append(slots, checked)
		h := &host{
			Host: c.recording.Hosts[id], id: id, prior: prior, follows: o.Follow, replayed: o.Replayed, isOutgrown: prior.isOutgrown(o.Skip),
			Stretch: feed.Stretch{Bookmark: reading.Marks[id]},
		}
		if prior != nil {
			h.lateness = lateness{prior.Missed, prior.Holds}
		}
		r.hosts = append(r.hosts, h)
	}
	parts, err := c.logs.List()
	if err == nil && !o.Foreign {
		err = requireVersions(parts, &c.recording)
	}
	if err == nil {
		r.model, err = bindVersions(c.design, parts, &c.recording)
	}
	var versions *lineage
	if err == nil && r.model != nil {
		versions, err = r.model.lineage, r.makeNodes(c.design, slots)
	}
	if err == nil {
		c.logs.Begin(versions, parts, versions != nil && versions.hasInvariants())
	}
	return err
}

// next gives the next round, or nil if there is none.
func (c *Check) next(ctx context.Context) (*feed.Round, error) {
	ahead := c.ahead
	c.ahead = nil
	switch isEnded := ctx.Err() != nil; {
	case isEnded && (!c.opts.Follow || c.opts.Endless):
		return nil, nil
	case isEnded && c.hasRead:
		c.logs.Interrupt()
	}
	if c.hasRead = true; ahead != nil {
		return ahead()
	}
	return c.logs.Next(c.opts.Now())
}

// judgeRound reports whether anything has failed. If the round after is due, that is read meanwhile.
func (c *Check) judgeRound(ctx context.Context, next *feed.Round) (failed bool, err error) {
	r := c.judge
	if !r.Follow && r.model != nil {
		defer context.AfterFunc(ctx, r.spendCredit)()
	}
	now := c.opts.Now()
	c.isWhole = next.IsWhole
	var reading sync.WaitGroup
	if !next.IsLast && !next.Due.After(now) {
		reading.Go(func() {
			after, err := c.logs.Next(now)
			c.ahead = func() (*feed.Round, error) { return after, err }
		})
	}
	reports := now.Sub(c.reported) >= cmp.Or(r.ReportEvery, reportEvery)
	failed, err = r.judge(next, now, reports)
	reading.Wait()
	if failed || err != nil {
		return failed, err
	}
	for _, h := range r.hosts {
		c.logs.Await(h.id, h.isAwaited)
	}
	if r.showProgress(); !reports {
		return false, nil
	}
	c.reported = now
	return false, c.report()
}

// report gives the caller the verdict so far. A follower saves its marks first, since its pins come from those.
func (c *Check) report() error {
	r := c.judge
	hasMoved, err := c.saveMarks()
	if err != nil {
		return err
	}
	// The gap that a skip leaves must be in the marks before anyone hears that the check has gone on.
	if r.Report != nil && (r.Skip == SkipNothing || c.marks.hasMoved) {
		sofar := r.verdict()
		r.pursueLetters(sofar)
		if r.failingSince = cmp.Or(r.failingSince, r.now); sofar.Result != Fail {
			r.failingSince = time.Time{}
		}
		r.Report(sofar)
	}
	if hasMoved && r.Saver != nil {
		r.offerStates()
	}
	return nil
}

// saveMarks moves the marks if it can, and flushes them.
func (c *Check) saveMarks() (hasMoved bool, _ error) {
	hasMoved = c.judge.advanceMarks()
	if !hasMoved || c.opts.Guest || c.recording.Marks == "" {
		return hasMoved, nil
	}
	text, _ := json.Marshal(c.marks) // its types cannot fail
	return true, deploy.WriteFile(c.recording.Marks, text, 0o600)
}

// end gives the verdict after the last round, given the error that has ended the reading, if any.
func (c *Check) end(ctx context.Context, readErr error) (*Result, error) {
	r := c.judge
	r.compareCheckpoints()
	failed, err := r.outcome()
	if err == nil && !failed {
		_, err = c.saveMarks()
		err = cmp.Or(err, readErr)
	}
	if !r.Follow {
		err = cmp.Or(err, ctx.Err())
	}
	if err != nil {
		return nil, err
	}
	if !failed && !r.Follow && r.Saver != nil {
		r.offerStates()
	}
	r.behind = ctx.Err() != nil && r.model != nil && !failed && !c.isWhole
	return r.conclude(c.logs, failed)
}

// isOfDeletion reports whether a failure, which may be nil, is of a host's folder that is losing its files, or has lost
// its whole log since the check began. That is a disk on its way out, and no damage.
func (c *Check) isOfDeletion(f *Failure) bool {
	if f == nil || f.Layer != LayerLog || c.deletions == maxDeletions {
		return false
	}
	isShrinking, hasNoLog := c.recording.Hosts[f.Host].IsBeingDeleted()
	if !isShrinking && (!hasNoLog || c.deletions > 0) {
		return false
	}
	c.deletions++
	return true
}

// TuneCollector is for a process whose job is to check. Most of its heap is tables that the garbage collector
// never scans, and Go's default would double those. GOGC, if set, overrides it.
func TuneCollector(headroom tune.Headroom) {
	if os.Getenv("GOGC") == "" {
		headroom.Start()
		tune.Recovered()
	}
}
