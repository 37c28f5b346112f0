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

	"instep/internal/trace/verify"
)

// wiped is the run in which host 1 loses its disk, and a copy of the log that was on it.
func wiped(t *testing.T) (r *recorded, lost fs.FS) {
	return simulate(t, "wipe"), os.DirFS(simulate(t, "wipe-before").DataDir(1))
}

// withCopy is the recording, in which host 1 had another log before its own.
func (r *recorded) withCopy(lost fs.FS) verify.Recording {
	recording := r.recording()
	own := recording.Hosts[1].Dir
	recording.Hosts[1].Logs = func() ([]fs.FS, error) { return []fs.FS{lost, own}, nil }
	return recording
}

func TestACopyOfALostLogLeavesOnlyALostTail(t *testing.T) {
	t.Parallel()
	r, lost := wiped(t)
	alone := r.expect(defaults, verify.Gaps)
	before := simulate(t, "wipe-before").events(verify.Query{Node: 1, From: 1})
	// The plain checks after the follower find its marks, and still replay all that is kept.
	for _, opts := range []verify.Options{{}, {RoundBytes: 200}, {Follow: true}, {}, {RoundBytes: 200}} {
		opts.Invariants = []string{"n[1] >= 0"}
		got := must(verify.Run(t.Context(), r.open(), r.withCopy(lost), opts))
		if got.Result != verify.Pass || got.Events != alone.Events+int64(len(before)) || got.CheckedBefore != 0 ||
			got.Messages < alone.Messages+alone.Unrecorded || len(got.LostTails) != 1 || got.Cuts == 0 {
			t.Fatalf("%+v: got %v\nwithout the copy %v", opts, got, alone)
		}
		if tail := got.LostTails[0]; tail.Node != 1 || tail.LastEvent != int64(len(before)) || !strings.Contains(got.String(), "replies in its last instant are unknown") {
			t.Error(got)
		}
	}
	if got := must(verify.Run(t.Context(), r.open(), r.withCopy(lost), verify.Options{Losses: []int{}})); got.Result != verify.Fail {
		t.Errorf("a loss that no listed fault explains gives %v", got)
	}
}

func TestACopyThatLacksASendIsAGap(t *testing.T) {
	t.Parallel()
	short := simulate(t, "wipe-before")
	short.blank(1, 12)
	r := simulate(t, "wipe")
	for _, opts := range []verify.Options{{}, {Follow: true}, {}} {
		got := must(verify.Run(t.Context(), r.open(), r.withCopy(os.DirFS(short.DataDir(1))), opts))
		if got.Result != verify.Gaps || got.Unrecorded == 0 || len(got.Gaps) != 1 || got.Gaps[0].Milliseconds <= 0 || got.Gaps[0].Milliseconds > 50 {
			t.Fatalf("%+v: got %v", opts, got)
		}
	}
}

func TestABadEventInALostLogIsExplained(t *testing.T) {
	t.Parallel()
	r, lost := wiped(t)
	r.edit("ticks := ticks + 1", "ticks := IF self = 2 /\\ ticks = 9 THEN 0 ELSE ticks + 1")
	want := simulate(t, "wipe-before")
	want.design = r.design
	got := must(verify.Run(t.Context(), r.open(), r.withCopy(lost), defaults))
	if bad := want.expect(defaults, verify.Fail).FirstBad; got.Result != verify.Fail || got.FirstBad.String() != bad.String() {
		t.Errorf("got %v\nwant %v", got, bad)
	}
}

// The other hosts have read from the new log for some time before the follower hears of it.
func TestFollowMovesOnToTheNextLog(t *testing.T) {
	t.Parallel()
	r, lost := wiped(t)
	want := must(verify.Run(t.Context(), r.open(), r.withCopy(lost), defaults))
	recording := r.recording()
	own, found := recording.Hosts[1].Dir, new(atomic.Bool)
	recording.Hosts[1].Witness = nil
	recording.Hosts[1].Logs = func() ([]fs.FS, error) {
		if found.Load() {
			return []fs.FS{lost, own}, nil
		}
		return []fs.FS{lost}, nil
	}
	report := func(sofar *verify.Result) {
		if sofar.Result != verify.Pass {
			found.Store(true)
			t.Errorf("on the way: %v", sofar)
		} else if len(sofar.LostTails) == 1 && !found.Swap(true) && sofar.Clock >= want.Clock {
			t.Errorf("reads from the next log count as judged: %v", sofar)
		}
	}
	got := must(verify.Run(t.Context(), r.open(), recording, verify.Options{Follow: true, Report: report, Patience: time.Hour}))
	if got.Seconds = want.Seconds; got.String() != want.String() {
		t.Errorf("got %v\nwant %v", got, want)
	}
}

func TestAGapOfAMissingLogOutlivesTheFollower(t *testing.T) {
	t.Parallel()
	r := simulate(t, "restarts")
	check(os.RemoveAll(r.DataDir(1)))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	must(verify.Run(ctx, r.open(), r.recording(), verify.Options{Follow: true, Patience: time.Millisecond, Report: func(sofar *verify.Result) {
		if sofar.Unrecorded > 0 {
			cancel()
		}
	}}))
	r.expect(defaults, verify.Gaps, "missing")
}

