package redis

import (
	"slices"
	"strings"
	"testing"

	"instep/gateway/respio"
	"instep/internal/engine/process/deploy"
)

func TestNoErrorOfADesignMakesALibraryResend(t *testing.T) {
	for _, code := range strings.Fields("TRYAGAIN CLUSTERDOWN LOADING READONLY MASTERDOWN NOREPLICAS MOVED ASK ASKING") {
		r := newRig("")
		r.send("incr b\nincr b\nincr b\n")
		r.answer(1, reply{kind: "error", text: code + " later"})
		r.answer(2, reply{kind: "error", text: "NOFUNDS now"})
		r.answer(3, reply{kind: "int", n: 1})
		r.expect(t, "-ERR the cluster answered: "+code+" later\r\n-NOFUNDS now\r\n:1\r\n")
	}
}

func TestARelayPassesOnNoRefusalThatPromisesABar(t *testing.T) {
	h := newHostRig()
	h.lead(0, false)
	h.send("time\n")
	h.dialled[h.router.cluster.Nodes[1].Client].send("-" + errOldMap + "\r\n")
	h.expect(t, "-"+respio.ErrInterrupted+"\r\n")
}

// go-redis sends a whole pipeline again if that is its first reply.
func TestAHostGivesGoRedisNoClusterDownAheadOfAnotherGroupsWrite(t *testing.T) {
	for _, greeting := range []string{"", "client setinfo lib-name go-redis(,go1.26)\n"} {
		h := newHostRig()
		h.send(greeting)
		h.out = nil
		h.moveFirstNode(0)
		h.send("dbsize\nincrby a 1\n")
		h.pass(0, 1)
		h.expect(t, "-"+respio.ErrAnswered+errShrunk+"\r\n:1\r\n")
	}
}

// moveFirstNode gives the router a table in which that of a group is on a new host.
func (h *hostRig) moveFirstNode(group int) {
	c := *h.router.cluster
	c.Nodes = slices.Clone(c.Nodes)
	n := &c.Nodes[c.NodeID(group, 0)]
	heir := deploy.Host{ID: len(c.Hosts), IsFork: true, Parent: n.Host, Generation: 1, Client: "127.0.0.1:8001"}
	n.Host, n.Client = heir.ID, "127.0.0.1:8000"
	c.Hosts = append(slices.Clone(c.Hosts), heir)
	h.router.Reconfigure(must(&c, c.Reindex()))
}

func TestAHostThatHasLostAHomeGroupNeitherCountsNorIsNamed(t *testing.T) {
	h := newHostRig()
	h.send("client setinfo lib-name rueidis\n")
	h.moveFirstNode(1)
	h.send("dbsize\nscan 0\nscan 16777217\nincrby b 1\n")
	h.pass(0, 0)
	h.expect(t, "+OK\r\n"+strings.Repeat("-"+errShrunk+"\r\n", 3)+":1\r\n")
	if h.send("cluster slots\n"); strings.Contains(string(h.out), ":7012\r\n") || !namesMaster(h.out, "7000") {
		t.Errorf("the map is %q", h.out)
	}
}

// A library may send its commands behind its login, before it has the reply.
func TestAHostThatTakesNoPasswordYetDoesNotAskForOne(t *testing.T) {
	r := newRig("word")
	r.router.cluster.Dir = t.TempDir()
	loaded := must(deploy.Load(must(r.router.cluster.Dir, r.router.cluster.Save())))
	loaded.WithholdPasswords(true)
	r.router.Reconfigure(loaded)
	r.send("hello 3 auth default word\nincr b\n")
	r.after(hostTick, leading)
	if got := string(r.out); !strings.HasPrefix(got, "-LOADING") || strings.Count(got, "\n") != 1 || !r.closed {
		t.Errorf("the client got %q; closed: %v", got, r.closed)
	}
}

func TestARelayedReplyIsInItsClientsProtocol(t *testing.T) {
	h := newHostRig()
	h.lead(0, false)
	newer := h.another()
	newer.send("hello 3\n")
	newer.out = nil
	newer.send("time\n")
	h.send("time\n")
	leader := h.dialled[h.router.cluster.Nodes[1].Client]
	leader.expect(t, resp("HELLO", "3")+resp("time")+resp("HELLO", "2")+resp("time"))
	leader.send("%0\r\n_\r\n*0\r\n$-1\r\n")
	newer.expect(t, "_\r\n")
	h.expect(t, "$-1\r\n")
}

func TestIORedisGetsNoASKOnAConnectionThatIsThenClosed(t *testing.T) {
	r := newRig("")
	r.send("client setinfo lib-name ioredis\nincr b\n")
	r.answer(1, reply{kind: "moved"})
	r.after(guessHold, leading)
	r.expect(t, "+OK\r\n-MOVED 3300 127.0.0.1:7001\r\n")
}
