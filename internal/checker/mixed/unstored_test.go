package mixed_test

import (
	"strings"
	"testing"

	"instep/internal/checker/explore"
)

func TestWhatOnlyTheModelHasKeptCannotBeUsed(t *testing.T) {
	t.Parallel()
	old := versionOf(t, "testdata/feed", "")
	for reason, edits := range map[string][]string{
		"":                       {"Append(replies, count)", "Append(replies, count + 0)"},
		"served was a ghost":     {"Append(replies, count)", "Append(replies, served)", `ghosts = ["served"]`, ""},
		"begins to read journal": {"skip;", "await journal # <<>>; got := Head(journal); journal := Tail(journal);"},
	} {
		r := upgrade(t, old, accepting(t, old, versionOf(t, "testdata/feed", "", edits...)), true)
		if (r.Verdict == explore.OK) != (reason == "") || !strings.Contains(r.Reason, reason) {
			t.Errorf("want the reason %q, but the check gives %s", reason, r.Result)
		}
	}
	ghost, stored := bank(t, withVariable("total = 0, \\* @ghost")), bank(t, withVariable("total = 0, \\* @durable"), []string{charge, charge + " total := total + 1;"})
	requireVerdict(t, ghost, accepting(t, ghost, stored), explore.Incomplete, "total was a ghost")
}
