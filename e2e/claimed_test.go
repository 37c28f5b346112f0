package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestSimulateJudgesWhatTheChecksClaim(t *testing.T) {
	t.Parallel()
	if s := simulate(t, 0, design(t, "testdata/onlooker"), "--seeds", "1"); !slices.Equal(s.Invariants, []string{"Ended"}) {
		t.Errorf("only Ended does without the onlooker's pc: %+v", s)
	}
	for broken, files := range map[string]map[string]string{
		"AlwaysSmall": {"onlooker.cfg": "SPECIFICATION Spec PROPERTY AlwaysSmall"},
		"UsesLoose":   {"onlooker.cfg": "SPECIFICATION Spec CONSTANT Loose <- Small INVARIANT UsesLoose"},
		"Tiny": {
			"MC.tla":      "---- MODULE MC ----\nEXTENDS onlooker\nTiny == n <= 2\n====",
			"MC.cfg":      "SPECIFICATION Spec INVARIANT Tiny",
			"instep.toml": "root = 'onlooker.tla'\nmodel_only = ['Onlooker']\n[[node]]\nprocesses = ['Counter']\n[[check]]\nmodule = 'MC.tla'\nconfig = 'MC.cfg'",
		},
	} {
		dir := design(t, "testdata/onlooker")
		for name, text := range files {
			must(t, os.WriteFile(filepath.Join(dir, name), []byte(text+"\n"), 0o600))
		}
		if s := simulate(t, 1, dir, "--seeds", "1"); !strings.Contains(s.Failure.Reason, "invariant "+broken+" is false") {
			t.Errorf("%s: %+v", broken, s)
		}
	}
}
