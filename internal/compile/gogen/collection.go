package gogen

import (
	"fmt"
	"go/token"

	"instep/internal/compile/gogen/tree"
	"instep/internal/compile/types"
	"instep/internal/front/ir"
)

// view gives something with a set's Len, Has, Keys and Nth, without building a range or a domain.
func (w *writer) view(set *types.Expr) goExpr {
	switch set.Op {
	case ir.OpRange:
		return inData("Span").Call(w.exprs(set.Args, w.expr)...)
	case ir.OpDomain:
		return w.expr(set.Args[0])
	}
	return w.expr(set)
}

// loop writes body for each value of the binders, in order. body gets the statement that leaves all the loops.
func (w *writer) loop(e *types.Expr, body func(leave *tree.Stmt)) {
	w.beforeLoop(e.Operands()[1:]...)
	if from, upTo := e.KeyRange(); from != nil || upTo != nil {
		w.rangeLoop(e, from, upTo, body)
		return
	} else if overFilter(e) {
		w.filteredLoop(e, body)
		return
	}
	if len(e.Binders) == 1 || e.Op != ir.OpForall && e.Op != ir.OpExists {
		w.emit(w.nest(e.Op, e.Binders, func() { body(tree.Break()) }))
		return
	}
	label := newVar("search")
	w.emit(tree.Label(label, w.nest(e.Op, e.Binders, func() { body(tree.Break(label)) })))
}

// nest gives the loop over the first binder, with those over the others inside.
func (w *writer) nest(op ir.Op, binders []types.Binder, body func()) *tree.Stmt {
	b := binders[0]
	x := newVar(b.Local.Name)
	if b.Set.Op == ir.OpRange {
		w.countsBetween(b.Local, b.Set.Args[0], b.Set.Args[1])
	}
	inside := func() tree.Block {
		return w.capture(func() {
			w.scope.values[b.Local] = x
			if len(binders) == 1 {
				body()
			} else {
				w.emit(w.nest(op, binders[1:], body))
			}
		})
	}
	if lo, hi, ok := b.Set.Bounds(); ok && hi < 1<<62 {
		first := tree.Builtin("int64", tree.Int(lo))
		last := w.expr(b.Set.Args[1])
		return tree.For(tree.Define(x, first), x.Op(token.LEQ, last), tree.Update(x, token.INC), inside()...)
	}
	if set := b.Set; set.Op == ir.OpSet && len(set.Args) == 1 && !set.Type.IsMask() {
		only := inData("Only").Index(w.goType(set.Type.Elem)).Call(w.keep(set.Args[0]))
		return tree.Range(x, only, inside()...)
	}
	if op == ir.OpSelectSeq {
		return tree.RangePairs(tree.Blank, x, w.expr(b.Set).Method("Items"), inside()...)
	}
	return tree.Range(x, w.view(b.Set).Method("Keys"), inside()...)
}

func (w *writer) cardinality(set *types.Expr) goExpr {
	if set.Op != ir.OpFilter {
		return w.view(set).Method("Len")
	}
	count := w.zero("count", types.IntType)
	w.loop(set, func(*tree.Stmt) { w.emit(tree.If(w.expr(set.Args[0]), tree.Update(count, token.INC))) })
	return count
}

// collection compiles what builds or searches a set, a function or a sequence.
func (w *writer) collection(e *types.Expr) goExpr {
	t := e.Type
	if t.IsMask() {
		if mask := w.mask(e); mask != nil {
			return mask
		}
	}
	switch e.Op {
	case ir.OpForall, ir.OpExists:
		all := e.Op == ir.OpForall
		answer := w.define(choose(all, "all", "some"), tree.Bool(all), nil)
		w.loop(e, func(leave *tree.Stmt) {
			cond := w.expr(e.Args[0])
			w.emit(tree.If(choose(all, cond.Not(), cond), tree.Assign(answer, tree.Bool(!all)), leave))
		})
		return answer
	case ir.OpChoose:
		chosen := w.declare("chosen", inData("Opt").Index(w.goType(t)))
		w.loop(e, func(leave *tree.Stmt) {
			w.emit(tree.If(w.expr(e.Args[0]), tree.Assign(chosen, inData("Some").Call(w.local(e.Binders[0].Local))), leave))
		})
		w.emit(tree.If(chosen.Dot("Ok").Not(), failure("CHOOSE has no candidate")))
		return chosen.Dot("V")
	case ir.OpSortSeq:
		s := w.expr(e.Args[0])
		w.beforeLoop(e.Args[1])
		less := w.closure(func() {
			w.scope.values[e.Locals[0]] = w.param("a", w.goType(t.Elem))
			w.scope.values[e.Locals[1]] = w.param("b", w.goType(t.Elem))
			w.gives(boolType)
			w.result(e.Args[1], sink{returns: true})
		})
		return w.define("sorted", s.Method("Sorted", tree.Closure(less)), t)
	case ir.OpSet:
		if len(e.Args) == 0 {
			return w.empty(t)
		}
	}
	out := w.zero(choose(t.Kind == types.Set, "set", "items"), t)
	w.fill(out, e)
	return out
}

