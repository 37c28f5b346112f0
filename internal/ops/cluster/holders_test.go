package cluster

import (
	"errors"
	"testing"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/engine/process/placement"
)

// The node of host 2, which is silent, is being rebuilt on host 4.
func TestReplaceCountsTheHostsThatNodesAreMovingFrom(t *testing.T) {
	plan := deploy.Plan{Groups: 1, Replicas: 3, Layout: deploy.NodeLayout, Port: 7000, Machines: []deploy.Machine{
		{Name: "a", Address: "127.0.0.1"}, {Name: "b", Address: "127.0.0.2"}, {Name: "c", Address: "127.0.0.3"},
	}}
	c := must(must(deploy.Place(plan)).Join(deploy.Machine{Name: "d", Address: "127.0.0.4"}))
	c = must(must(c.Resize([]string{"d"}, []string{"c"})).Fork([]int{2}, placement.Rebuilding))
	for name, want := range map[string]struct {
		staying  []int
		failed   map[int]error
		isFenced bool
	}{
		"it is replaced with another": {[]int{0, 3, 4}, nil, false},
		"only another is replaced":    {[]int{0, 2, 3, 4}, map[int]error{2: errors.New("silent")}, false},
		"it has heard of that":        {[]int{0, 2, 3, 4}, nil, true},
		"it alone is replaced":        {[]int{0, 1, 3, 4}, nil, true},
	} {
		var r Replacement
		if r.judge(&Folder{Machine: machine.Machine{Cluster: c}}, want.staying, want.failed); r.Fenced != want.isFenced {
			t.Errorf("if %s: %v", name, &r)
		}
	}
}

func TestNoNodeGetsAnAddressThatAnotherHasHad(t *testing.T) {
	for _, layout := range []deploy.Layout{deploy.NodeLayout, deploy.HostLayout} {
		machines := []deploy.Machine{{Name: "a", Address: "127.0.0.1"}, {Name: "b", Address: "127.0.0.2"}}
		c := must(deploy.Place(deploy.Plan{Groups: 16, Replicas: 1, Layout: layout, Port: 7000, Machines: machines}))
		had := map[string]int{}
		resize := func(added, removed []string) {
			for _, n := range c.Nodes {
				had[n.Client] = n.ID
			}
			c = must(must(must(c.Resize(added, removed)).Fork(c.HostIDs(), placement.Arriving)).Settle(removed...))
		}
		resize(nil, []string{"b"})
		c = must(c.Join(deploy.Machine{Name: "c", Address: "127.0.0.2"}))
		if resize([]string{"c"}, nil); len(c.NodesOf("c")) == 0 {
			t.Fatal("no node has moved")
		}
		for _, n := range c.NodesOf("c") {
			if other, wasUsed := had[n.Client]; wasUsed {
				t.Errorf("layout %s: node %d has the address of node %d", layout, n.ID, other)
			}
		}
	}
}
