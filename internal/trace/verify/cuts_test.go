package verify_test

import (
	"slices"
	"testing"

	"instep/internal/engine/disk/mirror"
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
	if got.Result != verify.Gaps || !slices.ContainsFunc(got.Gaps, func(g verify.Gap) bool { return g.Unjudged }) {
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
	if got := r.followUntil(k.alone(r), opts, hasEnded); got.Result != verify.Gaps || got.CheckedBefore < got.Events/10 {
		t.Error(got)
	}
}
