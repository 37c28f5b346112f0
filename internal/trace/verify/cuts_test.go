package verify_test

import (
	"os"
	"slices"
	"testing"

	"instep/internal/engine/disk/mirror"
	"instep/internal/trace/feed"
	"instep/internal/trace/verify"
)

// markUpTo has a follower check a run up to a clock, and end there.
func (r *recorded) markUpTo(clock uint64, opts verify.Options) {
	k := newKeeper(r.t)
	var end uint64
	for host := range r.Hosts {
		end = max(end, k.add(r, host, clock, mirror.Unavailable).status.Clock)
	}
	r.followUntil(k.alone(r), opts, func(sofar *verify.Result) bool { return sofar.Clock >= end })
}

// A power cut of the checker's machine keeps the marks, and takes the end of a copy whose host then comes back late.
func TestACopyThatEndsBeforeTheMarksIsInNoLaterCut(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name, invariant string
		copied          float64
		want            verify.Verdict
	}{
		{"a little short", "Behind", 0.58, verify.Pass},
		{"far short", "Behind", 0.2, verify.Pass},
		{"false meanwhile", between(0, 500, 600), 0.58, verify.Fail},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := simulate(t, "long")
			opts := followingWith(c.invariant)
			r.markUpTo(r.clockAt(1, 0.6), opts)
			k := keeperOf(r, 1)
			short := k.add(r, 1, r.clockAt(1, c.copied), mirror.Unavailable)
			end := r.clockAt(0, 1)
			opts.Report = func(sofar *verify.Result) {
				if sofar.Clock >= end {
					short.grow(whole, mirror.Unavailable)
				}
			}
			got := r.run(k.alone(r), opts)
			if got.Result != c.want {
				t.Fatal(got)
			}
			if c.want == verify.Fail {
				r.requireCulprit(got, 0, 500)
			}
		})
	}
}

// Nothing is read from host 1 after the marks, so no read waits for its log.
func TestCutsThatAShortCopyPreventsAreNoPass(t *testing.T) {
	t.Parallel()
	r, before := simulate(t, "power-down"), simulate(t, "power-before")
	opts := followingWith("Behind")
	opts.Patience = 1
	first := newKeeper(t)
	first.add(before, 1, whole, mirror.Unavailable)
	marked := first.add(r, 0, before.clockAt(1, 1)+200_000, mirror.Unavailable).status.Clock
	first.add(r, 2, marked, mirror.Unavailable)
	r.followUntil(first.alone(r), opts, func(sofar *verify.Result) bool { return sofar.Clock >= marked })
	k := keeperOf(r, 1)
	k.add(before, 1, before.clockAt(1, 0.9), mirror.Unavailable)
	end := r.clockAt(0, 1)
	got := r.followUntil(k.alone(r), opts, func(sofar *verify.Result) bool { return sofar.Clock >= end })
	if got.Result != verify.Gaps || !slices.ContainsFunc(got.Gaps, func(g verify.Gap) bool { return g.Kind == verify.Unjudged }) {
		t.Error(got)
	}
}

// The marks have passed reads of what host 1 sent after the end of its copy, since a check gave up waiting for that.
func TestAHostThatWasGivenUpIsInNoCutOfTheNextCheck(t *testing.T) {
	t.Parallel()
	r := simulate(t, "long")
	k := keeperOf(r, 1)
	k.add(r, 1, r.clockAt(1, 0.8), mirror.Unavailable)
	opts := followingWith("Behind")
	opts.Patience = 1
	opts.MaxWaiting = 1
	end := r.clockAt(0, 1)
	for range 2 {
		got := r.followUntil(k.alone(r), opts, func(sofar *verify.Result) bool { return sofar.Clock >= end })
		if got.Result != verify.Gaps {
			t.Fatal(got)
		}
	}
}

// The others start at checkpoints that have all of host 1's messages, so no read of those is replayed.
func TestAShortCopyIsInNoCutWithLaterCheckpoints(t *testing.T) {
	t.Parallel()
	r := simulate(t, "down-long")
	opts := followingWith("Behind")
	end := r.clockAt(0, 1)
	hasEnded := func(sofar *verify.Result) bool { return sofar.Clock >= end }
	r.followUntil(keeperOf(r).alone(r), opts, hasEnded)
	r.trim(0)
	r.trim(2)
	if got := r.followUntil(keeperOf(r).alone(r), opts, hasEnded); got.Result != verify.Pass {
		t.Errorf("with the whole copy: %v", got)
	}
	k := keeperOf(r, 1)
	k.add(r, 1, r.clockAt(1, 0.9), mirror.Unavailable)
	got := r.followUntil(k.alone(r), opts, hasEnded)
	if got.Result != verify.Gaps || got.CheckedBefore < got.Events/10 {
		t.Error(got)
	}
}

