package declare

import (
	"slices"
	"strings"

	"instep/runtime/schema"
	"instep/runtime/wire"
)

// Pattern recognizes some replies of one shape, and finds one of their parts.
type Pattern struct {
	// Part is the type of that part, or nil if none was asked for.
	Part  *schema.Type
	tests []test
}

// test is what a pattern does with the next value of a body.
type test struct {
	kind  testKind
	bytes string
	typ   *schema.Type
}

type testKind uint8

const (
	expectBytes testKind = iota
	markPart             // takes no value
	skipNumber
	skipCollection // whose empty value is one zero byte
	skipValue
)

// NewPatterns compiles the replies of type t that match when, and have the part that a name gives. Either may be nil.
// It gives a pattern for each shape that such a reply can have.
func NewPatterns(s *schema.Schema, t *schema.Type, when, part *Term) ([]Pattern, error) {
	c := patternCompiler{schema: s, part: part}
	var path []string
	if part != nil {
		path = part.Path()
	}
	patterns, err := c.value(t, when, path, part != nil)
	for i := range patterns {
		tests := &patterns[i].tests
		for len(*tests) > 0 && (*tests)[len(*tests)-1].kind >= skipNumber {
			*tests = (*tests)[:len(*tests)-1]
		}
	}
	return patterns, err
}

type patternCompiler struct {
	schema *schema.Schema
	part   *Term
}

// value gives the patterns for a value that must match when, if that is not nil. If wanted is set, the part is at path inside it.
func (c patternCompiler) value(t *schema.Type, when *Term, path []string, wanted bool) ([]Pattern, error) {
	switch {
	case wanted && len(path) == 0:
		rest, err := c.value(t, when, nil, false)
		return followed([]Pattern{{Part: t, tests: []test{{kind: markPart}}}}, rest), err
	case !wanted && when == nil:
		return only(skipping(t)), nil
	case t.Kind == schema.Optional:
		rest, err := c.value(t.Elem, when, path, wanted)
		return followed(only(test{bytes: string(wire.AppendBool(nil, true))}), rest), err
	case t.Kind == schema.Record && (when == nil || when.Kind == TermRecord):
		return c.record(t, when, path)
	case wanted && t.Kind == schema.Boxed:
		return nil, c.part.Errorf("the type of this part of the reply is not known").Hintf("give the port's variable a @type")
	case wanted:
		return nil, c.part.Errorf("%s has no field `%s`", Describe(t), path[0])
	}
	constant, err := NewTemplate(c.schema, t, when)
	if err != nil {
		return nil, err
	}
	return only(test{bytes: string(constant.Append(nil, nil))}), nil
}

func (c patternCompiler) record(t *schema.Type, when *Term, path []string) (all []Pattern, first error) {
	at := c.part
	fields := slices.Clone(path[:min(1, len(path))])
	if when != nil {
		fields = append(fields, when.Fields...)
	}
	if when != nil && len(shapesWith(t, when.Fields)) == 0 {
		at = when
	}
	shapes := shapesWith(t, fields)
	if len(shapes) == 0 {
		return nil, at.Errorf("no reply has the fields %s", strings.Join(fields, ", ")).Hintf("the design has %s here", Describe(t))
	}
	for _, shape := range shapes {
		// A field may have another type in each shape, and need fit only one.
		patterns, err := c.shape(t, shape, when, path)
		if first == nil {
			first = err
		}
		all = append(all, patterns...)
	}
	if len(all) > 0 {
		return all, nil
	}
	return nil, first
}

func (c patternCompiler) shape(t *schema.Type, shape int, when *Term, path []string) ([]Pattern, error) {
	patterns := []Pattern{{}}
	if len(t.Shapes) > 1 {
		patterns = only(test{bytes: string(wire.AppendUint(nil, uint64(shape)))})
	}
	for _, f := range t.Shapes[shape] {
		var inner []string
		wanted := len(path) > 0 && path[0] == f.Name
		if wanted {
			inner = path[1:]
		}
		next, err := c.value(f.Type, when.field(f.Name), inner, wanted)
		if err != nil {
			return nil, err
		}
		patterns = followed(patterns, next)
	}
	return patterns, nil
}

func only(t test) []Pattern { return []Pattern{{tests: []test{t}}} }

func skipping(t *schema.Type) test {
	switch {
	case t.Kind == schema.Bool || t.Kind == schema.Int || t.Kind == schema.Symbol:
		return test{kind: skipNumber}
	case slices.Contains(emptyIsZero, t.Kind):
		return test{kind: skipCollection, typ: t}
	}
	return test{kind: skipValue, typ: t}
}

// followed gives each of firsts, followed by each of seconds.
func followed(firsts, seconds []Pattern) (all []Pattern) {
	for _, first := range firsts {
		for _, second := range seconds {
			if second.Part == nil {
				second.Part = first.Part
			}
			second.tests = slices.Concat(first.tests, second.tests)
			all = append(all, second)
		}
	}
	return all
}

// Match gives the body from its part onwards.
func (p *Pattern) Match(body string) (part string, ok bool) {
	for i := range p.tests {
		if body == "" {
			return part, false
		}
		switch t := &p.tests[i]; {
		case t.kind == expectBytes:
			if body[0] != t.bytes[0] || len(t.bytes) > 1 && !strings.HasPrefix(body, t.bytes) {
				return "", false
			}
			body = body[len(t.bytes):]
		case t.kind == markPart:
			part = body
		case t.kind == skipNumber:
			for len(body) > 1 && body[0] >= 0x80 {
				body = body[1:]
			}
			body = body[1:]
		case t.kind == skipCollection && body[0] == 0:
			body = body[1:]
		default:
			in := wire.NewReader(body)
			t.typ.Skip(&in)
			body = in.Rest()
		}
	}
	return part, true
}

// Plainest gives the first bytes of the pattern's replies whose other values before and among those that it tests
// are zero or empty, and where the part begins. It is not ok if one of those values has a type that cannot be so.
func (p *Pattern) Plainest() (prefix string, partAt int, ok bool) {
	for _, t := range p.tests {
		switch t.kind {
		case expectBytes:
			prefix += t.bytes
		case markPart:
			partAt = len(prefix)
		case skipNumber, skipCollection:
			prefix += "\x00"
		default:
			return "", 0, false
		}
	}
	return prefix, partAt, true
}

// Excludes reports whether it is certain that no reply matches both patterns: they expect different bytes in one place.
func (p *Pattern) Excludes(other *Pattern) bool {
	isMark := func(t test) bool { return t.kind == markPart }
	ours := slices.DeleteFunc(slices.Clone(p.tests), isMark)
	theirs := slices.DeleteFunc(slices.Clone(other.tests), isMark)
	for i := range min(len(ours), len(theirs)) {
		if a, b := ours[i], theirs[i]; a != b {
			n := min(len(a.bytes), len(b.bytes))
			return a.bytes[:n] != b.bytes[:n]
		}
	}
	return false
}
