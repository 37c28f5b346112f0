package types

import "slices"

// A record that is boxed, or assigned to by a computed name, is held in a type that no longer has the names of its fields.
// This file follows those names, for migrations, which find records by their types.

// nameless is what is known of the values of one layout of functions or boxes.
type nameless struct {
	fields  []string    // of the records that were converted to it
	sources []*nameless // whose values were converted to it
}

func (t *Type) isNameless() bool { return t.Kind == Func || t.Kind == Boxed }

func (p *Program) namelessOf(t *Type) *nameless {
	if p.nameless[t.layout] == nil {
		p.nameless[t.layout] = new(nameless)
	}
	return p.nameless[t.layout]
}

// noteConversion follows the names of fields from one type into another.
func (p *Program) noteConversion(from, to *Type) {
	if from.layout == to.layout {
		return
	}
	if to.isNameless() && from.Kind == Record {
		p.namelessOf(to).fields = append(p.namelessOf(to).fields, from.Names...)
	} else if to.isNameless() && from.isNameless() {
		p.namelessOf(to).sources = append(p.namelessOf(to).sources, p.namelessOf(from))
	}
	for _, pair := range counterparts(from, to) {
		p.noteConversion(pair[0], pair[1])
	}
}

// counterparts pairs each part of one type with the parts of another that its values may go to.
func counterparts(from, to *Type) (pairs [][2]*Type) {
	sources, targets := from.Parts(), to.Parts()
	switch {
	case from.Kind == Record && to.Kind == Record:
		for _, name := range from.Names {
			pairs = append(pairs, [2]*Type{from.Field(name), to.Field(name)})
		}
		return pairs
	case to.Kind == Boxed, from.Kind == Optional, from.Kind == Union:
		targets = []*Type{to}
	case from.Kind == Boxed, to.Kind == Optional, to.Kind == Union:
		sources = []*Type{from}
	}
	for _, source := range sources {
		for _, target := range targets {
			pairs = append(pairs, [2]*Type{source, target})
		}
	}
	return pairs
}

// HoldsAsKey reports whether a value of type t may have records with this field that are held as functions or boxes.
func (p *Program) HoldsAsKey(t *Type, field string) bool {
	seen := map[*nameless]bool{nil: true}
	var has func(n *nameless) bool
	has = func(n *nameless) bool {
		if seen[n] {
			return false
		}
		seen[n] = true
		return slices.Contains(n.fields, field) || slices.ContainsFunc(n.sources, has)
	}
	return has(p.nameless[t.layout]) || slices.ContainsFunc(t.Parts(), func(part *Type) bool { return p.HoldsAsKey(part, field) })
}
