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
