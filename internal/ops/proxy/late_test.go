package proxy

import (
	"strings"
	"testing"
	"time"
)

// wait sends commands that group 0 takes only after half the timeout. Its replies are not delivered.
func (w *world) wait(commands string) *wire {
	c := w.warm()
	w.paused[0] = true
	c.send(commands)
	w.pass(timeout / 2)
	w.paused[0] = false
	w.work()
	return c
}

// The library's timeout is a quarter above the proxy's. The write waits for some of that, and the proxy stands still for the rest.
func TestAShortStallOfTheProxyDoublesNoWrite(t *testing.T) {
	const rest = timeout * 3 / 4
	for name, stall := range map[string]func(*world){
		"the hang-up is read first": func(w *world) { w.now += rest },
		"the reply is read first":   func(w *world) { w.now += rest; w.pass(stopQuiet) },
		"the reply has not left":    func(w *world) { w.pass(tickEvery); w.now += rest },
		"twice":                     func(w *world) { w.now += rest / 2; w.tick(); w.now += rest / 2 },
	} {
		for _, commands := range []string{"add b x\n", "add a x\nget b\n"} {
			t.Run(name, func(t *testing.T) {
				w := newWorld(t, "")
				other := w.connect("add b y\n")
				w.expect(other, "+OK")
				c := w.wait(commands)
				stall(w)
				c.sever()
				w.pass(resendsWithin - time.Second)
				write := commands[:len("add b x\n")]
				other.send("add b y\n")
				w.expect(other, "+OK")
				w.expect(w.connect(write), "-"+errSuspect)
				w.pass(2 * time.Second)
				w.expect(w.connect(write), "+OK")
			})
		}
	}
}

func TestAShortStallDoublesNoWriteOfAClientThatHasTooManyToRemember(t *testing.T) {
	w := newWorld(t, "")
	c := w.connect("add a x\n")
	for range 2 * mostOwnWrites / maxOwed {
		c.send(strings.Repeat("take a\n", maxOwed/2))
		w.pass(2 * tickEvery)
	}
	w.paused[0] = true
	c.send("get b\n")
	w.pass(timeout / 2)
	w.now += timeout * 3 / 4
	c.sever()
	w.expect(w.connect("add a x\n"), "-"+errSuspect)
}

func TestNoWriteIsSuspectUnlessItsClientHangsUpAtALateReply(t *testing.T) {
	for name, play := range map[string]func(*world, *wire){
		"it stays":             func(w *world, _ *wire) { w.now += timeout * 3 / 4 },
		"it leaves later":      func(w *world, c *wire) { w.now += timeout * 3 / 4; w.pass(timeout + stopQuiet); c.sever() },
		"the reply is in time": func(w *world, c *wire) { w.now += timeout / 4; w.pass(0); c.sever() },
		"it gets an error in time": func(w *world, c *wire) {
			w.pass(tickEvery)
			w.paused[0] = true
			c.out = nil
			for c.send("get b\n"); len(c.out) == 0; {
				w.pass(tickEvery)
			}
			w.pass(2 * tickEvery)
			c.sever()
			w.paused[0] = false
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, "")
			play(w, w.wait("add b x\n"))
			w.pass(tickEvery)
			w.expect(w.connect("add b x\n"), "+OK")
		})
	}
}
