package schema

import "instep/runtime/wire"

// The compiler infers a message's type from what one version of a design sends, and its code holds no more than that.
// Another version may send more in the same encoding, so its messages are held against these limits.

// Limits is the integers from Min to Max. They bound an Int, or the number of elements of a Seq, a Log, a Set or a Func.
// For an Optional, 0 is its absence and 1 its presence. For a Symbol, 0 is a model value and 1 a string.
// A Boxed value counts as 0.
type Limits struct {
	Min int64 `json:"min"`
	Max int64 `json:"max"`
}

// Allow reports whether n is within l. Nil allows all.
func (l *Limits) Allow(n int64) bool { return l == nil || l.Min <= n && n <= l.Max }

// Admits reads a value of type t, and reports whether all of it is within the type's Limits. If not, it may stop early.
func (s *Schema) Admits(t *Type, in *wire.Reader) bool {
	switch t.Kind {
	case Int:
		return t.Limits.Allow(in.Int())
	case Symbol:
		i := in.Uint()
		return i < uint64(len(s.Symbols)) && t.Limits.Allow(count(!s.Symbols[i].Model))
	case Optional:
		present := in.Bool()
		return t.Limits.Allow(count(present)) && (!present || s.Admits(t.Elem, in))
	case Tuple:
		for _, item := range t.Items {
			if !s.Admits(item, in) {
				return false
			}
		}
	case Record, Union:
		for _, f := range t.ReadShape(in) {
			if !s.Admits(f.Type, in) {
				return false
			}
		}
	case Seq, Log, Set, Func:
		n := t.ReadCount(in)
		for range n {
			if t.Key != nil && !s.Admits(t.Key, in) || !s.Admits(t.Elem, in) {
				return false
			}
		}
		return t.Limits.Allow(int64(n))
	default:
		t.Skip(in)
		return t.Limits.Allow(0)
	}
	return true
}

func count(b bool) int64 {
	if b {
		return 1
	}
	return 0
}
