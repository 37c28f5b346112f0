package watch

import (
	"testing"
	"time"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/verdict"
	"instep/internal/trace/verify"
)

func TestVerifyWaitsLongerOnlyForCheckersThatAreAtWork(t *testing.T) {
	working := &verdict.Report{Sent: time.Now().Add(time.Hour)}
	if got := patienceWith([]*verdict.Report{working}); got != startPatience {
		t.Errorf("a checker at work gets %v", got)
	}
	for name, other := range map[string]*verdict.Report{"missing": nil, "silent": {}, "stuck": {Sent: working.Sent, Problem: "no memory"}} {
		if got := patienceWith([]*verdict.Report{working, other}); got != patience {
			t.Errorf("a %s checker gets %v", name, got)
		}
	}
}

func TestACheckerThatHasJustStoppedClosesNoGap(t *testing.T) {
	c, err := deploy.Place(deploy.Plan{Groups: 1, Replicas: 3, Layout: deploy.NodeLayout, Port: 7000})
	if err != nil {
		t.Fatal(err)
	}
	c.Dir = t.TempDir()
	if err := verdict.Store(c, &verdict.Report{Sent: time.Now().Add(time.Hour)}); err != nil {
		t.Fatal(err)
	}
	if MayClose(c, make([]verify.Gap, 1)) {
		t.Error("verify would wait for it")
	}
}

func TestACheckerHasCaughtUpOnlyAtItsHostsClock(t *testing.T) {
	now := time.Now()
	r := &verdict.Report{Findings: verdict.Findings{Result: verdict.Pass, Until: now.Add(time.Hour), Ahead: time.Hour + time.Second}}
	for name, g := range map[string]goals{"hosts that answer": {0: r.Until.Add(time.Microsecond)}, "none that does": {}} {
		if g.isReached(r, now) {
			t.Errorf("with %s, a clock in the future counts as having caught up", name)
		}
	}
	if !(goals{0: r.Until}).isReached(r, now.Add(2*time.Hour)) {
		t.Error("the tool's time of day decides")
	}
}

func TestACheckerHasNotCaughtUpWithoutAHostThatRuns(t *testing.T) {
	now := time.Now()
	g := goals{0: now}
	for _, isRunning := range []bool{false, true} {
		r := &verdict.Report{Findings: (&worker{}).describe(&verify.Result{Result: verify.Pass, Unread: []int{1}}).Findings}
		r.Until = now.Add(time.Second)
		g.holdBack(r, func(host int) bool { return host != 1 || isRunning })
		if g.isReached(r, now) == isRunning {
			t.Errorf("the host runs: %t, and the report is %+v", isRunning, r)
		}
	}
}

func TestAReplayThatPassesDoesNotOutrankTheChecker(t *testing.T) {
	c, err := deploy.Place(deploy.Plan{Groups: 1, Replicas: 3, Layout: deploy.NodeLayout, Port: 7000})
	if err != nil {
		t.Fatal(err)
	}
	c.Dir = t.TempDir()
	failed := verdict.Findings{Result: verdict.Fail, Detail: []byte(`{"first_bad": {"event": 7, "layer": "invariant"}}`)}
	for _, step := range []struct {
		report verdict.Report
		want   verify.Verdict
	}{{verdict.Report{}, verify.Pass}, {verdict.Report{Findings: failed}, verify.Fail}, {verdict.Report{Acknowledged: 1, Skips: true}, verify.Gaps}} {
		if err := verdict.Store(c, &step.report); err != nil {
			t.Fatal(err)
		}
		got := Remembered(t.Context(), nil, c, &verify.Result{Result: verify.Pass}, func(f *verify.Failure) *verify.Failure { return f })
		if got.Result != step.want {
			t.Errorf("got %v, want %s", got, step.want)
		}
	}
}
