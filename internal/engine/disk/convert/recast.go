package convert

import (
	"slices"

	"instep/runtime/schema"
	"instep/runtime/wire"
)

// Two compilers, or two versions of a design, may hold one value in different ways: boxed or not, as a sequence
// or as a function on 1..n. Such a value is read in a form that knows no types, and written in the new one.

// untyped is a value in the form of a boxed one.
type untyped struct {
	tag         schema.Tag
	number      int64
	text        string
	keys, items []untyped // a sequence has keys too
}

func (v *untyped) add(key, item untyped) {
	v.keys = append(v.keys, key)
	v.items = append(v.items, item)
}

func (v *untyped) append(item untyped) {
	v.add(untyped{tag: schema.TagInt, number: int64(len(v.items) + 1)}, item)
}

func (c *converter) read(t *schema.Type) untyped {
	v := untyped{tag: schema.TagFunc}
	switch t.Kind {
	case schema.Bool:
		v.tag = schema.Tag(c.in.Byte())
	case schema.Int:
		v = untyped{tag: schema.TagInt, number: c.in.Int()}
	case schema.Bytes:
		v = untyped{tag: schema.TagString, text: c.in.Text()}
	case schema.Symbol:
		if i := c.in.Uint(); i >= uint64(len(c.from.Symbols)) {
			c.in.Fail()
		} else if v = (untyped{tag: schema.TagString, text: c.from.Symbols[i].Text}); c.from.Symbols[i].Model {
			v.tag = schema.TagModel
		}
	case schema.Optional:
		if c.in.Bool() {
			return c.read(t.Elem)
		}
		v = untyped{tag: schema.TagModel, text: t.Nothing()}
	case schema.Union:
		return c.read(t.ReadMember(&c.in))
	case schema.Seq, schema.Set:
		for range c.in.Count() {
			v.append(c.read(t.Elem))
		}
		if t.Kind == schema.Set {
			v.tag = schema.TagSet
		}
	case schema.Func:
		for range c.in.Count() {
			v.add(c.read(t.Key), c.read(t.Elem))
		}
	case schema.Tuple:
		for _, item := range t.Items {
			v.append(c.read(item))
		}
	case schema.Record, schema.Log:
		for _, f := range t.AsRecord().ReadShape(&c.in) {
			v.add(untyped{tag: schema.TagString, text: f.Name}, c.read(f.Type))
		}
	default:
		tag := schema.Tag(c.in.Byte())
		v = c.read(tag.Type())
		if tag != schema.TagSeq {
			v.tag = tag
		}
	}
	return v
}

func (v untyped) isSequence() bool {
	for i, key := range v.keys {
		if key.tag != schema.TagInt || key.number != int64(i+1) {
			return false
		}
	}
	return v.tag == schema.TagFunc
}

func (c *converter) write(v untyped, t *schema.Type) {
	switch isFunction := v.tag == schema.TagFunc; {
	case t.Kind == schema.Boxed:
		c.writeBoxed(v)
	case t.Kind == schema.Optional:
		present := v.tag != schema.TagModel || v.text != t.Nothing()
		c.out = wire.AppendBool(c.out, present)
		if present {
			c.write(v, t.Elem)
		}
	case t.Kind == schema.Union && t.Member(v.tag) >= 0:
		c.out = wire.AppendUint(c.out, uint64(t.Member(v.tag)))
		c.write(v, t.Shapes[t.Member(v.tag)][0].Type)
	case t.Kind == schema.Bool && v.tag <= schema.TagTrue:
		c.out = wire.AppendBool(c.out, v.tag == schema.TagTrue)
	case t.Kind == schema.Int && v.tag == schema.TagInt:
		c.out = wire.AppendInt(c.out, v.number)
	case t.Kind == schema.Bytes && v.tag == schema.TagString:
		c.out = wire.AppendString(c.out, v.text)
	case t.Kind == schema.Symbol && (v.tag == schema.TagString || v.tag == schema.TagModel):
		c.literal(schema.Literal{Text: v.text, Model: v.tag == schema.TagModel}, t)
	case t.Kind == schema.Seq && v.isSequence(), t.Kind == schema.Set && v.tag == schema.TagSet, t.Kind == schema.Func && isFunction:
		c.out = wire.AppendUint(c.out, uint64(len(v.items)))
		keys := c.newKeys(t)
		for i, item := range v.items {
			start := len(c.out)
			if t.Kind == schema.Func {
				c.write(v.keys[i], t.Key)
			}
			c.write(item, t.Elem)
			keys.add(start)
		}
	case t.Kind == schema.Tuple && v.isSequence() && len(v.items) == len(t.Items):
		for i, item := range v.items {
			c.write(item, t.Items[i])
		}
	case (t.Kind == schema.Record || t.Kind == schema.Log) && isFunction:
		c.writeRecord(v, t.AsRecord().Shapes)
	default:
		c.fail("a stored value is no %s", t.Kind)
	}
}

func (c *converter) writeBoxed(v untyped) {
	if v.isSequence() {
		c.out = append(c.out, byte(schema.TagSeq))
		c.write(v, schema.TagSeq.Type())
		return
	}
	c.out = append(c.out, byte(v.tag))
	if v.tag == schema.TagModel {
		c.out = wire.AppendString(c.out, v.text)
	} else if v.tag > schema.TagTrue {
		c.write(v, v.tag.Type())
	}
}

func (c *converter) writeRecord(v untyped, shapes [][]schema.Field) {
	stored := make([]schema.Field, len(v.keys))
	for i, key := range v.keys {
		stored[i].Name = key.text
	}
	for _, f := range c.beginRecord(stored, shapes) {
		if i := slices.IndexFunc(stored, func(s schema.Field) bool { return s.Name == f.Name }); i >= 0 {
			c.write(v.items[i], f.Type)
		} else {
			c.gain(f)
		}
	}
}
