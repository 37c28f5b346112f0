package types

import (
	"slices"

	"instep/internal/front/ir"
)

// maxNesting bounds expressions, with their operators inlined.
const maxNesting = 2000

func (c *checker) exprs(all []*ir.Expr, sc *scope) []*Expr {
	out := make([]*Expr, len(all))
	for i, e := range all {
		out[i] = c.expr(e, sc)
	}
	return out
}

func (c *checker) exprAs(e *ir.Expr, sc *scope, t *Type) *Expr { return c.convert(c.expr(e, sc), t) }

// infer types an expression.
func (c *checker) infer(e *ir.Expr, sc *scope) *Expr {
	outer := c.pos
	c.pos = e.Pos
	c.depth++
	defer func() {
		c.pos = outer
		c.depth--
	}()
	if c.depth > maxNesting {
		c.errorf(e.Pos, "this expression nests too deeply to compile")
	}
	if c.depth > maxNesting || len(c.errs) > 0 && c.depth > maxNesting/10 {
		return c.fail("")
	}
	if name := e.TestsDone(); name != "" {
		i := slices.IndexFunc(c.role.Processes, func(p *Process) bool { return p.Name == name })
		return c.node(Expr{Op: OpDone, Type: BoolType, Process: c.role.Processes[i]})
	} else if e.SearchesByParts() {
		return c.search(e, sc)
	}
	switch e.Op {
	case ir.OpBool:
		return c.boolean(e.Int != 0)
	case ir.OpInt:
		return c.integer(e.Int)
	case ir.OpString:
		return c.text(e.Str)
	case ir.OpModelValue:
		return c.model(e.Str)
	case ir.OpVar, ir.OpOwn:
		if e.Op == ir.OpVar && e.Var.PerSelf && c.process != nil {
			return c.pair(c.self(c.process), c.valueOf(e.Var, sc))
		}
		return c.valueOf(e.Var, sc)
	case ir.OpFlushed:
		return c.flushed(e.Args[0])
	case ir.OpBound:
		b := sc.find(e.Bound)
		if b.operator != nil {
			return c.call(b.operator, b.scope, c.arguments(b.operator.Params, e.Args, sc))
		}
		return c.use(b)
	case ir.OpCall:
		b := sc.find(e.Def)
		if b == nil {
			b = &binding{operator: e.Def, scope: sc.homeOf(e.Def)}
		} else if b.operator == nil {
			return c.use(b)
		}
		call := func() *Expr { return c.call(e.Def, b.scope, c.arguments(e.Def.Params, e.Args, sc)) }
		if isTryOr(e.Def) {
			return c.tried(call)
		}
		return call()
	case ir.OpLet:
		return c.letExpr(e, sc)
	case ir.OpIf, ir.OpCase:
		return c.cases(e.Args, sc, c.expr)
	case ir.OpAnd, ir.OpOr:
		return c.junction(e.Op, c.operands(e, sc)...)
	case ir.OpForall, ir.OpExists, ir.OpChoose, ir.OpFilter, ir.OpMap, ir.OpFunc:
		return c.comprehension(e, sc)
	case ir.OpBigUnion:
		return c.bigUnion(e.Args[0], sc)
	case ir.OpApply:
		return c.application(e.Args[0], sc, c.expr(e.Args[1], sc))
	case ir.OpExcept:
		return c.except(c.expr(e.Args[0], sc), c.exprs(e.Args[2:], sc), func(old *Expr) *Expr {
			b := &binding{local: &Local{Name: "old"}, value: old}
			return c.around([]*binding{b}, c.expr(e.Args[1], sc.bind(e.Bound, b)))
		})
	case ir.OpSelectSeq, ir.OpSortSeq:
		return c.rearrange(e, sc)
	case ir.OpDefined:
		return c.defined(e, sc)
	case ir.OpAssert:
		return c.choice(c.expr(e.Args[0], sc), c.boolean(true), c.fail("assertion failed"))
	}
	args := c.operands(e, sc)
	c.judgeOperands(e, args)
	return c.strictly(e.Op, args, c.operator(e, args))
}

func (c *checker) flushed(x *ir.Expr) *Expr {
	e := c.load(x.Var)
	if e.Op == ir.OpVar {
		e.Op = ir.OpFlushed
		e.Var.Flushed = true
	}
	return e
}

