package watch

import (
	"testing"
	"time"

	"instep/internal/engine/process/verdict"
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
