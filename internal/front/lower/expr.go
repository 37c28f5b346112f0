package lower

import (
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/syntax"
)

// plainOps are the forms whose operands carry over as they are.
var plainOps = map[syntax.ExprKind]ir.Op{
	syntax.Tuple: ir.OpTuple, syntax.Set: ir.OpSet, syntax.FuncSet: ir.OpFuncSet, syntax.If: ir.OpIf, syntax.Case: ir.OpCase,
}

// binderOps are the forms that bind names in one operand.
var binderOps = map[syntax.ExprKind]ir.Op{
	syntax.Filter: ir.OpFilter, syntax.Map: ir.OpMap, syntax.Func: ir.OpFunc,
	syntax.Forall: ir.OpForall, syntax.Exists: ir.OpExists, syntax.Choose: ir.OpChoose,
}

// expr lowers e. After an error the result is a placeholder, so that lowering can go on.
func (l *lowerer) expr(e *syntax.Expr, sc scope) *ir.Expr {
	l.enter(e.Pos)
	defer l.leave()
	if o, ok := plainOps[e.Kind]; ok {
		return op(o, e.Pos, l.exprs(e.Args, sc)...)
	}
	if o, ok := binderOps[e.Kind]; ok {
		return l.binder(o, e, sc)
	}
	switch e.Kind {
	case syntax.Number:
		return &ir.Expr{Op: ir.OpInt, Pos: e.Pos, Int: e.Int}
	case syntax.String:
		return str(e.Pos, e.Text)
	case syntax.Index, syntax.Field:
		return l.access(e, sc)
	case syntax.Apply, syntax.Select:
		if e.IsName() {
			return l.access(e, sc)
		}
		return l.application(e, sc)
	case syntax.Record, syntax.RecordSet:
		fields := map[string]*ir.Expr{}
		for i, name := range e.Names {
			fields[name.Text] = l.expr(e.Args[i], sc)
		}
		if e.Kind == syntax.Record {
			return record(ir.OpRecord, e.Pos, fields)
		}
		return record(ir.OpRecordSet, e.Pos, fields)
	case syntax.Except:
		f := l.expr(e.Args[0], sc)
		for _, u := range e.Updates {
			path := l.exprs(u.Path, sc)
			inner, at := sc.bind(syntax.Name{Text: "@", Pos: u.Value.Pos}, 0)
			f = &ir.Expr{Op: ir.OpExcept, Pos: e.Pos, Bound: at, Args: append([]*ir.Expr{f, l.expr(u.Value, inner)}, path...)}
		}
		return f
	case syntax.Labelled:
		return l.expr(e.Args[0], sc)
	case syntax.Let:
		return l.let(e, sc)
	case syntax.Square:
		return square(e.Pos, l.expr(e.Args[0], sc), l.expr(e.Args[1], sc))
	case syntax.Angle:
		return angle(e.Pos, l.expr(e.Args[0], sc), l.expr(e.Args[1], sc))
	case syntax.Fair:
		return l.fair(sc.mod.world, e.Text == "SF_", l.expr(e.Args[0], sc), l.expr(e.Args[1], sc))
	case syntax.Lambda:
		l.errorf(e.Pos, "a LAMBDA can only be the argument of an operator that takes an operator")
		return boolean(e.Pos, false)
	}
	return l.unsupportedExpr(e.Pos, e.Text)
}

func (l *lowerer) exprs(list []*syntax.Expr, sc scope) (lowered []*ir.Expr) {
	for _, e := range list {
		lowered = append(lowered, l.expr(e, sc))
	}
	return lowered
}

// unsupportedExpr stands for legal TLA+ that cannot be evaluated. It is an error if anything needs it.
func (l *lowerer) unsupportedExpr(pos diag.Pos, what string) *ir.Expr {
	return l.failingExpr(diag.Errorf(pos, "%s is not supported", what))
}

// failingExpr is an expression that gives err if anything needs it.
func (l *lowerer) failingExpr(err *diag.Error) *ir.Expr {
	e := op(ir.OpAssert, err.Pos, boolean(err.Pos, false), str(err.Pos, err.Msg))
	l.unsupported[e] = err
	return e
}

func (l *lowerer) binder(o ir.Op, e *syntax.Expr, sc scope) *ir.Expr {
	result := op(o, e.Pos)
	inner := sc
	for i, b := range e.Bounds {
		binder := ir.Binder{Tuple: b.Tuple}
		switch {
		case b.Set == nil && (o == ir.OpMap || o == ir.OpFunc):
			l.errorf(b.Names[0].Pos, "`%s` needs a set: write `%[1]s \\in S`", b.Names[0].Text)
		case b.Set != nil && i > 0 && b.Set == e.Bounds[i-1].Set:
			binder.Set = result.Binders[i-1].Set
		case b.Set != nil:
			binder.Set = l.expr(b.Set, sc)
		}
		for _, name := range b.Names {
			var bound *ir.Bound
			inner, bound = inner.bind(name, 0)
			binder.Names = append(binder.Names, bound)
		}
		result.Binders = append(result.Binders, binder)
	}
	result.Args = []*ir.Expr{l.expr(e.Args[0], inner)}
	return result
}

// located is an expression and the scope in which it was written.
type located struct {
	expr *syntax.Expr
	sc   scope
}

// at returns the place of a macro's argument, as used from sc.
func (a *argument) at(sc scope) located {
	if sc.inner == nil {
		sc.inner = sc.names
	}
	sc.names = a.names
	return located{a.expr, sc}
}

// selection splits root[k1].k2... into its root and its keys, looking through macro arguments.
func selection(e *syntax.Expr, sc scope) (root located, keys []located) {
	for {
		switch {
		case e.Kind == syntax.Index:
			keys = append(keys, located{e.Args[1], sc})
			e = e.Args[0]
			continue
		case e.Kind == syntax.Field:
			keys = append(keys, located{&syntax.Expr{Kind: syntax.String, Pos: e.Pos, Text: e.Text}, sc})
			e = e.Args[0]
			continue
		case e.IsName():
			if a, ok := sc.names.find(e.Text).(*argument); ok {
				next := a.at(sc)
				e = next.expr
				sc = next.sc
				continue
			}
		}
		slices.Reverse(keys)
		return located{e, sc}, keys
	}
}

func (l *lowerer) keys(keys []located) (lowered []*ir.Expr) {
	for _, k := range keys {
		lowered = append(lowered, l.expr(k.expr, k.sc))
	}
	return lowered
}

// access lowers a name or another expression with any number of keys after it.
func (l *lowerer) access(e *syntax.Expr, sc scope) *ir.Expr {
	root, keys := selection(e, sc)
	if !root.expr.IsName() {
		return noteArguments(index(l.expr(root.expr, root.sc), l.keys(keys)...), e, sc)
	}
	if r, ok := root.sc.find(root.expr.Text).(*reference); ok {
		return l.readReference(r, root, keys, sc)
	}
	return noteArguments(index(l.application(root.expr, root.sc), l.keys(keys)...), e, sc)
}

// manyOperands are the operators of which a chain is one expression.
var manyOperands = map[string]ir.Op{`/\`: ir.OpAnd, `\/`: ir.OpOr, `\X`: ir.OpProduct}