// cases types condition, value, ..., and perhaps a last value.
func (c *checker) cases(arms []*ir.Expr, sc *scope, value func(*ir.Expr, *scope) *Expr) *Expr {
	switch len(arms) {
	case 0:
		return c.fail("no arm of the CASE applies")
	case 1:
		return value(arms[0], sc)
	}
	cond := c.exprAs(arms[0], sc, BoolType)
	if cond.Op == ir.OpBool {
		return c.cases([][]*ir.Expr{arms[2:], arms[1:2]}[cond.Int], sc, value)
	}
	return c.choice(cond, value(arms[1], sc), c.cases(arms[2:], sc, value))
}

// application types f[key].
func (c *checker) application(f *ir.Expr, sc *scope, key *Expr) *Expr {
	switch {
	case f.Op == ir.OpFunc:
		return c.applyLambda(f, sc, key)
	case f.Op == ir.OpCall && isMapping(f.Def):
		home := sc.homeOf(f.Def)
		if b := sc.find(f.Def); b != nil {
			home = b.scope
		}
		return c.applyMapping(f.Def, home, key)
	}
	typed := c.expr(f, sc)
	if f.Op == ir.OpBound && len(f.Args) == 0 && typed.Op == OpFail {
		// A name whose value cannot be built may be a function with an infinite domain.
		if b := sc.find(f.Bound); b.source != nil && mayBeUnbuilt(b.source) {
			return c.application(b.source, b.scope, key)
		}
	}
	if (typed.Op == ir.OpVar || typed.Op == ir.OpFlushed) && typed.Var.indexed && !c.initial {
		key = c.ownID(key)
	}
	return c.apply(typed, key)
}

// mayBeUnbuilt reports whether application could do without the value of f. Any other f would only be typed again.
func mayBeUnbuilt(f *ir.Expr) bool {
	return f.Op == ir.OpFunc || f.Op == ir.OpBound || f.Op == ir.OpCall && isMapping(f.Def)
}

// operator types an operator that needs all its operands.
func (c *checker) operator(e *ir.Expr, args []*Expr) *Expr {
	if e.Op == ir.OpImplies {
		return c.junction(ir.OpOr, c.not(args[0]), args[1])
	}
	if slices.ContainsFunc(args, func(a *Expr) bool { return a.Type.Kind == None }) {
		return deadIn(args)
	}
	if op, ok := ir.EditOf(e.Op); ok && !slices.Contains([]ir.Op{ir.OpTail, ir.OpSubSeq, ir.OpUnion, ir.OpMinus}, e.Op) {
		return c.change(args[0], op, args[1:]...)
	}
	if s, ok := scalarOperators[e.Op]; ok {
		return c.op(e.Op, s.result, c.convertAll(args, s.operand)...)
	}
	switch e.Op {
	case ir.OpNot:
		return c.not(args[0])
	case ir.OpEquiv:
		return c.equal(c.convert(args[0], BoolType), c.convert(args[1], BoolType))
	case ir.OpEq:
		return c.compare(args[0], args[1])
	case ir.OpNe:
		return c.not(c.compare(args[0], args[1]))
	case ir.OpAdd, ir.OpSub, ir.OpMul, ir.OpDiv, ir.OpMod, ir.OpPow:
		return c.arithmetic(e.Op, IntType, args[0], args[1])
	case ir.OpNeg:
		return c.arithmetic(ir.OpSub, IntType, c.integer(0), args[0])
	case ir.OpLt, ir.OpLe, ir.OpGt, ir.OpGe:
		return c.arithmetic(e.Op, BoolType, args[0], args[1])
	case ir.OpTuple:
		return c.tuple(args...)
	case ir.OpRecord:
		return c.record(e.Names, args...)
	case ir.OpPair:
		return c.pair(args[0], args[1])
	case ir.OpMerge:
		if args[0].Op == ir.OpPair {
			return c.change(args[1], ir.EditPut, args[0].Args...)
		}
		return c.merge(args[0], args[1])
	case ir.OpDomain:
		return c.domain(args[0])
	case ir.OpLen, ir.OpHead, ir.OpTail, ir.OpSubSeq:
		return c.sequenceOperator(e.Op, c.convert(args[0], args[0].Type.sequential()), c.convertAll(args[1:], IntType))
	case ir.OpPrint:
		return c.op(e.Op, args[1].Type, c.op(ir.OpToString, BytesType, c.convert(args[0], BoxedType)), args[1])
	case ir.OpSize:
		if t := args[0].Type.present(); t.Kind == Boxed || t.Kind == Union {
			return c.op(e.Op, IntType, c.convert(args[0], BoxedType))
		} else if t.isFunc() {
			return c.op(e.Op, IntType, c.convert(args[0], FuncOf(BytesType, BytesType)))
		}
		return c.op(ir.OpLen, IntType, c.convert(args[0], BytesType))
	case ir.OpExpect:
		if args[0].Type.IsTable() && args[1].Type.Kind == Bytes {
			return c.op(e.Op, BoolType, args...)
		}
		return c.boolean(true)
	case ir.OpFingerprint:
		return c.op(e.Op, IntType, args[0])
	case ir.OpInOrder:
		if set := c.set(args[0]); set.Type.Values().Kind != None {
			return c.op(e.Op, SeqOf(set.Type.Elem), set)
		}
		return c.tuple()
	case ir.OpBucket:
		f := c.mapping(args[0])
		return c.op(e.Op, f.Type, append([]*Expr{f}, c.convertAll(args[1:], IntType)...)...)
	case ir.OpLogBase, ir.OpLogLast, ir.OpLogAt, ir.OpLogSlice:
		l := c.convert(args[0], LogOf(args[0].Type.structured().Values()))
		t := map[ir.Op]*Type{ir.OpLogBase: IntType, ir.OpLogLast: IntType, ir.OpLogAt: l.Type.Elem, ir.OpLogSlice: SeqOf(l.Type.Elem)}[e.Op]
		if e.Op == ir.OpLogSlice && t.Kind == Empty {
			return c.choice(c.arithmetic(ir.OpGt, BoolType, args[1], args[2]), c.tuple(), c.fail("an index is outside the domain"))
		}
		return c.op(e.Op, t, append([]*Expr{l}, c.convertAll(args[1:], IntType)...)...)
	}
	return madeFrom(c.setOperator(e, args), args...)
}

