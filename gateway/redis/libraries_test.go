package redis

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"instep/gateway/respio"
	"instep/internal/engine/clients/port"
)

const (
	pyName       = "client setinfo LIB-NAME redis-py\n"
	pyVersion    = "client setinfo LIB-VER 7.4.0\n"
	oldPyVersion = "client setinfo LIB-VER 6.4.0\n"
	nodeOfA      = "127.0.0.1:7003"
)

func TestTheAsyncioClientIsSentOnByAClose(t *testing.T) {
	h := newHostRig()
	h.lead(0, false)
	client := h.another()
	client.send(pyName)
	h.pass(greetingHold / 2)
	client.send(pyVersion)
	client.expect(t, "+OK\r\n+OK\r\n")
	client.send("incrby b 1\nincrby a 2\ndbsize\n")
	h.pass(0, 0)
	client.expect(t, "-ASK 3300 "+nodeOfB+"\r\n-ASK 15495 "+nodeOfA+"\r\n-ASK 0 "+nodeOfB+"\r\n")
	if client.send("asking\n"); !client.closed || len(client.out) > 0 {
		t.Errorf("its ASKING got %q", client.out)
	}
}

// Its first command goes to any master, and each retry would as well.
func TestTheAsyncioClientMayAskALeader(t *testing.T) {
	h := newHostRig()
	client := h.another()
	client.send(pyName + pyVersion + "asking\nincrby b 1\n")
	h.pass(0, 0)
	client.expect(t, "+OK\r\n+OK\r\n+OK\r\n:1\r\n")
}

func TestTheAsyncioClientReloadsAMapThatHasAStandIn(t *testing.T) {
	h := newHostRig()
	h.router.standIn()
	client := new(rig)
	client.handler = h.acceptLast(client)
	client.send(pyName + pyVersion + "incrby a 1\ndbsize\nasking\n")
	if client.expect(t, "+OK\r\n+OK\r\n-ASK 15495 "+standIn+"\r\n-ASK 0 "+standIn+"\r\n"); !client.closed {
		t.Error("its connection was kept")
	}
}

func TestTheClientOfRedisPyThatWaitsGetsMoved(t *testing.T) {
	h := newHostRig()
	client := h.another()
	client.send(pyName)
	h.pass(greetingHold)
	client.expect(t, "+OK\r\n")
	client.send(pyVersion + "incrby b 1\n")
	h.pass(0, 0)
	h.lead(0, false)
	client.send("incrby b 2\nasking\n")
	h.pass(0, 0)
	client.expect(t, "+OK\r\n:1\r\n"+detoured+"+OK\r\n")
}

const askedToA, detouredFromA = "-ASK 15495 " + nodeOfA, "-MOVED 15495 " + standIn

func TestOnlyRedisPyIsTakenForItsAsyncioClient(t *testing.T) {
	for name, want := range map[string]string{"redis-py(celery_v5.6)": askedToA, "valkey-py": detouredFromA, "other-python": detouredFromA,
		"go-redis(my-py,go1.25)": "-MOVED 15495 " + nodeOfA} {
		client := newRig("")
		client.send("client setinfo LIB-NAME " + name + "\n" + pyVersion + "get a\n")
		client.expect(t, "+OK\r\n+OK\r\n"+want+"\r\n")
	}
}

func TestAnOldAsyncioClientGetsMoved(t *testing.T) {
	for version, want := range map[string]string{"6.4.0": detouredFromA, "7.1.1": detouredFromA, "next": detouredFromA, "7.2.0": askedToA, "10.0.0b1": askedToA} {
		client := newRig("")
		client.send(pyName + "client setinfo LIB-VER " + version + "\nget a\n")
		client.expect(t, "+OK\r\n+OK\r\n"+want+"\r\n")
	}
}

func TestSomeLibrariesAreNeverGivenAHostsAddress(t *testing.T) {
	for _, greeting := range []string{
		"client setinfo LIB-VER 6.2.0\nclient setinfo LIB-NAME ioredis\n",
		"client setinfo LIB-NAME ioredis(framework_v1)\n",
		"client setinfo LIB-VER 6.4.0\nclient setinfo LIB-NAME node-redis\n",
		"client setinfo LIB-NAME node-redis\nclient setinfo LIB-VER 1.6.0\n",
		pyName + pyVersion,
	} {
		h := newHostRig()
		h.lead(0, false)
		for _, client := range []*rig{h.rig, h.another()} {
			client.send(greeting + "cluster slots\n")
			h.pass(mapHold)
			if got := string(client.out); !strings.Contains(got, ":7001\r\n") || strings.Contains(got, ":701") {
				t.Errorf("after %q, the map is %q", greeting, got)
			}
		}
		client := h.another()
		client.send(greeting + "incrby b 1\n")
		if h.pass(0, 0); !strings.Contains(string(client.out), " 3300 127.0.0.1:700") {
			t.Errorf("after %q, the redirect is %q", greeting, client.out)
		}
	}
}

