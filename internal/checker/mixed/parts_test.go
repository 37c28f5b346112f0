package mixed_test

import (
	"strings"
	"testing"

	"instep/internal/checker/explore"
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
