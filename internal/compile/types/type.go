// Package types infers the types of a design's compiled processes, and rewrites
// their steps as a Program: first-order, exactly typed, and in few operators.
//
// Types form a lattice, from None (no value gets here) to Boxed (anything may).
// An expression's type follows from its operands'. A variable's type, or a
// link's, is the join of everything that is put in it, so the steps are typed
// again and again until no type grows. Wherever a value meets a wider type the
// rewriting says so with OpConvert, or builds the value in the wider type to
// begin with. An operator is typed anew for each list of argument types.
package types

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// Kind is the outermost form of a type.
type Kind uint8

// The kinds.
const (
	None     Kind = iota // no value
	Bool                 //
	Int                  // Small if always in 0..63
	Symbol               // one of the design's literals; Model if it may be a model value
	Bytes                // any string
	Unset                // defaultInitValue
	Empty                // <<>>
	Tuple                // Items
	Array                // Elem for each of Lo..Lo+Len-1
	Seq                  // Elem
	Log                  // Elem
	Set                  // Elem
	Func                 // Key, Elem
	Record               // one of Shapes; Names and Items are the fields of all
	Union                // one of Items, which are of different classes; see union.go
	Optional             // Elem, or the model value Absent
	Boxed                // any value; Why says how that came about
)

// Type is a set of values and a way to hold them. It is immutable.
type Type struct {
	Kind         Kind
	Small, Model bool
	Lo, Len      int64
	Key, Elem    *Type
	Items        []*Type
	Names        []string   // sorted
	Shapes       [][]string // each sorted; in the order of values: by size, then by names
	Why          string
	// Absent names the one model value that an Optional may be, or a Symbol if it may be no other.
	// NoText says that such a Symbol is never a string.
	Absent string
	NoText bool
	// InTree says of Bytes that a function with such values is no table.
	InTree bool

	id, layout string
	depth      int
}

// Limits on what is held unboxed.
const (
	maxDepth  = 12
	maxIDSize = 1 << 16
	maxShapes = 64
	maxArray  = 64
	maskLimit = 64
)

// The types without parts.
var (
	NoneType   = finish(Type{Kind: None})
	BoolType   = finish(Type{Kind: Bool})
	IntType    = finish(Type{Kind: Int})
	SymbolType = finish(Type{Kind: Symbol})
	BytesType  = finish(Type{Kind: Bytes})
	BoxedType  = finish(Type{Kind: Boxed})
	EmptyType  = finish(Type{Kind: Empty})
	unsetType  = finish(Type{Kind: Unset, Absent: DefaultInitValue})
	smallType  = finish(Type{Kind: Int, Small: true})
	modelType  = finish(Type{Kind: Symbol, Model: true})
)

func finish(t Type) *Type {
	head := fmt.Sprint(t.Kind, t.Lo, t.Len, t.Shapes)
	t.id = fmt.Sprint(head, t.Small, t.Model, t.NoText, t.InTree, t.Absent, "(")
	t.layout = head + "("
	if t.Kind == Optional {
		t.layout += t.Absent
	}
	for _, part := range t.Parts() {
		t.id += part.id
		t.layout += part.layout
		t.depth = max(t.depth, part.depth+1)
	}
	t.id += ")"
	t.layout += ")"
	if t.IsTable() {
		t.layout = "table"
	} else if t.IsMask() {
		t.layout = "mask"
	}
	return &t
}

// Parts lists the types directly inside t.
func (t *Type) Parts() []*Type {
	switch {
	case t.Key != nil:
		return []*Type{t.Key, t.Elem}
	case t.Elem != nil:
		return []*Type{t.Elem}
	}
	return t.Items
}

// Layout is the same for two types if their values are held in the same way.
func (t *Type) Layout() string { return t.layout }

// IsMask reports whether t is a set that fits the bits of a word.
func (t *Type) IsMask() bool { return t.Kind == Set && (t.Elem.Small || t.Elem.Kind == None) }

// IsTable reports whether t is Bytes -> Bytes, held in a table.
func (t *Type) IsTable() bool {
	return t.Kind == Func && t.Key.Kind == Bytes && t.Elem.Kind == Bytes && !t.Elem.InTree
}

