package promise

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
)

// This file judges a design's own macros on an input, an output or an external resource, whose other end is not compiled.

// judgeChannel requires that a read can give a waiting value as it is, and that a write keeps its value as it is or not at all.
func (t *trial) judgeChannel(a access, key value.Value) {
	if isKept := a.isRead() && (t.makesUp(a) || t.takes(a, key)) || !a.isRead() && t.keeps(a, key); !isKept {
		t.failsToCarry(a)
	}
}

// makesUp reports whether a read stands for the clients themselves, since its macro has nowhere to take a request from.
// It may keep account of those that it has given.
func (t *trial) makesUp(read access) bool {
	if read.readsOthers() {
		return false
	}
	if own, _ := eval.MacroNeeds(read.stmt); !own {
		return true
	}
	depth := len(t.path(read, value.None))
	return len(t.starts) == 1 && isAccount(t.starts[0], depth) && !t.isWritten()
}

// isAccount reports whether each part of v that lies depth keys down is a count, a flag or empty.
func isAccount(v value.Value, depth int) bool {
	if depth == 0 {
		return v.IsInt() || v.Kind() == value.KindBool || isEmpty(v)
	}
	return v.IsFunc() && !slices.ContainsFunc(v.Items(), func(part value.Value) bool { return !isAccount(part, depth-1) })
}

// isWritten reports whether some step, of a node or of the model, writes the resource.
func (t *trial) isWritten() (isWritten bool) {
	note := func(s ir.Stmt) {
		assign, ok := s.(*ir.Assign)
		isWritten = isWritten || ok && assign.Var == t.Var
	}
	for _, p := range t.design.Processes {
		for _, step := range p.Steps {
			ir.WalkStmts(step.Body, func(s ir.Stmt) {
				view, model := ir.Access(s)
				if _, isWrite := s.(*ir.Write); view != nil && view.Var == t.Var {
					isWritten = isWritten || isWrite
					return
				}
				note(s)
				ir.WalkStmts(model, note)
			})
		}
	}
	return isWritten
}

// takes reports whether there is a place from which a read gives a value as it is.
func (t *trial) takes(read access, key value.Value) bool {
	return t.gives(planted(t.initial, t.path(read, key), first), read, key, first)
}

// keeps reports whether a write can store a value as it is, or nothing, or only count it.
func (t *trial) keeps(write access, key value.Value) bool {
	return slices.ContainsFunc(t.write(t.start(), write, key, first), func(state value.Value) bool {
		return value.Equal(state, t.initial) || contains(state, first) || t.counts(write, key, state)
	})
}

// counts reports whether a write that leads to the state once adds to an integer, and a second write adds the same.
func (t *trial) counts(write access, key, once value.Value) bool {
	cellOf := func(state value.Value) value.Value {
		for _, k := range t.path(write, key) {
			state, _ = state.Get(k)
		}
		return state
	}
	return slices.ContainsFunc(t.write([]value.Value{once}, write, key, second), func(twice value.Value) bool {
		a, b, c := cellOf(t.initial), cellOf(once), cellOf(twice)
		return a.IsInt() && b.IsInt() && c.IsInt() && b.Int()-a.Int() == c.Int()-b.Int()
	})
}

// planted lists the ways to put m into the part of v at path: in its place, as its only element, or in one of its fields.
func planted(v value.Value, path []value.Value, m value.Value) (all []value.Value) {
	if len(path) == 0 {
		one := []value.Value{m}
		all = []value.Value{m, value.Set(m), value.Func([]value.Value{value.Int(1)}, one), value.Func(one, []value.Value{value.Int(1)})}
	}
	if !v.IsFunc() {
		return all
	}
	keys := domain(v)
	for i, key := range keys {
		if len(path) > 0 && !value.Equal(key, path[0]) {
			continue
		}
		for _, part := range planted(v.Items()[i], path[min(1, len(path)):], m) {
			items := slices.Clone(v.Items())
			items[i] = part
			all = append(all, value.Func(slices.Clone(keys), items))
		}
	}
	return all
}

// contains reports whether x is v, or is anywhere in it.
func contains(v, x value.Value) bool {
	if v.Kind() != value.KindSet && !v.IsFunc() || value.Equal(v, x) {
		return value.Equal(v, x)
	}
	return slices.ContainsFunc(slices.Concat(v.Items(), domain(v)), func(part value.Value) bool { return contains(part, x) })
}
