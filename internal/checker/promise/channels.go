package promise

import (
	"fmt"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
)

// This file judges a design's own macros on an input, an output or an external resource, whose other end is not compiled.

// judgeChannel requires that a read can give a waiting value as it is, and that a write keeps its value as it is or not at all.
func (t *trial) judgeChannel(a access, key value.Value) {
	isKept := a.isRead() && (t.makesUp(a, key) || t.takes(a, key)) || !a.isRead() && t.keeps(a, key)
	t.require(isKept, a, Promise{
		Name: "changed messages", isUnsound: true,
		Message: fmt.Sprintf("the macro %s changes a value or looks into it, which only the model of %s does", a.view.Macro, t.Var.Short),
		Hint:    "let the macro keep values as they are, and the steps do the rest",
	})
}

// makesUp reports whether a read stands for the clients themselves, since its macro has nowhere to take a request from.
func (t *trial) makesUp(read access, key value.Value) bool {
	own, _ := eval.MacroNeeds(read.stmt)
	_, model := ir.Access(read.stmt)
	var readsOthers bool
	ir.ReachStmts(model, func(e *ir.Expr) {
		readsOthers = readsOthers || e.Var != nil && e.Var != t.Var && !slices.Contains(ir.Mentions(ir.Operands(read.stmt)...), e.Var)
	})
	cell := t.initial
	for _, k := range t.path(read, key) {
		cell, _ = cell.Get(k)
	}
	isCounter := cell.IsInt() && !t.Var.InitIn && !t.isWritten()
	return !readsOthers && (!own || isCounter)
}

// isWritten reports whether some step, of a node or of the model, writes the resource.
func (t *trial) isWritten() (isWritten bool) {
	for _, p := range t.design.Processes {
		for _, step := range p.Steps {
			ir.WalkStmts(step.Body, func(s ir.Stmt) {
				switch s := s.(type) {
				case *ir.Assign:
					isWritten = isWritten || s.Var == t.Var
				case *ir.Write:
					isWritten = isWritten || s.View.Var == t.Var
				}
			})
		}
	}
	return isWritten
}

// takes reports whether there is a place from which a read gives each value as it is.
func (t *trial) takes(read access, key value.Value) bool {
	path := t.path(read, key)
	for i, state := range planted(t.initial, path, first) {
		isAltered := func(m value.Value) bool { return t.alters(planted(t.initial, path, m)[i:i+1], read, key, m) }
		if t.gives([]value.Value{state}, read, key, first) && !slices.ContainsFunc(t.named(read), isAltered) {
			return true
		}
	}
	return false
}

// keeps reports whether a write can store each value as it is, or nothing.
func (t *trial) keeps(write access, key value.Value) bool {
	isAltered := func(m value.Value) bool {
		return !slices.ContainsFunc(t.write(t.start(), write, key, m), func(state value.Value) bool {
			return value.Equal(state, t.initial) || contains(state, m)
		})
	}
	return !slices.ContainsFunc(append(t.named(write), first), isAltered)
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
