package node_test

import (
	"testing"

	"instep/runtime/node"
	"instep/runtime/node/nodetest"
)

func TestClosingsThatNoStepTakesDoNotCrowdOutALaterOne(t *testing.T) {
	closed := make([]int64, 1<<16+1)
	for i := range closed {
		closed[i] = int64(i + 1)
	}
	var first, last int64
	r, _ := scriptedWith(func(*node.Design) {}, 1, func(tx *node.Tx) bool {
		if conn, ok := tx.Closed(nodetest.Port); ok {
			if first == 0 {
				first = conn
			}
			last = conn
		}
		return false
	})
	r.Submit(nodetest.Port, nil, closed[:1])
	r.turn(t, 0)
	r.Submit(nodetest.Port, nil, closed[1:])
	r.turn(t, 0)
	if want := int64(len(closed) - 1); last-first != want {
		t.Errorf("the last closing that was offered came %d after the first, not %d", last-first, want)
	}
}
