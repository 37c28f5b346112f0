package jsonport

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"instep/runtime/schema"
	"instep/runtime/wire"
)

// Encode turns JSON text into a body of type t.
func Encode(s *schema.Schema, t *schema.Type, text []byte) (string, error) {
	return new(encoder).encode(s, t, text)
}

// EncodeReply is Encode for what Decode gave, in which a string may also be the name of a model value.
func EncodeReply(s *schema.Schema, t *schema.Type, text []byte) (string, error) {
	return (&encoder{isReply: true}).encode(s, t, text)
}

const maxDepth = 64

// unset is the model value that null stands for.
var unset = schema.Literal{Text: "defaultInitValue", Model: true}

var boxed = &schema.Type{Kind: schema.Boxed}

// encoder goes from text to a body as the type directs. It keeps its space from one to the next.
type encoder struct {
	design  *schema.Schema
	symbols []schema.Literal
	b       []byte
	members []member // of the arrays and objects that are open, outermost first
	isReply bool
}

// encode gives errSyntax if the text is not JSON, whatever else is wrong with it.
func (e *encoder) encode(s *schema.Schema, t *schema.Type, text []byte) (string, error) {
	if cap(e.b) > keptSpace || cap(e.members) > keptSpace {
		*e = encoder{isReply: e.isReply}
	}
	e.design = s
	e.symbols = s.Symbols
	e.b = e.b[:0]
	e.members = e.members[:0]
	err := errSyntax
	if value, rest := cut(text); len(value) > 0 && len(rest) == 0 {
		err = e.value(t, value, 0)
	}
	switch {
	case err == nil:
		return string(e.b), nil
	case !json.Valid(text):
		return "", errSyntax
	case !utf8.Valid(text):
		return "", errors.New(`the text is not UTF-8; send other bytes as {"base64": "..."}`)
	case hasLoneSurrogate(text):
		return "", errors.New(`a string has half of a surrogate pair; send bytes that are not UTF-8 as {"base64": "..."}`)
	}
	return "", err
}

// value encodes a value that cut gave.
func (e *encoder) value(t *schema.Type, text []byte, depth int) error {
	switch first := text[0]; {
	case depth > maxDepth:
		return errors.New("the value is nested too deeply")
	case t.Kind == schema.Boxed:
		return e.boxed(text, depth)
	case t.Kind == schema.Optional:
		e.b = wire.AppendBool(e.b, string(text) != "null")
		if string(text) == "null" {
			return nil
		}
		return e.value(t.Elem, text, depth)
	case first == '[' || first == '{':
		return e.nested(t, text, depth)
	case first == '"':
		return e.text(t, text)
	case t.Kind == schema.Symbol && string(text) == "null" && e.isReply && e.symbol(unset):
		return nil
	case t.Kind == schema.Bool && (string(text) == "true" || string(text) == "false"):
		e.b = wire.AppendBool(e.b, first == 't')
		return nil
	case t.Kind == schema.Int:
		if n, ok := integerOf(text); ok {
			e.b = wire.AppendInt(e.b, n)
			return nil
		}
	}
	return mismatch(t, text)
}

func mismatch(t *schema.Type, text []byte) error {
	return fmt.Errorf("%.40s is not a value of the design's type %s", string(text), t.Kind)
}

// integerOf refuses the plus sign and the leading zeros that strconv takes and JSON does not.
func integerOf(text []byte) (n int64, ok bool) {
	digits := text
	if text[0] == '-' {
		digits = text[1:]
	}
	n, err := strconv.ParseInt(string(text), 10, 64)
	return n, err == nil && text[0] != '+' && (digits[0] != '0' || len(digits) == 1)
}

func (e *encoder) text(t *schema.Type, text []byte) error {
	content, ok := unquote(text)
	switch {
	case !ok:
		return errSyntax
	case t.Kind == schema.Bytes:
		e.appendBytes(content)
		return nil
	case t.Kind != schema.Symbol:
		return mismatch(t, text)
	case e.symbol(schema.Literal{Text: string(content)}), e.isReply && e.symbol(schema.Literal{Text: string(content), Model: true}):
		return nil
	}
	return fmt.Errorf("%.40s is not a string that the design's compiled code names; to accept any string, make this a Bytes in the port's @type, and not a Str", string(text))
}

// symbol writes a literal, if the design has it.
func (e *encoder) symbol(l schema.Literal) bool {
	i := slices.Index(e.symbols, l)
	if i >= 0 {
		e.b = wire.AppendUint(e.b, uint64(i))
	}
	return i >= 0
}

func (e *encoder) appendBytes(content []byte) {
	e.b = append(wire.AppendUint(e.b, uint64(len(content))), content...)
}

// nested encodes an array or an object.
func (e *encoder) nested(t *schema.Type, text []byte, depth int) (err error) {
	outer := len(e.members)
	e.members, err = split(e.members, text)
	if err != nil {
		return err
	}
	switch members, isArray := e.members[outer:], text[0] == '['; {
	case !isArray && t.Kind == schema.Record:
		err = e.record(t, members, depth+1)
	case !isArray && t.Kind == schema.Bytes && len(members) == 1 && string(members[0].name) == "base64":
		err = e.base64(members[0].text)
	case isArray && (t.Kind == schema.Seq || t.Kind == schema.Tuple && len(members) == len(t.Items)):
		err = e.list(t, members, depth+1)
	case isArray && (t.Kind == schema.Set || t.Kind == schema.Func):
		err = e.unordered(t, members, depth+1)
	default:
		err = mismatch(t, text)
	}
	e.members = e.members[:outer]
	return err
}

