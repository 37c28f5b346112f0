package value

import "instep/runtime/schema"

// Tag is the one with which v begins when it is encoded as a boxed value.
func (v Value) Tag() schema.Tag {
	switch v.Plain().Kind() {
	case KindBool:
		if v.Bool() {
			return schema.TagTrue
		}
		return schema.TagFalse
	case KindInt:
		return schema.TagInt
	case KindString:
		return schema.TagString
	case KindModel:
		return schema.TagModel
	case KindSeq:
		return schema.TagSeq
	case KindSet:
		return schema.TagSet
	}
	return schema.TagFunc
}