// mask is a set that is a single expression, or nil.
func (w *writer) mask(e *types.Expr) goExpr {
	var bits uint64
	var terms []goExpr
	if lo, hi, ok := e.Bounds(); ok {
		for x := lo; x <= hi; x++ {
			bits |= 1 << x
		}
	} else if e.Op != ir.OpSet {
		return nil
	}
	for _, x := range e.Args {
		if e.Op == ir.OpSet && x.Op == ir.OpInt && uint64(x.Int) < 64 {
			bits |= 1 << x.Int
		} else if e.Op == ir.OpSet {
			terms = append(terms, inData("Bit").Call(w.expr(x)))
		}
	}
	if bits != 0 {
		terms = append(terms, inData("Mask").Call(tree.Number(fmt.Sprintf("%#b", bits))))
	} else if terms == nil {
		return w.empty(e.Type)
	}
	return tree.Join(token.OR, terms...)
}

// fill puts the parts of e into an empty container.
func (w *writer) fill(out goExpr, e *types.Expr) {
	if len(e.Binders) > 0 && e.Op != ir.OpFilter && e.Op != ir.OpSelectSeq {
		w.checkSize(e.Binders[0].Set)
	}
	switch e.Op {
	case ir.OpSet:
		for _, x := range e.Args {
			w.do(out.Method("Add", w.keep(x)))
		}
	case ir.OpPair:
		w.do(out.Method("Put", w.keep(e.Args[0]), w.keep(e.Args[1])))
	case ir.OpRange, ir.OpDomain:
		w.checkSize(e)
		x := newVar("x")
		w.emit(tree.Range(x, w.view(e).Method("Keys"), tree.Do(out.Method("Add", x))))
	case ir.OpFilter, ir.OpSelectSeq:
		add := choose(e.Op == ir.OpFilter, "Add", "Append")
		w.loop(e, func(*tree.Stmt) {
			w.emit(tree.If(w.expr(e.Args[0]), tree.Do(out.Method(add, w.local(e.Binders[0].Local)))))
		})
	case ir.OpMap:
		w.loop(e, func(*tree.Stmt) {
			w.do(out.Method("Add", w.keep(e.Args[0])))
			if len(e.Binders) > 1 && !e.Type.IsMask() {
				w.do(inData("CheckSize").Call(out.Method("Len"))) // small sets can have a huge product
			}
		})
	case ir.OpFunc:
		w.loop(e, func(*tree.Stmt) {
			switch key, value := e.Binders[0].Local, w.keep(e.Args[0]); e.Type.Kind {
			case types.Array:
				w.set(w.arrayItem(out, e.Type, w.local(key)), value)
			case types.Seq:
				w.do(out.Method("Append", value))
			default:
				w.do(out.Method("Put", w.convert(w.local(key), key.Type, e.Type.Key), value))
			}
		})
	}
}

// checkSize stops the node before it builds something from an absurdly large range.
func (w *writer) checkSize(set *types.Expr) {
	if lo, hi, ok := set.Bounds(); set.Op == ir.OpRange && !set.Type.IsMask() && (!ok || lo <= hi && uint64(hi-lo) > 1<<20) {
		w.do(inData("CheckSize").Call(w.view(set).Method("Len")))
	}
}
