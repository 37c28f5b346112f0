package mixed_test

import (
	"errors"
	"strings"
	"testing"

	"instep/internal/checker/explore"
	"instep/internal/selftest/known"
)

func withCode(value string) []string {
	return []string{`type |-> "copy",`, `type |-> "copy", code |-> ` + value + ","}
}

func TestAValueForWhichTheOtherVersionHasNoRoomIsFound(t *testing.T) {
	for _, values := range [][2]string{{"100", "1"}, {"1", "100"}, {"<<1>>", "<<>>"}} {
		report := upgrade(t, version(t, "", withCode(values[0])...), version(t, "", withCode(values[1])...), false)
		if !report.Violation() || !strings.Contains(report.String(), "cannot read this message") {
			t.Errorf("from %s to %s, the check gives %s", values[0], values[1], report.Result)
		}
	}
}

// The schemas of release 262fd4c do not say what their links expect.
func TestAValueForWhichAReleasesVersionHasNoRoomIsFound(t *testing.T) {
	old := version(t, "", withCode("1")...)
	for i := range old.Schema.Resources {
		old.Schema.Resources[i].Expects = nil
	}
	var wrong error
	if upgrade(t, old, version(t, "", withCode("100")...), false).Verdict == explore.OK {
		wrong = errors.New("the upgrade passes, though old nodes have no room for the code 100")
	}
	known.Issue(t, "another-versions-message-stops-a-node", wrong)
}
