package backup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestABackupReplacesNoFileOfTheCluster(t *testing.T) {
	dir, err := realPath(t.TempDir())
	must(t, err)
	t.Chdir(dir)
	must(t, os.MkdirAll("run/host-0", 0o700))
	for name, text := range map[string]string{"run/cluster.toml": "secret", "run/host-0/log": "data", "run/earlier": magic, "other": "text"} {
		must(t, os.WriteFile(name, []byte(text), 0o600))
	}
	must(t, os.Symlink("other", "latest"))
	must(t, os.Symlink("run", "alias"))
	for name, want := range map[string]string{
		"run/new":     "run/new",
		"run/earlier": filepath.Join(dir, "run/earlier"),
		"other":       filepath.Join(dir, "other"),
		"latest":      filepath.Join(dir, "other"),
	} {
		if got, err := target(name, "run"); got != want || err != nil {
			t.Errorf("%s is written to %s (%v), not %s", name, got, err, want)
		}
	}
	for name, want := range map[string]string{
		"run/cluster.toml": "is no backup",
		"alias/host-0/log": "is no backup",
		"-":                "standard output",
		"run":              "not a regular file",
		"absent/file":      "no folder absent",
		"run/":             "not the name of a file",
		"":                 "not the name of a file",
	} {
		if _, err := target(name, "run"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, not %q", name, err, want)
		}
	}
}

func TestARestoreTakesOnlyARegularFile(t *testing.T) {
	t.Chdir(filepath.Dir(sample(t)))
	must(t, os.Rename("backup", "-"))
	for _, name := range []string{t.TempDir(), "-"} {
		if _, err := open(t.Context(), name, &meter{}); err == nil || !strings.Contains(err.Error(), "not a regular file") {
			t.Error(err)
		}
	}
}
