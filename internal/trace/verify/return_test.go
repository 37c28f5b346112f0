package verify_test

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/disk/record"
	"instep/internal/trace/verify"
)

// absent is the log of a host that may be down. It is then a copy, which lacks the first segment and all checkpoints.
type absent struct {
	own, copy fs.FS
	back      atomic.Bool
	partial   atomic.Bool
}

func (a *absent) Open(name string) (fs.File, error) {
	if name == "." {
		a.partial.Store(!a.back.Load())
	}
	if a.partial.Load() {
		return a.copy.Open(name)
	}
	return a.own.Open(name)
}

func (a *absent) Partial() bool { return a.partial.Load() }

// withAbsentHost is a recording whose hosts seem to be running, but for host 1.
func withAbsentHost(t *testing.T) (*recorded, verify.Recording, *absent) {
	r := simulate(t, "killed")
	dir := t.TempDir()
	check(os.CopyFS(dir, os.DirFS(r.DataDir(1))))
	for _, name := range append(r.files(1, "*.checkpoint"), r.files(1, "*.log")[0]) {
		check(os.Remove(filepath.Join(dir, filepath.Base(name))))
	}
	recording := r.recording()
	log := &absent{own: recording.Hosts[1].Dir, copy: os.DirFS(dir)}
	recording.Hosts[1].Dir = log
	return r, recording, log
}

// followUntil follows a recording until a verdict so far is the one wanted, and gives the last.
func (r *recorded) followUntil(recording verify.Recording, opts verify.Options, wanted func(*verify.Result) bool) *verify.Result {
	ctx, cancel := context.WithTimeout(r.t.Context(), time.Minute)
	defer cancel()
	opts.Follow = true
	opts.Report = func(sofar *verify.Result) {
		if wanted(sofar) {
			cancel()
		}
	}
	result := must(verify.Run(ctx, r.open(), recording, opts))
	if ctx.Err() == context.DeadlineExceeded {
		r.t.Fatalf("the follower stays at %v", result)
	}
	return result
}

func TestAFollowerGoesBackForAHostThatReturns(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		r, recording, log := withAbsentHost(t)
		whole := r.expect(defaults, verify.Pass)
		isWhole := func(sofar *verify.Result) bool { return sofar.Events+sofar.CheckedBefore == whole.Events }
		// However long the host stays away, the others still have all their logs.
		got := r.followUntil(recording, verify.Options{Absence: time.Nanosecond}, func(sofar *verify.Result) bool {
			if log.back.Swap(true) {
				return isWhole(sofar)
			} else if sofar.Result != verify.Pass || sofar.Clock != 0 || len(sofar.Awaited) != 1 {
				t.Fatalf("while the host is down, up to clock %d: %v", sofar.Clock, sofar)
			}
			return restarts
		})
		if restarts {
			got = r.followUntil(recording, verify.Options{}, isWhole)
		}
		if got.Result != verify.Pass {
			t.Errorf("restarts %t: got %v", restarts, got)
		}
	}
}

func TestACopyThatLagsBehindTheMarksIsNoLoss(t *testing.T) {
	t.Parallel()
	r, recording, log := withAbsentHost(t)
	dir := t.TempDir()
	check(os.CopyFS(dir, os.DirFS(r.DataDir(1))))
	for _, name := range append(r.files(1, "*.checkpoint"), r.files(1, "*.log")[1:]...) {
		check(os.Remove(filepath.Join(dir, filepath.Base(name))))
	}
	// The copy ends after its first few blocks.
	reader := must(record.List(os.DirFS(dir))).Read(0)
	for range 10 {
		reader.Next()
	}
	reader.Close()
	first := filepath.Join(dir, record.SegmentName(1))
	check(os.Truncate(first, reader.Place.Position))
	check(os.Truncate(first, reader.Segment.Size)) // the rest of a last segment is blank
	log.copy = os.DirFS(dir)
	whole := r.expect(defaults, verify.Pass)
	log.back.Store(true)
	r.followUntil(recording, verify.Options{}, func(sofar *verify.Result) bool { return sofar.Events+sofar.CheckedBefore == whole.Events })

	log.back.Store(false)
	recording.Hosts[1].Witness = nil
	got := r.followUntil(recording, verify.Options{}, func(*verify.Result) bool { return true })
	if got.Result == verify.Fail || strings.Contains(got.String(), "has since lost") {
		t.Error(got)
	}
}

