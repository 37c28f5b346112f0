package storeplant

import (
	"path/filepath"
	"slices"
	"testing"

	"instep/internal/check"
	"instep/internal/explore"
	"instep/internal/project"
)

const store = "../../designs/kv"

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// checked runs a shipped configuration on the planted store: all of it, or only the saved steps in replay.
func checked(t *testing.T, plant Plant, config, replay string) *explore.Result {
	t.Helper()
	p, err := plant.Copy(store, t.TempDir())
	must(t, err)
	plan := check.Plan(p)
	i := slices.IndexFunc(plan, func(c project.Check) bool { return filepath.Base(c.Config) == config })
	if i < 0 {
		t.Fatalf("the store's settings do not list %s", config)
	}
	c := plan[i]
	c.Goals, c.Replay = nil, replay
	report, err := check.All(t.Context(), p, []project.Check{c}, check.Options{})
	must(t, err)
	return report.Result
}

// A shipped configuration finds each mistake, and the same steps break nothing without it.
// That the store passes the whole configuration is what its stamps record.
func TestEveryPlantIsCaught(t *testing.T) {
	for _, plant := range All {
		t.Run(plant.Name, func(t *testing.T) {
			found := checked(t, plant, plant.Config, "")
			if found.Verdict != explore.Invariant || found.Violated != plant.Breaks {
				t.Fatalf("want a violation of %s in %s, got\n%s", plant.Breaks, plant.Config, found)
			}
			t.Logf("%s breaks %s in %d steps, after %d states", plant.Config, found.Violated, len(found.Trace.Steps), found.Distinct)
			saved := filepath.Join(t.TempDir(), "steps.json")
			must(t, check.SaveTrace(saved, found))
			if r := checked(t, Plant{}, plant.Config, saved); r.Verdict != explore.OK {
				t.Errorf("without the mistake:\n%s", r)
			}
		})
	}
}

func TestAnEditMustApplyOnce(t *testing.T) {
	for _, old := range []string{"no such text", "await"} {
		if _, err := (Plant{Edits: []Edit{{old, ""}}}).Copy(store, t.TempDir()); err == nil {
			t.Errorf("%q was replaced", old)
		}
	}
}
