package verify_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/disk/record"
	"instep/internal/selftest/known"
	"instep/internal/trace/feed"
	"instep/internal/trace/verify"
)

// script follows a keeper's copies. Each step is given the verdicts so far, until it reports that it is done.
func (k *keeper) script(r *recorded, steps ...func(sofar *verify.Result) bool) *verify.Result {
	r.t.Helper()
	got := r.followUntil(k.alone(r), defaults, func(sofar *verify.Result) bool {
		if len(steps) > 0 && steps[0](sofar) {
			steps = steps[1:]
		}
		return false
	})
	if len(steps) > 0 {
		r.t.Fatalf("the follower ended %d steps early, with %v", len(steps), got)
	}
	return got
}

func TestAFollowerWaitsForACopyThatIsNotComplete(t *testing.T) {
	t.Parallel()
	for _, state := range []mirror.State{mirror.Live, mirror.Behind} {
		r := simulate(t, "restarts")
		want := r.expect(defaults, verify.Pass)
		k := keeperOf(r, 1)
		half := r.clockAt(1, 0.5)
		slow := k.add(r, 1, half, state)
		got := k.script(r, func(sofar *verify.Result) bool {
			if sofar.Result != verify.Pass || len(sofar.LostTails) > 0 || sofar.Clock != half {
				t.Errorf("%s up to %d, and judged up to %d: %v", state, half, sofar.Clock, sofar)
			}
			slow.grow(whole, mirror.Unavailable)
			return true
		})
		if got.Seconds = want.Seconds; got.String() != want.String() {
			t.Errorf("got %v\nwant %v", got, want)
		}
	}
}

// The host runs on, but its keeper is cut off from it.
func TestAFollowerGoesOnWithoutAHostThatDoesNotAnswer(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		r := simulate(t, "restarts")
		want := r.expect(defaults, verify.Pass)
		k := keeperOf(r, 1)
		half := r.clockAt(1, 0.5)
		cutOff := k.add(r, 1, half, mirror.Unavailable)
		hasGoneOn := func(sofar *verify.Result) bool {
			if sofar.Clock < r.clockAt(0, 1) {
				return false
			}
			if len(sofar.Gaps) != 1 || sofar.Gaps[0].Clock != half || sofar.Unrecorded == 0 || !slices.Equal(sofar.Unavailable, []int{1}) {
				t.Errorf("while the host does not answer: %v", sofar)
			}
			if after, ok := sofar.UnreadAfter[1]; !ok || after != half {
				t.Errorf("the host was read up to %d, not as in %v", half, sofar.UnreadAfter)
			}
			if end := must(record.List(os.DirFS(r.DataDir(0)))).Checkpoints; sofar.Pins[0].Position < end[len(end)-1].Position {
				t.Errorf("the other hosts are pinned at %v", sofar.Pins)
			}
			return true
		}
		if restarts {
			r.followUntil(k.alone(r), defaults, hasGoneOn)
		}
		got := k.script(r, func(sofar *verify.Result) bool {
			if !hasGoneOn(sofar) {
				return false
			}
			cutOff.grow(whole, mirror.Unavailable)
			return true
		})
		if got.Result != verify.Pass || total(got) != want.Events || len(got.LostTails) > 0 || !restarts && got.Messages != want.Messages {
			t.Errorf("restarts %t: got %v\nwant %v", restarts, got, want)
		}
	}
}

func TestAFollowerHoldsOnlySoManyReadsForAHost(t *testing.T) {
	t.Parallel()
	for patience, want := range map[time.Duration]verify.Verdict{time.Hour: verify.Pass, time.Nanosecond: verify.Gaps} {
		r := simulate(t, "restarts")
		k := keeperOf(r, 1)
		cutOff := k.add(r, 1, r.clockAt(1, 0.2), mirror.Unavailable)
		opts := verify.Options{MaxWaiting: 20, Patience: patience, RoundBytes: 200}
		got := r.followUntil(k.alone(r), opts, func(sofar *verify.Result) bool {
			if want == verify.Pass && sofar.Unrecorded > 60 {
				t.Errorf("the follower has gone on: %v", sofar)
			}
			if want == verify.Pass && len(sofar.Awaited) > 0 || sofar.Clock >= r.clockAt(0, 1) {
				cutOff.grow(whole, mirror.Unavailable)
			}
			return false
		})
		if got.Result != want || total(got) != r.expect(defaults, verify.Pass).Events {
			t.Errorf("with a patience of %v: %v", patience, got)
		}
	}
}

