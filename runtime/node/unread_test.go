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
