package gogen

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"instep/internal/types"
)

var (
	boxedSeq  = types.SeqOf(types.BoxedType)
	boxedSet  = types.SetOf(types.BoxedType)
	boxedFunc = types.FuncOf(types.BoxedType, types.BoxedType)
)

func (g *generator) never(t *types.Type, cause string) string {
	return fmt.Sprintf("data.Never[%s](%q)", g.goType(t), cause)
}

// empty is the zero value of a type.
func (g *generator) empty(t *types.Type) string {
	if t.IsMask() {
		return "data.Mask(0)"
	}
	return g.goType(t) + "{}"
}

// convert gives a value another type. The result may borrow from it. If the value is not of that type, the node stops.
func (w *writer) convert(code string, from, to *types.Type) string {
	switch {
	case from.Layout() == to.Layout():
		return code
	case from.Kind == types.None:
		w.drop(code)
		return w.never(to, "there is no value here")
	case from.Kind == types.Unset && (to.Kind == types.Optional || to.Kind == types.Boxed),
		from.Kind == types.Empty && (to.Kind == types.Seq || to.Kind == types.Func):
		w.drop(code)
		return w.empty(to)
	case from.Kind == types.Optional && to.Kind != types.Optional && to.Kind != types.Boxed && to.Kind != types.Unset:
		return w.convert("*"+call(w.place("value", code), "Must"), from.Elem, to)
	case to.Kind == types.Optional && from.Kind != types.Optional && from.Kind != types.Boxed:
		return fmt.Sprintf("data.Some[%s](%s)", w.goType(to.Elem), w.convert(code, from, to.Elem))
	case from.Kind == types.Symbol && to.Kind == types.Bytes:
		return "symbols[" + code + "].Text"
	case to.Kind == types.Boxed:
		if boxed := w.box(code, from); boxed != "" {
			return boxed
		}
	case from.Kind == types.Boxed:
		if unboxed := w.unbox(code, to); unboxed != "" {
			return unboxed
		}
	case !convertible(from, to):
		return w.convert(w.convert(code, from, types.BoxedType), types.BoxedType, to)
	}
	signature := fmt.Sprintf("(v %s) (out %s)", w.goType(from), w.goType(to))
	return w.helper("convert "+from.Layout()+to.Layout(), "to"+w.title(to), signature, func(w *writer) {
		w.names["out"] = true
		w.rebuild(from, to)
		w.line("return out")
	}) + "(" + code + ")"
}

