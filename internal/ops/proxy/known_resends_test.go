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
