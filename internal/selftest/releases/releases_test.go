package releases

import (
	"errors"
	"flag"
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"instep/internal/checker/explore"
	"instep/internal/checker/mixed"
	"instep/internal/compile/build"
	"instep/internal/model/project"
	"instep/internal/selftest/known"
)

var (
	upgrades = flag.Bool("upgrades", false, "check the upgrades from earlier releases")
	effort   = flag.Float64("effort", 0.1, "as for instep upgrade")
)

const today = "../../../designs/kv"

// judged are the releases whose stores need no --unchecked.
var judged = []string{"0.3.0", "262fd4c", "0.4.0", "513a21a5"}

// reversible are those of them to which the way back needs none either. The earlier ones' properties refuse it.
var reversible = judged[2:]

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// store is a design as the releases' saved clusters deploy it.
func store(t *testing.T, dir string) mixed.Version {
	p, err := project.Open(dir)
	must(t, err)
	built, err := build.Source(t.Context(), build.Options{Project: p, Unchecked: true, Constants: map[string]string{"Replicas": "3"}})
	must(t, err)
	return mixed.Version{Project: p, Schema: built.Schema, Constants: built.Constants}
}

func storeOf(t *testing.T, release string) mixed.Version {
	dir := t.TempDir()
	must(t, exec.Command("tar", "-xzf", "../../../e2e/testdata/releases/"+release+".tar.gz", "-C", dir, "--no-same-owner", "./design").Run())
	return store(t, filepath.Join(dir, "design"))
}

// from checks the upgrade from a release's store. A pass host by host stands for a full stop too.
func from(t *testing.T, release string, opts mixed.Options) *mixed.Report {
	if !*upgrades {
		t.Skip("it runs with -upgrades")
	}
	t.Parallel()
	report, err := mixed.Check(t.Context(), storeOf(t, release), store(t, today), opts)
	must(t, err)
	return report
}

// An id lapses whenever the store's code changes near it, and the upgrade from a release then exits with 3.
func TestTheStoreWaivesWhatHasChangedSinceEachRelease(t *testing.T) {
	next := store(t, today)
	waived := mixed.Waived(next.Project)
	for _, release := range judged {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			old := storeOf(t, release)
			places, err := mixed.Waivable(old, next)
			must(t, err)
			if slices.Contains(reversible, release) {
				back, err := mixed.Waivable(next, old)
				must(t, err)
				maps.Copy(places, back)
			}
			for _, id := range slices.Sorted(maps.Keys(places)) {
				if !slices.Contains(waived, id) {
					t.Errorf("no waiver names %s: %s", id, places[id])
				}
			}
		})
	}
}

func TestEarlierStoresPassTheCheckOfAnUpgrade(t *testing.T) {
	for _, release := range judged {
		t.Run(release, func(t *testing.T) {
			if report := from(t, release, mixed.Options{Effort: *effort}); report.Verdict != explore.OK {
				t.Errorf("the check gives %s", report.Result)
			}
		})
	}
}

func TestTheWayBackToTheLastReleasesPasses(t *testing.T) {
	if !*upgrades {
		t.Skip("it runs with -upgrades")
	}
	for _, release := range reversible {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			report, err := mixed.Check(t.Context(), store(t, today), storeOf(t, release), mixed.Options{Effort: *effort, Reverses: true})
			if must(t, err); report.Verdict != explore.OK {
				t.Errorf("the check gives %s", report.Result)
			}
		})
	}
}

func TestTheStoreOfRelease020IsJudged(t *testing.T) {
	report := from(t, "0.2.0", mixed.Options{Options: explore.Options{Workers: 1}, Effort: 0.01, Stop: true})
	if report.Violation() {
		t.Fatalf("the check gives %s", report.Result)
	}
	var wrong error
	if report.Verdict != explore.OK {
		wrong = errors.New(report.Reason)
	}
	known.Issue(t, "older-release-refused-as-unsafe", wrong)
}
