package gogen

import (
	"fmt"
	"strings"

	"instep/internal/ir"
	"instep/internal/types"
)

// view gives something with a set's Len, Has, Keys and Nth, without building a range or a domain.
func (w *writer) view(set *types.Expr) string {
	switch set.Op {
	case ir.OpRange:
		return "data.Span(" + strings.Join(w.exprs(set.Args, w.expr), ", ") + ")"
	case ir.OpDomain:
		return w.expr(set.Args[0])
	}
	return w.expr(set)
}

// loop writes body for each value of the binders, in order. body gets the statement that leaves all the loops.
func (w *writer) loop(e *types.Expr, body func(leave string)) {
	w.beforeLoop(e.Operands()[1:]...)
	leave, label := "break", ""
	if len(e.Binders) > 1 && (e.Op == ir.OpForall || e.Op == ir.OpExists) {
		label = w.names.fresh("search")
		leave = "break " + label
	}
	var nest func(binders []types.Binder)
	nest = func(binders []types.Binder) {
		if len(binders) == 0 {
			body(leave)
			return
		}
		b := binders[0]
		x, head := w.name(b.Local.Name), ""
		if lo, hi, ok := b.Set.Bounds(); ok && hi < 1<<62 {
			head = fmt.Sprintf("for %s := int64(%d); %[1]s <= %[3]s; %[1]s++", x, lo, w.expr(b.Set.Args[1]))
		} else if e.Op == ir.OpSelectSeq {
			head = fmt.Sprintf("for _, %s := range %s", x, w.header(call(w.expr(b.Set), "Items")))
		} else {
			head = fmt.Sprintf("for %s := range %s", x, w.header(call(w.view(b.Set), "Keys")))
		}
		if label != "" && len(binders) == len(e.Binders) {
			w.line("%s:", label)
		}
		w.block(head, func() {
			w.scope.values[b.Local] = x
			nest(binders[1:])
		})
	}
	nest(e.Binders)
}

func (w *writer) cardinality(set *types.Expr) string {
	if set.Op != ir.OpFilter {
		return call(w.view(set), "Len")
	}
	count := w.zero("count", types.IntType)
	w.loop(set, func(string) { w.line("if %s {\n%s++\n}", w.header(w.expr(set.Args[0])), count) })
	return count
}

// collection compiles what builds or searches a set, a function or a sequence.
func (w *writer) collection(e *types.Expr) string {
	t := e.Type
	if t.IsMask() {
		if mask := w.mask(e); mask != "" {
			return mask
		}
	}
	switch e.Op {
	case ir.OpForall, ir.OpExists:
		all := e.Op == ir.OpForall
		answer := w.define(map[bool]string{true: "all", false: "some"}[all], fmt.Sprint(all), nil)
		w.loop(e, func(leave string) {
			cond := w.expr(e.Args[0])
			if all {
				cond = negate(cond)
			}
			w.line("if %s {\n%s = %t\n%s\n}", w.header(cond), answer, !all, leave)
		})
		return answer
	case ir.OpChoose:
		chosen := w.name("chosen")
		w.line("var %s data.Opt[%s]", chosen, w.goType(t))
		w.loop(e, func(leave string) {
			w.line("if %s {\n%s = data.Some(%s)\n%s\n}", w.header(w.expr(e.Args[0])), chosen, w.local(e.Binders[0].Local), leave)
		})
		w.line("if !%s.Ok {\npanic(data.Failure(\"CHOOSE has no candidate\"))\n}", chosen)
		return chosen + ".V"
	case ir.OpSortSeq:
		s := w.expr(e.Args[0])
		w.beforeLoop(e.Args[1])
		a, b := w.names.fresh("a"), w.names.fresh("b")
		less := w.capture(func() {
			w.scope.values[e.Locals[0]], w.scope.values[e.Locals[1]] = a, b
			w.result(e.Args[1], sink{returns: true})
		})
		return w.define("sorted", call(s, "Sorted", fmt.Sprintf("func(%s, %s %s) bool {\n%s}", a, b, w.goType(t.Elem), less)), t)
	case ir.OpSet:
		if len(e.Args) == 0 {
			return w.empty(t)
		}
	}
	out := w.zero(map[bool]string{true: "set", false: "items"}[t.Kind == types.Set], t)
	w.fill(out, e)
	return out
}

// mask is a set that is a single expression, or "".
func (w *writer) mask(e *types.Expr) string {
	var bits uint64
	var terms []string
	if lo, hi, ok := e.Bounds(); ok {
		for x := lo; x <= hi; x++ {
			bits |= 1 << x
		}
	} else if e.Op != ir.OpSet {
		return ""
	}
	for _, x := range e.Args {
		if e.Op == ir.OpSet && x.Op == ir.OpInt && uint64(x.Int) < 64 {
			bits |= 1 << x.Int
		} else if e.Op == ir.OpSet {
			terms = append(terms, "data.Bit("+w.expr(x)+")")
		}
	}
	if bits != 0 {
		terms = append(terms, fmt.Sprintf("data.Mask(%#b)", bits))
	} else if terms == nil {
		return w.empty(e.Type)
	}
	return strings.Join(terms, " | ")
}

// fill puts the parts of e into an empty container.
func (w *writer) fill(out string, e *types.Expr) {
	if len(e.Binders) > 0 && e.Op != ir.OpFilter && e.Op != ir.OpSelectSeq {
		w.checkSize(e.Binders[0].Set)
	}
	switch e.Op {
	case ir.OpSet:
		for _, x := range e.Args {
			w.line("%s.Add(%s)", out, w.keep(x))
		}
	case ir.OpPair:
		w.line("%s.Put(%s, %s)", out, w.keep(e.Args[0]), w.keep(e.Args[1]))
	case ir.OpRange, ir.OpDomain:
		w.checkSize(e)
		x := w.name("x")
		w.line("for %s := range %s {\n%s.Add(%[1]s)\n}", x, w.header(call(w.view(e), "Keys")), out)
	case ir.OpFilter, ir.OpSelectSeq:
		add := map[ir.Op]string{ir.OpFilter: "Add", ir.OpSelectSeq: "Append"}[e.Op]
		w.loop(e, func(string) {
			w.line("if %s {\n%s.%s(%s)\n}", w.header(w.expr(e.Args[0])), out, add, w.local(e.Binders[0].Local))
		})
	case ir.OpMap:
		w.loop(e, func(string) {
			if w.line("%s.Add(%s)", out, w.keep(e.Args[0])); len(e.Binders) > 1 && !e.Type.IsMask() {
				w.line("data.CheckSize(%s.Len())", out) // small sets can have a huge product
			}
		})
	case ir.OpFunc:
		w.loop(e, func(string) {
			switch key, value := e.Binders[0].Local, w.keep(e.Args[0]); e.Type.Kind {
			case types.Array:
				w.line("%s = %s", w.arrayItem(out, e.Type, w.local(key)), value)
			case types.Seq:
				w.line("%s.Append(%s)", out, value)
			default:
				w.line("%s.Put(%s, %s)", out, w.convert(w.local(key), key.Type, e.Type.Key), value)
			}
		})
	}
}

// checkSize stops the node before it builds something from an absurdly large range.
func (w *writer) checkSize(set *types.Expr) {
	if lo, hi, ok := set.Bounds(); set.Op == ir.OpRange && !set.Type.IsMask() && (!ok || lo <= hi && uint64(hi-lo) > 1<<20) {
		w.line("data.CheckSize(%s)", call(w.view(set), "Len"))
	}
}
