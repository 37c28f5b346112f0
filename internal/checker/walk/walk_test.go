package walk_test

import (
	"os"
	"path/filepath"
	"testing"

	"instep/internal/checker/explore"
	"instep/internal/checker/walk"
	"instep/internal/front/ir"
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
	return take(t, config, workers, walk.Walks{Count: 200, Depth: 100, Seed: 1})
}

func take(t *testing.T, config string, workers int, walks walk.Walks, goals ...string) *explore.Result {
	t.Helper()
	o := lower.Options{Module: filepath.Join(t.TempDir(), "M.tla"), Config: filepath.Join(t.TempDir(), "M.cfg")}
	for file, text := range map[string]string{o.Module: race, o.Config: "SPECIFICATION Spec " + config} {
		if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	loaded, err := lower.Open(o)
	if err != nil {
		t.Fatal(err)
	}
	d := loaded.Design
	for _, goal := range goals {
		e, err := loaded.Expr("goal", goal)
		if err != nil {
			t.Fatal(err)
		}
		d.Model.Goals = append(d.Model.Goals, ir.Named{Name: goal, Expr: e})
	}
	r, err := walk.Run(t.Context(), d, explore.Options{Workers: workers}, walks)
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

// Two walks of one step each miss a given runner about half of the time.
func TestWalksGoOnWhileAGoalIsMissing(t *testing.T) {
	longer := 0
	for seed := range uint64(20) {
		walks := walk.Walks{Count: 2, Depth: 2, Seed: seed, Plain: true}
		r := take(t, "", 2, walks, "at[2] = 1")
		if r.Verdict != explore.OK || len(r.Goals) != 1 || r.Reason != "" {
			t.Errorf("seed %d: %s", seed, r)
		}
		if r.Walks > walks.Count {
			longer++
		}
	}
	if longer == 0 || longer == 20 {
		t.Errorf("%d of 20 seeds took further walks", longer)
	}
	r := take(t, "", 2, walk.Walks{Count: 2, Depth: 2, Plain: true}, "at[2] = 5")
	if r.Verdict != explore.Incomplete || r.Walks != 16 {
		t.Errorf("a goal out of reach: %s", r)
	}
}
