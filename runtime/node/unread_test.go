package node_test

import (
	"testing"

	"instep/internal/engine/clients/port"
	"instep/runtime/node"
	"instep/runtime/node/nodetest"
)

func TestRefusedRequestsOfClosedConnectionsAreStillUnread(t *testing.T) {
	r, _ := scripted(1, func(tx *node.Tx) bool {
		tx.Request(nodetest.Port)
		return false
	})
	r.Submit(nodetest.Port, []port.Request{{Conn: 1, Seq: 1, Body: "ab"}, {Conn: 2, Seq: 1, Body: "c"}}, []int64{1, 2})
	for range 2 { // before and after a step has tried them
		if got := r.UnreadBytes(nodetest.Port); got != 3+2*port.Overhead {
			t.Errorf("%d bytes are unread", got)
		}
		r.turn(t, 0)
	}
}

func TestAFullPortDropsOnlyWhatIsRefusedAndHasNoClient(t *testing.T) {
	r, _ := scripted(1, func(tx *node.Tx) bool {
		tx.Request(nodetest.Port)
		return false
	})
	const each = 1 + port.Overhead
	expect := func(when string, limit, wantDropped, left int) {
		t.Helper()
		if dropped, unread := r.MakeRoom(nodetest.Port, limit); dropped != wantDropped || unread != left*each || unread != r.UnreadBytes(nodetest.Port) {
			t.Fatalf("%s, %d are dropped and %d bytes are left", when, dropped, unread)
		}
	}
	for conn := range int64(4) {
		r.Submit(nodetest.Port, []port.Request{{Conn: conn, Seq: 1, Body: "a"}}, nil)
	}
	r.Submit(nodetest.Port, nil, []int64{1, 2})
	expect("before any step has refused them", 1, 0, 4)
	r.turn(t, 0)
	expect("with room", 5*each, 0, 4)
	expect("at the limit", 4*each, 1, 3)
	expect("far over it", 1, 1, 2)
	r.Submit(nodetest.Port, nil, []int64{3})
	expect("after another has closed", 1, 1, 1)
}
