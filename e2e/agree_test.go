package e2e

import (
	"encoding/json"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"
)

func TestARealNodeTakesTheStepsThatTheModelHas(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "testdata/agree"), "--unchecked")
	first, second := c.client(0, 0), c.client(0, 1)
	if ask[int64](t, first, "acquire") == ask[int64](t, second, 0) {
		t.Error("the first connections of two ports have one conn")
	}

	waiter, err := net.Dial("tcp", c.Nodes[0].ClientAddr(0))
	must(t, err)
	defer func() { _ = waiter.Close() }()
	must(t, waiter.SetDeadline(time.Now().Add(patience)))
	_, err = fmt.Fprint(waiter, "\"twice\"\n\"acquire\"\n")
	must(t, err)
	replies := json.NewDecoder(waiter)
	expectLine := func(want int64) {
		t.Helper()
		var a struct{ Line int64 }
		must(t, replies.Decode(&a))
		if a.Line != want {
			t.Fatalf("the reply is to line %d, not %d", a.Line, want)
		}
	}
	expectLine(1)
	expectLine(1)
	for _, request := range []string{"tell", "hear", "release"} {
		ask[int64](t, first, request)
	}
	expectLine(2)
	c.verify()
}

func TestWithoutSplitsALazyWriteIsFlushed(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "testdata/agree"), "--unchecked", "--no-split")
	ask[int64](t, c.client(0, 0), "count")
	events, _ := instep(t, 0, "log", "--dir", c.Dir, "--node", "0")
	_, later, _ := strings.Cut(string(events), `"name":"count"`)
	beforeReply, _, released := strings.Cut(later, `"kind":"release"`)
	if !released || !strings.Contains(beforeReply, "flush-done") {
		t.Errorf("the reply did not wait for a flush:\n%s", events)
	}
	c.verify()
}
