package jsonport

import (
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"instep/internal/engine/clients/port"
	"instep/internal/engine/clients/quota"
	"instep/internal/engine/network/netio"
	"instep/runtime/schema"
)

var (
	design  = &schema.Schema{Symbols: []schema.Literal{{Text: "put"}, {Text: "get"}}}
	integer = &schema.Type{Kind: schema.Int}
	body    = &schema.Type{Kind: schema.Record, Shapes: [][]schema.Field{
		{{Name: "op", Type: &schema.Type{Kind: schema.Symbol}}, {Name: "text", Type: &schema.Type{Kind: schema.Bytes}}},
		{{Name: "any", Type: boxed}},
		{{Name: "f", Type: &schema.Type{Kind: schema.Func, Key: integer, Elem: &schema.Type{Kind: schema.Optional, Elem: integer}}}},
		{{Name: "t", Type: &schema.Type{Kind: schema.Tuple, Items: []*schema.Type{{Kind: schema.Bool}, {Kind: schema.Set, Elem: integer}}}}},
		{{Name: "sets", Type: &schema.Type{Kind: schema.Set, Elem: &schema.Type{Kind: schema.Set, Elem: boxed}}}},
	}}
)

func TestValuesComeBackTheSame(t *testing.T) {
	for _, text := range []string{`{"op":"get","text":"é"}`, `{"op":"put","text":{"base64":"/w=="}}`, `{"any":{"a":[1,true,"x"],"b":false}}`,
		`{"f":[[1,null],[-9223372036854775808,2]]}`, `{"t":[true,[]]}`, `{"any":null}`, `{"any":[null,"defaultInitValue"]}`} {
		encoded, err := Encode(design, body, []byte(text))
		if err != nil || string(Decode(design, body, encoded)) != text {
			t.Errorf("%s: %q, %v", text, encoded, err)
		}
	}
}

func TestValuesOfAnotherTypeAreRefused(t *testing.T) {
	for _, text := range []string{`1`, `null`, `{}`, `{"op":"nope","text":""}`, `{"any":1.5}`, `{"any":nul}`, `{"f":[[1,1],[1,2]]}`, `{"f":[1]}`,
		`{"sets":[[1,2],[2,1]]}`, `{"sets":[[[],{}]]}`, `{"any":1}0`, "{\"any\":\"\xff\"}", `{"op":"put","text":{"base64":"","x":1}}`,
		`{"t":[true]}`, `{"t":[true,[1,1]]}`, `{"any":` + strings.Repeat("[", 99) + strings.Repeat("]", 99) + `}`} {
		if _, err := Encode(design, body, []byte(text)); err == nil {
			t.Errorf("%s was taken", text)
		}
	}
}

func TestAnUnknownStringIsToldHowToBeAccepted(t *testing.T) {
	_, err := Encode(design, body, []byte(`{"op":"delete","text":""}`))
	if err == nil || !strings.Contains(err.Error(), `op: "delete" is not`) || !strings.Contains(err.Error(), "make this a Bytes") {
		t.Errorf("the error is %v", err)
	}
}

type stream struct {
	netio.Net
	strings.Builder
	paused, closed bool
}

func (s *stream) Now() time.Duration { return 0 }
func (s *stream) Write(p []byte)     { s.Builder.Write(p) }
func (s *stream) Queued() int        { return 0 }
func (s *stream) Pause(paused bool)  { s.paused = paused }
func (s *stream) Close()             { s.closed = true }

func TestBadLinesAreAnsweredInSlices(t *testing.T) {
	s := new(stream)
	p := &Port{net: s, clients: quota.NewClients(0, 0), schema: design, resource: schema.Resource{Read: integer},
		conns: map[int64]*conn{}}
	const line = "true\n"
	if used := p.accept(s).Received([]byte(strings.Repeat(line, 10_000))); used != maxRefused*len(line) || !s.paused {
		t.Fatalf("%d lines were answered at once", used/len(line))
	}
	if p.Tick(0, port.Status{}); s.paused {
		t.Error("the connection was not resumed")
	}
}

func TestDeepPipelinesShareABusyPort(t *testing.T) {
	p := &Port{net: new(stream), clients: quota.NewClients(0, 0), schema: design, resource: schema.Resource{Read: integer},
		conns: map[int64]*conn{}}
	const clients = 200
	for range clients {
		p.accept(new(stream)).Received([]byte(strings.Repeat("7\n", maxOwed)))
	}
	if p.accept(new(stream)).Received([]byte("7\n")) == 0 || len(p.requests) > busyPending/perRequest+clients*busyOwed {
		t.Errorf("a small request waits, or is behind %d", len(p.requests))
	}
}

