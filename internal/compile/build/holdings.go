package build

import (
	"cmp"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/model/eval"
	"instep/internal/model/layout"
	"instep/internal/model/migrate"
	"instep/runtime/schema"
)

// Holding is a part of a stored global that only one node has. The other nodes keep its initial value there.
type Holding struct {
	migrate.Part
	// Node is an index into the schema's nodes.
	Node int
}

// IsKeptIn reports whether, of some holdings, those that have data in common with h are of its node, and there is one.
func (h Holding) IsKeptIn(others []Holding) (kept bool) {
	for _, other := range others {
		if h.Overlaps(other.Part) {
			if other.Node != h.Node {
				return false
			}
			kept = true
		}
	}
	return kept
}

// Holdings says which node has what of a design's stored globals. The design has been compiled to the schema s, perhaps by an earlier release.
func Holdings(o Options, s *schema.Schema) (all []Holding, err error) {
	loaded, err := o.openBuilt()
	if err != nil {
		return nil, err
	}
	placed, err := layout.Of(loaded.Design, o.Project.Settings)
	if err != nil {
		return nil, err
	}
	for index, n := range s.Nodes {
		for _, role := range placed.Roles {
			for _, g := range role.Globals {
				if role.Name != s.Roles[n.Role].Name || !s.Stores(g.Var.Short) {
					continue
				}
				parts, err := partsHeld(loaded.Design, g, n.IDs)
				if err != nil {
					return nil, err
				}
				for _, keys := range parts {
					all = append(all, Holding{migrate.Part{Var: g.Var.Short, Keys: keys}, index})
				}
			}
		}
	}
	return all, nil
}

// partsHeld gives the keys of each part of a global that the node of some processes alone has.
func partsHeld(design *ir.Design, g layout.Global, ids []string) (parts [][]string, err error) {
	switch owned := cmp.Or(g.Var.Parts, g.Var.Boxes); {
	case g.Sharing == layout.Sole:
		return [][]string{nil}, nil
	case g.Sharing == layout.Indexed:
		for _, id := range ids {
			parts = append(parts, []string{id})
		}
	case owned != nil:
		pairs, err := eval.New(design).Machine().Const(owned)
		if err != nil {
			return nil, err
		}
		for _, pair := range pairs.Items() {
			var keys []string
			for _, key := range pair.Items()[1].Items() {
				keys = append(keys, key.String())
			}
			if slices.Contains(ids, pair.Items()[0].String()) {
				parts = append(parts, keys)
			}
		}
	}
	return parts, nil
}