// giveUp follows a run until the follower has given up on host 1, and has come to the end of the other logs.
func giveUp(r *recorded) {
	k := keeperOf(r, 1)
	k.add(r, 1, r.clockAt(1, 0.2), mirror.Unavailable)
	opts := verify.Options{MaxWaiting: 20, Patience: time.Nanosecond, RoundBytes: 200}
	r.followUntil(k.alone(r), opts, func(sofar *verify.Result) bool { return sofar.Clock >= r.clockAt(0, 1) })
}

func TestAGapFromGivingUpGoesOnlyOnceItsReadsHaveBeenCompared(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		spoil func(*recorded)
		want  verify.Verdict
	}{
		"whole logs":             {func(*recorded) {}, verify.Pass},
		"a reader's log trimmed": {func(r *recorded) { r.trim(0) }, verify.Gaps},
		"the sender's log lost":  {func(r *recorded) { check(os.RemoveAll(r.DataDir(1))) }, verify.Gaps},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := simulate(t, "restarts")
			giveUp(r)
			c.spoil(r)
			got := r.expect(defaults, c.want)
			if slices.ContainsFunc(got.Gaps, func(g verify.Gap) bool { return g.Kind == verify.Abandoned }) != (c.want == verify.Gaps) {
				t.Error(got)
			}
		})
	}
}

// A silent host has sent and read thousands of messages when the checker stops, and again when the next one does.
func TestAHostThatReturnsToAnotherCheckerLeavesNoGap(t *testing.T) {
	t.Parallel()
	for _, everAnswered := range []bool{false, true} {
		r := simulate(t, "long-killed")
		want := r.expect(defaults, verify.Pass)
		k := keeperOf(r, 1)
		if everAnswered {
			k.add(r, 1, r.clockAt(1, 0.05), mirror.Unavailable).set(wasBehind)
		}
		end := min(r.clockAt(0, 1), r.clockAt(2, 1))
		for range 2 {
			// The last hosts' events have been checked when a round brings no more.
			var last int64
			got := r.followUntil(k.alone(r), verify.Options{MaxTransit: 10}, func(sofar *verify.Result) bool {
				isDone := sofar.Events == last && (sofar.Clock >= end || sofar.Clock == 0)
				last = sofar.Events
				return isDone
			})
			if got.Result != verify.Gaps || got.Unrecorded < 5000 {
				t.Fatalf("while the host does not answer: %v", got)
			}
		}
		if got := r.expect(defaults, verify.Pass); len(got.LostTails) > 0 {
			t.Errorf("from the hosts' folders: %v", got)
		}
		returned := keeperOf(r)
		got := r.followUntil(returned.alone(r), defaults, func(sofar *verify.Result) bool {
			return total(sofar) == want.Events
		})
		if got.Result != verify.Pass || got.Unrecorded > 0 {
			t.Errorf("from the copies: %v", got)
		}
	}
}

func TestReadsOfALogThatNeverComesOutliveTheFollower(t *testing.T) {
	t.Parallel()
	r := simulate(t, "restarts")
	check(os.RemoveAll(r.DataDir(1)))
	want := r.expect(defaults, verify.Gaps)
	r.followUntil(r.recording(), defaults, func(sofar *verify.Result) bool { return sofar.Events == want.Events })
	r.trim(0)
	r.trim(2)
	if got := r.expect(defaults, verify.Gaps, "missing"); got.Unrecorded != want.Unrecorded || got.CheckedBefore == 0 {
		t.Errorf("got %v\nwant %v", got, want)
	}
}

func TestOnlyASealEndsAPart(t *testing.T) {
	t.Parallel()
	for _, scenario := range losses {
		t.Run(scenario, func(t *testing.T) {
			t.Parallel()
			r, before, all, _ := losing(t, scenario)
			want := r.run(all.beside(r), defaults)
			k := keeperOf(r, 1)
			lost := k.add(before, 1, before.clockAt(1, 0.7), mirror.Unavailable)
			var next *copied
			got := k.script(r,
				func(sofar *verify.Result) bool {
					// Another keeper has the rest. The next part has only its past so far.
					lost.grow(whole, mirror.Sealed)
					next = k.add(r, 1, before.clockAt(1, 0.3), mirror.Behind)
					return true
				},
				func(sofar *verify.Result) bool { return true },
				func(sofar *verify.Result) bool {
					if sofar.Result != verify.Pass {
						t.Errorf("while the next part is fetched: %v", sofar)
					}
					next.grow(whole, mirror.Unavailable)
					return true
				})
			if got.Seconds = want.Seconds; got.String() != want.String() {
				t.Errorf("got %v\nwant %v", got, want)
			}
		})
	}
}

