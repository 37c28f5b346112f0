package gogen

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"instep/internal/types"
)

// unit is the value of the types that have at most one.
const unit = "struct{}{}"

func isUnit(t *types.Type) bool {
	return t.Kind == types.None || t.Kind == types.Unset || t.Kind == types.Empty
}

// structure is the Go struct of a Record or a Tuple.
type structure struct {
	name   string
	fields []string
}

// elem is the type of a container's items. A mask's are integers even if it is always empty.
func elem(t *types.Type) *types.Type {
	if t.IsMask() {
		return types.IntType
	}
	return t.Elem
}

func (g *generator) goType(t *types.Type) string {
	switch t.Kind {
	case types.Bool:
		return "bool"
	case types.Int:
		return "int64"
	case types.Symbol:
		return "Symbol"
	case types.Bytes:
		return "string"
	case types.Boxed:
		return "data.Value"
	case types.Tuple, types.Record:
		return g.record(t, "").name
	case types.Array:
		return fmt.Sprintf("[%d]%s", t.Len, g.goType(t.Elem))
	case types.Seq:
		return "data.Seq[" + g.goType(t.Elem) + "]"
	case types.Log:
		return "data.Log[" + g.goType(t.Elem) + "]"
	case types.Optional:
		return "data.Opt[" + g.goType(t.Elem) + "]"
	case types.Set:
		if t.IsMask() {
			return "data.Mask"
		}
		return fmt.Sprintf("data.Set[%s, %s]", g.goType(t.Elem), g.order(t.Elem))
	case types.Func:
		if t.IsTable() {
			return "data.Table"
		}
		return fmt.Sprintf("data.Map[%s, %s, %s]", g.goType(t.Key), g.goType(t.Elem), g.order(t.Key))
	}
	return "struct{}"
}

// title is a word for a type, from which helpers take their names.
func (g *generator) title(t *types.Type) string {
	switch {
	case t.Kind == types.Tuple || t.Kind == types.Record:
		return g.record(t, "").name
	case t.IsMask():
		return "Mask"
	case t.IsTable():
		return "Table"
	case t.Elem != nil:
		return g.title(t.Elem) + map[types.Kind]string{
			types.Array: "Array", types.Seq: "Seq", types.Log: "Log", types.Set: "Set", types.Func: "Map", types.Optional: "Opt",
		}[t.Kind]
	case t.Kind == types.Empty:
		return "Empty"
	}
	return upper(t.String())
}

// nameTypes names the records in t after the place that has this type, unless they have names.
func (g *generator) nameTypes(t *types.Type, hint string) {
	if t.Kind == types.Record || t.Kind == types.Tuple {
		g.record(t, hint)
		return
	}
	if t.Key != nil {
		g.nameTypes(t.Key, hint+" key")
	}
	if t.Kind == types.Optional {
		g.nameTypes(t.Elem, hint)
	} else if t.Elem != nil {
		g.nameTypes(t.Elem, hint+" item")
	}
}

// record gives the struct of a type, and declares it the first time.
func (g *generator) record(t *types.Type, hint string) *structure {
	if r := g.records[t.Layout()]; r != nil {
		return r
	}
	if hint == "" {
		hint = strings.Join(t.Names, " ")
		if t.Kind == types.Tuple {
			hint = "tuple"
		}
	}
	r := &structure{name: g.globals.fresh(upper(hint))}
	g.records[t.Layout()] = r
	names := newNamer("shape", "has", "digest", "encode", "decode")
	var fields strings.Builder
	if len(t.Shapes) > 1 {
		fields.WriteString("shape uint8 // fields that the shape lacks are zero\n")
	}
	for i, item := range t.Items {
		name := "item" + strconv.Itoa(i+1)
		if t.Kind == types.Record {
			name = t.Names[i]
		}
		g.nameTypes(item, name)
		r.fields = append(r.fields, names.fresh(lower(name)))
		fmt.Fprintf(&fields, "%s %s\n", r.fields[i], g.goType(item))
	}
	if len(t.Shapes) < 2 {
		fmt.Fprintf(&g.values, "// %s is a %s of the design.\n", r.name, map[types.Kind]string{types.Record: "record", types.Tuple: "tuple"}[t.Kind])
	} else {
		fmt.Fprintf(&g.values, "// %s is a record of one of these shapes:\n//\n", r.name)
		for i, shape := range t.Shapes {
			fmt.Fprintf(&g.values, "//\t%d: %s\n", i, strings.Join(shape, ", "))
		}
	}
	fmt.Fprintf(&g.values, "type %s struct {\n%s}\n\n", r.name, &fields)
	if len(t.Shapes) > 1 {
		fmt.Fprintf(&g.values, `// has stops the node unless v is of one of the shapes in the mask.
func (v *%s) has(shapes uint64) *%[1]s {
	if shapes>>v.shape&1 == 0 {
		panic(data.Failure("the record has no such field"))
	}
	return v
}

`, r.name)
	}
	return r
}

