package eval

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// When replay binds a name to a record, it compiles what follows anew for each
// form of record that it meets. A field is then a slot, and a field that holds a
// literal or is empty is a constant, so the tests that tell kinds of message apart fold away.

// Bounds on the forms of one name, and of all names of a Node. Other values get the general code.
const (
	maxForms    = 24
	maxAllForms = 1024
)

// form is a record's field names, which of its fields hold which literals, and the forms of the records in it.
type form struct {
	shape    value.Value
	loaded   []value.Value // the fields of the record that was last loaded
	slots    []value.Value // copies of those that compiled code reads
	used     []int         // their indices
	literals []literalField
	records  []recordField
}

type literalField struct {
	index int
	value value.Value
}

type recordField struct {
	index int
	*form
}

// newForm is the form of v, a record whose place is slot.
func (m *Machine) newForm(slot *value.Value, v value.Value) *form {
	f := &form{shape: m.arena.Domain(v), slots: make([]value.Value, v.Len())}
	for i, x := range v.Items() {
		if x.IsSymbol() || x == value.EmptySeq || x == value.String("") {
			f.literals = append(f.literals, literalField{i, x})
		} else if x.HasShape() {
			f.records = append(f.records, recordField{i, m.newForm(&f.slots[i], x)})
		}
	}
	m.forms[slot] = f
	return f
}

// load fills the slots from v, and reports whether v has this form.
func (f *form) load(v value.Value) bool {
	if !v.IsOn(f.shape) {
		return false
	}
	items := v.Items()
	for _, l := range f.literals {
		if items[l.index] != l.value {
			return false
		}
	}
	for _, r := range f.records {
		if !r.load(items[r.index]) {
			return false
		}
	}
	f.loaded = items
	for _, i := range f.used {
		f.slots[i] = items[i]
	}
	return true
}

// field is the code for a field, if the form has it. Code is compiled as it is reached, so a record has been loaded.
func (f *form) field(name value.Value) (code, bool) {
	i := f.shape.Place(name)
	if i < 0 {
		return code{}, false
	}
	for _, l := range f.literals {
		if l.index == i {
			return fixed(l.value), true
		}
	}
	if !slices.Contains(f.used, i) {
		f.used = append(f.used, i)
		f.slots[i] = f.loaded[i]
	}
	return code{slot: &f.slots[i]}, true
}

// variant is the rest of a step, for one form of the value in slot.
type variant struct {
	*form
	slot  *value.Value
	first *instruction
	uses  int
}

// binder gives a value to a name, and picks the code that follows.
type binder struct {
	copies   bool       // later statements may edit the value in place
	variants []*variant // the most used first
	general  variant    // for any other value
	add      func(value.Value) *variant
}

// bind emits the giving of the value in a slot to name, followed by rest.
func (g *emitter) bind(c scope, name *ir.Bound, from *value.Value, copies bool, rest func(*emitter, scope)) {
	here := *g
	here.filled = nil
	newVariant := func() *variant {
		in, slot := c.withSlot(name)
		return &variant{slot: slot, first: here.rest(func(g *emitter) { rest(g, in) })}
	}
	b := &binder{copies: copies, general: *newVariant()}
	b.add = func(v value.Value) *variant {
		if len(b.variants) >= maxForms || len(here.m.forms) >= maxAllForms {
			return &b.general
		}
		x := newVariant()
		x.form = here.m.newForm(x.slot, v)
		x.load(v)
		b.variants = append(b.variants, x)
		return x
	}
	g.emit(instruction{op: opBind, a: from, detail: &detail{binder: b}})
	g.open = nil
}

// bind gives v to the name, and returns the instruction with which the step goes on.
func (b *binder) bind(v value.Value) *instruction {
	x := &b.general
	if b.copies {
		v = stable(v)
	}
	if v.Kind() == value.KindFunc {
		x = b.variantOf(v)
	}
	*x.slot = v
	return x.first
}

