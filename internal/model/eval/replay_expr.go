package eval

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// This file compiles expressions to instructions.

// maxUnrolled is how many nested calls of recursive operators are inlined. Deeper ones run as closures.
const maxUnrolled = 2

var (
	unaryOps = map[ir.Op]opcode{
		ir.OpLen: opLen, ir.OpHead: opHead, ir.OpSize: opSize, ir.OpLogBase: opLogBase, ir.OpLogLast: opLogLast,
	}
	binaryOps = map[ir.Op]opcode{
		ir.OpAdd: opAdd, ir.OpSub: opSubtract, ir.OpLogAt: opLogAt,
		ir.OpMul: opArithmetic, ir.OpDiv: opArithmetic, ir.OpMod: opArithmetic, ir.OpPow: opArithmetic,
	}
	booleanOps = []ir.Op{
		ir.OpAnd, ir.OpOr, ir.OpNot, ir.OpImplies, ir.OpEq, ir.OpNe, ir.OpLt, ir.OpLe, ir.OpGt, ir.OpGe,
		ir.OpIn, ir.OpNotIn, ir.OpForall, ir.OpExists,
	}
)

// operand emits the evaluation of e, and gives the slot that then holds its value.
func (g *emitter) operand(c scope, e *ir.Expr) *value.Value { return g.value(c, e, nil).slot }

func (g *emitter) operands(c scope, es []*ir.Expr) (slots []*value.Value) {
	for _, e := range es {
		slots = append(slots, g.operand(c, e))
	}
	return slots
}

// into emits the evaluation of e into dst.
func (g *emitter) into(c scope, e *ir.Expr, dst *value.Value) {
	if k := g.value(c, e, dst); k.slot != dst {
		g.emit(instruction{op: opMove, dst: dst, a: k.slot})
	}
}

// result emits an instruction whose result goes to dst or, if that is nil, to a new slot.
func (g *emitter) result(dst *value.Value, i instruction) code {
	i.dst = g.slotOr(dst)
	g.emit(i)
	return code{slot: i.dst}
}

func (g *emitter) slotOr(dst *value.Value) *value.Value {
	if dst == nil {
		return g.slab.slot()
	}
	return dst
}

// load gives the value of k a slot.
func (g *emitter) load(k code, dst *value.Value) code {
	if k.slot != nil {
		return k
	}
	return g.result(dst, instruction{op: opCall, detail: &detail{run: k.run}})
}

// value emits the evaluation of e. If that needs a slot for its result, it takes dst, unless that is nil.
func (g *emitter) value(c scope, e *ir.Expr, dst *value.Value) code {
	if c.traits(e)&changeful == 0 {
		return g.load(c.value(e), dst)
	} else if k, ok := c.place(e); ok {
		return k
	} else if op, ok := unaryOps[e.Op]; ok {
		return g.result(dst, instruction{op: op, e: e, a: g.operand(c, e.Args[0])})
	} else if op, ok := binaryOps[e.Op]; ok {
		x := g.operands(c, e.Args)
		return g.result(dst, instruction{op: op, e: e, a: x[0], b: x[1], detail: &detail{arithmetic: integerOps[e.Op]}})
	} else if slices.Contains(booleanOps, e.Op) {
		return g.truth(c, e, dst)
	}
	switch e.Op {
	case ir.OpVar, ir.OpOwn:
		if s := g.slot(e.Var, g.step.Process); s != nil && s.batched && (e.Op == ir.OpOwn || !e.Var.PerSelf) {
			g.emit(instruction{op: opPutDeferred, detail: &detail{variable: s}})
			return code{slot: &s.Value}
		}
	case ir.OpBound, ir.OpCall, ir.OpLet:
		return g.name(c, e, dst)
	case ir.OpIf, ir.OpCase:
		return g.choice(c, e, dst)
	case ir.OpApply:
		return g.apply(c, e, dst)
	case ir.OpRecord:
		return g.result(dst, instruction{op: opRecord, a: new(value.Shape(e.Names...)), detail: &detail{parts: g.operands(c, e.Args)}})
	case ir.OpTuple:
		return g.result(dst, instruction{op: opTuple, detail: &detail{parts: g.operands(c, e.Args)}})
	case ir.OpCardinality:
		if _, set := c.resolve(e.Args[0]); set.Op != ir.OpDomain && set.Op != ir.OpRange {
			return g.result(dst, instruction{op: opCount, e: e, a: g.operand(c, e.Args[0])})
		}
	case ir.OpFilter, ir.OpFunc:
		if hasOneName(e) {
			return g.construct(c, e, dst)
		}
	}
	return g.load(c.value(e), dst)
}

