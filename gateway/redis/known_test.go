package redis

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"instep/internal/engine/clients/port"
	"instep/internal/engine/network/hints"
	"instep/internal/selftest/known"
)

// The clients of these tests do what their libraries do.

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

// The library's prefix is "app:".
func TestALibraryThatGivesNoNamePaysNoKeyWithoutItsPrefix(t *testing.T) {
	r := newRig("")
	r.router.cluster.StrictLibraries = true
	var wrong error
	if got := r.gives("fcall transfer 1 app:{b} id 60 shop 5"); strings.Contains(got, `"shop"`) {
		wrong = fmt.Errorf("the node got %s", got)
	}
	known.Issue(t, "a-key-prefix-sends-a-transfer-to-another-account", wrong)
}

// Its connection breaks before the reply, and it sends the write again.
func TestALibraryThatGivesNoNameAppliesNoWriteTwice(t *testing.T) {
	r := newRig("")
	r.router.cluster.StrictLibraries = true
	r.send("incr b\n")
	r.handler.Closed(nil)
	r.another().send("incr b\n")
	var wrong error
	if taken := r.take(); len(taken) > 1 {
		wrong = fmt.Errorf("the node got %q", taken)
	}
	known.Issue(t, "failover-doubles-increments", wrong)
}

// After a MOVED it has both nodes as masters, and asks each in turn.
func TestAMapWithTwoNodesOfAGroupDoesNotCountItTwice(t *testing.T) {
	first, second := newRig(""), new(rig)
	c := first.router.cluster
	second.Gateway = must(NewRouter(second, c, hints.NewTable(2), storeCodec).Open(c.Nodes[1])).(*Gateway)
	second.Tick(0, port.Status{Role: port.Leader, Leader: 2, Term: 2, Serving: true})
	second.handler = second.door.accept(second)
	wrong := errors.New("each answered while it led")
	for _, r := range []*rig{first, second} {
		r.send("dbsize\n")
		if r.answer(1, reply{kind: "int", n: 300}); string(r.out) != ":300\r\n" {
			wrong = nil
		}
	}
	known.Issue(t, "two-masters-count-a-group-twice", wrong)
}

// If it cannot reach the node that is named, it sends each to a master of its own choice.
func TestIORedisKeepsAPipelinesOrderWithoutStrictWrites(t *testing.T) {
	r := newRig("")
	r.send("client setinfo lib-name ioredis\nclient setinfo lib-ver 6.2.0\nfcall once 1 a one 60 incr a\nfcall once 1 a two 60 incr a\n")
	var wrong error
	if strings.Count(string(r.out), "-MOVED") > 1 {
		wrong = fmt.Errorf("it got %q", r.out)
	}
	known.Issue(t, "ioredis-reorders-a-redirected-pipeline", wrong)
}

// If the connection breaks before any reply, it sends both again, and the read then sees the write.
func TestIORedisResendsNoReadBehindALaterWrite(t *testing.T) {
	r := newRig("")
	r.router.cluster.StrictLibraries = true
	r.send("client setinfo lib-name ioredis\nget b\nfcall once 1 b id 60 incr b\n")
	var wrong error
	if taken := r.take(); len(taken) > 1 {
		wrong = fmt.Errorf("the node got %q", taken)
	}
	known.Issue(t, "a-resent-pipeline-with-ids-reads-its-later-writes", wrong)
}

// One caller reads, and another writes. AutoPipeline sends them with the bytes of one caller's pipeline, which must be refused.
func TestGoRedisMayWriteBehindAnotherCallersRead(t *testing.T) {
	r := newRig("")
	r.router.cluster.StrictLibraries = true
	r.send("client setinfo lib-name go-redis(,go1.26.8)\nclient setinfo lib-ver 9.24.0\nget b\nfcall once 1 b id 60 incr b\n")
	var wrong error
	if taken := r.take(); len(taken) < 2 {
		wrong = fmt.Errorf("the node got only %q", taken)
	}
	known.Issue(t, "autopipeline-gets-writes-refused", wrong)
}

// The node answers another client twice a second.
func TestARequestToASlowNodeIsAnsweredWithinTwoSeconds(t *testing.T) {
	r := newRig("")
	r.send("incr b\n")
	r.take()
	other := r.another()
	for len(r.out) == 0 && r.now < time.Minute {
		other.send("get b\n")
		requests, _ := r.Requests()
		for _, request := range requests {
			r.Reply(request.Conn, request.Seq, reply{kind: "int", n: 1}.body())
		}
		r.after(500*time.Millisecond, leading)
	}
	if len(r.out) == 0 || r.now > patience+time.Second {
		t.Fatalf("after %v the client has %q", r.now, r.out)
	}
	var wrong error
	if r.now > 2*time.Second {
		wrong = fmt.Errorf("it got %q after %v", r.out, r.now)
	}
	known.Issue(t, "a-request-to-a-slow-node-waits-30-seconds", wrong)
}
