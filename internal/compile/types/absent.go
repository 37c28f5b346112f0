package types

import (
	"slices"

	"instep/internal/model/layout"
)

// A @type has no word for NULL, or for a variable that has no value yet. As with a variable that starts as one,
// a declared message or reply may be such a model value wherever a step may put it there.

// admitAbsent widens the declared type of what is written to r, for a value of type t.
// Declared commands and orders are compiled against their port's type as it is written.
func (c *checker) admitAbsent(r *Resource, t *Type) {
	if protocol := r.Settings.Protocol; !r.declared || r.Kind == layout.KindPort && protocol != "" && protocol != "json" {
		return
	}
	if wider := r.Write.admitting(t); wider.id != r.Write.id {
		r.Write = wider
		c.grew = true
	}
}

// admitting is t, with the model value for none in each place where u may have one.
func (t *Type) admitting(u *Type) *Type {
	wider := t.present().withPartsAdmitting(u.present())
	if t.Kind == Optional {
		wider = optionalOf(wider, t.Absent)
	}
	if u.Absent != "" {
		wider = join(wider, optionalOf(NoneType, u.Absent))
	}
	return wider
}

func (t *Type) withPartsAdmitting(u *Type) *Type {
	wider := *t
	wider.Items = slices.Clone(t.Items)
	switch {
	case t.Kind == Record && u.Kind == Record:
		for i, name := range t.Names {
			wider.Items[i] = t.Items[i].admitting(u.Field(name))
		}
	case t.Kind == Tuple && u.Kind == Tuple && len(t.Items) == len(u.Items):
		for i, item := range u.Items {
			wider.Items[i] = t.Items[i].admitting(item)
		}
	case (t.Kind == Record || t.Kind == Tuple) && u.isFunc():
		// It is converted as the node runs, and any of its values may come to any place.
		for i, item := range t.Items {
			wider.Items[i] = item.admitting(u.Values())
		}
	case (t.Kind == Seq || t.Kind == Func) && u.isFunc(), (t.Kind == Set || t.Kind == Log) && u.Kind == t.Kind:
		wider.Elem = t.Elem.admitting(u.Values())
	default:
		return t
	}
	return finish(wider)
}
