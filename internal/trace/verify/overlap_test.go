package verify_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"instep/internal/engine/disk/mirror"
	"instep/internal/trace/verify"
)

func TestAReplacedMachineThatRunsOnLeavesOnlyALostTail(t *testing.T) {
	t.Parallel()
	r, old := simulate(t, "wipe-long"), simulate(t, "wipe-fenced-before")
	k := keeperOf(r, 1)
	k.add(old, 1, whole, mirror.Sealed)
	k.add(r, 1, whole, mirror.Unavailable)
	last := int64(len(old.events(verify.Query{Node: 1, From: 1})))
	events := r.expect(defaults, verify.Gaps).Events + last
	isWhole := func(got *verify.Result) bool {
		return got.Result == verify.Pass && total(got) == events && len(got.LostTails) == 1 && got.LostTails[0].LastEvent == last
	}
	for _, opts := range []verify.Options{defaults, asking("n[1] >= 0")} {
		k.eachWay(r, opts, isWhole)
	}
	for _, got := range []*verify.Result{r.run(k.beside(r), defaults), r.run(k.alone(r), following)} {
		if !isWhole(got) {
			t.Errorf("after a follower: %v", got)
		}
	}
}

func TestAFollowerWaitsForItsKeeperToHearOfAReplacement(t *testing.T) {
	t.Parallel()
	r, old := simulate(t, "wipe-long"), simulate(t, "wipe-fenced-before")
	k := keeperOf(r, 1)
	fenced := k.add(old, 1, whole, mirror.Live)
	opts := followingWith("n[1] >= 0")
	opts.Report = func(sofar *verify.Result) {
		if sofar.Latest >= old.clockAt(1, 1) && len(k.parts[1]) == 1 {
			k.add(r, 1, whole, mirror.Unavailable)
			fenced.grow(whole, mirror.Sealed)
		}
	}
	if got := r.run(k.alone(r), opts); got.Result != verify.Pass || len(got.LostTails) != 1 {
		t.Error(got)
	}
}

func TestAMessageThatNoMachineSentFailsWhileItsHostsStreamStaysLive(t *testing.T) {
	t.Parallel()
	r, old := simulate(t, "wipe-long"), simulate(t, "wipe-fenced-before")
	k := keeperOf(r, 1)
	k.add(old, 1, whole, mirror.Live)
	got := r.run(k.alone(r), verify.Options{Follow: true, Patience: time.Second})
	if got.Result != verify.Fail || !strings.Contains(got.FirstBad.Reason, "never") {
		t.Error(got)
	}
}

func TestAKeeperThatNeverHearsOfAReplacementGivesAGapAndNoFailure(t *testing.T) {
	t.Parallel()
	r, old := simulate(t, "wipe-long"), simulate(t, "wipe-fenced-before")
	for name, generation := range map[string]int{"its readers know the new machine": 2, "its readers do not answer": 0} {
		k := keeperOf(r, 1)
		k.add(old, 1, whole, mirror.Live)
		recording := k.alone(r)
		recording.Generation = func(int, int) int { return generation }
		isDoubt := func(g verify.Gap) bool { return strings.Contains(g.Reason, "replacement") }
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		got, err := verify.Run(ctx, r.open(), recording, verify.Options{Follow: true, Patience: time.Second, Report: func(sofar *verify.Result) {
			if slices.ContainsFunc(sofar.Gaps, isDoubt) {
				stop()
			}
		}})
		stop()
		if err != nil || got.Result != verify.Gaps || !slices.ContainsFunc(got.Gaps, isDoubt) {
			t.Errorf("%s: %v, %v", name, got, err)
		}
	}
}
