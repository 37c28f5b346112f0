package jsonport

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"instep/runtime/schema"
	"instep/runtime/wire"
)

// Encode turns JSON text into a body of type t.
func Encode(s *schema.Schema, t *schema.Type, text []byte) (string, error) {
	if !utf8.Valid(text) {
		// The library would put a replacement character in their place, and so change the data.
		return "", errors.New(`the text is not UTF-8; send other bytes as {"base64": "..."}`)
	}
	var value any
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	if err := decoder.Decode(&value); err != nil {
		return "", err
	}
	if len(bytes.Trim(text[decoder.InputOffset():], " \t\r\n")) > 0 {
		return "", errors.New("the text is more than one JSON value")
	}
	e := encoder{symbols: s.Symbols}
	err := e.value(t, value, 0)
	return string(e.b), err
}

const maxDepth = 64

var boxed = &schema.Type{Kind: schema.Boxed}

type encoder struct {
	symbols []schema.Literal
	b       []byte
}

func (e *encoder) value(t *schema.Type, value any, depth int) error {
	switch {
	case depth > maxDepth:
		return errors.New("the value is nested too deeply")
	case t.Kind == schema.Boxed:
		return e.boxed(value, depth)
	case t.Kind == schema.Optional:
		if e.b = wire.AppendBool(e.b, value != nil); value == nil {
			return nil
		}
		return e.value(t.Elem, value, depth)
	}
	switch v := value.(type) {
	case bool:
		if t.Kind == schema.Bool {
			e.b = wire.AppendBool(e.b, v)
			return nil
		}
	case json.Number:
		if n, err := v.Int64(); err == nil && t.Kind == schema.Int {
			e.b = wire.AppendInt(e.b, n)
			return nil
		}
	case string:
		if i := slices.IndexFunc(e.symbols, func(l schema.Literal) bool { return l.Text == v }); i >= 0 && t.Kind == schema.Symbol {
			e.b = wire.AppendUint(e.b, uint64(i))
			return nil
		} else if t.Kind == schema.Bytes {
			e.b = wire.AppendString(e.b, v)
			return nil
		}
	case []any:
		if t.Kind == schema.Seq || t.Kind == schema.Set || t.Kind == schema.Func || t.Kind == schema.Tuple && len(v) == len(t.Items) {
			return e.list(t, v, depth+1)
		}
	case map[string]any:
		if text, ok := v["base64"].(string); ok && len(v) == 1 && t.Kind == schema.Bytes {
			raw, err := base64.StdEncoding.DecodeString(text)
			e.b = wire.AppendString(e.b, string(raw))
			return err
		} else if t.Kind == schema.Record {
			return e.record(t, v, depth+1)
		}
	}
	text, _ := json.Marshal(value)
	if _, isText := value.(string); isText && t.Kind == schema.Symbol {
		return fmt.Errorf("%.40s is not a string that the design's compiled code names, as a Str must be", text)
	}
	return fmt.Errorf("%.40s is not a value of the design's type %s", text, t.Kind)
}

func (e *encoder) list(t *schema.Type, items []any, depth int) error {
	if t.Kind != schema.Tuple {
		e.b = wire.AppendUint(e.b, uint64(len(items)))
	}
	if t.Kind == schema.Set || t.Kind == schema.Func {
		return e.unordered(t, items, depth)
	}
	for i, item := range items {
		itemType := t.Elem
		if t.Kind == schema.Tuple {
			itemType = t.Items[i]
		}
		if err := e.value(itemType, item, depth); err != nil {
			return err
		}
	}
	return nil
}

// unordered writes a set's elements or a function's pairs in the order of their bytes.
// Equal values then have equal bytes, so a repeat is found also if it is a set in another order.
func (e *encoder) unordered(t *schema.Type, items []any, depth int) error {
	values := make(map[string]string, len(items)) // by key; a set's are empty
	for _, item := range items {
		var key, value string
		var err error
		switch pair, _ := item.([]any); {
		case t.Kind == schema.Set:
			key, err = e.apart(t.Elem, item, depth)
		case len(pair) == 2:
			if key, err = e.apart(t.Key, pair[0], depth); err == nil {
				value, err = e.apart(t.Elem, pair[1], depth)
			}
		default:
			err = errors.New("a function is a list of [key, value] pairs")
		}
		if err != nil {
			return err
		}
		if _, repeated := values[key]; repeated {
			return errors.New("a set's element or a function's key is repeated")
		}
		values[key] = value
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		e.b = append(append(e.b, key...), values[key]...)
	}
	return nil
}