func TestAHostThatStaysAwayLeavesAGapThatIsKept(t *testing.T) {
	t.Parallel()
	r, recording, log := withAbsentHost(t)
	check(os.Remove(r.files(0, "*.log")[0])) // so going back would leave a gap on that host
	hasGaps := func(sofar *verify.Result) bool { return sofar.Result == verify.Gaps && sofar.Clock > 0 }
	r.followUntil(recording, verify.Options{Absence: time.Nanosecond}, hasGaps)
	log.back.Store(true)
	isKept := func(g verify.Gap) bool { return g.Host == 1 && strings.Contains(g.Reason, "no checkpoint") }
	if got := r.followUntil(recording, verify.Options{}, hasGaps); !slices.ContainsFunc(got.Gaps, isKept) {
		t.Error(got)
	}
}

// renewing is a data folder whose first listing has only a checkpoint that has just been deleted.
type renewing struct {
	fs.FS
	before fs.FS
	listed atomic.Bool
}

func (d *renewing) Open(name string) (fs.File, error) {
	if name == "." && !d.listed.Swap(true) {
		return d.before.Open(name)
	}
	return d.FS.Open(name)
}

func TestCheckpointsMayGoAsAFollowerBegins(t *testing.T) {
	t.Parallel()
	r := simulate(t, "trimmed")
	before := t.TempDir()
	gone := record.CheckpointFile{Position: 1 << 40}.Name()
	for _, name := range append(r.files(1, "*.log"), gone) {
		check(os.WriteFile(filepath.Join(before, filepath.Base(name)), nil, 0o600))
	}
	want := r.expect(defaults, verify.Gaps)
	recording := r.recording()
	recording.Hosts[1].Dir = &renewing{FS: recording.Hosts[1].Dir, before: os.DirFS(before)}
	if got := must(verify.Run(t.Context(), r.open(), recording, following)); got.Events != want.Events || strings.Contains(got.String(), "no checkpoint") {
		t.Errorf("got %v\nwant %v", got, want)
	}
}

func TestAFollowerGoesBackForAHostThatHasNoCopy(t *testing.T) {
	t.Parallel()
	r, recording, log := withAbsentHost(t)
	log.copy = os.DirFS(t.TempDir())
	whole := r.expect(defaults, verify.Pass)
	got := r.followUntil(recording, verify.Options{Patience: time.Millisecond}, func(sofar *verify.Result) bool {
		if len(sofar.Awaited) > 0 || sofar.Unrecorded > 0 {
			log.back.Store(true)
		}
		return sofar.Events+sofar.CheckedBefore == whole.Events
	})
	if got.Result != verify.Pass || len(got.LostTails) > 0 {
		t.Error(got)
	}
}

func TestAHostThatHasYetToStartHasLostNothing(t *testing.T) {
	t.Parallel()
	r := simulate(t, "late")
	r.followUntil(r.recording(), verify.Options{}, func(sofar *verify.Result) bool {
		// A verdict that leaves the host out must not claim to cover any time.
		if isEarly := sofar.Seconds < 10; isEarly && len(sofar.LostTails) > 0 || len(sofar.LostTails) == 0 && sofar.Clock > 0 {
			t.Errorf("up to clock %d: %v", sofar.Clock, sofar)
		}
		return true
	})
	r.expect(defaults, verify.Pass, "missing")
}

// failing is a data folder whose host is down at the first reading of a checkpoint.
type failing struct {
	fs.FS
	failed atomic.Bool
}

func (d *failing) Open(name string) (fs.File, error) {
	if _, isCheckpoint := record.CheckpointOf(name); isCheckpoint && !d.failed.Swap(true) {
		return nil, mirror.ErrUnreachable
	}
	return d.FS.Open(name)
}

func TestAHostMayGoDownWhileItsCheckpointIsRead(t *testing.T) {
	t.Parallel()
	r := simulate(t, "restarts")
	// The first check compares the checkpoint, and the second starts from it.
	for range 2 {
		recording := r.recording()
		log := &failing{FS: recording.Hosts[1].Dir}
		recording.Hosts[1].Dir = log
		if got, err := verify.Run(t.Context(), r.open(), recording, following); err != nil || got.Result != verify.Pass || !log.failed.Load() {
			t.Fatal(got, err)
		}
		r.trim(1)
	}
}
