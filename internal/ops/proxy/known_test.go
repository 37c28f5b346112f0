package proxy

import (
	"fmt"
	"testing"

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
