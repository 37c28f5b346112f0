package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"instep/internal/compile/build"
	"instep/internal/engine/process/deploy"
	"instep/internal/model/project"
	"instep/internal/ops/backup"
	"instep/internal/selftest/known"
)

var unrecorded = deploy.Plan{Groups: 1, Replicas: 3, Settings: deploy.Settings{NoCheck: true, NoCopy: true}}

// awaitAllFeatures waits until every node uses its design's level. Until then a restore takes the cluster for one in an upgrade.
func awaitAllFeatures(t *testing.T, f *Folder) {
	t.Helper()
	eventually(t, "all nodes used the design's level", func() bool {
		s := f.Status(t.Context())
		return s.isUp() && !slices.ContainsFunc(s.Nodes, func(n Node) bool { return !n.Well() || s.awaitsLevel(n) })
	})
}

// transferOptions are those of instep backup and instep restore.
func transferOptions(t *testing.T, dir string) backup.Options {
	f := must(Open(dir))
	report := must(f.AnyReport(t.Context()))
	o := backup.Options{Cluster: f.Cluster, Port: report.Backup.Port, Holds: report.Backup.Holds, ClaimsTime: f.ClaimsTime(t.Context()),
		Migrations: f.Migrations, Patience: time.Minute, Progress: t.Logf}
	succeed(t, f.DescribeData(t.Context(), report, &o))
	return o
}

// restoreWithin runs a whole restore while an upgrade stands still, at the first line of its progress that has some words.
func restoreWithin(t *testing.T, o UpgradeOptions, words, file, dir string) (restoreErr, upgradeErr error) {
	isReached := false
	o.Build.Progress = func(format string, _ ...any) {
		if !isReached && strings.Contains(format, words) {
			isReached = true
			_, restoreErr = backup.Restore(t.Context(), file, transferOptions(t, dir))
		}
	}
	if _, upgradeErr = Upgrade(t.Context(), o); !isReached {
		t.Fatalf("the upgrade never said %q, and gave %v", words, upgradeErr)
	} else if restoreErr == nil && upgradeErr == nil {
		t.Fatal("both the restore and the upgrade have succeeded")
	}
	return restoreErr, upgradeErr
}

// requireRestoreYielded requires that the upgrade has ended, and that the restore has left the cluster empty and serving.
func requireRestoreYielded(t *testing.T, f *Folder, restoreErr, upgradeErr error) {
	t.Helper()
	succeed(t, upgradeErr)
	requireRefusal(t, restoreErr, "must be finished or reversed first")
	if _, isUnfinished := errors.AsType[*Unfinished](restoreErr); !isUnfinished && !errors.Is(restoreErr, backup.ErrUnavailable) {
		t.Errorf("the restore would not exit with 3: %v", restoreErr)
	}
	if left := must(backup.Survey(t.Context(), transferOptions(t, f.Dir))); len(left.Rows) > 0 {
		t.Errorf("the restore has left %v", left)
	}
}

func TestAnUpgradeThatDropsAnOpMissesNoRestore(t *testing.T) {
	t.Parallel()
	machine := func(pairs ...string) *project.Project { return rewritten(t, tipMachine(t, `"tip"`, "count"), pairs...) }
	const alarm = `Alarm(s.now + 86400000, Cmd("due", <<c.key>>))`
	retired, dropped := machine(alarm, ""), machine(alarm, "", `AlarmOps == {"due"}`, "", `Cancel(Cmd("due", <<c.key>>))`, "")
	origin, _ := upStore(t, unrecorded, machine())
	awaitAllFeatures(t, origin)
	client := connect(t, origin)
	eventually(t, "the alarm was set", func() bool { return client.Do(t.Context(), "later", "cy").Err() == nil })
	file := filepath.Join(t.TempDir(), "alarm.backup")
	must(backup.Save(t.Context(), file, transferOptions(t, origin.Dir)))
	must(origin.Down(t.Context()))

	for name, c := range map[string]struct {
		words                    string
		stop, onMachines, isLate bool
	}{
		"before the first restart":    {words: "restarting", isLate: true},
		"the same on machines":        {words: "restarting", isLate: true, onMachines: true},
		"before a full stop":          {words: "to see whether a restore", isLate: true, stop: true},
		"just after the check":        {words: "holding restores off"},
		"just after it, on machines":  {words: "holding restores off", onMachines: true},
		"just after it, in full stop": {words: "holding restores off", stop: true},
	} {
		t.Run(name, func(t *testing.T) {
			var f, restorer *Folder
			if c.onMachines {
				var machines []*Folder
				f, machines = onMachines(t, retired, 5, 1, func(*Folder) {})
				restorer = machines[0]
			} else {
				f, _ = upStore(t, unrecorded, retired)
				restorer = f
			}
			awaitAllFeatures(t, f)
			earlier := f.versions().Installed()
			o := UpgradeOptions{Options: Options{Dir: f.Dir, Build: build.Options{Project: dropped, Unchecked: true}}, Stop: c.stop}
			restoreErr, upgradeErr := restoreWithin(t, o, c.words, file, restorer.Dir)
			if c.isLate {
				requireRestoreYielded(t, f, restoreErr, upgradeErr)
				return
			}
			succeed(t, restoreErr)
			requireRefusal(t, upgradeErr, `1 alarm with the op "due"`)
			if !c.stop {
				requireRefusal(t, upgradeErr, "--reverse")
				o.Build.Project = nil
				if undone := must(Upgrade(t.Context(), o)); undone.Hosts > 0 {
					t.Errorf("%d hosts had changed", undone.Hosts)
				}
			}
			if from, _ := f.versions().UnderWay(); from != "" || f.versions().Installed() != earlier {
				t.Error("the cluster has not kept its design")
			}
			if kept := must(backup.Survey(t.Context(), transferOptions(t, f.Dir))); kept.Alarms["due"] != 1 {
				t.Errorf("the cluster has %v", kept)
			}
		})
	}
}

