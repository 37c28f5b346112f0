package gogen

import (
	"go/token"

	"instep/internal/compile/gogen/tree"
	"instep/internal/compile/types"
)

var (
	boxedSeq  = types.SeqOf(types.BoxedType)
	boxedSet  = types.SetOf(types.BoxedType)
	boxedFunc = types.FuncOf(types.BoxedType, types.BoxedType)
)

func (g *generator) never(t *types.Type, cause string) goExpr {
	return inData("Never").Index(g.goType(t)).Call(tree.String(cause))
}

// empty is the zero value of a type.
func (g *generator) empty(t *types.Type) goExpr {
	if t.IsMask() {
		return inData("Mask").Call(tree.Int(0))
	}
	return tree.Composite(g.goType(t))
}

// convert gives a value another type. The result may borrow from it. If the value is not of that type, the node stops.
func (w *writer) convert(code goExpr, from, to *types.Type) goExpr {
	switch {
	case from.Layout() == to.Layout():
		return code
	case from.Kind == types.None:
		w.drop(code)
		return w.never(to, "there is no value here")
	case from.Kind != types.Symbol && from.Absent != "" && to.Kind == types.Optional && from.Absent != to.Absent, isNamed(from) && to.Kind == types.Symbol:
		return w.convert(w.convert(code, from, types.BoxedType), types.BoxedType, to)
	case from.Kind == types.Symbol && isNamed(to):
	case from.Kind == types.Unset && (to.Kind == types.Optional || to.Kind == types.Boxed),
		from.Kind == types.Empty && (to.Kind == types.Seq || to.Kind == types.Func):
		w.drop(code)
		return w.empty(to)
	case from.Kind == types.Optional && to.Kind != types.Optional && to.Kind != types.Boxed && to.Kind != types.Unset:
		return w.convert(w.place("value", code).Method("Must").Deref(), from.Elem, to)
	case to.Kind == types.Optional && from.Kind != types.Optional && from.Kind != types.Boxed:
		return inData("Some").Index(w.goType(to.Elem)).Call(w.convert(code, from, to.Elem))
	case to.Kind == types.Union && from.Kind != types.Union && from.Kind != types.Boxed:
		return w.intoUnion(code, from, to)
	case from.Kind == types.Union && to.Kind != types.Union && to.Kind != types.Boxed:
		return w.outOfUnion(code, from, to)
	case from.Kind == types.Symbol && to.Kind == types.Bytes:
		return symbolTable.Index(code).Dot("Text")
	case to.Kind == types.Boxed:
		if boxed := w.box(code, from); boxed != nil {
			return boxed
		}
	case from.Kind == types.Boxed:
		if unboxed := w.unbox(code, to); unboxed != nil {
			return unboxed
		}
	case !convertible(from, to):
		return w.convert(w.convert(code, from, types.BoxedType), types.BoxedType, to)
	}
	source := w.goType(from)
	return w.helper("convert "+from.Layout()+to.Layout(), "to"+w.title(to), func(w *writer) {
		v := w.param("v", source)
		out := w.givesVar("out", w.goType(to))
		w.rebuild(out, v, from, to)
		w.returns(out)
	}).Call(code)
}

// isNamed reports whether t is an optional value for whose absence the design has a model value of its own.
func isNamed(t *types.Type) bool {
	return t.Kind == types.Optional && t.Absent != types.DefaultInitValue
}

// boxedAbsent is the boxed model value that an optional type has when it has no other.
func boxedAbsent(t *types.Type) goExpr { return inData("BoxModel").Call(tree.String(t.Absent)) }

// convertible reports whether rebuild can go from one type to the other without boxing.
func convertible(from, to *types.Type) bool {
	isSeq := from.Kind == types.Tuple || from.Kind == types.Seq || from.Kind == types.Array && from.Lo == 1
	switch to.Kind {
	case types.Optional, types.Set, types.Log, types.Union:
		return from.Kind == to.Kind
	case types.Func:
		return isSeq || from.Kind == types.Array || from.Kind == types.Func || from.Kind == types.Record
	case types.Seq:
		return isSeq
	case types.Tuple:
		return from.Kind == to.Kind && len(from.Items) == len(to.Items)
	case types.Array:
		return from.Kind == to.Kind && from.Lo == to.Lo && from.Len == to.Len || from.Kind == types.Tuple && to.Lo == 1 && int64(len(from.Items)) == to.Len
	}
	return to.Kind == types.Record && from.Kind == types.Record
}

