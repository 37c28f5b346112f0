package redis

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"instep/gateway/respio"
	"instep/runtime/declare"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

// send is the form of an answer.
type send uint8

const (
	sendValue  send = iota // whatever suits the type
	sendOK                 // takes nothing
	sendNull               // takes nothing
	sendBulk               // an integer too goes as text
	sendStatus             // a line of text
	sendError
	sendMaybe  // <<>> is a null, and <<v>> is v
	sendMaybes // a sequence of those
	sendMoved  // the request never takes effect; the operand, if any, is the leader
	sendBarred // nor does any later one of its connection
)

var sends = map[string]send{"value": sendValue, "ok": sendOK, "null": sendNull, "bulk": sendBulk, "status": sendStatus,
	"error": sendError, "maybe": sendMaybe, "maybes": sendMaybes, "moved": sendMoved, "barred": sendBarred}

// answer is a declare.Answer, compiled for one shape of reply.
type answer struct {
	declare.Pattern
	send     send
	constant string // the encoded operand, if it is not a part of the reply
}

func (c *Codec) compileAnswers(reply *schema.Type, declared []declare.Answer) (all []answer, err error) {
	if reply == nil {
		return nil, nil // the design never replies
	}
	for _, d := range declared {
		compiled, err := c.compileAnswer(reply, d)
		if err != nil {
			return nil, err
		}
		all = append(all, compiled...)
	}
	return all, nil
}

func (c *Codec) compileAnswer(reply *schema.Type, d declare.Answer) (all []answer, err error) {
	at := declare.Place{Source: d.Send}
	name, operand, err := declare.ParseSend(d.Send)
	if err != nil {
		return nil, err
	}
	form, known := sends[name]
	if !known {
		return nil, at.Errorf("`%s` is no form of answer", name).Hintf("the forms are %s", strings.Join(slices.Sorted(maps.Keys(sends)), ", "))
	}
	var when, part *declare.Term
	if d.When != "" {
		if when, err = declare.ParseTerm(d.When, nil); err != nil {
			return nil, err
		}
	}
	if operand != nil && operand.Kind == declare.TermName {
		part = operand
	}
	patterns, err := declare.NewPatterns(c.schema, reply, when, part)
	for _, p := range patterns {
		a := answer{Pattern: p, send: form}
		if operand != nil && part == nil {
			a.Part, a.constant = constantOf(operand)
		}
		if wanted := form.lacks(a.Part); wanted != "" || operand != nil && a.Part == nil {
			return nil, at.Errorf("`%s` takes %s", name, cmp.Or(wanted, "a field of the reply, a string or an integer"))
		}
		all = append(all, a)
	}
	return all, err
}

// constantOf encodes a string or an integer. For any other term, the type is nil.
func constantOf(t *declare.Term) (*schema.Type, string) {
	switch t.Kind {
	case declare.TermString:
		return &schema.Type{Kind: schema.Bytes}, string(wire.AppendString(nil, t.Text))
	case declare.TermInt:
		return &schema.Type{Kind: schema.Int}, string(wire.AppendInt(nil, t.Number))
	}
	return nil, ""
}

// lacks says what operand the form takes, unless one of type t will do. For none, t is nil.
func (s send) lacks(t *schema.Type) (wanted string) {
	t = t.Present()
	isOneOf := func(t *schema.Type, kinds ...schema.Kind) bool {
		return t != nil && slices.Contains(kinds, t.Present().Kind)
	}
	scalar := isOneOf(t, schema.Int, schema.Bytes, schema.Symbol)
	switch {
	case (s == sendOK || s == sendNull) && t != nil:
		return "nothing"
	case s == sendValue && t == nil:
		return "a field of the reply, or `reply` for all of it"
	case (s == sendBulk || s == sendStatus || s == sendError) && !scalar:
		return "a string or an integer"
	case s == sendMaybe && !isOneOf(t, schema.Seq):
		return "a sequence"
	case s == sendMaybes && (!isOneOf(t, schema.Seq) || !isOneOf(t.Elem, schema.Seq)):
		return "a sequence of sequences"
	case s >= sendMoved && t != nil && !scalar:
		return "the id of a node, or nothing"
	}
	return ""
}

// redirect is a reply that sends its client to the leader.
type redirect struct {
	given  bool
	bars   bool // the node runs no later request of the connection
	leader int  // its index, or -1
}

// render turns a reply's body into RESP, unless it is a redirect.
func (c *Codec) render(e *respio.Encoder, f *form, body []byte, replicas int) redirect {
	if c.renderUsual(e, f, body) {
		return redirect{}
	}
	for i := range f.answers {
		a := &f.answers[i]
		part, ok := a.Match(view(body))
		if !ok {
			continue
		}
		part = cmp.Or(a.constant, part)
		if a.send >= sendMoved {
			return redirect{given: true, bars: a.send == sendBarred, leader: c.leader(a.Part, part, replicas)}
		}
		c.renderPart(e, a, part)
		return redirect{}
	}
	e.Error(errReply)
	return redirect{}
}

