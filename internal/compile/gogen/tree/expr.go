// Package tree is the part of Go that the generator writes, as a tree, and its printer.
//
// Whoever builds a tree does not think about text. The printer adds parentheses and imports,
// gives each variable a name that hides nothing, and blanks the variables that nothing reads.
// Types are expressions, as in go/ast. Unlike there, comments and the design's positions are part of the tree.
package tree

import (
	"go/token"
	"slices"
	"strconv"

	"instep/internal/front/diag"
)

type exprKind uint8

// The kinds of expression, and the fields that each uses.
const (
	global    exprKind = iota // text, and path if it is imported
	literal                   // text
	local                     // variable
	selector                  // args[0].text
	index                     // args[0][args[1], ...]
	suffix                    // args[0][args[1]:]
	call                      // args[0](args[1], ...)
	spread                    // args[0]...
	unary                     // op args[0]
	binary                    // args[0] op args[1]
	composite                 // args[0]{args[1], ...}; args[0] may be nil
	keyed                     // text: args[0]
	array                     // [text]args[0]
	closure                   // function
)

// Expr is an expression or a type. It never changes, so trees can share it.
type Expr struct {
	kind       exprKind
	text, path string
	op         token.Token
	args       []*Expr
	variable   *variable
	function   *Func
	constant   bool
	tall       bool     // a composite has a line for each item
	note       string   // a comment above an item of a tall composite
	pos        diag.Pos // in the design, if the operation can fail
}

// variable is a local variable or a label. Its address tells it from others with the same hint.
type variable struct{ hint string }

// The expressions that are always the same.
var (
	Nil   = Name("nil")
	Blank = Name("_")
	True  = Const("true")
	False = Const("false")
)

// Name is something that Go or the package declares.
func Name(name string) *Expr { return &Expr{kind: global, text: name} }

// Const is Name for a constant.
func Const(name string) *Expr { return &Expr{kind: global, text: name, constant: true} }

// Imported is a name from the package with this import path.
func Imported(path, name string) *Expr { return &Expr{kind: global, path: path, text: name} }

// NewVar makes a local variable. The printer calls it hint, with a number if that name is taken.
func NewVar(hint string) *Expr { return &Expr{kind: local, variable: &variable{hint}} }

// Number is a number, spelt as given.
func Number(text string) *Expr { return &Expr{kind: literal, text: text, constant: true} }

// Int is an integer in decimal.
func Int[T int | int64](n T) *Expr { return Number(strconv.FormatInt(int64(n), 10)) }

// String is a string literal.
func String(s string) *Expr { return &Expr{kind: literal, text: strconv.Quote(s), constant: true} }

// Bool is True or False.
func Bool(b bool) *Expr {
	if b {
		return True
	}
	return False
}

// Builtin is a conversion to a predeclared type, or len. It is constant if x is.
func Builtin(name string, x *Expr) *Expr {
	e := Name(name).Call(x)
	e.constant = x.constant
	return e
}

// ArrayOf is the type [n]elem.
func ArrayOf(n int64, elem *Expr) *Expr {
	return &Expr{kind: array, text: strconv.FormatInt(n, 10), args: []*Expr{elem}}
}

// SliceOf is the type []elem.
func SliceOf(elem *Expr) *Expr { return &Expr{kind: array, args: []*Expr{elem}} }

// PointerTo is the type *elem.
func PointerTo(elem *Expr) *Expr { return &Expr{kind: unary, op: token.MUL, args: []*Expr{elem}} }

// Closure is a function literal.
func Closure(f *Func) *Expr { return &Expr{kind: closure, function: f} }

// TypeOf is the type of a function.
func TypeOf(f *Func) *Expr { return Closure(&Func{Params: f.Params, Results: f.Results, isType: true}) }

// Composite is t{items}. With t nil, it is an item of a composite that implies its type.
func Composite(t *Expr, items ...*Expr) *Expr {
	return &Expr{kind: composite, args: append([]*Expr{t}, items...)}
}

// Tall is Composite with a line for each item.
func Tall(t *Expr, items ...*Expr) *Expr {
	e := Composite(t, items...)
	e.tall = len(items) > 0
	return e
}

// Keyed is the item key: value of a composite.
func Keyed(key string, value *Expr) *Expr { return &Expr{kind: keyed, text: key, args: []*Expr{value}} }

// Noted is e with a comment, as an item of Tall.
func (e *Expr) Noted(note string) *Expr {
	noted := *e
	noted.note = note
	return &noted
}

// At is e, marked as an operation that can fail at this place in the design.
func (e *Expr) At(pos diag.Pos) *Expr {
	marked := *e
	marked.pos = pos
	return &marked
}

// Dot is e.name.
func (e *Expr) Dot(name string) *Expr { return &Expr{kind: selector, text: name, args: []*Expr{e}} }

// Call is e(args).
func (e *Expr) Call(args ...*Expr) *Expr { return &Expr{kind: call, args: append([]*Expr{e}, args...)} }

