package proxy

import (
	"strings"
	"testing"

	"instep/gateway/respio"
)

// trickle sends a pipeline that takes longer than it may, and never ends a piece where a command ends.
func (w *world) trickle(library, command string) (c *wire, commands int) {
	c = w.connect("client setinfo lib-name " + library + "\n")
	w.expect(c, "+OK")
	c.send(command[:1])
	for end := w.now + 2*pipelineTime; w.now < end; commands++ {
		c.send(command[1:] + command[:1])
		w.pass(pipelineTime / 10)
	}
	c.send(command[1:])
	return c, commands + 1
}

func TestAPipelineThatGoRedisWouldResendEndsInTime(t *testing.T) {
	w := newWorld(t, "")
	c, commands := w.trickle("go-redis(,go1.26)", "add b 1\n")
	c.send("once b id add b 2\nping\n")
	w.pass(2 * stopQuiet)
	ran := len(w.stores[0].values["b"])
	if ran < commands/3 || ran > commands/2 {
		t.Errorf("%d of %d writes ran", ran, commands)
	}
	refusal := "-" + errOverrun + "\r\n"
	w.expect(c, strings.Repeat("+OK\r\n", ran)+strings.Repeat(refusal, commands-ran), "-"+respio.LeftOpen(errOverrun), refusal)
	c.send("add b 3\n")
	w.expect(c, "+OK")
}

func TestOtherPipelinesMayTakeAnyTime(t *testing.T) {
	for _, test := range [][2]string{{"ioredis", "add b 1\n"}, {"go-redis", "get b\n"}, {"go-redis", "once b id add b 1\n"}} {
		w := newWorld(t, "")
		c, _ := w.trickle(test[0], test[1])
		if w.pass(2 * stopQuiet); strings.Contains(string(c.out), "ERR") {
			t.Errorf("%q got %q", test, c.out)
		}
	}
}

// The library reads nothing before it has written all.
func TestAPipelineThatHasOverrunIsReadThoughItsRepliesAreNot(t *testing.T) {
	w := newWorld(t, "")
	c, _ := w.trickle("go-redis", "add b 1\n")
	c.isSlow = true
	const rest = 2 * maxUnread / len(errOverrun)
	c.send(strings.Repeat("add b 1\n", rest))
	if w.pass(2 * stopQuiet); len(c.in) > 0 || len(c.out) > maxUnread+largeSize {
		t.Fatalf("%d bytes were not read, and %d wait for the client", len(c.in), len(c.out))
	}
	c.isSlow = false
	if w.pass(tickEvery); strings.Count(string(c.out), errOverrun) < rest {
		t.Error("some commands got no reply")
	}
}

func TestAStreamOfCallsThatIsNeverAtRestIsNoPipeline(t *testing.T) {
	for calls, isPipeline := range map[int]bool{3: false, shortPiece / 4: true} {
		w := newWorld(t, "")
		c := w.warm()
		c.send("client setinfo lib-name go-redis\n")
		for end := w.now + 2*pipelineTime; w.now < end; {
			c.send(strings.Repeat("add b 1\n", calls))
			w.paused[0] = true
			w.pass(tickEvery)
			c.send(strings.Repeat("add a 1\n", calls))
			w.paused[0], w.paused[3] = false, true
			w.pass(tickEvery)
			c.send(strings.Repeat("add b 1\n", calls))
			w.paused[3] = false
		}
		if w.pass(2 * stopQuiet); strings.Contains(string(c.out), errOverrun) != isPipeline {
			t.Errorf("pieces of %d calls got %.100q", calls, c.out[len(c.out)-100:])
		}
	}
}