// scalarOperators are those whose operands have one fixed type.
var scalarOperators = map[ir.Op]struct{ operand, result *Type }{
	ir.OpIsInt: {BytesType, BoolType}, ir.OpToInt: {BytesType, IntType}, ir.OpFromInt: {IntType, BytesType},
	ir.OpAddFits: {IntType, BoolType}, ir.OpToString: {BoxedType, BytesType}, ir.OpNewLog: {IntType, LogOf(NoneType)},
	ir.OpClusterSlot: {BytesType, IntType}, ir.OpSlotKey: {IntType, BytesType}, ir.OpSha256: {BytesType, BytesType},
	ir.OpPack: {SeqOf(BytesType), BytesType}, ir.OpUnpack: {BytesType, SeqOf(BytesType)},
	ir.OpPackInt: {IntType, BytesType}, ir.OpUnpackInt: {BytesType, IntType},
}

func (c *checker) pair(key, value *Expr) *Expr {
	return c.op(ir.OpPair, FuncOf(key.Type, value.Type), key, value)
}

// merge is f @@ g. Its cost is the size of the operand that is not edited.
func (c *checker) merge(f, g *Expr) *Expr {
	if g.Op != ir.OpPair {
		return c.change(g, ir.EditMerge, f)
	}
	return c.let("f", f, func(f *Expr) *Expr {
		return c.let("key", g.Args[0], func(key *Expr) *Expr {
			return c.choice(c.has(key, c.domain(f)), f, c.change(f, ir.EditPut, key, g.Args[1]))
		})
	})
}

// sequence views e as a Seq, or Empty.
func (c *checker) sequence(e *Expr) *Expr { return c.convert(e, SeqOf(e.Type.structured().Values())) }

// mapping views e as a Func, or Empty.
func (c *checker) mapping(e *Expr) *Expr {
	t := e.Type.structured()
	if t.Kind == Log {
		t = BoxedType
	}
	return c.convert(e, FuncOf(t.keys(), t.Values()))
}

