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
		"NeverBig":    {"onlooker.cfg": "SPECIFICATION Spec PROPERTY NeverBig"},
		"SmallOnward": {"onlooker.cfg": "SPECIFICATION Spec PROPERTY SmallOnward"},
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

func TestSimulateNamesThePropertiesThatItCannotJudge(t *testing.T) {
	t.Parallel()
	dir := design(t, "testdata/onlooker")
	edit(t, filepath.Join(dir, "onlooker.tla"), "AlwaysSmall ==", `Grows == [][n' >= n]_n
Partly == [](n >= 0) /\ <>(n > 0)
Wholly == ~\E k \in 1..2 : <>(n = -k)
Guarded == n = 0 => [](n >= 0)
Moving == \A k \in {n} : [](n <= k)
Within(S) == \A k \in S : [](k = 0)
Passed == Within({n})
Steady == Within({0})
Live == [](ENABLED Next)
Fresh == [](Init => n = 0)
AlwaysSmall ==`)
	must(t, os.WriteFile(filepath.Join(dir, "onlooker.cfg"), []byte("SPECIFICATION Spec PROPERTY Grows Partly Wholly Guarded Moving Passed Steady Live Fresh\n"), 0o600))
	out, _ := instep(t, 0, "simulate", dir, "--seeds", "2")
	for _, want := range []string{
		"invariants: Partly, Steady, Wholly, at", "invariants left to the model: Fresh, Live",
		"temporal properties left to the model: Grows, Partly, Guarded, Moving, Passed\n",
	} {
		if !strings.Contains(string(out), want) {
			t.Errorf("the report lacks %q:\n%s", want, out)
		}
	}
}
