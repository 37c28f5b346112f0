package gogen

import (
	"go/token"
	"slices"

	"instep/internal/compile/gogen/tree"
	"instep/internal/compile/types"
	"instep/internal/front/ir"
)

// editor writes one edit, whose operands have been compiled.
type editor struct {
	*writer
	*types.Edit
	keys, args []goExpr // a key is nil where the path selects from a struct
	// target is the variable that is edited, or nil for a copy. Strings that go into a variable's
	// map or set, or by themselves into its sequence, are copied.
	target *types.Var
}

var editMethods = map[ir.Edit]string{
	ir.EditPut: "Put", ir.EditMerge: "Merge", ir.EditRemove: "Remove", ir.EditAppend: "Append", ir.EditConcat: "Concat",
	ir.EditTail: "Pop", ir.EditSubSeq: "Keep", ir.EditUnion: "Merge", ir.EditLogAppend: "Append", ir.EditLogConcat: "Concat",
	ir.EditLogTruncate: "Truncate", ir.EditLogDrop: "Drop",
}

// members reports whether an edit's operand is a set whose members are added or removed one by one, without building it.
func members(ed *types.Edit) bool {
	return (ed.Op == ir.EditUnion || ed.Op == ir.EditMinus || ed.Op == ir.EditRemoveAll) && isContainer(ed.View) &&
		ed.Args[0].Op == ir.OpSet && len(ed.Args[0].Args) == 1
}

// clears reports whether an edit empties a sequence, whose memory can then be used again.
func clears(ed *types.Edit) bool {
	return ed.Op == ir.EditSet && ed.View.Kind == types.Seq && ed.Args[0].Op == ir.OpTuple && len(ed.Args[0].Args) == 0
}

// editArgs is the operands of an edit that its code takes.
func editArgs(ed *types.Edit) []*types.Expr {
	if members(ed) {
		return ed.Args[0].Args
	}
	return ed.Args
}

// newEditor compiles an edit's operands, and passes each through hold.
func (w *writer) newEditor(ed *types.Edit, target *types.Var, hold func(hint string, code goExpr) goExpr) *editor {
	e := &editor{writer: w, Edit: ed, target: target}
	for _, k := range ed.Path {
		var key goExpr
		if !isStruct(k.View) {
			key = hold("key", w.keep(k.Key))
		}
		e.keys = append(e.keys, key)
	}
	stores := ed.Op == ir.EditSet || ed.Op == ir.EditPut || ed.Op == ir.EditAppend || ed.Op == ir.EditLogAppend || members(ed)
	for _, a := range editArgs(ed) {
		code := choose(stores || target != nil && w.reads(a)[target], w.keep, w.expr)(a)
		if !clears(ed) {
			code = hold("value", code)
		}
		e.args = append(e.args, code)
	}
	return e
}

// editCopy compiles an OpEdit.
func (w *writer) editCopy(e *types.Expr) goExpr {
	if ed := e.Edit; e.Type.IsMask() && ed.Op != ir.EditSet {
		return w.expr(e.Args[0]).Op(choose(ed.Op == ir.EditUnion, token.OR, token.AND_NOT), w.expr(ed.Args[0]))
	}
	base := w.expr(e.Args[0])
	if op := e.Args[0].Op; op != ir.OpPair && op != ir.OpSet && (op != types.OpEdit || !isContainer(e.Type)) {
		base = w.share(base, e.Type, isContainer)
	}
	types.Walk(func(source *types.Expr) {
		if source == e.Args[0] && source.Op == ir.OpVar && holds(source.Type, isContainer) {
			w.notef(w.pos, "%s is edited in a copy here", source.Var.Short)
		}
	}, e.Args[0])
	copied := w.define("edited", base, e.Type)
	w.newEditor(e.Edit, nil, w.cheap).at(copied, e.Type, 0, false)
	return copied
}

// at makes the edit from step i of its path on, in a place of type t. nested says that the place is in a container.
func (e *editor) at(place goExpr, t *types.Type, i int, nested bool) {
	view := e.View
	if i < len(e.Path) {
		view = e.Path[i].View
	}
	switch {
	case t.Layout() == view.Layout():
	case t.Kind == types.Optional && t.Elem.Layout() == view.Layout():
		place = place.Method("Must").Deref()
	default:
		unboxed := e.define("unboxed", e.share(e.convert(place, t, view), view, isContainer), view)
		e.at(unboxed, view, i, true)
		e.set(place, e.convert(unboxed, view, t))
		return
	}
	last := i == len(e.Path)
	if nested && isContainer(view) && (!last || e.Op != ir.EditSet) {
		e.notef(e.pos, "a container inside another one is edited here, which may copy a part of it")
		e.shareInPlace(place, view, isContainer)
	}
	if last {
		e.whole(place, nested)
		return
	}
	switch key := e.Path[i].Key; {
	case view.Kind == types.Record:
		field := e.field(place, view, key.Str)
		e.forgetMemos(place, view, field)
		e.at(field, view.Field(key.Str), i+1, nested)
	case view.Kind == types.Tuple:
		e.at(place.Dot(e.record(view, "").fields[key.Int-1]), view.Items[key.Int-1], i+1, nested)
	case view.Kind == types.Array:
		e.at(e.arrayItem(place, view, e.keys[i]), view.Elem, i+1, nested)
	case view.IsTable():
		value := e.define("value", e.byKey(place, view, "At", e.keys[i]), view.Elem)
		e.at(value, view.Elem, i+1, true)
		e.do(e.byKey(place, view, "Put", e.keys[i], value))
	case view.Kind == types.Seq || view.Kind == types.Func:
		e.at(e.define("item", place.Method("Edit", e.keys[i]), nil).Deref(), view.Elem, i+1, true)
	default:
		e.emit(fail("a key is outside the function's domain"))
	}
}

