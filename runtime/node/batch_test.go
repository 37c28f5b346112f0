package node_test

import (
	"slices"
	"strings"
	"testing"

	"instep/internal/engine/clients/port"
	"instep/runtime/node"
	"instep/runtime/node/nodetest"
)

// batches is a step that takes batches, and notes the size of each.
func batches(t *testing.T, sizes *[]int) func(*node.Tx) bool {
	next := int64(1)
	return func(tx *node.Tx) bool {
		count := tx.Batch(nodetest.Port)
		for range count {
			if _, seq, _ := tx.Next(); seq != next {
				t.Fatalf("request %d came in the place of %d", seq, next)
			}
			next++
		}
		if count > 0 {
			*sizes = append(*sizes, count)
		}
		return count > 0
	}
}

func pipeline(count, bytes int) (requests []port.Request) {
	for i := range count {
		requests = append(requests, port.Request{Conn: 1, Seq: int64(i + 1), Body: strings.Repeat("x", bytes)})
	}
	return requests
}

func TestABatchEndsAtItsLimits(t *testing.T) {
	for _, c := range []struct {
		requests []port.Request
		want     []int
	}{
		{pipeline(1, 1), []int{1}},
		{pipeline(5000, 1), []int{2048, 2048, 904}},
		{pipeline(7, 100<<10), []int{3, 3, 1}},
		{pipeline(2, 1<<20), []int{1, 1}},
	} {
		var sizes []int
		r, _ := scripted(1, batches(t, &sizes))
		r.Submit(nodetest.Port, c.requests, nil)
		r.turn(t, 0)
		if !slices.Equal(sizes, c.want) || r.Inputs() != 0 {
			t.Errorf("batches of %v with %d inputs left, want %v", sizes, r.Inputs(), c.want)
		}
	}
}

func TestABatchTakesRequestsThatWereRefusedBefore(t *testing.T) {
	var p picky
	r, s := scripted(1, p.requests("yes"))
	r.Submit(nodetest.Port, pipeline(3, 1), nil)
	r.turn(t, 0)

	var sizes []int
	s.steps[0] = batches(t, &sizes)
	r.Notify(nodetest.Port)
	r.turn(t, 0)
	if !slices.Equal(sizes, []int{3}) || r.Inputs() != 0 {
		t.Errorf("batches of %v with %d inputs left", sizes, r.Inputs())
	}
}
