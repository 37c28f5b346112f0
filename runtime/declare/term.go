package declare

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

// Term is a TLA+ value, some of whose parts are names.
type Term struct {
	Place
	Kind   TermKind
	Text   string // of a TermString or a TermName
	Number int64  // of a TermInt; 0 or 1 for a TermBool
	Items  []*Term
	Fields []string // of a TermRecord, one for each of Items

	negated bool // the name stands for minus its argument
	shift   int  // is added to the index of the argument that a name stands for
	scope   *Syntax
}

// TermKind is the outermost form of a Term.
type TermKind uint8

// The forms.
const (
	TermString TermKind = iota // "text"
	TermInt                    // 12
	TermBool                   // TRUE
	TermName                   // amount, or -amount
	TermTuple                  // <<a, b>>
	TermRecord                 // [f |-> a, g |-> b]
	TermConcat                 // a \o b
)

// ParseTerm reads a term. Its names stand for the arguments of scope, which may be nil.
func ParseTerm(text string, scope *Syntax) (*Term, error) {
	s := newScanner(text)
	t := s.term(scope)
	return t, s.finish()
}

// ParseSend reads an Answer's Send: the name of a form, and then perhaps a term.
func ParseSend(text string) (form string, operand *Term, err error) {
	s := newScanner(text)
	form = s.name("the form of the answer")
	if s.peek() != "" {
		operand = s.operand(nil)
	}
	return form, operand, s.finish()
}

// term = operand {"\o" operand}
func (s *scanner) term(scope *Syntax) *Term {
	first := s.operand(scope)
	if s.peek() != `\o` {
		return first
	}
	t := &Term{Place: first.Place, Kind: TermConcat, Items: []*Term{first}, scope: scope}
	for s.accept(`\o`) {
		t.Items = append(t.Items, s.operand(scope))
	}
	return t
}

// operand = string | integer | "TRUE" | "FALSE" | ["-"] name | "<<" [term {"," term}] ">>" | "[" field {"," field} "]"
func (s *scanner) operand(scope *Syntax) *Term {
	t := &Term{Place: s.place(), scope: scope}
	n, isNumber := s.number()
	text, notString := strconv.Unquote(s.peek())
	switch {
	case isNumber:
		t.Kind = TermInt
		t.Number = n
	case notString == nil:
		s.next()
		t.Text = text
	case s.accept("TRUE"):
		t.Kind = TermBool
		t.Number = 1
	case s.accept("FALSE"):
		t.Kind = TermBool
	case s.accept("<<"):
		t.Kind = TermTuple
		for more := s.peek() != ">>"; more; more = s.accept(",") {
			t.Items = append(t.Items, s.term(scope))
		}
		s.expect(">>")
	case s.accept("["):
		t.Kind = TermRecord
		for more := true; more; more = s.accept(",") {
			s.field(t, scope)
		}
		s.expect("]")
	default:
		t.Kind = TermName
		t.negated = scope != nil && s.accept("-")
		t.Text = s.name("a string, a number, a name, <<...>> or [field |-> ...]")
	}
	return t
}

// field = name "|->" term
func (s *scanner) field(record *Term, scope *Syntax) {
	if slices.Contains(record.Fields, s.peek()) {
		s.fail(s.place().Errorf("the field `%s` is given twice", s.peek()))
	}
	record.Fields = append(record.Fields, s.name("a field"))
	s.expect("|->")
	record.Items = append(record.Items, s.term(scope))
}

// field is the term of a record's field, or nil.
func (t *Term) field(name string) *Term {
	if t == nil {
		return nil
	}
	if i := slices.Index(t.Fields, name); i >= 0 {
		return t.Items[i]
	}
	return nil
}

// Argument gives the argument that is the whole value of a request's field, if one is. t may be nil.
func (t *Term) Argument(field string) (p Param, ok bool) {
	value := t.field(field)
	if value == nil || value.Kind != TermName || value.scope.index(value.Text) < 0 {
		return p, false
	}
	return value.scope.Params[value.scope.index(value.Text)], true
}

// CheckRoutedBy requires that a field of a request is an argument that chooses the group.
// A read may leave the field out, and a command that takes another may leave it to that.
func (t *Term) CheckRoutedBy(field string, writes bool) error {
	value := t.field(field)
	isKey := func(p Param) bool { return p.Key && value != nil && value.Kind == TermName && p.Name == value.Text }
	if slices.ContainsFunc(t.scope.Params, isKey) || value == nil && (t.scope.Wraps || !writes) {
		return nil
	}
	return cmp.Or(value, t).Errorf("this command could reach a group that does not own its `%s`", field).
		Hintf("give the field an argument that the syntax marks with :key")
}

// Wrap is the request of a command that takes another as its last argument: inner, with the fields of t in place of
// its own. Those may name inner's, as in command.op. The inner command's values follow t's.
func (t *Term) Wrap(inner *Term) (*Term, error) {
	if t.Kind != TermRecord || inner.Kind != TermRecord {
		return nil, t.Errorf("a command that takes another adds fields to its request, so both must be records")
	}
	merged := *t.filledFrom(inner.shifted(t.scope.Fixed))
	merged.Fields = slices.Clone(t.Fields)
	for i, name := range inner.Fields {
		if t.field(name) == nil {
			merged.Fields = append(merged.Fields, name)
			merged.Items = append(merged.Items, inner.Items[i].shifted(t.scope.Fixed))
		}
	}
	return &merged, nil
}

// filledFrom gives t with the fields of the inner request in place of their names.
func (t *Term) filledFrom(inner *Term) *Term {
	filled := *t
	filled.Items = nil
	for _, item := range t.Items {
		name, isField := strings.CutPrefix(item.Text, t.scope.inner+".")
		switch field := inner.field(name); {
		case item.Kind != TermName || !isField:
			filled.Items = append(filled.Items, item.filledFrom(inner))
		case t.Kind == TermConcat && field == nil: // a field that is left out is empty
		case t.Kind == TermConcat && field.Kind == TermConcat:
			filled.Items = append(filled.Items, field.Items...)
		default:
			filled.Items = append(filled.Items, cmp.Or(field, item))
		}
	}
	return &filled
}

func (t *Term) shifted(by int) *Term {
	moved := *t
	moved.shift += by
	moved.Items = nil
	for _, item := range t.Items {
		moved.Items = append(moved.Items, item.shifted(by))
	}
	return &moved
}

// Path is the fields that a name such as a.b goes through. The name `reply` is the whole reply.
func (t *Term) Path() []string {
	path := strings.Split(t.Text, ".")
	if path[0] == "reply" {
		return path[1:]
	}
	return path
}