// renderPart writes an answer that is no redirect, given its encoded operand.
func (c *Codec) renderPart(e *respio.Encoder, a *answer, part string) {
	in := wire.NewReader(part)
	t, isPresent := a.Part.ReadPresent(&in)
	isPresent = isPresent && !c.isModelValue(in, t)
	switch {
	case !isPresent && a.send == sendError:
		e.Error(errReply)
	case !isPresent, a.send == sendNull:
		e.Null()
	case a.send == sendOK:
		e.OK()
	case a.send == sendBulk:
		e.Bulk(c.text(&in, t))
	case a.send == sendStatus:
		e.Line('+', c.text(&in, t))
	case a.send == sendError:
		e.Error(respio.ForCaller(respio.WithCode(c.text(&in, t)))) // only a redirect bars what follows
	case a.send == sendMaybe:
		c.maybe(e, &in, t)
	case a.send == sendMaybes:
		count := in.Count()
		e.Array(count)
		for range count {
			if item, isPresent := t.Elem.ReadPresent(&in); isPresent {
				c.maybe(e, &in, item)
			} else {
				e.Null()
			}
		}
	default:
		c.value(e, &in, t)
	}
}

// isModelValue reports whether a Symbol follows that is no string: a Str holds NULL as one of its symbols. t may be nil.
func (c *Codec) isModelValue(ahead wire.Reader, t *schema.Type) bool {
	return t != nil && t.Kind == schema.Symbol && c.schema.Symbols[ahead.Uint()].Model
}

// leader is the index of the node that a redirect names, or -1.
func (c *Codec) leader(t *schema.Type, part string, replicas int) int {
	in := wire.NewReader(part)
	t, isPresent := t.ReadPresent(&in)
	if t == nil || !isPresent {
		return -1
	} else if t.Kind == schema.Int {
		return c.index(in.Int(), replicas)
	}
	name := c.text(&in, t)
	for _, id := range []string{name, strconv.Quote(name)} {
		if index, ok := c.nodes[id]; ok {
			return index
		}
	}
	return -1
}

// text reads an Int, a Symbol or Bytes.
func (c *Codec) text(in *wire.Reader, t *schema.Type) string {
	switch t.Kind {
	case schema.Int:
		return strconv.FormatInt(in.Int(), 10)
	case schema.Symbol:
		return c.schema.Symbols[in.Uint()].Text
	}
	return in.Text()
}

// maybe writes the first item of a sequence, or a null.
func (c *Codec) maybe(e *respio.Encoder, in *wire.Reader, t *schema.Type) {
	count := in.Count()
	if count == 0 {
		e.Null()
		return
	}
	c.value(e, in, t.Elem)
	for range count - 1 {
		t.Elem.Skip(in)
	}
}

// value writes a value as its type suggests. A model value is a null.
func (c *Codec) value(e *respio.Encoder, in *wire.Reader, t *schema.Type) {
	switch t.Kind {
	case schema.Bool:
		e.Int(int(in.Byte()))
	case schema.Int:
		e.Head(':', in.Int())
	case schema.Bytes:
		e.Bulk(in.Text())
	case schema.Symbol:
		if symbol := c.schema.Symbols[in.Uint()]; symbol.Model {
			e.Null()
		} else {
			e.Bulk(symbol.Text)
		}
	case schema.Optional:
		c.maybe(e, in, t)
	case schema.Union:
		c.value(e, in, t.ReadMember(in))
	case schema.Boxed:
		c.boxed(e, in)
	case schema.Tuple:
		e.Array(len(t.Items))
		for _, item := range t.Items {
			c.value(e, in, item)
		}
	case schema.Record:
		fields := t.ReadShape(in)
		e.Pairs(len(fields))
		for _, f := range fields {
			e.Bulk(f.Name)
			c.value(e, in, f.Type)
		}
	default:
		c.collection(e, in, t)
	}
}

func (c *Codec) collection(e *respio.Encoder, in *wire.Reader, t *schema.Type) {
	count := t.ReadCount(in)
	if t.Key == nil {
		e.Array(count)
	} else {
		e.Pairs(count)
	}
	for range count {
		if t.Key != nil {
			c.value(e, in, t.Key)
		}
		c.value(e, in, t.Elem)
	}
}

func (c *Codec) boxed(e *respio.Encoder, in *wire.Reader) {
	switch tag := schema.Tag(in.Byte()); tag {
	case schema.TagFalse, schema.TagTrue:
		e.Int(int(tag))
	case schema.TagModel:
		in.Text()
		e.Null()
	default:
		c.value(e, in, tag.Type())
	}
}
