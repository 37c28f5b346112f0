package cluster

import (
	"strings"
	"testing"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/runtime/declare"
)

func TestTheHintForANodeThatIsLeftOutNamesItsOwnMachine(t *testing.T) {
	group := []Node{
		{Host: 2, Machine: "m3", DataDir: "/home/operator/D/host-2", leaderless: true, term: runTerms + 7*eraTerms},
		{Role: RoleLeader, Serving: true, term: 2*runTerms + 9*eraTerms},
	}
	compare(group)
	if hint := group[0].Problem; !strings.Contains(hint, "deleting host-2 from the cluster's folder on m3,") {
		t.Error(hint)
	}
}

func TestNoEraBeginsWithANodeThatAnIncarnationShutsOut(t *testing.T) {
	f := &Folder{Machine: machine.Machine{Cluster: &deploy.Cluster{Dir: t.TempDir()}}}
	for lineage, isRefused := range map[string]bool{`<<>>`: false, `<<"A">>`: true} {
		_, err := f.beginEras([]Node{
			{ID: 0, up: true, term: runTerms, Vars: map[string]any{declare.LineageVar: lineage}},
			{ID: 1, up: true, term: runTerms, Vars: map[string]any{}},
		}, []int{0})
		if isRefused != (err != nil) || isRefused && !strings.Contains(err.Error(), "node 1 has not been upgraded") {
			t.Errorf("beside the lineage %s: %v", lineage, err)
		}
	}
}

func TestNoHintEmptiesTheOnlyDiskWithData(t *testing.T) {
	err := requireOneRelease([]Node{
		{ID: 0, up: true, term: runTerms, Vars: map[string]any{declare.LineageVar: `<<"A">>`}},
		{ID: 1, up: true, term: runTerms, progress: 100, Vars: map[string]any{}},
	})
	if err == nil || !strings.Contains(err.Error(), "keep its disk") {
		t.Error(err)
	}
}
