package gogen

import (
	"fmt"
	"go/token"
	"slices"
	"strconv"
	"strings"

	"instep/internal/compile/gogen/tree"
	"instep/internal/compile/types"
)

// unit is the value of the types that have at most one.
var unit = tree.Composite(unitType)

func isUnit(t *types.Type) bool {
	return t.Kind == types.None || t.Kind == types.Unset || t.Kind == types.Empty
}

// structure is the Go struct of a Record, a Tuple or a Union.
type structure struct {
	name   string
	fields []string
	memos  map[string]string // the fields for memos, by the name of the design's field
	whole  string            // the field for the digest of the whole record, if there is one
}

// elem is the type of a container's items. A mask's are integers even if it is always empty.
func elem(t *types.Type) *types.Type {
	if t.IsMask() {
		return types.IntType
	}
	return t.Elem
}

func (g *generator) goType(t *types.Type) goExpr {
	switch t.Kind {
	case types.Bool:
		return boolType
	case types.Int:
		return tree.Name("int64")
	case types.Symbol:
		return symbolType
	case types.Bytes:
		return tree.Name("string")
	case types.Boxed:
		return inData("Value")
	case types.Tuple, types.Record, types.Union:
		return tree.Name(g.record(t, "").name)
	case types.Array:
		return tree.ArrayOf(t.Len, g.goType(t.Elem))
	case types.Seq:
		return inData("Seq").Index(g.goType(t.Elem))
	case types.Log:
		return inData("Log").Index(g.goType(t.Elem))
	case types.Optional:
		return inData("Opt").Index(g.goType(t.Elem))
	case types.Set:
		if t.IsMask() {
			return inData("Mask")
		}
		return inData("Set").Index(g.goType(t.Elem), g.order(t.Elem))
	case types.Func:
		if t.IsTable() {
			return inData("Table")
		}
		return inData("Map").Index(g.goType(t.Key), g.goType(t.Elem), g.order(t.Key))
	}
	return unitType
}

// title is a word for a type, from which helpers take their names.
func (g *generator) title(t *types.Type) string {
	switch {
	case isStruct(t):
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
	if isStruct(t) {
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
	names := newNamer("shape", "has", "digest", "knownDigest", "encode", "decode")
	decl := &tree.Struct{Name: r.name, Doc: recordDoc(r.name, t)}
	if len(t.Shapes) > 1 {
		decl.Fields = []tree.Spec{{Name: "shape", Type: tree.Name("uint8"), Remark: "fields that the shape lacks are zero"}}
	}
	for i, item := range t.Items {
		name := "item" + strconv.Itoa(i+1)
		if t.Kind != types.Tuple {
			name = t.Names[i]
		}
		g.nameTypes(item, name)
		r.fields = append(r.fields, names.fresh(lower(name)))
		decl.Fields = append(decl.Fields, tree.Spec{Name: r.fields[i], Type: g.goType(item)})
	}
	decl.Fields = append(decl.Fields, g.declareMemos(r, t, names)...)
	g.values = append(g.values, decl)
	if len(t.Shapes) > 1 {
		g.values = append(g.values, g.shapeCheck(tree.Name(r.name), choose(t.Kind == types.Union, notOfType, "the record has no such field")))
	}
	return r
}

func recordDoc(name string, t *types.Type) []string {
	if len(t.Shapes) < 2 {
		return []string{fmt.Sprintf("%s is a %s of the design.", name, choose(t.Kind == types.Record, "record", "tuple"))}
	}
	doc := []string{name + choose(t.Kind == types.Union, " is a value of one of these kinds:", " is a record of one of these shapes:"), ""}
	for i, shape := range t.Shapes {
		doc = append(doc, fmt.Sprintf("\t%d: %s", i, strings.Join(shape, ", ")))
	}
	return doc
}

// shapeCheck is the method has of a record with several shapes.
func (g *generator) shapeCheck(record goExpr, complaint string) tree.Decl {
	w := g.newWriter()
	v := w.receiver("v", record)
	shapes := w.param("shapes", uint64Type)
	w.gives(tree.PointerTo(record))
	bit := shapes.Op(token.SHR, v.Dot("shape")).Op(token.AND, tree.Int(1))
	w.emit(tree.If(bit.Op(token.EQL, tree.Int(0)), failure(complaint)))
	w.returns(v.Addr())
	return w.finish("has", "has stops the node unless v is of one of the shapes in the mask.")
}

// fieldName is the Go name of a record's field.
func (g *generator) fieldName(t *types.Type, name string) string {
	return g.record(t, "").fields[slices.Index(t.Names, name)]
}

// field is code.name, checked if some shapes lack the field. In that case code must be addressable.
func (w *writer) field(code goExpr, t *types.Type, name string) goExpr {
	if !t.Always(name) {
		code = code.Method("has", w.shapesWith(t, name)).Deref()
	}
	return w.member(code, t, name)
}

// shapesWith names the mask of the shapes that have a field.
func (g *generator) shapesWith(t *types.Type, field string) goExpr {
	key := "shapes " + field + t.Layout()
	if g.helpers[key] == "" {
		var mask uint64
		for i, shape := range t.Shapes {
			if slices.Contains(shape, field) {
				mask |= 1 << i
			}
		}
		name := g.globals.fresh(g.title(t) + "With" + upper(field))
		g.helpers[key] = name
		doc := fmt.Sprintf("%s is the shapes that have the field %s.", name, field)
		g.values = append(g.values, constant(doc, name, tree.Number(fmt.Sprintf("%#b", mask))))
	}
	return tree.Const(g.helpers[key])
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
