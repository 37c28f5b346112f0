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
