package wal

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func noError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAFolderAndAWitnessHaveOneOwner(t *testing.T) {
	t.Chdir(t.TempDir())
	owner, err := OpenDir("data", "witness")
	noError(t, err)
	for _, paths := range [][2]string{{"data", "other witness"}, {"copy", "witness"}} {
		if _, err := OpenDir(paths[0], paths[1]); err == nil {
			t.Errorf("%q opened beside the owner", paths)
		}
	}
	noError(t, owner.Close())
	next, err := OpenDir("data", "witness")
	noError(t, err)
	noError(t, next.Close())
}

func TestADirKeepsToItsFolder(t *testing.T) {
	t.Chdir(t.TempDir())
	disk, err := OpenDir("data", "witness")
	noError(t, err)
	defer func() { noError(t, disk.Close()) }()
	noError(t, writeFile(disk, "old", nil))
	noError(t, os.Rename("data", "moved"))
	noError(t, os.Mkdir("data", 0o700))
	noError(t, os.WriteFile("data/old", nil, 0o600))

	noError(t, writeFile(disk, "draft", nil))
	noError(t, rename(disk, "draft", "new"))
	noError(t, disk.Remove("old"))
	seen, _ := fs.Glob(disk, "*")
	files, _ := filepath.Glob("*/*")
	if !slices.Equal(seen, []string{"new"}) || !slices.Equal(files, []string{"data/old", "moved/new"}) {
		t.Errorf("it sees %q, and the files are %q", seen, files)
	}
	if _, _, err := disk.Space(); err == nil {
		t.Error("the move goes unnoticed")
	}
}
