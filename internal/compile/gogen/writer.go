package gogen

import (
	"go/token"

	"instep/internal/compile/gogen/tree"
	"instep/internal/compile/types"
	"instep/internal/front/diag"
)

// writer builds one Go function.
type writer struct {
	*generator
	machine *machine // nil outside a node's methods
	fn      *tree.Func
	out     tree.Block // the block being built
	scope   scope
	pos     diag.Pos // where in the design the next statements come from
	step    stepState
}

func (g *generator) newWriter() *writer {
	return &writer{generator: g, fn: &tree.Func{}, scope: newScope()}
}

// receiver makes the function a method of *t, and gives the place that it points to.
func (w *writer) receiver(hint string, t goExpr) goExpr {
	w.fn.Receiver = &tree.Param{Var: newVar(hint), Type: tree.PointerTo(t)}
	return w.fn.Receiver.Var.Deref()
}

// param gives the function its next parameter.
func (w *writer) param(hint string, t goExpr) goExpr {
	v := newVar(hint)
	w.fn.Params = append(w.fn.Params, tree.Param{Var: v, Type: t})
	return v
}

// valueParam is param for a value of the design. It gives the value, also if that comes by pointer.
func (w *writer) valueParam(hint string, t *types.Type, byPointer bool) goExpr {
	if byPointer {
		return w.param(hint, tree.PointerTo(w.goType(t))).Deref()
	}
	return w.param(hint, w.goType(t))
}

// argument gives code in the form that valueParam takes.
func (w *writer) argument(hint string, code goExpr, byPointer bool) goExpr {
	if byPointer {
		return w.place(hint, code).Addr()
	}
	return code
}

// gives gives the function a result.
func (w *writer) gives(t goExpr) { w.fn.Results = append(w.fn.Results, tree.Param{Type: t}) }

// givesVar gives the function a result that has a name.
func (w *writer) givesVar(hint string, t goExpr) goExpr {
	v := newVar(hint)
	w.fn.Results = append(w.fn.Results, tree.Param{Var: v, Type: t})
	return v
}

// finish ends the function.
func (w *writer) finish(name string, doc ...string) *tree.Func {
	w.fn.Name = name
	w.fn.Doc = doc
	w.fn.Body = w.out
	return w.fn
}

// closure builds a function literal that sees the present block.
func (w *writer) closure(write func()) *tree.Func {
	outer := w.fn
	inner := &tree.Func{}
	w.fn = inner
	inner.Body = w.capture(write)
	w.fn = outer
	return inner
}

// helper names a function of values.go, and writes it the first time.
func (g *generator) helper(key, name string, write func(w *writer)) goExpr {
	if g.helpers[key] == "" {
		g.helpers[key] = g.globals.fresh(name)
		w := g.newWriter()
		write(w)
		g.support = append(g.support, w.finish(g.helpers[key]))
	}
	return tree.Name(g.helpers[key])
}

// emit adds statements to the block.
func (w *writer) emit(stmts ...*tree.Stmt) {
	for _, s := range stmts {
		s.Locate(w.pos)
	}
	w.out = append(w.out, stmts...)
}

func (w *writer) do(call goExpr)             { w.emit(tree.Do(call)) }
func (w *writer) set(place, value goExpr)    { w.emit(tree.Assign(place, value)) }
func (w *writer) returns(values ...goExpr)   { w.emit(tree.Return(values...)) }
func (w *writer) add(place, value goExpr)    { w.emit(tree.Update(place, token.ADD_ASSIGN, value)) }
func (w *writer) when(cond goExpr, f func()) { w.emit(tree.If(cond, w.capture(f)...)) }

// each writes for v := range over, with what write emits as its body.
func (w *writer) each(v, over goExpr, write func()) { w.emit(tree.Range(v, over, w.capture(write)...)) }

// capture gives what write emits, as a block of its own.
func (w *writer) capture(write func()) tree.Block {
	outer := w.scope
	pos := w.pos
	w.scope = outer.inner()
	block := w.divert(write)
	w.scope = outer
	w.pos = pos
	return block
}

// divert gives what write emits, for the caller to emit in the present block.
func (w *writer) divert(write func()) tree.Block {
	outer := w.out
	w.out = nil
	write()
	block := w.out
	w.out = outer
	return block
}

// define declares a new variable that holds code. t may be nil unless code can be an integer constant.
func (w *writer) define(hint string, code goExpr, t *types.Type) goExpr {
	if t != nil && t.Kind == types.Int && code.IsConst() {
		code = tree.Builtin("int64", code)
	}
	v := newVar(hint)
	w.emit(tree.Define(v, code))
	return v
}

// zero declares a new variable with its zero value.
func (w *writer) zero(hint string, t *types.Type) goExpr { return w.declare(hint, w.goType(t)) }

// declare is zero for a Go type.
func (w *writer) declare(hint string, t goExpr) goExpr {
	v := newVar(hint)
	w.emit(tree.Declare(v, t))
	return v
}

// cheap gives code in a form that can be repeated, as long as no variable changes.
func (w *writer) cheap(hint string, code goExpr) goExpr {
	if code.IsConst() || code.Root() != nil {
		return code
	}
	return w.define(hint, code, nil)
}

// place gives code in a form that can take a pointer method.
func (w *writer) place(hint string, code goExpr) goExpr {
	if code.Addressable() {
		return code
	}
	return w.define(hint, code, nil)
}

// apart gives code a line of its own if it can fail at another line of the design, since a line of Go has one position.
func (w *writer) apart(hint string, code goExpr) goExpr {
	if memo := w.offered[code]; memo != nil {
		w.memos[code] = memo()
	}
	if risk := code.Risk(); risk.Line > 0 && !tree.SameLine(risk, w.pos) {
		v := w.define(hint, code, nil)
		w.memos[v] = w.memos[code]
		return v
	}
	return code
}

// drop evaluates code whose value does not matter.
func (w *writer) drop(code goExpr) {
	if !code.Equal(unit) {
		w.set(tree.Blank, code)
	}
}

// failure stops the node. Go knows that nothing follows it.
func failure(cause string) *tree.Stmt {
	return tree.Do(tree.Name("panic").Call(inData("Failure").Call(tree.String(cause))))
}

// fail is failure for a place where statements may follow.
func fail(cause string) *tree.Stmt { return tree.Do(inData("Fail").Call(tree.String(cause))) }
