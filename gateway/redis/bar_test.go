package redis

import (
	"strings"
	"testing"
	"time"
)

// askElsewhere has another connection get ASK for a command.
func (h *hostRig) askElsewhere(t *testing.T, command string) {
	other := new(rig)
	other.handler = h.router.hostDoor.accept(other)
	h.lead(0, false)
	other.send("client setinfo lib-name x\nincrby b 9\n")
	h.pass(0, 0)
	h.lead(0, true)
	other.send(command)
	h.pass(0, 0)
	other.expect(t, "+OK\r\n"+movedFromB+otherHost+"\r\n"+askedBack)
}

func TestAnAskingInAPipelineLetsNothingPassARedirect(t *testing.T) {
	for _, pause := range []time.Duration{-1, 0, time.Minute} {
		h := newBarredRig(t, true)
		h.askElsewhere(t, "incrby b 3\n")
		for _, piece := range []string{"incrby b 2\n", "asking\nincrby b 3\n", "asking\nincrby b 2\n"} {
			if h.send(piece); pause >= 0 && !h.closed {
				h.pass(pause, 0)
			}
		}
		if h.pass(2*drainQuiet, 0); len(h.nodes[0].ran) > 0 {
			t.Errorf("with pauses of %v, the group ran %v, and the client got %q", pause, h.nodes[0].ran, h.out)
		}
	}
}

func TestAResendMayComeBehindANewCommandOnlyOnASharedConnection(t *testing.T) {
	for name, ran := range map[string]int{"go-redis": 0, "rueidis": 1} {
		h := newBarredRig(t, true)
		h.send("client setinfo lib-name " + name + "\nincrby b 2\n")
		h.pass(0, 0)
		h.send("incrby b 3\nasking\nincrby b 2\n")
		if h.pass(2*drainQuiet, 0); len(h.nodes[0].ran) != ran {
			t.Errorf("for %s, the group ran %v", name, h.nodes[0].ran)
		}
	}
}

func TestGoRedisResendsToTheNodeOnceAConnectionIsGivenUp(t *testing.T) {
	h := newBarredRig(t, true)
	h.send("client setinfo lib-name go-redis(,go1.26)\n" + strings.Repeat("incrby b 2\n", 300))
	h.pass(0, 0)
	h.expect(t, "+OK\r\n"+strings.Repeat(askedBack, 300))
	h.send("asking\nincrby b 3\n")
	h.pass(drainQuiet, 0)
	if h.expect(t, "+OK\r\n-ASK 3300 "+nodeOfB+"\r\n"); !h.closed {
		t.Error("the connection was kept")
	}
}
