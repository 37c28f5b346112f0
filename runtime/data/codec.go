package data

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"

	"instep/runtime/digest"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

// Digest is the digest of v.
func (v Value) Digest() uint64 {
	sum := digest.EmptyFunc
	switch v.kind {
	case kindModel:
		return digest.Model(v.name())
	case kindBool:
		return digest.Bool(v.Bool())
	case kindInt:
		return digest.Int(v.n)
	case kindString:
		return digest.String(v.name())
	case kindSeq:
		for i, item := range v.Seq().Items() {
			sum += digest.Entry(digest.Int(int64(i+1)), item.Digest())
		}
	case kindFunc:
		for key, value := range v.Func().All() {
			sum += digest.Entry(key.Digest(), value.Digest())
		}
	case kindSet:
		sum = digest.EmptySet
		for x := range v.Set().Keys() {
			sum += digest.Member(x.Digest())
		}
	}
	return sum
}

// Encode appends v as a schema.Boxed.
func (v Value) Encode(b []byte) []byte {
	begin := func(tag schema.Tag, n int64) []byte { return wire.AppendUint(append(b, byte(tag)), uint64(n)) }
	switch v.kind {
	case kindModel:
		return wire.AppendString(append(b, byte(schema.TagModel)), v.name())
	case kindBool:
		return append(b, byte(schema.TagFalse)+byte(v.n))
	case kindInt:
		return wire.AppendInt(append(b, byte(schema.TagInt)), v.n)
	case kindString:
		return wire.AppendString(append(b, byte(schema.TagString)), v.name())
	case kindSeq:
		b = begin(schema.TagSeq, v.Len())
		for _, item := range v.Seq().Items() {
			b = item.Encode(b)
		}
	case kindFunc:
		b = begin(schema.TagFunc, v.Func().Len())
		for key, value := range v.Func().All() {
			b = value.Encode(key.Encode(b))
		}
	case kindSet:
		b = begin(schema.TagSet, v.Set().Len())
		for x := range v.Set().Keys() {
			b = x.Encode(b)
		}
	}
	return b
}

// maxNesting bounds the depth of a decoded value, so that input cannot exhaust the stack.
const maxNesting = 100_000

// Decode reads a schema.Boxed. Its strings are copies.
func Decode(r *wire.Reader) Value { return decode(r, maxNesting) }

func decode(r *wire.Reader, depth int) Value {
	if depth == 0 {
		r.Fail()
	}
	switch tag := schema.Tag(r.Byte()); tag {
	case schema.TagFalse, schema.TagTrue:
		return BoxBool(tag == schema.TagTrue)
	case schema.TagInt:
		return BoxInt(r.Int())
	case schema.TagString:
		return BoxString(strings.Clone(r.Text()))
	case schema.TagModel:
		return BoxModel(strings.Clone(r.Text()))
	case schema.TagSeq:
		var s Seq[Value]
		for n := r.Count(); n > 0 && !r.Bad(); n-- {
			s.Append(decode(r, depth-1))
		}
		return BoxSeq(s)
	case schema.TagSet:
		var s ValueSet
		for n := r.Count(); n > 0 && !r.Bad(); n-- {
			s.Add(decode(r, depth-1))
		}
		return BoxSet(s)
	case schema.TagFunc:
		var m ValueMap
		for n := r.Count(); n > 0 && !r.Bad(); n-- {
			m.Put(decode(r, depth-1), decode(r, depth-1))
		}
		return BoxFunc(m)
	}
	r.Fail()
	return Value{}
}

// Expect reads a count that must be n.
func Expect(r *wire.Reader, n uint64) {
	if r.Uint() != n {
		r.Fail()
	}
}

// IntIn reads an Int that must be in lo..hi, and gives lo if it is not.
func IntIn(r *wire.Reader, lo, hi int64) int64 {
	i := r.Int()
	if i < lo || i > hi {
		r.Fail()
		return lo
	}
	return i
}

// Symbols is a design's literals, in the order of values.
type Symbols []schema.Literal

// Box boxes literal i.
func (s Symbols) Box(i int) Value {
	if s[i].Model {
		return BoxModel(s[i].Text)
	}
	return BoxString(s[i].Text)
}

// Unbox finds the literal that v is.
func (s Symbols) Unbox(v Value) int {
	for i, l := range s {
		if v.kind == kindModel && l.Model || v.kind == kindString && !l.Model {
			if l.Text == v.name() {
				return i
			}
		}
	}
	panic(Failure(fmt.Sprintf("%.200s is not a literal of the design", v)))
}

// Digests gives each literal's digest.
func (s Symbols) Digests() []uint64 {
	digests := make([]uint64, len(s))
	for i := range s {
		digests[i] = s.Box(i).Digest()
	}
	return digests
}

// Report gives v in a form that encoding/json takes: TLA+ text, unless it is a scalar.
func (v Value) Report() any {
	switch v.kind {
	case kindBool:
		return v.Bool()
	case kindInt:
		return v.n
	case kindString:
		return v.name()
	}
	return v.String()
}

var fieldName = regexp.MustCompile(`^\w*[A-Za-z]\w*$`)

// String is ToString(v).
func (v Value) String() string {
	var parts []string
	switch v.kind {
	case kindModel:
		return v.name()
	case kindBool:
		return []string{"FALSE", "TRUE"}[v.n]
	case kindInt:
		return strconv.FormatInt(v.n, 10)
	case kindString:
		return quote(v.name())
	case kindSeq:
		for _, item := range v.Seq().Items() {
			parts = append(parts, item.String())
		}
		return "<<" + strings.Join(parts, ", ") + ">>"
	case kindSet:
		for x := range v.Set().Keys() {
			parts = append(parts, x.String())
		}
		return "{" + strings.Join(parts, ", ") + "}"
	}
	var fields []string
	for key, value := range v.Func().All() {
		text := value.String()
		parts = append(parts, key.String()+" :> "+text)
		if key.kind == kindString && fieldName.MatchString(key.name()) {
			fields = append(fields, key.name()+" |-> "+text)
		}
	}
	if len(fields) == len(parts) {
		return "[" + strings.Join(fields, ", ") + "]"
	}
	return "(" + strings.Join(parts, " @@ ") + ")"
}

var escapes = map[byte]string{'"': `\"`, '\\': `\\`, '\n': `\n`, '\t': `\t`, '\r': `\r`, '\f': `\f`}

func quote(s string) string {
	b := []byte{'"'}
	for _, c := range []byte(s) {
		if escape, ok := escapes[c]; ok {
			b = append(b, escape...)
		} else if c < ' ' || c > '~' {
			b = fmt.Appendf(b, `\x%02x`, c)
		} else {
			b = append(b, c)
		}
	}
	return string(append(b, '"'))
}

// PrintLine writes a line to standard error. A host replaces it, before its nodes run, with one that does not wait.
var PrintLine = func(text string) { fmt.Fprintln(os.Stderr, text) }

// Print is Print(text, value). It writes to standard error, even if the step is then abandoned.
func Print[T any](text string, value T) T {
	PrintLine(text)
	return value
}
