package cluster

import (
	"fmt"
	"net"
	"os"
	"strings"
	"testing"

	"instep/internal/engine/process/deploy"
	"instep/internal/selftest/porttest"
)

// planned gives the folders of three machines with one host each.
func planned(t *testing.T, edit func(*deploy.Host)) (folders []*Folder) {
	plan := deploy.Plan{Groups: 1, Replicas: 3, Layout: deploy.NodeLayout}
	port := porttest.Reserve(t)
	for m := range 3 {
		plan.Machines = append(plan.Machines, deploy.Machine{Name: fmt.Sprint("m", m), Address: "127.0.0.1", Port: port + 5*m})
	}
	c := must(deploy.Place(plan))
	for i := range c.Hosts {
		edit(&c.Hosts[i])
	}
	for range 3 {
		folders = append(folders, folder(t, *c))
	}
	return folders
}

// awaitMessage waits until a host has logged a text, and gives all that it has logged.
func awaitMessage(t *testing.T, f *Folder, host int, text string) (said string) {
	t.Helper()
	eventually(t, "a host said "+text, func() bool {
		content, _ := os.ReadFile(f.LogFile(host))
		said = string(content)
		return strings.Contains(said, text)
	})
	return said
}

func TestABusyPortForPeersDoesNotCostTheFounding(t *testing.T) {
	t.Parallel()
	f := planned(t, func(*deploy.Host) {})[0]
	other := must(net.Listen("tcp", f.Hosts[0].Peer))
	supervise(f, "m0", "--found")
	awaitMessage(t, f, 0, "address already in use")
	noError(t, other.Close())
	if said := awaitMessage(t, f, 0, "msg=booted"); !strings.Contains(said, "state=founded") {
		t.Error(said)
	}
}
