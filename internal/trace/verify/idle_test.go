package verify_test

import (
	"slices"
	"strings"
	"testing"

	"instep/internal/trace/verify"
)

func TestARunWithFailedStepsPassesAndListsThem(t *testing.T) {
	t.Parallel()
	r := simulate(t, "overflow")
	for _, roundBytes := range []int{0, 200} {
		result := r.expect(verify.Options{Losses: []int{}, RoundBytes: roundBytes}, verify.Pass, "node 2 was stopped", "lab.tla:53:")
		if len(result.Stopped) != 3 || result.Restarts != 2 || result.Checkpoints < 3 {
			t.Error(result)
		}
	}
	if text := r.expect(verify.Options{Redact: true}, verify.Pass).String(); strings.Contains(text, "overflow") {
		t.Errorf("a reason may quote values:\n%s", text)
	}
	events := r.events(verify.Query{Node: 2, From: 1, Expr: "n"})
	at := slices.IndexFunc(events, func(e verify.Event) bool { return e.Kind == "failed" })
	if !strings.Contains(events[at].Detail, "integer overflow") || events[at].Value != events[at-1].Value {
		t.Errorf("got %v after %v", events[at], events[at-1])
	}
}

func TestANodeMayNotSitIdleWhereItsDesignGoesOn(t *testing.T) {
	t.Parallel()
	r := simulate(t, "restarts")
	const last = "or { gone := closed[self]; }"
	for _, c := range []struct {
		branch  string
		verdict verify.Verdict
		effect  string
	}{
		{"await n > 5; gone := -1;", verify.Fail, "change gone"},
		{"await n > 5; net[1] := [from |-> self, n |-> 0, text |-> \"\"];", verify.Fail, "write to links"},
		{"with (k \\in 1..50) { await k = 37; queue := Append(queue, k); };", verify.Fail, "change queue"},
		{"gone := gone + 1; await gone < 0;", verify.Pass, ""},
		{"gone := gone; byText := RemoveAll(byText, {});", verify.Pass, ""},
		{"queue := Append(queue, 1); await queue = <<>>;", verify.Pass, ""},
		{"await clock[self] < 0 \\/ n > 5; gone := -1;", verify.Pass, ""},
		{"await tick; gone := -1;", verify.Pass, ""},
	} {
		r.design = "testdata/lab"
		r.edit(last, last+" or { "+c.branch+" }")
		if bad := r.expect(defaults, c.verdict, c.effect).FirstBad; bad != nil && (!bad.Afterwards || bad.Step != "run" || bad.Line != 73 || len(bad.Trail) == 0) {
			t.Errorf("%s: %v", c.branch, bad)
		}
	}
}
