package cluster

import (
	"errors"
	"os"
	"testing"

	"instep/internal/checker/mixed"
	"instep/internal/engine/process/deploy"
	"instep/internal/model/project"
	"instep/runtime/schema"
)

const withSetOp, withSetAllOp = "SetOp == \"set\"\n", "SetAllOp == \"mset\"\n"

func versionWith(t *testing.T, definitions string) *version {
	design := rewritten(t, tipMachine(t, "", ""), `MessageOps == {"credit"}`, `MessageOps == {"credit"}`+"\n"+definitions)
	return &version{Version: mixed.Version{Project: design, Schema: &schema.Schema{}}, design: map[string][]byte{}}
}

func folderWithoutVersions(t *testing.T) *Folder {
	f := &Folder{}
	f.Cluster = &deploy.Cluster{Ports: 8, Dir: t.TempDir()}
	f.Hosts = []deploy.Host{{}}
	return f
}

func TestNoReplicaMeetsRunsOfWritesUnderAnOpThatItLacks(t *testing.T) {
	t.Parallel()
	neither, onlyOne, onlyAll, both := versionWith(t, ""), versionWith(t, withSetOp), versionWith(t, withSetAllOp), versionWith(t, withSetOp+withSetAllOp)
	f := folderWithoutVersions(t)
	if _, needsStop := errors.AsType[*NeedsStop](f.keepMeaning(t.Context(), neither, both, false)); !needsStop {
		t.Error("old replicas may be sent runs that they drop")
	}
	requireRefusal(t, f.keepPacking(t.Context(), both, neither, true), "would drop")
	requireRefusal(t, f.keepPacking(t.Context(), onlyOne, both, true), "would drop")
	succeed(t, f.keepPacking(t.Context(), neither, both, true), f.keepPacking(t.Context(), neither, onlyAll, false), f.keepPacking(t.Context(), onlyAll, both, false), f.keepPacking(t.Context(), both, onlyAll, false))

	earliest := &version{Version: mixed.Version{Project: must(project.Open(releasedStore(t, "271c1f22")))}}
	succeed(t, f.keepPacking(t.Context(), earliest, both, false), f.keepPacking(t.Context(), both, earliest, false))
}

func TestRunsOfWritesOutliveTheVersionThatLoggedThem(t *testing.T) {
	t.Parallel()
	both, second, third, neither := versionWith(t, withSetOp+withSetAllOp), versionWith(t, withSetAllOp), versionWith(t, withSetAllOp), versionWith(t, "")
	founder, joiner := folderWithoutVersions(t), folderWithoutVersions(t)
	succeed(t, founder.keepPacking(t.Context(), second, neither, false))
	succeed(t, os.CopyFS(founder.VersionDesign("first"), os.DirFS(both.Project.Dir)))
	requireRefusal(t, founder.keepPacking(t.Context(), second, neither, true), "would drop")
	succeed(t, founder.keepPacking(t.Context(), second, both, false), founder.keepPacking(t.Context(), neither, second, false))

	// A machine that was away has only the sources of the version that runs.
	succeed(t, founder.passPackingOn(both, second), writeFiles(second.Project.Dir, second.design))
	succeed(t, joiner.passPackingOn(second, third), writeFiles(third.Project.Dir, third.design))
	requireRefusal(t, joiner.keepPacking(t.Context(), third, neither, true), "would drop")
}

// Release 0.5.0 left no note when it took a SetOp out, so only the machines that ran that version know of it.
func TestAFolderThatMissedAVersionAsksEveryMachineForItsRuns(t *testing.T) {
	t.Parallel()
	both, second, neither := versionWith(t, withSetOp+withSetAllOp), versionWith(t, withSetAllOp), versionWith(t, "")
	f := newFleet(t, 3)
	succeed(t, os.CopyFS(f.folders[0].VersionDesign("harmless"), os.DirFS(second.Project.Dir)))
	succeed(t, f.keepPacking(t.Context(), second, neither, false))

	succeed(t, os.CopyFS(f.folders[1].VersionDesign("first"), os.DirFS(both.Project.Dir)))
	requireRefusal(t, f.keepPacking(t.Context(), second, neither, true), "would drop")
	f.stop(0)
	requireRefusal(t, f.keepPacking(t.Context(), second, neither, true), "would drop")
	f.stop(1)
	if _, isUnknown := errors.AsType[*Unfinished](f.keepPacking(t.Context(), second, neither, true)); !isUnknown {
		t.Error("SetAllOp may change while the only machine that knows of the runs is away")
	}
	succeed(t, f.keepPacking(t.Context(), second, both, false))
}
