package types

import "slices"

// A record that is assigned to by a computed name is held as a function, and its type no longer has the names of its fields.
// This file keeps them, for migrations, which find records by their types.

// keyedField is the name of a field of records that are held as functions of one layout.
type keyedField struct{ layout, name string }

// noteKeyed notes the fields that become keys when a value is converted.
func (c *checker) noteKeyed(from, to *Type) {
	kept := map[string]bool{}
	to.each(Record, func(record *Type) {
		for _, name := range record.Names {
			kept[name] = true
		}
	})
	from.each(Record, func(record *Type) {
		to.each(Func, func(function *Type) {
			for _, name := range record.Names {
				if !kept[name] {
					c.keyed[keyedField{function.layout, name}] = true
				}
			}
		})
	})
}

// HoldsAsKey reports whether a value of type t may have records with this field that are held as functions.
func (p *Program) HoldsAsKey(t *Type, field string) bool {
	return t.Kind == Func && p.keyed[keyedField{t.layout, field}] ||
		slices.ContainsFunc(t.Parts(), func(part *Type) bool { return p.HoldsAsKey(part, field) })
}

// each visits t and all that is inside it, if they are of one kind.
func (t *Type) each(kind Kind, visit func(*Type)) {
	if t.Kind == kind {
		visit(t)
	}
	for _, part := range t.Parts() {
		part.each(kind, visit)
	}
}
