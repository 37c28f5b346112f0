package proxy

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"instep/internal/selftest/known"
)

// It has not said its name, and returns false for the code ERR, as for a SET with NX that has lost.
func TestPHPRedisThrowsAtAWriteOfUnknownOutcome(t *testing.T) {
	w := newWorld(t, "")
	c := w.warm()
	w.paused[0] = true
	c.send("add b 1\n")
	var wrong error
	if w.pass(2 * timeout); isError(c.out, "ERR") {
		wrong = fmt.Errorf("it got %q", c.out)
	}
	known.Issue(t, "phpredis-reads-a-timeout-as-a-missing-key", wrong)
}

// The library's connection breaks before the reply, and it sends the write to a proxy on another machine.
func TestAProxyOnAnotherMachineDoublesNoWrite(t *testing.T) {
	killed := newWorld(t, "")
	killed.warm().send("add b 1\n")
	killed.work()
	next := newWorld(t, "", func(w *world) { w.stores = killed.stores })
	next.expect(next.connect("add b 1\n"), "+OK")
	var wrong error
	if value := next.stores[0].values["b"]; value != "01" {
		wrong = fmt.Errorf("the key has %s", value)
	}
	known.Issue(t, "a-killed-proxy-doubles-a-write", wrong)
}

// The library is set to wait long before it resends.
func TestALateResendAfterAKillOfTheProxyDoublesNoWrite(t *testing.T) {
	w := newWorld(t, "")
	w.warm().send("add b 1\n")
	w.work()
	w = w.successor()
	w.pass(resendsWithin + time.Second)
	c := w.connect("add b 1\n")
	w.pass(timeout)
	var wrong error
	if value := w.stores[0].values["b"]; value == "011" {
		wrong = fmt.Errorf("the resend got %q, and the key has %s", c.out, value)
	} else if value != "01" {
		t.Fatalf("the key has %s", value)
	}
	known.Issue(t, "a-killed-proxy-doubles-a-write", wrong)
}

// The pipeline takes 15 s, and each of its pauses falls between two commands. Its resend comes at once, and whole.
func TestAPipelineWithPausesDoesNotRunAgainAfterAKillOfTheProxy(t *testing.T) {
	const writes = 60
	w := newWorld(t, "")
	c, pipeline := w.connect(""), ""
	for i := range writes {
		command := fmt.Sprintf("add b %d,\n", i)
		pipeline += command
		c.send(command)
		w.pass(time.Second / 4)
	}
	w.expectOnce(writes)
	w = w.successor()
	w.connect(pipeline)
	w.pass(timeout)
	var wrong error
	if doubled := strings.Count(w.stores[0].values["b"], ",") - writes; doubled >= writes {
		t.Fatal("even its last writes ran twice")
	} else if doubled > 0 {
		wrong = fmt.Errorf("%d of its %d writes ran twice", doubled, writes)
	}
	known.Issue(t, "a-killed-proxy-forgets-a-long-pipeline", wrong)
}

func TestAWriteToASilentGroupDoesNotLandBehindItsClientsCommandForAnother(t *testing.T) {
	w := newWorld(t, "")
	c := w.warm()
	w.paused[0] = true
	for _, command := range []string{"add b 1\n", "add a 1\n"} {
		c.send(command)
		w.pass(timeout)
	}
	hasPassed := w.stores[1].values["a"] != ""
	w.paused[0] = false
	var wrong error
	if w.pass(timeout); hasPassed && w.stores[0].values["b"] != "0" {
		wrong = fmt.Errorf("it got %q, and the first write then ran", c.out)
	}
	known.Issue(t, "a-write-of-unknown-outcome-lands-behind-one-for-another-group", wrong)
}
