package jsonport

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"instep/internal/engine/clients/port"
	"instep/internal/engine/clients/quota"
	"instep/internal/engine/network/netio"
	"instep/internal/selftest/porttest"
	"instep/runtime/schema"
)

func TestALineThatEndsAConnectionLeavesEarlierOnesTheirReplies(t *testing.T) {
	for rest, why := range map[string]string{
		strings.Repeat("1", maxLine+1): "the line is longer than 1 MiB",
		"\n8\n":                        "the line is not one JSON value",
		"8":                            "the last line does not end with a newline",
	} {
		s := new(stream)
		p := &Port{net: s, clients: quota.NewClients(0, 0), schema: design, resource: schema.Resource{Read: integer, Write: integer}, conns: map[int64]*conn{}}
		c := p.accept(s).(*conn)
		c.Received([]byte("7\n" + rest))
		c.Ended()
		requests, _ := p.Requests()
		for _, r := range requests {
			p.Reply(r.Conn, r.Seq, []byte(r.Body))
		}
		p.Tick(0, port.Status{})
		if want := `{"line":2,"error":"` + why + `"}` + "\n" + `{"line":1,"reply":7}` + "\n"; s.String() != want || !s.closed {
			t.Errorf("closed is %v, and the client got\n%s", s.closed, s)
		}
	}
}

func TestNothingIsTakenWhileTheNodeIsBehind(t *testing.T) {
	s := new(stream)
	p := &Port{net: s, clients: quota.NewClients(0, 0), schema: design, resource: schema.Resource{Read: integer}, conns: map[int64]*conn{}}
	p.HeedUnread(func() int { return port.MaxUnread })
	if p.accept(s).Received([]byte("7\n")) > 0 || !s.paused {
		t.Fatal("a request was taken")
	}
	p.HeedUnread(func() int { return 0 })
	if p.Tick(0, port.Status{}); s.paused {
		t.Error("the connection was not resumed")
	}
}

// taker is a real client of a port, and the port's loop.
type taker struct {
	*net.TCPConn
	t    *testing.T
	loop *netio.Epoll
	port *Port
}

func newTaker(t *testing.T) *taker {
	loop, err := netio.NewEpoll()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(loop.Close)
	addr := fmt.Sprint("127.0.0.1:", porttest.Reserve(t))
	p, err := Open(loop, quota.NewClients(0, 0), addr, nil, design, schema.Resource{Read: integer, Write: integer})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Shutdown)
	client, err := net.Dial("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = client.Close() })
	return &taker{client.(*net.TCPConn), t, loop, p}
}

func (k *taker) until(what string, fact func() bool) {
	k.t.Helper()
	for end := time.Now().Add(time.Minute); !fact(); {
		if time.Now().After(end) {
			k.t.Fatal("never " + what)
		}
		k.loop.Flush()
		k.loop.Poll(time.Millisecond)
	}
}

// send sends requests until they are all sent or the network takes no more, and waits until the port has taken what it will.
func (k *taker) send(count int) {
	k.t.Helper()
	text := strings.Repeat("7\n", count)
	for sent := 0; sent == 0; {
		_ = k.SetWriteDeadline(time.Now().Add(100 * time.Millisecond)) // the write reports a closed connection
		var err error
		if sent, err = io.WriteString(k, text); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			k.t.Fatal(err)
		}
	}
	k.until("asked", func() bool { return len(k.port.requests) == min(count, maxOwed) })
}

// ask is send, after which it waits until the port may be in doubt of the client.
func (k *taker) ask(count int, end func() error) {
	k.t.Helper()
	k.send(count)
	if count == 1 && !k.port.Awaits(1) {
		k.t.Error("an open connection is in doubt")
	}
	if err := end(); err != nil {
		k.t.Fatal(err)
	}
	k.until("in doubt", func() bool { return k.port.conns[1].mayHaveLeft() })
}

func TestAClientThatHasGoneAwaitsNothing(t *testing.T) {
	for _, requests := range []int{1, 2 * maxOwed, 8 << 20} {
		k := newTaker(t)
		k.ask(requests, k.Close)
		k.until("closed", func() bool {
			if k.port.Awaits(1) {
				t.Fatalf("after %d requests, the client is taken to be there", requests)
			}
			return len(k.port.closed) > 0
		})
	}
}

func TestAClientThatHasClosedItsHalfStillAwaitsItsReply(t *testing.T) {
	k := newTaker(t)
	k.ask(1, k.CloseWrite)
	k.until("there", func() bool { return k.port.Awaits(1) })
	k.port.Reply(1, 1, []byte(k.port.requests[0].Body))
	k.until("closed", func() bool {
		k.port.Tick(0, port.Status{})
		return len(k.port.closed) > 0
	})
	k.loop.Flush()
	if got, err := io.ReadAll(k); err != nil || string(got) != ` {"line":1,"reply":7}`+"\n" {
		t.Errorf("got %q, %v", got, err)
	}
}

// tickFor runs the port's loop, with ticks that are a second apart by its clock.
func (k *taker) tickFor(span time.Duration) {
	for at := time.Duration(0); at < span; at += time.Second {
		k.port.Tick(k.loop.Now()+at, port.Status{})
		k.loop.Flush()
		k.loop.Poll(5 * time.Millisecond)
	}
}

