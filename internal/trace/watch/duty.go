package watch

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/verdict"
)

const (
	// A duty reports when its worker has news, or else after reportEvery.
	reportEvery = time.Second
	// A worker that has ended is started again after a pause that doubles between these, for as long as each run is short.
	firstPause = 500 * time.Millisecond
	lastPause  = 30 * time.Second
	// hostPause is the time between two looks at a host that is starting.
	hostPause = 50 * time.Millisecond
	// returnTime is how long a silent host has to close a gap before that shows. It may be recovering from a power cut.
	returnTime = time.Minute
)

// duty is one share that a machine may have to check.
type duty struct {
	*checker
	share  verdict.Share
	rank   int
	keeper *mirror.Keeper // nil until its copies have been opened

	report   *verdict.Report // nil while another machine checks the share
	rival    *verdict.Report // another machine's, from which the next worker is to go on, or nil
	advanced bool            // a worker has added to the report
	skipped  bool            // one has been started past an acknowledged failure
	sent     time.Time
	needed   time.Time // when another checker was last too slow to do without this one
	doubted  time.Time // since when updates have had a new gap that a silent host may close
	design   []byte    // the hash of the one that the worker has read
	tool     time.Time // when the worker's program was written
	startAt  time.Time // when the worker started, or the next may
	pause    time.Duration

	worker  atomic.Pointer[process]
	evicted atomic.Pointer[eviction] // nil unless that ended the last worker
	stall   stall

	client   *admin.Client
	clientOf *deploy.Cluster // what the client was made from
	calls    sync.WaitGroup
	calling  sync.Map // the machines to which a report is on its way
}

func (d *duty) run(ctx context.Context) {
	defer d.calls.Wait()
	defer d.closeKeeper()
	defer d.stopWorker()
	for ctx.Err() == nil {
		isTurn := d.isTurn()
		if !isTurn {
			d.stopWorker()
			d.report, d.rival = nil, nil
		}
		err := d.keep(isTurn)
		if err == nil && isTurn {
			err = d.step(ctx)
		}
		if err != nil {
			d.log.Warn("cannot check", "share", d.share.ID, "error", err)
		}
		d.await(ctx)
	}
}

// await returns when the worker has news, or the next report is due.
func (d *duty) await(ctx context.Context) {
	var news <-chan struct{}
	pause := reportEvery
	if p := d.worker.Load(); p != nil {
		news = p.news
	} else if wait := time.Until(d.startAt); wait > 0 {
		pause = min(pause, wait)
	}
	if due := reportEvery - time.Since(d.sent); due > 0 {
		pause = min(pause, due)
	}
	select {
	case <-news:
	case <-time.After(pause):
	case <-ctx.Done():
	}
}

// isTurn reports whether this machine should check the share: those before it have been silent, each for its own while, or are too slow.
func (d *duty) isTurn() bool {
	if d.rank == 0 {
		return true
	}
	last, age := verdict.Load(d.Cluster, d.share.ID)
	if d.relieves(last) {
		return true
	}
	if last == nil {
		age = time.Since(d.started)
	} else if last.Rank >= d.rank && d.report != nil {
		return true
	}
	return min(age, time.Since(d.started)) > verdict.Stale*time.Duration(d.rank)
}

func (d *duty) step(ctx context.Context) error {
	if d.NoCheck {
		return d.showLife(ctx)
	}
	if d.awaitsOwnHost() {
		d.startAt = time.Now().Add(hostPause)
		return nil
	}
	if d.report == nil || d.isOverruled() || d.isOvertaken(0) {
		d.stopWorker()
		if err := d.takeOver(ctx); err != nil {
			return err
		}
	}
	news := d.collect(ctx)
	if d.report == nil {
		return nil // the next step begins again from another machine's marks
	}
	if d.worker.Load() == nil && d.report.Result != verdict.Fail && d.mayStart() {
		d.start()
	}
	if !news && time.Since(d.sent) < reportEvery || d.isShadowing() {
		return nil
	}
	d.report.Copied = d.keeper.Copied(d.report.Pins)
	return d.publish(ctx, *d.report)
}

// isShadowing reports whether another machine stands in for this one, whose worker has not yet passed the place at which it started.
func (d *duty) isShadowing() bool {
	if d.advanced {
		return false
	}
	last, age := verdict.Load(d.Cluster, d.share.ID)
	return last != nil && last.Rank > d.rank && age < verdict.Stale
}

