package explore_test

import (
	"os"
	"path/filepath"
	"testing"

	"instep/internal/checker/explore"
	"instep/internal/front/ir"
	"instep/internal/front/lower"
)

// grid has two counters that each go from 0 to 9, one step at a time.
const grid = `---- MODULE M ----
EXTENDS Integers
VARIABLES x, y
Init == x = 0 /\ y = 0
Right == x < 9 /\ x' = x + 1 /\ y' = y
Up == y < 9 /\ y' = y + 1 /\ x' = x
Spec == Init /\ [][Right \/ Up]_<<x, y>>
FairSpec == Spec /\ WF_x(Right)
NotThere == ~(x = 3 /\ y = 4)
GetsRight == <>(x = 9)
GetsUp == <>(y = 9)
Near == x + y < 3
====`

func load(t *testing.T, config string) *ir.Design {
	t.Helper()
	o := lower.Options{Module: filepath.Join(t.TempDir(), "M.tla"), Config: filepath.Join(t.TempDir(), "M.cfg")}
	for file, text := range map[string]string{o.Module: grid, o.Config: config} {
		if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	d, err := lower.Load(o)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func TestAnyNumberOfWorkersGivesTheSameVerdict(t *testing.T) {
	const open = "SPECIFICATION Spec CHECK_DEADLOCK FALSE "
	for _, c := range []struct {
		config   string
		verdict  explore.Verdict
		distinct int64 // if the search ends
		length   int   // of the shortest counterexample, if it is finite
	}{
		{config: open, verdict: explore.OK, distinct: 100},
		{config: open + "CONSTRAINT Near", verdict: explore.OK, distinct: 6},
		{config: open + "INVARIANT NotThere", verdict: explore.Invariant, length: 8},
		{config: "SPECIFICATION Spec", verdict: explore.Deadlock, length: 19},
		{config: "SPECIFICATION FairSpec CHECK_DEADLOCK FALSE PROPERTY GetsRight", verdict: explore.OK, distinct: 100},
		{config: "SPECIFICATION FairSpec CHECK_DEADLOCK FALSE PROPERTY GetsUp", verdict: explore.Property},
	} {
		for _, workers := range []int{1, 7} {
			r, err := explore.Check(t.Context(), load(t, c.config), explore.Options{Workers: workers})
			if err != nil {
				t.Fatal(err)
			}
			if r.Verdict != c.verdict || c.distinct > 0 && r.Distinct != c.distinct || c.length > 0 && *r.TraceLength != c.length {
				t.Errorf("%s, with %d workers: %s", c.config, workers, r)
			}
		}
	}
}

func TestALimitMakesASearchIncomplete(t *testing.T) {
	for _, opts := range []explore.Options{{MaxStates: 20}, {MaxDepth: 5}} {
		r, err := explore.Check(t.Context(), load(t, "SPECIFICATION Spec"), opts)
		if err != nil || r.Verdict != explore.Incomplete {
			t.Errorf("with %+v: %v, %v", opts, r, err)
		}
	}
}

func TestACounterexampleReplaysUntilItsPropertyIsGone(t *testing.T) {
	const config = "SPECIFICATION Spec CHECK_DEADLOCK FALSE"
	found, err := explore.Check(t.Context(), load(t, config+" INVARIANT NotThere"), explore.Options{})
	if err != nil {
		t.Fatal(err)
	}
	for property, want := range map[string]explore.Verdict{" INVARIANT NotThere": explore.Invariant, "": explore.OK} {
		r, err := explore.Replay(t.Context(), load(t, config+property), explore.Options{}, found.Trace)
		if err != nil || r.Verdict != want || r.Depth != 8 {
			t.Errorf("with %q: %v, %v", property, r, err)
		}
	}
}