// dropSegments deletes a copy's segments that end before a position.
func (c *copied) dropSegments(position int64) {
	segments := must(record.List(os.DirFS(c.dir))).Segments
	for i, s := range segments[1:] {
		if s.Start.Position < position {
			check(os.Remove(filepath.Join(c.dir, record.SegmentName(segments[i].Number))))
		}
	}
}

// trim deletes all that a check from a pin does not need.
func (c *copied) trim(pin mirror.Pin) {
	folder := must(record.List(os.DirFS(c.dir)))
	base := record.Base(folder.CheckpointsOf(0), folder.Segments[0].Start.Position, pin.Position)
	c.dropSegments(base)
	for _, file := range folder.Checkpoints {
		if file.Position < base {
			check(os.Remove(filepath.Join(c.dir, file.Name())))
		}
	}
}

// A checker restarts far behind its marks, and the disk is lost before it has caught up.
func TestALossWhileACheckerCatchesUpIsDatedFromItsMarks(t *testing.T) {
	t.Parallel()
	r, before, all, lost := losing(t, "wipe")
	want := r.run(all.beside(r), defaults)
	k := newKeeper(t)
	for host := range before.Hosts {
		k.add(before, host, whole, mirror.Unavailable)
	}
	events := before.expect(defaults, verify.Pass).Events
	r.followUntil(k.alone(r), defaults, func(sofar *verify.Result) bool { return sofar.Events == events })
	marks := must(os.ReadFile(feed.MarksFile(r.Cluster)))
	short := all.add(before, 1, before.clockAt(1, 0.3), mirror.Sealed).set(wasBehind)
	next := all.parts[1][1]
	for name, parts := range map[string][]*copied{"whole": {lost, next}, "short": {short, next}, "gone": {next}} {
		all.parts[1] = parts
		check(os.WriteFile(feed.MarksFile(r.Cluster), marks, 0o600))
		got := r.run(all.alone(r), following)
		if got.Result != verify.Pass || total(got) != want.Events || !slices.Equal(got.LostTails, want.LostTails) {
			t.Errorf("with the copy %s: got %v\nwant %v", name, got, want)
		}
	}
}

// A disk is lost, and its checker's machine goes while the keeper is beginning the copy of the next log.
func TestMarksKeepThatAStreamWasLiveUntilTheyHaveLeftItsEnd(t *testing.T) {
	t.Parallel()
	for _, state := range []mirror.State{mirror.Behind, mirror.Sealed} {
		t.Run(string(state), func(t *testing.T) {
			t.Parallel()
			r, before, all, _ := losing(t, "wipe")
			want := r.run(all.beside(r), defaults)
			k := newKeeper(t)
			for host := range before.Hosts {
				k.add(before, host, whole, mirror.Unavailable)
			}
			events := before.expect(defaults, verify.Pass).Events
			reports := 0
			r.followUntil(k.alone(r), defaults, func(sofar *verify.Result) bool {
				if sofar.Events == events {
					k.parts[1][0].set(func(s *mirror.Status) { s.State = state })
					reports++
				}
				return reports > 2
			})
			all.parts[1] = all.parts[1][1:]
			if got := r.run(all.alone(r), following); got.Result != verify.Pass || !slices.Equal(got.LostTails, want.LostTails) {
				t.Errorf("got %v\nwant %v", got, want)
			}
		})
	}
}

func TestMarksMayBeBeforeTheFirstEvent(t *testing.T) {
	t.Parallel()
	r := simulate(t, "restarts")
	k := keeperOf(r, 1)
	late := k.add(r, 1, 0, mirror.Behind)
	r.followUntil(k.alone(r), defaults, func(*verify.Result) bool { return true })
	late.grow(whole, mirror.Unavailable)
	if got := r.run(k.alone(r), following); got.Result != verify.Pass || len(got.LostTails) > 0 {
		t.Error(got)
	}
}

func TestPinsKeepWhatARestartNeeds(t *testing.T) {
	t.Parallel()
	r := simulate(t, "long-killed")
	want := r.expect(defaults, verify.Pass).Events
	k := newKeeper(t)
	for host := range r.Hosts {
		k.add(r, host, r.clockAt(0, 0.98), mirror.Live)
	}
	var pins map[int]mirror.Pin
	r.followUntil(k.alone(r), defaults, func(sofar *verify.Result) bool {
		pins = sofar.Pins
		return sofar.Clock+10_000 >= k.parts[1][0].status.Clock
	})
	for host, parts := range k.parts {
		parts[0].grow(whole, mirror.Unavailable)
		parts[0].trim(pins[host])
	}
	isFirst := true
	got := r.followUntil(k.alone(r), verify.Options{RoundBytes: 64 << 10}, func(sofar *verify.Result) bool {
		if isFirst && sofar.Pins[0].Position >= pins[0].Position {
			t.Errorf("a check that reads from its bases is pinned at %v, like its marks", sofar.Pins)
		}
		isFirst = false
		return total(sofar) == want
	})
	if got.Result != verify.Pass || total(got) != want || got.CheckedBefore == 0 {
		t.Errorf("got %v\nwant %d events", got, want)
	}
}

