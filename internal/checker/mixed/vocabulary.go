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
}

func vocabularyOf(versions pair[Version]) (v vocabulary) {
	for side, version := range versions {
		s := version.Schema
		v[side] = words{s.Symbols, map[string]bool{}}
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
			w.add(f.Type)
		}
	}
}

// isNew reports whether one version has a string that the other can never have in this field.
func (v vocabulary) isNew(text, field string) bool {
	return slices.ContainsFunc(v[:], func(w words) bool {
		return w.isClosed[field] && !slices.Contains(w.literals, schema.Literal{Text: text})
	})
}
