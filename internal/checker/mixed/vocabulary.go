package mixed

import (
	"slices"

	"instep/runtime/schema"
)

// vocabulary says which strings each version's data can hold.
type vocabulary pair[words]

type words struct {
	literals []schema.Literal
	// isClosed says of a field that it holds only those, wherever it is stored or sent.
	isClosed map[string]bool
	// isSure says that whatever may have a field always has it.
	isSure map[string]bool
}

func vocabularyOf(versions pair[Version]) (v vocabulary) {
	for side, version := range versions {
		s := version.Schema
		v[side] = words{s.Symbols, map[string]bool{}, map[string]bool{"conn": true, "seq": true, "body": true}}
		for _, r := range s.Resources {
			v[side].add(r.Read, r.Write)
		}
		for _, role := range s.Roles {
			for _, variable := range role.Vars {
				v[side].add(variable.Type)
			}
		}
	}
	return v
}

func (w words) add(types ...*schema.Type) {
	for _, t := range types {
		if t == nil {
			continue
		}
		w.add(t.Key, t.Elem)
		w.add(t.Items...)
		for _, f := range slices.Concat(t.Shapes...) {
			wasClosed, isMet := w.isClosed[f.Name]
			isSymbol := f.Type.Kind == schema.Symbol || f.Type.Kind == schema.Optional && f.Type.Elem.Kind == schema.Symbol
			w.isClosed[f.Name] = isSymbol && (wasClosed || !isMet)
			wasSure, isMet := w.isSure[f.Name]
			w.isSure[f.Name] = (wasSure || !isMet) && !slices.ContainsFunc(t.Shapes, func(shape []schema.Field) bool {
				return !slices.ContainsFunc(shape, func(other schema.Field) bool { return other.Name == f.Name })
			})
			w.add(f.Type)
		}
		if t.Kind == schema.Optional {
			for _, f := range slices.Concat(t.Elem.Shapes...) {
				w.isSure[f.Name] = false
			}
		}
	}
}

// isAlwaysThere reports whether the new version can read a field of any record that may have it.
func (v vocabulary) isAlwaysThere(field string) bool { return v[1].isSure[field] }

// isNew reports whether one version has a string that the other can never have in this field.
func (v vocabulary) isNew(text, field string) bool {
	return slices.ContainsFunc(v[:], func(w words) bool {
		return w.isClosed[field] && !slices.Contains(w.literals, schema.Literal{Text: text})
	})
}