// variantOf finds the variant for a function, and loads its fields.
func (b *binder) variantOf(v value.Value) *variant {
	for i, x := range b.variants {
		if v.IsOn(x.shape) && x.load(v) {
			x.uses++
			if i > 0 && x.uses > b.variants[i-1].uses {
				b.variants[i-1], b.variants[i] = x, b.variants[i-1]
			}
			return x
		}
	}
	if !v.HasShape() {
		return &b.general
	}
	return b.add(v)
}

// place is the code for e if, in replay, that is just a slot.
func (c scope) place(e *ir.Expr) (k code, ok bool) {
	switch {
	case c.frame.node == nil:
	case e.Op <= ir.OpModelValue || e.Op == ir.OpTuple && len(e.Args) == 0 || e.Op == ir.OpVar || e.Op == ir.OpOwn:
		k = c.value(e)
	case e.Op == ir.OpBound && len(e.Args) == 0:
		n := c.lookup(e.Bound)
		k = n.code
		if n.expr != nil {
			return n.seenFrom(c).place(n.expr)
		}
	case e.Op == ir.OpApply:
		record, _ := c.place(e.Args[0])
		if name, _ := c.place(e.Args[1]); name.fixed && c.m.forms[record.slot] != nil {
			return c.m.forms[record.slot].field(*name.slot)
		}
	}
	return k, k.slot != nil
}

// knownTruth is the value of a condition that the forms of the names in it decide.
func (c scope) knownTruth(e *ir.Expr) (holds, ok bool) {
	if c.frame.node == nil {
		return false, false
	}
	switch e.Op {
	case ir.OpEq, ir.OpNe:
		x, _ := c.place(e.Args[0])
		if y, _ := c.place(e.Args[1]); x.fixed && y.fixed && !incomparable(*x.slot, *y.slot) {
			return value.Equal(*x.slot, *y.slot) == (e.Op == ir.OpEq), true
		}
	case ir.OpIn, ir.OpNotIn:
		if x, _ := c.place(e.Args[0]); x.fixed && x.slot.Kind() == value.KindString {
			if set, ok := c.settledStrings(e.Args[1]); ok {
				return set.Has(*x.slot) == (e.Op == ir.OpIn), true
			}
		}
	case ir.OpNot:
		holds, ok = c.knownTruth(e.Args[0])
		return !holds, ok
	case ir.OpAnd, ir.OpOr:
		for _, arg := range e.Args {
			holds, ok = c.knownTruth(arg)
			if !ok || holds != (e.Op == ir.OpAnd) {
				return holds, ok
			}
		}
		return e.Op == ir.OpAnd, true
	case ir.OpCall:
		if o, ok := c.open(e); ok && o.scope.depth <= inlineDepth {
			return o.scope.knownTruth(o.body)
		}
	}
	return false, false
}

// settledStrings is the value of a set of strings that is constant, or is the domain of a form.
func (c scope) settledStrings(e *ir.Expr) (set value.Value, ok bool) {
	if e.Op == ir.OpDomain {
		if record, _ := c.place(e.Args[0]); c.m.forms[record.slot] != nil {
			return c.m.forms[record.slot].shape, true
		}
	}
	if c.traits(e)&(changeful|symbolic|costly) != 0 {
		return set, false
	}
	k := c.value(e)
	if !k.fixed || k.slot.Kind() != value.KindSet {
		return set, false
	}
	return *k.slot, !slices.ContainsFunc(k.slot.Items(), func(x value.Value) bool { return x.Kind() != value.KindString })
}

// liveArms is the Args of an IF or a CASE, without the arms that settled conditions rule out.
func (c scope) liveArms(e *ir.Expr) (args []*ir.Expr) {
	for i := 0; i+1 < len(e.Args); i += 2 {
		if holds, ok := c.knownTruth(e.Args[i]); !ok {
			args = append(args, e.Args[i:i+2]...)
		} else if holds {
			return append(args, e.Args[i+1])
		}
	}
	return append(args, e.Args[len(e.Args)&^1:]...)
}
