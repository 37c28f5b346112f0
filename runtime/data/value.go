package data

import (
	"cmp"
	"slices"
)

// Value is a boxed value, for the places in which a design mixes kinds. It never
// changes. Its zero value is defaultInitValue.
type Value struct {
	kind kind
	n    int64
	ref  any // a string, a Seq[Value], a ValueMap or a ValueSet
}

// kind is in the order of values. A function on 1..n is always a kindSeq.
type kind uint8

const (
	kindModel kind = iota
	kindBool
	kindInt
	kindString
	kindSeq
	kindFunc
	kindSet
)

const defaultInitValue = "defaultInitValue"

// ByValue is the Order of boxed values.
type ByValue struct{}

// Is implements Order.
func (ByValue) Is(a, b Value) bool { return Compare(a, b) == 0 }

// Search implements Order.
func (ByValue) Search(keys []Value, key Value) (int, bool) {
	return slices.BinarySearchFunc(keys, key, Compare)
}

// The containers of boxed values.
type (
	ValueMap = Map[Value, Value, ByValue]
	ValueSet = Set[Value, ByValue]
)

// BoxBool boxes a boolean.
func BoxBool(b bool) Value {
	if b {
		return Value{kind: kindBool, n: 1}
	}
	return Value{kind: kindBool}
}

// BoxInt boxes an integer.
func BoxInt(n int64) Value { return Value{kind: kindInt, n: n} }

// BoxString boxes a string.
func BoxString(s string) Value { return Value{kind: kindString, ref: s} }

// BoxModel boxes a model value.
func BoxModel(name string) Value {
	if name == defaultInitValue {
		return Value{}
	}
	return Value{kind: kindModel, ref: name}
}

// BoxSeq boxes a sequence.
func BoxSeq(s Seq[Value]) Value { return Value{kind: kindSeq, ref: s.Share()} }

// BoxSet boxes a set.
func BoxSet(s ValueSet) Value { return Value{kind: kindSet, ref: s.Share()} }

// BoxFunc boxes a function.
func BoxFunc(m ValueMap) Value {
	var s Seq[Value]
	for key, value := range m.All() {
		if key.kind != kindInt || key.n != s.Len()+1 {
			return Value{kind: kindFunc, ref: m.Share()}
		}
		s.Append(value)
	}
	return BoxSeq(s)
}

func (v Value) expect(k kind, what string) {
	if v.kind != k {
		failf("%.200s is not %s", v, what)
	}
}

// IsUnset reports whether v is defaultInitValue.
func (v Value) IsUnset() bool { return v.kind == kindModel && v.ref == nil }

// IsModel reports whether v is a model value.
func (v Value) IsModel() bool { return v.kind == kindModel }

// IsBool reports whether v is a Boolean.
func (v Value) IsBool() bool { return v.kind == kindBool }

// IsInt is v \in Int.
func (v Value) IsInt() bool { return v.kind == kindInt }

// IsString is v \in STRING.
func (v Value) IsString() bool { return v.kind == kindString }

// HasFields reports whether v is a record with exactly these fields.
func (v Value) HasFields(names ...string) bool {
	m, _ := v.ref.(ValueMap)
	return m.Len() == int64(len(names)) && !slices.ContainsFunc(names, func(name string) bool { return !m.Has(BoxString(name)) })
}

// Bool unboxes a boolean.
func (v Value) Bool() bool {
	v.expect(kindBool, "a boolean")
	return v.n == 1
}

// Int unboxes an integer.
func (v Value) Int() int64 {
	v.expect(kindInt, "an integer")
	return v.n
}

// Text unboxes a string.
func (v Value) Text() string {
	v.expect(kindString, "a string")
	return v.name()
}

// name is a string's text or a model value's name.
func (v Value) name() string {
	if name, ok := v.ref.(string); ok {
		return name
	}
	return defaultInitValue
}

// Seq unboxes a sequence.
func (v Value) Seq() Seq[Value] {
	v.expect(kindSeq, "a sequence")
	return v.ref.(Seq[Value])
}

// Set unboxes a set.
func (v Value) Set() ValueSet {
	v.expect(kindSet, "a set")
	return v.ref.(ValueSet)
}

// Func unboxes any function.
func (v Value) Func() (m ValueMap) {
	if v.kind == kindSeq {
		for i, item := range v.Seq().Items() {
			m.Put(BoxInt(int64(i+1)), item)
		}
		return m
	}
	v.expect(kindFunc, "a function")
	return v.ref.(ValueMap)
}

