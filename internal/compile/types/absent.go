package types

import (
	"maps"
	"slices"

	"instep/internal/model/layout"
)

// A @type has no word for NULL, or for a variable that has no value yet. As with a variable that starts as one,
// a declared message or reply may be such a model value wherever a step may put it there.
// A boxed value may have any model value of the compiled code, in any place.

// admitAbsent widens the declared type of what is written to r, for a value of type t.
func (c *checker) admitAbsent(r *Resource, t *Type) {
	if r.plain == nil {
		r.plain = r.Write
		r.given = map[string]*Type{}
	}
	if !r.declared {
		return
	}
	r.plain = r.plain.admitting(t)
	r.given[t.id] = t
	wider := r.plain
	// A message is read again, and only a box holds several model values in a form on which steps can compute.
	isRead := r.Kind == layout.KindLink || r.Kind == layout.KindReliableLink
	for _, id := range slices.Sorted(maps.Keys(r.given)) {
		wider = wider.admittingBoxed(r.given[id], c.models, isRead)
	}
	if !isRead && wider.id != r.plain.id {
		c.Unboxed = slices.DeleteFunc(slices.Clone(c.models), func(name string) bool { return name == DefaultInitValue })
	}
	if wider.id != r.Write.id {
		r.Write = wider
		c.grew = true
	}
}

// noteModel notes that compiled code has a model value.
func (c *checker) noteModel(name string) {
	if at, found := slices.BinarySearch(c.models, name); !found {
		c.models = slices.Insert(c.models, at, name)
		c.grew = true
	}
}

// admitting is t, with the model value for none in each place where u may have one.
func (t *Type) admitting(u *Type) *Type {
	wider := t.present().besideParts(u.present(), (*Type).admitting)
	if t.Kind == Optional {
		wider = optionalOf(wider, t.Absent)
	}
	if u.Absent != "" {
		wider = join(wider, optionalOf(NoneType, u.Absent))
	}
	return wider
}

// admittingBoxed is t, with each of the model values in each place where u is boxed. That place is boxed too, if asked.
// Otherwise it is optional once for each, so that a client sees the declared type. Only a boxed value can be converted to that.
func (t *Type) admittingBoxed(u *Type, models []string, boxes bool) *Type {
	var absent []string
	for ; t.Kind == Optional; t = t.Elem {
		absent = append(absent, t.Absent)
	}
	if u = u.present(); u.Kind == Boxed && t.Kind != Boxed && len(models) > 0 {
		if boxes {
			return u
		}
		for _, name := range models {
			if t.Kind == Symbol && name != DefaultInitValue {
				t = modelType
			} else if !slices.Contains(absent, name) {
				absent = append(absent, name)
			}
		}
	}
	t = t.besideParts(u, func(t, u *Type) *Type { return t.admittingBoxed(u, models, boxes) })
	for _, name := range slices.Backward(absent) {
		t = finish(Type{Kind: Optional, Elem: t, Absent: name})
	}
	return t
}

// besideParts is t, with what widen makes of each of its parts and of that part of u.
func (t *Type) besideParts(u *Type, widen func(t, u *Type) *Type) *Type {
	wider := *t
	wider.Items = slices.Clone(t.Items)
	isFunc := u.isFunc() || u.Kind == Boxed
	switch {
	case u.Kind == Union:
		for _, member := range u.Items {
			t = t.besideParts(member, widen)
		}
		return t
	case t.Kind == Record && u.Kind == Record:
		for i, name := range t.Names {
			wider.Items[i] = widen(t.Items[i], u.Field(name))
		}
	case t.Kind == Tuple && u.Kind == Tuple && len(t.Items) == len(u.Items):
		for i, item := range u.Items {
			wider.Items[i] = widen(t.Items[i], item)
		}
	case (t.Kind == Record || t.Kind == Tuple) && isFunc:
		// It is converted as the node runs, and any of its values may come to any place.
		for i, item := range t.Items {
			wider.Items[i] = widen(item, u.Values())
		}
	case (t.Kind == Seq || t.Kind == Func) && isFunc, (t.Kind == Set || t.Kind == Log) && (u.Kind == t.Kind || u.Kind == Boxed):
		wider.Elem = widen(t.Elem, u.Values())
	default:
		return t
	}
	return finish(wider)
}

// bodyOf is the type of the field body of a reply or a multicast.
func bodyOf(t *Type) *Type {
	if t.Kind == Boxed {
		return t
	}
	return t.Field("body")
}
