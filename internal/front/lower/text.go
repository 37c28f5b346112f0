package lower

import (
	"instep/internal/front/ir"
	"instep/internal/front/syntax"
)

// This file lowers more text once a design is loaded. None of its methods may be called from two goroutines at once.

// Names gives meanings to the free names of a text.
type Names map[string]*ir.Expr

// Expr lowers text in the scope of the root module. Errors name origin as their file.
func (d *Loaded) Expr(origin, text string) (*ir.Expr, error) { return d.ExprWith(origin, text, nil) }

// ExprWith is Expr for a text that may use some more names.
func (d *Loaded) ExprWith(origin, text string, names Names) (*ir.Expr, error) {
	return d.text(origin, text, names, func() *module { return d.l.root })
}

// Standard lowers text in the scope of a standard module, which the design need not extend.
func (d *Loaded) Standard(name, text string, names Names) (*ir.Expr, error) {
	return d.text(StandardDir+"/"+name, text, names, func() *module { return d.l.elaborate(d.l.standardFile(name), d.l.top, nil) })
}

func (d *Loaded) text(origin, text string, names Names, in func() *module) (e *ir.Expr, err error) {
	parsed, err := syntax.ParseExpr(origin, text)
	if err != nil {
		return nil, err
	}
	err = d.l.run(func() {
		sc := scope{mod: in()}
		for name, meaning := range names {
			sc = sc.with(name, &fixed{expr: meaning})
		}
		e = d.l.expr(parsed, sc)
		d.l.refuseUnsupported([]*ir.Expr{e})
	})
	return e, err
}

// Replace copies e, with meaning in the place of the variable v, also in the operators that e calls, and with
// values in the place of bound names.
func (d *Loaded) Replace(e *ir.Expr, v *ir.Var, meaning *ir.Expr, values map[*ir.Bound]*ir.Expr) (copied *ir.Expr, err error) {
	return d.ReplaceRead(e, &ir.Expr{Op: ir.OpVar, Var: v}, meaning, values)
}

// ReplaceRead is Replace for one way to read a variable, which is an OpVar or an OpOwn.
func (d *Loaded) ReplaceRead(e, read, meaning *ir.Expr, values map[*ir.Bound]*ir.Expr) (copied *ir.Expr, err error) {
	err = d.l.run(func() { copied = d.l.replaced(e, read, meaning, values) })
	return copied, err
}

func (l *lowerer) replaced(e, read, meaning *ir.Expr, values map[*ir.Bound]*ir.Expr) *ir.Expr {
	return rewriter{
		l: l, values: values,
		enter: func(def *ir.Def) bool { return l.varsOf(def)[read.Var] },
		replace: func(e *ir.Expr) *ir.Expr {
			if e.Op == read.Op && e.Var == read.Var {
				return meaning
			}
			return nil
		},
	}.apply(e)
}
