package hints

import (
	"net"
	"testing"
	"time"

	"instep/internal/engine/process/deploy"
	"instep/runtime/wire"
)

func cluster(t *testing.T) *deploy.Cluster {
	c, err := deploy.Place(deploy.Plan{Groups: 700, Replicas: 3, Layout: deploy.HostLayout, Hosts: 12, Port: 1})
	if err != nil {
		t.Fatal(err)
	}
	for i := range c.Hosts {
		s, err := net.ListenPacket("udp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = s.Close() }()
		c.Hosts[i].Peer = s.LocalAddr().String()
	}
	return c
}

func start(t *testing.T, c *deploy.Cluster, host int) *Gossip {
	g, err := Spread(NewTable(c.Groups), c, host, c.Hosts[host].Peer, func() Ailments { return Ailments{} })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(g.Close)
	return g
}

func TestNewsReachesAllAndALateHostCatchesUp(t *testing.T) {
	c := cluster(t)
	var hosts []*Gossip
	for h := range len(c.Hosts) - 1 {
		hosts = append(hosts, start(t, c, h))
	}
	for group := range c.Groups {
		hosts[1].table.Announce(group, 2, 4)
		hosts[2].table.Announce(group, 1, 5)
	}
	for _, late := range []bool{false, true} {
		if late {
			hosts = append(hosts, start(t, c, len(hosts)))
		}
		end := time.Now().Add(time.Minute)
		for _, h := range hosts {
			for h.table.sum() != hosts[2].table.sum() && time.Now().Before(end) {
				time.Sleep(time.Millisecond)
			}
			if index, term := h.table.Leader(c.Groups - 1); index != 1 || term != 5 {
				t.Fatalf("host %d believes in node %d, term %d", h.self, index, term)
			}
		}
	}
}

func TestALowerTermOverrulesAHigherOnAllHosts(t *testing.T) {
	c := cluster(t)
	var hosts []*Gossip
	for h := range len(c.Hosts) - 1 {
		hosts = append(hosts, start(t, c, h))
	}
	agree := func(wantIndex int, wantTerm int64) {
		t.Helper()
		end := time.Now().Add(time.Minute)
		for _, h := range hosts {
			for index, term := h.table.Leader(3); index != wantIndex || term != wantTerm; index, term = h.table.Leader(3) {
				if time.Now().After(end) {
					t.Fatalf("host %d believes in node %d, term %d", h.self, index, term)
				}
				time.Sleep(time.Millisecond)
			}
		}
	}
	hosts[0].table.Announce(3, 2, 900)
	agree(2, 900)
	hosts[1].table.Overrule(3, 1, 5)
	agree(1, 5)
	late := start(t, c, len(hosts))
	late.table.raise(3, 0, 900<<indexBits|2) // it was cut off, and remembers the old leader
	hosts = append(hosts, late)
	agree(1, 5)
	hosts[2].table.Announce(3, 0, 6)
	agree(0, 6)
}

func TestForeignAndReplacedHostsAreIgnored(t *testing.T) {
	c := cluster(t)
	foreign, newer := *c, *c
	foreign.Secret = "other"
	newer.Hosts = append([]deploy.Host(nil), c.Hosts...)
	newer.Hosts[2].Generation++
	g := start(t, &newer, 0)
	for group, sender := range []*Gossip{start(t, &foreign, 1), start(t, c, 2), start(t, c, 3)} {
		sender.send(0, []byte("junk"), sender.seal(kindEntries, wire.AppendUint([]byte{byte(group)}, 9<<indexBits)))
	}
	for _, term := g.table.Leader(2); term == 0; _, term = g.table.Leader(2) {
		time.Sleep(time.Millisecond)
	}
	for group := range 2 {
		if _, term := g.table.Leader(group); term != 0 {
			t.Errorf("the hint for group %d was taken", group)
		}
	}
}

func TestAHostFollowsASecretThatAnotherProcessSaved(t *testing.T) {
	planned := cluster(t)
	planned.Dir = t.TempDir()
	if err := planned.Save(); err != nil {
		t.Fatal(err)
	}
	before, err := deploy.Load(planned.Dir)
	if err != nil {
		t.Fatal(err)
	}
	early := start(t, before, 0)
	after, err := before.Edit(func(c *deploy.Cluster) error {
		c.Secret = "1.new"
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	late := start(t, after, 1)
	for term, end := int64(1), time.Now().Add(20*time.Second); early.table.sum() == NewTable(planned.Groups).sum(); term++ {
		if time.Now().After(end) {
			t.Fatal("the host still has the ended secret")
		}
		late.table.Announce(0, 1, term)
		time.Sleep(10 * time.Millisecond)
	}
}
