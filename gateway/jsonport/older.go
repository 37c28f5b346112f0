package jsonport

import (
	"fmt"
	"slices"

	"instep/internal/engine/disk/convert"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

// olderRecord encodes an object that lacks only fields which the design's migrations have added.
// Clients that were written for an earlier version then go on working.
func (e *encoder) olderRecord(t *schema.Type, object []member, depth int) error {
	added := schema.FieldsBetween(&schema.Schema{}, e.design)
	isGiven := func(f schema.Field) bool { return find(object, f.Name) != nil }
	shape := slices.IndexFunc(t.Shapes, func(shape []schema.Field) bool {
		lacking := slices.DeleteFunc(slices.Clone(shape), isGiven)
		return len(shape)-len(lacking) == len(object) && !slices.ContainsFunc(lacking, func(f schema.Field) bool { return added[f.Name] == nil })
	})
	if shape < 0 {
		return errFields(t)
	}
	if len(t.Shapes) > 1 {
		e.b = wire.AppendUint(e.b, uint64(shape))
	}
	for _, f := range t.Shapes[shape] {
		var err error
		if isGiven(f) {
			err = e.value(f.Type, find(object, f.Name).text, depth)
		} else {
			e.b, err = convert.AppendBoxed(e.b, e.design, f.Type, added[f.Name])
		}
		if err != nil {
			return fmt.Errorf("%s: %w", f.Name, err)
		}
	}
	return nil
}