func (e *encoder) base64(text []byte) error {
	content, ok := unquote(text)
	if !ok {
		return errors.New("base64 takes a string")
	}
	raw, err := base64.StdEncoding.AppendDecode(nil, content)
	e.appendBytes(raw)
	return err
}

func (e *encoder) list(t *schema.Type, items []member, depth int) error {
	if t.Kind != schema.Tuple {
		e.b = wire.AppendUint(e.b, uint64(len(items)))
	}
	for i, item := range items {
		itemType := t.Elem
		if t.Kind == schema.Tuple {
			itemType = t.Items[i]
		}
		if err := e.value(itemType, item.text, depth); err != nil {
			return err
		}
	}
	return nil
}

// unordered writes a set's elements or a function's pairs in the order of their bytes.
// Equal values then have equal bytes, so a repeat is found also if it is a set in another order.
func (e *encoder) unordered(t *schema.Type, items []member, depth int) error {
	values := make(map[string]string, len(items)) // by key; a set's are empty
	for _, item := range items {
		key, value, err := e.element(t, item.text, depth)
		if err != nil {
			return err
		}
		if _, repeated := values[key]; repeated {
			return errors.New("a set's element or a function's key is repeated")
		}
		values[key] = value
	}
	e.b = wire.AppendUint(e.b, uint64(len(items)))
	for _, key := range slices.Sorted(maps.Keys(values)) {
		e.b = append(append(e.b, key...), values[key]...)
	}
	return nil
}

// element gives the bytes of a set's element, or of a function's key and value.
func (e *encoder) element(t *schema.Type, text []byte, depth int) (key, value string, err error) {
	if t.Kind == schema.Set {
		key, err = e.apart(t.Elem, text, depth)
		return key, "", err
	}
	pair, err := split(nil, text)
	if text[0] != '[' || err != nil || len(pair) != 2 {
		return "", "", errors.New("a function is a list of [key, value] pairs")
	}
	key, err = e.apart(t.Key, pair[0].text, depth)
	if err == nil {
		value, err = e.apart(t.Elem, pair[1].text, depth)
	}
	return key, value, err
}

// apart gives a value's bytes, and writes nothing.
func (e *encoder) apart(t *schema.Type, text []byte, depth int) (string, error) {
	start := len(e.b)
	err := e.value(t, text, depth)
	encoded := string(e.b[start:])
	e.b = e.b[:start]
	return encoded, err
}

// record takes the shape that has just the object's fields. Of a field that is given twice, the last counts.
func (e *encoder) record(t *schema.Type, object []member, depth int) (err error) {
	shape := shapeOf(t, object)
	if shape < 0 {
		object, err = distinct(object)
		if err != nil {
			return err
		}
		shape = shapeOf(t, object)
		if shape < 0 {
			return e.olderRecord(t, object, depth)
		}
	}
	if len(t.Shapes) > 1 {
		e.b = wire.AppendUint(e.b, uint64(shape))
	}
	for _, f := range t.Shapes[shape] {
		if err := e.value(f.Type, find(object, f.Name).text, depth); err != nil {
			return fmt.Errorf("%s: %w", f.Name, err)
		}
	}
	return nil
}

func shapeOf(t *schema.Type, object []member) int {
	lacks := func(f schema.Field) bool { return find(object, f.Name) == nil }
	return slices.IndexFunc(t.Shapes, func(shape []schema.Field) bool {
		return len(shape) == len(object) && !slices.ContainsFunc(shape, lacks)
	})
}

func errFields(t *schema.Type) error {
	var wanted []string
	for _, shape := range t.Shapes {
		var names []string
		for _, f := range shape {
			names = append(names, f.Name)
		}
		wanted = append(wanted, "{"+strings.Join(names, ", ")+"}")
	}
	return fmt.Errorf("the object's fields must be %s", strings.Join(wanted, " or "))
}

func (e *encoder) boxed(text []byte, depth int) error {
	tag := schema.TagInt
	switch text[0] {
	case 't', 'f':
		return e.value(&schema.Type{Kind: schema.Bool}, text, depth) // the two tags
	case '{':
		return e.boxedRecord(text, depth)
	case '"':
		tag = schema.TagString
	case '[':
		tag = schema.TagSeq
	}
	if string(text) == "null" {
		e.b = wire.AppendString(append(e.b, byte(schema.TagModel)), unset.Text)
		return nil
	}
	e.b = append(e.b, byte(tag))
	return e.value(tag.Type(), text, depth)
}

func (e *encoder) boxedRecord(text []byte, depth int) error {
	object, err := split(nil, text)
	if err == nil {
		object, err = distinct(object)
	}
	tag := schema.TagFunc
	if len(object) == 0 {
		tag = schema.TagSeq // the empty function is the empty sequence
	}
	e.b = wire.AppendUint(append(e.b, byte(tag)), uint64(len(object)))
	for i := 0; i < len(object) && err == nil; i++ {
		e.b = append(e.b, byte(schema.TagString))
		e.appendBytes(object[i].name)
		err = e.value(boxed, object[i].text, depth+1)
	}
	return err
}
