package gogen

import (
	"slices"

	"instep/internal/compile/types"
)

// rewriter copies statements, with some of their expressions replaced.
type rewriter struct {
	replace   func(*types.Expr) *types.Expr // gives nil for an expression that stays
	exprs     map[*types.Expr]*types.Expr
	locals    map[*types.Local]*types.Local
	functions map[*types.Function]*types.Function
}

// rewrite copies statements that are about to be written. The names that are bound already stay as they are.
func (w *writer) rewrite(body []*types.Stmt, replace func(*types.Expr) *types.Expr) []*types.Stmt {
	r := rewriter{replace, map[*types.Expr]*types.Expr{}, map[*types.Local]*types.Local{}, map[*types.Function]*types.Function{}}
	for _, l := range w.scope.pending {
		r.locals[l] = l
	}
	for l := range w.scope.values {
		r.locals[l] = l
	}
	return r.stmts(body)
}

func (r rewriter) stmts(body []*types.Stmt) (copies []*types.Stmt) {
	for _, original := range body {
		s := *original
		s.Local = r.local(s.Local)
		s.Index = r.expr(s.Index)
		s.Value = r.expr(s.Value)
		s.Edit = r.edit(s.Edit)
		s.Branches = slices.Clone(s.Branches)
		for i, b := range s.Branches {
			s.Branches[i].Body = r.stmts(b.Body)
		}
		copies = append(copies, &s)
	}
	return copies
}

func (r rewriter) expr(original *types.Expr) *types.Expr {
	if original == nil || r.exprs[original] != nil {
		return r.exprs[original]
	}
	if replaced := r.replace(original); replaced != nil {
		return replaced
	}
	e := *original
	r.exprs[original] = &e
	e.Local = r.local(e.Local)
	e.Locals = mapped(e.Locals, r.local)
	e.Binders = mapped(e.Binders, func(b types.Binder) types.Binder { return types.Binder{Local: b.Local, Set: r.expr(b.Set)} })
	e.Args = mapped(e.Args, r.expr)
	e.Function = r.function(e.Function)
	e.Edit = r.edit(e.Edit)
	return &e
}

func (r rewriter) edit(original *types.Edit) *types.Edit {
	if original == nil {
		return nil
	}
	ed := *original
	ed.Path = mapped(ed.Path, func(k types.Key) types.Key {
		if !isStruct(k.View) { // or else it is a literal that picks a field
			k.Key = r.expr(k.Key)
		}
		return k
	})
	ed.Args = mapped(ed.Args, r.expr)
	return &ed
}

func (r rewriter) local(original *types.Local) *types.Local {
	if original == nil || original.Value == nil {
		return original
	}
	if r.locals[original] == nil {
		l := *original
		r.locals[original] = &l
		l.Value = r.expr(l.Value)
	}
	return r.locals[original]
}

func (r rewriter) function(original *types.Function) *types.Function {
	if original == nil || !original.Closure {
		return original
	}
	if r.functions[original] == nil {
		f := *original
		r.functions[original] = &f
		f.Body = r.expr(f.Body)
	}
	return r.functions[original]
}

// mapped applies f to each item. It keeps nil.
func mapped[T any](items []T, f func(T) T) []T {
	items = slices.Clone(items)
	for i, item := range items {
		items[i] = f(item)
	}
	return items
}
