package redis

import (
	"fmt"
	"slices"
	"strings"

	"instep/runtime/schema"
	"instep/runtime/wire"
)

// Op is what a request asks of the store.
type Op uint8

// The operations that the gateway itself names; the table of commands adds the others.
// Request.Key is the first key, and the comments give Request.Args.
const (
	OpGet   Op = iota // none
	OpMget            // more keys
	OpSet             // the value
	OpSetIf           // the value; "", "nx", "xx" or "ifeq"; the value to compare with; "" or "get"
)

// operation is an Op as a design knows it.
type operation struct {
	name   string
	writes bool
}

// operations is by Op. It is complete once the table of commands is.
var operations = []operation{{"get", false}, {"mget", false}, {"set", true}, {"setif", true}}

func reads(name string) Op  { return operation{name, false}.op() }
func writes(name string) Op { return operation{name, true}.op() }

func (o operation) op() Op {
	if !slices.Contains(operations, o) {
		operations = append(operations, o)
	}
	return Op(slices.Index(operations, o))
}

// Writes reports whether the operation may change the store.
func (op Op) Writes() bool { return operations[op].writes }

// Kind is the form of a reply.
type Kind uint8

// The kinds of reply.
const (
	KindOK    Kind = iota
	KindNil        // a null
	KindInt        // N
	KindBulk       // Text
	KindArray      // Items
	KindError      // Text is the whole line
	// KindMoved says that the request, and every later one of its connection,
	// never takes effect. N is the leader's node id, or 0.
	KindMoved
	kindNone // a symbol that is no kind
)

var kindNames = [...]string{"ok", "nil", "int", "bulk", "array", "error", "moved"}

// Request is the body of a request.
type Request struct {
	Args   []string
	ID     string // of ONCE
	Key    string
	Op     Op
	Ticket int64 // of ONCE
}

// Reply is the body of a reply.
type Reply struct {
	Items []Item
	Kind  Kind
	N     int64
	Text  string
}

// Item is an element of an array reply.
type Item struct {
	Text    string
	Present bool
}

// Codec is the encoding of bodies for one store.
type Codec struct {
	ops   []int   // the symbol of each, or -1
	kinds []Kind  // by symbol
	ids   []int64 // of a group's nodes, by index; nil for 1, 2, 3...
}

// Plain is the codec of a store that has no schema. It goes with DecodeRequest
// and AppendReply, and the ids of a group's nodes count from 1.
func Plain() *Codec {
	c := &Codec{kinds: []Kind{KindOK, KindNil, KindInt, KindBulk, KindArray, KindError, KindMoved}}
	for op := range operations {
		c.ops = append(c.ops, op)
	}
	return c
}

// DecodeRequest reads a Plain body into r, reusing r.Args. The strings are parts of body.
func DecodeRequest(body string, r *Request) (ok bool) {
	in := wire.NewReader(body)
	r.Args = r.Args[:0]
	for range in.Count() {
		r.Args = append(r.Args, in.Text())
	}
	r.ID, r.Key, r.Op, r.Ticket = in.Text(), in.Text(), Op(in.Uint()), in.Int()
	return !in.Bad() && int(r.Op) < len(operations)
}

// AppendReply appends a Plain body.
func AppendReply(b []byte, r Reply) []byte {
	b = wire.AppendUint(b, uint64(len(r.Items)))
	for _, item := range r.Items {
		if b = wire.AppendBool(b, item.Present); item.Present {
			b = wire.AppendString(b, item.Text)
		}
	}
	return wire.AppendString(wire.AppendInt(append(b, byte(r.Kind)), r.N), r.Text)
}

// The types that a design's port must have.
const (
	requestType = "{args: seq(bytes), id: bytes, key: bytes, op: symbol, ticket: int}"
	replyType   = "{items: seq(seq(bytes)), kind: symbol, n: int, text: bytes}"
)

// NewCodec is the codec of a design's port.
func NewCodec(s *schema.Schema, port schema.Resource) (*Codec, error) {
	if request, reply := describe(port.Read), describe(port.Write); request != requestType || reply != replyType {
		return nil, fmt.Errorf("port %s speaks redis, so its type must be %s -> %s, not %s -> %s",
			port.Name, requestType, replyType, request, reply)
	}
	c := new(Codec)
	for _, o := range operations {
		c.ops = append(c.ops, slices.Index(s.Symbols, schema.Literal{Text: o.name}))
	}
	for _, symbol := range s.Symbols {
		kind := kindNone
		if i := slices.Index(kindNames[:], symbol.Text); i >= 0 {
			kind = Kind(i)
		}
		c.kinds = append(c.kinds, kind)
	}
	for _, n := range s.Nodes {
		var id int64
		if _, err := fmt.Sscan(n.Name, &id); err != nil || id == 0 {
			return nil, fmt.Errorf("port %s speaks redis, so node ids must be integers other than 0, and %s is not", port.Name, n.Name)
		}
		c.ids = append(c.ids, id)
	}
	return c, nil
}

func describe(t *schema.Type) string {
	switch {
	case t == nil:
		return "nothing"
	case t.Elem != nil:
		return fmt.Sprintf("%s(%s)", t.Kind, describe(t.Elem))
	case len(t.Shapes) == 1:
		var fields []string
		for _, f := range t.Shapes[0] {
			fields = append(fields, f.Name+": "+describe(f.Type))
		}
		return "{" + strings.Join(fields, ", ") + "}"
	}
	return string(t.Kind)
}

// index is the place in its group of the node with an id, or -1.
func (c *Codec) index(id int64, replicas int) int {
	if c.ids != nil {
		return slices.Index(c.ids, id)
	} else if id < 1 || id > int64(replicas) {
		return -1
	}
	return int(id - 1)
}

// render turns a reply's body into RESP, unless it is a redirect.
func (c *Codec) render(e *encoder, body string, asFlag bool) (leader int64, moved bool) {
	in := wire.NewReader(body)
	count := in.Count()
	if count > 0 {
		e.array(count)
	}
	for range count {
		if parts := in.Count(); parts == 0 {
			e.null()
		} else if e.bulk(in.Text()); parts > 1 {
			in.Fail()
		}
	}
	symbol, n, text, kind := in.Uint(), in.Int(), in.Text(), kindNone
	if !in.Bad() && symbol < uint64(len(c.kinds)) {
		kind = c.kinds[symbol]
	}
	if kind != KindArray {
		e.b = e.b[:0]
	}
	switch {
	case kind == KindBulk:
		e.bulk(text)
	case kind == KindOK && asFlag:
		e.int(1)
	case kind == KindNil && asFlag:
		e.int(0)
	case kind == KindOK:
		e.ok()
	case kind == KindNil:
		e.null()
	case kind == KindInt:
		e.head(':', n)
	case kind == KindError:
		e.error(text)
	case kind == KindArray && count == 0:
		e.array(0)
	case kind == kindNone:
		e.error(errReply)
	}
	return n, kind == KindMoved
}
