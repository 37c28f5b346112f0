package workload

import (
	"encoding/base64"
	"encoding/json"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"instep/runtime/schema"
)

// This file draws requests for a port that speaks JSON.

// maxDepth is the nesting below which collections are empty.
const maxDepth = 4

var boxedTypes = []*schema.Type{{Kind: schema.Bool}, {Kind: schema.Int}, {Kind: schema.Int}, {Kind: schema.Bytes}, {Kind: schema.Bytes},
	{Kind: schema.Seq, Elem: &schema.Type{Kind: schema.Int}}}

// Sample draws a request for a port that speaks JSON, with no cluster.
func (d *Description) Sample(port int, random *rand.Rand) string {
	p := &d.Ports[port]
	if len(p.Examples) > 0 && random.IntN(2) == 0 {
		return pick(random, p.Examples)[0]
	}
	s := source{Description: d, Options: &Options{}, rand: random, tag: &tag{name: NameMark}}
	return s.value(p.Read, "body", 0)
}

// value draws JSON text of type t, for the field with this name.
func (s *source) value(t *schema.Type, field string, depth int) string {
	switch t.Kind {
	case schema.Bool:
		return strconv.FormatBool(s.rand.IntN(2) == 0)
	case schema.Int:
		if codes := s.Codes[field]; len(codes) > 0 && !s.Steady && s.rand.IntN(3) == 0 {
			return strconv.FormatInt(pick(s.rand, codes), 10)
		}
		return strconv.FormatInt(s.integer(math.MinInt64, math.MaxInt64), 10)
	case schema.Symbol:
		return quote(s.symbol(field))
	case schema.Bytes:
		if words := s.Words[field]; len(words) > 0 && s.rand.IntN(4) > 0 {
			return quote(pick(s.rand, words))
		}
		return quote(s.lengthen(s.text(1), maxLength/2))
	case schema.Optional:
		if s.rand.IntN(4) == 0 {
			return "null"
		}
		return s.value(t.Elem, field, depth)
	case schema.Boxed:
		return s.value(pick(s.rand, boxedTypes), field, depth)
	case schema.Tuple:
		var items []string
		for _, item := range t.Items {
			items = append(items, s.value(item, field, depth+1))
		}
		return "[" + strings.Join(items, ",") + "]"
	case schema.Record:
		var fields []string
		for _, f := range pick(s.rand, t.Shapes) {
			fields = append(fields, quote(f.Name)+":"+s.value(f.Type, f.Name, depth+1))
		}
		return "{" + strings.Join(fields, ",") + "}"
	}
	return "[" + strings.Join(s.items(t, field, depth+1), ",") + "]"
}

// items draws the elements of a sequence or a set, or the pairs of a function.
func (s *source) items(t *schema.Type, field string, depth int) (items []string) {
	if depth > maxDepth {
		return nil
	}
	var keys []string
	for range s.count() {
		item := s.value(t.Elem, field, depth)
		key := item
		if t.Key != nil {
			key = s.value(t.Key, field, depth)
			item = "[" + key + "," + item + "]"
		}
		if t.Kind == schema.Seq || !slices.Contains(keys, key) {
			keys = append(keys, key)
			items = append(items, item)
		}
	}
	return items
}

// symbol draws a Str: usually one that the design expects in the field, and else any that the port takes.
func (s *source) symbol(field string) string {
	words := slices.DeleteFunc(slices.Clone(s.Words[field]), func(word string) bool {
		return !slices.Contains(s.Symbols, schema.Literal{Text: word})
	})
	if len(words) > 0 && !s.goesToExtremes() {
		return pick(s.rand, words)
	}
	taken := slices.DeleteFunc(slices.Clone(s.Symbols), func(l schema.Literal) bool { return l.Model })
	if len(taken) == 0 {
		return ""
	}
	return pick(s.rand, taken).Text
}

// commandOf names a request by its port, and by the first word in it with which the design compares a field.
func (d *Description) commandOf(port int, request string) string {
	var fields map[string]json.RawMessage
	if json.Unmarshal([]byte(request), &fields) != nil {
		fields = map[string]json.RawMessage{"body": json.RawMessage(request)}
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		for _, word := range d.Words[name] {
			if quote(word) == string(fields[name]) {
				return d.Ports[port].Name + " " + quote(word)
			}
		}
	}
	return d.Ports[port].Name
}

func quote(text string) string {
	if !utf8.ValidString(text) {
		return `{"base64":"` + base64.StdEncoding.EncodeToString([]byte(text)) + `"}`
	}
	quoted, _ := json.Marshal(text) // a string always has a form
	return string(quoted)
}
