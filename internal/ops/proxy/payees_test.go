package proxy

import (
	"strings"
	"testing"
	"time"

	"instep/gateway/respio"
)

// The keys b and f are in group 0, and a and d in group 1. One group is slow to take the first command.
func TestAPipelineKeepsItsOrderForAPayeeInAnotherGroup(t *testing.T) {
	const credit = "fcall give 1 b id 60 a 1\n"
	for _, test := range []struct {
		pipeline string
		slow     int
		replies  []string
		value    string
	}{
		{credit + "get a\n", 0, []string{"+OK", bulk("1")}, "1"},
		{credit + "add a 2\n", 0, []string{"+OK", "+OK"}, "12"},
		{credit + credit + "take a\n", 0, []string{"+OK", "+OK", bulk("11")}, ""},
		{"add a 2\n" + credit, 3, []string{"+OK", "+OK"}, "21"},
		{"fcall give 1 f id 60 d 1\nget a\n" + credit, 3, []string{"+OK", bulk(""), "+OK"}, "1"},
	} {
		w := newWorld(t, "")
		w.paused[test.slow] = true
		c := w.connect(test.pipeline)
		w.pass(suspectAfter / 2)
		w.paused[test.slow] = false
		w.expect(c, test.replies...)
		if value, open := w.stores[1].values["a"], c.handler.(*client).slotsInUse; value != test.value || len(open.byOwnSlot)+len(open.byFarSlot) > 0 {
			t.Errorf("after %q the payee has %q, and %v are in use", test.pipeline, value, open)
		}
	}
}

func TestATransferOfAStalledGroupFailsOnlyTheCommandsForItsPayee(t *testing.T) {
	w := newWorld(t, "")
	w.paused[0] = true
	c := w.connect("client setinfo lib-name ioredis\nfcall give 1 b id 60 a 1\nadd d 1\nadd a 2\nget a\nadd d 2\n")
	if w.pass(timeout / 4); w.stores[1].values["d"] != "1" {
		t.Error("a command for another key has waited")
	}
	w.pass(timeout)
	w.expect(c, "+OK", "-"+respio.LeftOpen(errLate), "+OK", "-"+errLate, "-"+respio.ErrTimeout, "+OK")
}

// chainLink is a transfer and a read of its payee.
const chainLink = "fcall give 1 b id 60 a 1\nget a\n"

// chain sends a write, and then such pairs, for a library or for none. It lets some time pass.
func (w *world) chain(library string, lasts time.Duration) (c *wire, pairs int) {
	pairs = int(lasts / tickEvery)
	greeting := "client setinfo lib-name " + library
	if library == "" {
		greeting = "ping"
	}
	c = w.connect(greeting + "\nadd f 1\n" + strings.Repeat(chainLink, 2*pairs))
	w.answerSlowly(c, pairs)
	return c, 2 * pairs
}

// answerSlowly lets ticks pass, of which each reply takes one.
func (w *world) answerSlowly(c *wire, ticks int) {
	for range ticks {
		w.now += tickEvery
		w.tick()
		c.deliver()
		w.work()
		for _, to := range w.wires {
			to.deliver()
		}
	}
}

func TestCommandsThatWaitForTheirClientsTransfersDoNotExpireWhileThoseAreAnswered(t *testing.T) {
	w := newWorld(t, "")
	c, pairs := w.chain("redis-py", 4*timeout)
	w.pass(time.Minute)
	replies := []string{"+OK", "+OK"}
	for i := range pairs {
		replies = append(replies, "+OK", bulk(strings.Repeat("1", i+1)))
	}
	w.expect(c, replies...)
}

func TestAChainOfTransfersEndsInTimeForItsLibrary(t *testing.T) {
	w := newWorld(t, "")
	if c, _ := w.chain("go-redis(,go1.24)", pipelineTime+timeout+2*tickEvery); len(c.handler.(*client).owed) > 0 {
		t.Error("a library that times its pipeline whole still waits")
	}
	w = newWorld(t, "")
	c, _ := w.chain("redis-py", 2*timeout)
	w.paused[0] = true
	if w.pass(timeout + 2*tickEvery); len(c.handler.(*client).owed) > 0 {
		t.Error("a client still waits for a stalled group")
	}
}