// convertible reports whether rebuild can go from one type to the other without boxing.
func convertible(from, to *types.Type) bool {
	isSeq := from.Kind == types.Tuple || from.Kind == types.Seq || from.Kind == types.Array && from.Lo == 1
	switch to.Kind {
	case types.Optional, types.Set, types.Log:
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

// box boxes a value, unless that takes statements.
func (w *writer) box(code string, t *types.Type) string {
	switch t.Kind {
	case types.Bool:
		return "data.BoxBool(" + code + ")"
	case types.Int:
		return "data.BoxInt(" + code + ")"
	case types.Bytes:
		return "data.BoxString(" + code + ")"
	case types.Symbol:
		return "symbols.Box(int(" + code + "))"
	case types.Set:
		return "data.BoxSet(" + w.convert(code, t, boxedSet) + ")"
	case types.Empty, types.Tuple, types.Seq:
		return "data.BoxSeq(" + w.convert(code, t, boxedSeq) + ")"
	case types.Array, types.Func, types.Record:
		return "data.BoxFunc(" + w.convert(code, t, boxedFunc) + ")"
	}
	return ""
}

// unbox unboxes a value, unless that takes statements.
func (w *writer) unbox(code string, t *types.Type) string {
	switch t.Kind {
	case types.Bool:
		return call(code, "Bool")
	case types.Int:
		return call(code, "Int")
	case types.Bytes:
		return call(code, "Text")
	case types.Symbol:
		return "Symbol(symbols.Unbox(" + code + "))"
	case types.Set:
		return w.convert(call(code, "Set"), boxedSet, t)
	case types.Seq:
		return w.convert(call(code, "Seq"), boxedSeq, t)
	case types.Func:
		return w.convert(call(code, "Func"), boxedFunc, t)
	}
	return ""
}

const wrongType = `data.Fail("a value is not of the type that is needed here")`

// rebuild sets out to v, part by part.
func (w *writer) rebuild(from, to *types.Type) {
	switch {
	case from.Kind == types.Boxed:
		w.unboxParts(to)
	case from.Kind == types.Optional:
		w.block("if v.Ok", func() { w.line("out = %s", w.convert("v.V", from.Elem, to)) })
	case from.Kind == types.Log:
		items := unit
		if from.Elem.Kind != types.None {
			items = "v.Seq()"
		}
		if to.Kind == types.Log {
			w.line("out = data.LogOf(v.Base(), %s)", w.logItems(items, types.SeqOf(from.Elem), to))
			return
		}
		w.line("var fields data.ValueMap\nfields.Put(data.BoxString(\"base\"), data.BoxInt(v.Base()))")
		w.line("fields.Put(data.BoxString(\"items\"), %s)\nout = data.BoxFunc(fields)", w.convert(items, types.SeqOf(from.Elem), to))
	case to.Kind == types.Record:
		w.shapes("v", from, func(shape []string) {
			w.setRecord(to, shape, func(name string) (string, *types.Type) { return "v." + w.fieldName(from, name), from.Field(name) })
		})
	default:
		i := 0
		w.parts("v", from, func(p part) {
			switch to.Kind {
			case types.Tuple:
				w.line("out.%s = %s", w.record(to, "").fields[i], w.convert(p.value, p.valueT, to.Items[i]))
				i++
			case types.Array:
				w.line("out[%s] = %s", plus(p.key, -to.Lo), w.convert(p.value, p.valueT, to.Elem))
			case types.Seq:
				w.line("out.Append(%s)", w.stored(p.value, p.valueT, to.Elem))
			case types.Set:
				w.line("out.Add(%s)", w.stored(p.value, p.valueT, elem(to)))
			default:
				if from.Kind == types.Record && to.Key.Kind == types.Symbol {
					p.key, p.keyT = w.symbol(p.name, false), types.SymbolType
				} else if from.Kind == types.Record {
					p.key, p.keyT = strconv.Quote(p.name), types.BytesType
				}
				w.line("out.Put(%s, %s)", w.stored(p.key, p.keyT, to.Key), w.stored(p.value, p.valueT, to.Elem))
			}
		})
	}
}

// stored converts a value that goes into a container.
func (w *writer) stored(code string, from, to *types.Type) string {
	return w.share(w.convert(code, from, to), to, w.edited)
}

// logItems converts a sequence to the items of a log.
func (w *writer) logItems(code string, from, log *types.Type) string {
	if log.Elem.Kind == types.None {
		w.drop(w.convert(code, from, types.EmptyType))
		return "data.Seq[struct{}]{}"
	}
	return w.convert(code, from, types.SeqOf(log.Elem))
}

// setRecord sets out to a record of one shape.
func (w *writer) setRecord(t *types.Type, shape []string, field func(name string) (string, *types.Type)) {
	if t.Shape(shape) < 0 {
		w.line("%s", wrongType)
		return
	}
	values := make([]string, len(shape))
	for i, name := range shape {
		code, from := field(name)
		values[i] = w.convert(code, from, t.Field(name))
	}
	w.line("out = %s", w.recordLiteral(t, shape, values))
}

func (g *generator) recordLiteral(t *types.Type, shape, values []string) string {
	var fields []string
	if len(t.Shapes) > 1 {
		fields = append(fields, fmt.Sprintf("shape: %d", t.Shape(shape)))
	}
	for i, name := range shape {
		fields = append(fields, g.fieldName(t, name)+": "+values[i])
	}
	return g.goType(t) + "{" + strings.Join(fields, ", ") + "}"
}

func (w *writer) unboxParts(t *types.Type) {
	unless := func(cond string) { w.line("if %s {\n%s\n}", negate(cond), wrongType) }
	switch t.Kind {
	case types.None, types.Unset:
		unless("v.IsUnset()")
	case types.Empty:
		unless("v.Seq().Len() == 0")
	case types.Optional:
		w.block("if !v.IsUnset()", func() { w.line("out = data.Some(%s)", w.convert("v", types.BoxedType, t.Elem)) })
	case types.Log:
		w.line("out = data.LogOf(v.Field(\"base\").Int(), %s)", w.logItems(`v.Field("items")`, types.BoxedType, t))
	case types.Record:
		w.block("switch", func() {
			for _, shape := range t.Shapes {
				quoted := slices.Clone(shape)
				for i := range quoted {
					quoted[i] = strconv.Quote(quoted[i])
				}
				w.line("case v.HasFields(%s):", strings.Join(quoted, ", "))
				w.setRecord(t, shape, func(name string) (string, *types.Type) { return fmt.Sprintf("v.Field(%q)", name), types.BoxedType })
			}
			w.line("default:\n%s", wrongType)
		})
	default:
		unless(fmt.Sprintf("v.Func().Len() == %d", t.Len+int64(len(t.Items))))
		w.parts("out", t, func(p part) {
			w.line("%s = %s", p.value, w.convert("v.At(data.BoxInt("+p.key+"))", types.BoxedType, p.valueT))
		})
	}
}
