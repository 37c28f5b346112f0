package deploy

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAWayThatTakesANameFromTheFolderIsWithinIt(t *testing.T) {
	top := t.TempDir()
	t.Chdir(top)
	if err := errors.Join(os.Mkdir("D", 0o700), os.MkdirAll("private/a/b", 0o700),
		os.Symlink(top+"/private/a/b", "D/out"), os.Symlink("D/out", "shortcut"), os.Symlink("private", "aside"), os.Symlink("loop", "loop")); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		from, name string
		within     bool
	}{
		{".", "D", true}, {".", "D/missing/f", true}, {".", "D/out/f", true}, {".", "shortcut", true}, {".", "shortcut/f", true},
		{".", "D/out/../../f", true}, {"D/out", "../../f", true}, {"aside", "../D/f", true}, {"D", "f", true},
		{".", "f", false}, {".", "aside/f", false}, {".", "D/../f", false}, {"D", "../f", false}, {".", "loop/f", false},
	} {
		t.Chdir(filepath.Join(top, c.from))
		if got := IsWithin(c.name, top+"/D"); got != c.within {
			t.Errorf("from %s, %s gave %v", c.from, c.name, got)
		}
	}
}
