package optimise

import (
	"math"
	"slices"

	"instep/internal/front/ir"
)

// This file derives folds, which become loops that edit the accumulator where it is:
//
//	All(t, cs) == IF cs = <<>> THEN t ELSE All(Apply(t, Head(cs)), Tail(cs))

// loop is a change that is repeated.
type loop struct {
	given    []*ir.Bound // shorthands that are computed once, before the loop
	counter  *ir.Bound
	from, to *ir.Expr
	sofar    *ir.Bound // the target's value when a round begins
	body     []change
}

// unknown gives a name whose value is settled later.
func (t *terms) unknown(like *ir.Bound) *ir.Expr {
	name := &ir.Bound{Name: like.Name, Pos: like.Pos}
	t.shorthands[name] = true
	return use(like.Pos, name)
}

// once gives a name for a value that a loop does not compute again in each round.
func (t *terms) once(l *loop, hint string, e *ir.Expr) *ir.Expr {
	named := t.abbreviate(hint, e)
	if isName(named) && t.shorthands[named.Bound] {
		named = t.unknown(named.Bound)
		t.values[named.Bound] = e
		l.given = append(l.given, named.Bound)
	}
	return named
}

// folded derives a call of the library's fold, or of an operator that calls itself last.
func (t *terms) folded(p target, call *ir.Expr) derivation {
	l := &loop{counter: t.unknown(&ir.Bound{Name: "i", Pos: call.Pos}).Bound}
	var start, next *ir.Expr
	switch d := call.Def; {
	case d.Native == ir.NativeFold:
		items := t.once(l, "items", call.Args[2])
		sofar := t.unknown(d.Params[1])
		l.count(items)
		l.sofar = sofar.Bound
		start = call.Args[1]
		next = substitution{terms: t}.call(call.Pos, call.Args[0], []*ir.Expr{sofar, index(items, use(call.Pos, l.counter))})
	case d.Recursive && !t.local[d] && d.Body != nil:
		start, next = t.recursion(l, call)
	}
	if next == nil {
		return derivation{}
	}
	round := t.derivation(target{path: p.path, old: use(call.Pos, l.sofar)}, next)
	if !round.edits {
		return derivation{}
	}
	l.body = round.changes
	return t.derivation(p, start).followedBy(derivation{changes: []change{{path: p.path, loop: l}}, edits: true})
}

// count makes the loop go through the indices of a sequence.
func (l *loop) count(items *ir.Expr) {
	l.from = integer(items.Pos, 1)
	l.to = apply(items.Pos, ir.OpLen, items)
}

// recursion fills in the loop that a recursive operator amounts to, and gives its accumulator's first and next value, or nils.
// One parameter must be the accumulator, one must count up or lose its head, and the others must stay as they are.
func (t *terms) recursion(l *loop, call *ir.Expr) (start, next *ir.Expr) {
	params := slices.Clone(call.Args)
	for i, p := range call.Def.Params {
		if p.Arity == 0 {
			params[i] = t.unknown(p)
		}
	}
	body := t.reduce(t.bodyFor(call.Def, params))
	if body.Op != ir.OpIf {
		return nil, nil
	}
	stop := body.Args[0]
	last := body.Args[1]
	again := t.reduce(body.Args[2])
	if again.Op != ir.OpCall {
		stop = negated(stop)
		last = body.Args[2]
		again = t.reduce(body.Args[1])
	}
	result := slices.IndexFunc(params, func(p *ir.Expr) bool { return t.same(p, last) })
	if again.Op != ir.OpCall || again.Def != call.Def || result < 0 {
		return nil, nil
	}
	driver := -1
	for i, p := range params {
		switch arg := again.Args[i]; {
		case i == result, p.Op == ir.OpLambda && arg.Op == ir.OpLambda && arg.Pos == p.Pos:
		case t.same(arg, p):
			t.values[p.Bound] = t.once(l, call.Def.Params[i].Name, call.Args[i])
		case driver >= 0 || !isName(p):
			return nil, nil
		default:
			driver = i
		}
	}
	l.sofar = params[result].Bound
	if driver < 0 || !t.drive(l, params[driver], call.Args[driver], again.Args[driver], stop) {
		return nil, nil
	}
	return call.Args[result], again.Args[result]
}

func negated(cond *ir.Expr) *ir.Expr {
	opposite, ok := map[ir.Op]ir.Op{ir.OpNe: ir.OpEq, ir.OpLe: ir.OpGt, ir.OpLt: ir.OpGe, ir.OpGt: ir.OpLe, ir.OpGe: ir.OpLt}[cond.Op]
	if !ok {
		return apply(cond.Pos, ir.OpNot, cond)
	}
	return apply(cond.Pos, opposite, cond.Args...)
}

// drive sets a loop's bounds from a parameter that starts as first, becomes next, and ends the recursion when stop holds.
func (t *terms) drive(l *loop, param, first, next, stop *ir.Expr) bool {
	pos := param.Pos
	counter := use(pos, l.counter)
	isEmpty := t.same(stop, apply(pos, ir.OpEq, param, apply(pos, ir.OpTuple))) ||
		t.same(stop, apply(pos, ir.OpEq, apply(pos, ir.OpLen, param), integer(pos, 0)))
	if isEmpty && t.same(next, apply(pos, ir.OpTail, param)) {
		items := t.once(l, "items", first)
		l.count(items)
		t.values[param.Bound] = apply(pos, ir.OpSubSeq, items, counter, l.to)
		return true
	}
	if stop.Op != ir.OpGt && stop.Op != ir.OpGe || !t.same(stop.Args[0], param) || !t.same(next, apply(pos, ir.OpAdd, param, integer(pos, 1))) {
		return false
	}
	l.from = first
	l.to = stop.Args[1]
	if stop.Op == ir.OpGe {
		// No integer is below the least, and a loop that ends there has no round.
		isLeast := apply(pos, ir.OpEq, l.to, integer(pos, math.MinInt64))
		l.from = apply(pos, ir.OpIf, isLeast, integer(pos, 1), first)
		l.to = apply(pos, ir.OpIf, isLeast, integer(pos, 0), apply(pos, ir.OpSub, l.to, integer(pos, 1)))
	}
	t.values[param.Bound] = counter
	needed := t.needs(l.to)
	return !slices.Contains(needed, ir.Name(l.sofar)) && !slices.Contains(needed, ir.Name(param.Bound))
}

// loop writes the statements of a loop that is part of an assignment.
func (r *rewriter) loop(s *ir.Assign, path []*ir.Expr, l *loop) {
	for _, name := range l.given {
		given := &ir.Bound{Name: name.Name, Pos: name.Pos}
		r.emit(&ir.Let{At: s.At, Name: given, Value: r.place(r.simplify(r.values[name]))})
		r.declare(given)
		r.values[name] = use(s.Pos, given)
		r.begin()
	}
	repeated := &ir.For{At: s.At, Name: &ir.Bound{Name: "i", Pos: s.Pos}, From: r.place(r.simplify(l.from)), To: r.place(r.simplify(l.to))}
	repeated.Body = r.block(func() {
		r.overwrite(s)
		r.declare(repeated.Name)
		r.values[l.counter] = use(s.Pos, repeated.Name)
		r.values[l.sofar] = index(r.pure(variable(s)), path...)
		r.changes(s, l.body)
	})
	r.emit(repeated)
}
