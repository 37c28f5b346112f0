package releases

import (
	"flag"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"instep/internal/checker/explore"
	"instep/internal/checker/mixed"
	"instep/internal/compile/build"
	"instep/internal/model/project"
)

var (
	upgrades = flag.Bool("upgrades", false, "check the upgrades from earlier releases")
	effort   = flag.Float64("effort", 0.1, "as for instep upgrade")
)

const today, bank = "../../../designs/kv", "../../../designs/bank"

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

// These name the saved clusters of the last release, which is commit 77c29e51, and of 0.4.0.
const last, fourth = "0.5.0", "271c1f22"

func released(t *testing.T, name string) mixed.Version {
	return unpacked(t, "../../../e2e/testdata/releases/"+name+".tar.gz")
}

// unpacked gives the design of a saved cluster.
func unpacked(t *testing.T, archive string) mixed.Version {
	dir := t.TempDir()
	must(t, exec.Command("tar", "-xzf", archive, "-C", dir, "--no-same-owner", "./design").Run())
	return store(t, filepath.Join(dir, "design"))
}

// fromTheFourth gives the store of 0.4.0, and today's once an operator has accepted its edits since then.
func fromTheFourth(t *testing.T) (old, next mixed.Version) {
	old, next = released(t, fourth), store(t, today)
	for _, way := range [][2]mixed.Version{{old, next}, {next, old}} {
		edits, err := mixed.Edits(way[0], way[1])
		must(t, err)
		for _, e := range edits {
			next.Project.Waivers = append(next.Project.Waivers, project.Waiver{Name: project.EditsWaiver + e.ID})
		}
	}
	return old, next
}

func TestTheStoreAcceptsItsEditsSinceTheLastRelease(t *testing.T) {
	requireAccepted(t, released(t, last), store(t, today), storeLog)
}

func TestTheBankAcceptsItsEditsSinceTheLastRelease(t *testing.T) {
	t.Parallel()
	requireAccepted(t, unpacked(t, "testdata/bank-"+last+".tar.gz"), store(t, bank), bankLog)
}

// requireAccepted also tries what the waivers claim: that a log has the same results in both versions.
func requireAccepted(t *testing.T, old, next mixed.Version, log string) {
	if differs := difference(t, old, next, log); differs != "" {
		t.Error("at the released level, " + differs)
	}
	for _, way := range [][2]mixed.Version{{old, next}, {next, old}} {
		edits, err := mixed.Edits(way[0], way[1])
		must(t, err)
		if left := mixed.Unaccepted(edits, next.Project.Waivers); len(left) > 0 {
			t.Fatalf("run scripts/accept REASON, since no waiver accepts %v", left)
		}
	}
}

// Without this, the mixed model of moving.cfg has a node of that release skip the rows that a restore loads.
func TestARestoreWaitsUntilNoNodeRunsTheFourthRelease(t *testing.T) {
	p, err := project.Open(today)
	must(t, err)
	const lastLevel, ownLevel = "Edition", "Level"
	for level, want := range map[string]string{lastLevel: "TRUE", ownLevel: "FALSE"} {
		waits, err := build.Evaluate(build.Options{Project: p}, `IsDisabled([op |-> "restore"], `+level+`)`)
		if must(t, err); waits.String() != want {
			t.Errorf("at %s, whether a restore waits is %s", level, waits)
		}
	}
}

func TestTheUpgradeAndTheWayBackPassTheirChecks(t *testing.T) {
	if !*upgrades {
		t.Skip("it runs with -upgrades")
	}
	old, next := released(t, last), store(t, today)
	for name, way := range map[string][2]mixed.Version{"forward": {old, next}, "back": {next, old}} {
		t.Run(name, func(t *testing.T) {
			o := mixed.Options{Effort: *effort}
			o.Progress = func(line string) { t.Log(line) }
			report, err := mixed.Check(t.Context(), way[0], way[1], o)
			if must(t, err); report.Verdict != explore.OK {
				t.Errorf("the check gives %s", report.Result)
			}
		})
	}
}

// That release's own properties do not know where today's requests wait.
func TestTheWayBackKnowsWhereRequestsWait(t *testing.T) {
	old, next := fromTheFourth(t)
	for _, p := range []*project.Project{old.Project, next.Project} {
		p.Checks = slices.DeleteFunc(p.Checks, func(c project.Check) bool { return filepath.Base(c.Config) != "claim.cfg" })
	}
	report, err := mixed.Check(t.Context(), next, old, mixed.Options{Effort: 0.02})
	if must(t, err); report.Verdict != explore.OK {
		t.Errorf("the check gives %s", report.Result)
	}
}

// The checks with modules of their own stay too: that release lacks them, but they have no nodes.
func TestTheFourthReleaseIsSentNoNumberedWrite(t *testing.T) {
	old, next := fromTheFourth(t)
	next.Project.Checks = slices.DeleteFunc(next.Project.Checks, func(c project.Check) bool {
		return filepath.Base(c.Config) != "lowered.cfg" && c.Module == ""
	})
	report, err := mixed.Check(t.Context(), old, next, mixed.Options{Effort: 0.05})
	if must(t, err); report.Verdict != explore.OK {
		t.Errorf("the check gives %s", report.Result)
	}
}

// journal/bugs/trust-during-an-upgrade-leaves-a-row-out.md says why this is harmless.
func TestTheFourthReleaseMayMissTheRowThatTrustMakes(t *testing.T) {
	old, next := fromTheFourth(t)
	next.Project.Checks = slices.DeleteFunc(next.Project.Checks, func(c project.Check) bool { return filepath.Base(c.Config) != "blank.cfg" })
	report, err := mixed.Check(t.Context(), old, next, mixed.Options{Options: explore.Options{Workers: 2}, Effort: 0.01})
	if must(t, err); report.Verdict != explore.OK {
		t.Errorf("the check gives %s", report.Result)
	}
}

// The first has ops that the last release's sample lacks, and the second shows a bug of that release.
func TestTheLastReleaseIsHeldOnlyToWhatItPromised(t *testing.T) {
	old, next := released(t, last), store(t, today)
	next.Project.Checks = slices.DeleteFunc(next.Project.Checks, func(c project.Check) bool {
		return !slices.Contains([]string{"deadline-tours.cfg", "lock-snapshot.cfg"}, filepath.Base(c.Config))
	})
	report, err := mixed.Check(t.Context(), old, next, mixed.Options{Options: explore.Options{Workers: 2}, Effort: 0.01})
	if must(t, err); report.Verdict != explore.OK {
		t.Errorf("the check gives %s", report.Result)
	}
}

// In this check, a restore has other results at the level of the fixes.
func TestTheMixedModelsCrossTheLevelOfTheFixes(t *testing.T) {
	t.Parallel()
	old, next := released(t, last), store(t, today)
	next.Project.Checks = slices.DeleteFunc(next.Project.Checks, func(c project.Check) bool { return filepath.Base(c.Config) != "carried.cfg" })
	for _, way := range [][2]mixed.Version{{old, next}, {next, old}} {
		report, err := mixed.Check(t.Context(), way[0], way[1], mixed.Options{Options: explore.Options{Workers: 2}, Effort: 0.002})
		if must(t, err); report.Verdict != explore.OK {
			t.Errorf("the check gives %s", report.Result)
		}
	}
}
