package proxy

import (
	"strings"
	"testing"
	"time"
)

const pyName = "client setinfo lib-name redis-py\n"

// slowPipeline begins one that takes a second, and leaves it within a command.
func (w *world) slowPipeline() *wire {
	c := w.connect(pyName)
	c.send("add b 1,\nadd")
	for range time.Second / tickEvery {
		c.send(" b 2,\nadd")
		w.pass(tickEvery)
	}
	return c
}

func TestAPipelineThatRedisPyResendsAtItsOwnTimeoutDoesNotRunAgain(t *testing.T) {
	for _, hangsUp := range []bool{false, true} {
		w := newWorld(t, "")
		if first := w.slowPipeline(); hangsUp {
			first.sever()
		}
		w.pass(resendsWithin - time.Second)
		ran := strings.Count(w.stores[0].values["b"], ",")
		c := w.connect(pyName)
		for range 3 { // each piece ends with a command
			c.send("add b 1,\n" + strings.Repeat("add b 2,\n", shortPiece-1))
			w.pass(tickEvery)
		}
		w.pass(2 * stopQuiet)
		if w.expectOnce(ran); strings.Count(string(c.out), "-ERR outcome unknown") != 3*shortPiece {
			t.Errorf("the resend got %.200q", c.out)
		}
		c.out = nil
		c.send("add b 1,\n")
		w.expect(c, "+OK")
	}
}

func TestOtherWritesRunBesideALongPipelineOfRedisPy(t *testing.T) {
	w := newWorld(t, "")
	older := w.connect(pyName)
	long := w.slowPipeline()
	older.send("add b 1,\n")
	w.expect(older, "+OK", "+OK")
	w.expect(w.connect(pyName+"add b 2,\nadd b 1,\n"), "+OK", "+OK", "+OK")
	w.expect(w.connect("add b 1,\n"), "+OK")
	long.send(" b 2,\n")
	w.pass(tickEvery)
	long.sever()
	w.pass(tickEvery)
	w.expect(w.connect(pyName+"add b 1,\n"), "+OK", "+OK")

	w.slowPipeline().sever()
	w.pass(repacksWithin + tickEvery)
	w.expect(w.connect(pyName+"add b 1,\n"), "+OK", "+OK")
}

func TestALongPipelineOfRedisPyMayBeResentLateAfterAKillOfTheProxy(t *testing.T) {
	w := newWorld(t, "")
	w.slowPipeline()
	ran := strings.Count(w.stores[0].values["b"], ",")
	w = w.successor().successor()
	w.pass(repacksWithin - time.Second)
	c := w.connect(pyName + "add b 1,\nadd b 2,\n")
	w.pass(2 * stopQuiet)
	if w.expectOnce(ran); strings.Count(string(c.out), "-ERR outcome unknown") != 2 {
		t.Errorf("the resend got %q", c.out)
	}
}
