package redis

import (
	"slices"
	"testing"
	"time"
)

// oldAsyncio connects redis-py's asyncio client of version 6.4 to the host's node of a group.
func (h *hostRig) oldAsyncio(group int) *rig {
	client := (&rig{Gateway: h.nodes[group].Gateway}).another()
	client.send(pyName + oldPyVersion)
	client.out = nil
	return client
}

// moveLead gives a group's lead to another host's node, and tells this host.
func (h *hostRig) moveLead(group, index int) {
	h.lead(group, false)
	h.router.hints.Announce(group, index, h.nodes[group].status.Term)
	h.pass(0)
}

// At its fifth MOVED, or when any connection breaks, it closes all the others, and resends what has no reply.
func TestAnOldAsyncioClientRepeatsNoWriteWhenALeadMoves(t *testing.T) {
	h := newHostRig()
	busy, moved, idle := h.oldAsyncio(1), h.oldAsyncio(0), h.oldAsyncio(1)
	busy.send("incrby a 1\n")
	h.lead(0, false)
	moved.send("incrby b 2\n")
	h.pass(hintLag/2, 0)
	h.moveLead(0, 1)
	h.pass(lullCloseFrom-time.Millisecond, 0, 1)
	busy.send(resp("incrby", "a", "3") + resp("incrby", "a", "4"))
	h.pass(0, 0, 1)
	if busy.closed || moved.closed || idle.closed {
		t.Fatal("a connection was closed before other hosts' writes could end")
	}
	h.pass(20*time.Millisecond, 0, 1)
	busy.expect(t, ":1\r\n")
	moved.expect(t, "")
	if ran := h.nodes[1].ran; !slices.Equal(ran, []string{"1"}) || !busy.closed || !moved.closed || !idle.closed {
		t.Fatalf("the group ran %v, and the connections' closing is %v", ran, []bool{busy.closed, moved.closed, idle.closed})
	}

	h.now += time.Millisecond
	back := h.oldAsyncio(1)
	back.send("ping\nincrby a 3\n")
	h.pass(lullCloseUntil-lullCloseFrom, 1)
	back.expect(t, "+PONG\r\n")
	h.pass(lullEnd, 1)
	back.send("")
	h.pass(0, 1)
	if back.expect(t, ":3\r\n"); back.closed || back.paused {
		t.Error("a connection that is newer than the move does not go on")
	}
}

func TestALullClosesNoConnectionThatIsOwedAnAnswer(t *testing.T) {
	h := newHostRig()
	client := h.oldAsyncio(1)
	client.send("incrby a 1\n")
	h.moveLead(0, 1)
	h.pass(lullEnd)
	h.pass(0, 1)
	if client.expect(t, ":1\r\n"); client.closed {
		t.Error("its connection was closed")
	}
}

func TestALullEndsThoughLeadsKeepMoving(t *testing.T) {
	h := newHostRig()
	client := h.oldAsyncio(1)
	for i := 0; h.now <= maxLull; i++ {
		h.moveLead(0, 1+i%2)
		h.pass(lullCloseFrom / 2)
	}
	client.send("incrby a 1\n")
	h.send("incrby a 2\n")
	h.pass(0, 1)
	client.expect(t, ":1\r\n")
}
