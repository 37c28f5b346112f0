package cluster

import (
	"fmt"
	"strings"
	"testing"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/placement"
)

func TestATrustDuringARepairNeedsTheFullestNode(t *testing.T) {
	for name, test := range map[string]struct {
		stage   placement.Stage // of node 0's host
		applied []int64
		named   []int
		want    string
	}{
		"the last copy is left out": {placement.Rebuilding, []int64{5, 0, 0, 0, 0}, []int{1, 2, 3}, "name node 0"},
		"the copy is stale":         {placement.Rebuilding, []int64{5, 0, 9, 0, 0}, []int{0, 1, 3}, "name node 2"},
		"a stale copy is left out":  {placement.Rebuilding, []int64{5, 0, 9, 0, 0}, []int{1, 2, 3}, "<nil>"},
		"one as full is left out":   {placement.Rebuilding, []int64{9, 0, 9, 0, 0}, []int{0, 1, 3}, "<nil>"},
		"no node is being rebuilt":  {placement.Open, []int64{5, 0, 9, 0, 0}, []int{0, 1, 3}, "<nil>"},
	} {
		f := &Folder{}
		f.Cluster = &deploy.Cluster{}
		var group, chosen []Node
		for id, applied := range test.applied {
			f.Hosts, f.Nodes = append(f.Hosts, deploy.Host{ID: id}), append(f.Nodes, deploy.Node{ID: id, Host: id})
			group = append(group, Node{ID: id, Host: id, Unsure: true, up: true, progress: applied})
		}
		f.Hosts[0].Stage = test.stage
		for _, id := range test.named {
			chosen = append(chosen, group[id])
		}
		if err := f.requireFullest(group, chosen); !strings.Contains(fmt.Sprint(err), test.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestALateReclaimLeavesTheDataOfGroupsThatServe(t *testing.T) {
	nodes := []Node{{Host: 4, Group: 0}, {Host: 4, Group: 1}, {Host: 5, Group: 2}}
	for down, want := range map[int]string{1: "to a safe place", 2: "instep resize"} {
		s := Status{Nodes: nodes, Down: []int{down}}
		if err := s.refuseLateReclaim(nodes[0]); !strings.Contains(err.Error(), want) {
			t.Errorf("with group %d down: %v", down, err)
		}
	}
}
