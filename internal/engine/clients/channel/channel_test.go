package channel

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"instep/internal/engine/clients/port"
	"instep/runtime/node"
	"instep/runtime/schema"
)

type frontend struct {
	port.Frontend
	requests []port.Request
	closed   []int64
	replies  []string
	away     int64 // a connection whose client may have gone
	unread   int
}

func (f *frontend) Awaits(conn int64) bool { return conn != f.away }

func (f *frontend) HeedUnread(unread func() int) { f.unread = unread() }

func (f *frontend) Tick(time.Duration, port.Status) {}

func (f *frontend) Requests() (requests []port.Request, closed []int64) {
	requests, closed, f.requests, f.closed = f.requests, f.closed, nil, nil
	return requests, closed
}

func (f *frontend) Reply(conn, seq int64, body []byte) {
	f.replies = append(f.replies, fmt.Sprintf("%d.%d %.5q", conn, seq, body))
}

func open(settings node.Settings, requests ...port.Request) (*Channel, *frontend) {
	d := &node.Design{Schema: &schema.Schema{Resources: []schema.Resource{{Name: "first"}, {Name: "second"}}}, Settings: []node.Settings{settings, {}}}
	c, f := New(d, 0), &frontend{requests: requests}
	c.Frontend = f
	c.Pump(0)
	return c, f
}

func (f *frontend) want(t *testing.T, replies ...string) {
	t.Helper()
	if !slices.Equal(f.replies, replies) {
		t.Fatalf("the replies are %v, not %v", f.replies, replies)
	}
}

func TestRepliesGoToTheRequestsThatWereRead(t *testing.T) {
	c, f := open(node.Settings{Protocol: Input, Replies: "second"}, port.Request{Conn: 1, Seq: 1, Body: "a"}, port.Request{Conn: 2, Seq: 1, Body: "b"})
	c.Wrote(0)
	c.Write([]byte("stray"))
	if second, _ := c.Peek(1); second != "b" {
		t.Fatalf("the second value is %q", second)
	}
	c.Consume()
	c.Consume()
	if _, more := c.Peek(0); more {
		t.Fatal("a value was read twice")
	}
	for range 3 {
		c.Wrote(0)
	}
	c.Write([]byte("A"))
	c.Write([]byte("B"))
	c.Write([]byte("more"))
	f.want(t, `1.1 "A"`, `2.1 "B"`, `2.1 "more"`)
}

func TestAnInputAloneAnswersWhenItIsRead(t *testing.T) {
	c, f := open(node.Settings{Protocol: Input}, port.Request{Conn: 1, Seq: 1, Body: "a"})
	c.Peek(0)
	f.want(t)
	c.Consume()
	f.want(t, `1.1 "\x01"`)
}

func TestAnOutputKeepsItsValuesUntilTheyAreTaken(t *testing.T) {
	c, f := open(node.Settings{Protocol: Output}, port.Request{Conn: 1, Seq: 1})
	f.closed = []int64{1}
	c.Pump(0)
	if c.Write([]byte(strings.Repeat("x", maxUntaken))); !c.Full() {
		t.Fatal("the output has no bound")
	}
	f.requests = []port.Request{{Conn: 2, Seq: 1}}
	if !c.Pump(0) || c.Full() {
		t.Fatal("taking the value did not let the node go on")
	}
	f.want(t, `2.1 "xxxxx"`)
}

func TestAReplyIsForARequestThatWasReadBeforeIt(t *testing.T) {
	c, f := open(node.Settings{Protocol: Input, Replies: "second"}, port.Request{Conn: 1, Seq: 1}, port.Request{Conn: 2, Seq: 1}, port.Request{Conn: 3, Seq: 1})
	// All of one turn's steps commit before any write leaves.
	c.Wrote(0)
	c.Consume()
	c.Wrote(0)
	c.Wrote(0)
	c.Consume()
	c.Wrote(0)
	c.Consume() // this step writes, reads and writes
	c.Wrote(1)
	c.Wrote(0)
	for _, value := range []string{"stray", "A1", "A2", "B1", "B2", "C1"} {
		c.Write([]byte(value))
	}
	f.want(t, `1.1 "A1"`, `1.1 "A2"`, `2.1 "B1"`, `2.1 "B2"`, `3.1 "C1"`)
}

func TestAnOutputPassesOverAClientThatMayHaveGone(t *testing.T) {
	c, f := open(node.Settings{Protocol: Output}, port.Request{Conn: 1, Seq: 1}, port.Request{Conn: 2, Seq: 1}, port.Request{Conn: 1, Seq: 2}, port.Request{Conn: 3, Seq: 1})
	f.away = 1
	c.Write([]byte("a"))
	f.away = 0
	for _, value := range []string{"b", "c", "d"} {
		c.Write([]byte(value))
	}
	f.want(t, `2.1 "a"`, `1.1 "b"`, `1.2 "c"`, `3.1 "d"`)
}

func TestAnInputSaysHowMuchIsUnread(t *testing.T) {
	c, f := open(node.Settings{Protocol: Input}, port.Request{Conn: 1, Seq: 1, Body: "abc"})
	f.closed = []int64{1}
	if c.Pump(time.Second); f.unread != 3+port.Overhead {
		t.Fatalf("%d bytes are unread", f.unread)
	}
}