func (c *checker) sequenceOperator(op ir.Op, s *Expr, indices []*Expr) *Expr {
	kind := s.Type.Kind
	switch {
	case op == ir.OpHead:
		return c.apply(s, c.integer(1))
	case s.Type.isText():
		s = c.convert(s, BytesType)
	case op == ir.OpLen && s.Type.isSeq() && kind != Seq && Total(s, noneKnown):
		return c.integer(s.Type.Len + int64(len(s.Type.Items)))
	case kind != Boxed:
		s = c.sequence(s)
	}
	switch {
	case op == ir.OpLen && s.Type.Kind == Empty && s.Op != OpFail:
		return c.integer(0)
	case op == ir.OpLen:
		return c.op(op, IntType, s)
	case s.Type.Kind == Empty && op == ir.OpSubSeq:
		return c.choice(c.arithmetic(ir.OpGt, BoolType, indices[0], indices[1]), s, c.fail("an index is outside the domain"))
	case s.Type.Kind == Empty:
		return c.fail("the sequence is empty")
	case op == ir.OpTail && s.Type.Kind == Bytes:
		return c.let("s", s, func(s *Expr) *Expr {
			return c.choice(c.equal(s, c.text("")), c.fail("the string is empty"), c.op(ir.OpSubSeq, BytesType, s, c.integer(2), c.op(ir.OpLen, IntType, s)))
		})
	}
	return c.op(op, s.Type, append([]*Expr{s}, indices...)...)
}

// rearrange types SelectSeq and SortSeq.
func (c *checker) rearrange(e *ir.Expr, sc *scope) *Expr {
	s := c.sequence(c.expr(e.Args[0], sc))
	if s.Type.Kind == Empty || s.Op == OpFail {
		return s
	}
	test := c.arguments([]*ir.Bound{{Arity: 1}}, e.Args[1:], sc)[0]
	var items []*Local
	var args []*binding
	for _, p := range test.operator.Params {
		l := &Local{Name: p.Name, Type: s.Type.Elem}
		items = append(items, l)
		args = append(args, &binding{value: c.ref(l)})
	}
	body := c.convert(c.call(test.operator, test.scope, args), BoolType)
	if e.Op == ir.OpSortSeq {
		return c.node(Expr{Op: e.Op, Type: s.Type, Locals: items, Args: []*Expr{s, body}})
	}
	return c.hoisted(Expr{Op: e.Op, Type: s.Type, Binders: []Binder{{items[0], s}}, Args: []*Expr{body}})
}

// item gives the position among t's Items of a literal key, or -1.
func item(t *Type, key *Expr) int {
	switch {
	case t.Kind == Record && key.Op == ir.OpString:
		return slices.Index(t.Names, key.Str)
	case t.Kind == Tuple && key.Op == ir.OpInt && key.Int >= 1 && key.Int <= int64(len(t.Items)):
		return int(key.Int - 1)
	}
	return -1
}

// apply is f[key].
func (c *checker) apply(f, key *Expr) *Expr {
	if dead := deadIn([]*Expr{f, key}); dead != nil {
		return dead
	}
	if f.Op == ir.OpPair && f.Args[0].Op == OpSelf && key.Op == OpSelf && key.Process == f.Args[0].Process {
		return f.Args[1]
	}
	f = c.convert(f, f.Type.structured())
	t := f.Type
	c.judgeField(t, key)
	outside := c.fail("a key is outside the function's domain")
	switch i := item(t, key); {
	case i >= 0 && f.apart:
		return f.Args[i]
	case i >= 0 && t.Kind == Record:
		return c.node(Expr{Op: OpField, Type: t.Items[i], Args: []*Expr{f}, Str: key.Str})
	case i >= 0 && f.Op == ir.OpTuple && Total(f, noneKnown):
		return f.Args[i]
	case i >= 0:
		return c.node(Expr{Op: OpItem, Type: t.Items[i], Args: []*Expr{f}, Int: int64(i)})
	case t.Kind == Record && isLiteral(key):
		return c.mismatch("the field "+key.Text(), t)
	case t.Kind == Empty, t.Kind == Tuple && isLiteral(key), t.Kind == Array && key.Op == ir.OpInt && (key.Int < t.Lo || key.Int-t.Lo >= t.Len):
		return outside
	case t.Kind == Log:
		f = c.convert(f, BoxedType)
	case !t.isFunc() && t.Kind != Boxed:
		return c.mismatch("this application", t)
	default:
		f = c.convert(f, t.indexable())
	}
	return c.op(ir.OpApply, f.Type.Values(), f, c.convert(key, f.Type.keys()))
}

// indexable is a type for t's values in which any key can be looked up.
func (t *Type) indexable() *Type {
	switch t.Kind {
	case Tuple:
		return arrayOf(1, int64(len(t.Items)), t.Values())
	case Record:
		return FuncOf(SymbolType, t.Values())
	}
	return t
}
