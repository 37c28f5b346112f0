package verdict

import (
	"slices"
	"strings"
	"testing"
)

func TestTheVerdictSoFarSaysWhatAnyCheckerHasSampled(t *testing.T) {
	sampling := func(invariants ...string) *Report {
		return &Report{Findings: Findings{Result: Pass, Sampled: invariants}}
	}
	got := Summarise([]*Report{sampling("B", "A"), sampling(), sampling("B")})
	if !slices.Equal(got.Sampled, []string{"A", "B"}) || !strings.Contains(got.String(), "invariants only sampled: A, B") {
		t.Error(got)
	}
	if got := Summarise([]*Report{sampling()}); strings.Contains(got.String(), "sampled") {
		t.Error(got)
	}
}
