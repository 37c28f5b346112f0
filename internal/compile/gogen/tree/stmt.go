package tree

import (
	"go/token"
	"slices"

	"instep/internal/front/diag"
)

type stmtKind uint8

// The kinds of statement, and the fields that each uses.
const (
	comment     stmtKind = iota // text
	simple                      // text, which is a keyword or empty, and values
	assignment                  // targets op values
	declaration                 // var targets[0] values[0]
	condition                   // if init; values[0] { body } else { otherwise }
	counting                    // for init; values[0]; post { body }
	ranging                     // for targets := range values[0] { body }
	selection                   // switch values { body }, where body has clauses
	clause                      // case values: body
	labelled                    // targets[0]: body[0]
)

// Stmt is a statement.
type Stmt struct {
	// Pos is where in the design its first line comes from, if anywhere.
	Pos diag.Pos

	kind            stmtKind
	text            string
	op              token.Token
	targets, values []*Expr
	init, post      *Stmt
	body, otherwise Block
}

// Block is a list of statements.
type Block []*Stmt

// Comment is a line of comment.
func Comment(text string) *Stmt { return &Stmt{kind: comment, text: text} }

// Do is a call as a statement.
func Do(call *Expr) *Stmt { return &Stmt{kind: simple, values: []*Expr{call}} }

// Defer is defer call.
func Defer(call *Expr) *Stmt { return &Stmt{kind: simple, text: "defer", values: []*Expr{call}} }

// Return is return values.
func Return(values ...*Expr) *Stmt { return &Stmt{kind: simple, text: "return", values: values} }

// Break leaves the innermost loop, or the one with a label.
func Break(label ...*Expr) *Stmt { return &Stmt{kind: simple, text: "break", values: label} }

// Label gives a loop a label, which NewVar has made.
func Label(label *Expr, loop *Stmt) *Stmt {
	return &Stmt{kind: labelled, targets: []*Expr{label}, body: Block{loop}}
}

// Assign is target = value.
func Assign(target, value *Expr) *Stmt { return Update(target, token.ASSIGN, value) }

// Update is an assignment with any operator. For ++ and -- it has no value.
func Update(target *Expr, op token.Token, value ...*Expr) *Stmt {
	return &Stmt{kind: assignment, op: op, targets: []*Expr{target}, values: value}
}

// Define is v := value.
func Define(v, value *Expr) *Stmt { return Unpack(value, v) }

// Unpack is vars := call.
func Unpack(call *Expr, vars ...*Expr) *Stmt {
	return &Stmt{kind: assignment, op: token.DEFINE, targets: vars, values: []*Expr{call}}
}

// Declare is var v t.
func Declare(v, t *Expr) *Stmt {
	return &Stmt{kind: declaration, targets: []*Expr{v}, values: []*Expr{t}}
}

// If is an if statement.
func If(cond *Expr, body ...*Stmt) *Stmt {
	return &Stmt{kind: condition, values: []*Expr{cond}, body: body}
}

// Else gives an if statement its other branch, and returns it.
func (s *Stmt) Else(body ...*Stmt) *Stmt {
	s.otherwise = body
	return s
}

// After gives an if statement the statement that runs before its test, and returns it.
func (s *Stmt) After(init *Stmt) *Stmt {
	s.init = init
	return s
}

// For is for init; cond; post { body }.
func For(init *Stmt, cond *Expr, post *Stmt, body ...*Stmt) *Stmt {
	return &Stmt{kind: counting, init: init, values: []*Expr{cond}, post: post, body: body}
}

// While is for cond { body }.
func While(cond *Expr, body ...*Stmt) *Stmt { return For(nil, cond, nil, body...) }

// Range is for v := range over { body }.
func Range(v, over *Expr, body ...*Stmt) *Stmt {
	return &Stmt{kind: ranging, targets: []*Expr{v}, values: []*Expr{over}, body: body}
}

// RangePairs is for key, value := range over { body }.
func RangePairs(key, value, over *Expr, body ...*Stmt) *Stmt {
	return &Stmt{kind: ranging, targets: []*Expr{key, value}, values: []*Expr{over}, body: body}
}

// Switch is a switch statement. Its tag may be nil.
func Switch(tag *Expr, clauses ...*Stmt) *Stmt {
	s := &Stmt{kind: selection, body: clauses}
	if tag != nil {
		s.values = []*Expr{tag}
	}
	return s
}

// Case is a clause of a Switch.
func Case(value *Expr, body ...*Stmt) *Stmt {
	return &Stmt{kind: clause, values: []*Expr{value}, body: body}
}

// Default is the last clause of a Switch.
func Default(body ...*Stmt) *Stmt { return &Stmt{kind: clause, body: body} }

// Locate gives positions to s and to the statements in it that have none. That is pos, unless
// a statement's own line has an operation that can fail and that comes from another line of the design.
func (s *Stmt) Locate(pos diag.Pos) {
	if s.Pos.Line > 0 {
		return
	}
	s.Pos = pos
	for _, e := range slices.Concat(s.values, s.targets) {
		if risk := e.Risk(); risk.Line > 0 {
			if !SameLine(risk, pos) {
				s.Pos = risk
			}
			break
		}
	}
	for _, inner := range slices.Concat(s.body, s.otherwise) {
		inner.Locate(pos)
	}
}

// SameLine reports whether two positions are on one line.
func SameLine(a, b diag.Pos) bool { return a.File == b.File && a.Line == b.Line }
