package storeplant

import (
	"path/filepath"
	"slices"
	"testing"

	"instep/internal/checker/check"
	"instep/internal/checker/explore"
	"instep/internal/model/project"
)

const store = "../../../designs/kv"

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A shipped configuration finds each mistake. That the store itself passes it is what its stamps record.
func TestEveryPlantIsCaught(t *testing.T) {
	t.Parallel()
	for _, plant := range All {
		t.Run(plant.Name, func(t *testing.T) {
			t.Parallel()
			p, err := plant.Copy(store, t.TempDir())
			must(t, err)
			checks := slices.DeleteFunc(check.Plan(p), func(c project.Check) bool { return filepath.Base(c.Config) != plant.Config })
			if len(checks) == 0 {
				t.Fatalf("the store's settings do not list %s", plant.Config)
			}
			// Each worker compiles the design, so only the searches that take long get many.
			workers := 2
			if slices.Contains([]string{"three.cfg", "leaders.cfg", "succession.cfg", "transfer.cfg"}, plant.Config) {
				workers = 8
			}
			found, err := check.All(t.Context(), p, checks, check.Options{Options: explore.Options{Workers: workers, NoTrace: true}})
			must(t, err)
			if found.Violated == "" || (plant.Breaks != "" && found.Violated != plant.Breaks) {
				t.Fatalf("want a violated invariant or rule %s in %s, got\n%s", plant.Breaks, plant.Config, found)
			}
			t.Logf("%s breaks %s after %d steps", plant.Config, found.Violated, found.Generated)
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