func TestAConversation(t *testing.T) {
	s, intruder := new(stream), new(stream)
	p := &Port{net: s, clients: quota.NewClients(0, 0), schema: design, resource: schema.Resource{Read: integer, Write: integer},
		accepts: func(password string) bool { return password == "p" }, conns: map[int64]*conn{}}
	h := p.accept(s)
	h.Received([]byte("\"p\"\ntrue\n" + strings.Repeat("7\n", 2*maxOwed)))
	p.accept(intruder).Received([]byte("\"q\"\n7\n"))
	requests, _ := p.Requests()
	if len(requests) != maxOwed || !s.paused || !intruder.closed {
		t.Fatalf("%d requests, paused %v, the wrong password closed %v", len(requests), s.paused, intruder.closed)
	}
	p.Reply(1, 2, []byte(requests[1].Body))
	want := `{"line":2,"error":"true is not a value of the design's type int"}` + "\n" + `{"line":4,"reply":7}` + "\n"
	if s.String() != want || s.paused {
		t.Fatalf("got %s", s)
	}
}

func TestAClientThatClosesItsHalfGetsItsReplies(t *testing.T) {
	loop, err := netio.NewEpoll()
	if err != nil {
		t.Fatal(err)
	}
	defer loop.Close()
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil || free.Close() != nil {
		t.Fatal(err)
	}
	addr := free.Addr().String()
	p, err := Open(loop, quota.NewClients(0, 0), addr, nil, design, schema.Resource{Read: integer, Write: integer})
	if err != nil {
		t.Fatal(err)
	}
	defer p.Shutdown()
	turns := func(later time.Duration) {
		for range 10 {
			loop.Poll(time.Millisecond)
			p.Tick(loop.Now()+later, port.Status{})
			loop.Flush()
		}
	}
	for _, c := range []struct {
		answered int
		later    time.Duration
		want     string
	}{
		{2, 0, `{"line":1,"reply":7}` + "\n" + `{"line":2,"reply":8}` + "\n"},
		{1, 2 * linger, `{"line":1,"reply":7}` + "\n" + `{"line":2,"error":"outcome unknown: no reply came in time"}` + "\n"},
	} {
		client, err := net.Dial("tcp", addr)
		if err != nil {
			t.Fatal(err)
		}
		_, err = io.WriteString(client, "7\n8\n")
		if err = errors.Join(err, client.(*net.TCPConn).CloseWrite(), client.SetDeadline(time.Now().Add(time.Minute))); err != nil {
			t.Fatal(err)
		}
		turns(0)
		requests, early := p.Requests()
		for _, r := range requests[:c.answered] {
			p.Reply(r.Conn, r.Seq, []byte(r.Body))
		}
		turns(c.later)
		got, err := io.ReadAll(client)
		_, closed := p.Requests()
		if err = errors.Join(err, client.Close()); err != nil || string(got) != c.want || len(early) != 0 || len(closed) != 1 {
			t.Errorf("got %q, %v; closed before the replies %v, and after %v", got, err, early, closed)
		}
	}
}

func TestEveryReplyIsDelivered(t *testing.T) {
	s := new(stream)
	p := &Port{net: s, clients: quota.NewClients(0, 0), schema: design, resource: schema.Resource{Read: integer, Write: integer}, conns: map[int64]*conn{}}
	p.accept(s).Received([]byte("5\ntrue\n6\n"))
	requests, _ := p.Requests()
	s.Reset()
	for _, seq := range []int64{1, 2, 1, 2, 0, 3} {
		p.Reply(1, seq, []byte(requests[0].Body))
	}
	var want string
	for _, line := range "131300" {
		want += `{"line":` + string(line) + `,"reply":5}` + "\n"
	}
	if s.String() != want || p.pending != 0 {
		t.Fatalf("%d bytes are pending, and the client got\n%s", p.pending, s)
	}
}

func TestAClientPassesOverLaterReplies(t *testing.T) {
	ours, theirs := net.Pipe()
	defer func() { _ = ours.Close() }()
	go func() { _, _ = io.Copy(io.Discard, theirs) }()
	go func() {
		_, _ = io.WriteString(theirs, `{"line":1,"reply":1} {"line":1,"reply":8} {"line":0,"reply":9} {"line":2,"reply":2}`)
	}()
	c := NewClient(ours, "")
	for want := 1; want <= 2; want++ {
		var got int
		if err := c.Call(0, &got); err != nil || got != want {
			t.Fatalf("call %d got %d, %v", want, got, err)
		}
	}
}
