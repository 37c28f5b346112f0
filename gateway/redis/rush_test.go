package redis

import (
	"fmt"
	"strings"
	"testing"
)

// newRush has 3,000 clients that have each sent one read of a key, after some calm reads of its slot.
func newRush(read string) *crowd {
	c := &crowd{rig: newRig("")}
	for range 100 {
		c.send("get {b}small\n")
		c.answerAll()
	}
	for range 3000 {
		c.clients = append(c.clients, c.another())
		c.clients[len(c.clients)-1].send(read)
	}
	c.poll()
	return c
}

// answerFirst answers the oldest request, and lets the clients go on.
func (c *crowd) answerFirst(value string) {
	c.Reply(c.owed[0].Conn, c.owed[0].Seq, reply{kind: "bulk", text: value}.body())
	c.owed = c.owed[1:]
	c.poll()
	c.poll()
}

// The node reads in order, so whatever is let through at once comes before the next small request.
func TestReadsOfALargeValueThatHasNotBeenSeenArePaced(t *testing.T) {
	for _, read := range []string{"get b\n", resp("get", "{b}with a long name")} {
		c := newRush(read)
		if len(c.owed) > window/MaxValue {
			t.Fatalf("the node was given %d reads at once, each of which may be of %d bytes", len(c.owed), MaxValue)
		}
		if c.answerFirst(strings.Repeat("v", MaxValue)); len(c.owed) >= rushSize+window/MaxValue {
			t.Fatalf("after the first reply, the node has %d reads", len(c.owed))
		}
		if c.send("get f\n"); len(c.take()) != 1 {
			t.Error("a read of another slot waits")
		}
	}
}

func TestARushForASmallValueWaitsForOneReply(t *testing.T) {
	c := newRush("get b\n")
	if c.answerFirst("v"); len(c.owed) != len(c.clients)-1 {
		t.Errorf("the node has %d reads", len(c.owed))
	}
}

func TestARushDoesNotWaitLongForAStalledNode(t *testing.T) {
	c := newRush("get b\n")
	c.after(rushHold, leading)
	c.poll()
	if c.poll(); len(c.owed) != len(c.clients) {
		t.Errorf("the node has %d reads", len(c.owed))
	}
}

func TestNewConnectionsTakeTurnsOnceAReadHasProvedLarge(t *testing.T) {
	c := &crowd{rig: newRig("")}
	c.send("get b\n")
	c.poll()
	c.answerFirst(strings.Repeat("v", MaxValue))
	for i := range 3000 {
		c.another().send(fmt.Sprintln("get", i))
	}
	if taken := len(c.take()); taken > window/firstReplySize {
		t.Errorf("the node was given %d reads at once", taken)
	}
	if c.another().send("incr f\n"); len(c.take()) != 1 {
		t.Error("a write waits")
	}
}
