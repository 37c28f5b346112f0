package cluster

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"instep/internal/checker/check"
	"instep/internal/compile/build"
	"instep/internal/model/project"
)

func TestAKeptDesignHasTheChecksOfOtherFolders(t *testing.T) {
	t.Parallel()
	p := purseDesign(t, `
[[check]]
config = "checks/big.cfg"
[[check]]
config = "../big.cfg"
[[check]]
module = "a/MC.tla"
[[check]]
module = "b/MC.tla"
[[check]]
module = "c/MC.tla"
`)
	for name, text := range map[string]string{
		"checks/big.cfg": "INVARIANT First", "../big.cfg": "INVARIANT Second", "a/MC.cfg": "INVARIANT Third", "b/MC.cfg": "INVARIANT Fourth",
		"a/MC.tla":   "---- MODULE MC ----\nEXTENDS purse, Help\n====",
		"a/Help.tla": "---- MODULE Help ----\nThird == TRUE\n====",
		"c/MC.cfg":   "INVARIANT Fifth",
		"c/MC.tla":   "---- MODULE MC ----\nEXTENDS purse, Help\n====",
		"c/Help.tla": "---- MODULE Help ----\nFifth == TRUE\n====",
		"b/MC.tla":   "---- MODULE MC ----\nEXTENDS purse\nFourth == TRUE\n====",
	} {
		name = filepath.Join(p.Dir, name)
		noError(t, os.MkdirAll(filepath.Dir(name), 0o700))
		noError(t, os.WriteFile(name, []byte("\n"+text), 0o600))
	}
	noError(t, os.Symlink("user@editor.1234", filepath.Join(p.Dir, ".#purse.tla")))
	files, err := designFiles(p, nil, must(build.Source(t.Context(), build.Options{Project: p, Unchecked: true})))
	noError(t, err)
	dir := t.TempDir()
	noError(t, writeFiles(dir, files))
	kept := must(project.Open(dir))
	for i, c := range check.Plan(kept) {
		own := check.Plan(p)[i]
		for copied, original := range map[string]string{c.Config: own.Config, c.Module: own.Module} {
			if text, err := os.ReadFile(copied); filepath.Dir(copied) != dir || !slices.Equal(text, must(os.ReadFile(original))) {
				t.Errorf("%s is kept as %s, with %q; error: %v", original, copied, text, err)
			}
		}
		if i >= 2 {
			_, err := check.Load(kept, c, nil)
			noError(t, err)
		}
	}
}
