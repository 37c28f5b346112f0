package watch

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"instep/internal/engine/process/admin"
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
	const readUpTo = 100
	for answer, isCovered := range map[uint64]bool{0: true, readUpTo: true, readUpTo + 1: false} {
		result := &verify.Result{Result: verify.Pass, UnreadAfter: map[int]uint64{1: readUpTo}}
		r := &verdict.Report{Findings: (&worker{}).describe(result).Findings}
		r.Until = now.Add(time.Second)
		g.holdBack(r, []uint64{readUpTo + 1, answer})
		if g.isReached(r, now) != isCovered {
			t.Errorf("the host has answered %d, and the report is %+v", answer, r)
		}
	}
}

// The one host of the cluster gives its clock once, and then stops. Its checker had last seen it before that.
func TestVerifyWaitsForAHostThatAnsweredAndThenStopped(t *testing.T) {
	c, err := deploy.Place(deploy.Plan{Groups: 1, Replicas: 1, Layout: deploy.NodeLayout, Port: 7000})
	if err != nil {
		t.Fatal(err)
	}
	c.Dir = t.TempDir()
	const clock = 100
	var hasAnswered atomic.Bool
	host := httptest.NewServer(admin.Guard(c, 1<<10, nil, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if hasAnswered.Swap(true) {
			panic(http.ErrAbortHandler)
		}
		_, _ = fmt.Fprint(w, clock)
	})))
	defer host.Close()
	c.Hosts[0].Admin = host.Listener.Addr().String()
	report := func(readUpTo uint64) {
		result := &verify.Result{Result: verify.Pass, Events: 1, Clock: 2 * clock, UnreadAfter: map[int]uint64{0: readUpTo}}
		if err := verdict.Store(c, &verdict.Report{Sent: time.Now(), Findings: (&worker{}).describe(result).Findings}); err != nil {
			t.Fatal(err)
		}
	}
	report(clock - 1)
	hasWaited := false
	got, err := Await(t.Context(), c, func(verdict.Summary) {
		hasWaited = true
		report(clock + 1) // its stop has been checked
	})
	if err != nil || !hasWaited || got.Result != verify.Pass {
		t.Errorf("it has waited: %t, and gives %v, %v", hasWaited, got, err)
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
