package serve

import (
	"context"
	"slices"
	"testing"

	"instep/internal/engine/clients/port"
	"instep/runtime/schema"
)

func queued(t *testing.T, c *caller) (*call, port.Request) {
	t.Helper()
	k := newCall()
	if err := c.queue(k, "request"); err != nil {
		t.Fatal(err)
	}
	return k, c.requests[len(c.requests)-1]
}

func ended() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}

func TestCallsThatOverlapHaveAConnectionEach(t *testing.T) {
	c := newCaller(schema.Resource{})
	_, first := queued(t, c)
	c.Reply(first.Conn, first.Seq, nil)
	_, blocked := queued(t, c)
	k, third := queued(t, c)
	if blocked.Conn != first.Conn || blocked.Seq != 2 || third.Conn == blocked.Conn || third.Seq != 1 {
		t.Fatalf("the requests are %v, %v and %v", first, blocked, third)
	}
	c.Reply(third.Conn, third.Seq, []byte("reply"))
	if reply, err := c.wait(t.Context(), k, nil); reply != "reply" {
		t.Errorf("got %q, %v", reply, err)
	}
}

func TestACallThatGaveUpAwaitsNothing(t *testing.T) {
	c := newCaller(schema.Resource{})
	for range 2 * maxCalls {
		k, r := queued(t, c)
		if _, err := c.wait(ended(), k, nil); err == nil || c.Awaits(r.Conn) {
			t.Fatalf("the call gave %v, and still awaits a reply", err)
		}
		c.Tick(0, port.Status{})
		if _, closed := c.Requests(); !slices.Equal(closed, []int64{r.Conn}) {
			t.Fatalf("%v were closed, not %d", closed, r.Conn)
		}
	}
	c.HeedUnread(func() int { return port.MaxUnread })
	if c.queue(newCall(), "request") == nil {
		t.Error("the requests of calls that gave up have no bound")
	}
}

func TestAValueThatWasGivenIsNotLostToTheContext(t *testing.T) {
	c := newCaller(schema.Resource{})
	for range 100 {
		k, r := queued(t, c)
		if !c.Awaits(r.Conn) {
			t.Fatal("the call does not wait")
		}
		go c.Reply(r.Conn, r.Seq, []byte("value"))
		if reply, err := c.wait(ended(), k, nil); reply != "value" {
			t.Fatalf("got %q, %v", reply, err)
		}
		c = newCaller(schema.Resource{})
	}
}
