package value

// Rename is v with each model value, boolean, integer and string x in it
// replaced by to(x), except for the indices of sequences. to must be one-to-one.
// Parts that do not change are shared.
func (a *Arena) Rename(v Value, to func(Value) Value) Value {
	k := v.Kind()
	if k < KindSeq {
		return to(v)
	}
	v = v.Plain()
	items, changed := a.renameAll(v.Items(), to)
	if v.Kind() == KindFunc {
		if keys, moved := a.renameAll(v.keys(), to); moved {
			return a.Func(keys, items)
		}
	}
	if !changed {
		return v
	} else if k == KindSet {
		return a.Set(items)
	}
	f, values := a.NewFunc(a.Domain(v))
	copy(values, items)
	return f
}

func (a *Arena) renameAll(items []Value, to func(Value) Value) (out []Value, changed bool) {
	out = items
	for i, x := range items {
		if y := a.Rename(x, to); y != x {
			if !changed {
				out = a.Seq(items).Items()
				changed = true
			}
			out[i] = y
		}
	}
	return out, changed
}

// Permute applies to v a permutation of model values, given as a function.
func (a *Arena) Permute(v, permutation Value) Value {
	return a.Rename(v, func(x Value) Value {
		if x.Kind() == KindModel {
			if y, ok := permutation.Get(x); ok {
				return y
			}
		}
		return x
	})
}