func TestAPausedConnectionClosesOnlyIfItsClientHasGone(t *testing.T) {
	for _, requests := range []int{2 * maxOwed, 8 << 20} {
		gone, there := newTaker(t), newTaker(t)
		gone.ask(requests, gone.Close)
		there.send(requests)
		gone.tickFor(3*seekEvery - 2*time.Second) // less than one that has closed its half may wait
		there.tickFor(5 * linger)
		if len(gone.port.closed) != 1 || len(there.port.closed) != 0 {
			t.Errorf("after %d requests, %v have closed of one that has gone, and %v of one that is there", requests, gone.port.closed, there.port.closed)
		}
	}
}

func TestAPausedConnectionWhoseClientHasClosedItsHalfEndsOnceRepliesStop(t *testing.T) {
	const replies = 10
	k := newTaker(t)
	k.ask(2*maxOwed, k.CloseWrite)
	k.until("hung up", func() bool { return netio.HasHungUp(k.port.conns[1].stream) })
	now := k.loop.Now()
	pass := func(span time.Duration) {
		for end := now + span; now < end; now += time.Second {
			k.loop.Flush()
			k.loop.Poll(time.Millisecond)
			k.port.Tick(now, port.Status{})
		}
	}
	for seq := range int64(replies) {
		if pass(linger - time.Second); len(k.port.closed) > 0 {
			t.Fatalf("it has closed while it waits for reply %d", seq+1)
		}
		k.port.Reply(1, seq+1, []byte(k.port.requests[0].Body))
	}
	if pass(2 * linger); len(k.port.closed) != 1 {
		t.Fatal("it has not closed")
	}
	var got []byte
	k.until("read", func() bool {
		_ = k.SetReadDeadline(time.Now().Add(10 * time.Millisecond)) // the read reports a closed connection
		more, err := io.ReadAll(k)
		got = append(got, more...)
		return err == nil
	})
	unread := fmt.Sprintf(`{"line":%d,"error":"%s"}`, maxOwed+replies+1, errUnread)
	if text := string(got); strings.Count(text, `"reply"`) != replies || strings.Count(text, "outcome unknown") != maxOwed || !strings.Contains(text, unread) {
		t.Errorf("the client got\n%s", got)
	}
}

func TestRequestsThatWaitInTheDesignShutOutNoOtherClient(t *testing.T) {
	p := &Port{net: new(stream), clients: quota.NewClients(0, 0), schema: design, resource: schema.Resource{Read: integer},
		conns: map[int64]*conn{}}
	p.pending = maxPending // all of which the node has read
	const line = "7\n"
	if used := p.accept(new(stream)).Received([]byte(line + line)); used != 2*len(line) {
		t.Fatalf("%d requests of a new client were taken", used/len(line))
	}
	for range 2 * maxBeyond / perRequest {
		p.accept(new(stream)).Received([]byte(line))
	}
	if beyond := p.pending - maxPending; beyond > maxBeyond+maxLine/2 {
		t.Errorf("%d bytes were taken before the node could say that it is behind", beyond)
	}
	if p.Tick(0, port.Status{}); p.accept(new(stream)).Received([]byte(line)) == 0 {
		t.Error("none is taken after the next tick")
	}
}

func TestADeepPipelineIsNotProbedForEachBatch(t *testing.T) {
	k := newTaker(t)
	k.ask(8<<20, func() error { return nil })
	k.until("there", func() bool { return k.port.Awaits(1) })
	k.port.Reply(1, 1, []byte(k.port.requests[0].Body))
	if k.port.conns[1].stream.Pause(true); !k.port.Awaits(1) {
		t.Error("a client that is taking values is in doubt")
	}
}

func TestAHalfClosedClientWaitsBehindEarlierRequestsButNotLaterOnes(t *testing.T) {
	k := newTaker(t)
	other := k.port.accept(new(stream)).(*conn)
	k.until("accepted", func() bool { return len(k.port.conns) == 2 })
	const earlier = 40
	other.Received([]byte(strings.Repeat("7\n", earlier)))
	k.port.Requests()
	k.send(2 * maxOwed)
	if err := k.CloseWrite(); err != nil {
		t.Fatal(err)
	}
	k.until("hung up", func() bool { return netio.HasHungUp(k.port.conns[2].stream) })
	other.Received([]byte(strings.Repeat("7\n", earlier)))
	body, now := []byte(k.port.requests[0].Body), k.loop.Now()
	for seq := int64(1); seq <= 2*earlier && len(k.port.closed) == 0; seq++ {
		k.port.Reply(other.id, seq, body)
		k.loop.Flush()
		k.loop.Poll(time.Millisecond)
		k.port.Tick(now+time.Duration(seq)*time.Second, port.Status{})
		if len(k.port.closed) > 0 && seq <= earlier {
			t.Fatalf("it has closed behind %d earlier requests", earlier-seq)
		}
	}
	if len(k.port.closed) != 1 {
		t.Error("replies to later requests keep it open")
	}
}
