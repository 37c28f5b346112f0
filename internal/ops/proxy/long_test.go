package proxy

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// longPipeline sends a new write at every step. Every seventh piece ends where a command does, and the others within one.
func (w *world) longPipeline(c *wire, writes int) {
	rest := ""
	for i := range writes {
		command := fmt.Sprintf("add b %d,\n", i)
		cut := len(command)
		if i%7 != 6 && i < writes-1 {
			cut = 2
		}
		c.send(rest + command[:cut])
		rest = command[cut:]
		w.pass(3 * tickEvery)
	}
}

func (w *world) expectOnce(writes int) {
	w.t.Helper()
	if ran := strings.Count(w.stores[0].values["b"], ","); ran != writes {
		w.t.Fatalf("%d writes ran, not %d", ran, writes)
	}
}

// The pipeline, and each resend, outlasts both the reach and the time for which writes are suspect.
func TestALongPipelineThatIsResentAfterAKillOfTheProxyDoesNotRunAgain(t *testing.T) {
	const writes = 400
	w := newWorld(t, "")
	w.longPipeline(w.connect(""), writes)
	w.expectOnce(writes)
	var c *wire
	for range 2 { // the second is killed too
		w = w.successor()
		c = w.connect("")
		w.longPipeline(c, writes)
		w.pass(2 * stopQuiet)
		w.expectOnce(writes)
		if unknown := strings.Count(string(c.out), "-ERR outcome unknown"); unknown != writes {
			t.Fatalf("%d of %d writes got an unknown outcome", unknown, writes)
		}
	}
	c.out = nil
	c.send("add b 1,\n")
	w.expect(c, "+OK")
}

func TestALongPipelineIsRememberedWhileItsRepliesAreUnread(t *testing.T) {
	for _, isKilled := range []bool{true, false} {
		w := newWorld(t, "")
		c := w.connect("add b 1,\n")
		c.isSlow = true
		for range 60 {
			c.send("get b\n")
			w.pass(time.Second / 4)
		}
		if isKilled {
			w = w.successor()
		} else {
			w.now += time.Minute
			c.sever()
			w.pass(2 * timeout)
		}
		w.expect(w.connect("add b 1,\n"), "-"+errSuspect)
	}
}

func TestALongPipelineThatHasEndedIsForgotten(t *testing.T) {
	for _, next := range []string{"", "add a 1\n"} {
		w := newWorld(t, "")
		c := w.connect("")
		w.longPipeline(c, 200)
		for range 10 {
			c.send(next)
			w.pass(time.Second)
		}
		w = w.successor()
		w.expect(w.connect("add b 0,\n"), "+OK")
	}
}

// The library reads nothing before it has written all.
func TestALongResendIsReadThoughItsRepliesAreNot(t *testing.T) {
	w := newWorld(t, "")
	w.warm()
	w = w.successor()
	c := w.connect("")
	c.isSlow = true
	const writes = 2 * maxUnread / len(errSuspect)
	c.send(strings.Repeat("add b 0\n", writes))
	if w.pass(pipelineTime + 2*stopQuiet); len(c.in) > 0 {
		t.Fatalf("%d bytes were not read", len(c.in))
	}
	c.isSlow = false
	if w.pass(tickEvery); strings.Count(string(c.out), "-ERR outcome unknown") != writes {
		t.Error("some writes got no reply, or another")
	}
}

// Its callers share the connection, which never falls silent.
func TestAStreamOfCallsThatWasTakenForALongResendIsServedAgain(t *testing.T) {
	w := newWorld(t, "")
	w.warm()
	w = w.successor()
	c := w.connect("add b 0\n" + "ge")
	calls := 1
	for end := w.now + 2*pipelineTime; w.now < end; calls++ {
		c.send("t b\nge")
		w.pass(tickEvery)
	}
	c.send("t b\n")
	for end := w.now + 2*stopQuiet; w.now < end; calls++ {
		c.send("get b\n")
		w.pass(tickEvery)
	}
	if got := string(c.out); !strings.HasSuffix(got, bulk("0")) || strings.Count(got, "-")+strings.Count(got, "$") != calls+1 {
		t.Errorf("%d calls got %q", calls+1, got)
	}
}

func TestAClientThatDoesNotReadKeepsOnlyItsOwnWritesOnRecord(t *testing.T) {
	for _, writes := range []int{1, mostOwnWrites + 1} {
		w := newWorld(t, "")
		stuck := w.connect("add b 1,\n" + strings.Repeat("raise b ERR\n", writes-1))
		stuck.isSlow = true
		w.pass(time.Second)
		w.expect(w.connect("add a 1\n"), "+OK")
		w.pass(time.Minute)
		w = w.successor()
		w.expect(w.connect("add b 1,\n"), "-"+errSuspect)
		if writes == 1 {
			w.expect(w.connect("add a 1\n"), "+OK")
		}
	}
}
