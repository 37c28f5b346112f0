package gogen

import (
	"fmt"
	"slices"
	"strings"

	"instep/internal/ir"
	"instep/internal/types"
)

// editor writes one edit, whose operands have been compiled.
type editor struct {
	*writer
	*types.Edit
	keys, args []string
	lasting    bool   // it edits a variable, so strings that go into a map or a set, or by themselves into a sequence, are copied
	changed    string // the statement that says that the variable changed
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

// newEditor compiles an edit's operands.
func (w *writer) newEditor(ed *types.Edit, target *types.Var) *editor {
	e := &editor{writer: w, Edit: ed, lasting: target != nil}
	for _, k := range ed.Path {
		key := ""
		if !isStruct(k.View) {
			key = w.cheap("key", w.keep(k.Key))
		}
		e.keys = append(e.keys, key)
	}
	args := ed.Args
	if members(ed) {
		args = args[0].Args
	}
	for _, a := range args {
		compile := w.expr
		stores := ed.Op == ir.EditSet || ed.Op == ir.EditPut || ed.Op == ir.EditAppend || ed.Op == ir.EditLogAppend || members(ed)
		if stores || target != nil && w.reads(a)[target] {
			compile = w.keep
		}
		code := compile(a)
		if !clears(ed) {
			code = w.cheap("value", code)
		}
		e.args = append(e.args, code)
	}
	return e
}

// editCopy compiles an OpEdit.
func (w *writer) editCopy(e *types.Expr) string {
	if ed := e.Edit; e.Type.IsMask() && ed.Op != ir.EditSet {
		op := map[ir.Edit]string{ir.EditUnion: " | ", ir.EditMinus: " &^ "}[ed.Op]
		return operand(w.expr(e.Args[0]), precMul) + op + operand(w.expr(ed.Args[0]), precUnary)
	}
	base := w.expr(e.Args[0])
	if op := e.Args[0].Op; op != ir.OpPair && op != ir.OpSet && (op != types.OpEdit || !isContainer(e.Type)) {
		base = w.share(base, e.Type, isContainer)
	}
	types.Walk(func(source *types.Expr) {
		if source == e.Args[0] && source.Op == ir.OpVar && holds(source.Type, isContainer) {
			w.notef(w.pos, "%s is edited in a copy here; %s", source.Var.Short, copyAdvice(source.Var.Short, e.Edit.Op))
		}
	}, e.Args[0])
	copied := w.define("edited", base, e.Type)
	w.newEditor(e.Edit, nil).at(copied, e.Type, 0, false)
	return copied
}

// copyAdvice says how to make an edit of the variable x in place.
func copyAdvice(x string, op ir.Edit) string {
	switch op {
	case ir.EditPut:
		return fmt.Sprintf("%s := (k :> v) @@ %[1]s edits it in place and replaces an old %[1]s[k], which %[1]s @@ (k :> v) keeps", x)
	case ir.EditSet:
		return x + "[k] := v edits it in place"
	}
	return "assign the result straight back to edit it in place"
}

// at makes the edit from step i of its path on, in a place of type t. nested says that the place is in a container.
func (e *editor) at(place string, t *types.Type, i int, nested bool) {
	view := e.View
	if i < len(e.Path) {
		view = e.Path[i].View
	}
	switch {
	case t.Layout() == view.Layout():
	case t.Kind == types.Optional && t.Elem.Layout() == view.Layout():
		place = "*" + call(place, "Must")
	default:
		unboxed := e.define("unboxed", e.share(e.convert(place, t, view), view, isContainer), view)
		e.at(unboxed, view, i, true)
		e.line("%s = %s", place, e.convert(unboxed, view, t))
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
		e.at(e.field(place, view, key.Str), view.Field(key.Str), i+1, nested)
	case view.Kind == types.Tuple:
		e.at(dot(place, e.record(view, "").fields[key.Int-1]), view.Items[key.Int-1], i+1, nested)
	case view.Kind == types.Array:
		e.at(e.arrayItem(place, view, e.keys[i]), view.Elem, i+1, nested)
	case view.IsTable():
		value := e.define("value", call(place, "At", e.keys[i]), view.Elem)
		e.at(value, view.Elem, i+1, true)
		e.line("%s", call(place, "Put", e.keys[i], value))
	case view.Kind == types.Seq || view.Kind == types.Func:
		e.at("*"+e.define("item", call(place, "Edit", e.keys[i]), nil), view.Elem, i+1, true)
	default:
		e.line("data.Fail(\"a key is outside the function's domain\")")
	}
}

// whole makes the edit at the end of its path.
func (e *editor) whole(place string, nested bool) {
	t, args := e.View, slices.Clone(e.args)
	if e.lasting && !t.IsTable() && (e.Op == ir.EditPut || e.Op == ir.EditUnion && members(e.Edit)) {
		for i, part := range t.Parts() {
			args[i] = e.detach(args[i], part)
		}
	}
	appends := e.Op == ir.EditAppend || e.Op == ir.EditLogAppend
	if e.lasting && appends && t.Elem.Kind == types.Bytes {
		args[0] = e.detach(args[0], t.Elem)
	} else if e.lasting && e.Op == ir.EditSet && slices.ContainsFunc(e.Path, func(k types.Key) bool { return k.View.Kind == types.Func && !k.View.IsTable() }) {
		args[0] = e.detach(args[0], t)
	}
	// An edit that changes nothing says so, or a loop that repeats it would never sleep.
	before, after := "", ""
	switch {
	case e.changed == "":
	case e.Op == ir.EditSet && isPlain(t):
		if place != args[0] {
			e.line("if %s {\n%s = %s\n%s\n}", e.header(negate(e.equal(place, args[0], t))), place, args[0], e.changed)
		}
		return
	case t.IsMask():
		before, after = e.define("before", place, t), place
	case isContainer(t) && (clears(e.Edit) || slices.Contains([]ir.Edit{ir.EditRemove, ir.EditRemoveAll, ir.EditUnion, ir.EditMinus, ir.EditConcat}, e.Op)):
		before, after = e.define("before", call(place, "Len"), nil), call(place, "Len")
	}
	e.statement(place, args, nested)
	if before != "" {
		e.line("if %s != %s {\n%s\n}", after, before, e.changed)
	} else if e.changed != "" {
		e.line("%s", e.changed)
	}
}

func (e *editor) statement(place string, args []string, nested bool) {
	t := e.View
	switch {
	case clears(e.Edit) && e.lasting && !nested:
		e.line("%s", call(place, "Clear"))
	case e.Op == ir.EditSet:
		if place != args[0] {
			e.line("%s = %s", place, args[0])
		}
	case t.Kind == types.Empty:
		for _, arg := range args {
			e.drop(arg)
		}
		if e.Op == ir.EditTail || e.Op == ir.EditSubSeq {
			e.line("%s", call("new(data.Seq[struct{}])", editMethods[e.Op], args...))
		}
		e.drop(place)
	case e.Op == ir.EditLogConcat && t.Elem.Kind == types.None:
		e.drop(args[0])
		e.drop(place)
	case t.Kind == types.Bytes && e.Op == ir.EditConcat:
		e.line("%s += %s", place, args[0])
	case t.Kind == types.Bytes && e.Op == ir.EditTail:
		e.line("%s = %s", place, index(place, "1:"))
	case t.Kind == types.Bytes:
		e.line("%s = data.Substring(%[1]s, %s)", place, strings.Join(args, ", "))
	case t.IsMask():
		e.line("%s %s %s", place, map[ir.Edit]string{ir.EditUnion: "|=", ir.EditMinus: "&^="}[e.Op], args[0])
	case members(e.Edit):
		e.line("%s", call(place, map[bool]string{true: "Add", false: "Remove"}[e.Op == ir.EditUnion], args...))
	case e.Op == ir.EditMinus || e.Op == ir.EditRemoveAll:
		x := e.name("x")
		e.line("for %s := range %s {\n%s\n}", x, call(args[0], "Keys"), call(place, "Remove", x))
	case (e.Op == ir.EditAppend || e.Op == ir.EditLogAppend) && isStruct(t.Elem):
		e.line("*%s = %s", call(place, "Extend"), args[0])
	default:
		e.line("%s", call(place, editMethods[e.Op], args...))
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
