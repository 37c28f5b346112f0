package mixed_test

import (
	"errors"
	"strings"
	"testing"

	"instep/internal/checker/explore"
	"instep/internal/selftest/known"
)

func TestAMigrationReadsOnlyItsNodesParts(t *testing.T) {
	t.Parallel()
	old := versionOf(t, "testdata/branches", "")
	for part, safe := range map[string]bool{
		"old.held[s] + old.held[s]":                      true,
		"old.held[3 - s]":                                false,
		"IF s = 1 THEN old.held[1] + old.held[2] ELSE 0": false,
	} {
		next := versionOf(t, "testdata/branches", "[[migration]]\nname = 'move'\nforward.held = '[s \\in {1, 2} |-> "+part+"]'\n")
		for _, stop := range []bool{false, true} {
			r := upgrade(t, old, next, stop)
			if safe && r.Verdict != explore.OK || !safe && (!r.Violation() || !strings.Contains(r.String(), "another node's part")) {
				t.Errorf("%s, with stop = %v, gives %s", part, stop, r.Result)
			}
		}
	}
}

func TestAnEditOfAPlainDesignNeedsNoLimitOfItsCouriers(t *testing.T) {
	t.Parallel()
	next := versionOf(t, "testdata/tally", "", "acct[self] := [sum |-> acct[self].sum + Head(inbox[self]), count |-> acct[self].count + 1];",
		"acct[self].sum := @ + Head(inbox[self]) || acct[self].count := @ + 1;")
	var wrong error
	if r := upgrade(t, versionOf(t, "testdata/tally", ""), next, true); strings.Contains(r.Reason, "Mailboxes:") {
		wrong = errors.New(r.Reason)
	}
	known.Issue(t, "couriers-limits-block-a-plain-upgrade", wrong)
}
