package redis

import (
	"strings"
	"testing"
	"time"
)

// another connects one more client to the rig's gateway.
func (r *rig) another() *rig {
	other := &rig{Gateway: r.Gateway}
	other.handler = r.door.accept(other)
	return other
}

func TestHeavyWritersTakeTurnsAndLightOnesGoBy(t *testing.T) {
	r := newRig("")
	set := resp("SET", "b", strings.Repeat("v", 1<<20))
	var heavy []*rig
	for range 40 {
		heavy = append(heavy, r.another())
		heavy[len(heavy)-1].send(set + set)
	}
	r.send(resp("INCR", "b"))
	requests, _ := r.Requests()
	if n := len(requests); n > 10 || requests[n-1].Conn != 1 {
		t.Fatalf("the node has %d requests, and the last is of connection %d", n, requests[n-1].Conn)
	}
	var order []int64
	for len(requests) > 0 {
		for _, q := range requests {
			order = append(order, q.Conn)
			r.Reply(q.Conn, q.Seq, reply{kind: "ok"}.body())
		}
		for _, c := range heavy {
			if !c.paused {
				c.send("")
			}
		}
		requests, _ = r.Requests()
	}
	// The first four wrote twice before the line formed. The others have their turns in order.
	for i, conn := range order[9:41] {
		if conn != int64(6+i) || len(order) != 81 {
			t.Fatalf("the connections were served in the order %v", order)
		}
	}
}

func TestASlowNodeThatAnswersIsWaitedFor(t *testing.T) {
	r := newRig("")
	r.send(strings.Repeat(resp("SET", "b", "v"), 6))
	r.take()
	for seq := range int64(5) {
		r.after(time.Second, leading)
		r.answer(seq+1, reply{kind: "ok"})
		r.after(0, leading)
		r.expect(t, "+OK\r\n")
	}
	r.after(answerTimeout, leading)
	r.expect(t, "-"+errOutcome+"\r\n")
}
