package convert

import (
	"cmp"
	"fmt"
	"slices"

	"instep/runtime/schema"
	"instep/runtime/wire"
)

// isRenumbered reports whether the keys of a variable are couriers that the target numbers otherwise.
func (t transfer) isRenumbered(v schema.Var) bool {
	couriers := schema.CouriersBetween(t.from, t.to)
	return v.Process == "" && couriers.Keys(v.Name) && couriers.Moves() != nil
}

// renumbered gives the source's variables with the target's ids for its couriers. Those that change are boxed.
func (t transfer) renumbered(stored []variable) ([]variable, error) {
	moves := schema.CouriersBetween(t.from, t.to).Moves()
	for i, v := range stored {
		if !t.isRenumbered(v.Var) {
			continue
		}
		c := newConverter(t.from, t.from)
		c.in = wire.NewReader(v.encoded)
		old := c.read(v.Type)
		type entry struct {
			courier int64
			item    untyped
		}
		var entries []entry
		for k, key := range old.keys {
			courier, isKept := moves[key.number]
			if !isKept {
				return nil, fmt.Errorf("variable %s has data for courier %d, which is no node's", v.Name, key.number)
			}
			entries = append(entries, entry{courier, old.items[k]})
		}
		slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.courier, b.courier) })
		moved := untyped{tag: schema.TagFunc}
		for _, e := range entries {
			moved.add(untyped{tag: schema.TagInt, number: e.courier}, e.item)
		}
		c.write(moved, boxedType)
		if c.in.Bad() {
			return nil, cmp.Or(c.err, errMisfit)
		}
		stored[i].Type = boxedType
		stored[i].encoded = string(c.out)
	}
	return stored, nil
}
