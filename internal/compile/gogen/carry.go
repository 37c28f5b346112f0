package gogen

import (
	"go/token"
	"slices"

	"instep/internal/compile/gogen/tree"
	"instep/internal/compile/types"
	"instep/internal/front/ir"
)

// A string from a client or a peer is digested at each edit that it is part of, and again by the table that it is a key of.
// So a record that is both decoded and stored carries a digest.Memo beside each of its strings, made when it is decoded.
// A sequence of strings has one for its first item, and a long one is flat, with a memo for each.
// If those are all that need hashing, decoding also adds up the record's own digest.
// A zero memo is always right, so code that builds a record may leave it out.

var memoType = inDigest("Memo")

// findCarriers notes the layouts of the records that carry memos.
func (g *generator) findCarriers() {
	decoded := map[string]bool{}
	for _, r := range g.Resources {
		eachRecord(r.Read, func(t *types.Type) { decoded[t.Layout()] = true })
	}
	for _, role := range g.Roles {
		for _, v := range role.Vars {
			eachRecord(v.Type, func(t *types.Type) {
				g.carriers[t.Layout()] = decoded[t.Layout()] && slices.ContainsFunc(t.Items, hasMemo)
			})
		}
	}
}

func eachRecord(t *types.Type, visit func(*types.Type)) {
	if t.Kind == types.Record {
		visit(t)
	}
	for _, part := range t.Parts() {
		eachRecord(part, visit)
	}
}

// hasMemo reports whether a carrier has a memo for a field of type t.
func hasMemo(t *types.Type) bool { return t.Kind == types.Bytes || isTexts(t) }

func isTexts(t *types.Type) bool { return t.Kind == types.Seq && t.Elem.Kind == types.Bytes }

func (g *generator) isCarrier(t *types.Type) bool { return g.carriers[t.Layout()] }

// declareMemos gives the fields that hold the memos of a record.
func (g *generator) declareMemos(r *structure, t *types.Type, names namer) (fields []tree.Spec) {
	r.memos = map[string]string{}
	for i, name := range t.Names {
		if g.isCarrier(t) && hasMemo(t.Items[i]) {
			r.memos[name] = names.fresh(r.fields[i] + "Digest")
			fields = append(fields, tree.Spec{Name: r.memos[name], Type: memoType, Remark: choose(t.Items[i].Kind == types.Seq, "of the first item", "")})
		}
	}
	if g.isCarrier(t) && len(t.Shapes) == 1 && !slices.ContainsFunc(t.Items, isNested) {
		r.whole = names.fresh("wholeDigest")
		fields = append(fields, tree.Spec{Name: r.whole, Type: uint64Type})
	}
	return fields
}

// isNested reports whether a field of type t has parts whose digests decoding does not make.
func isNested(t *types.Type) bool {
	return !hasMemo(t) && t.Kind != types.Bool && t.Kind != types.Int && t.Kind != types.Symbol
}

// wholeMemo is the field of a record that holds its digest or zero. It is nil if records of type t have none.
func (g *generator) wholeMemo(record goExpr, t *types.Type) goExpr {
	if name := g.record(t, "").whole; name != "" {
		return record.Dot(name)
	}
	return nil
}

// member is a field of a record, without a check of its shape. If the field has a memo, that is remembered for the code.
func (g *generator) member(record goExpr, t *types.Type, name string) goExpr {
	code := record.Dot(g.fieldName(t, name))
	if memo := g.record(t, "").memos[name]; memo != "" && record.Addressable() {
		g.memos[code] = record.Dot(memo)
	}
	return code
}

// carryItem gives code, which is the operation e on args, a memo if it takes an item of a carrier's sequence.
func (g *generator) carryItem(code goExpr, e *types.Expr, args []goExpr) goExpr {
	switch {
	case e.Op != ir.OpApply || !isTexts(e.Args[0].Type) || g.memos[args[0]] == nil:
	case e.Args[1].Op == ir.OpInt && e.Args[1].Int == 1:
		g.memos[code] = g.memos[args[0]]
	default:
		g.memos[code] = inData("MemoAt").Call(args...)
	}
	return code
}

// offerMemo lets the call of an operator that only picks a string out of a carrier have that string's memo.
// A second function picks the memo in the same way, so the arguments must be cheap to compute again.
func (w *writer) offerMemo(call goExpr, e *types.Expr, args []goExpr) {
	f := e.Function
	isCarrier := func(p *types.Local) bool { return w.isCarrier(p.Type) }
	if f.Closure || f.Recursive || f.Result.Kind != types.Bytes || !slices.ContainsFunc(f.Params, isCarrier) ||
		!w.isTrivial(f.Body) || slices.ContainsFunc(e.Args, func(a *types.Expr) bool { return !w.isTrivial(a) }) {
		return
	}
	w.offered[call] = func() goExpr {
		name := w.topLevel(f)
		return w.helper("memo of "+name, "memoOf"+name, func(w *writer) {
			w.gives(memoType)
			w.operatorParams(f)
			w.returnMemo(f.Body)
		}).Call(args...)
	}
}

