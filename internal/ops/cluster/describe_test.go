package cluster

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"instep/internal/engine/process/deploy"
	"instep/internal/ops/backup"
)

func TestAFolderThatMissedAnUpgradeLearnsWhatTheDataMeans(t *testing.T) {
	t.Parallel()
	f, o := upStore(t, deploy.Plan{Groups: 1, Replicas: 3, Settings: deploy.Settings{NoCheck: true, NoCopy: true}}, tipMachine(t, "", ""))
	copied := t.TempDir()
	succeed(t, os.WriteFile(filepath.Join(copied, deploy.FileName), must(os.ReadFile(filepath.Join(f.Dir, deploy.FileName))), 0o600))
	o.Build.Project = tipMachine(t, `"later", "tip"`, "count")
	must(Upgrade(t.Context(), UpgradeOptions{Options: o}))

	earlier := must(Open(copied))
	var told backup.Options
	succeed(t, earlier.DescribeData(t.Context(), must(earlier.AnyReport(t.Context())), &told))
	if told.Tables["t"] != "STRING -> [count: Int]" || !slices.Contains(told.Abilities.AlarmOps, "due") || told.UndatedMessages {
		t.Errorf("it has told %+v", told)
	}
}