// Field gives the type of a record's field, or None.
func (t *Type) Field(name string) *Type {
	if i, ok := slices.BinarySearch(t.Names, name); ok {
		return t.Items[i]
	}
	return NoneType
}

// Shape gives the index of the shape with these fields, or -1.
func (t *Type) Shape(names []string) int {
	return slices.IndexFunc(t.Shapes, func(s []string) bool { return slices.Equal(s, names) })
}

// Always reports whether every shape of a record has the field.
func (t *Type) Always(name string) bool {
	return t.Kind == Record && !slices.ContainsFunc(t.Shapes, func(s []string) bool { return !slices.Contains(s, name) })
}

// SeqOf is the type of sequences of elem.
func SeqOf(elem *Type) *Type {
	if elem.Kind == None {
		return EmptyType
	}
	return finish(Type{Kind: Seq, Elem: elem})
}

// SetOf is the type of sets of elem.
func SetOf(elem *Type) *Type { return finish(Type{Kind: Set, Elem: elem}) }

// LogOf is the type of logs of elem.
func LogOf(elem *Type) *Type { return finish(Type{Kind: Log, Elem: elem}) }

// FuncOf is the type of functions from key to elem.
func FuncOf(key, elem *Type) *Type {
	if key.Kind == None || elem.Kind == None {
		return EmptyType
	}
	return finish(Type{Kind: Func, Key: key, Elem: elem})
}

// RecordOf is the type of records with exactly these fields, which must be sorted.
func RecordOf(names []string, fields ...*Type) *Type {
	return finish(Type{Kind: Record, Names: names, Items: fields, Shapes: [][]string{names}})
}

func tupleOf(items ...*Type) *Type {
	if len(items) == 0 {
		return EmptyType
	}
	return finish(Type{Kind: Tuple, Items: items})
}

func arrayOf(lo, n int64, elem *Type) *Type {
	return finish(Type{Kind: Array, Lo: lo, Len: n, Elem: elem})
}

func optionalOf(t *Type, absent string) *Type {
	switch {
	case t.Kind == None && absent == DefaultInitValue:
		return unsetType
	case t.Kind == None:
		return oneModel(absent)
	case t.Kind == Boxed || t.Kind == Optional || t.Kind == Unset:
		return t
	case t.Model:
		return boxed(absent + " meets another model value")
	}
	return finish(Type{Kind: Optional, Elem: t, Absent: absent})
}

// oneModel is the type of one model value, such as NULL.
func oneModel(name string) *Type {
	return finish(Type{Kind: Symbol, Model: true, Absent: name, NoText: true})
}

func (t *Type) isModelOnly() bool { return t.Kind == Symbol && t.NoText }

// isText reports whether t's values may be strings, and nothing else but model values.
func (t *Type) isText() bool { return t.Kind == Bytes || t.Kind == Symbol && !t.NoText }

// withoutAbsent is t's values other than the model value Absent.
func (t *Type) withoutAbsent() *Type {
	switch {
	case t.isModelOnly():
		return NoneType
	case t.Kind == Symbol && t.Absent != "":
		return SymbolType
	}
	return t.present()
}

// joinSymbols joins two different types of symbols.
func joinSymbols(a, b *Type) *Type {
	if a.Model && b.Model && a.Absent != b.Absent {
		return modelType
	}
	return finish(Type{Kind: Symbol, Model: true, Absent: cmp.Or(a.Absent, b.Absent)})
}

// joinOptional joins two types of which at least one may be a model value that stands for none.
func joinOptional(a, b *Type) *Type {
	absent := cmp.Or(a.Absent, b.Absent)
	if a.Model && a.Absent != absent || b.Model && b.Absent != absent || a.Absent != "" && b.Absent != "" && a.Absent != b.Absent {
		return boxed(absent + " meets another model value")
	}
	return optionalOf(join(a.withoutAbsent(), b.withoutAbsent()), absent)
}

func boxed(why string) *Type { return finish(Type{Kind: Boxed, Why: why}) }

func intBetween(lo, hi int64) *Type {
	if lo >= 0 && hi < maskLimit {
		return smallType
	}
	return IntType
}

