package link

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"instep/internal/engine/process/deploy"
)

// links reports whether hosts 0 and 1, each with a cluster file of its own, complete a handshake.
func links(files ...*deploy.Cluster) bool {
	from, to := new(end), new(end)
	for host, e := range []*end{from, to} {
		e.Mesh, _ = New(Config{Net: e, Cluster: files[host], Host: host, Receiver: e, Logger: slog.New(slog.DiscardHandler), Random: rand.Uint64})
		e.peers = slices.DeleteFunc(e.peers, func(p *peer) bool { return p.host > 1 }) // an end has one connection
	}
	from.Tick()
	to.handler = to.accept(to)
	from.carry(to, maxHandshake)
	to.carry(from, maxHandshake)
	from.carry(to, maxHandshake)
	return from.Stats().Connected == 1 && to.Stats().Connected == 1
}

func TestHostsLinkOnlyIfTheyAgreeOnTheirGroupsSeats(t *testing.T) {
	first, err := deploy.Place(deploy.Plan{Groups: 2, Replicas: 3, Layout: deploy.NodeLayout, Port: 7000})
	if err != nil {
		t.Fatal(err)
	}
	replaced := func(node int) *deploy.Cluster {
		c := *first
		c.Hosts = slices.Clone(c.Hosts)
		c.Hosts[c.Nodes[node].Host].Generation++
		return &c
	}
	if links(first, replaced(2)) || links(replaced(2), first) {
		t.Error("a host that had missed a replacement in its group was linked")
	}
	if !links(replaced(2), replaced(2)) || !links(first, replaced(3)) {
		t.Error("hosts that agree on their group were not linked")
	}
}

func TestHostsLinkWhileTheirSecretChanges(t *testing.T) {
	c, err := deploy.Place(deploy.Plan{Groups: 1, Replicas: 2, Layout: deploy.NodeLayout, Port: 7000})
	if err != nil {
		t.Fatal(err)
	}
	first, last := *c, *c
	for _, stage := range []deploy.SecretStage{deploy.AcceptSecret, deploy.UseSecret, deploy.OnlySecret} {
		if err := c.TakeSecret("1.new", stage); err != nil {
			t.Fatal(err)
		} else if !links(c, &last) || !links(&last, c) {
			t.Errorf("a host at stage %d does not link with one at the stage before", stage)
		}
		last = *c
	}
	if links(&first, c) || links(c, &first) {
		t.Error("the old secret still links")
	}
}
