package migrate

import (
	"fmt"
	"slices"
	"strings"

	"instep/internal/front/value"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

// Passage takes values from one version of a design to another. Several goroutines may use it.
type Passage struct {
	From, To *schema.Schema
	fields   schema.Fields
	initial  map[string]value.Value // of each of fields
	literals map[string]bool        // the strings that To has symbols for
}

// NewPassage prepares the way between two versions.
func NewPassage(from, to *schema.Schema) *Passage {
	p := &Passage{From: from, To: to, fields: schema.FieldsBetween(from, to), initial: map[string]value.Value{}, literals: map[string]bool{}}
	for name, boxed := range p.fields {
		in := wire.NewReader(string(boxed))
		p.initial[name] = unbox(&in)
	}
	for _, literal := range to.Symbols {
		p.literals[literal.Text] = p.literals[literal.Text] || !literal.Model
	}
	return p
}

// Knows reports whether the design at the end of the passage has a string literal.
func (p *Passage) Knows(literal string) bool { return p.literals[literal] }

// Reshapes reports whether Fit can change a value that it gives type t.
func (p *Passage) Reshapes(t *schema.Type) bool {
	return len(p.fields) > 0 && t.HasRecords()
}

// Fit gives v the type t: its records gain and lose the fields that migrations name. What cannot fit stays as it is.
func (p *Passage) Fit(v value.Value, t *schema.Type) value.Value {
	if !p.Reshapes(t) {
		return v
	}
	return (&fitting{Passage: p}).fit(v, t)
}

// Misfits describes each part of v that type t has no value for. Model values are taken to fit, since they stand for others.
func (p *Passage) Misfits(v value.Value, t *schema.Type) []string {
	f := &fitting{Passage: p}
	f.fit(v, t)
	return f.misfits
}

// fitting is one walk through a value.
type fitting struct {
	*Passage
	misfits []string
}

func (f *fitting) expect(fits bool, v value.Value, complaint string) bool {
	if !fits {
		f.misfits = append(f.misfits, v.Brief(80)+complaint)
	}
	return fits
}

func (f *fitting) fit(v value.Value, t *schema.Type) value.Value {
	const otherType = ", where it has another type"
	v = v.Plain()
	if v.Kind() == value.KindModel {
		return v
	}
	const neverSent = ", where it never sends that"
	switch t.Kind {
	case schema.Boxed:
		f.expect(t.Limits.Allow(0), v, neverSent)
	case schema.Bool:
		f.expect(v.Kind() == value.KindBool, v, otherType)
	case schema.Int:
		if f.expect(v.IsInt(), v, otherType) {
			f.expect(t.Limits.Allow(v.Int()), v, neverSent)
		}
	case schema.Bytes:
		f.expect(v.Kind() == value.KindString, v, otherType)
	case schema.Symbol:
		f.expect(v.Kind() == value.KindString && f.literals[v.Text()], v, ", a string that it does not have")
	case schema.Optional:
		f.expect(t.Limits.Allow(1), v, neverSent)
		return f.fit(v, t.Elem)
	case schema.Union:
		if i := t.Member(v.Tag()); f.expect(i >= 0, v, otherType) {
			return f.fit(v, t.Shapes[i][0].Type)
		}
	case schema.Set:
		if f.expect(v.Kind() == value.KindSet, v, otherType) {
			return value.Set(f.each(v.Items(), t.Elem)...)
		}
	case schema.Record, schema.Log:
		if f.expect(v.IsFunc(), v, otherType) {
			return f.record(v, t.AsRecord().Shapes)
		}
	default:
		if f.expect(v.IsFunc() && (t.Kind != schema.Tuple || v.Len() == len(t.Items)), v, otherType) {
			f.expect(t.Limits.Allow(int64(v.Len())), v, neverSent)
			return f.function(v, t)
		}
	}
	return v
}

func (f *fitting) each(items []value.Value, t *schema.Type) []value.Value {
	fitted := make([]value.Value, len(items))
	for i, item := range items {
		fitted[i] = f.fit(item, t)
	}
	return fitted
}

func (f *fitting) function(v value.Value, t *schema.Type) value.Value {
	keys := make([]value.Value, v.Len())
	items := make([]value.Value, v.Len())
	for i, item := range v.Items() {
		keys[i] = v.Key(i)
		if t.Key != nil {
			keys[i] = f.fit(keys[i], t.Key)
		}
		if t.Kind == schema.Tuple {
			items[i] = f.fit(item, t.Items[i])
		} else {
			items[i] = f.fit(item, t.Elem)
		}
	}
	return value.Func(keys, items)
}

func (f *fitting) record(v value.Value, shapes [][]schema.Field) value.Value {
	stored := make([]schema.Field, v.Len())
	names := make([]string, v.Len())
	for i := range stored {
		if key := v.Key(i); key.Kind() == value.KindString {
			names[i] = key.Text()
		}
		stored[i].Name = names[i]
	}
	shape := f.fields.Fit(stored, shapes)
	if shape < 0 {
		f.misfits = append(f.misfits, fmt.Sprintf("a record with the fields %s, where it has none with just those", strings.Join(names, ", ")))
		return v
	}
	var keys, items []value.Value
	for _, field := range shapes[shape] {
		item := f.initial[field.Name]
		if i := slices.Index(names, field.Name); i >= 0 {
			item = v.Items()[i]
		}
		keys = append(keys, value.Symbol(field.Name))
		items = append(items, f.fit(item, field.Type))
	}
	return value.Func(keys, items)
}
