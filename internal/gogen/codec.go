package gogen

import (
	"fmt"
	"slices"
	"strings"

	"instep/internal/types"
	"instep/runtime/schema"
)

// method writes a pointer method of a record the first time that it is needed.
func (g *generator) method(t *types.Type, name, signature string, write func(w *writer)) {
	if key := name + " " + t.Layout(); g.helpers[key] == "" {
		g.helpers[key] = name
		w := g.newWriter("v", "b", "r", "d")
		write(w)
		text := fmt.Sprintf("func (v *%s) %s%s %s", g.goType(t), name, signature, w.body())
		g.support.WriteString(text)
	}
}

func isStruct(t *types.Type) bool { return t.Kind == types.Record || t.Kind == types.Tuple }

// digest is the digest of a value.
func (w *writer) digest(code string, t *types.Type) string {
	switch {
	case t.Kind == types.Bool:
		return "digest.Bool(" + code + ")"
	case t.Kind == types.Int:
		return "digest.Int(" + code + ")"
	case t.Kind == types.Symbol:
		return "symbolDigests[" + code + "]"
	case t.Kind == types.Bytes:
		return "digest.String(" + code + ")"
	case t.Kind == types.Boxed || t.IsTable():
		return call(code, "Digest")
	case isUnit(t):
		if w.drop(code); t.Kind == types.Unset {
			return fmt.Sprintf("digest.Model(%q)", types.DefaultInitValue)
		}
		return "digest.EmptyFunc"
	case isStruct(t):
		w.method(t, "digest", "() uint64", func(w *writer) { w.sumParts(t) })
		return call(w.place("value", code), "digest")
	}
	return w.digester(t) + "(" + code + ")"
}

// digester names a func(T) uint64.
func (g *generator) digester(t *types.Type) string {
	return g.helper("digester "+t.Layout(), "digest"+g.title(t), "(v "+g.goType(t)+") uint64", func(w *writer) {
		switch {
		case t.Kind == types.Optional:
			w.block("if !v.Ok", func() { w.line("return digest.Model(%q)", types.DefaultInitValue) })
			w.line("return %s", w.digest("v.V", t.Elem))
		case t.Kind == types.Log:
			items := "digest.EmptyFunc"
			if t.Elem.Kind != types.None {
				items = w.digest("v.Seq()", types.SeqOf(t.Elem))
			}
			w.line("return digest.EmptyFunc + digest.Entry(%s, digest.Int(v.Base())) + digest.Entry(%s, %s)", w.hash("base"), w.hash("items"), items)
		case t.Elem != nil && !t.IsTable():
			w.sumParts(t)
		default:
			w.line("return %s", w.digest("v", t))
		}
	})
}

func (w *writer) sumParts(t *types.Type) {
	w.line("sum := digest.%s", map[bool]string{true: "EmptySet", false: "EmptyFunc"}[t.Kind == types.Set])
	w.parts("v", t, func(p part) {
		switch value := w.digest(p.value, p.valueT); t.Kind {
		case types.Set:
			w.line("sum += digest.Member(%s)", value)
		case types.Record:
			w.line("sum += digest.Entry(%s, %s)", w.hash(p.name), value)
		default:
			w.line("sum += digest.Entry(%s, %s)", w.digest(p.key, p.keyT), value)
		}
	})
	w.line("return sum")
}

