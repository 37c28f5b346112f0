package cluster

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"instep/internal/engine/process/deploy"
	"instep/internal/ops/backup"
)

func TestAFolderThatMissedAnUpgradeLearnsWhatTheDataMeans(t *testing.T) {
	t.Parallel()
	f, o := upStore(t, deploy.Plan{Groups: 1, Replicas: 3, Settings: deploy.Settings{NoCheck: true, NoCopy: true}}, tipMachine(t, "", ""))
	copied := t.TempDir()
	succeed(t, os.WriteFile(filepath.Join(copied, deploy.FileName), must(os.ReadFile(filepath.Join(f.Dir, deploy.FileName))), 0o600))
	first := backup.Options{Patience: time.Minute}
	succeed(t, f.DescribeData(t.Context(), must(f.AnyReport(t.Context())), &first))
	o.Build.Project = tipMachine(t, `"later", "tip"`, "count")
	must(Upgrade(t.Context(), UpgradeOptions{Options: o}))

	earlier := must(Open(copied))
	told := backup.Options{Patience: time.Minute}
	succeed(t, earlier.DescribeData(t.Context(), must(earlier.AnyReport(t.Context())), &told))
	if told.Tables["t"] != "STRING -> [count: Int]" || !slices.Equal(told.Declared, []string{"a", "t"}) ||
		!slices.Contains(told.Abilities.AlarmOps, "due") || told.UndatedMessages || told.InUpgrade {
		t.Errorf("it has told %+v", told)
	}

	if !must(first.HasChanged(t.Context())) || must(told.HasChanged(t.Context())) {
		t.Error("a restore would not know whether an upgrade has come since its check")
	}

	// So it is while one host has yet to be upgraded.
	later := must(f.storedVersion(t.Context(), f.versions().Installed()))
	succeed(t, newRoller(f, later, later, UpgradeOptions{Options: o}).lowerTo(t.Context(), later.Schema.Level-1))
	if !must(told.HasChanged(t.Context())) {
		t.Error("a restore would not know that the level has fallen since its check")
	}
	if succeed(t, f.DescribeData(t.Context(), must(f.AnyReport(t.Context())), &told)); !told.InUpgrade {
		t.Error("the groups' level was not heeded")
	}
}

func TestABackupDuringAnUpgradeHasTheTablesOfBothVersions(t *testing.T) {
	t.Parallel()
	f, o := upStore(t, unrecorded, tipMachine(t, "", ""))
	o.Build.Project = tipMachine(t, `"later", "tip"`, "count")
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	o.Build.Progress = func(format string, _ ...any) { // a round is repeated if a peer is slow, so they cannot be counted
		if strings.Contains(format, "restarting") && f.Status(t.Context()).isMixed() {
			interrupt()
		}
	}
	if _, err := Upgrade(ctx, UpgradeOptions{Options: o}); ctx.Err() == nil {
		t.Fatalf("the upgrade had no second round, and gave %v", err)
	}
	eventually(t, "the tables of both versions were told", func() bool { // a slow host is left out
		shapes, names, err := f.Tables(t.Context(), time.Minute)
		succeed(t, err)
		return shapes["t"] == "STRING -> [count: Int]" && slices.Equal(names, []string{"a", "t"})
	})
	eventually(t, "the hosts still ran both versions", func() bool { return f.Status(t.Context()).isMixed() })
}