// fieldName is the Go name of a record's field.
func (g *generator) fieldName(t *types.Type, name string) string {
	return g.record(t, "").fields[slices.Index(t.Names, name)]
}

// field is code.name, checked if some shapes lack the field. In that case code must be addressable.
func (w *writer) field(code string, t *types.Type, name string) string {
	if !t.Always(name) {
		key := "shapes " + name + t.Layout()
		if w.helpers[key] == "" {
			var mask uint64
			for i, shape := range t.Shapes {
				if slices.Contains(shape, name) {
					mask |= 1 << i
				}
			}
			w.helpers[key] = w.globals.fresh(w.title(t) + "With" + upper(name))
			fmt.Fprintf(&w.values, "// %s is the shapes that have the field %s.\nconst %[1]s = %#[3]b\n\n", w.helpers[key], name, mask)
		}
		code = call(code, "has", w.helpers[key])
	}
	return dot(code, w.fieldName(t, name))
}

// order is the data.Order of a type.
func (g *generator) order(t *types.Type) string {
	switch t.Kind {
	case types.Int, types.Symbol, types.Bytes:
		return "data.Natural[" + g.goType(t) + "]"
	case types.Boxed:
		return "data.ByValue"
	}
	key := "order " + t.Layout()
	if g.helpers[key] == "" {
		g.helpers[key] = g.globals.fresh("by" + g.title(t))
		text := fmt.Sprintf("type %s struct{}\n\nfunc (%[1]s) Search(keys []%[2]s, key %[2]s) (int, bool) {\nreturn slices.BinarySearchFunc(keys, key, %s)\n}\n\n"+
			"func (%[1]s) Is(a, b %[2]s) bool { return %[3]s(a, b) == 0 }\n\n",
			g.helpers[key], g.goType(t), g.comparer(t))
		g.support.WriteString(text)
	}
	return g.helpers[key]
}

// isContainer reports whether a value of t refers to memory that an edit changes.
func isContainer(t *types.Type) bool {
	return t.Kind == types.Seq || t.Kind == types.Log || t.Kind == types.Func || t.Kind == types.Set && !t.IsMask()
}

// holds reports whether t, or a part that lies within its own memory, matches.
func holds(t *types.Type, match func(*types.Type) bool) bool {
	return match(t) || !isContainer(t) && slices.ContainsFunc(t.Parts(), func(part *types.Type) bool { return holds(part, match) })
}

// contains reports whether t or any part of it matches, however deep.
func contains(t *types.Type, match func(*types.Type) bool) bool {
	return match(t) || slices.ContainsFunc(t.Parts(), func(part *types.Type) bool { return contains(part, match) })
}

// isText reports whether a value of t may be a string of bytes.
func isText(t *types.Type) bool { return t.Kind == types.Bytes || t.Kind == types.Boxed }

// isPlain reports whether == compares the values of t.
func isPlain(t *types.Type) bool {
	return !holds(t, func(t *types.Type) bool { return isContainer(t) || t.Kind == types.Boxed })
}

// edited reports whether some step edits containers like t in place. No others need to be shared.
func (g *generator) edited(t *types.Type) bool { return isContainer(t) && g.inPlace[t.Layout()] }

// share gives code in a form that may be kept while the containers in it that match are edited.
func (w *writer) share(code string, t *types.Type, match func(*types.Type) bool) string {
	switch {
	case !holds(t, match):
		return code
	case isContainer(t):
		return call(code, "Share")
	case !plainPlace.MatchString(code) || holds(t, (*types.Type).IsTable):
		code = w.define("kept", code, t)
	}
	w.shareInPlace(code, t, match)
	return code
}