// box boxes a value. It gives nil if that takes statements.
func (w *writer) box(code goExpr, t *types.Type) goExpr {
	switch t.Kind {
	case types.Bool:
		return inData("BoxBool").Call(code)
	case types.Int:
		return inData("BoxInt").Call(code)
	case types.Bytes:
		return inData("BoxString").Call(code)
	case types.Symbol:
		return symbolTable.Method("Box", tree.Builtin("int", code))
	case types.Set:
		return inData("BoxSet").Call(w.convert(code, t, boxedSet))
	case types.Empty, types.Tuple, types.Seq:
		return inData("BoxSeq").Call(w.convert(code, t, boxedSeq))
	case types.Array, types.Func, types.Record:
		return inData("BoxFunc").Call(w.convert(code, t, boxedFunc))
	}
	return nil
}

// unbox unboxes a value. It gives nil if that takes statements.
func (w *writer) unbox(code goExpr, t *types.Type) goExpr {
	switch t.Kind {
	case types.Bool:
		return code.Method("Bool")
	case types.Int:
		return code.Method("Int")
	case types.Bytes:
		return code.Method("Text")
	case types.Symbol:
		return symbolType.Call(symbolTable.Method("Unbox", code))
	case types.Set:
		return w.convert(code.Method("Set"), boxedSet, t)
	case types.Seq:
		return w.convert(code.Method("Seq"), boxedSeq, t)
	case types.Func:
		return w.convert(code.Method("Func"), boxedFunc, t)
	}
	return nil
}

const notOfType = "a value is not of the type that is needed here"

func wrongType() *tree.Stmt { return fail(notOfType) }

// rebuild sets out to v, part by part.
func (w *writer) rebuild(out, v goExpr, from, to *types.Type) {
	switch {
	case from.Kind == types.Boxed:
		w.unboxParts(out, v, to)
	case from.Kind == types.Symbol:
		w.when(v.Op(token.NEQ, w.symbol(to.Absent, true)), func() { w.set(out, inData("Some").Call(w.convert(v, from, to.Elem))) })
	case from.Kind == types.Optional:
		if to.Kind == types.Boxed {
			w.set(out, boxedAbsent(from))
		}
		w.when(v.Dot("Ok"), func() { w.set(out, w.convert(v.Dot("V"), from.Elem, to)) })
	case from.Kind == types.Union:
		w.members(v, from, func(member goExpr, t *types.Type) { w.set(out, w.convert(member, t, to)) })
	case from.Kind == types.Log:
		w.rebuildLog(out, v, from, to)
	case to.Kind == types.Record:
		w.shapes(v, from, func(shape []string) {
			w.setRecord(out, to, shape, func(name string) (goExpr, *types.Type) { return w.member(v, from, name), from.Field(name) })
		})
	default:
		i := 0
		w.parts(v, from, func(p part) {
			switch to.Kind {
			case types.Tuple:
				w.set(out.Dot(w.record(to, "").fields[i]), w.convert(p.value, p.valueT, to.Items[i]))
				i++
			case types.Array:
				w.set(out.Index(p.key.Plus(-to.Lo)), w.convert(p.value, p.valueT, to.Elem))
			case types.Seq:
				w.do(out.Method("Append", w.stored(p.value, p.valueT, to.Elem)))
			case types.Set:
				w.do(out.Method("Add", w.stored(p.value, p.valueT, elem(to))))
			default:
				if from.Kind == types.Record && !isText(to.Key) {
					p.key = w.symbol(p.name, false)
					p.keyT = types.SymbolType
				} else if from.Kind == types.Record {
					p.key = tree.String(p.name)
					p.keyT = types.BytesType
				}
				w.do(out.Method("Put", w.stored(p.key, p.keyT, to.Key), w.stored(p.value, p.valueT, to.Elem)))
			}
		})
	}
}