// They forget a leader that a map has replaced, so that one must have had time to answer.
func TestSomeLibrariesGetAMapOnlyOnceItIsOld(t *testing.T) {
	for _, greeting := range []string{"client setinfo LIB-NAME node-redis\n", pyName + pyVersion} {
		h := newHostRig()
		client := h.another()
		client.send(greeting)
		client.out = nil
		client.send("cluster slots\nincrby b 1\n")
		h.pass(mapHold-time.Millisecond, 0)
		client.expect(t, "")
		h.lead(0, false)
		h.pass(time.Millisecond)
		got := string(client.out)
		if !strings.Contains(got, ":8191\r\n*3\r\n$9\r\n127.0.0.1\r\n:7000\r\n") || !strings.HasSuffix(got, "\r\n:1\r\n") {
			t.Errorf("after %q, the client got %q", greeting, got)
		}
	}
}

const nodeRedis4 = "client setinfo LIB-NAME node-redis\nclient setinfo LIB-VER 1.6.0\n"

// namesMaster reports whether a reply to CLUSTER SLOTS has a master at a port.
func namesMaster(slots []byte, port string) bool {
	return regexp.MustCompile(`:\d+\r\n:\d+\r\n\*3\r\n\$9\r\n127.0.0.1\r\n:` + port + "\r\n").Match(slots)
}

// It drops the requests at an address that leaves its map.
func TestNodeRedis4KeepsTheAddressOfALeaderThatStays(t *testing.T) {
	h := newHostRig()
	h.send(nodeRedis4)
	h.lead(1, false)
	for _, isHere := range []bool{false, true} {
		h.lead(0, isHere)
		h.out = nil
		h.send("cluster slots\n")
		if h.pass(mapHold); !namesMaster(h.out, "7004") {
			t.Errorf("group 1 lacks the address %s in %q", otherOfA, h.out)
		}
	}
}

// It would not connect again.
func TestNodeRedis4KeepsItsConnectionToANodeThatLeadsAgain(t *testing.T) {
	h := newHostRig()
	client := h.another()
	client.send(nodeRedis4)
	h.lead(0, false)
	client.send("incrby b 1\n")
	h.pass(2*barredIdle, 0)
	h.lead(0, true)
	client.send("incrby b 1\nincrby b 2\n")
	h.pass(0, 0)
	askedBack := "-ASK 3300 " + nodeOfB + "\r\n"
	client.expect(t, "+OK\r\n+OK\r\n"+movedFromB+otherOfB+"\r\n"+askedBack+askedBack)
	client.send("asking\nasking\nincrby b 1\nincrby b 2\n")
	h.pass(2*barredIdle, 0)
	if client.expect(t, "+OK\r\n+OK\r\n:1\r\n:2\r\n"); client.closed {
		t.Error("its connection was closed")
	}
}

// If one connection of a pipeline breaks, it resends what other nodes have answered with 0 or null, and not what came after that.
func TestAMoveOfALeadClosesNoConnectionOfAnOldAsyncioClient(t *testing.T) {
	h := newHostRig()
	stays, moves := (&rig{Gateway: h.nodes[1].Gateway}).another(), h.another()
	for _, client := range []*rig{stays, moves} {
		client.send(pyName + oldPyVersion)
		client.out = nil
	}
	h.lead(0, false)
	h.router.hints.Announce(0, 1, h.nodes[0].status.Term)
	stays.send("incrby a 1\n")
	moves.send("incrby b 1\n")
	for range 50 {
		h.pass(10*time.Millisecond, 0, 1)
	}
	if stays.closed || moves.closed {
		t.Error("a connection was closed")
	}
	stays.expect(t, ":1\r\n")
	if !strings.HasPrefix(string(moves.out), movedFromB) {
		t.Errorf("the reply is %q", moves.out)
	}
}

// It may never send a command with a key, and no other makes it reload its map or lifts its bar.
func TestNodeRedis4CountsWhereverTheLeadGoes(t *testing.T) {
	r := newRig("")
	r.send(nodeRedis4)
	r.out = nil
	r.send("dbsize\n")
	requests, _ := r.Requests()
	r.Reply(requests[0].Conn, requests[0].Seq, reply{kind: "moved", n: 2}.body())
	r.after(0, port.Status{Role: "follower", Leader: 2, Term: 2})
	r.expect(t, "-"+errOldMap+"\r\n")
	counts := func(leader string) {
		t.Helper()
		r.send("dbsize\nscan 64 match a*\n")
		if r.dialled[leader] == nil {
			t.Fatalf("%s was not asked, and the client got %q", leader, r.out)
		}
		r.dialled[leader].expect(t, resp("dbsize")+resp("scan", "64", "match", "a*"))
		r.dialled[leader].send(":300\r\n" + pageReply(128, "a"))
		r.expect(t, ":300\r\n"+pageReply(128, "a"))
	}
	counts(otherOfB)
	leadsAgain := port.Status{Role: port.Leader, Leader: 1, Term: 3, Serving: true}
	r.after(0, leadsAgain)
	counts(nodeOfB)

	r.send("dbsize\n")
	r.after(2*answerTimeout, leadsAgain)
	r.expect(t, "-"+respio.ErrTimeout+"\r\n")

	r.send("incrby b 1\ndbsize\n")
	if r.router.relays[0] != nil || len(r.take()) > 0 {
		t.Error("a count passed a write that is being redirected")
	}
}
