package tree

import (
	"go/token"
	"path"
	"slices"
	"strconv"
	"strings"
)

// printer writes one declaration, with the line breaks that gofmt keeps. It leaves spaces and indentation to gofmt.
type printer struct {
	scope
	out     strings.Builder
	line    int // being written, from 1
	lines   []Line
	imports map[string]bool
	labels  int
	// header says that a brace here would open the body of an if, a for or a switch.
	header bool
}

func newPrinter(imports map[string]bool) *printer {
	return &printer{line: 1, imports: imports, scope: scope{
		globals: map[string]bool{}, read: map[*variable]bool{}, written: map[*variable]bool{}, names: map[*variable]string{},
	}}
}

func (p *printer) write(text string) { p.out.WriteString(text) }

func (p *printer) newline() {
	p.write("\n")
	p.line++
}

// printable makes any text safe in a comment. A tab at its start stays, since it marks preformatted text.
func printable(text string) string {
	words := strings.Join(strings.FieldsFunc(text, func(r rune) bool { return r == ' ' || !strconv.IsPrint(r) }), " ")
	switch {
	case strings.HasPrefix(words, "+build"):
		return strconv.Quote(words) // or Go would take it for a build constraint
	case strings.HasPrefix(text, "\t"):
		return "\t" + words
	}
	return words
}

func (p *printer) comments(lines []string) {
	for _, text := range lines {
		p.write("// " + printable(text))
		p.newline()
	}
}

func (p *printer) function(f *Func) {
	p.within(func() {
		p.write("func")
		if f.Receiver != nil {
			p.params([]Param{*f.Receiver})
		}
		p.write(" " + f.Name)
		p.params(f.Params)
		if len(f.Results) > 0 {
			p.params(f.Results)
		}
		if !f.isType {
			p.block(f.Body)
		}
	})
}

func (p *printer) params(params []Param) {
	p.write("(")
	for i, param := range params {
		if i > 0 {
			p.write(", ")
		}
		if param.Var != nil {
			p.write(p.declare(param.Var) + " ")
		}
		p.expr(param.Type, lowest)
	}
	p.write(")")
}

func (p *printer) block(body Block) {
	p.write(" {")
	p.newline()
	p.list(body)
	p.write("}")
}

func (p *printer) list(body Block) {
	p.within(func() {
		for _, s := range body {
			switch {
			case s.kind == comment:
				p.comments([]string{s.text})
			case s.kind == clause:
				p.clause(s)
			case s.kind != declaration || !p.idle(s.targets[0]):
				p.stmt(s)
				p.newline()
				p.silence(s)
			}
		}
	})
}

// silence follows the declaration of a variable that is assigned but never read, which Go forbids.
func (p *printer) silence(s *Stmt) {
	if s.kind != declaration && s.op != token.DEFINE {
		return
	}
	for _, v := range s.targets {
		if !p.idle(v) && !p.read[v.variable] {
			p.write("_ = " + p.names[v.variable])
			p.newline()
		}
	}
}

func (p *printer) mark(s *Stmt) {
	if n := len(p.lines); s.Pos.Line > 0 && (n == 0 || p.lines[n-1].Pos != s.Pos) {
		p.lines = append(p.lines, Line{p.line, s.Pos})
	}
}

func (p *printer) clause(s *Stmt) {
	p.mark(s)
	if len(s.values) == 0 {
		p.write("default")
	} else {
		p.write("case ")
		p.exprs(s.values)
	}
	p.write(":")
	p.newline()
	p.list(s.body)
}

func (p *printer) stmt(s *Stmt) {
	p.mark(s)
	switch s.kind {
	case simple:
		p.write(s.text + " ")
		p.exprs(s.values)
	case assignment:
		p.assignment(s)
	case declaration:
		p.write("var " + p.declare(s.targets[0]) + " ")
		p.exprs(s.values)
	case labelled:
		p.label(s.targets[0])
		p.stmt(s.body[0])
	default:
		p.within(func() {
			p.head(s)
			p.block(s.body)
			p.otherwise(s.otherwise)
		})
	}
}

// label names a label, which must differ from all others in its function.
func (p *printer) label(label *Expr) {
	name := label.variable.hint
	p.labels++
	if p.labels > 1 {
		name += strconv.Itoa(p.labels)
	}
	p.names[label.variable] = name
	p.write(name + ":")
	p.newline()
}

func (p *printer) assignment(s *Stmt) {
	switch {
	case s.op != token.DEFINE:
		p.exprs(s.targets)
		p.write(" " + s.op.String() + " ")
	case p.declareAll(s.targets):
		p.write(" := ")
	default:
		p.write(" = ")
	}
	p.exprs(s.values)
}