// Method is e.name(args).
func (e *Expr) Method(name string, args ...*Expr) *Expr { return e.Dot(name).Call(args...) }

// Index is e[args]: an item, or an instance of something generic.
func (e *Expr) Index(args ...*Expr) *Expr {
	return &Expr{kind: index, args: append([]*Expr{e}, args...)}
}

// From is e[i:].
func (e *Expr) From(i *Expr) *Expr { return &Expr{kind: suffix, args: []*Expr{e, i}} }

// Spread is e... as the last argument of a call.
func (e *Expr) Spread() *Expr { return &Expr{kind: spread, args: []*Expr{e}} }

// Deref is the place that e points to. Select from that, and not from the pointer, so that the result is known to be a place.
func (e *Expr) Deref() *Expr {
	if e.is(unary, token.AND) {
		return e.args[0]
	}
	return PointerTo(e)
}

// Addr is &e.
func (e *Expr) Addr() *Expr {
	if e.IsDeref() {
		return e.args[0]
	}
	return &Expr{kind: unary, op: token.AND, args: []*Expr{e}}
}

// Op is e op other.
func (e *Expr) Op(op token.Token, other *Expr) *Expr {
	return &Expr{kind: binary, op: op, args: []*Expr{e, other}, constant: e.constant && other.constant}
}

// Plus is e + n.
func (e *Expr) Plus(n int64) *Expr {
	switch {
	case n > 0:
		return e.Op(token.ADD, Int(n))
	case n < 0:
		return e.Op(token.SUB, Number(strconv.FormatUint(uint64(-n), 10)))
	}
	return e
}

// Join puts op between the operands, of which there is at least one. It leaves out repeats, to which go vet objects.
func Join(op token.Token, operands ...*Expr) *Expr {
	var terms []*Expr
	var add func(e *Expr)
	add = func(e *Expr) {
		if e.is(binary, op) {
			add(e.args[0])
			add(e.args[1])
		} else if !slices.ContainsFunc(terms, e.Equal) {
			terms = append(terms, e)
		}
	}
	for _, e := range operands {
		add(e)
	}
	joined := terms[0]
	for _, e := range terms[1:] {
		joined = joined.Op(op, e)
	}
	return joined
}

var opposites = map[token.Token]token.Token{
	token.EQL: token.NEQ, token.NEQ: token.EQL, token.LSS: token.GEQ, token.GEQ: token.LSS, token.GTR: token.LEQ, token.LEQ: token.GTR,
	token.LAND: token.LOR, token.LOR: token.LAND,
}

// Not is the opposite of a condition.
func (e *Expr) Not() *Expr {
	opposite, ok := opposites[e.op]
	switch {
	case e.is(unary, token.NOT):
		return e.args[0]
	case !ok:
		return &Expr{kind: unary, op: token.NOT, args: []*Expr{e}, constant: e.constant}
	case e.op == token.LAND || e.op == token.LOR:
		return Join(opposite, e.args[0].Not(), e.args[1].Not())
	}
	return e.args[0].Op(opposite, e.args[1])
}

func (e *Expr) is(kind exprKind, op token.Token) bool { return e.kind == kind && e.op == op }

// Equal reports whether two expressions are the same code.
func (e *Expr) Equal(other *Expr) bool {
	if e == nil || other == nil || e == other {
		return e == other
	}
	return e.kind == other.kind && e.text == other.text && e.path == other.path && e.op == other.op &&
		e.variable == other.variable && e.function == other.function && slices.EqualFunc(e.args, other.args, (*Expr).Equal)
}

// IsConst reports whether Go takes e as a constant.
func (e *Expr) IsConst() bool { return e.constant }

// IntValue is the value of a literal that Int made.
func (e *Expr) IntValue() (n int64, ok bool) {
	n, err := strconv.ParseInt(e.text, 10, 64)
	return n, e.kind == literal && err == nil
}

// IsDeref reports whether e is a place behind a pointer.
func (e *Expr) IsDeref() bool { return e.is(unary, token.MUL) }

// Addressable reports whether & can be applied to e.
func (e *Expr) Addressable() bool {
	if e.kind == selector || e.kind == index {
		return e.args[0].Addressable()
	}
	return e.kind == local || e.IsDeref()
}

// Root is the variable in which or behind which e lies, if reaching it takes no computing. Otherwise it is nil.
func (e *Expr) Root() *Expr {
	switch {
	case e.kind == local:
		return e
	case e.kind == selector || e.IsDeref():
		return e.args[0].Root()
	case e.kind == index && (e.args[1].kind == local || e.args[1].kind == literal):
		return e.args[0].Root()
	}
	return nil
}

// Risk is the position of the first outermost operation that At has marked, or the zero position.
func (e *Expr) Risk() (pos diag.Pos) {
	if e == nil {
		return pos
	}
	pos = e.pos
	for i := 0; i < len(e.args) && pos.Line == 0; i++ {
		pos = e.args[i].Risk()
	}
	return pos
}
