// Package stamps finds out whether the stamps that come with a design still hold.
//
// They are renewed only for a release, so the tests that require it run only with -fresh.
package stamps

import (
	"context"
	"path/filepath"

	"instep/internal/checker/check"
	"instep/internal/checker/split"
	"instep/internal/compile/build"
	"instep/internal/model/project"
)

// Stale lists what a build of the design would have to run again. It runs none of that.
func Stale(p *project.Project) (names []string, err error) {
	// With no time to run anything, only what is stamped passes.
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	report, err := check.Cached(ctx, p, check.Options{})
	if err != nil {
		return nil, err
	}
	for _, run := range report.Runs {
		if !run.Cached {
			names = append(names, filepath.Base(run.Config))
		}
	}
	if !build.LibraryIsStamped(ctx, p) {
		names = append(names, build.LibraryStampName)
	}
	if split.Gate(ctx, p, split.Options{}) != nil {
		names = append(names, split.StampName)
	}
	return names, nil
}
