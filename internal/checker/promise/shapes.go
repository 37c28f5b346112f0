package promise

import (
	"cmp"
	"maps"
	"slices"

	"instep/internal/front/value"
)

// shape says where in a value the messages are. Values that can meet, as the arms of an IF
// or the sides of an equation do, have one shape. A part is nil until some expression uses it.
type shape struct {
	joined *shape // if set, it stands for this one
	member *shape // of a set
	key    *shape // of a function
	item   *shape // at any key; if set, there are no fields
	fields map[string]*shape
}

func (s *shape) root() *shape {
	for s.joined != nil {
		s = s.joined
	}
	return s
}

func (s *shape) is(other *shape) bool { return s.root() == other.root() }

// join makes s and other one shape, and returns it. Either may be nil.
func (s *shape) join(other *shape) *shape {
	if s == nil {
		return other
	}
	if other == nil || s.is(other) {
		return s
	}
	kept, gone := s.root(), *other.root()
	*other.root() = shape{joined: kept}
	// A shape may be in itself. So no part is made, and none is joined before kept has all of them.
	var pairs [][2]*shape
	adopt := func(own, part *shape) *shape {
		pairs = append(pairs, [2]*shape{own, part})
		return cmp.Or(own, part)
	}
	kept.member = adopt(kept.member, gone.member)
	kept.key = adopt(kept.key, gone.key)
	kept.item = adopt(kept.item, gone.item)
	for name, field := range gone.fields {
		kept.setField(name, adopt(kept.fields[name], field))
	}
	if kept.item != nil {
		kept.items()
	}
	for _, pair := range pairs {
		pair[0].join(pair[1])
	}
	return s
}

func (s *shape) setField(name string, field *shape) {
	if s.fields == nil {
		s.fields = map[string]*shape{}
	}
	s.fields[name] = field
}

func made(part **shape) *shape {
	if *part == nil {
		*part = new(shape)
	}
	return *part
}

func (s *shape) members() *shape { return made(&s.root().member) }

func (s *shape) keys() *shape { return made(&s.root().key) }

// items is the shape at a key that may be any, so all fields get it.
func (s *shape) items() *shape {
	s = s.root()
	item := made(&s.item)
	fields := s.fields
	s.fields = nil
	for _, field := range fields {
		item.join(field)
	}
	return item
}

// field is the shape at one key, which is given as TLA+ text.
func (s *shape) field(name string) *shape {
	s = s.root()
	if s.item != nil {
		return s.item
	}
	if s.fields[name] == nil {
		s.setField(name, new(shape))
	}
	return s.fields[name]
}

// holds reports whether part is s, or is anywhere in it.
func (s *shape) holds(part *shape) bool {
	seen := map[*shape]bool{}
	var visit func(*shape) bool
	visit = func(s *shape) bool {
		if s == nil || seen[s.root()] {
			return false
		}
		s = s.root()
		seen[s] = true
		return s.is(part) || slices.ContainsFunc(slices.AppendSeq([]*shape{s.member, s.key, s.item}, maps.Values(s.fields)), visit)
	}
	return visit(s)
}

// isFilled reports whether v, whose shape is s, has anything in the place of part.
func (s *shape) isFilled(v value.Value, part *shape) bool {
	if s == nil {
		return false
	}
	s = s.root()
	if s.is(part) {
		return true
	}
	if v.Kind() == value.KindSet {
		return slices.ContainsFunc(v.Items(), func(member value.Value) bool { return s.member.isFilled(member, part) })
	}
	for i, key := range domain(v) {
		if item := v.Items()[i]; s.key.isFilled(key, part) || s.item.isFilled(item, part) || s.fields[key.String()].isFilled(item, part) {
			return true
		}
	}
	return false
}
