package e2e

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestAScanIsReportedAndShowsInTheProfile(t *testing.T) {
	t.Parallel()
	const scanLine = 10
	type place struct {
		Line int
		Text string
	}
	var built struct{ Scans []place }
	dir := design(t, "testdata/scan")
	out, _ := instep(t, 0, "build", dir, "--unchecked", "--json")
	must(t, json.Unmarshal(out, &built))
	if len(built.Scans) != 1 || built.Scans[0].Line != scanLine {
		t.Errorf("build says %s", out)
	}
	c := up(t, dir, "--unchecked")
	var profile struct{ Lines []place }
	out, _ = instep(t, 0, "profile", "--dir", c.Dir, "--seconds", "2", "--json")
	must(t, json.Unmarshal(out, &profile))
	if len(profile.Lines) == 0 || profile.Lines[0].Line != scanLine || !strings.HasPrefix(profile.Lines[0].Text, "positive :=") {
		t.Errorf("the profile is %s", out)
	}
	instep(t, 2, "profile", "--dir", c.Dir, "--node", "7")
}