func TestAForcedDeletionIsAGapFromTheLastCheckedEvent(t *testing.T) {
	t.Parallel()
	r := simulate(t, "restarts")
	k := keeperOf(r, 1)
	end := r.clockAt(1, 0.1)
	k.add(r, 1, end, mirror.Dropped).set(wasBehind)
	r.trim(1)
	k.add(r, 1, whole, mirror.Unavailable)
	k.eachWay(r, defaults, func(got *verify.Result) bool {
		return len(got.Gaps) == 1 && got.Gaps[0].Clock == end && got.Gaps[0].After > 0 && got.Gaps[0].Resumes > got.Gaps[0].After &&
			strings.Contains(got.Gaps[0].Reason, "deleted before they were checked")
	})
}

// awaitBases follows a run until host 1's dropped part ends, at a clock. Its next part lacks bases. It gives the report of that moment.
func awaitBases(t *testing.T) (report *verify.Result, end uint64) {
	r := simulate(t, "restarts")
	k := keeperOf(r, 1)
	end = r.clockAt(1, 0.1)
	k.add(r, 1, end, mirror.Dropped).set(wasBehind)
	r.trim(1)
	k.add(r, 1, whole, mirror.Behind).set(func(s *mirror.Status) { s.Lacking = true })
	r.followUntil(k.alone(r), defaults, func(sofar *verify.Result) bool {
		if report == nil && sofar.LastCut >= end {
			report = sofar
		}
		return report != nil
	})
	return report, end
}

// That is how its keeper learns that the next part must not pause.
func TestAFollowerThatAwaitsThePartAfterADeletionHasItsLastCutThere(t *testing.T) {
	t.Parallel()
	if report, end := awaitBases(t); report.LastCut != end {
		t.Errorf("the last cut is at %d, and the log that can be read ends at %d", report.LastCut, end)
	}
}

// A keeper fetches the bases that it has shed only for a host that the check names.
func TestAFollowerNamesTheHostWhoseBasesItAwaits(t *testing.T) {
	t.Parallel()
	var wrong error
	if report, _ := awaitBases(t); !slices.Contains(report.Awaited, 1) {
		wrong = errors.New("the check waits for bases of host 1, and does not say so")
	}
	known.Issue(t, "a-paused-copy-and-its-check-wait-for-each-other", wrong)
}

func TestCheckpointsAreComparedWheneverTheyCome(t *testing.T) {
	t.Parallel()
	for _, isForged := range []bool{false, true} {
		r := simulate(t, "restarts")
		want := r.expect(defaults, verify.Pass)
		if isForged {
			r.forgeCheckpoint(1, "tidy", "tidx", "document", "dokument")
		}
		k := keeperOf(r, 1)
		late := k.add(r, 1, whole, mirror.Behind)
		for _, name := range late.files("*.checkpoint") {
			check(os.Remove(name))
		}
		got := r.followUntil(k.alone(r), defaults, func(sofar *verify.Result) bool {
			if len(late.files("*.checkpoint")) == 0 && sofar.Clock >= late.status.Clock {
				for _, name := range r.files(1, "*.checkpoint") {
					late.fetch(name)
				}
				late.grow(whole, mirror.Unavailable)
			}
			return false
		})
		if isForged != strings.Contains(got.String(), "another value of") || got.Checkpoints != want.Checkpoints {
			t.Errorf("forged %t: got %v\nwant %v", isForged, got, want)
		}
	}
}

func TestAFollowerDoesNotStartInAPartThatLacksItsBases(t *testing.T) {
	t.Parallel()
	r := simulate(t, "restarts")
	want := r.expect(following, verify.Pass)
	r.trim(1)
	k := keeperOf(r, 1)
	filling := k.add(r, 1, whole, mirror.Behind).set(func(s *mirror.Status) { s.Lacking = true })
	for _, name := range filling.files("*.checkpoint") {
		check(os.Remove(name))
	}
	got := k.script(r, func(sofar *verify.Result) bool {
		if sofar.Result != verify.Pass || sofar.Clock > 0 {
			t.Errorf("up to clock %d: %v", sofar.Clock, sofar)
		}
		for _, name := range r.files(1, "*.checkpoint") {
			filling.fetch(name)
		}
		filling.grow(whole, mirror.Unavailable)
		return true
	})
	if got.Result != verify.Pass || total(got) != want.Events {
		t.Errorf("got %v\nwant %v", got, want)
	}
}