// truth emits a condition whose value is needed.
func (g *emitter) truth(c scope, e *ir.Expr, dst *value.Value) code {
	if holds, ok := c.knownTruth(e); ok {
		return fixed(value.Bool(holds))
	}
	dst = g.slotOr(dst)
	failed := g.test(c, e)
	g.emit(instruction{op: opMove, dst: dst, a: &value.True})
	held := g.swap(failed)
	g.emit(instruction{op: opMove, dst: dst, a: &value.False})
	g.join(held)
	return code{slot: dst}
}

func (g *emitter) apply(c scope, e *ir.Expr, dst *value.Value) code {
	if k, ok := c.applyDefinition(e); ok {
		return g.load(k, dst)
	}
	f := g.operand(c, e.Args[0])
	key := g.value(c, e.Args[1], nil)
	op := opApply
	if key.fixed && !key.slot.IsInt() {
		op = opField
	}
	return g.result(dst, instruction{op: op, e: e, a: f, b: key.slot})
}

// inline looks inside a call, a LET or an argument as scope.open does, and inside the first few recursive calls.
func (g *emitter) inline(c scope, e *ir.Expr) (o opened, ok bool) {
	o, ok = c.open(e)
	if ok || e.Op != ir.OpCall || len(e.Args) == 0 || g.unrolled >= maxUnrolled {
		return o, ok
	}
	op := c.operator(e)
	if op.def.Body == nil || op.def.Native != 0 || slices.ContainsFunc(op.def.Params, func(p *ir.Bound) bool { return p.Arity > 0 }) {
		return o, false
	}
	o = c.openCall(op, e.Args)
	o.recursive = true
	return o, true
}

// enter emits the inside of o with body. What lies deep, or may not end, is compiled when it is reached.
func (g *emitter) enter(o opened, body func(*emitter, scope) links) links {
	if len(o.cells) > 0 {
		g.emit(instruction{op: opUnset, detail: &detail{cells: o.cells}})
	}
	if o.isShallow() {
		return body(g, o.scope)
	}
	o.scope.depth = 0
	return g.lazily(func(g *emitter) links {
		if o.recursive {
			g.unrolled++
		}
		return body(g, o.scope)
	})
}

func (o opened) isShallow() bool { return o.scope.depth <= inlineDepth && !o.recursive }

// name emits a call, a LET or a bound name.
func (g *emitter) name(c scope, e *ir.Expr, dst *value.Value) (k code) {
	o, ok := g.inline(c, e)
	switch {
	case !ok:
		return g.load(c.value(e), dst)
	case o.cell != nil:
		g.fillCell(o)
		return code{slot: o.cell}
	case o.isShallow():
		g.enter(o, func(g *emitter, in scope) links {
			k = g.value(in, o.body, dst)
			return nil
		})
		return k
	}
	dst = g.slotOr(dst)
	g.enter(o, func(g *emitter, in scope) links {
		g.into(in, o.body, dst)
		return nil
	})
	return code{slot: dst}
}

