package storeplant

import (
	"context"
	"path/filepath"
	"testing"

	"instep/internal/checker/check"
	"instep/internal/checker/split"
)

// stale lists what a build of the planted store would have to run again.
func stale(t *testing.T, plant Plant) (names []string) {
	p, err := plant.Copy(store, t.TempDir())
	must(t, err)
	// With no time to run anything, only what is stamped passes.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	report, err := check.Cached(ctx, p, check.Options{})
	must(t, err)
	for _, run := range report.Runs {
		if !run.Cached {
			names = append(names, filepath.Base(run.Config))
		}
	}
	if split.Gate(ctx, p, split.Options{}) != nil {
		names = append(names, split.StampName)
	}
	return names
}

// With stale stamps, a user's first build of the store would take minutes.
func TestTheStampsAreFresh(t *testing.T) {
	t.Parallel()
	if names := stale(t, Plant{}); len(names) > 0 {
		t.Errorf("stale: %v; run `instep build designs/kv -o BIN`, and commit %s and %s", names, check.CacheName, split.StampName)
	}
	if names := stale(t, All[0]); len(names) < 2 || names[len(names)-1] != split.StampName {
		t.Errorf("after an edit, only these are stale: %v", names)
	}
}