// refreshClient follows the cluster file, since a machine that has been replaced has no copy until it is called at its new address.
func (d *duty) refreshClient() error {
	c := d.Current()
	if c == d.clientOf {
		return nil
	}
	client, err := admin.NewClient(c)
	if err != nil {
		return err
	}
	client.KeepConnections()
	d.client = client
	d.clientOf = c
	return nil
}

// takeOver finds the best report on the share, to go on from its marks.
func (d *duty) takeOver(ctx context.Context) error {
	best := d.rival
	if d.rival = nil; best == nil {
		best = bestReport(ctx, d.client, d.Cluster, d.share)
	}
	if best == nil {
		best = &verdict.Report{Share: d.share.ID, Findings: verdict.Findings{Result: verdict.None}}
	}
	if mayBlameARightRun(best) {
		d.log.Warn("checking again what an earlier release failed", "share", d.share.ID, "first_bad", best.FirstBad)
		// A replay may have found it before the marks, so they vouch for nothing. Log that is gone becomes a gap.
		if err := os.Remove(marksFile(d.Cluster, d.name, d.share.ID)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		best = &verdict.Report{Share: d.share.ID, Acknowledged: best.Acknowledged + 1, AcknowledgedAt: best.AcknowledgedAt, Findings: verdict.Findings{Result: verdict.None}}
	}
	if best.Rank > d.rank && time.Since(best.Sent) < verdict.Stale {
		if err := verdict.Store(d.Cluster, best); err != nil {
			return err
		}
	}
	d.advanced, d.skipped = false, false
	if best.Result != verdict.Fail {
		best.Machine = d.name // a failure goes on naming the machine with its evidence
	}
	best.Rank = d.rank
	best.Problem = ""
	best.Pending = false
	if err := os.Mkdir(verdict.Dir(d.Cluster), 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	if len(best.Marks) > 0 {
		if err := deploy.WriteFile(marksFile(d.Cluster, d.name, d.share.ID), best.Marks, 0o600); err != nil {
			return err
		}
	}
	d.report = best
	d.keeper.Release(best.Pins)
	d.log.Info("checking", "share", d.share.ID, "groups", len(d.share.Groups), "rank", d.rank)
	return nil
}

// collect takes the worker's last update and notes its end. It reports whether there was an update.
func (d *duty) collect(ctx context.Context) bool {
	p := d.worker.Load()
	if p == nil {
		return false
	}
	if !bytes.Equal(d.design, d.designHash()) {
		d.stopWorker() // what it says from here on is about a design that is gone
		return false
	}
	if !d.tool.Equal(d.toolTime()) {
		d.stopWorker() // an upgrade has begun, whose design this program may be unable to read
		return false
	}
	exited := p.hasExited()
	u := p.take()
	if u != nil && u.Hosts != nil && !slices.Equal(u.Hosts, d.share.Hosts) {
		d.stopWorker() // nodes have moved, so this duty is about to end
		return false
	}
	if u != nil && d.repeatsAcknowledged(u) {
		d.stopWorker()
		d.report.Skips = true
		return false
	}
	if u != nil && !exited && slices.ContainsFunc(u.Awaited, d.keeper.HasShed) {
		d.stopWorker() // it must load nodes again, and the next start fetches their bases
	}
	if u != nil {
		d.report.Pending = !exited && d.isPremature(u)
	}
	if u != nil && d.report.Pending {
		u.explainSilence(d.share, d.keeper.IsUnreachable)
		d.report.Problem = cmp.Or(u.Problem, waitsFor(u.Silent[0]))
		return false
	}
	if u != nil && u.Gaps > d.report.Gaps {
		d.log.Warn("part of the run cannot be checked", "share", d.share.ID, "gaps", u.Gaps, "last", u.LastGap)
		// This machine may have been cut off from the reports of one that has checked what hosts have since deleted.
		if d.rival = d.rivalWithout(ctx, u); d.rival != nil {
			d.report = nil
			return false
		}
	}
	if u != nil {
		d.adopt(u)
	}
	if exited && d.report != nil {
		d.worker.Store(nil)
		d.ended(p.err)
	}
	return u != nil
}

// isPremature reports whether an update is to be passed over, because a silent host may yet close its new gap.
func (d *duty) isPremature(u *update) bool {
	if u.Result == verdict.Fail || u.Gaps <= d.report.Gaps || len(u.Silent) == 0 {
		d.doubted = time.Time{}
		return false
	}
	if d.doubted.IsZero() {
		d.doubted = time.Now()
	}
	return time.Since(d.doubted) < returnTime
}

func (d *duty) adopt(u *update) {
	if u.Result == verdict.Fail && d.report.Result != verdict.Fail {
		d.log.Error("the design does not allow an event", "share", d.share.ID, "first_bad", u.FirstBad, "evidence", u.Evidence)
	}
	if u.Result != verdict.Fail && u.Gaps > 0 && d.isOvertaken(u.Gaps-u.Overlooked) {
		d.report = nil
		return
	}
	u.explainSilence(d.share, d.keeper.IsUnreachable)
	d.keeper.Pin(u.Needed(), u.Until)
	d.keeper.Pass(u.LastCut)
	// A new worker replays some of what had been checked, which is no step back.
	if u.Result != verdict.Fail && u.Until.Before(d.report.Until) {
		d.report.Problem = u.Problem
		return
	}
	if len(u.Pins) > 0 {
		d.oldCopies.Do(func() { mirror.RemoveOldCopies(d.Cluster) })
	}
	d.report.Findings = u.Findings
	d.report.Problem = u.Problem
	d.report.Skips = false
	d.advanced = true
	if u.Behind(time.Now()) < nearBehind {
		d.stall = stall{}
	}
}

// ended plans the next start of the worker.
func (d *duty) ended(err error) {
	if time.Since(d.startAt) > lastPause {
		d.pause = 0
	}
	d.pause = min(max(2*d.pause, firstPause), lastPause)
	d.startAt = time.Now().Add(d.pause)
	e := d.evicted.Load()
	d.noteEnd(e)
	if e != nil {
		d.report.Problem = e.problem()
	} else if err != nil {
		d.report.Problem = "checking stopped, and will start again: " + err.Error()
	} else {
		return
	}
	d.log.Warn("not checking", "share", d.share.ID, "reason", d.report.Problem)
}

func (d *duty) designHash() []byte {
	hash, _ := os.ReadFile(filepath.Join(d.Dir, "bin", "design-hash")) // the worker says what is wrong with the folder
	return hash
}

func (d *duty) toolTime() (written time.Time) {
	if info, err := os.Stat(d.Tool()); err == nil {
		written = info.ModTime()
	}
	return written
}

func (d *duty) start() {
	d.evicted.Store(nil)
	d.startAt = time.Now()
	d.design, d.tool = d.designHash(), d.toolTime()
	args := []string{"watch", "--dir", d.Dir, "--machine=" + d.name, "--share", strconv.Itoa(d.share.ID)}
	switch {
	case d.report.Skips:
		args = append(args, "--skip-failure")
		d.skipped = true
		d.keeper.Prepare(true)
	case d.mustSkipBacklog():
		d.log.Warn("the unchecked events need more memory than the hosts can leave, and are skipped", "share", d.share.ID)
		args = append(args, "--skip-backlog")
		d.keeper.Prepare(true)
		d.stall = stall{skips: d.stall.skips + 1}
	default:
		d.keeper.Prepare(false)
	}
	p, err := startWorker(d.Tool(), d.spareMemory().heapLimit(), args...)
	if err != nil {
		d.ended(err)
		return
	}
	d.worker.Store(p)
}

func (d *duty) stopWorker() {
	if p := d.worker.Swap(nil); p != nil {
		p.kill()
	}
}

// publish stores the report here, and sends it to the other machines. One that is slow to answer misses some.
// Hosts are told its pins once it is on a second machine.
func (d *duty) publish(ctx context.Context, r verdict.Report) error {
	d.sent = time.Now()
	r.Sent = d.sent
	audience := d.share.Audience(d.Cluster)
	if len(audience) == 1 {
		d.keeper.Release(r.Pins)
	}
	if d.name == "" {
		return verdict.Store(d.Cluster, &r)
	}
	if marks, _ := os.ReadFile(marksFile(d.Cluster, d.name, d.share.ID)); json.Valid(marks) {
		r.Marks = marks
	}
	client := d.client
	for _, name := range audience {
		if name == d.name {
			continue
		}
		if _, busy := d.calling.LoadOrStore(name, true); busy {
			continue
		}
		d.calls.Go(func() {
			defer d.calling.Delete(name)
			if kept, _ := client.Publish(ctx, name, &r); kept { // or else there is another in a second
				d.keeper.Release(r.Pins)
			}
		})
	}
	return verdict.Store(d.Cluster, &r)
}
