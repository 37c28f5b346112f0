package cluster

import (
	"testing"

	"instep/internal/checker/mixed"
	"instep/internal/compile/build"
	"instep/internal/model/project"
	"instep/runtime/schema"
)

// With eight, release 0.5.0 has level 56, where the library's fixes begin.
func TestManyCommandsOfTheLastReleaseAreNotTakenForItsFixes(t *testing.T) {
	t.Parallel()
	withEight := func(dir, fixEdition string) *version {
		design := rewritten(t, must(project.Open(dir)), "NewCommands == <<>>", `NewCommands == <<"c1", "c2", "c3", "c4", "c5", "c6", "c7", "c8">>`)
		if fixEdition != "" {
			design.Constants["FixEdition"] = fixEdition
		}
		level := must(build.Evaluate(build.Options{Project: design}, "Level"))
		return &version{Version: mixed.Version{Project: design, Schema: &schema.Schema{Level: level.Int()}}}
	}
	today := func() string {
		dir := t.TempDir()
		succeed(t, project.Copy(storeDesign, dir))
		return dir
	}
	released, overlapping, apart := withEight(releasedStore(t, "0.5.0"), ""), withEight(today(), ""), withEight(today(), "9")
	f := folderWithoutVersions(t)
	const hint = `set FixEdition = "9"`
	requireRefusal(t, f.keepMeaning(t.Context(), released, overlapping, false), hint)
	requireRefusal(t, f.keepMeaning(t.Context(), apart, overlapping, false), hint)
	succeed(t, f.keepMeaning(t.Context(), released, apart, false), keepCommands(released, apart), keepFixLevel(apart, released))
}