func TestAHostThatHasYetToStartHasLostNothing(t *testing.T) {
	t.Parallel()
	r := simulate(t, "late")
	r.followUntil(keeperOf(r, 1).alone(r), defaults, func(sofar *verify.Result) bool {
		// A verdict that leaves the host out must not claim to cover any time.
		if isEarly := sofar.Seconds < 10; isEarly && len(sofar.Gaps) > 0 || len(sofar.Gaps) == 0 && sofar.Clock > 0 {
			t.Errorf("up to clock %d: %v", sofar.Clock, sofar)
		}
		return true
	})
	r.expect(defaults, verify.Gaps, "missing")
}

func TestAFollowerGoesOnPastAFailureFromTheLastCheckpoints(t *testing.T) {
	t.Parallel()
	r := simulate(t, "restarts")
	r.edit("ticks := ticks + 1", `ticks := IF self = 2 /\ ticks = 39 THEN 0 ELSE ticks + 1`)
	k := keeperOf(r)
	if got := r.run(k.alone(r), following); got.Result != verify.Fail {
		t.Fatal(got)
	}
	skipped := r.run(k.alone(r), verify.Options{Follow: true, Skip: verify.SkipFailure})
	again := r.run(k.alone(r), following)
	if skipped.Result != verify.Gaps || !strings.Contains(skipped.String(), "were skipped") || !slices.Equal(again.Gaps, skipped.Gaps) {
		t.Errorf("got %v\nand then %v", skipped, again)
	}
}

func TestAFollowerThatSkipsItsBacklogLeavesAGapUntilAReplayHasIt(t *testing.T) {
	t.Parallel()
	r := simulate(t, "restarts")
	k := keeperOf(r)
	skipped := r.run(k.alone(r), verify.Options{Follow: true, Skip: verify.SkipBacklog})
	r.expect(defaults, verify.Pass)
	r.edit("ticks := ticks + 1", `ticks := IF self = 2 /\ ticks = 39 THEN 0 ELSE ticks + 1`)
	r.expect(defaults, verify.Fail)
	r.design = "testdata/lab"
	r.trim(1)
	for _, got := range []*verify.Result{skipped, r.run(k.alone(r), following), r.run(r.recording(), defaults)} {
		isOther := func(g verify.Gap) bool {
			return g.Kind != verify.Outgrown || !strings.Contains(g.Reason, "needs more memory")
		}
		if got.Result != verify.Gaps || slices.ContainsFunc(got.Gaps, isOther) {
			t.Error(got)
		}
	}
}

func TestAFollowersRoundsTakeLittleOfItsMemory(t *testing.T) {
	t.Parallel()
	r := simulate(t, "wipe-trimmed")
	var last, most int64
	r.run(r.recording(), verify.Options{Follow: true, Memory: 64 << 20, Progress: func(_, bytes int64) {
		most = max(most, bytes-last)
		last = bytes
	}})
	if most > 1<<20 || last < 1<<20 {
		t.Errorf("a round had %d bytes of %d", most, last)
	}
}

// A log's first header has no clock.
func TestAFollowerReportsNoClockFromBeforeTheRun(t *testing.T) {
	t.Parallel()
	r := simulate(t, "restarts")
	first := r.clockAt(0, 0.1)
	r.followUntil(r.recording(), verify.Options{Invariants: []string{"TRUE"}}, func(sofar *verify.Result) bool {
		if 0 < sofar.Clock && sofar.Clock < first/2 {
			t.Errorf("it has judged up to %d, and the run began at about %d", sofar.Clock, first)
		}
		return true
	})
}

// Another checker has made the marks, while this one was cut off.
func TestMarksDoNotVouchForALogThatOnlyThisKeeperHasHeardOf(t *testing.T) {
	t.Parallel()
	r, _, k, lost := losing(t, "wipe")
	if got := r.run(k.alone(r), following); got.Result != verify.Pass {
		t.Fatal(got)
	}
	brief := &copied{keeper: k, dir: t.TempDir(), status: mirror.Status{State: mirror.Sealed, Heard: lost.status.Clock + 1, HeardBranch: 7}}
	k.parts[1] = slices.Insert(k.parts[1], 1, brief)
	for range 2 {
		if got := r.run(k.alone(r), following); len(got.Gaps) != 1 || got.Gaps[0].Clock != brief.status.Heard {
			t.Error(got)
		}
	}
}
