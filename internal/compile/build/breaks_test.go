package build

import (
	"slices"
	"testing"
)

func TestSomeCheckMustBreakAConnection(t *testing.T) {
	for bounds, want := range map[string][]string{
		`Urgent = {"a"}`:               {"broken connection on clients"},
		`MaxBreaks = 0`:                {"broken connection on clients"},
		`Urgent = {"a"} MaxBreaks = 1`: nil,
	} {
		if got, _ := holes(t, Options{Project: variant(t, "MaxCrashes = 1", "MaxCrashes = 1 "+bounds)}); !slices.Equal(got, want) {
			t.Errorf("with %s the holes are %q, and not %q", bounds, got, want)
		}
	}
}