// At is v[key].
func (v Value) At(key Value) Value {
	if v.kind == kindSeq {
		return v.Seq().At(key.Int())
	}
	return v.Func().At(key)
}

// Field is v.name.
func (v Value) Field(name string) Value { return v.At(BoxString(name)) }

// Len is Len(v), of a sequence or a string.
func (v Value) Len() int64 {
	if v.kind == kindString {
		return int64(len(v.name()))
	}
	return v.Seq().Len()
}

// Size is Size(v), of a string or a function from strings to strings.
func (v Value) Size() (size int64) {
	if v.kind == kindString {
		return v.Len()
	}
	for key, value := range v.Func().All() {
		size += int64(len(key.Text()) + len(value.Text()))
	}
	return size
}

// Sub is SubSeq(v, from, to), of a sequence or a string.
func (v Value) Sub(from, to int64) Value {
	if v.kind == kindString {
		return BoxString(Substring(v.name(), from, to))
	}
	return BoxSeq(v.Seq().Sub(from, to))
}

// Tail is Tail(v), of a sequence or a string.
func (v Value) Tail() Value {
	if v.Len() == 0 {
		failf("an empty sequence has no Tail")
	}
	return v.Sub(2, v.Len())
}

// Pop is v := Tail(v).
func (v *Value) Pop() { *v = v.Tail() }

// Keep is v := SubSeq(v, from, to).
func (v *Value) Keep(from, to int64) { *v = v.Sub(from, to) }

// Concat is v := v \o w, of sequences or strings.
func (v *Value) Concat(w Value) {
	if v.kind == kindString {
		*v = BoxString(v.name() + w.Text())
		return
	}
	s := v.Seq()
	s.Concat(w.Seq())
	*v = BoxSeq(s)
}

func (v Value) isFunc() bool { return v.kind == kindSeq || v.kind == kindFunc }

// Comparable reports whether a = b has a value: they are of one kind, or one is a model value.
func Comparable(a, b Value) bool {
	return a.kind == b.kind || a.isFunc() && b.isFunc() || a.IsModel() || b.IsModel()
}

// Compare is the order of values.
func Compare(a, b Value) int {
	switch {
	case a.kind == kindSeq && b.kind == kindSeq:
		return CompareSeqs(a.Seq(), b.Seq(), Compare)
	case a.isFunc() && b.isFunc():
		return CompareFuncs(a.Func(), b.Func(), Compare, Compare)
	case a.kind != b.kind:
		return cmp.Compare(a.kind, b.kind)
	case a.kind == kindSet:
		return CompareSets(a.Set(), b.Set(), Compare)
	case a.kind == kindModel || a.kind == kindString:
		return cmp.Compare(a.name(), b.name())
	}
	return cmp.Compare(a.n, b.n)
}

// Subsets is SUBSET s.
func Subsets(s ValueSet) (all ValueSet) {
	CheckSize(1 << min(s.Len(), 62))
	all.Add(BoxSet(ValueSet{}))
	for x := range s.Keys() {
		for without := range all.Share().Keys() {
			with := without.Set()
			with.Add(x)
			all.Add(BoxSet(with))
		}
	}
	return all
}

// Funcs is [from -> to].
func Funcs(from, to ValueSet) ValueSet { return functions(from, to, false) }

// Permutations is Permutations(s).
func Permutations(s ValueSet) ValueSet { return functions(s, s, true) }

func functions(from, to ValueSet, distinct bool) (all ValueSet) {
	size := int64(1)
	for i := range from.Len() {
		if distinct {
			size *= to.Len() - i
		} else {
			size *= to.Len()
		}
		if size > MaxMembers {
			failf("a set of more than %d members is too large to build", MaxMembers)
		}
	}
	keys := slices.Collect(from.Keys())
	var extend func(f ValueMap, free ValueSet)
	extend = func(f ValueMap, free ValueSet) {
		if f.Len() == from.Len() {
			all.Add(BoxFunc(f))
			return
		}
		for value := range free.Keys() {
			longer := f.Share()
			rest := free.Share()
			longer.Put(keys[f.Len()], value)
			if distinct {
				rest.Remove(value)
			}
			extend(longer, rest)
		}
	}
	extend(ValueMap{}, to)
	return all
}