// encode is the buffer b with a value appended.
func (w *writer) encode(b, code string, t *types.Type) string {
	switch t.Kind {
	case types.Bool:
		return fmt.Sprintf("wire.AppendBool(%s, %s)", b, code)
	case types.Int:
		return fmt.Sprintf("wire.AppendInt(%s, %s)", b, code)
	case types.Symbol:
		return fmt.Sprintf("wire.AppendUint(%s, uint64(%s))", b, code)
	case types.Bytes:
		return fmt.Sprintf("wire.AppendString(%s, %s)", b, code)
	case types.Boxed:
		return call(code, "Encode", b)
	case types.None, types.Unset, types.Empty:
		w.drop(code)
		return fmt.Sprintf("append(%s, 0)", b)
	}
	write := func(w *writer) {
		w.encodeParts("b", "v", t, "Sorted", func(p string, t *types.Type) { w.line("b = %s", w.encode("b", p, t)) })
		w.line("return b")
	}
	if isStruct(t) {
		w.method(t, "encode", "(b []byte) []byte", write)
		return call(w.place("value", code), "encode", b)
	}
	return w.helper("encode "+t.Layout(), "encode"+w.title(t), "(b []byte, v "+w.goType(t)+") []byte", write) + "(" + b + ", " + code + ")"
}

// encodeParts appends a value that has parts to b, and leaves each part to inner. entries is the method
// that goes through a table: a checkpoint takes any order, but a value that is sent has only one encoding.
func (w *writer) encodeParts(b, code string, t *types.Type, entries string, inner func(string, *types.Type)) {
	count := func(n string) { w.line("%s = wire.AppendUint(%[1]s, uint64(%s))", b, n) }
	switch {
	case t.Kind == types.Optional:
		w.line("%s = wire.AppendBool(%[1]s, %s)", b, dot(code, "Ok"))
		w.block("if "+dot(code, "Ok"), func() { inner(dot(code, "V"), t.Elem) })
		return
	case t.Kind == types.Log:
		inner(call(code, "Base"), types.IntType)
		inner(call(code, "Seq"), types.SeqOf(t.Elem))
		return
	case t.IsTable():
		count(call(code, "Len"))
		key, value := w.name("key"), w.name("value")
		w.block(fmt.Sprintf("for %s, %s := range %s", key, value, call(code, entries)), func() {
			inner(key, t.Key)
			inner(value, t.Elem)
		})
		return
	case t.Kind == types.Array:
		count(fmt.Sprint(t.Len))
	case len(t.Shapes) > 1:
		count(dot(code, "shape"))
	case !isStruct(t):
		count(call(code, "Len"))
	}
	w.parts(code, t, func(p part) {
		if t.Kind == types.Func || t.Kind == types.Array && t.Lo != 1 {
			inner(p.key, p.keyT)
		}
		inner(p.value, p.valueT)
	})
}

// stream appends a value to the node.Encoder e, which may spill between the parts of a container.
func (w *writer) stream(code string, t *types.Type) {
	if !holds(t, isContainer) {
		w.line("e.Buf = %s", w.encode("e.Buf", code, t))
		return
	}
	w.encodeParts("e.Buf", code, t, "Scan", func(inner string, innerT *types.Type) {
		if !isContainer(t) || t.Kind == types.Log {
			w.stream(inner, innerT)
			return
		}
		w.line("e.Buf = %s", w.encode("e.Buf", inner, innerT))
		w.line("e.Spill()")
	})
}

// decode reads a value from r, with the decoder d.
func (w *writer) decode(r, d string, t *types.Type) string {
	switch t.Kind {
	case types.Bool:
		return call(r, "Bool")
	case types.Int:
		return call(r, "Int")
	case types.Symbol:
		return "Symbol(data.Below(" + r + ", symbolCount))"
	case types.Bytes:
		return call(d, "text", r)
	case types.Boxed:
		return "data.Decode(" + r + ")"
	}
	name := w.helper("decoder "+t.Layout(), "decode"+w.title(t), "(r *wire.Reader, d *decoder) (v "+w.goType(t)+")", func(w *writer) {
		w.decodeParts(t)
		w.line("return v")
	})
	if pointer, ok := strings.CutPrefix(d, "*"); ok {
		return fmt.Sprintf("%s(%s, %s)", name, r, pointer)
	}
	return fmt.Sprintf("%s(%s, &%s)", name, r, d)
}