// apart gives a value's bytes, and writes nothing.
func (e *encoder) apart(t *schema.Type, value any, depth int) (string, error) {
	start := len(e.b)
	err := e.value(t, value, depth)
	encoded := string(e.b[start:])
	e.b = e.b[:start]
	return encoded, err
}

func (e *encoder) record(t *schema.Type, object map[string]any, depth int) error {
	var wanted []string
	given := slices.Sorted(maps.Keys(object))
	for i, shape := range t.Shapes {
		var names []string
		for _, f := range shape {
			names = append(names, f.Name)
		}
		if wanted = append(wanted, "{"+strings.Join(names, ", ")+"}"); !slices.Equal(names, given) {
			continue
		}
		if len(t.Shapes) > 1 {
			e.b = wire.AppendUint(e.b, uint64(i))
		}
		for _, f := range shape {
			if err := e.value(f.Type, object[f.Name], depth); err != nil {
				return fmt.Errorf("%s: %w", f.Name, err)
			}
		}
		return nil
	}
	return fmt.Errorf("the object's fields must be %s", strings.Join(wanted, " or "))
}

func (e *encoder) boxed(value any, depth int) error {
	tag, t := schema.TagSeq, &schema.Type{Kind: schema.Seq, Elem: boxed}
	switch v := value.(type) {
	case bool:
		e.b = wire.AppendBool(e.b, v) // the two tags
		return nil
	case json.Number:
		tag, t.Kind = schema.TagInt, schema.Int
	case string:
		tag, t.Kind = schema.TagString, schema.Bytes
	case map[string]any:
		var pairs []any
		if len(v) == 0 {
			value = pairs // the empty function is the empty sequence
			break
		}
		for _, name := range slices.Sorted(maps.Keys(v)) {
			pairs = append(pairs, []any{name, v[name]})
		}
		tag, t.Kind, t.Key, value = schema.TagFunc, schema.Func, boxed, pairs
	}
	e.b = append(e.b, byte(tag))
	return e.value(t, value, depth)
}

// Decode turns a body of type t into JSON text.
func Decode(s *schema.Schema, t *schema.Type, body string) json.RawMessage {
	d := decoder{symbols: s.Symbols, in: wire.NewReader(body)}
	text, _ := json.Marshal(d.value(t)) // it holds only what JSON has
	return text
}

type decoder struct {
	symbols []schema.Literal
	in      wire.Reader
}

func (d *decoder) value(t *schema.Type) any {
	switch t.Kind {
	case schema.Bool:
		return d.in.Bool()
	case schema.Int:
		return d.in.Int()
	case schema.Symbol:
		return d.symbols[d.in.Uint()].Text
	case schema.Bytes:
		text := d.in.Text()
		if !utf8.ValidString(text) {
			return map[string][]byte{"base64": []byte(text)}
		}
		return text
	case schema.Optional:
		if d.in.Bool() {
			return d.value(t.Elem)
		}
		return nil
	case schema.Record:
		shape, object := t.Shapes[0], map[string]any{}
		if len(t.Shapes) > 1 {
			shape = t.Shapes[d.in.Uint()]
		}
		for _, f := range shape {
			object[f.Name] = d.value(f.Type)
		}
		return object
	case schema.Boxed:
		return d.boxed()
	}
	return d.list(t)
}

func (d *decoder) list(t *schema.Type) []any {
	items := []any{}
	if t.Kind == schema.Tuple {
		for _, item := range t.Items {
			items = append(items, d.value(item))
		}
		return items
	}
	if t.Kind == schema.Log {
		d.in.Int()
	}
	for range d.in.Count() {
		if t.Kind == schema.Func {
			items = append(items, []any{d.value(t.Key), d.value(t.Elem)})
		} else {
			items = append(items, d.value(t.Elem))
		}
	}
	return items
}

func (d *decoder) boxed() any {
	switch tag := schema.Tag(d.in.Byte()); tag {
	case schema.TagFalse, schema.TagTrue:
		return tag == schema.TagTrue
	case schema.TagInt:
		return d.in.Int()
	case schema.TagString, schema.TagModel:
		return d.value(&schema.Type{Kind: schema.Bytes})
	case schema.TagFunc:
		pairs, object := d.list(&schema.Type{Kind: schema.Func, Key: boxed, Elem: boxed}), map[string]any{}
		for _, pair := range pairs {
			name, ok := pair.([]any)[0].(string)
			if !ok {
				return pairs
			}
			object[name] = pair.([]any)[1]
		}
		return object
	}
	return d.list(&schema.Type{Kind: schema.Seq, Elem: boxed})
}
