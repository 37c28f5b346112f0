package cluster

import (
	"os"
	"testing"

	"instep/internal/checker/mixed"
	"instep/runtime/schema"
)

func TestEveryFolderKnowsTheShapesThatARunningMachineHas(t *testing.T) {
	t.Parallel()
	withField := func(field string) *version {
		return &version{Version: mixed.Version{Project: tipMachine(t, "", field), Schema: &schema.Schema{}}, design: map[string][]byte{}}
	}
	running, reversed, next := withField(""), withField("count"), withField("sum")
	for cause, leaveRows := range map[string]func(*Folder) error{
		"a reversal": func(f *Folder) error { return os.CopyFS(f.VersionDesign("reversed"), os.DirFS(reversed.Project.Dir)) },
		"a restore":  func(f *Folder) error { return f.noteShapes(map[string]string{"t": "STRING -> [count: Int]"}) },
	} {
		f := newFleet(t, 3)
		succeed(t, leaveRows(f.folders[0]))
		requireRefusal(t, f.folders[0].keepLayouts(t.Context(), running, next), "would read it as")
		f.stop(2)
		t.Log("after", cause)
		var refusal error
		eventually(t, "another folder refused", func() bool { // a slow host is not asked
			refusal = f.keepLayouts(t.Context(), running, next)
			return refusal != nil
		})
		requireRefusal(t, refusal, "would read it as")
		succeed(t, f.keepLayouts(t.Context(), running, reversed))
	}
}