// shareInPlace shares the matching containers in a place.
func (w *writer) shareInPlace(place string, t *types.Type, match func(*types.Type) bool) {
	switch {
	case !holds(t, match):
	case t.IsTable():
		w.line("%s = %s", place, call(place, "Share"))
	case isContainer(t):
		w.line("%s", call(place, "Share"))
	case t.Kind == types.Optional:
		w.shareInPlace(dot(place, "V"), t.Elem, match)
	case t.Kind == types.Array:
		i := w.name("i")
		w.block(fmt.Sprintf("for %s := range %d", i, t.Len), func() { w.shareInPlace(index(place, i), t.Elem, match) })
	default:
		for i, item := range t.Items {
			w.shareInPlace(dot(place, w.record(t, "").fields[i]), item, match)
		}
	}
}

func index(code, i string) string { return operand(code, precPrimary) + "[" + i + "]" }

// detach copies the strings in a value that goes into a long-lived map or set,
// since each may hold on to a large chunk of input.
func (w *writer) detach(code string, t *types.Type) string {
	isBytes := func(t *types.Type) bool { return t.Kind == types.Bytes }
	switch {
	case t.Kind == types.Bytes && !constant.MatchString(code):
		return "strings.Clone(" + code + ")"
	case t.Kind != types.Record && t.Kind != types.Tuple || !holds(t, isBytes):
		return code
	}
	name := w.goType(t)
	return w.helper("own "+t.Layout(), "own"+name, fmt.Sprintf("(v %s) %[1]s", name), func(w *writer) {
		for i, field := range w.record(t, "").fields {
			if copied := w.detach("v."+field, t.Items[i]); copied != "v."+field {
				w.line("v.%s = %s", field, copied)
			}
		}
		w.line("return v")
	}) + "(" + code + ")"
}

// part is one key and value of a function, or one member of a set, as Go code.
type part struct {
	key, value   string
	keyT, valueT *types.Type
	name         string // of a record's field, for which key is empty
}

// parts writes visit for each part of a Tuple, Array, Seq, Func, Record or Set.
// Only those of a sequence come in order.
func (w *writer) parts(code string, t *types.Type, visit func(part)) {
	loop := func(head string, p part) { w.block(head, func() { visit(p) }) }
	switch t.Kind {
	case types.Tuple:
		for i, field := range w.record(t, "").fields {
			visit(part{key: strconv.Itoa(i + 1), value: dot(code, field), keyT: types.IntType, valueT: t.Items[i]})
		}
	case types.Array, types.Seq:
		i, lo := w.name("i"), t.Lo
		if t.Kind == types.Seq {
			code, lo = w.define("items", call(code, "Items"), nil), 1
		}
		loop(fmt.Sprintf("for %s := range %s", i, code), part{key: plus("int64("+i+")", lo), value: index(code, i), keyT: types.IntType, valueT: t.Elem})
	case types.Set:
		x := w.name("x")
		loop(fmt.Sprintf("for %s := range %s", x, call(code, "Keys")), part{value: x, valueT: elem(t)})
	case types.Func:
		key, value := w.name("key"), w.name("value")
		loop(fmt.Sprintf("for %s, %s := range %s", key, value, call(code, "All")), part{key: key, value: value, keyT: t.Key, valueT: t.Elem})
	case types.Record:
		w.shapes(code, t, func(shape []string) {
			for _, name := range shape {
				visit(part{name: name, value: dot(code, w.fieldName(t, name)), valueT: t.Field(name)})
			}
		})
	}
}

// shapes writes visit for the shape that a record has.
func (w *writer) shapes(code string, t *types.Type, visit func(shape []string)) {
	if len(t.Shapes) == 1 {
		visit(t.Shapes[0])
		return
	}
	w.block("switch "+dot(code, "shape"), func() {
		for i, shape := range t.Shapes {
			w.line("case %d:\n%s", i, strings.TrimSuffix(w.capture(func() { visit(shape) }), "\n"))
		}
	})
}

func plus(code string, n int64) string {
	switch {
	case n > 0:
		return fmt.Sprintf("%s + %d", operand(code, precAdd), n)
	case n < 0:
		return fmt.Sprintf("%s - %d", operand(code, precAdd), uint64(-n))
	}
	return code
}