// A host that has stepped over damage has lost some steps of its clock, so its checkpoint seems older than it is.
func TestACheckpointAfterDamageBlamesNoRightRun(t *testing.T) {
	t.Parallel()
	simulate(t, "rot").expect(verify.Options{Invariants: []string{"Level"}}, verify.Gaps)
}

// afterMarkedTail checks a run in which a power cut takes events of host 1 that a follower has marked.
// The scenario before is that run up to the power cut.
func (r *recorded) afterMarkedTail(before, invariant string) *verify.Result {
	earlier := simulate(r.t, before)
	earlier.markUpTo(whole, followingWith(invariant))
	check(os.WriteFile(feed.MarksFile(r.Cluster), must(os.ReadFile(feed.MarksFile(earlier.Cluster))), 0o600))
	return r.run(r.recording(), verify.Options{Invariants: []string{invariant}})
}

func TestAMarkedTailThatNoNodeReadLeavesNoGap(t *testing.T) {
	t.Parallel()
	got := simulate(t, "unheard-long").afterMarkedTail("unheard-before", "Behind")
	if got.Result != verify.Pass || len(got.LostTails) != 1 {
		t.Error(got)
	}
}

func TestAMarkedTailThatNoNodeReadHidesNoViolation(t *testing.T) {
	t.Parallel()
	r := simulate(t, "unheard-brief")
	r.requireCulprit(r.afterMarkedTail("unheard-before", between(0, 110, 180)), 0, 110)
}

func TestAMarkedTailThatWasReadHidesNoViolation(t *testing.T) {
	t.Parallel()
	got := simulate(t, "power-brief").afterMarkedTail("power-before", between(0, 70, 140))
	if got.Result != verify.Gaps || !slices.ContainsFunc(got.Gaps, func(g verify.Gap) bool { return g.Kind == verify.Unjudged }) {
		t.Errorf("an invariant was false for 350 ms: %v", got)
	}
}

// A power cut takes the publication of host 2 that host 0 has seen. An invariant of the others is false while it is down.
func TestALostPublicationThatAFenceSawHidesNoViolation(t *testing.T) {
	t.Parallel()
	invariant := between(0, 70, 140)
	t.Run("marked", func(t *testing.T) {
		r := simulate(t, "fence-brief")
		r.requireCulprit(r.afterMarkedTail("fence-before", invariant), 0, 70)
	})
	t.Run("unmarked", func(t *testing.T) {
		r := simulate(t, "fence-brief")
		r.requireCulprit(r.run(r.recording(), verify.Options{Invariants: []string{invariant}}), 0, 70)
	})
}

// stallBriefly follows a run in which host 1's copy stalls for less than a second. An invariant is false only meanwhile.
func (r *recorded) stallBriefly(opts verify.Options) *verify.Result {
	k := newKeeper(r.t)
	first := k.add(r, 0, r.clockAt(1, 0.76), mirror.Unavailable)
	third := k.add(r, 2, r.clockAt(1, 0.76), mirror.Unavailable)
	short := k.add(r, 1, r.clockAt(1, 0.58), mirror.Unavailable)
	paused, end := first.status.Clock, r.clockAt(0, 1)
	return r.followUntil(k.alone(r), opts, func(sofar *verify.Result) bool {
		if sofar.Clock >= paused {
			for _, c := range []*copied{short, first, third} {
				c.grow(whole, mirror.Unavailable)
			}
		}
		return sofar.Clock >= end
	})
}

func TestCutsThatAShortCopyPreventsBrieflyAreMadeUpFor(t *testing.T) {
	t.Parallel()
	r := simulate(t, "long")
	opts := followingWith(between(0, 520, 590))
	r.markUpTo(r.clockAt(1, 0.6), opts)
	r.requireCulprit(r.stallBriefly(opts), 0, 520)
}

func TestCutsThatABriefStallPreventsAreMadeUpFor(t *testing.T) {
	t.Parallel()
	r := simulate(t, "long")
	r.requireCulprit(r.stallBriefly(followingWith(between(0, 520, 590))), 0, 520)
	if got := simulate(t, "long").stallBriefly(followingWith("Behind")); got.Result != verify.Pass {
		t.Errorf("a right run: %v", got)
	}
}
