package proxy

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"instep/internal/selftest/known"
)

const (
	goName    = "client setinfo lib-name go-redis\n"
	goTimeout = 5 * time.Second // that library's default
)

// doubled gives an error if the write "add b x" has run more than once. It must have run.
func (w *world) doubled() error {
	w.t.Helper()
	w.pass(timeout)
	runs := strings.Count(w.stores[0].values["b"], "x")
	if runs == 0 {
		w.t.Fatal("the write has not run")
	} else if runs > 1 {
		return fmt.Errorf("the write ran %d times", runs)
	}
	return nil
}

// When it wakes, its library finds the timeout over, and closes the connection with the reply unread.
func TestAPausedApplicationDoublesNoWrite(t *testing.T) {
	w := newWorld(t, "")
	c := w.connect(goName)
	w.expect(c, "+OK")
	c.isSlow = true
	c.send("add b x\n")
	w.pass(goTimeout)
	c.sever()
	w.connect(goName + "add b x\n")
	known.Issue(t, "a-paused-application-doubles-a-write", w.doubled())
}

func TestAPipelineWhoseRepliesOutlastGoRedisDoublesNoWrite(t *testing.T) {
	w := newWorld(t, "")
	w.stores[1].values["a"] = strings.Repeat("v", untaken)
	pipeline := "add b x\n" + strings.Repeat("get a\n", 100)
	c := w.connect(goName)
	w.expect(c, "+OK")
	c.isSlow = true
	c.send(pipeline)
	for end := w.now + goTimeout; w.now < end; c.out = c.out[min(len(c.out), untaken):] {
		w.pass(goTimeout / 20)
	}
	c.sever()
	w.connect(goName + pipeline)
	known.Issue(t, "a-thin-link-makes-go-redis-resend", w.doubled())
}

// Only the group of b is down. A short-lived client takes its error, and the proxy stands still before it sees that client leave.
func TestAGroupThatIsDownStopsNoCounterOfAnother(t *testing.T) {
	repeat := func(stall time.Duration) error {
		w := newWorld(t, "")
		c := w.warm()
		w.paused[0] = true
		c.send("add a x\n")
		w.expect(c, "+OK")
		for c.send("get b\n"); len(c.out) == 0; {
			w.pass(tickEvery)
		}
		w.now += stall
		c.sever()
		w.pass(timeout)
		other := w.connect("add a x\n")
		if w.pass(timeout); string(other.out) != "+OK\r\n" {
			return fmt.Errorf("another client's write got %q", other.out)
		}
		return nil
	}
	if err := repeat(0); err != nil {
		t.Fatalf("without a stall, %v", err)
	}
	known.Issue(t, "a-late-error-stops-another-groups-counter", repeat(leastStall))
}