// present strips from a type the model value that stands for none.
func (t *Type) present() *Type {
	switch t.Kind {
	case Optional:
		return t.Elem
	case Unset:
		return NoneType
	}
	return t
}

// withItem gives a tuple or record type with one item replaced.
func (t *Type) withItem(i int, item *Type) *Type {
	changed := *t
	changed.Items = slices.Clone(t.Items)
	changed.Items[i] = item
	return finish(changed)
}

// isSeq reports whether all of t's values are sequences.
func (t *Type) isSeq() bool {
	return t.Kind == Empty || t.Kind == Tuple || t.Kind == Seq || t.Kind == Array && t.Lo == 1
}

// isFunc reports whether t is a kind of function, other than a log.
func (t *Type) isFunc() bool {
	return t.isSeq() || t.Kind == Array || t.Kind == Func || t.Kind == Record
}

// keys is the type of the members of a function's domain.
func (t *Type) keys() *Type {
	switch t.Kind {
	case Tuple:
		return intBetween(1, int64(len(t.Items)))
	case Array:
		return intBetween(t.Lo, t.Lo+t.Len-1)
	case Seq:
		return IntType
	case Func:
		return t.Key
	case Record:
		return SymbolType
	case Boxed:
		return t
	}
	return NoneType
}

// Values is the type of a function's values, or of a set's or a log's items.
func (t *Type) Values() *Type {
	if t.Kind == Boxed {
		return t
	} else if t.Elem != nil {
		return t.Elem
	}
	return Join(t.Items...)
}

// Join is the least type that holds the values of all the types.
func Join(all ...*Type) *Type {
	t := NoneType
	for _, u := range all {
		t = join(t, u)
	}
	return t
}

func join(a, b *Type) *Type {
	if a.Kind > b.Kind {
		a, b = b, a
	}
	switch {
	case a.id == b.id:
		return a
	case a.Kind == None || b.Kind == Boxed:
		return b
	case b.Kind == Int && a.Kind == Int:
		return IntType
	case b.Kind == Bytes && a.Kind == Bytes:
		return treeBytes
	case b.Kind == Symbol && a.Kind == Symbol:
		return joinSymbols(a, b)
	case a.Absent != "" || b.Absent != "":
		return joinOptional(a, b)
	case b.Kind == Bytes && a.Kind == Symbol && !a.Model:
		return b
	case a.Kind == Set && b.Kind == Set:
		return SetOf(join(a.Elem, b.Elem))
	case a.Kind == Log && b.Kind == Log:
		return LogOf(join(a.Elem, b.Elem))
	case a.Kind == Record && b.Kind == Record:
		return joinRecords(a, b)
	case a.isFunc() && b.isFunc():
		return joinFuncs(a, b)
	}
	return joinClasses(a, b)
}

// described is String, but tells model values from strings.
func (t *Type) described() string {
	if t.Model {
		return "a model value"
	}
	return t.String()
}

// joinFuncs joins two kinds of function, of which a has the lower Kind.
func joinFuncs(a, b *Type) *Type {
	if b.Kind == Tuple && len(a.Items) == len(b.Items) {
		items := make([]*Type, len(a.Items))
		for i := range items {
			items[i] = join(a.Items[i], b.Items[i])
		}
		return tupleOf(items...)
	}
	elem := join(a.Values(), b.Values())
	switch {
	case b.Kind == Array && (a.Kind == Array && a.Lo == b.Lo && a.Len == b.Len || b.Lo == 1 && int64(len(a.Items)) == b.Len):
		return arrayOf(b.Lo, b.Len, elem)
	case a.isSeq() && b.isSeq():
		return SeqOf(elem)
	}
	return FuncOf(join(a.keys(), b.keys()), elem)
}

func joinRecords(a, b *Type) *Type {
	t := Type{Kind: Record, Names: slices.Concat(a.Names, b.Names), Shapes: slices.Concat(a.Shapes, b.Shapes)}
	slices.Sort(t.Names)
	slices.SortFunc(t.Shapes, func(x, y []string) int { return cmp.Or(len(x)-len(y), slices.Compare(x, y)) })
	t.Names = slices.Compact(t.Names)
	t.Shapes = slices.CompactFunc(t.Shapes, slices.Equal)
	if len(t.Shapes) > maxShapes {
		return boxed(fmt.Sprintf("records of more than %d shapes meet", maxShapes))
	}
	for _, name := range t.Names {
		t.Items = append(t.Items, join(a.Field(name), b.Field(name)))
	}
	return finish(t)
}

