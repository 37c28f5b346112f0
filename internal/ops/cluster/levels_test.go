package cluster

import (
	"errors"
	"strings"
	"testing"

	"instep/internal/checker/mixed"
	"instep/internal/compile/build"
	"instep/internal/model/project"
)

func TestAChangeKeepsTheCommandsThatItsLevelLeavesOn(t *testing.T) {
	t.Parallel()
	compiled := func(design *project.Project, edition string) *version {
		design.Constants["Edition"] = edition
		design.Constants["SessionEdition"] = edition
		built := must(build.Source(t.Context(), build.Options{Project: design, Unchecked: true}))
		return &version{Version: mixed.Version{Project: design, Schema: built.Schema}}
	}
	// Release 262fd4c counts levels as edition 0 does.
	earlier := compiled(addedStore(t, "Ok"), "0")
	added := compiled(addedStore(t, "Ok"), "32")
	stock := compiled(must(project.Open(storeDesign)), "32")

	// The cluster has no nodes, so only the designs are compared.
	f := folderWithoutVersions(t)
	fit := func(source, target *version) error { return f.requireFit(t.Context(), source, target, false) }
	if err := fit(earlier, stock); err == nil || !strings.Contains(err.Error(), `"save"`) {
		t.Errorf("a higher level without the commands gave %v", err)
	}
	silent := *added
	silent.Constants = map[string]string{"SessionEdition": `"none"`}
	for reason, target := range map[string]*version{`"save"`: stock, "does not say which commands": &silent} {
		_, err := f.approve(t.Context(), earlier, target, UpgradeOptions{Stop: true})
		if refusal, ok := errors.AsType[*Unapproved](err); !ok || !strings.Contains(refusal.Reason, reason) || !strings.Contains(refusal.Reason, "stands for") {
			t.Errorf("a full stop gave %v, want %s", err, reason)
		}
	}
	// The earlier release's commands reach the level at which the later one begins to use features of its own.
	for _, later := range []*version{compiled(addedStore(t, "Ok"), "1"), compiled(must(project.Open(storeDesign)), "1")} {
		if fit(earlier, later) == nil || fit(later, earlier) == nil {
			t.Errorf("levels %d and %d may run side by side, and overlap", earlier.Schema.Level, later.Schema.Level)
		}
	}
	succeed(t, fit(earlier, added), fit(added, earlier), fit(added, stock), fit(stock, added))

	// Release 0.4.0 left the type of a report's level to the compiler.
	narrow := compiled(addedStore(t, "Ok", [3]string{"Roles.tla", "ownLevel", "Level"}), "16")
	for _, err := range []error{fit(narrow, added), fit(added, narrow)} {
		if _, ok := errors.AsType[*NeedsStop](err); !ok {
			t.Errorf("a level that the other version cannot read gave %v", err)
		}
	}
}
