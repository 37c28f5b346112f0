package migrate

import (
	"instep/internal/front/value"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

// box appends a value in the encoding schema.Boxed.
func box(b []byte, v value.Value) []byte {
	tag := func(t schema.Tag) []byte { return append(b, byte(t)) }
	v = v.Plain()
	switch v.Kind() {
	case value.KindBool:
		return wire.AppendBool(b, v.Bool())
	case value.KindInt:
		return wire.AppendInt(tag(schema.TagInt), v.Int())
	case value.KindString:
		return wire.AppendString(tag(schema.TagString), v.Text())
	case value.KindModel:
		return wire.AppendString(tag(schema.TagModel), v.Text())
	case value.KindSeq:
		b = tag(schema.TagSeq)
	case value.KindSet:
		b = tag(schema.TagSet)
	default:
		b = tag(schema.TagFunc)
	}
	b = wire.AppendUint(b, uint64(v.Len()))
	for i, item := range v.Items() {
		if v.Kind() == value.KindFunc {
			b = box(b, v.Key(i))
		}
		b = box(b, item)
	}
	return b
}

// unbox reads what box has written.
func unbox(in *wire.Reader) value.Value {
	tag := schema.Tag(in.Byte())
	switch tag {
	case schema.TagFalse, schema.TagTrue:
		return value.Bool(tag == schema.TagTrue)
	case schema.TagInt:
		return value.Int(in.Int())
	case schema.TagString:
		return value.String(in.Text())
	case schema.TagModel:
		return value.Model(in.Text())
	}
	var keys, items []value.Value
	for i := range in.Count() {
		key := value.Int(int64(i + 1))
		if tag == schema.TagFunc {
			key = unbox(in)
		}
		keys = append(keys, key)
		items = append(items, unbox(in))
	}
	if tag == schema.TagSet {
		return value.Set(items...)
	}
	return value.Func(keys, items)
}
