package gogen

import (
	"slices"

	"instep/internal/compile/types"
	"instep/runtime/data"
	"instep/runtime/schema"
)

// describe is the encoding of a type.
func describe(t *types.Type) *schema.Type { return describeAs(t, false) }

// describeAs is describe. For a stored variable it also says which model values the code expects.
func describeAs(t *types.Type, stored bool) *schema.Type {
	describe := func(part *types.Type) *schema.Type { return describeAs(part, stored) }
	nothing := &schema.Type{Kind: schema.Boxed}
	switch t.Kind {
	case types.None, types.Boxed:
		return nothing
	case types.Unset:
		return &schema.Type{Kind: schema.Optional, Elem: nothing}
	case types.Empty:
		return &schema.Type{Kind: schema.Seq, Elem: nothing}
	case types.Func:
		return &schema.Type{Kind: schema.Func, Key: describe(t.Key), Elem: describe(t.Elem)}
	}
	d := &schema.Type{Kind: map[types.Kind]schema.Kind{
		types.Bool: schema.Bool, types.Int: schema.Int, types.Symbol: schema.Symbol, types.Bytes: schema.Bytes, types.Tuple: schema.Tuple,
		types.Array: schema.Seq, types.Seq: schema.Seq, types.Log: schema.Log, types.Set: schema.Set, types.Record: schema.Record, types.Optional: schema.Optional,
		types.Union: schema.Union,
	}[t.Kind]}
	if t.Kind == types.Optional && t.Absent != types.DefaultInitValue {
		d.Absent = t.Absent
	}
	switch {
	case t.Kind == types.Symbol && stored:
		d.NoModel = !t.Model || t.Absent != ""
		d.Absent = t.Absent
	case t.Kind == types.Array && t.Lo != 1:
		return describe(types.FuncOf(types.IntType, t.Elem))
	case t.Elem != nil:
		d.Elem = describe(elem(t))
	case t.Kind == types.Tuple:
		for _, item := range t.Items {
			d.Items = append(d.Items, describe(item))
		}
	}
	for _, shape := range t.Shapes {
		var fields []schema.Field
		for _, name := range shape {
			fields = append(fields, schema.Field{Name: name, Type: describe(t.Field(name))})
		}
		d.Shapes = append(d.Shapes, fields)
	}
	return d
}

// describeLimits is describe, with all that the code for t takes for granted.
func describeLimits(t *types.Type) *schema.Type {
	d := describeAs(t, true)
	limit(d, t)
	return d
}

// limit adds to d, which describes t, the limits of t and of its parts.
func limit(d *schema.Type, t *types.Type) {
	switch t.Kind {
	case types.None:
		d.Limits = &schema.Limits{Min: 1} // which nothing is within
	case types.Unset, types.Empty:
		d.Limits = &schema.Limits{}
	case types.Int:
		if t.Small {
			d.Limits = &schema.Limits{Max: data.MaskLimit - 1}
		}
	case types.Symbol:
		if t.NoText {
			d.Limits = &schema.Limits{}
		}
	case types.Array:
		d.Limits = &schema.Limits{Min: t.Len, Max: t.Len}
		if d.Key != nil {
			d.Key.Limits = &schema.Limits{Min: t.Lo, Max: t.Lo + t.Len - 1}
		}
		limit(d.Elem, t.Elem)
	case types.Func:
		limit(d.Key, t.Key)
		limit(d.Elem, t.Elem)
	case types.Seq, types.Log, types.Set, types.Optional:
		limit(d.Elem, t.Elem)
	case types.Tuple:
		for i, item := range t.Items {
			limit(d.Items[i], item)
		}
	case types.Record, types.Union:
		for _, f := range slices.Concat(d.Shapes...) {
			limit(f.Type, t.Field(f.Name))
		}
	}
}