// fillCell emits the evaluation of an argument or a definition, unless its cell already holds that.
func (g *emitter) fillCell(o opened) {
	if slices.Contains(g.filled, o.cell) {
		return
	}
	known := g.branch(instruction{op: opIsUnset, a: o.cell})
	o.scope.depth = 0
	g.lazily(func(g *emitter) links {
		g.into(o.scope, o.body, o.cell)
		return nil
	})
	g.join(known)
	g.filled = append(g.filled, o.cell)
}

// choice emits an IF or a CASE whose value is needed.
func (g *emitter) choice(c scope, e *ir.Expr, dst *value.Value) code {
	if arm := c.decided(e); arm != nil {
		return g.value(c, arm, dst)
	} else if args := c.liveArms(e); len(args) == 1 {
		return g.value(c, args[0], dst)
	}
	dst = g.slotOr(dst)
	g.cases(c, e, func(g *emitter, arm *ir.Expr) links {
		g.into(c, arm, dst)
		return nil
	})
	return code{slot: dst}
}

// cases emits an IF or a CASE, and each of its arms when that is first taken.
func (g *emitter) cases(c scope, e *ir.Expr, arm func(*emitter, *ir.Expr) links) (failed links) {
	var ended links
	take := func(e *ir.Expr) {
		failed = append(failed, g.lazily(func(g *emitter) links { return arm(g, e) })...)
		ended = append(ended, g.open...)
	}
	args := c.liveArms(e)
	filled := len(g.filled)
	for i := 0; i+1 < len(args); i += 2 {
		next := g.test(c, args[i])
		if i == 0 {
			filled = len(g.filled)
		}
		take(args[i+1])
		g.open = next
	}
	if len(args)%2 == 1 {
		take(args[len(args)-1])
	} else {
		g.emit(instruction{op: opDo, detail: &detail{do: func() { panic(noCase(e)) }}})
	}
	g.open = ended
	g.filled = g.filled[:filled]
	return failed
}

func hasOneName(e *ir.Expr) bool {
	return len(e.Binders) == 1 && len(e.Binders[0].Names) == 1 && !e.Binders[0].Tuple && e.Binders[0].Set != nil
}

// each emits a loop over the set of e's one name. body's open links lead to the next element,
// and the loop's to what follows the last.
func (g *emitter) each(c scope, e *ir.Expr, body func(in scope, element *value.Value)) *detail {
	b := e.Binders[0]
	loop := &detail{cursor: new(cursor)}
	var set *value.Value
	if e.Op == ir.OpForall || e.Op == ir.OpFunc || len(c.limits(e)) == 0 {
		set = g.operand(c, b.Set)
	} else {
		set = g.load(c.candidates(e, b), nil).slot
	}
	g.emit(instruction{op: opFirst, e: b.Set, a: set, detail: loop})
	in, element := c.withSlot(b.Names[0])
	next := g.emit(instruction{op: opNext, dst: element, detail: loop})
	filled := len(g.filled)
	body(in, element)
	g.jump(next)
	g.open = links{&next.other}
	g.filled = g.filled[:filled]
	return loop
}

// construct emits {x \in S : P} or [x \in S |-> v].
func (g *emitter) construct(c scope, e *ir.Expr, dst *value.Value) code {
	if e.Op == ir.OpFunc {
		return g.result(dst, instruction{op: opCollectFunc, detail: g.each(c, e, func(in scope, _ *value.Value) {
			g.emit(instruction{op: opPush, a: g.operand(in, e.Args[0])})
		})})
	}
	return g.result(dst, instruction{op: opCollectSet, detail: g.each(c, e, func(in scope, element *value.Value) {
		failed := g.test(in, e.Args[0])
		g.emit(instruction{op: opPush, a: element})
		g.join(failed)
	})})
}