// isTrivial reports whether e only compares, adds and selects, from names that have been computed.
func (w *writer) isTrivial(e *types.Expr) bool {
	switch e.Op {
	case ir.OpBound:
		return e.Local.Value == nil || w.known(e.Local)
	case ir.OpApply:
		if !isTexts(e.Args[0].Type) {
			return false
		}
	case ir.OpEq:
		if !isPlain(e.Args[0].Type) {
			return false
		}
	case ir.OpInt, ir.OpString, ir.OpIf, types.OpField, ir.OpAdd, ir.OpSub, ir.OpMul, ir.OpLt, ir.OpLe, ir.OpGt, ir.OpGe, ir.OpLen:
	default:
		return false
	}
	return !slices.ContainsFunc(e.Args, func(a *types.Expr) bool { return !w.isTrivial(a) })
}

func (w *writer) returnMemo(e *types.Expr) {
	for ; e.Op == ir.OpIf; e = e.Args[2] {
		w.when(w.expr(e.Args[0]), func() { w.returnMemo(e.Args[1]) })
	}
	w.returns(w.memoArg(w.expr(e)))
}

// makeMemo sets the memo of a field that has just been decoded, if it has one.
func (w *writer) makeMemo(field goExpr, t *types.Type) {
	switch memo := w.memos[field]; {
	case memo == nil:
	case t.Kind == types.Bytes:
		w.set(memo, inDigest("MemoOf").Call(field))
	default:
		first := tree.Assign(memo, inDigest("MemoOf").Call(inData("TextAt").Call(field, tree.Int(1))))
		w.emit(tree.If(field.Method("Len").Op(token.GTR, tree.Int(0)), first))
	}
}

// forgetMemos clears the memos that an edit of a record's field makes stale.
func (w *writer) forgetMemos(record goExpr, t *types.Type, field goExpr) {
	for _, memo := range []goExpr{w.memos[field], w.wholeMemo(record, t)} {
		if memo != nil {
			w.set(memo, tree.Int(0))
		}
	}
}

// carriedDigest is the digest of code by way of its memo, or nil if it has none.
func (w *writer) carriedDigest(code goExpr, t *types.Type) goExpr {
	switch memo := w.memos[code]; {
	case memo == nil:
		return nil
	case t.Kind == types.Bytes:
		return memo.Method("Of", code)
	default:
		return w.helper("digest with memo", "digestTexts", func(w *writer) {
			v := w.param("v", w.goType(t))
			first := w.param("first", memoType)
			w.gives(uint64Type)
			only := entry(w.digest(tree.Int(1), types.IntType), first.Method("Of", v.Method("At", tree.Int(1))))
			length := v.Method("Len")
			w.emit(tree.If(length.Op(token.EQL, tree.Int(0)), tree.Return(inDigest("EmptyFunc"))))
			w.emit(tree.If(length.Op(token.EQL, tree.Int(1)), tree.Return(inDigest("EmptyFunc").Op(token.ADD, only))))
			w.returns(w.digest(v, t))
		}).Call(code, memo)
	}
}

// memoParam gives the function a parameter for the memo of its parameter text.
func (w *writer) memoParam(hint string, text goExpr) {
	w.memos[text] = w.param(hint+" digest", memoType)
}

// memoArg is the memo of code, or the zero memo.
func (g *generator) memoArg(code goExpr) goExpr {
	return choose(g.memos[code] != nil, g.memos[code], tree.Int(0))
}

// keyDigest is the digest of a string, by way of its memo if it has one.
func (g *generator) keyDigest(key goExpr) goExpr {
	if memo := g.memos[key]; memo != nil {
		return memo.Method("Of", key)
	}
	return inDigest("String").Call(key)
}

// takesMemo reports whether an operator's parameter comes with a memo: it is a key that the operator looks up in a table.
func (g *generator) takesMemo(f *types.Function, p *types.Local) (takes bool) {
	if p.Type.Kind != types.Bytes || p.Lazy {
		return false
	}
	types.Walk(func(e *types.Expr) {
		takes = takes || e.Op == ir.OpApply && e.Args[0].Type.IsTable() && e.Args[1].Local == p
	}, f.Body)
	return takes
}

// byKey is container.method(key, rest). A table is given the memo of a key that has one,
// and a map that may have a hash index is given the digest of a key that is looked up.
func (g *generator) byKey(container goExpr, t *types.Type, method string, key goExpr, rest ...goExpr) goExpr {
	if memo := g.memos[key]; memo != nil && t.IsTable() {
		return container.Method(method+"Digested", append([]goExpr{key, memo}, rest...)...)
	}
	if g.hashed[t.Layout()] && method != "Put" {
		return container.Method(method+"Hashed", key, g.keyDigest(key))
	}
	return container.Method(method, append([]goExpr{key}, rest...)...)
}
