package cluster

import (
	"errors"
	"testing"

	"instep/internal/checker/mixed"
	"instep/internal/engine/process/deploy"
	"instep/internal/model/project"
	"instep/runtime/schema"
)

func TestNoReplicaMeetsRunsOfWritesUnderAnOpThatItLacks(t *testing.T) {
	t.Parallel()
	with := func(definitions string) *version {
		design := rewritten(t, tipMachine(t, "", ""), `MessageOps == {"credit"}`, `MessageOps == {"credit"}`+"\n"+definitions)
		return &version{Version: mixed.Version{Project: design, Schema: &schema.Schema{}}}
	}
	const one, all = "SetOp == \"set\"\n", "SetAllOp == \"mset\"\n"
	neither, onlyOne, onlyAll, both := with(""), with(one), with(all), with(one+all)
	f := &Folder{}
	f.Cluster = &deploy.Cluster{Ports: 8, Dir: t.TempDir()}
	if _, needsStop := errors.AsType[*NeedsStop](f.keepMeaning(neither, both, false)); !needsStop {
		t.Error("old replicas may be sent runs that they drop")
	}
	requireRefusal(t, keepPacking(both, neither, true), "would drop")
	requireRefusal(t, keepPacking(onlyOne, both, true), "would drop")
	succeed(t, keepPacking(neither, both, true), keepPacking(neither, onlyAll, false), keepPacking(onlyAll, both, false), keepPacking(both, onlyAll, false))

	earliest := &version{Version: mixed.Version{Project: must(project.Open(releasedStore(t, "271c1f22")))}}
	succeed(t, keepPacking(earliest, both, false), keepPacking(both, earliest, false))
}
