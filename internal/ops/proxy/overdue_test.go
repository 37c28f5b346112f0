package proxy

import (
	"strings"
	"testing"
	"time"

	"instep/gateway/respio"
)

const pyName = "client setinfo lib-name redis-py\n"

var longRest = strings.Repeat("add b 2,\n", shortPiece)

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
	c := w.connect(pyName + "add b 1,\n" + longRest)
	w.pass(2 * stopQuiet)
	if w.expectOnce(ran); strings.Count(string(c.out), "-ERR outcome unknown") != 1+shortPiece {
		t.Errorf("the resend got %.200q", c.out)
	}
}

func TestAShortPipelineThatBeginsAsALongOneDidIsNoResend(t *testing.T) {
	for _, isCut := range []bool{false, true} {
		w := newWorld(t, "")
		if long := w.slowPipeline(); isCut {
			long.sever()
		}
		lone, short := w.connect(pyName+"add b 1,\n"), w.connect(pyName+"add b 1,\nadd b 3,\n")
		w.pass(2 * stopQuiet)
		w.expect(lone, "+OK", "+OK")
		w.expect(short, "+OK", "+OK", "+OK")
	}
}

func TestAResendIsRefusedThoughItsFirstWriteComesByItself(t *testing.T) {
	for _, pieces := range [][]string{{"add b 1,\n", longRest}, {strings.Repeat("get a\n", shortPiece), "add b 1,\n"}} {
		w := newWorld(t, "")
		w.slowPipeline().sever()
		ran := strings.Count(w.stores[0].values["b"], ",")
		c := w.connect(pyName)
		for _, piece := range pieces {
			c.send(piece)
			w.pass(stopQuiet / 2)
		}
		w.pass(3 * stopQuiet)
		if w.expectOnce(ran); !strings.HasSuffix(string(c.out), "-"+respio.LeftOpen(errResent)+"\r\n") {
			t.Errorf("the resend got %.200q", c.out)
		}
	}
}

// longReads end within a command, so that their client is held up.
var longReads = strings.Repeat("get a\n", shortPiece) + "get"

func TestAPipelineOfRedisPyWhoseFirstWriteCameByItselfDoesNotRunAgain(t *testing.T) {
	const first, answer = "add b x\n", "" // for which the proxy is given the time
	reads := strings.Repeat("get a\n", shortPiece)
	for name, pieces := range map[string][]string{
		"owed":                {first, longReads},
		"answered":            {first, answer, longReads},
		"answered with reads": {first, answer, reads, answer, longReads},
		"before a write":      {first, answer, "add b y\n" + longReads},
		"before a short read": {first, reads, "get a\n", longReads},
	} {
		for _, end := range []string{"open", "cut", "killed"} {
			t.Run(name+", "+end, func(t *testing.T) {
				w := newWorld(t, "")
				c := w.connect(pyName)
				for _, piece := range pieces {
					if c.send(piece); piece == answer {
						w.pass(tickEvery)
					}
				}
				if w.pass(2 * timeout); end == "cut" {
					c.sever()
				} else if end == "killed" {
					w = w.successor()
					w.pass(resendsWithin)
				}
				w.connect(pyName + strings.Join(pieces, ""))
				if err := w.doubled(); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

func TestAWriteThatWasDoneBeforeALongPipelineIsNotItsFirst(t *testing.T) {
	for name, between := range map[string]func(*world, *wire){
		"a pause":      func(w *world, _ *wire) { w.pass(2 * stopQuiet) },
		"another call": func(w *world, c *wire) { c.send("get a\n"); w.pass(tickEvery) },
	} {
		w := newWorld(t, "")
		c := w.connect(pyName + "add b x\n")
		w.pass(tickEvery)
		between(w, c)
		c.send(longReads)
		w.pass(2 * timeout)
		c.sever()
		other := w.connect(pyName + "add b x\n" + longRest)
		if w.pass(timeout); strings.Contains(string(other.out), "ERR") {
			t.Errorf("after %s, another client got %.200q", name, other.out)
		}
	}
}

func TestAShortCallMayRepeatTheWriteJustBeforeALongPipeline(t *testing.T) {
	w := newWorld(t, "")
	c := w.connect(pyName + "add b x\n")
	w.pass(tickEvery)
	c.send(longReads)
	w.pass(2 * timeout)
	other := w.connect(pyName + "add b x\n")
	w.pass(2 * stopQuiet)
	w.expect(other, "+OK", "+OK")
}
