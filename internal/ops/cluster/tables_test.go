package cluster

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"instep/internal/checker/mixed"
	"instep/internal/selftest/known"
	"instep/runtime/schema"
)

func TestEveryFolderKnowsTheShapeOfLeftOverRows(t *testing.T) {
	t.Parallel()
	withField := func(field string) *version {
		return &version{Version: mixed.Version{Project: tipMachine(t, "", field), Schema: &schema.Schema{}}, design: map[string][]byte{}}
	}
	running, reversed, next := withField(""), withField("count"), withField("sum")
	var wrong error
	for cause, leaveRows := range map[string]func(*Folder) error{
		"a reversal": func(f *Folder) error { return os.CopyFS(f.VersionDesign("reversed"), os.DirFS(reversed.Project.Dir)) },
		"a restore":  func(f *Folder) error { return f.noteShapes(map[string]string{"t": "STRING -> [count: Int]"}) },
	} {
		f := newFleet(t, 3)
		succeed(t, leaveRows(f.folders[0]))
		requireRefusal(t, f.folders[0].keepLayouts(running, next), "would read it as")
		if f.keepLayouts(running, next) == nil {
			wrong = errors.Join(wrong, fmt.Errorf("after %s, another folder lets a design read the rows in another shape", cause))
		}
	}
	known.Issue(t, "a-tables-shape-is-known-to-one-folder", wrong)
}
