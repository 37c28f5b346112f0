package gogen

import (
	"go/token"
	"slices"

	"instep/internal/compile/gogen/tree"
	"instep/internal/compile/types"
	"instep/internal/front/ir"
)

func (w *writer) exprs(all []*types.Expr, compile func(*types.Expr) goExpr) []goExpr {
	out := make([]goExpr, len(all))
	for i, e := range all {
		out[i] = compile(e)
	}
	return out
}

// keep is expr for a value that must outlast edits of the variables that it came from.
func (w *writer) keep(e *types.Expr) goExpr {
	switch e.Op {
	case ir.OpRecord, ir.OpTuple:
		return w.construct(e, w.keep)
	case ir.OpSet, ir.OpPair, ir.OpFunc, ir.OpFilter, ir.OpMap, ir.OpRange, ir.OpDomain, ir.OpNewLog, ir.OpBucket, ir.OpInOrder, types.OpFail:
		return w.expr(e)
	}
	if holds(e.Type, w.edited) && e.Op != types.OpEdit && e.Op != ir.OpCall {
		types.Walk(func(source *types.Expr) {
			if source.Op == ir.OpVar && holds(source.Type, w.edited) && (source == e || e.Op == ir.OpSubSeq || e.Op == ir.OpLogSlice) {
				w.notef(w.pos, "%s is shared here, so its next edit may copy a part of it", source.Var.Short)
			}
		}, e)
	}
	return w.share(w.expr(e), e.Type, w.edited)
}

// expr gives an expression that is good until a variable changes, after writing any statements that it needs.
func (w *writer) expr(e *types.Expr) goExpr {
	switch e.Op {
	case ir.OpBool:
		return tree.Bool(e.Int != 0)
	case ir.OpInt:
		return w.integer(e)
	case ir.OpString, ir.OpModelValue:
		switch e.Type.Kind {
		case types.Bytes:
			return tree.String(e.Str)
		case types.Unset:
			return unit
		case types.Optional:
			return w.empty(e.Type)
		}
		return w.symbol(e.Str, e.Op == ir.OpModelValue)
	case ir.OpVar:
		return w.machine.field(e.Var)
	case ir.OpFlushed:
		return w.machine.node.Dot(w.machine.flushed[e.Var])
	case types.OpDone:
		return w.machine.label(e.Process).Op(token.EQL, w.machine.done(e.Process))
	case types.OpSelf:
		return w.machine.node.Dot(w.machine.selves[e.Process])
	case ir.OpBound:
		return w.local(e.Local)
	case types.OpFail:
		return w.never(e.Type, e.Str)
	case types.OpConvert:
		return w.conversion(e)
	case ir.OpCall:
		if fills(e.Function) {
			return w.named(e.Function.Def.Name, e)
		}
		return w.invoke(e)
	case ir.OpLet:
		w.enter(e)
		defer w.leave(e)
		return w.expr(e.Args[0])
	case ir.OpIf:
		value := w.zero("value", e.Type)
		w.result(e, sink{place: value})
		return value
	case ir.OpAnd, ir.OpOr:
		return w.junction(e)
	case ir.OpNot:
		return w.expr(e.Args[0]).Not()
	case ir.OpDefined:
		return w.hasValue(e.Args[0])
	case ir.OpRecord, ir.OpTuple:
		return w.construct(e, w.expr)
	case types.OpEdit:
		return w.editCopy(e)
	case types.OpField:
		record := w.expr(e.Args[0])
		if !e.Args[0].Type.Always(e.Str) {
			record = w.place("record", record)
		}
		return w.field(record, e.Args[0].Type, e.Str)
	case types.OpItem:
		return w.expr(e.Args[0]).Dot(w.record(e.Args[0].Type, "").fields[e.Int])
	case ir.OpIn:
		if set := e.Args[1]; set.Op == ir.OpDomain {
			return w.byKey(w.view(set), set.Args[0].Type, "Has", w.expr(e.Args[0]))
		}
		return w.view(e.Args[1]).Method("Has", w.expr(e.Args[0]))
	case ir.OpFingerprint:
		return inData("Fingerprint").Call(w.digester(e.Args[0].Type).Call(w.expr(e.Args[0])))
	case ir.OpInOrder:
		w.checkSize(e.Args[0])
		return inData("InOrder").Call(w.view(e.Args[0]).Method("Keys"))
	case ir.OpPack:
		if words := e.Args[0]; words.Op == ir.OpTuple {
			return inData("Pack").Call(w.exprs(words.Args, w.expr)...)
		}
	case ir.OpApply:
		if words := e.Args[0]; words.Op == ir.OpUnpack {
			return inData("Unpacked").Call(w.expr(words.Args[0]), w.expr(e.Args[1])).At(e.Pos)
		}
	case ir.OpCardinality:
		return w.cardinality(e.Args[0])
	case ir.OpSet, ir.OpPair, ir.OpRange, ir.OpDomain, ir.OpForall, ir.OpExists, ir.OpChoose, ir.OpFilter, ir.OpMap, ir.OpFunc, ir.OpSelectSeq, ir.OpSortSeq:
		return w.collection(e)
	}
	args := w.exprs(e.Args, w.expr)
	return w.carryItem(risky(e, w.operator(e, args)), e, args)
}