// decodeInto reads a value into a place that is zero.
func (w *writer) decodeInto(place, r, d string, t *types.Type) {
	if !isStruct(t) {
		w.line("%s = %s", place, w.decode(r, d, t))
		return
	}
	w.method(t, "decode", "(r *wire.Reader, d *decoder)", func(w *writer) {
		if len(t.Shapes) > 1 {
			w.line("v.shape = uint8(data.Below(r, %d))", len(t.Shapes))
		}
		w.parts("v", t, func(p part) { w.decodeInto(p.value, "r", "*d", p.valueT) })
	})
	if pointer, ok := strings.CutPrefix(d, "*"); ok {
		w.line("%s", call(place, "decode", r, pointer))
	} else {
		w.line("%s", call(place, "decode", r, "&"+d))
	}
}

func (w *writer) decodeParts(t *types.Type) {
	const each = "for n := r.Count(); n > 0 && !r.Bad(); n--"
	next := func(t *types.Type) string { return w.decode("r", "*d", t) }
	switch {
	case isUnit(t):
		w.line("data.Expect(r, 0)")
	case isStruct(t):
		w.decodeInto("v", "r", "*d", t)
	case t.Kind == types.Optional:
		w.block("if v.Ok = r.Bool(); v.Ok", func() { w.decodeInto("v.V", "r", "*d", t.Elem) })
	case t.Kind == types.Array:
		w.line("data.Expect(r, %d)", t.Len)
		w.block("for i := range v", func() {
			if t.Lo != 1 {
				w.line("i = int(%s)", plus(fmt.Sprintf("data.IntIn(r, %d, %d)", t.Lo, t.Lo+t.Len-1), -t.Lo))
			}
			w.decodeInto("v[i]", "r", "*d", t.Elem)
		})
	case t.Kind == types.Seq:
		slab, kind := fmt.Sprintf("slab%d", len(w.slabs)), "Slab"
		if w.passing(t) {
			kind, w.resets = "Scratch", w.resets+"d."+slab+".Reset()\n"
		}
		w.slabs = append(w.slabs, fmt.Sprintf("%s data.%s[%s]", slab, kind, w.goType(t.Elem)))
		w.line("items := d.%s.Read(r)", slab)
		w.block("for i := range items", func() { w.decodeInto("items[i]", "r", "*d", t.Elem) })
		w.line("v = data.SeqOf(items...)")
	case t.Kind == types.Log && t.Elem.Kind == types.None:
		w.line("v = data.LogOf(r.Int(), v.Seq())\ndata.Expect(r, 0)")
	case t.Kind == types.Log:
		w.line("base, items := r.Int(), make([]%s, r.Count())", w.goType(t.Elem))
		w.block("for i := range items", func() { w.decodeInto("items[i]", "r", "*d", t.Elem) })
		w.line("v = data.LogOf(base, data.SeqOf(items...))")
	case t.IsMask():
		w.block(each, func() { w.line("v.Add(data.IntIn(r, 0, data.MaskLimit-1))") })
	case t.Kind == types.Set:
		w.block(each, func() { w.line("v.Add(%s)", w.detach(next(t.Elem), t.Elem)) })
	case t.IsTable():
		w.block(each, func() { w.line("v.Put(r.Text(), r.Text())") })
	default:
		w.block(each, func() { w.line("v.Put(%s, %s)", w.detach(next(t.Key), t.Key), w.detach(next(t.Elem), t.Elem)) })
	}
}

// passing reports whether a decoded sequence of type t is never kept beyond its
// step: no variable can hold one, and boxing it makes a copy.
func (g *generator) passing(t *types.Type) bool {
	var has func(*types.Type) bool
	has = func(in *types.Type) bool { return in.Layout() == t.Layout() || slices.ContainsFunc(in.Parts(), has) }
	return t.Elem.Kind != types.Boxed && !slices.ContainsFunc(g.Roles, func(role *types.Role) bool {
		return slices.ContainsFunc(role.Vars, func(v *types.Var) bool { return has(v.Type) })
	})
}

