package walk_test

import (
	"os"
	"path/filepath"
	"testing"

	"instep/internal/checker/explore"
	"instep/internal/checker/walk"
	"instep/internal/front/lower"
)

// In this race, one of three runners must take 30 steps while another takes none. Uniform choices would almost never do that.
const race = `---- MODULE M ----
EXTENDS Integers
(* --algorithm M {
    variable at = [r \in 1..3 |-> 0];
    process (Runner \in 1..3) { run: while (TRUE) { at[self] := at[self] + 1; } }
} *)
Close == \A a, b \in 1..3 : at[b] = 0 => at[a] < 30
====`

func run(t *testing.T, config string, workers int) *explore.Result {
	t.Helper()
	o := lower.Options{Module: filepath.Join(t.TempDir(), "M.tla"), Config: filepath.Join(t.TempDir(), "M.cfg")}
	for file, text := range map[string]string{o.Module: race, o.Config: "SPECIFICATION Spec " + config} {
		if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	d, err := lower.Load(o)
	if err != nil {
		t.Fatal(err)
	}
	r, err := walk.Run(t.Context(), d, explore.Options{Workers: workers}, walk.Walks{Count: 200, Depth: 100, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestWalksFindALopsidedRunAndShortenIt(t *testing.T) {
	if r := run(t, "INVARIANT Close", 2); r.Verdict != explore.Invariant || *r.TraceLength != 31 {
		t.Error(r)
	}
}

func TestTheWalksDoNotDependOnTheWorkers(t *testing.T) {
	one, many := run(t, "", 1), run(t, "", 5)
	if one.Verdict != explore.OK || one.Walks != 200 || one.Generated != many.Generated || one.Depth != many.Depth {
		t.Errorf("one worker: %s\nfive: %s", one, many)
	}
}
