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
	return f
}

func TestNoReplicaMeetsRunsOfWritesUnderAnOpThatItLacks(t *testing.T) {
	t.Parallel()
	neither, onlyOne, onlyAll, both := versionWith(t, ""), versionWith(t, withSetOp), versionWith(t, withSetAllOp), versionWith(t, withSetOp+withSetAllOp)
	f := folderWithoutVersions(t)
	if _, needsStop := errors.AsType[*NeedsStop](f.keepMeaning(neither, both, false)); !needsStop {
		t.Error("old replicas may be sent runs that they drop")
	}
	requireRefusal(t, f.keepPacking(both, neither, true), "would drop")
	requireRefusal(t, f.keepPacking(onlyOne, both, true), "would drop")
	succeed(t, f.keepPacking(neither, both, true), f.keepPacking(neither, onlyAll, false), f.keepPacking(onlyAll, both, false), f.keepPacking(both, onlyAll, false))

	earliest := &version{Version: mixed.Version{Project: must(project.Open(releasedStore(t, "271c1f22")))}}
	succeed(t, f.keepPacking(earliest, both, false), f.keepPacking(both, earliest, false))
}

func TestRunsOfWritesOutliveTheVersionThatLoggedThem(t *testing.T) {
	t.Parallel()
	both, second, third, neither := versionWith(t, withSetOp+withSetAllOp), versionWith(t, withSetAllOp), versionWith(t, withSetAllOp), versionWith(t, "")
	founder, joiner := folderWithoutVersions(t), folderWithoutVersions(t)
	succeed(t, founder.keepPacking(second, neither, false))
	succeed(t, os.CopyFS(founder.VersionDesign("first"), os.DirFS(both.Project.Dir)))
	requireRefusal(t, founder.keepPacking(second, neither, true), "would drop")
	succeed(t, founder.keepPacking(second, both, false), founder.keepPacking(neither, second, false))

	// A machine that joins later has only the sources of the version that runs.
	succeed(t, founder.passPackingOn(both, second), writeFiles(second.Project.Dir, second.design))
	succeed(t, joiner.passPackingOn(second, third), writeFiles(third.Project.Dir, third.design))
	requireRefusal(t, joiner.keepPacking(third, neither, true), "would drop")
}
