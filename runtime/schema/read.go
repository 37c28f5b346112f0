package schema

import (
	"slices"

	"instep/runtime/wire"
)

// ReadShape reads the beginning of a Record, and gives the fields that follow.
func (t *Type) ReadShape(in *wire.Reader) []Field {
	if len(t.Shapes) == 1 {
		return t.Shapes[0]
	}
	if i := in.Uint(); i < uint64(len(t.Shapes)) {
		return t.Shapes[i]
	}
	in.Fail()
	return nil
}

// Present is t without the model values that may stand in its place. t may be nil.
func (t *Type) Present() *Type {
	for t != nil && t.Kind == Optional {
		t = t.Elem
	}
	return t
}

// ReadPresent reads whether a value of type t is other than such a model value, and gives the type of what then follows. t may be nil.
func (t *Type) ReadPresent(in *wire.Reader) (*Type, bool) {
	for ; t != nil && t.Kind == Optional; t = t.Elem {
		if !in.Bool() {
			return t, false
		}
	}
	return t, true
}

// AsRecord gives a log's type as that of the record which it stands for, and which is encoded alike.
func (t *Type) AsRecord() *Type {
	if t.Kind != Log {
		return t
	}
	fields := []Field{{Name: "base", Type: &Type{Kind: Int}}, {Name: "items", Type: &Type{Kind: Seq, Elem: t.Elem}}}
	return &Type{Kind: Record, Shapes: [][]Field{fields}}
}

// ReadCount reads the beginning of a Seq, a Log, a Set or a Func, and gives the number of elements that follow.
func (t *Type) ReadCount(in *wire.Reader) int {
	if t.Kind == Log {
		in.Int()
	}
	return in.Count()
}

var (
	boxed = &Type{Kind: Boxed}
	// nothing is the type of what follows TagFalse and TagTrue. It takes no bytes.
	nothing  = &Type{Kind: Tuple}
	tagTypes = [...]*Type{TagFalse: nothing, TagTrue: nothing, TagInt: {Kind: Int}, TagString: {Kind: Bytes}, TagModel: {Kind: Bytes},
		TagSeq: {Kind: Seq, Elem: boxed}, TagSet: {Kind: Set, Elem: boxed}, TagFunc: {Kind: Func, Key: boxed, Elem: boxed}}
)

// Type is the type of what follows the tag.
func (t Tag) Type() *Type {
	if int(t) >= len(tagTypes) {
		return nothing
	}
	return tagTypes[t]
}

// Skip passes over a value of type t.
func (t *Type) Skip(in *wire.Reader) {
	switch t.Kind {
	case Bool, Int, Symbol:
		in.Uint()
	case Bytes:
		in.SkipText()
	case Optional:
		if in.Bool() {
			t.Elem.Skip(in)
		}
	case Boxed:
		Tag(in.Byte()).Type().Skip(in)
	case Tuple:
		for _, item := range t.Items {
			item.Skip(in)
		}
	case Record, Union:
		for _, f := range t.ReadShape(in) {
			f.Type.Skip(in)
		}
	default:
		for range t.ReadCount(in) {
			if t.Key != nil {
				t.Key.Skip(in)
			}
			t.Elem.Skip(in)
		}
	}
}

// ReadMember reads the beginning of a Union, and gives the type of the value that follows.
func (t *Type) ReadMember(in *wire.Reader) *Type {
	if shape := t.ReadShape(in); len(shape) == 1 {
		return shape[0].Type
	}
	return nothing
}

// Member gives the index of the shape of a Union that holds values with a tag, or -1.
func (t *Type) Member(tag Tag) int {
	name := [...]string{TagFalse: "boolean", TagTrue: "boolean", TagInt: "integer", TagString: "string",
		TagSeq: "structure", TagSet: "structure", TagFunc: "structure"}[tag]
	return slices.IndexFunc(t.Shapes, func(shape []Field) bool { return shape[0].Name == name })
}
