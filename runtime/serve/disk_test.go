package serve

import (
	"testing"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/placement"
)

func TestHostsShareADiskByTheirNodes(t *testing.T) {
	must := func(c *deploy.Cluster, err error) *deploy.Cluster {
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	c := must(deploy.Place(deploy.Plan{Groups: 3, Replicas: 1, Port: 7000, Machines: []deploy.Machine{{Name: "a", Address: "127.0.0.1"}, {Name: "b", Address: "127.0.0.2"}}}))
	c = must(c.Join(deploy.Machine{Name: "new", Address: "127.0.0.3"}))
	c = must(c.Resize([]string{"new"}, []string{"a", "b"}))
	c = must(c.Fork(c.HostIDs(), placement.Arriving))
	for _, host := range c.Pending() {
		if got, want := diskSharers(c, host), 3/float64(len(c.NodesOn(host))); got != want {
			t.Errorf("host %d gets one part in %v, and not in %v", host, got, want)
		}
	}
}
