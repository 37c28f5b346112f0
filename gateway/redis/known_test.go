package redis

import (
	"fmt"
	"strings"
	"testing"

	"instep/internal/engine/clients/port"
	"instep/internal/engine/network/hints"
	"instep/internal/selftest/known"
)

// The clients of these tests do what their libraries do.

// At its fifth MOVED it closes all its connections, and resends what has no reply.
func TestAnOldAsyncioClientRepeatsNoWriteWhenALeadMoves(t *testing.T) {
	const greeting = pyName + "client setinfo LIB-VER 6.4.0\n"
	h := newHostRig()
	h.send(greeting + "incrby a 1\n")
	underWay, _ := h.nodes[1].Requests()
	h.lead(0, false)
	other := h.another()
	other.send(greeting + strings.Repeat("incrby b 2\n", 5))
	h.pass(0, 0)
	var wrong error
	if strings.Count(string(other.out), "-MOVED") == 5 {
		h.reconnect(greeting + "incrby a 1\n")
		if resent, _ := h.nodes[1].Requests(); len(underWay)+len(resent) > 1 {
			wrong = fmt.Errorf("one increment reached its leader %d times", len(underWay)+len(resent))
		}
	}
	known.Issue(t, "restart-doubles-async-redis-py-writes", wrong)
}

// It drops the requests at an address that leaves its map.
func TestNodeRedis4KeepsTheAddressOfALeaderThatStays(t *testing.T) {
	h := newHostRig()
	h.send("client setinfo LIB-NAME node-redis\nclient setinfo LIB-VER 1.6.0\n")
	names := func(port string) bool {
		h.out = nil
		h.send("cluster slots\n")
		h.pass(mapHold)
		return strings.Contains(string(h.out), ":16383\r\n*3\r\n$9\r\n127.0.0.1\r\n:"+port+"\r\n")
	}
	h.lead(0, false)
	h.lead(1, false)
	before := names("7004")
	h.lead(0, true)
	var wrong error
	if before && !names("7004") {
		wrong = fmt.Errorf("group 1 lost the address %s when the lead of group 0 moved", otherOfA)
	}
	known.Issue(t, "restart-fails-node-redis-writes", wrong)
}

// It keeps a master when a MOVED names another, and asks both.
func TestAMapWithTwoNodesOfAGroupCountsItOnce(t *testing.T) {
	first, second := newRig(""), new(rig)
	c := first.router.cluster
	second.Gateway = must(NewRouter(second, c, hints.NewTable(c.Groups), storeCodec).Open(c.Nodes[1])).(*Gateway)
	second.handler = second.door.accept(second)
	for i, r := range []*rig{first, second} {
		r.after(0, port.Status{Role: port.Leader, Leader: int64(i + 1), Term: int64(i + 1), Serving: true})
		r.send("dbsize\n")
		r.answer(1, reply{kind: "int", n: 300})
	}
	var wrong error
	if got := string(first.out) + string(second.out); got == ":300\r\n:300\r\n" {
		wrong = fmt.Errorf("two leaders in a row answered %q", got)
	}
	known.Issue(t, "two-masters-count-a-group-twice", wrong)
}

// The node reads in order, so whatever is let through at once comes before the next small request.
func TestReadsOfALargeValueThatHasNotBeenSeenArePaced(t *testing.T) {
	r := newRig("")
	for range 3000 {
		r.door.accept(r).Received([]byte("get b\n"))
	}
	var wrong error
	if taken := len(r.take()); taken > window/MaxValue {
		wrong = fmt.Errorf("the node was given %d reads at once, each of which may be of %d bytes", taken, MaxValue)
	}
	known.Issue(t, "unseen-large-reads-stall-a-group", wrong)
}