// rebuildLog sets out to the log v, as another log or boxed.
func (w *writer) rebuildLog(out, v goExpr, from, to *types.Type) {
	items := choose(from.Elem.Kind == types.None, unit, v.Method("Seq"))
	if to.Kind == types.Log {
		w.set(out, inData("LogOf").Call(v.Method("Base"), w.logItems(items, types.SeqOf(from.Elem), to)))
		return
	}
	fields := w.declare("fields", inData("ValueMap"))
	put := func(name string, value goExpr) {
		w.do(fields.Method("Put", w.box(tree.String(name), types.BytesType), value))
	}
	put("base", w.box(v.Method("Base"), types.IntType))
	put("items", w.convert(items, types.SeqOf(from.Elem), to))
	w.set(out, inData("BoxFunc").Call(fields))
}

// stored converts a value that goes into a container.
func (w *writer) stored(code goExpr, from, to *types.Type) goExpr {
	return w.share(w.convert(code, from, to), to, w.edited)
}

// logItems converts a sequence to the items of a log.
func (w *writer) logItems(code goExpr, from, log *types.Type) goExpr {
	if log.Elem.Kind == types.None {
		w.drop(w.convert(code, from, types.EmptyType))
		return tree.Composite(inData("Seq").Index(unitType))
	}
	return w.convert(code, from, types.SeqOf(log.Elem))
}

// setRecord sets out to a record of one shape.
func (w *writer) setRecord(out goExpr, t *types.Type, shape []string, field func(name string) (goExpr, *types.Type)) {
	if t.Shape(shape) < 0 {
		w.emit(wrongType())
		return
	}
	values := make([]goExpr, len(shape))
	for i, name := range shape {
		code, from := field(name)
		values[i] = w.convert(code, from, t.Field(name))
	}
	w.set(out, w.recordLiteral(t, shape, values))
}

// maxInLine is the most fields that a record literal has on one line.
const maxInLine = 5

func (g *generator) recordLiteral(t *types.Type, shape []string, values []goExpr) goExpr {
	var fields []goExpr
	if len(t.Shapes) > 1 {
		fields = append(fields, tree.Keyed("shape", tree.Int(t.Shape(shape))))
	}
	for i, name := range shape {
		fields = append(fields, tree.Keyed(g.fieldName(t, name), values[i]))
		if field, memo := g.record(t, "").memos[name], g.memos[values[i]]; field != "" && memo != nil {
			fields = append(fields, tree.Keyed(field, memo))
		}
	}
	return choose(len(shape) > maxInLine, tree.Tall, tree.Composite)(g.goType(t), fields...)
}

// unboxParts sets out to the boxed value v.
func (w *writer) unboxParts(out, v goExpr, t *types.Type) {
	require := func(cond goExpr) { w.emit(tree.If(cond.Not(), wrongType())) }
	field := func(name string) (goExpr, *types.Type) { return v.Method("Field", tree.String(name)), types.BoxedType }
	switch t.Kind {
	case types.None, types.Unset:
		require(v.Method("IsUnset"))
	case types.Empty:
		require(v.Method("Seq").Method("Len").Op(token.EQL, tree.Int(0)))
	case types.Optional:
		w.when(w.equal(v, boxedAbsent(t), types.BoxedType).Not(), func() { w.set(out, inData("Some").Call(w.convert(v, types.BoxedType, t.Elem))) })
	case types.Union:
		w.unboxUnion(out, v, t)
	case types.Log:
		base, _ := field("base")
		items, boxed := field("items")
		w.set(out, inData("LogOf").Call(base.Method("Int"), w.logItems(items, boxed, t)))
	case types.Record:
		var cases tree.Block
		for _, shape := range t.Shapes {
			var names []goExpr
			for _, name := range shape {
				names = append(names, tree.String(name))
			}
			cases = append(cases, tree.Case(v.Method("HasFields", names...), w.capture(func() { w.setRecord(out, t, shape, field) })...))
		}
		w.emit(tree.Switch(nil, append(cases, tree.Default(wrongType()))...))
	default:
		require(v.Method("Func").Method("Len").Op(token.EQL, tree.Int(t.Len+int64(len(t.Items)))))
		w.parts(out, t, func(p part) {
			w.set(p.value, w.convert(v.Method("At", w.box(p.key, types.IntType)), types.BoxedType, p.valueT))
		})
	}
}