// leftOverRows gives a backup with a row of the table "t", which a reversal has left behind, and the options of an empty cluster of its design.
func leftOverRows(t *testing.T) (file string, f *Folder, o Options) {
	origin, o := upStore(t, unrecorded, tipMachine(t, "", ""))
	o.Build.Project = tipMachine(t, `"due", "later", "never", "tipped", "tip"`, "count")
	must(Upgrade(t.Context(), UpgradeOptions{Options: o}))
	client := connect(t, origin)
	eventually(t, "the tip was taken", func() bool { return client.Do(t.Context(), "tip", "ann", "bob").Err() == nil })
	o.Build.Project = nil
	must(Upgrade(t.Context(), UpgradeOptions{Options: o}))
	file = filepath.Join(t.TempDir(), "rows.backup")
	must(backup.Save(t.Context(), file, transferOptions(t, origin.Dir)))
	must(origin.Down(t.Context()))
	f, o = upStore(t, unrecorded, tipMachine(t, "", ""))
	awaitAllFeatures(t, f)
	return file, f, o
}

// renumbered has the table "t" in another shape than those rows have.
func renumbered(t *testing.T) *project.Project {
	return rewritten(t, widerMachine(t), "[count: Int]", "[number: Int]", ").count", ").number", "[count |->", "[number |->")
}

func TestAnUpgradeThatAddsATableMissesNoRestore(t *testing.T) {
	t.Parallel()
	file, f, o := leftOverRows(t)
	o.Build.Project = renumbered(t)
	restoreErr, upgradeErr := restoreWithin(t, UpgradeOptions{Options: o}, "use the new table", file, f.Dir)
	requireRestoreYielded(t, f, restoreErr, upgradeErr)
	_, err := backup.Restore(t.Context(), file, transferOptions(t, f.Dir))
	requireRefusal(t, err, `table "t" has the shape`)
}

func TestAnUpgradeKnowsTheShapesThatAnotherFolderHasRestored(t *testing.T) {
	t.Parallel()
	file, f, o := leftOverRows(t)
	copied := t.TempDir()
	succeed(t, os.WriteFile(filepath.Join(copied, deploy.FileName), must(os.ReadFile(filepath.Join(f.Dir, deploy.FileName))), 0o600))
	succeed(t, os.CopyFS(filepath.Join(copied, "bin"), os.DirFS(filepath.Join(f.Dir, "bin"))), os.CopyFS(filepath.Join(copied, "design"), os.DirFS(f.DesignDir())))
	must(backup.Restore(t.Context(), file, transferOptions(t, copied)))
	o.Build.Project = renumbered(t)
	var wrong error
	if _, err := Upgrade(t.Context(), UpgradeOptions{Options: o}); err == nil {
		wrong = errors.New("the restored rows are now read in another shape")
	} else {
		requireRefusal(t, err, `table "t" has the shape`)
	}
	known.Issue(t, "a-tables-shape-is-known-to-one-folder", wrong)
}