// risky marks the code of an operation that can fail by itself. Operators are inlined,
// so it may come from another line of the design than its statement does.
func risky(e *types.Expr, code goExpr) goExpr {
	switch e.Op {
	case ir.OpAdd, ir.OpSub, ir.OpMul, ir.OpDiv, ir.OpMod, ir.OpPow, ir.OpToInt, ir.OpUnpack, ir.OpUnpackInt,
		ir.OpApply, ir.OpSubSeq, ir.OpTail, ir.OpLogAt, ir.OpLogSlice:
		if code.IsDeref() {
			return code.Addr().At(e.Pos).Deref()
		} else if !code.Equal(code.Root()) {
			return code.At(e.Pos)
		}
	}
	return code
}

func (w *writer) conversion(e *types.Expr) goExpr {
	from := e.Args[0].Type
	if from.Kind == types.Optional && e.Type.Kind != types.Optional {
		from = from.Elem
	}
	to := e.Type
	if to.Kind == types.Optional && from.Kind != types.Optional {
		to = to.Elem
	}
	if to.Kind == types.Union && from.Kind != types.Union {
		to = to.Field(to.MemberFor(from))
	}
	if from.Layout() != to.Layout() && holds(from, func(t *types.Type) bool { return isContainer(t) && (t == from || to.Kind == types.Boxed) }) {
		w.notef(w.pos, "a value of type %s is copied here, to give it the type %s", from, to)
	}
	return w.convert(w.expr(e.Args[0]), e.Args[0].Type, e.Type)
}

var (
	infix     = map[ir.Op]token.Token{ir.OpLt: token.LSS, ir.OpLe: token.LEQ, ir.OpGt: token.GTR, ir.OpGe: token.GEQ}
	functions = map[ir.Op]string{
		ir.OpAdd: "Add", ir.OpSub: "Sub", ir.OpMul: "Mul", ir.OpDiv: "Div", ir.OpMod: "Mod", ir.OpPow: "Pow",
		ir.OpIsInt: "IsInt", ir.OpToInt: "ToInt", ir.OpFromInt: "FromInt", ir.OpAddFits: "AddFits",
		ir.OpClusterSlot: "ClusterSlot", ir.OpSlotKey: "SlotKey", ir.OpSha256: "Sha256",
		ir.OpPack: "PackSeq", ir.OpUnpack: "Unpack", ir.OpPackInt: "PackInt", ir.OpUnpackInt: "UnpackInt",
		ir.OpPowerSet: "Subsets", ir.OpFuncSet: "Funcs", ir.OpPermutations: "Permutations", types.OpComparable: "Comparable",
	}
	methods = map[ir.Op]string{
		ir.OpLen: "Len", ir.OpSubSeq: "Sub", ir.OpTail: "Tail", ir.OpSize: "Size", ir.OpToString: "String", ir.OpBucket: "Bucket", ir.OpExpect: "Expect",
		ir.OpApply: "At", ir.OpLogBase: "Base", ir.OpLogLast: "Last", ir.OpLogAt: "At", ir.OpLogSlice: "Slice",
	}
	kindTests = map[types.Kind]string{types.Int: "IsInt", types.Bytes: "IsString", types.Symbol: "IsModel"}
)

// operator applies an operator to operands that have been compiled.
func (w *writer) operator(e *types.Expr, args []goExpr) goExpr {
	first := e.Args[0].Type
	if e.Op == ir.OpLogLast || e.Op == ir.OpLogAt {
		args[0] = w.place("log", args[0])
	}
	switch {
	case infix[e.Op] != token.ILLEGAL:
		return args[0].Op(infix[e.Op], args[1])
	case w.cannotOverflow(e) && (!args[0].IsConst() || !args[1].IsConst()):
		return args[0].Op(plainOperators[e.Op], args[1])
	case functions[e.Op] != "":
		return inData(functions[e.Op]).Call(args...)
	case e.Op == ir.OpEq:
		return w.equal(args[0], args[1], first)
	case e.Op == ir.OpPrint:
		return inData("Print").Index(w.goType(e.Type)).Call(args...)
	case e.Op == ir.OpNewLog:
		return inData("LogOf").Call(args[0], tree.Composite(inData("Seq").Index(w.goType(e.Type.Elem))))
	case e.Op == types.OpHasField:
		shapes := uint64Type.Call(w.shapesWith(first, e.Str))
		return shapes.Op(token.SHR, args[0].Dot("shape")).Op(token.AND, tree.Int(1)).Op(token.NEQ, tree.Int(0))
	case e.Op == types.OpIs:
		return args[0].Method(kindTests[types.Kind(e.Int)])
	case e.Op == ir.OpLen && first.Kind == types.Bytes:
		return tree.Builtin("int64", tree.Builtin("len", args[0]))
	case e.Op == ir.OpSubSeq && first.Kind == types.Bytes:
		return inData("Substring").Call(args...)
	case e.Op == ir.OpBucket && first.Kind == types.Empty:
		return args[0]
	case e.Op == ir.OpBucket && !first.IsTable():
		args = append(args, w.digester(first.Key))
	case first.Kind == types.Array:
		return w.arrayItem(args[0], first, args[1])
	case e.Op == ir.OpApply && isTexts(first):
		return inData("TextAt").Call(args...)
	case (e.Op == ir.OpLogAt || e.Op == ir.OpApply && first.Kind == types.Seq) && isStruct(e.Type):
		return args[0].Method("Ref", args[1]).Deref()
	}
	code := args[0].Method(methods[e.Op], args[1:]...)
	if e.Op == ir.OpApply || e.Op == ir.OpExpect {
		code = w.byKey(args[0], first, methods[e.Op], args[1])
	}
	if i := slices.IndexFunc(w.scope.found, func(l lookup) bool { return l.code.Equal(code) }); i >= 0 {
		return w.scope.found[i].found
	}
	return code
}

