package convert

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"instep/runtime/schema"
	"instep/runtime/wire"
)

// converter copies values from one schema's encoding to another's.
type converter struct {
	from, to *schema.Schema
	fields   schema.Fields // that a record may gain or lose
	// route is set for stored data, of which nothing may be lost. A message may lose what its receiver does not know.
	route *schema.Route
	in    wire.Reader
	out   []byte
	err   error
	// sink, if set, takes out bit by bit. It cannot while some containers are watching their keys.
	sink     io.Writer
	watching int
}

var boxedType = &schema.Type{Kind: schema.Boxed}

func newConverter(from, to *schema.Schema) *converter {
	return &converter{from: from, to: to, fields: schema.FieldsBetween(from, to)}
}

// AppendBoxed appends a boxed value as a value of type t, which is of the design s.
func AppendBoxed(b []byte, s *schema.Schema, t *schema.Type, boxed []byte) ([]byte, error) {
	typed, err := newConverter(s, s).whole(string(boxed), boxedType, t)
	return append(b, typed...), err
}

// whole converts one encoded value. The result is valid until the next call.
func (c *converter) whole(encoded string, from, to *schema.Type) ([]byte, error) {
	c.in = wire.NewReader(encoded)
	c.out = c.out[:0]
	c.err = nil
	c.value(from, to)
	if c.in.Bad() || c.in.Rest() != "" {
		c.fail("a value is malformed")
	}
	return c.out, c.err
}

func (c *converter) fail(format string, args ...any) {
	if c.err == nil {
		c.err = fmt.Errorf(format, args...)
	}
	c.in.Fail()
}

func (c *converter) count() int {
	n := c.in.Count()
	c.out = wire.AppendUint(c.out, uint64(n))
	return n
}

func (c *converter) value(from, to *schema.Type) {
	switch {
	case c.in.Bad():
		return
	case from.Kind == schema.Symbol && (to.Kind == schema.Symbol || to.Kind == schema.Bytes):
		c.symbol(to)
		return
	case from.Kind != to.Kind || from.Kind == schema.Union || from.Absent != to.Absent || len(from.Items) != len(to.Items):
		c.watching++
		c.write(c.read(from), to)
		c.watching--
		return
	}
	switch from.Kind {
	case schema.Bool:
		c.out = append(c.out, c.in.Byte())
	case schema.Int:
		c.out = wire.AppendInt(c.out, c.in.Int())
	case schema.Bytes:
		c.text()
	case schema.Log, schema.Seq, schema.Set, schema.Func:
		if from.Kind == schema.Log {
			c.out = wire.AppendInt(c.out, c.in.Int())
		}
		c.items(from, to)
	case schema.Tuple:
		for i := range from.Items {
			c.value(from.Items[i], to.Items[i])
		}
	case schema.Record:
		c.record(from.Shapes, to.Shapes)
	case schema.Optional:
		present := c.in.Bool()
		c.out = wire.AppendBool(c.out, present)
		if present {
			c.value(from.Elem, to.Elem)
		}
	default:
		c.boxed()
	}
}

// text copies a string, which may itself be too large to hold.
func (c *converter) text() {
	for left := c.count(); left > 0 && !c.in.Bad(); left -= chunk {
		c.out = append(c.out, c.in.Take(min(left, chunk))...)
		c.flush(chunk)
	}
}

// items converts the count and the items of a container.
func (c *converter) items(from, to *schema.Type) {
	keys := c.newKeys(to)
	for range c.count() {
		start := len(c.out)
		if keys != nil {
			c.watching++
		}
		if from.Kind == schema.Func {
			c.value(from.Key, to.Key)
		}
		c.value(from.Elem, to.Elem)
		if keys != nil {
			keys.add(start)
			c.watching--
		}
		c.flush(chunk)
	}
}

func (c *converter) symbol(to *schema.Type) {
	i := c.in.Uint()
	if i >= uint64(len(c.from.Symbols)) {
		c.in.Fail()
		return
	}
	c.literal(c.from.Symbols[i], to)
}

func (c *converter) literal(literal schema.Literal, to *schema.Type) {
	switch j := slices.Index(c.to.Symbols, literal); {
	case literal.Model && to.NoModel && literal.Text != to.Absent:
		c.fail("the stored value is %s, which the design never puts there", literal.Text)
	case j >= 0 && to.Kind == schema.Symbol:
		c.out = wire.AppendUint(c.out, uint64(j))
	case to.Kind == schema.Bytes && !literal.Model:
		c.out = wire.AppendString(c.out, literal.Text)
	default:
		c.fail("the stored value %q is no longer in the design", literal.Text)
	}
}

func (c *converter) record(from, to [][]schema.Field) {
	var i uint64
	if len(from) > 1 {
		i = c.in.Uint()
	}
	if i >= uint64(len(from)) {
		c.in.Fail()
		return
	}
	stored := from[i]
	for _, f := range c.beginRecord(stored, to) {
		// Both shapes are sorted by name.
		for ; len(stored) > 0 && stored[0].Name < f.Name; stored = stored[1:] {
			stored[0].Type.Skip(&c.in)
		}
		if len(stored) == 0 || stored[0].Name != f.Name {
			c.gain(f)
			continue
		}
		c.value(stored[0].Type, f.Type)
		stored = stored[1:]
	}
	for _, lost := range stored {
		lost.Type.Skip(&c.in)
	}
}

// beginRecord chooses the shape that a record with the stored fields takes, and gives its fields.
func (c *converter) beginRecord(stored []schema.Field, shapes [][]schema.Field) []schema.Field {
	i := c.fields.Fit(stored, shapes)
	if i < 0 || c.route != nil && !c.route.Back && !hasAll(shapes[i], stored) {
		var names []string
		for _, f := range stored {
			names = append(names, f.Name)
		}
		c.fail("a stored record has the fields %s, and none there has just those now; "+
			"a [[migration]] in instep.toml can add fields with `fields`, and remove them with `forward`", strings.Join(names, ", "))
		return nil
	}
	if len(shapes) > 1 {
		c.out = wire.AppendUint(c.out, uint64(i))
	}
	return shapes[i]
}

// gain writes the value that a migration gives a field.
func (c *converter) gain(f schema.Field) {
	if c.route != nil && c.route.Disputes(f.Name) {
		c.fail("a stored record lacks the field %s, to which two migrations give different values; change to a design with the first of them before this one", f.Name)
		return
	}
	rest := c.in
	c.in = wire.NewReader(string(c.fields[f.Name]))
	c.value(boxedType, f.Type)
	if !c.in.Bad() {
		c.in = rest
	}
}

func (c *converter) boxed() {
	tag := schema.Tag(c.in.Byte())
	c.out = append(c.out, byte(tag))
	switch tag {
	case schema.TagFalse, schema.TagTrue:
	case schema.TagInt:
		c.out = wire.AppendInt(c.out, c.in.Int())
	case schema.TagString, schema.TagModel:
		c.text()
	case schema.TagSeq, schema.TagSet, schema.TagFunc:
		for range c.count() {
			c.boxed()
			if tag == schema.TagFunc {
				c.boxed()
			}
			c.flush(chunk)
		}
	default:
		c.in.Fail()
	}
}