// bounded boxes a type that would otherwise grow for ever.
func bounded(t *Type) *Type {
	if t.depth > maxDepth || len(t.id) > maxIDSize {
		return boxed("its values nest without a fixed limit")
	}
	return t
}

// fits reports whether values of type t can be given the declared type, if only after a check.
func fits(t, declared *Type) bool {
	if join(t, declared).id == declared.id {
		return true
	}
	t = t.present()
	declared = declared.present()
	switch {
	case t.Kind == None || t.Kind == Boxed || t.Kind == Bytes && declared.Kind == Bytes || join(t, declared).id == declared.id:
		return true
	case t.Kind == Union:
		return slices.ContainsFunc(t.Items, func(member *Type) bool { return fits(member, declared) })
	case t.Kind == Record && declared.Kind == Record:
		return !slices.ContainsFunc(t.Shapes, func(shape []string) bool { return declared.Shape(shape) < 0 }) &&
			!slices.ContainsFunc(t.Names, func(name string) bool { return !fits(t.Field(name), declared.Field(name)) })
	case t.Kind == Func && declared.Kind == Record:
		// Records that @@ has merged are a function of their fields' names.
		return t.Key.Kind == Symbol && (t.Elem.Kind == Boxed || slices.ContainsFunc(declared.Items, func(field *Type) bool { return fits(t.Elem, field) }))
	case t.Kind == Tuple && declared.Kind == Tuple:
		ok := len(t.Items) == len(declared.Items)
		for i := 0; ok && i < len(t.Items); i++ {
			ok = fits(t.Items[i], declared.Items[i])
		}
		return ok
	case t.isSeq() && t.Kind == Array && declared.Kind == Tuple:
		return t.Len == int64(len(declared.Items)) && !slices.ContainsFunc(declared.Items, func(item *Type) bool { return !fits(t.Elem, item) })
	case t.isSeq() && declared.Kind == Seq, t.Kind == declared.Kind && (t.Kind == Set || t.Kind == Log):
		return fits(t.Values(), declared.Elem)
	}
	return t.isFunc() && declared.Kind == Func && fits(t.keys(), declared.Key) && fits(t.Values(), declared.Elem)
}

// String writes t in the syntax of @type comments, as far as that goes.
func (t *Type) String() string {
	switch t.Kind {
	case Tuple:
		items := make([]string, len(t.Items))
		for i, item := range t.Items {
			items[i] = item.String()
		}
		return "<<" + strings.Join(items, ", ") + ">>"
	case Array:
		return fmt.Sprintf("(%d..%d -> %s)", t.Lo, t.Lo+t.Len-1, t.Elem)
	case Union:
		members := make([]string, len(t.Items))
		for i, member := range t.Items {
			members[i] = member.String()
		}
		return "(" + strings.Join(members, " or ") + ")"
	case Optional:
		return fmt.Sprintf("(%s or %s)", t.Elem, t.Absent)
	case Seq, Log, Set:
		return fmt.Sprintf("%s(%s)", kindNames[t.Kind], t.Elem)
	case Func:
		return fmt.Sprintf("(%s -> %s)", t.Key, t.Elem)
	case Record:
		shapes := make([]string, len(t.Shapes))
		for i, shape := range t.Shapes {
			fields := make([]string, len(shape))
			for j, name := range shape {
				fields[j] = name + ": " + t.Field(name).String()
			}
			shapes[i] = "{" + strings.Join(fields, ", ") + "}"
		}
		return strings.Join(shapes, " | ")
	}
	return kindNames[t.Kind]
}

var kindNames = map[Kind]string{
	None: "nothing", Bool: "Bool", Int: "Int", Symbol: "Str", Bytes: "Bytes", Unset: "defaultInitValue",
	Empty: "<<>>", Seq: "Seq", Log: "Log", Set: "Set", Boxed: "Any",
}
