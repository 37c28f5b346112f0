package jsonport

import (
	"encoding/base64"
	"encoding/json"
	"strconv"
	"strings"
	"unicode/utf8"

	"instep/runtime/schema"
	"instep/runtime/wire"
)

// Decode turns a body of type t into JSON text.
func Decode(s *schema.Schema, t *schema.Type, body string) json.RawMessage {
	return appendDecoded(nil, s, t, body)
}

func appendDecoded(b []byte, s *schema.Schema, t *schema.Type, body string) []byte {
	d := decoder{symbols: s.Symbols, in: wire.NewReader(body), b: b}
	d.value(t)
	return d.b
}

type decoder struct {
	symbols []schema.Literal
	in      wire.Reader
	b       []byte
}

func (d *decoder) value(t *schema.Type) {
	switch t.Kind {
	case schema.Bool:
		d.b = strconv.AppendBool(d.b, d.in.Bool())
	case schema.Int:
		d.b = strconv.AppendInt(d.b, d.in.Int(), 10)
	case schema.Symbol:
		d.literal(d.symbols[d.in.Uint()])
	case schema.Bytes:
		d.b = appendText(d.b, d.in.Text())
	case schema.Optional:
		if d.in.Bool() {
			d.value(t.Elem)
		} else {
			d.b = append(d.b, "null"...)
		}
	case schema.Union:
		d.value(t.ReadMember(&d.in))
	case schema.Record:
		d.b = append(d.b, '{')
		for _, f := range t.ReadShape(&d.in) {
			d.field(f.Name, f.Type)
		}
		d.close('}')
	case schema.Boxed:
		d.boxed()
	default:
		d.list(t)
	}
}

// literal writes a string, or a model value's name.
func (d *decoder) literal(l schema.Literal) {
	if l == unset {
		d.b = append(d.b, "null"...)
	} else {
		d.b = appendText(d.b, l.Text)
	}
}

// item writes a value, and a comma that close takes back from the last.
func (d *decoder) item(t *schema.Type) {
	d.value(t)
	d.b = append(d.b, ',')
}

func (d *decoder) field(name string, t *schema.Type) {
	d.b = append(appendText(d.b, name), ':')
	d.item(t)
}

func (d *decoder) close(mark byte) {
	if d.b[len(d.b)-1] == ',' {
		d.b = d.b[:len(d.b)-1]
	}
	d.b = append(d.b, mark)
}

func (d *decoder) list(t *schema.Type) {
	d.b = append(d.b, '[')
	switch t.Kind {
	case schema.Tuple:
		for _, item := range t.Items {
			d.item(item)
		}
	case schema.Func:
		for range t.ReadCount(&d.in) {
			d.b = append(d.b, '[')
			d.item(t.Key)
			d.value(t.Elem)
			d.b = append(d.b, ']', ',')
		}
	default:
		for range t.ReadCount(&d.in) {
			d.item(t.Elem)
		}
	}
	d.close(']')
}

func (d *decoder) boxed() {
	switch tag := schema.Tag(d.in.Byte()); {
	case tag == schema.TagFalse || tag == schema.TagTrue:
		d.b = strconv.AppendBool(d.b, tag == schema.TagTrue)
	case tag == schema.TagModel:
		d.literal(schema.Literal{Text: d.in.Text(), Model: true})
	case tag == schema.TagFunc && hasOnlyNames(d.in):
		d.b = append(d.b, '{')
		for range d.in.Count() {
			d.in.Byte()
			d.field(d.in.Text(), boxed)
		}
		d.close('}')
	default:
		d.value(tag.Type())
	}
}

// hasOnlyNames reports whether every key of the boxed function that comes next could name an object's field.
func hasOnlyNames(in wire.Reader) bool {
	for range in.Count() {
		if tag := schema.Tag(in.Byte()); tag != schema.TagString && tag != schema.TagModel || !utf8.ValidString(in.Text()) {
			return false
		}
		boxed.Skip(&in)
	}
	return true
}

// unescaped says which bytes encoding/json writes as they are, whatever follows them.
var unescaped = func() (is [256]bool) {
	for c := ' '; c < utf8.RuneSelf; c++ {
		is[c] = c != '"' && c != '\\' && c != '<' && c != '>' && c != '&'
	}
	return is
}()

// appendText writes a string, or an object for bytes that are not UTF-8.
func appendText(b []byte, text string) []byte {
	for i := range len(text) {
		if unescaped[text[i]] {
			continue
		} else if !utf8.ValidString(text) {
			return append(base64.StdEncoding.AppendEncode(append(b, `{"base64":"`...), []byte(text)), `"}`...)
		}
		quoted, _ := json.Marshal(strings.Clone(text)) // a string has no error
		return append(b, quoted...)
	}
	return append(append(append(b, '"'), text...), '"')
}
