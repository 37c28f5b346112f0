package jsonport

import (
	"strings"
	"testing"
	"time"

	"instep/runtime/netio"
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
	}}
)

func TestValuesComeBackTheSame(t *testing.T) {
	for _, text := range []string{`{"op":"get","text":"é"}`, `{"op":"put","text":{"base64":"/w=="}}`, `{"any":{"a":[1,true,"x"],"b":false}}`,
		`{"f":[[1,null],[-9223372036854775808,2]]}`, `{"t":[true,[]]}`} {
		encoded, err := Encode(design, body, []byte(text))
		if err != nil || string(Decode(design, body, encoded)) != text {
			t.Errorf("%s: %q, %v", text, encoded, err)
		}
	}
}

func TestValuesOfAnotherTypeAreRefused(t *testing.T) {
	for _, text := range []string{`1`, `null`, `{}`, `{"op":"nope","text":""}`, `{"any":1.5}`, `{"any":null}`, `{"f":[[1,1],[1,2]]}`, `{"f":[1]}`,
		`{"t":[true]}`, `{"t":[true,[1,1]]}`, `{"any":` + strings.Repeat("[", 99) + strings.Repeat("]", 99) + `}`} {
		if _, err := Encode(design, body, []byte(text)); err == nil {
			t.Errorf("%s was taken", text)
		}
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

func TestAConversation(t *testing.T) {
	s, intruder := new(stream), new(stream)
	p := &Port{net: s, schema: design, resource: schema.Resource{Read: integer, Write: integer}, password: "p", conns: map[int64]*conn{}}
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