// arrayItem is an array's item. A constant key goes through a variable, since Go refuses a constant that is out of range.
func (w *writer) arrayItem(array goExpr, t *types.Type, key goExpr) goExpr {
	if k, ok := key.IntValue(); ok && k >= t.Lo && k-t.Lo < t.Len {
		return array.Index(tree.Int(k - t.Lo))
	}
	if key.IsConst() {
		key = w.define("key", key, types.IntType)
	}
	return array.Index(key.Plus(-t.Lo))
}

// construct builds a record or any kind of sequence. Parts that lie within it are compiled by inline.
func (w *writer) construct(e *types.Expr, inline func(*types.Expr) goExpr) goExpr {
	t := e.Type
	switch {
	case t.Kind == types.Record:
		return w.recordLiteral(t, e.Names, w.exprs(e.Args, inline))
	case t.Kind == types.Seq && len(e.Args) > 0:
		return inData("SeqOf").Index(w.goType(t.Elem)).Call(w.exprs(e.Args, w.keep)...)
	}
	return tree.Composite(w.goType(t), w.exprs(e.Args, inline)...)
}

// junction is an And or an Or. An operand that needs statements runs them only if it is reached.
func (w *writer) junction(e *types.Expr) goExpr {
	op := choose(e.Op == ir.OpAnd, token.LAND, token.LOR)
	sofar := w.expr(e.Args[0])
	var flag goExpr
	for _, a := range e.Args[1:] {
		var code goExpr
		before := w.capture(func() { code = w.expr(a) })
		if len(before) == 0 {
			sofar = tree.Join(op, sofar, code)
			continue
		}
		if flag == nil {
			flag = w.define("ok", sofar, nil)
		} else if !sofar.Equal(flag) {
			w.set(flag, sofar)
		}
		w.emit(tree.If(choose(e.Op == ir.OpAnd, flag, flag.Not()), append(before, tree.Assign(flag, code))...))
		sofar = flag
	}
	return sofar
}

// result writes statements that end by giving e's value to a sink.
func (w *writer) result(e *types.Expr, to sink) {
	if to.returns {
		w.pos = e.Pos
	}
	switch e.Op {
	case ir.OpLet:
		w.enter(e)
		w.result(e.Args[0], to)
		w.leave(e)
	case types.OpFail:
		w.emit(choose(to.returns, failure, fail)(e.Str))
	case ir.OpIf:
		cond, found := w.test(e.Args[0], e.Args[1])
		then := w.capture(func() {
			w.scope.found = append(w.scope.found, found...)
			w.result(e.Args[1], to)
		})
		if to.returns {
			w.emit(tree.If(cond, then...))
			w.result(e.Args[2], to)
		} else {
			w.ifElse(cond, then, w.capture(func() { w.result(e.Args[2], to) }))
		}
	default:
		w.deliver(e, to)
	}
}

// test compiles the condition of an IF. If that is k \in DOMAIN f and the first branch needs f[k], one lookup serves both.
func (w *writer) test(cond, then *types.Expr) (code goExpr, made []lookup) {
	if cond.Op != ir.OpIn || cond.Args[1].Op != ir.OpDomain {
		return w.expr(cond), nil
	}
	f := w.expr(cond.Args[1].Args[0])
	key := w.expr(cond.Args[0])
	t := cond.Args[1].Args[0].Type
	applies := false
	types.Walk(func(e *types.Expr) {
		applies = applies || e.Op == ir.OpApply && e.Args[0].Type.Layout() == t.Layout()
	}, then)
	if !applies {
		return w.byKey(f, t, "Has", key), nil
	}
	found := newVar("found")
	ok := newVar("ok")
	w.emit(tree.Unpack(w.byKey(f, t, "Get", key), found, ok))
	return ok, []lookup{{w.byKey(f, t, "At", key), found}}
}

// ifElse writes an if statement whose branches have been written.
func (w *writer) ifElse(cond goExpr, then, otherwise tree.Block) {
	if len(then) == 0 && len(otherwise) > 0 {
		w.emit(tree.If(cond.Not(), otherwise...))
	} else {
		w.emit(tree.If(cond, then...).Else(otherwise...))
	}
}
