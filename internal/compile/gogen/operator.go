package gogen

import (
	"fmt"
	"slices"

	"instep/internal/compile/gogen/tree"
	"instep/internal/compile/types"
	"instep/internal/front/ir"
)

// This file makes Go functions of the design's operators.

// function names an operator's Go function, and writes it if this block cannot see it yet.
func (w *writer) function(f *types.Function) goExpr {
	if !f.Closure {
		return tree.Name(w.topLevel(f))
	}
	if w.scope.closures[f] == nil {
		w.beforeLoop(f.Body)
		name := newVar(f.Def.Name)
		w.scope.closures[f] = name
		fn := w.closure(func() { w.operatorBody(f) })
		w.emit(tree.Declare(name, tree.TypeOf(fn)), tree.Assign(name, tree.Closure(fn)))
	}
	return w.scope.closures[f]
}

// topLevel names the function of an operator that is no closure, and writes it the first time.
func (g *generator) topLevel(f *types.Function) string {
	if g.functions[f] != "" {
		return g.functions[f]
	}
	if f.Recursive {
		g.functions[f] = g.globals.fresh(upper(f.Def.Name))
	}
	w := g.newWriter()
	w.operatorBody(f)
	fn := w.finish("")
	if len(f.Params) == 0 && freezable(f.Result) {
		g.functions[f] = g.once(f, fn)
		return g.functions[f]
	}
	if !f.Recursive {
		// Arguments whose types differ may still be held in the same way.
		key := fn.Key()
		if name := g.bodies[key]; name != "" {
			g.functions[f] = name
			return name
		}
		g.functions[f] = g.globals.fresh(upper(f.Def.Name))
		g.bodies[key] = g.functions[f]
	}
	name := g.functions[f]
	g.operators = append(g.operators, w.finish(name, docs(fmt.Sprintf("%s is the operator %s (%s).", name, f.Def.Name, cite(f.Def.Pos)), f.Def.Doc)...))
	return name
}

// freezable reports whether the values of t, once shared, are never written to, so that threads can share them.
func freezable(t *types.Type) bool {
	return t.Kind != types.Seq && t.Kind != types.Log && t.Kind != types.Boxed && !t.IsTable() &&
		!slices.ContainsFunc(t.Parts(), func(t *types.Type) bool { return !freezable(t) })
}

// once declares a constant that is computed when it is first needed, and gives its name.
func (g *generator) once(f *types.Function, compute *tree.Func) string {
	name := g.globals.fresh(upper(f.Def.Name))
	w := g.newWriter()
	w.gives(g.goType(f.Result))
	v := w.define("v", tree.Closure(compute).Call(), nil)
	w.freeze(v, f.Result)
	w.returns(v)
	g.operators = append(g.operators, &tree.Values{
		Doc: docs(fmt.Sprintf("%s is the constant %s (%s).", name, f.Def.Name, cite(f.Def.Pos)), f.Def.Doc), Keyword: "var",
		Specs: []tree.Spec{{Name: name, Value: tree.Imported("sync", "OnceValue").Call(tree.Closure(w.finish("")))}},
	})
	return name
}

// freeze shares every container in a value, however deep.
func (w *writer) freeze(code goExpr, t *types.Type) {
	if isContainer(t) {
		w.do(code.Method("Share"))
	}
	switch nested := slices.ContainsFunc(t.Parts(), func(t *types.Type) bool { return holds(t, isContainer) }); {
	case nested && t.Kind == types.Optional:
		w.freeze(code.Dot("V"), t.Elem)
	case nested:
		w.parts(code, t, func(p part) {
			if t.Kind == types.Func {
				w.freeze(p.key, p.keyT)
			}
			w.freeze(p.value, p.valueT)
		})
	}
}

// byPointer reports whether an operator reads an argument where it lies, since Go would copy it through memory.
// A closure does not: the argument would move to the heap.
func byPointer(f *types.Function, p *types.Local) bool {
	return !f.Closure && !p.Lazy && isBulky(p.Type)
}

// isBulky reports whether t is a log or a record that is worth reading through a pointer.
// Sharing a table writes to its place, so a value that holds one is always copied.
func isBulky(t *types.Type) bool {
	return (t.Kind == types.Log || isStruct(t) && len(t.Items) > 1) && !holds(t, (*types.Type).IsTable)
}

// operatorBody writes an operator's parameters, result and statements.
func (w *writer) operatorBody(f *types.Function) {
	w.nameTypes(f.Result, f.Def.Name+" result")
	to := sink{returns: true}
	if fills(f) {
		to.place = w.valueParam("out", f.Result, true)
	} else {
		w.gives(w.goType(f.Result))
	}
	w.operatorParams(f)
	w.result(f.Body, to)
}

func (w *writer) operatorParams(f *types.Function) {
	for _, p := range f.Params {
		if p.Lazy {
			w.bindTried(p, w.param(p.Name, w.triedType(p.Type)))
			continue
		}
		w.scope.values[p] = w.valueParam(p.Name, p.Type, byPointer(f, p))
		if w.takesMemo(f, p) {
			w.memoParam(p.Name, w.scope.values[p])
		}
	}
	if takesDepth(f) {
		w.countDepth(f)
	}
}

// invoke is the call of an operator, with the place of its result if it fills one.
func (w *writer) invoke(e *types.Expr, out ...goExpr) goExpr {
	function := w.function(e.Function)
	values := make([]goExpr, len(e.Args))
	for i, a := range e.Args {
		values[i] = choose(e.Function.Params[i].Lazy, w.lazyArgument, w.expr)(a)
	}
	var args []goExpr
	for i, p := range e.Function.Params {
		args = append(args, w.argument("arg", values[i], byPointer(e.Function, p)))
		if w.takesMemo(e.Function, p) {
			args = append(args, w.memoArg(values[i]))
		}
	}
	if takesDepth(e.Function) {
		args = append(args, w.depth())
	}
	call := function.Call(append(out, args...)...)
	w.offerMemo(call, e, args)
	return call
}

// lazyArgument gives a data.Tried for an argument that the operator may not need.
func (w *writer) lazyArgument(a *types.Expr) goExpr {
	if a.Op == ir.OpBound && w.scope.tried[a.Local] != nil {
		return w.scope.tried[a.Local]
	}
	return w.attempt("arg", a, false)
}