func TestSetsOfGroupsAddUpToTheWhole(t *testing.T) {
	t.Parallel()
	r := simulate(t, "groups")
	whole := r.expect(defaults, verify.Pass)
	var parts []*verify.Result
	for _, groups := range [][]int{{2}, {0, 3, 1}} {
		parts = append(parts, r.expect(verify.Options{Groups: groups}, verify.Pass))
	}
	merged := verify.Merge(parts...)
	if merged.Events != whole.Events || merged.Messages != whole.Messages || merged.Nodes != whole.Nodes || parts[0].Nodes != r.Replicas {
		t.Errorf("got %v\nwant %v", merged, whole)
	}
	r.edit("n := n + 1;", "n := n + 2;")
	bad := r.expect(verify.Options{Groups: []int{2}}, verify.Fail)
	if got := verify.Merge(slices.Insert(parts, 1, bad)...); got.Result != verify.Fail || got.FirstBad.Group != 2 {
		t.Error(got)
	}
}

func TestInvariantsAreEvaluatedAfterALoss(t *testing.T) {
	t.Parallel()
	r, lost := wiped(t)
	opts := verify.Options{RoundBytes: 200, Invariants: []string{"n[1] < 60"}}
	for _, recording := range []verify.Recording{r.recording(), r.withCopy(lost)} {
		if got := must(verify.Run(t.Context(), r.open(), recording, opts)); got.Result != verify.Fail || got.FirstBad.Layer != verify.LayerInvariant {
			t.Error(got)
		}
	}
}

// The follower has gone ahead in one log. It then finds a second's successor, and the rest of the third, which holds the cut back.
func TestLogsThatComeLateTogetherAreNoFailure(t *testing.T) {
	t.Parallel()
	r, lost := wiped(t)
	whole := filepath.Join(t.TempDir(), "whole")
	check(os.CopyFS(whole, os.DirFS(r.DataDir(2))))
	files, _ := r.blocks(2)
	r.blank(2, len(files)*3/4)
	recording := r.recording()
	own, found := recording.Hosts[1].Dir, new(atomic.Bool)
	recording.Hosts[1].Witness = nil
	recording.Hosts[2].Witness = nil
	recording.Hosts[1].Logs = func() ([]fs.FS, error) {
		if found.Swap(true) {
			for _, e := range must(os.ReadDir(whole)) {
				f := must(os.OpenFile(filepath.Join(r.DataDir(2), e.Name()), os.O_WRONLY|os.O_CREATE, 0o600))
				must(f.Write(must(os.ReadFile(filepath.Join(whole, e.Name())))))
				check(f.Close())
			}
			return []fs.FS{lost, own}, nil
		}
		return []fs.FS{lost}, nil
	}
	if got := must(verify.Run(t.Context(), r.open(), recording, verify.Options{Follow: true, RoundBytes: 2000, Patience: time.Hour})); got.Result != verify.Pass {
		t.Error(got)
	}
}

func TestANodeKeepsNothingOfALostLogInOneThatHasLostItsBeginning(t *testing.T) {
	t.Parallel()
	_, lost := wiped(t)
	r := simulate(t, "wipe-trimmed")
	// Some of the checkpoints are in the middle of a client's connection.
	for files := r.files(1, "*.checkpoint"); len(files) > 1; files = files[1:] {
		if got := must(verify.Run(t.Context(), r.open(), r.withCopy(lost), defaults)); got.Result != verify.Gaps {
			t.Error(got)
		}
		check(os.Remove(files[0]))
	}
}

// Host 1 loses its disk, runs on another, and is then given the first one back.
func TestALogThatComesBackIsNoFailure(t *testing.T) {
	t.Parallel()
	first := os.DirFS(simulate(t, "wipe-before").DataDir(1))
	second := os.DirFS(simulate(t, "wipe-killed").DataDir(1))
	r := simulate(t, "wipe-undone")
	if got := must(verify.Run(t.Context(), r.open(), r.withCopy(second), defaults)); got.Result != verify.Gaps {
		t.Errorf("in the wrong order: %v", got)
	}

	// A follower meets the logs as they come, and so replays the beginning of the first one twice.
	recording := r.recording()
	all, asked := []fs.FS{first, second, recording.Hosts[1].Dir}, new(atomic.Bool)
	recording.Hosts[1].Logs = func() ([]fs.FS, error) {
		if asked.Swap(true) {
			return all, nil
		}
		return all[:1], nil
	}
	opts := verify.Options{Follow: true, Patience: time.Hour, Invariants: []string{"n[1] >= 0"}}
	if got := must(verify.Run(t.Context(), r.open(), recording, opts)); got.Result != verify.Pass || len(got.LostTails) == 0 {
		t.Errorf("followed: %v", got)
	}
	if got := must(verify.Run(t.Context(), r.open(), r.withCopy(second), defaults)); got.Result != verify.Pass {
		t.Errorf("after the follower: %v", got)
	}
}

// obscured is a copy whose end is with a keeper that does not answer at first.
type obscured struct {
	fs.FS
	comeBack func()
	asked    atomic.Int32
}

func (o *obscured) Obscured() bool {
	if o.asked.Add(1) > 1 {
		return false
	}
	o.comeBack()
	return true
}

func TestAFollowerWaitsForTheKeeperOfALostLog(t *testing.T) {
	t.Parallel()
	r, short := simulate(t, "wipe"), simulate(t, "wipe-before")
	name := short.files(1, "*.log")[0]
	whole := must(os.ReadFile(name))
	short.blank(1, 12)
	lost := &obscured{FS: os.DirFS(short.DataDir(1)), comeBack: func() { check(os.WriteFile(name, whole, 0o600)) }}
	if got := must(verify.Run(t.Context(), r.open(), r.withCopy(lost), following)); got.Result != verify.Pass {
		t.Error(got)
	}
}
