package redis

import (
	"instep/runtime/declare"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

// This file lets a store that is written by hand, and has no schema, stand behind the gateway.

// Op is what a Request asks for.
type Op uint8

// The operations. The value of a SET is its one argument.
const (
	OpGet Op = iota
	OpSet
)

// Kind is the form of a Reply.
type Kind uint8

// The kinds of reply.
const (
	KindOK    Kind = iota
	KindNil        // a null
	KindBulk       // Text
	KindError      // Text is the whole line
	// KindMoved says that the request, and every later one of its connection,
	// never takes effect. N is the leader's node id, or 0.
	KindMoved
)

// Request is the body of a request to a Plain codec.
type Request struct {
	Args []string
	Key  string
	Op   Op
}

// Reply is the body of a reply.
type Reply struct {
	Kind Kind
	N    int64
	Text string
}

// Plain is a codec of GET and SET. It goes with DecodeRequest and AppendReply, and the ids of a group's nodes count from 1.
func Plain() *Codec {
	text := &schema.Type{Kind: schema.Bytes}
	number := &schema.Type{Kind: schema.Int}
	record := func(fields ...schema.Field) *schema.Type {
		return &schema.Type{Kind: schema.Record, Shapes: [][]schema.Field{fields}}
	}
	port := schema.Resource{
		Read: record(schema.Field{Name: "args", Type: &schema.Type{Kind: schema.Seq, Elem: text}},
			schema.Field{Name: "key", Type: text}, schema.Field{Name: "op", Type: number}),
		Write: record(schema.Field{Name: "kind", Type: number}, schema.Field{Name: "n", Type: number}, schema.Field{Name: "text", Type: text}),
	}
	codec, err := NewCodec(new(schema.Schema), port, declare.Port{
		Commands: []declare.Command{
			{Syntax: "GET key:key", Request: "[op |-> 0, key |-> key]", Reads: true},
			{Syntax: "SET key:key value", Request: "[op |-> 1, key |-> key, args |-> <<value>>]"},
		},
		Answers: []declare.Answer{
			{When: "[kind |-> 2]", Send: "value text"},
			{When: "[kind |-> 0]", Send: "ok"},
			{When: "[kind |-> 1]", Send: "null"},
			{When: "[kind |-> 3]", Send: "error text"},
			{When: "[kind |-> 4]", Send: "barred n"},
		},
	})
	if err != nil {
		panic(err)
	}
	return codec
}

// DecodeRequest reads a Plain body into r, reusing r.Args. The strings are parts of body.
func DecodeRequest(body string, r *Request) (ok bool) {
	in := wire.NewReader(body)
	r.Args = r.Args[:0]
	for range in.Count() {
		r.Args = append(r.Args, in.Text())
	}
	r.Key = in.Text()
	r.Op = Op(in.Int())
	return !in.Bad()
}

// AppendReply appends a Plain body.
func AppendReply(b []byte, r Reply) []byte {
	return wire.AppendString(wire.AppendInt(wire.AppendInt(b, int64(r.Kind)), r.N), r.Text)
}
