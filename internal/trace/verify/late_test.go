package verify_test

import (
	"testing"

	"instep/internal/engine/disk/mirror"
	"instep/internal/trace/verify"
)

// overlap is false only while two nodes that do not hear each other are both within a range.
const overlap = `~(n[1] \in 300..380 /\ n[2] \in 300..380)`

// keepApart gives a keeper whose copy of host 1 ends after that was cut off, and before the overlap.
func (r *recorded) keepApart() (k *keeper, late *copied) {
	k = keeperOf(r, 1)
	return k, k.add(r, 1, r.clockAt(1, 0.01)+700_000, mirror.Unavailable)
}

// followApart follows a run in which host 1 is cut off from the others and from the checker, until the run ends.
func (r *recorded) followApart(opts verify.Options) *verify.Result {
	k, late := r.keepApart()
	end := r.clockAt(0, 1)
	all := r.run(r.recording(), defaults).Events
	return r.followUntil(k.alone(r), opts, func(sofar *verify.Result) bool {
		if sofar.Clock >= end {
			late.grow(whole, mirror.Unavailable)
		}
		return total(sofar) == all
	})
}

func TestALateLogMeetsTheStatesOfItsOwnTime(t *testing.T) {
	t.Parallel()
	r := simulate(t, "apart")
	want := r.expect(asking(overlap), verify.Fail).FirstBad
	if got := r.followApart(followingWith(overlap)); got.FirstBad == nil || got.FirstBad.Node != want.Node || got.FirstBad.Event != want.Event {
		t.Errorf("want %v, got %v", want, got)
	}
	if got := simulate(t, "apart").followApart(followingWith("Behind")); got.Result != verify.Pass || len(got.Sampled) > 0 {
		t.Errorf("a right run: %v", got)
	}
}

func sampling(invariant string) verify.Options {
	opts := followingWith(invariant)
	opts.Samples = true
	return opts
}

func TestAFollowerThatSamplesGoesBackForALateLog(t *testing.T) {
	t.Parallel()
	// In the longer run, the other hosts' last checkpoints before the marks come after the overlap.
	for _, scenario := range []string{"apart", "apart-long"} {
		for invariant, want := range map[string]verify.Verdict{overlap: verify.Fail, "Behind": verify.Pass} {
			if got := simulate(t, scenario).followApart(sampling(invariant)); got.Result != want {
				t.Errorf("%s, %s: want %s, got %v", scenario, invariant, want, got)
			}
		}
	}
}

func TestTheNextFollowerGoesBackForALogThatTheLastOneLacked(t *testing.T) {
	t.Parallel()
	for invariant, want := range map[string]verify.Verdict{overlap: verify.Fail, "Behind": verify.Pass} {
		r := simulate(t, "apart-long")
		k, _ := r.keepApart()
		end := r.clockAt(0, 1)
		got := r.followUntil(k.alone(r), sampling(invariant), func(sofar *verify.Result) bool { return sofar.Clock >= end })
		if held, ok := got.Held[0]; !ok || held.Position > got.Pins[0].Position/10 {
			t.Errorf("the logs are held at %v, and checked up to %v", got.Held, got.Pins)
		}
		r.expect(sampling(invariant), want)
	}
}

func TestASilentHostHoldsOnlySoMuchOfTheOthersLogs(t *testing.T) {
	t.Parallel()
	r := simulate(t, "apart-long")
	k, _ := r.keepApart()
	end := r.clockAt(0, 1)
	opts := sampling("Behind")
	opts.MaxHeld = 100 << 10
	got := r.followUntil(k.alone(r), opts, func(sofar *verify.Result) bool { return sofar.Clock >= end })
	if held, ok := got.Held[0]; ok && got.Pins[0].Position-held.Position > opts.MaxHeld {
		t.Errorf("the logs are held at %v, and checked up to %v", got.Held, got.Pins)
	}
}

// Host 0's log of that time has been deleted before host 1's comes.
func TestALogThatComesTooLateLeavesAGap(t *testing.T) {
	t.Parallel()
	r := simulate(t, "apart-long")
	k, _ := r.keepApart()
	end := r.clockAt(0, 1)
	r.followUntil(k.alone(r), followingWith(overlap), func(sofar *verify.Result) bool { return sofar.Clock >= end })
	r.expect(asking(overlap), verify.Fail)
	r.trim(0)
	for _, opts := range []verify.Options{asking(overlap), followingWith(overlap), asking(overlap)} {
		if got := r.expect(opts, verify.Gaps); len(got.Stepwise) > 0 || got.CountGaps(verify.Unjudged) == 0 {
			t.Errorf("following %v: %v", opts.Follow, got)
		}
	}
}

// Host 0 has read what host 2's copy lacks, when host 1's steps from before those reads come.
func TestALateLogFailsNoRightRunWhileAnotherIsAwaited(t *testing.T) {
	t.Parallel()
	r := simulate(t, "apart")
	all := r.run(r.recording(), defaults).Events
	r.forget()
	k := keeperOf(r, 1, 2)
	late := k.add(r, 1, r.clockAt(1, 0.01)+700_000, mirror.Unavailable)
	awaited := k.add(r, 2, r.clockAt(2, 0.7), mirror.Unavailable)
	end := r.clockAt(0, 1)
	var before int64
	got := r.followUntil(k.alone(r), followingWith("Behind"), func(sofar *verify.Result) bool {
		if before == 0 && sofar.Clock >= end {
			before = total(sofar)
			late.grow(whole, mirror.Unavailable)
		} else if before > 0 && total(sofar) > before {
			awaited.grow(whole, mirror.Unavailable)
		}
		return total(sofar) == all && sofar.Result == verify.Pass
	})
	if got.Result != verify.Pass {
		t.Error(got)
	}
}
