package build

import (
	"cmp"
	"maps"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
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

	widths []int // for each key, how many the initial value has in its place; 0 if that is not known
}

// IsKeptIn reports whether all of h is within those of some holdings that are its node's.
// So a part that is nobody's has never been written, and any node may read its own copy of it.
func (h Holding) IsKeptIn(others []Holding) bool {
	level := len(h.Keys)
	inner := map[string]bool{}
	width := 0
	for _, other := range others {
		if other.Node != h.Node || !h.Overlaps(other.Part) {
			continue
		} else if len(other.Keys) <= level {
			return true
		}
		part := h
		part.Keys = other.Keys[:level+1]
		if _, seen := inner[other.Keys[level]]; !seen && other.widths[level] > 0 {
			inner[other.Keys[level]] = part.IsKeptIn(others)
			width = other.widths[level]
		}
	}
	return width > 0 && len(inner) == width && !slices.Contains(slices.Collect(maps.Values(inner)), false)
}

// widthsAlong gives the number of keys of each function on the way to a part of v, as far as v has that part.
func widthsAlong(v value.Value, keys []string) []int {
	widths := make([]int, len(keys))
	for level := 0; level < len(keys) && v.IsFunc(); level++ {
		f := v
		v = value.None
		for i, item := range f.Items() {
			if f.Key(i).String() == keys[level] {
				widths[level] = f.Len()
				v = item
			}
		}
	}
	return widths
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
	machine := eval.New(loaded.Design).Machine()
	initial := func(v *ir.Var) value.Value {
		if v.InitIn || v.Init == nil || len(ir.Mentions(v.Init)) > 0 {
			return value.None
		}
		first, err := machine.Const(v.Init)
		if err != nil {
			return value.None
		}
		return first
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
					all = append(all, Holding{migrate.Part{Var: g.Var.Short, Keys: keys}, index, widthsAlong(initial(g.Var), keys)})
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
