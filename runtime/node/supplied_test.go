package node_test

import (
	"slices"
	"testing"

	"instep/runtime/node"
)

// noting is a queue that lists what it is told of writes.
type noting struct {
	queue
	laterReads []int
	waits      bool
}

func (n *noting) Wrote(laterReads int) bool {
	n.laterReads = append(n.laterReads, laterReads)
	return n.waits
}

func writeReadWrite(tx *node.Tx) bool {
	tx.Compose(append(tx.Body(), 1))
	tx.Write(supplied)
	if tx.Read(supplied) == nil {
		return false
	}
	tx.Write(supplied)
	return true
}

func TestASuppliedResourceLearnsTheOrderOfCommittedReadsAndWrites(t *testing.T) {
	r, _ := scripted(1, writeReadWrite)
	q := &noting{queue: queue{"a", "b"}}
	r.Supply(supplied, q)
	if r.turn(t, 0); !slices.Equal(q.laterReads, []int{1, 0, 1, 0}) {
		t.Fatalf("the writes had %v reads after them", q.laterReads)
	}
}

func TestNoStepRunsAheadOfAWriteThatMayFail(t *testing.T) {
	r, _ := scripted(1, writeReadWrite)
	q := &noting{queue: queue{"a", "b", "c"}, waits: true}
	r.Supply(supplied, q)
	for left := 2; left >= 0; left-- {
		if r.turn(t, 0); len(q.queue) != left || !r.Runnable() {
			t.Fatalf("%d values are left, not %d; runnable: %v", len(q.queue), left, r.Runnable())
		}
	}
}