// declareAll writes new variables, and reports whether any of them is more than a blank.
func (p *printer) declareAll(vars []*Expr) (some bool) {
	for i, v := range vars {
		if i > 0 {
			p.write(", ")
		}
		if p.idle(v) {
			p.write("_")
		} else {
			p.write(p.declare(v))
			some = true
		}
	}
	return some
}

// head writes an if, a for or a switch up to its body.
func (p *printer) head(s *Stmt) {
	p.header = true
	p.write(map[stmtKind]string{condition: "if ", counting: "for ", ranging: "for ", selection: "switch "}[s.kind])
	if s.init != nil {
		p.assignment(s.init)
		p.write("; ")
	}
	if s.kind == ranging {
		vars := s.targets
		for len(vars) > 0 && p.idle(vars[len(vars)-1]) {
			vars = vars[:len(vars)-1]
		}
		if p.declareAll(vars) {
			p.write(" := ")
		}
		p.write("range ")
	}
	p.exprs(s.values)
	if s.post != nil {
		p.write("; ")
		p.assignment(s.post)
	}
	p.header = false
}

// otherwise writes an else branch. One that is a single if becomes an else if, with its comments inside.
func (p *printer) otherwise(body Block) {
	first := slices.IndexFunc(body, func(s *Stmt) bool { return s.kind != comment })
	if first < 0 {
		return
	}
	p.write(" else ")
	if first < len(body)-1 || body[first].kind != condition {
		p.block(body)
		return
	}
	chained := *body[first]
	chained.body = slices.Concat(body[:first], chained.body)
	p.stmt(&chained)
}

// The precedences beyond those of Go's binary operators.
const (
	lowest  = token.LowestPrec
	prefix  = token.UnaryPrec
	primary = token.HighestPrec
)

func (p *printer) precedence(e *Expr) int {
	switch {
	case e.kind == binary:
		return e.op.Precedence()
	case e.kind == unary:
		return prefix
	case e.kind == composite && p.header:
		return lowest - 1
	}
	return primary
}

func (p *printer) exprs(all []*Expr) {
	for i, e := range all {
		if i > 0 {
			p.write(", ")
		}
		p.expr(e, lowest)
	}
}

// enclose writes expressions between brackets.
func (p *printer) enclose(left string, all []*Expr, right string) {
	header := p.header
	p.header = false
	p.write(left)
	p.exprs(all)
	p.write(right)
	p.header = header
}

// expr writes e, in parentheses unless it binds at least this tightly.
func (p *printer) expr(e *Expr, precedence int) {
	if p.precedence(e) < precedence {
		p.enclose("(", []*Expr{e}, ")")
		return
	}
	switch e.kind {
	case global, literal:
		if e.path != "" {
			p.imports[e.path] = true
			p.write(path.Base(e.path) + ".")
		}
		p.write(e.text)
	case local:
		p.variable(e.variable)
	case selector:
		if e.args[0].IsDeref() {
			p.expr(e.args[0].Addr(), primary)
		} else {
			p.expr(e.args[0], primary)
		}
		p.write("." + e.text)
	case index, suffix, call:
		brackets := map[exprKind][2]string{index: {"[", "]"}, suffix: {"[", ":]"}, call: {"(", ")"}}[e.kind]
		p.expr(e.args[0], primary)
		p.enclose(brackets[0], e.args[1:], brackets[1])
	case spread:
		p.expr(e.args[0], primary)
		p.write("...")
	case unary:
		p.write(e.op.String())
		p.expr(e.args[0], prefix)
	case binary:
		p.expr(e.args[0], operandPrecedence(e.op))
		p.write(" " + e.op.String() + " ")
		p.expr(e.args[1], e.op.Precedence()+1)
	case composite:
		p.composite(e)
	case keyed:
		p.write(e.text + ": ")
		p.expr(e.args[0], lowest)
	case array:
		p.write("[" + e.text + "]")
		p.expr(e.args[0], lowest)
	case closure:
		p.function(e.function)
	}
}

// operandPrecedence is what a left operand needs. Go would chain comparisons, but a reader would not.
func operandPrecedence(op token.Token) int {
	if op.Precedence() == token.EQL.Precedence() {
		return op.Precedence() + 1
	}
	return op.Precedence()
}

func (p *printer) variable(v *variable) {
	if p.names[v] == "" {
		panic("the generator uses the variable " + v.hint + " where it is not declared")
	}
	p.write(p.names[v])
}

func (p *printer) composite(e *Expr) {
	if e.args[0] != nil {
		p.expr(e.args[0], primary)
	}
	if !e.tall {
		p.enclose("{", e.args[1:], "}")
		return
	}
	p.write("{")
	p.newline()
	for _, item := range e.args[1:] {
		if item.note != "" {
			p.comments([]string{item.note})
		}
		p.expr(item, lowest)
		p.write(",")
		p.newline()
	}
	p.write("}")
}