// test emits a condition. The open links are those on which it holds, and it gives the others.
func (g *emitter) test(c scope, e *ir.Expr) links {
	if holds, ok := c.knownTruth(e); ok && holds {
		return nil
	} else if ok {
		return g.swap(nil)
	} else if c.traits(e)&changeful == 0 {
		return g.isTrue(c, e)
	}
	switch e.Op {
	case ir.OpAnd, ir.OpOr, ir.OpImplies:
		return g.junction(c, e)
	case ir.OpNot:
		return g.swap(g.test(c, e.Args[0]))
	case ir.OpEq, ir.OpNe:
		x := g.operands(c, e.Args)
		return g.unless(e.Op == ir.OpNe, g.branch(instruction{op: opEqual, e: e, a: x[0], b: x[1]}))
	case ir.OpLt, ir.OpGe:
		x := g.operands(c, e.Args)
		return g.unless(e.Op == ir.OpGe, g.branch(instruction{op: opLess, e: e, a: x[0], b: x[1]}))
	case ir.OpGt, ir.OpLe:
		x := g.operands(c, e.Args)
		return g.unless(e.Op == ir.OpLe, g.branch(instruction{op: opLess, e: e, n: 1, a: x[1], b: x[0]}))
	case ir.OpIn, ir.OpNotIn:
		return g.unless(e.Op == ir.OpNotIn, g.membership(c, g.operand(c, e.Args[0]), e.Args[1]))
	case ir.OpForall, ir.OpExists:
		return g.quantifier(c, e)
	case ir.OpIf, ir.OpCase:
		return g.cases(c, e, func(g *emitter, arm *ir.Expr) links { return g.test(c, arm) })
	case ir.OpBound, ir.OpCall, ir.OpLet:
		if o, ok := g.inline(c, e); ok && o.cell == nil {
			return g.enter(o, func(g *emitter, in scope) links { return g.test(in, o.body) })
		}
	}
	return g.isTrue(c, e)
}

func (g *emitter) isTrue(c scope, e *ir.Expr) links {
	k := g.value(c, e, nil)
	if k.fixed && *k.slot == value.True {
		return nil
	} else if k.fixed && *k.slot == value.False {
		return g.swap(nil)
	}
	return g.branch(instruction{op: opIsTrue, e: e, a: k.slot})
}

// unless negates the test that has just been emitted, if asked to.
func (g *emitter) unless(negated bool, failed links) links {
	if negated {
		return g.swap(failed)
	}
	return failed
}

// junction emits /\, \/ or =>. An operand that ends it is false in the first, and true in the others.
func (g *emitter) junction(c scope, e *ir.Expr) links {
	var ended links
	filled := len(g.filled)
	for i, arg := range e.Args {
		goesOnIfFalse := e.Op == ir.OpOr || e.Op == ir.OpImplies && i == 1
		ended = append(ended, g.unless(goesOnIfFalse, g.test(c, arg))...)
		if i == 0 {
			filled = len(g.filled)
		}
		if len(g.open) == 0 {
			break
		}
	}
	g.filled = g.filled[:filled]
	return g.unless(e.Op != ir.OpAnd, ended)
}

func (g *emitter) membership(c scope, x *value.Value, set *ir.Expr) links {
	switch {
	case set.Op == ir.OpDomain:
		return g.branch(instruction{op: opInDomain, e: set, a: x, b: g.operand(c, set.Args[0])})
	case c.traits(set)&symbolic == 0:
		return g.branch(instruction{op: opIn, e: set, a: x, b: g.operand(c, set)})
	}
	return g.branch(instruction{op: opMember, a: x, detail: &detail{has: c.member(set)}})
}

func (g *emitter) quantifier(c scope, e *ir.Expr) links {
	if !hasOneName(e) {
		return g.branch(instruction{op: opTest, detail: &detail{holds: c.test(e)}})
	}
	var ended links // at a counterexample, or at a witness
	g.each(c, e, func(in scope, _ *value.Value) { ended = g.unless(e.Op == ir.OpExists, g.test(in, e.Args[0])) })
	return g.unless(e.Op == ir.OpExists, ended)
}