// comparer names a func(a, b T) int that follows the order of values.
func (g *generator) comparer(t *types.Type) string {
	switch t.Kind {
	case types.Bool:
		return "data.CompareBools"
	case types.Int, types.Symbol, types.Bytes:
		return "cmp.Compare[" + g.goType(t) + "]"
	case types.Boxed:
		return "data.Compare"
	}
	return g.helper("compare "+t.Layout(), "compare"+g.title(t), "(a, b "+g.goType(t)+") int", func(w *writer) {
		by := func(comparer, part string) {
			w.line("if order := %s(a%s, b%[2]s); order != 0 {\nreturn order\n}", comparer, part)
		}
		switch t.Kind {
		case types.Seq:
			w.line("return data.CompareSeqs(a, b, %s)", g.comparer(t.Elem))
			return
		case types.Set:
			w.line("return data.CompareSets(a, b, %s)", g.comparer(elem(t)))
			return
		case types.Func:
			w.line("return data.CompareFuncs(a, b, %s, %s)", g.comparer(t.Key), g.comparer(t.Elem))
			return
		case types.Array:
			w.block("for i := range a", func() { by(g.comparer(t.Elem), "[i]") })
		case types.Optional:
			by("data.CompareBools", ".Ok")
			by(g.comparer(t.Elem), ".V")
		case types.Log:
			by("cmp.Compare", ".Base()")
			if t.Elem.Kind != types.None {
				by(g.comparer(types.SeqOf(t.Elem)), ".Seq()")
			}
		case types.Record, types.Tuple:
			if len(t.Shapes) > 1 {
				by("cmp.Compare", ".shape")
			}
			for i, field := range g.record(t, "").fields {
				by(g.comparer(t.Items[i]), "."+field)
			}
		}
		w.line("return 0")
	})
}

// equal compares two values of one layout.
func (w *writer) equal(a, b string, t *types.Type) string {
	if b == "true" {
		return a
	} else if b == "false" {
		return negate(a)
	} else if isPlain(t) {
		return operand(a, precAdd) + " == " + operand(b, precAdd)
	}
	return fmt.Sprintf("%s(%s, %s) == 0", w.comparer(t), a, b)
}

// describe is the encoding of a type.
func describe(t *types.Type) *schema.Type {
	nothing := &schema.Type{Kind: schema.Boxed}
	switch t.Kind {
	case types.None, types.Boxed:
		return nothing
	case types.Unset:
		return &schema.Type{Kind: schema.Optional, Elem: nothing}
	case types.Empty:
		return &schema.Type{Kind: schema.Seq, Elem: nothing}
	case types.Func:
		return &schema.Type{Kind: schema.Func, Key: describe(t.Key), Elem: describe(t.Elem)}
	}
	d := &schema.Type{Kind: map[types.Kind]schema.Kind{
		types.Bool: schema.Bool, types.Int: schema.Int, types.Symbol: schema.Symbol, types.Bytes: schema.Bytes, types.Tuple: schema.Tuple,
		types.Array: schema.Seq, types.Seq: schema.Seq, types.Log: schema.Log, types.Set: schema.Set, types.Record: schema.Record, types.Optional: schema.Optional,
	}[t.Kind]}
	switch {
	case t.Kind == types.Array && t.Lo != 1:
		return describe(types.FuncOf(types.IntType, t.Elem))
	case t.Elem != nil:
		d.Elem = describe(elem(t))
	case t.Kind == types.Tuple:
		for _, item := range t.Items {
			d.Items = append(d.Items, describe(item))
		}
	}
	for _, shape := range t.Shapes {
		var fields []schema.Field
		for _, name := range shape {
			fields = append(fields, schema.Field{Name: name, Type: describe(t.Field(name))})
		}
		d.Shapes = append(d.Shapes, fields)
	}
	return d
}