func TestAWriteBeforeALongChainOfTransfersIsSuspectAfterAKill(t *testing.T) {
	w := newWorld(t, "")
	w.chain("ioredis", 2*w.reach())
	w = w.successor()
	w.expect(w.connect("add f 1\n"), "-"+errSuspect)
}

func TestAChainOfTransfersEndsInTimeForAClientThatNamesNoLibrary(t *testing.T) {
	w := newWorld(t, "")
	if c, _ := w.chain("", pipelineTime+timeout+2*tickEvery); len(c.handler.(*client).owed) > 0 {
		t.Error("it still waits, though it may time its pipeline whole")
	}
}

// A library whose write blocks for its timeout sends the pipeline again.
func TestAChainOfTransfersThatFillsTheQueueIsReadInTime(t *testing.T) {
	w := newWorld(t, "")
	c := w.connect("client setinfo lib-name redis-rb\n" + strings.Repeat(chainLink, maxOwed))
	if w.answerSlowly(c, int(timeout/tickEvery)+2); len(c.in) > 0 {
		t.Errorf("after the timeout, %d bytes of the pipeline are unread", len(c.in))
	}
}

func TestAProxyThatStopsEndsAChainOfTransfersInTime(t *testing.T) {
	w := newWorld(t, "")
	c, _ := w.chain("redis-py", 4*timeout)
	w.stop()
	if w.answerSlowly(c, int(timeout/tickEvery)+2); len(c.handler.(*client).owed) > 0 {
		t.Error("the client still waits, and may be cut off before its last reply")
	}
}

// A crowded proxy stops reading at a far shorter queue.
func TestACrowdedProxyGivesALongChainOfTransfersNoMoreTime(t *testing.T) {
	for _, isCrowded := range []bool{false, true} {
		w := newWorld(t, "")
		c := w.connect("client setinfo lib-name redis-rb\n" + strings.Repeat(chainLink, maxPending/crowding/len(chainLink))).handler.(*client)
		w.now += tickEvery
		w.isCrowded = isCrowded
		if c.excuseHeld(c.owed[0]); (c.excusedUntil > c.owed[0].deadline) == isCrowded {
			t.Errorf("crowded: %v, and the queue has until %v", isCrowded, c.excusedUntil)
		}
	}
}

// The keys b and f are in one group, which answers a command at each tick.
func TestAChainOfTransfersWithinAGroupDoesNotExpireWhileItIsAnswered(t *testing.T) {
	const pairs = int(timeout / tickEvery)
	w := newWorld(t, "")
	c := w.connect(pyName + strings.Repeat("fcall give 1 b id 60 f 1\nget f\n", pairs))
	for range 4 * pairs {
		w.now += tickEvery
		w.tick()
		w.send()
		for _, to := range w.wires {
			w.step(to)
			to.deliver()
		}
	}
	w.expect(c, "+OK", strings.Repeat("+OK\r\n"+bulk(""), pairs))
}

func TestTransfersWithinAGroupLeaveTogetherUnlessOneWaitsForAPayee(t *testing.T) {
	for _, commands := range []string{"fcall give 1 b id 60 f 1\nget b\n", "fcall give 1 b id 60 {b}2 1\nget {b}2\n"} {
		w := newWorld(t, "")
		if c := w.connect(commands + commands).handler.(*client); c.inLanes != 4 {
			t.Errorf("of twice %q, %d commands have left", commands, c.inLanes)
		}
	}
}

// The keys b and f are in one group, which keeps their order itself.
func TestATransferDoesNotWaitForItsPayeesCommandsWithinAGroup(t *testing.T) {
	w := newWorld(t, "")
	if c := w.connect("fcall give 1 b one 60 {b}2 1\nadd f 0\nfcall give 1 b two 60 f 1\n").handler.(*client); c.inLanes != 3 {
		t.Errorf("%d of 3 commands have left", c.inLanes)
	}
}
