package mixed_test

import (
	"errors"
	"testing"

	"instep/internal/checker/explore"
	"instep/internal/selftest/known"
)

// The new version frees a lock that the old one has marked as orphaned. That does harm only if the holder's connection broke.
func TestConnectionsBreakInAMixedModel(t *testing.T) {
	t.Parallel()
	const frees = "[[migration]]\nname = 'frees'\nforward.holder = 'IF old.holder < 0 THEN 0 ELSE old.holder'\n"
	var wrong error
	if upgrade(t, versionOf(t, "testdata/lock", ""), versionOf(t, "testdata/lock", frees), false).Verdict == explore.OK {
		wrong = errors.New("the change passes")
	}
	known.Issue(t, "split-and-upgrade-break-no-connection", wrong)
}
