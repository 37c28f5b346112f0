package mixed_test

import (
	"strings"
	"testing"
)

func TestAValueForWhichTheOtherVersionHasNoRoomIsFound(t *testing.T) {
	for _, values := range [][2]string{{"100", "1"}, {"1", "100"}, {"<<1>>", "<<>>"}} {
		with := func(value string) []string {
			return []string{`type |-> "copy",`, `type |-> "copy", code |-> ` + value + ","}
		}
		report := upgrade(t, version(t, "", with(values[0])...), version(t, "", with(values[1])...), false)
		if !report.Violation() || !strings.Contains(report.String(), "cannot read this message") {
			t.Errorf("from %s to %s, the check gives %s", values[0], values[1], report.Result)
		}
	}
}