// whole makes the edit at the end of its path.
func (e *editor) whole(place goExpr, nested bool) {
	if e.target == nil {
		e.change(place, e.args, nested)
		return
	}
	// An edit that changes nothing says so, or a loop that repeats it would never sleep.
	t, args := e.View, e.detached()
	changed := tree.Do(e.machine.tx.Method("Changed", e.machine.bits[e.target]))
	var measure goExpr
	switch {
	case e.Op == ir.EditSet && isPlain(t):
		e.emit(tree.If(e.equal(place, args[0], t).Not(), tree.Assign(place, args[0]), changed))
		return
	case t.IsMask():
		measure = place
	case isContainer(t) && (clears(e.Edit) || slices.Contains([]ir.Edit{ir.EditRemove, ir.EditRemoveAll, ir.EditUnion, ir.EditMinus, ir.EditConcat}, e.Op)):
		measure = place.Method("Len")
	default:
		e.change(place, args, nested)
		e.emit(changed)
		return
	}
	before := e.define("before", measure, nil)
	e.change(place, args, nested)
	e.emit(tree.If(measure.Op(token.NEQ, before), changed))
}

// detached is the operands, with copies of the strings that a variable would keep for long.
func (e *editor) detached() []goExpr {
	t := e.View
	args := slices.Clone(e.args)
	inMap := func(k types.Key) bool { return k.View.Kind == types.Func && !k.View.IsTable() }
	switch {
	case e.perBatch[e.target]:
	case !t.IsTable() && (e.Op == ir.EditPut || e.Op == ir.EditUnion && members(e.Edit)):
		for i, part := range t.Parts() {
			args[i] = e.detach(args[i], part)
		}
	case (e.Op == ir.EditAppend || e.Op == ir.EditLogAppend) && t.Elem.Kind == types.Bytes:
		args[0] = e.detach(args[0], t.Elem)
	case e.Op == ir.EditSet && slices.ContainsFunc(e.Path, inMap):
		args[0] = e.detach(args[0], t)
	}
	return args
}

// change writes the statements that change a place.
func (e *editor) change(place goExpr, args []goExpr, nested bool) {
	t := e.View
	switch {
	case clears(e.Edit) && e.target != nil && !nested, e.perBatch[e.target] && emptiesMap(e.Edit):
		e.do(place.Method("Clear"))
	case e.Op == ir.EditSet:
		e.set(place, args[0])
	case t.Kind == types.Empty:
		for _, arg := range args {
			e.drop(arg)
		}
		if e.Op == ir.EditTail || e.Op == ir.EditSubSeq {
			e.do(tree.Name("new").Call(inData("Seq").Index(unitType)).Method(editMethods[e.Op], args...))
		}
		e.drop(place)
	case e.Op == ir.EditLogConcat && t.Elem.Kind == types.None:
		e.drop(args[0])
		e.drop(place)
	case t.Kind == types.Bytes && e.Op == ir.EditConcat:
		e.add(place, args[0])
	case t.Kind == types.Bytes && e.Op == ir.EditTail:
		e.set(place, place.From(tree.Int(1)))
	case t.Kind == types.Bytes:
		e.set(place, inData("Substring").Call(place, args[0], args[1]))
	case t.IsMask():
		e.emit(tree.Update(place, choose(e.Op == ir.EditUnion, token.OR_ASSIGN, token.AND_NOT_ASSIGN), args[0]))
	case members(e.Edit):
		e.do(place.Method(choose(e.Op == ir.EditUnion, "Add", "Remove"), args...))
	case e.Op == ir.EditMinus || e.Op == ir.EditRemoveAll:
		x := newVar("x")
		e.emit(tree.Range(x, args[0].Method("Keys"), tree.Do(place.Method("Remove", x))))
	case (e.Op == ir.EditAppend || e.Op == ir.EditLogAppend) && isStruct(t.Elem):
		e.set(place.Method("Extend").Deref(), args[0])
	case e.Op == ir.EditPut && e.perBatch[e.target] && len(e.Path) == 0 && e.hashed[t.Layout()]:
		e.do(place.Method("PutHashed", args[0], e.keyDigest(args[0]), args[1]))
	case e.Op == ir.EditPut:
		e.do(e.byKey(place, t, "Put", args[0], args[1]))
	default:
		e.do(place.Method(editMethods[e.Op], args...))
	}
}

// noteInPlace records the containers that an assignment edits where they are.
func (g *generator) noteInPlace(ed *types.Edit) {
	for _, k := range ed.Path {
		if isContainer(k.View) {
			g.inPlace[k.View.Layout()] = true
			return
		}
	}
	if ed.Op != ir.EditSet || clears(ed) {
		g.inPlace[ed.View.Layout()] = true
	}
	if ed.View.Kind == types.Log {
		g.inPlace[types.SeqOf(ed.View.Elem).Layout()] = true // a slice borrows from its log
	}
}
