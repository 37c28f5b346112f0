package redis

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"instep/internal/engine/clients/port"
	"instep/internal/engine/network/hints"
	"instep/internal/selftest/known"
)

// The clients of these tests do what their libraries do.

// At its fifth MOVED it closes all its connections, and resends what has no reply.
func TestAnOldAsyncioClientRepeatsNoWriteWhenALeadMoves(t *testing.T) {
	const greeting = pyName + oldPyVersion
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

// A current one also resends what has no reply at its fifth MOVED.
func TestAnAsyncioClientWithAnUnusualGreetingGetsNoMoved(t *testing.T) {
	for how, greeting := range map[string]struct {
		name  string
		stall time.Duration
	}{
		"another name": {name: "client setinfo LIB-NAME billing\n"},
		"no name":      {},
		"a stall":      {name: pyName, stall: 2 * greetingHold},
	} {
		t.Run(how, func(t *testing.T) {
			h := newHostRig()
			h.lead(0, false)
			client := h.another()
			client.send(greeting.name)
			h.pass(greeting.stall)
			client.send(pyVersion + "incrby b 1\n")
			h.pass(0, 0)
			var wrong error
			if strings.Contains(string(client.out), movedFromB) {
				wrong = fmt.Errorf("it got %q", client.out)
			}
			known.Issue(t, "an-unrecognised-asyncio-client-doubles-writes", wrong)
		})
	}
}

// go-redis sorts a pipeline's commands by their redirects, and sends those parts side by side.
func TestAPipelineThatPausesIsRedirectedOneWay(t *testing.T) {
	half := strings.Repeat("incrby b 1\n", longStretch)
	h := newHostRig()
	h.send("client setinfo lib-name go-redis\n")
	h.out = nil
	h.lead(0, false)
	h.send(half)
	h.work(2 * pinLife)
	h.follow(0)
	h.send(half)
	h.work(2 * pinLife)
	var wrong error
	if ways, _ := h.ways(); len(ways) > 1 {
		wrong = fmt.Errorf("its redirects are %q", ways)
	}
	known.Issue(t, "a-pause-splits-a-pipeline", wrong)
}

// It drops the calls at an address that leaves its map, and sends new ones there until the map arrives.
func TestNodeRedisKeepsTheAddressOfACallThatHasNoReply(t *testing.T) {
	h := newHostRig()
	calls, maps := h.another(), h.another()
	for _, client := range []*rig{calls, maps} {
		client.send("client setinfo LIB-NAME node-redis\n")
		client.out = nil
	}
	h.lead(0, false)
	maps.send("cluster slots\n")
	h.pass(mapHold, 0)
	calls.send("incrby b 1\n")
	var wrong error
	if len(calls.out) == 0 && len(maps.out) > 0 && !namesMaster(maps.out, "7000") {
		wrong = fmt.Errorf("the map drops %s, where a call has no reply", nodeOfB)
	}
	known.Issue(t, "restart-fails-node-redis-writes", wrong)
}

// It looks up each command's node by itself, in a map that another thread may change meanwhile, and resends what is redirected.
func TestAPipelineThatIsSplitBetweenTwoLeadersKeepsItsOrder(t *testing.T) {
	former, leader := newRig(""), new(rig)
	c := former.router.cluster
	leader.Gateway = must(NewRouter(leader, c, hints.NewTable(c.Groups), storeCodec).Open(c.Nodes[1])).(*Gateway)
	leader.handler = leader.door.accept(leader)
	former.after(0, port.Status{Leader: 2, Term: 2})
	leader.after(0, port.Status{Role: port.Leader, Leader: 2, Term: 2, Serving: true})
	former.send("set k first\n")
	leader.send("set k second\n")
	if len(former.take()) > 0 {
		former.answer(1, reply{kind: "moved", n: 2})
	}
	if strings.HasPrefix(string(former.out), "-MOVED") {
		leader.send("set k first\n")
	}
	var wrong error
	if taken := fmt.Sprint(leader.take()); strings.Index(taken, "first") > strings.Index(taken, "second") {
		wrong = fmt.Errorf("the leader was given %q", taken)
	}
	known.Issue(t, "threads-reorder-a-redis-py-pipeline", wrong)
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
func TestReadsOfManyLargeValuesThatHaveNotBeenSeenArePaced(t *testing.T) {
	r := newRig("")
	for i := range 6000 {
		r.another().send(fmt.Sprintln("get", i))
	}
	var wrong error
	if taken := len(r.take()); taken > window/MaxValue {
		wrong = fmt.Errorf("the node was given %d reads at once, each of which may be of %d bytes", taken, MaxValue)
	}
	known.Issue(t, "unseen-large-reads-stall-a-group", wrong)
}
