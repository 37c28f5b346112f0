package watch

import (
	"strings"
	"testing"
	"time"

	"instep/internal/engine/process/verdict"
	"instep/internal/trace/verify"
)

func TestASilentHostsTailIsNotCalledLost(t *testing.T) {
	const lost, unheard = "; lost tails: 1", "; nodes whose last events the checker has not heard: 1"
	open, ended := verify.LostTail{Node: 1, Host: 1}, verify.LostTail{Node: 1, Host: 1, AtMost: 40}
	for _, c := range []struct {
		tails  []verify.LostTail
		silent []int
		want   string
	}{
		{[]verify.LostTail{open}, []int{1}, unheard},
		{[]verify.LostTail{open}, []int{2}, lost},
		{[]verify.LostTail{ended}, []int{1}, lost},
		{[]verify.LostTail{ended, open}, []int{1}, lost + unheard},
	} {
		result := &verify.Result{Result: verify.Pass, Events: 7, LostTails: c.tails, Unavailable: c.silent}
		sum := verdict.Summarise([]*verdict.Report{{Sent: time.Now(), Findings: new(worker).describe(result).Findings}})
		if !strings.HasSuffix(sum.String(), "after 7 events"+c.want) || sum.LostTails != len(c.tails) {
			t.Errorf("%+v gives %q, and counts %d", c, sum, sum.LostTails)
		}
	}
}

func TestAWorkerTellsItsLastCutWhileItsVerdictStaysBehind(t *testing.T) {
	w := &worker{share: verdict.Share{Hosts: []int{0, 1, 2}}}
	result := &verify.Result{Result: verify.Gaps, Events: 7, Clock: 1_000_000, LastCut: 9_000_000}
	if u := w.describe(result); u.LastCut != result.LastCut || u.Until.UnixMicro() != int64(result.Clock) {
		t.Errorf("the last cut is %d, and the verdict goes up to %v", u.LastCut, u.Until)
	}
	// Without most of the hosts, a cut says nothing of how far their copies are ahead.
	result.Unavailable = []int{0, 1}
	if u := w.describe(result); u.LastCut != 0 {
		t.Errorf("the last cut is %d", u.LastCut)
	}
}
